"""A black-box check of Tessa's promises. See README.md."""

"""This release beside earlier ones."""

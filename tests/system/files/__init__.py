"""`tessa send` and `tessa recv`."""

"""/health and `tessa doctor` tell the truth."""

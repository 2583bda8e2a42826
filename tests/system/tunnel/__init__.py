"""TCP through `tessa tunnel`."""

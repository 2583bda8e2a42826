"""A gateway's log, its followers and its standard error, on disks and pipes that fail."""

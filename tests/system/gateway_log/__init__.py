"""A gateway's log, audit file and standard error, on disks and pipes that fail."""

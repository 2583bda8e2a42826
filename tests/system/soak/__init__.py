"""Every kind of client at once, under random faults."""

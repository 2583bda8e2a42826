"""A record of what payers ask and are told under random faults, and its checker."""

"""Each rule is fed a record that keeps it and records that break it."""

"""What the scripts share. Each area's `harness.py` picks the names that its scripts use."""

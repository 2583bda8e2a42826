"""A gateway's outcomes are true and settle, through repeats, voids and crashes."""

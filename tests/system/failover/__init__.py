"""Senders leave what has failed, and return to what is repaired."""

"""Revocations and bans reach everyone, and last."""

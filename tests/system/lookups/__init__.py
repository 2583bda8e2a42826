"""Lookups are answered in time, and truly."""

"""A restore from a backup undoes no decision."""

"""A gateway between slow applications and demanding clients."""

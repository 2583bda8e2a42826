"""Changes to a running member's configuration."""

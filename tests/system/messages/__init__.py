"""Messages arrive once, and what does not fit is refused."""

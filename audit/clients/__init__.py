"""Real clients that record what they send and get back."""

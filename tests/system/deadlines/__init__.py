"""Nothing is handed to an application after its deadline."""

"""Both ends' path policies bind both directions."""

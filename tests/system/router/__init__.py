"""Routers, their links, and stock routers beside them."""

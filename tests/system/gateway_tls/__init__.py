"""TLS between a gateway and its clients and application."""

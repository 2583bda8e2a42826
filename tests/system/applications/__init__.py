"""One gateway for many applications: clients with rights, and a URL for each service."""

"""Keys, certificates, rollovers and other domains."""

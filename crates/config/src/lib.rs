//! A member's folder: topology, settings, and where keys lie.

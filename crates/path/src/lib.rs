//! Segments, link states, combining and path policy.

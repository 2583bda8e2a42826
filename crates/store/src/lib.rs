//! The durable, replicated set of segments, link states and trust material.

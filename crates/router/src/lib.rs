//! Forwarding and BFD.

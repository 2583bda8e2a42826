//! Connections between replicas, members and hosts.

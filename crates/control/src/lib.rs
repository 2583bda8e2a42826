//! The control replica: beaconing, registration, lookup, revocation and renewal.

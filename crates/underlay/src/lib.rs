//! Batched UDP and bundles.

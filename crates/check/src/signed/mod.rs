//! Verifies path segments from their bytes up: protobuf, signatures, certificates and TRCs.

mod der;
mod protobuf;
mod segment;
mod trust;

pub use segment::Segment;
pub use trust::{Invalid, Trust};

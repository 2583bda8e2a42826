//! Protobuf messages: SCION's and Tessa's own.
//!
//! `proto/scion/` restates SCION's field numbers; `proto/tessa/` holds our extensions.

pub mod elements;
pub mod fields;

#[allow(clippy::large_enum_variant)]
mod generated {
    include!(concat!(env!("OUT_DIR"), "/all.rs"));
}

pub use generated::*;

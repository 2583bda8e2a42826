//! Addresses; packet, SCMP and BFD bytes; the hop MAC.

mod isd_as;

pub use isd_as::{BadIsdAs, IfId, Isd, IsdAs, LinkTo};

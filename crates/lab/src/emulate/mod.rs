//! Emulated links and machines' lines, and the tables of faults that they obey.
//!
//! The links wrap a router's sockets from below, so the router cannot see them and is told of no
//! fault. A link delays and damages a datagram where it is received.

mod damage;
mod line;
mod link;
mod machine;
mod table;
#[allow(unsafe_code)]
mod words;

pub use damage::is_returning;
pub use link::{Links, Witness, digest};
pub use machine::{Carried, Counts, MachineTable, Origin, Port, Purpose};
pub use table::FaultTable;
pub use words::SharedWords;

/// The flood's traffic class. It earns no priority, and tells the checker that no endpoint sent it.
pub(crate) const FLOOD_CLASS: u8 = 0x20;

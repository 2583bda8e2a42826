//! The border router: forwarding and BFD.
//!
//! ```text
//!              packets                     keepalives, activity
//! underlay  <-----------> Forwarder <------------------------> Watch ----> status to replicas
//!                         (checks, SCMP)    link conditions    (BFD)
//! ```
//!
//! [`Forwarder`] and [`Watch`] touch no socket or clock. [`run`] gives them both.

mod daemon;
mod forward;
mod table;
mod watch;

pub use daemon::{Error, Reloader, run};
pub use forward::{Bindings, DropReason, Forwarder};
pub use table::{Keys, Table};
pub use watch::{LanePorts, Lanes, Loss, Quality, Thread, Watch};

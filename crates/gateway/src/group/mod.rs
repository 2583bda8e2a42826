//! Three gateways that share one log, by Raft.
//!
//! A group has three fixed **seats**. [`Seat`] has all of one seat's rules, and no socket, disk or clock: packets and
//! the ends of [`Job`]s come in, and packets and jobs go out. [`Store`] does the jobs, and [`Group`] runs both on a real machine. Only a seat that has a
//! [lead](Seat::lead) puts records, so a take-over is a restart of the machines that put them.
//!
//! ```text
//! put ─▶ lead ─▶ batch ─▶ Raft ─▶ file `raft` at two seats ─▶ committed ─▶ each seat's segments ─▶ checkpoint
//! ```
//!
//! The consensus is that of raft-rs. `start.rs` wraps it so that it outlasts a disk that has gone back.
//! `journal/three-gateways.md` has the rules, and what fails without each.

mod daemon;
mod entries;
mod fill;
mod lead;
mod lineage;
mod outgoing;
mod pace;
mod replica;
mod seat;
mod start;
mod state;
mod status;
mod store;
#[cfg(test)]
pub(crate) mod trials;
mod wire;

use std::time::Duration;

pub use self::daemon::{Connection, Group, Guest, Key, Options, Session, View};
pub use self::pace::Pace;
pub use self::seat::{Action, Ended, Seat};
pub use self::status::{Outlook, Role, Status};
pub use self::store::{Done, Found, Job, Store};
pub use self::wire::{Packet, Run};

pub const SEATS: usize = 3;

/// Raft counts its times in these, at the usual [`Pace`].
const TICK: Duration = Duration::from_millis(20);

/// How much of Raft's entries a seat holds.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Its file is cut once so many bytes of it have been applied.
    pub checkpoint_bytes: usize,
    /// So many stay in memory, for a follower that is behind. One that is further behind is filled from the log.
    pub tail_bytes: usize,
    /// With so many that its segments lack, it takes no more.
    pub max_bytes: usize,
}

impl Default for Limits {
    fn default() -> Limits {
        // 100,000 payments a second take 60 MB.
        Limits { checkpoint_bytes: 16 << 20, tail_bytes: 64 << 20, max_bytes: 512 << 20 }
    }
}

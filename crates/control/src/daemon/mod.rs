//! A replica as a process: one thread for the protocol and all sockets, one for the disk.
//!
//! ```text
//! hosts, gRPC, siblings (a task per TCP connection) ─┐
//! the disk thread, the operator's thread ────────────┴─ Input ─▶ Driver ◀─ UDP: members, routers
//! ```

mod alarm;
mod certs;
mod complaints;
mod driver;
mod edge;
mod listen;
mod seats;
mod siblings;
mod silence;
mod stream;

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::rc::Rc;

use tessa_clock::Clock;
use tessa_config::Member;
use tessa_path::{LinkState, Segment, Withdrawal};
#[cfg(feature = "lab")]
use tessa_proto::tessa::envelope::Body;
use tessa_store::Shelf;

use crate::replica::Setup;
use crate::trust::Credentials;

/// Where the lab looks into a replica, or breaks it. A real one runs with [`NoHooks`].
pub trait Hooks {
    /// Whether to exchange nothing with routers and other replicas for now.
    fn isolated(&self) -> bool {
        false
    }

    /// Sees, and may change, each message before it is sent.
    #[cfg(feature = "lab")]
    fn outgoing(&self, _to: tessa_rpc::Peer, body: Body) -> Body {
        body
    }

    /// These replicas have acknowledged this segment.
    fn saved(&self, _shelf: Shelf, _segment: &Segment, _replicas: &[u8]) {}

    /// This replica has stored a withdrawal, and obeys it from now on.
    fn withdrawn(&self, _withdrawal: &Withdrawal) {}

    /// The same for a link state.
    fn link_state(&self, _state: &LinkState) {}
}

/// Hooks that do nothing.
pub struct NoHooks;

impl Hooks for NoHooks {}

/// Why a replica cannot start, or cannot take up its changed folder.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The topology has no replica of that name.
    #[error("topology.json has no replica {name:?}; control_service lists {known}")]
    UnknownName {
        /// The name given.
        name: String,
        /// The names there are.
        known: String,
    },
    /// A reload would change who this replica is, or who its siblings are.
    #[error("isd_as and control_service cannot change while a replica runs; restart it")]
    NeedsRestart,
    /// A file in the member's folder is wrong.
    #[error(transparent)]
    Config(#[from] tessa_config::Error),
    /// A key cannot be used for TLS.
    #[error("a key cannot be used for TLS: {0}")]
    Tls(#[from] tessa_rpc::tls::Error),
    /// The data folder cannot be used.
    #[error(transparent)]
    Disk(#[from] tessa_store::DiskError),
    /// An address cannot be bound.
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    /// The operating system refused something else.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Runs the replica called `name` until SIGTERM or SIGINT. SIGHUP reloads `netdir`.
pub fn run(
    netdir: &Path,
    name: &str,
    clock: Clock,
    hooks: impl Hooks + 'static,
) -> Result<(), Error> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let work = driver::run(netdir, name, clock, Rc::new(hooks));
    tokio::task::LocalSet::new().block_on(&runtime, work)
}

fn load(netdir: &Path) -> Result<Setup, Error> {
    let member = Member::load(netdir)?;
    Ok(Setup {
        master_key: member.dir.master0()?,
        internal_key: member.dir.internal_key()?,
        credentials: Credentials::load(&member.dir)?,
        member,
    })
}

//! A replica as a process.
//!
//! ```text
//! TCP: hosts, gRPC, siblings ─┐           ┌─ news of links, while the desk is free ─┐
//!                             ├─▶ door ───┤                                         ├─▶ desk ─▶ disk
//! UDP: members, routers ──────┘    │      └─ all else ─▶ worker ────────────────────┘
//!                                  └─▶ "busy", if no reply has come in time
//! ```
//!
//! The door is the main thread, and keeps the process's rank. The worker ranks lower, and no deadline
//! of the door's waits for it.

mod acts;
mod alarm;
mod certs;
mod complaints;
mod desk;
mod driver;
mod edge;
mod fixed;
mod guests;
mod interfaces;
mod listen;
mod names;
mod saver;
mod seats;
mod siblings;
mod silence;
mod sockets;
mod stream;
mod worker;

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use tessa_clock::Clock;
use tessa_config::Member;
use tessa_proto::tessa::envelope::Body;
use tessa_rpc::Peer;

use crate::context::Action;
use crate::replica::Setup;
use crate::trust::Credentials;

/// Sees what passes a replica's sockets.
pub trait Witness {
    /// A message has been read.
    fn on_read(&mut self, _from: Peer, _body: &Body) {}

    /// A message is about to be sent.
    fn on_send(&mut self, _to: Peer, _body: &mut Body) {}

    /// One of the actions that are for the record only.
    fn on_record(&mut self, _action: &Action) {}
}

impl Witness for () {}

/// Whether to exchange nothing with routers and other replicas for now.
type IsIsolated = Box<dyn Fn() -> bool>;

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
    /// The folder would undo an administrative act.
    #[error(
        "the folder is from before an act that this replica has run with: {act}. In the member's \
         own folder, run `tessa pki catch-up` with a copy of the folder {}, and export again",
        data_dir.display()
    )]
    Behind {
        /// The last such act.
        act: String,
        /// Where the replica keeps its acts.
        data_dir: PathBuf,
    },
    /// A file in the member's folder is wrong.
    #[error(transparent)]
    Config(#[from] tessa_config::Error),
    /// A TRC or a decision in the folder is damaged, or contradicts what the replica trusts.
    #[error("a file in certs/ is refused: {0}")]
    Trust(#[from] tessa_trust::TrustError),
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
pub fn run(netdir: &Path, name: &str, clock: Clock) -> Result<(), Error> {
    run_witnessed(netdir, name, clock, (), Box::new(|| false))
}

/// The same with a witness. It is compiled anew for each caller, so
/// [`run`] has no place at which a message could be changed.
pub fn run_witnessed(
    netdir: &Path,
    name: &str,
    clock: Clock,
    witness: impl Witness,
    is_isolated: IsIsolated,
) -> Result<(), Error> {
    tessa_ops::Heap::suit_a_replica();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let work = driver::run(netdir, name, clock, witness, is_isolated);
    tokio::task::LocalSet::new().block_on(&runtime, work)
}

fn load(member: Member) -> Result<Setup, Error> {
    Ok(Setup {
        master_key: member.dir.master0()?,
        internal_key: member.dir.internal_key()?,
        credentials: Credentials::load(&member)?,
        member,
    })
}

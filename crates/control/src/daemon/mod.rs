//! A replica as a process: one thread for the protocol and all sockets, one for the disk.
//!
//! ```text
//! hosts, gRPC, siblings (a task per TCP connection) ─┐
//! the disk thread, the operator's thread ────────────┴─ Input ─▶ Driver ◀─ UDP: members, routers
//! ```

mod acts;
mod alarm;
mod certs;
mod complaints;
mod driver;
mod edge;
mod fixed;
mod guests;
mod interfaces;
mod listen;
mod moves;
mod seats;
mod siblings;
mod silence;
mod stream;

use std::io;
use std::net::SocketAddr;
use std::ops::DerefMut;
use std::path::{Path, PathBuf};

use tessa_clock::Clock;
use tessa_config::Member;
use tessa_proto::tessa::envelope::Body;
use tessa_rpc::Peer;

use crate::context::Action;
use crate::replica::{Replica, Setup};
use crate::trust::Credentials;

/// What the daemon drives: a replica, or another program that is built round one.
pub trait Logic: DerefMut<Target = Replica> {
    /// Sees each message just before the replica does.
    fn will_read(&mut self, _from: Peer, _body: &Body) {}

    /// The next thing to carry out.
    fn take_action(&mut self) -> Option<Action>;
}

impl Logic for Box<Replica> {
    fn take_action(&mut self) -> Option<Action> {
        self.next_action()
    }
}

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
    /// Some of the folder's files are older than its chain of acts.
    #[error("the folder has files from before this act: {0}; export it again, and copy all of it")]
    Undone(String),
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
    run_wrapped(netdir, name, clock, Box::new, Box::new(|| false))
}

/// The same for what `wrap` makes of the replica. It is compiled anew for each caller, so
/// [`run`] has no place at which a message could be changed.
pub fn run_wrapped<L: Logic>(
    netdir: &Path,
    name: &str,
    clock: Clock,
    wrap: impl FnOnce(Replica) -> L,
    is_isolated: IsIsolated,
) -> Result<(), Error> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let work = driver::run(netdir, name, clock, wrap, is_isolated);
    tokio::task::LocalSet::new().block_on(&runtime, work)
}

fn load(netdir: &Path) -> Result<Setup, Error> {
    let member = Member::load(netdir)?;
    Ok(Setup {
        master_key: member.dir.master0()?,
        internal_key: member.dir.internal_key()?,
        credentials: Credentials::load(&member)?,
        member,
    })
}

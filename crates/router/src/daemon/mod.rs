//! The router as a process: sockets, threads, signals and reloading.

mod listener;
mod report;
mod worker;

use std::io::{self, Read};
use std::net::SocketAddr;
use std::os::unix::net::UnixStream;
use std::panic::resume_unwind;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Duration;

use signal_hook::consts::SIGHUP;
use tessa_clock::Clock;
use tessa_config::{Interface, Member};
use tessa_underlay::{Agreements, Bundling, Seam, Socket, overhead};
use tessa_wire::HopKey;
use tessa_wire::status::StatusKey;

use self::report::Board;
use self::worker::Worker;
use crate::table::{Keys, Table};
use crate::watch::Watch;

/// Why a router could not start, reload or go on.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A file of the member's folder is missing or wrong.
    #[error(transparent)]
    Config(#[from] tessa_config::Error),
    /// The topology has no such router.
    #[error("topology.json has no router {name:?}; it has {}", known.join(", "))]
    UnknownRouter {
        /// What was asked for.
        name: String,
        /// What there is.
        known: Vec<String>,
    },
    /// The internal address is taken, or is not this machine's.
    #[error("cannot use {addr}: {cause}")]
    Address {
        /// The address.
        addr: SocketAddr,
        /// What the system said.
        cause: io::Error,
    },
    /// A system call failed.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Runs the router called `name` until the process is ended. SIGHUP reloads the member's folder;
/// packets wait in the sockets meanwhile, and a folder with a mistake changes nothing.
///
/// `seam` is for the lab's emulated links.
pub fn run(
    member: Member,
    name: &str,
    clock: Clock,
    mut seam: Option<Box<dyn Seam>>,
) -> Result<(), Error> {
    let (hangups, handler) = UnixStream::pair()?;
    signal_hook::low_level::pipe::register(SIGHUP, handler)?;

    let mut setup = Setup::read(&member, name)?;
    let mut sockets = setup.open(&mut Vec::new())?;
    let watch = Watch::new(setup.table.clone(), clock.now(), fastrand::u64(..));
    let board = Arc::new(Mutex::new(Board::new(watch)));
    if let Some(addr) = member.metrics_addr(name) {
        let board = board.clone();
        tessa_ops::serve(addr, move || lock(&board).snapshot())
            .map_err(|cause| Error::Address { addr, cause })?;
    }
    tracing::info!(network = %setup.table.isd_as, name, addr = %setup.table.addr, "router started");

    let mut agreements = setup.agreements();
    loop {
        // A seam has to see every socket.
        let threads = if seam.is_some() { 1 } else { setup.threads.min(sockets.len()) };
        lock(&board).begin(threads, sockets.clone(), agreements.clone());
        let worker = |index| Worker {
            index,
            threads,
            batch_wait: setup.batch_wait,
            batch_wait_grows: setup.batch_wait_grows,
            table: setup.table.clone(),
            sockets: sockets.clone(),
            agreements: agreements.clone(),
            board: &board,
            clock: &clock,
            stop: &hangups,
        };
        thread::scope(|scope| {
            let others: Vec<_> =
                (1..threads).map(worker).map(|w| scope.spawn(|| w.run(&mut None))).collect();
            let first = worker(0).run(&mut seam);
            let join = |other: thread::ScopedJoinHandle<'_, _>| {
                other.join().unwrap_or_else(|panic| resume_unwind(panic))
            };
            others.into_iter().map(join).fold(first, Result::and)
        })?;
        _ = (&hangups).read(&mut [0; 64])?;

        let reloaded = Member::load(member.dir.root()).map_err(Error::from).and_then(|member| {
            let new = Setup::read(&member, name)?;
            lock(&board).release_sockets();
            Ok((new.open(&mut sockets)?, new))
        });
        let mut board = lock(&board);
        board.reload_error = reloaded.as_ref().err().map(Error::to_string);
        match reloaded {
            Ok((opened, new)) => {
                if (new.bundling, &new.limits) != (setup.bundling, &setup.limits) {
                    agreements = new.agreements();
                }
                board.watch.reload(new.table.clone(), clock.now());
                board.reloads += 1;
                (sockets, setup) = (opened, new);
                tracing::info!("reloaded");
            }
            Err(error) => {
                tracing::error!(%error, "not reloaded: the old configuration stays");
                sockets = setup.open(&mut sockets)?;
            }
        }
    }
}

/// What one reading of the member's folder says.
struct Setup {
    table: Arc<Table>,
    bundling: Bundling,
    /// The longest datagram on each link, by its far end.
    limits: Vec<(SocketAddr, u16)>,
    batch_wait: Duration,
    batch_wait_grows: bool,
    threads: usize,
}

impl Setup {
    fn read(member: &Member, name: &str) -> Result<Setup, Error> {
        let Member { dir, topology, settings } = member;
        let internal = dir.internal_key_path().exists().then(|| dir.internal_key()).transpose()?;
        let keys = Keys {
            current: HopKey::derive(dir.master0()?.as_bytes()),
            other: dir.master1()?.map(|master| HopKey::derive(master.as_bytes())),
            status: internal.map(|secret| StatusKey::new(secret.as_bytes())),
        };
        let table = Table::new(topology, name, keys).ok_or_else(|| Error::UnknownRouter {
            name: name.to_owned(),
            known: topology.routers.iter().map(|router| router.name.clone()).collect(),
        })?;
        let limit = |Interface { id, remote, mtu, .. }: &Interface| {
            let most = settings.underlay_mtu - overhead(*remote);
            (*remote, if settings.wide_lines.contains(id) { most } else { most.min(*mtu) })
        };
        Ok(Setup {
            limits: table.links.iter().filter_map(|link| link.interface()).map(limit).collect(),
            batch_wait_grows: settings.batch_wait_grows,
            table: Arc::new(table),
            batch_wait: settings.batch_wait(),
            bundling: Bundling { enabled: settings.bundles, mtu: settings.underlay_mtu },
            threads: settings.nodes.get(name).and_then(|node| node.threads).map_or(1, usize::from),
        })
    }

    fn agreements(&self) -> Arc<Agreements> {
        Arc::new(Agreements::new(self.bundling).with_limits(self.limits.iter().copied()))
    }

    /// The table's sockets. Those among `existing` are used again, with what waits in them; one
    /// whose address is needed for another peer is closed.
    fn open(&self, existing: &mut Vec<Arc<Socket>>) -> Result<Vec<Arc<Socket>>, Error> {
        let links = self.table.links.iter().filter_map(|link| link.interface());
        let wanted =
            [(self.table.addr, None)].into_iter().chain(links.map(|i| (i.local, Some(i.remote))));
        let mut opened: Vec<Arc<Socket>> = Vec::new();
        for (addr, peer) in wanted {
            let fits =
                |socket: &Arc<Socket>| (socket.local_addr(), socket.peer_addr()) == (addr, peer);
            if let Some(socket) = existing.iter().find(|socket| fits(socket)) {
                opened.push(socket.clone());
                continue;
            }
            existing.retain(|socket| socket.local_addr() != addr);
            let socket =
                peer.map_or_else(|| Socket::bind(addr), |peer| Socket::connect(addr, peer));
            opened.push(Arc::new(socket.map_err(|cause| Error::Address { addr, cause })?));
        }
        Ok(opened)
    }
}

fn lock(board: &Mutex<Board>) -> MutexGuard<'_, Board> {
    board.lock().unwrap_or_else(PoisonError::into_inner)
}

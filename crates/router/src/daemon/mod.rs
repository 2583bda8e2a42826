//! The router as a process: sockets, threads, signals and reloading.

mod chorus;
mod crew;
mod listener;
mod overflows;
mod ports;
mod quality;
mod reloader;
mod report;
mod setup;
mod unresolved;
mod waits;
mod worker;

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tessa_clock::Clock;
use tessa_config::Member;
use tessa_ops::Pages;
use tessa_underlay::Seam;

use self::crew::{Crew, Shift};
use self::reloader::Change;
pub use self::reloader::Reloader;
use self::report::Board;
use self::setup::Setup;
use crate::Bindings;
use crate::watch::Watch;

/// How often a link that lacks its address or its device looks for it.
const MEND_EVERY: Duration = Duration::from_millis(100);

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
    /// A reload would make this the router of another member.
    #[error("isd_as cannot change while a router runs; restart it")]
    NeedsRestart,
    /// The internal address, or that of the pages, is taken, or is not this machine's.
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
/// forwarding goes on while it is read, and a folder with a mistake changes nothing.
///
/// `seam` is for the lab's emulated links.
pub fn run(
    member: Member,
    name: &str,
    clock: Clock,
    reloader: Reloader,
    mut seam: Option<Box<dyn Seam>>,
) -> Result<(), Error> {
    let mut setup = Setup::read(&member, name)?;
    let mut sockets = setup.open(&mut Vec::new())?;
    let watch = Watch::new(setup.table.clone(), clock.now(), fastrand::u64(..));
    let board = Arc::new(Mutex::new(Board::new(watch)));
    let mut pages = {
        let (board, clock) = (board.clone(), clock.clone());
        Pages::new(move || {
            let mut board = lock(&board);
            board.snapshot(clock.mono())
        })
    };
    setup.serve(&mut pages)?;
    tracing::info!(network = %setup.table.isd_as, name, addr = %setup.table.addr, "router started");

    let (mut agreements, mut since) = (setup.agreements(), clock.mono());
    let mut secret = [0; 32];
    aws_lc_rs::rand::fill(&mut secret).expect("the system has a random source");
    let bindings = Arc::new(Bindings::new(secret));
    let changes = reloader.start(setup.clone(), clock.clone())?;
    let (mut crew, stop) = (Crew::default(), &changes.ready);
    loop {
        let shift = Shift {
            setup: &setup,
            since,
            sockets: &sockets,
            agreements: &agreements,
            bindings: &bindings,
            board: &board,
            clock: &clock,
            stop,
        };
        crew.work(&shift, &mut seam)?;

        let Change { at, is_asked_for, new } = changes.take()?;
        since = at;
        lock(&board).release_sockets();
        let changed = new.and_then(|new| {
            crew.give_way(&new);
            let opened = new.open(&mut sockets)?;
            new.serve(&mut pages)?;
            Ok((opened, new))
        });
        let mut board = lock(&board);
        if is_asked_for {
            board.reload_error = changed.as_ref().err().map(Error::to_string);
            board.reloads += u64::from(changed.is_ok());
        }
        match changed {
            Ok((opened, new)) => {
                if (new.bundling, &new.limits) != (setup.bundling, &setup.limits) {
                    agreements = new.agreements();
                }
                board.watch.reload(new.table.clone(), clock.now());
                (sockets, setup) = (opened, new);
                tracing::info!(
                    "{}",
                    if is_asked_for { "reloaded" } else { "a link's device has changed" }
                );
            }
            Err(error) => {
                tracing::error!(%error, "not reloaded: the old configuration stays");
                sockets = setup.open(&mut sockets)?;
            }
        }
        changes.settled(&setup);
    }
}

fn lock(board: &Mutex<Board>) -> MutexGuard<'_, Board> {
    board.lock().unwrap_or_else(PoisonError::into_inner)
}

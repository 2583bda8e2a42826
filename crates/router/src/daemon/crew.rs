//! A router's threads, and what they keep from one configuration to the next.

use std::io;
use std::os::unix::net::UnixStream;
use std::panic::resume_unwind;
use std::sync::{Arc, Mutex};
use std::thread;

use nix::sys::eventfd::{EfdFlags, EventFd};
use tessa_clock::{Clock, Mono};
use tessa_underlay::{Agreements, Seam, Socket};

use super::lock;
use super::ports::Ports;
use super::report::Board;
use super::setup::Setup;
use super::worker::Worker;
use crate::Bindings;
use crate::table::INTERNAL;
use crate::watch::{Lane, Lanes, Thread};

/// The sockets that belong to single threads. They stay open over a reload, so that it loses nothing.
#[derive(Default)]
pub struct Crew {
    /// At the internal address, for all threads but the first.
    twins: Vec<Arc<Socket>>,
    lanes: Vec<(Box<Lane>, Arc<Socket>)>,
}

/// What all threads work with until the next reload.
pub struct Shift<'a> {
    pub setup: &'a Setup,
    /// When the threads before were told to stop.
    pub since: Mono,
    pub sockets: &'a [Arc<Socket>],
    pub agreements: &'a Arc<Agreements>,
    pub bindings: &'a Arc<Bindings>,
    pub board: &'a Mutex<Board>,
    pub clock: &'a Clock,
    /// Becomes readable when all threads are to return.
    pub stop: &'a UnixStream,
}

impl Crew {
    /// Forwards until told to stop.
    pub fn work(&mut self, shift: &Shift<'_>, seam: &mut Option<Box<dyn Seam>>) -> io::Result<()> {
        let Shift { setup, sockets, agreements, .. } = *shift;
        // A seam has to see every socket.
        let threads = if seam.is_some() { 1 } else { setup.threads };
        self.twins.retain(|twin| twin.local_addr() == sockets[INTERNAL].local_addr());
        self.twins.truncate(threads - 1);
        while self.twins.len() < threads - 1 {
            self.twins.push(Arc::new(sockets[INTERNAL].twin()?));
        }
        let bell = |_| EventFd::from_flags(EfdFlags::EFD_NONBLOCK | EfdFlags::EFD_CLOEXEC);
        let bells: Vec<_> =
            (0..threads).filter(|_| threads > 1).map(bell).collect::<Result<_, _>>()?;
        lock(shift.board).begin(threads, sockets.to_vec(), agreements.clone());

        let equip = |(index, internal): (usize, &Arc<Socket>)| {
            let (thread, table) = (Thread { index, of: threads }, &setup.table);
            let (mut lanes, mut sockets) = (Lanes::new(table.clone(), thread), sockets.to_vec());
            sockets[INTERNAL] = internal.clone();
            let open = lanes.adopt(&mut self.lanes);
            let ports = Ports::new(table.clone(), agreements.clone(), setup.lane_ports, open);
            Worker::new(shift, (thread, &bells), sockets, lanes, ports)
        };
        let mut workers = Vec::from_iter(
            [&sockets[INTERNAL]].into_iter().chain(&self.twins).enumerate().map(equip),
        );
        self.lanes.clear();
        let (first, others) = workers.split_at_mut(1);
        thread::scope(|scope| {
            let others =
                Vec::from_iter(others.iter_mut().map(|it| scope.spawn(|| it.run(&mut None))));
            let first = first[0].run(seam);
            let results =
                others.into_iter().map(|it| it.join().unwrap_or_else(|it| resume_unwind(it)));
            results.fold(first, Result::and)
        })?;
        self.lanes = workers.into_iter().flat_map(Worker::into_lanes).collect();
        Ok(())
    }

    /// Closes the lanes whose ports `setup` needs for a link, or does not allow.
    pub fn give_way(&mut self, setup: &Setup) {
        let is_free = |port| {
            !setup.table.needs_port(port) && setup.lane_ports.is_none_or(|it| it.contains(port))
        };
        self.lanes.retain(|(_, socket)| is_free(socket.local_addr().port()));
    }
}

//! How the room for TCP connections is shared out.
//!
//! Hosts prove nothing, so they are told apart by address. A connection that has not yet asked
//! anything sits in a pool of its own, and never displaces one that has.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::rc::Rc;

use tessa_rpc::gives_way;
use tokio::sync::Notify;

const MAX_SILENT: usize = 1024;
const MAX_CLIENTS: usize = 8192;
/// Descriptors that are kept for the disk, the siblings and the operator's pages.
const SPARE_FILES: usize = 128;

pub(super) struct Seats {
    silent: Pool,
    clients: Pool,
    /// Counts what has happened on all connections, to tell which has been quiet for longest.
    ticks: Cell<u64>,
}

struct Pool {
    limit: usize,
    taken: RefCell<BTreeMap<u64, Rc<Occupant>>>,
}

struct Occupant {
    octets: [u8; 16],
    heard: Cell<u64>,
    displaced: Notify,
}

/// One connection's place, until it is dropped.
pub(super) struct Seat<'a> {
    seats: &'a Seats,
    number: u64,
    occupant: Rc<Occupant>,
}

impl Seats {
    /// For a process that may open so many files.
    pub fn new(files: usize) -> Seats {
        let wanted = MAX_SILENT + MAX_CLIENTS;
        let affordable = files.saturating_sub(SPARE_FILES).min(wanted);
        let pool = |limit: usize| Pool {
            limit: (limit * affordable / wanted).max(1),
            taken: RefCell::default(),
        };
        Seats { silent: pool(MAX_SILENT), clients: pool(MAX_CLIENTS), ticks: Cell::new(0) }
    }

    pub fn take(&self, from: IpAddr) -> Seat<'_> {
        let octets = match from {
            IpAddr::V4(ip) => ip.to_ipv6_mapped().octets(),
            IpAddr::V6(ip) => ip.octets(),
        };
        let number = self.tick();
        let occupant =
            Rc::new(Occupant { octets, heard: Cell::new(number), displaced: Notify::new() });
        self.silent.seat(number, occupant.clone());
        Seat { seats: self, number, occupant }
    }

    fn tick(&self) -> u64 {
        self.ticks.replace(self.ticks.get() + 1)
    }
}

impl Pool {
    fn seat(&self, number: u64, occupant: Rc<Occupant>) {
        let mut taken = self.taken.borrow_mut();
        taken.insert(number, occupant);
        if taken.len() > self.limit {
            let seats =
                taken.iter().map(|(&number, it)| (&it.octets[..], (it.heard.get(), number)));
            if let Some(loser) = gives_way(seats).and_then(|(_, number)| taken.remove(&number)) {
                loser.displaced.notify_one();
            }
        }
    }

    fn leave(&self, number: u64) -> Option<Rc<Occupant>> {
        self.taken.borrow_mut().remove(&number)
    }
}

impl Seat<'_> {
    /// A whole request has arrived.
    pub fn heard(&self) {
        self.occupant.heard.set(self.seats.tick());
        if let Some(occupant) = self.seats.silent.leave(self.number) {
            self.seats.clients.seat(self.number, occupant);
        }
    }

    /// The connection needs no seat any more.
    pub fn leave(&self) {
        self.seats.silent.leave(self.number);
        self.seats.clients.leave(self.number);
    }

    /// Returns once the connection has to make room.
    pub async fn displaced(&self) {
        self.occupant.displaced.notified().await;
    }
}

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        self.leave();
    }
}

//! How the room for TCP connections is shared out.
//!
//! Hosts prove nothing, so they are told apart by address. A connection that has not yet asked
//! anything sits in a pool of its own, and never displaces one that has.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tessa_rpc::gives_way_among;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::backlog::{Backlog, Total};

const MAX_SILENT: usize = 1024;
const MAX_CLIENTS: usize = 8192;
/// Descriptors that are kept for the disk, the siblings and the operator's pages.
const SPARE_FILES: usize = 128;
/// A client that reads is not behind for this long.
const BEHIND_AFTER: Duration = Duration::from_secs(1);
const SHED_GAP: Duration = Duration::from_millis(100);

pub(super) struct Seats {
    silent: Pool,
    clients: Pool,
    /// Counts what has happened on all connections, to tell which has been quiet for longest.
    ticks: Cell<u64>,
    backlogs: Arc<Total>,
}

struct Pool {
    limit: usize,
    count: Cell<usize>,
    /// By address, so that making room takes no longer for one that has many.
    taken: RefCell<BTreeMap<Address, BTreeMap<u64, Rc<Occupant>>>>,
}

type Address = [u8; 16];

/// A connection's address, and the tick at which it was last heard.
type Place = (Address, u64);

struct Occupant {
    backlog: Arc<Backlog>,
    displaced: (Notify, Cell<Displaced>),
}

/// Why a connection has to make room.
#[derive(Clone, Copy, Default)]
pub(super) enum Displaced {
    #[default]
    TooMany,
    /// Too much waits to be sent or finished, and its own part has waited for longest.
    Behind,
}

/// One connection's place, until it is dropped.
pub(super) struct Seat<'a> {
    seats: &'a Seats,
    place: Cell<Place>,
    occupant: Rc<Occupant>,
}

impl Seats {
    /// For a process that may open so many files.
    pub fn new(files: usize) -> Seats {
        let wanted = MAX_SILENT + MAX_CLIENTS;
        let affordable = files.saturating_sub(SPARE_FILES).min(wanted);
        let pool = |limit: usize| Pool {
            limit: (limit * affordable / wanted).max(1),
            count: Cell::new(0),
            taken: RefCell::default(),
        };
        Seats {
            silent: pool(MAX_SILENT),
            clients: pool(MAX_CLIENTS),
            ticks: Cell::new(0),
            backlogs: Arc::default(),
        }
    }

    pub fn take(&self, from: IpAddr) -> Seat<'_> {
        let octets = match from {
            IpAddr::V4(ip) => ip.to_ipv6_mapped().octets(),
            IpAddr::V6(ip) => ip.octets(),
        };
        let number = self.tick();
        let occupant = Rc::new(Occupant {
            backlog: Backlog::within(&self.backlogs),
            displaced: Default::default(),
        });
        self.silent.seat((octets, number), occupant.clone());
        Seat { seats: self, place: Cell::new((octets, number)), occupant }
    }

    /// Keeps the clients' backlogs within their common bound. It never returns.
    pub async fn shed_backlogs(&self) {
        loop {
            self.backlogs.exceeded().await;
            self.shed(Instant::now());
            sleep(SHED_GAP).await;
        }
    }

    fn shed(&self, now: Instant) {
        let pools = [&self.silent, &self.clients].map(|pool| pool.taken.borrow());
        let taken = pools.iter().flat_map(|it| it.values()).flat_map(BTreeMap::values);
        let mut excess = self.backlogs.excess();
        let behind = taken.filter_map(|it| Some((it.backlog.behind()?, it)));
        let mut behind = Vec::from_iter(behind);
        behind.sort_by_key(|&((_, since), _)| since);
        for ((bytes, since), loser) in behind {
            if excess == 0 || now < since + BEHIND_AFTER {
                break;
            }
            excess = excess.saturating_sub(bytes);
            loser.displace(Displaced::Behind);
        }
    }

    fn tick(&self) -> u64 {
        self.ticks.replace(self.ticks.get() + 1)
    }
}

impl Pool {
    fn seat(&self, (address, heard): Place, occupant: Rc<Occupant>) {
        self.taken.borrow_mut().entry(address).or_default().insert(heard, occupant);
        self.count.update(|it| it + 1);
        if self.count.get() > self.limit
            && let Some(loser) = self.loser().and_then(|place| self.leave(place))
        {
            loser.displace(Displaced::TooMany);
        }
    }

    fn loser(&self) -> Option<Place> {
        let taken = self.taken.borrow();
        let holders = taken.iter().filter_map(|(address, seats)| {
            Some((&address[..], seats.len(), (*seats.keys().next()?, address)))
        });
        gives_way_among(holders).map(|(heard, &address)| (address, heard))
    }

    fn leave(&self, (address, heard): Place) -> Option<Rc<Occupant>> {
        let mut taken = self.taken.borrow_mut();
        let seats = taken.get_mut(&address)?;
        let occupant = seats.remove(&heard)?;
        if seats.is_empty() {
            taken.remove(&address);
        }
        self.count.update(|it| it - 1);
        Some(occupant)
    }
}

impl Occupant {
    fn displace(&self, why: Displaced) {
        self.displaced.1.set(why);
        self.displaced.0.notify_one();
    }
}

impl Seat<'_> {
    /// What waits to be sent on it.
    pub fn backlog(&self) -> Arc<Backlog> {
        self.occupant.backlog.clone()
    }

    /// A whole request has arrived.
    pub fn heard(&self) {
        let (Seats { silent, clients, .. }, place) = (self.seats, self.place.get());
        if let Some(occupant) = clients.leave(place).or_else(|| silent.leave(place)) {
            self.place.set((place.0, self.seats.tick()));
            clients.seat(self.place.get(), occupant);
        }
    }

    /// The connection needs no seat any more.
    pub fn leave(&self) {
        self.seats.silent.leave(self.place.get());
        self.seats.clients.leave(self.place.get());
    }

    /// Returns once the connection has to make room.
    pub async fn displaced(&self) -> Displaced {
        self.occupant.displaced.0.notified().await;
        self.occupant.displaced.1.get()
    }
}

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        self.leave();
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn the_address_with_most_seats_loses_its_quietest() {
        let seats = Seats::new(SPARE_FILES + 5);
        let join = |host| {
            let seat = seats.take(IpAddr::from([10, 0, 0, host]));
            seat.heard();
            seat
        };
        let mut clients = Vec::from([1, 2, 2, 2].map(join));
        clients[1].heard();
        clients.push(join(3));
        for (place, client) in clients.iter().enumerate() {
            let is_displaced = timeout(Duration::ZERO, client.displaced()).await.is_ok();
            assert_eq!(is_displaced, place == 2, "{place}");
        }
        clients.clear();
        assert!(seats.clients.count.get() == 0 && seats.clients.taken.borrow().is_empty());
    }

    #[tokio::test]
    async fn only_as_many_as_must_go_for_their_backlogs_and_none_that_has_just_fallen_behind() {
        let seats = Seats::new(usize::MAX);
        let clients = [(); 4].map(|()| seats.take(IpAddr::from([127, 0, 0, 1])));
        clients.iter().for_each(Seat::heard);
        let _charges = [1, 2, 3].map(|client| clients[client].backlog().charge(30 << 20));
        let first_behind = clients[1].backlog().behind().unwrap().1;
        for (at, losers) in [(first_behind, vec![]), (Instant::now() + BEHIND_AFTER, vec![1])] {
            seats.shed(at);
            for (place, client) in clients.iter().enumerate() {
                let is_displaced = timeout(Duration::ZERO, client.displaced()).await.is_ok();
                assert_eq!(is_displaced, losers.contains(&place), "{place}");
            }
        }
    }
}

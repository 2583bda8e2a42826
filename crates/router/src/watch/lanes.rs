//! Lanes: further pairs of UDP ports for a heavy link, so that several threads carry it.
//!
//! Network cards and kernels keep one pair of ports on one core. So a thread that sends much over a link
//! opens a port of its own, and offers it in the label of a keepalive, which other routers ignore. A
//! lane has its own BFD session, and carries packets only while that has no doubt. It proves nothing
//! about the link. journal/lanes.md has the alternatives.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_underlay::{Outbox, SocketPair};
use tessa_wire::bfd;

use super::session::Session;
use super::{Offer, Watch, write_keepalive};
use crate::table::{INTERNAL, Link, Table};

/// A label has three bits for a lane's number. Number 0 is the link's own pair of ports.
pub const MAX_LANES: usize = 8;
/// A thread wants a lane once it sends so many packets over a link within [`OFFER_EVERY`]. Eight such
/// threads bring a fifth of what one can read.
const HEAVY: u64 = 10_000;
const OFFER_EVERY: Duration = Duration::from_secs(1);
/// A lane that is not up is closed when neither end has offered it for so long.
const WANTED_FOR: Duration = Duration::from_secs(5);

/// One of a router's threads.
#[derive(Clone, Copy, Debug)]
pub struct Thread {
    /// Which one, from 0.
    pub index: usize,
    /// How many there are.
    pub of: usize,
}

/// Gives lanes their sockets. That of link `n` comes `n` places after the router's own sockets.
pub trait LanePorts {
    /// Opens `socket` at a free port of the address `near`.
    fn open(&mut self, socket: usize, near: SocketAddr) -> Option<u16>;
    /// From now on an open socket talks to this peer alone, which is the same router as `link`'s. Returns
    /// false if it stays as it was.
    fn connect(&mut self, lane: SocketPair, link: SocketPair) -> bool;
    /// Closes an open socket.
    fn close(&mut self, socket: usize);
}

/// One thread's lanes.
#[derive(Debug)]
pub struct Lanes {
    table: Arc<Table>,
    /// By link. Empty if the thread is alone.
    slots: Vec<Slot>,
}

#[derive(Debug, Default)]
struct Slot {
    /// `None` if the thread is to use the link's own ports.
    number: Option<u8>,
    /// The packets sent since counting began, and when it begins again.
    sent: (u64, Mono),
    offer_at: Mono,
    lane: Option<Box<Lane>>,
}

/// An open port, and what is known of the far end's.
#[derive(Debug)]
pub struct Lane {
    link: Link,
    number: u8,
    local: SocketAddr,
    remote: Option<SocketAddr>,
    session: Session,
    wanted_until: Mono,
    is_sound: bool,
    /// Since the last round.
    has_sent: bool,
    has_received: bool,
}

/// What all threads know of one lane.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Posted {
    /// The far end's latest, until the lane's thread takes it.
    pub offer: Option<Offer>,
    /// Whether it carries packets, if both ends have opened it.
    pub is_sound: Option<bool>,
}

impl Thread {
    /// Whether it reads one of the router's own sockets. Each thread has an internal one.
    pub fn listens(self, socket: usize) -> bool {
        socket == INTERNAL || socket % self.of == self.index
    }

    /// Lanes are counted from the thread that reads the link, so neighbours with few threads do not
    /// all meet the same ones here.
    fn lane(self, link: &Link) -> Option<u8> {
        let number = (self.index + self.of - link.route.socket % self.of) % self.of;
        ((1..MAX_LANES).contains(&number) && !link.bfd().disable).then_some(number as u8)
    }
}

impl Lanes {
    /// None is open yet.
    pub fn new(table: Arc<Table>, thread: Thread) -> Lanes {
        let links = table.links.iter().filter(|_| thread.of > 1);
        let slots =
            links.map(|link| Slot { number: thread.lane(link), ..Slot::default() }).collect();
        Lanes { table, slots }
    }

    /// After a reload: takes those of the `earlier` lanes that are now this thread's. Returns what each came
    /// with, by its socket.
    pub(crate) fn adopt<T>(&mut self, earlier: &mut Vec<(Box<Lane>, T)>) -> Vec<(usize, T)> {
        let (table, mut adopted) = (&self.table, Vec::new());
        for (at, (link, slot)) in table.links.iter().zip(&mut self.slots).enumerate() {
            let fits = |(lane, _): &(Box<Lane>, T)| {
                lane.link.ends() == link.ends()
                    && Some(lane.number) == slot.number
                    && lane.local == with_port(table.near_end(link), lane.local.port())
            };
            if let Some((mut lane, with)) =
                earlier.iter().position(fits).map(|it| earlier.swap_remove(it))
            {
                lane.session.reconfigure(link.bfd());
                slot.lane = Some(lane);
                adopted.push((table.lane_socket(at), with));
            }
        }
        adopted
    }

    /// The open lanes, by socket.
    pub(crate) fn into_open(self) -> impl Iterator<Item = (usize, Box<Lane>)> {
        (self.table.lane_socket(0)..)
            .zip(self.slots)
            .filter_map(|(at, slot)| Some((at, slot.lane?)))
    }

    /// The lane for an endpoint's packet that leaves by `link`, if there is a sound one.
    #[inline]
    pub(crate) fn send(&mut self, link: usize) -> Option<SocketPair> {
        let slot = self.slots.get_mut(link)?;
        slot.sent.0 += 1;
        let lane = slot.lane.as_mut().filter(|lane| lane.is_sound)?;
        lane.has_sent = true;
        Some(SocketPair { socket: self.table.lane_socket(link), remote: lane.remote? })
    }

    /// A packet that passed its checks has come by the lane of `link`.
    #[inline]
    pub(crate) fn received(&mut self, link: usize) {
        self.slots[link].lane.iter_mut().for_each(|lane| lane.has_received = true);
    }

    /// A keepalive has come by it.
    pub(crate) fn hear(&mut self, now: Mono, link: usize, control: bfd::Control) {
        self.slots[link].lane.iter_mut().for_each(|lane| lane.session.receive(now, control));
    }

    /// The thread did not run for `stall`.
    pub(crate) fn excuse(&mut self, now: Mono, stall: Duration) {
        let lanes = self.slots.iter_mut().filter_map(|slot| slot.lane.as_mut());
        lanes.for_each(|lane| lane.session.excuse(now, stall));
    }

    /// When to tend them at the latest.
    pub fn deadline(&self) -> Mono {
        let deadline = |lane: &Lane| match lane.remote {
            Some(_) => lane.session.deadline(),
            None => lane.wanted_until,
        };
        self.slots
            .iter()
            .filter_map(|slot| slot.lane.as_deref())
            .map(deadline)
            .min()
            .unwrap_or(Mono::NEVER)
    }

    /// Opens, judges and closes lanes. Call it only after reading their sockets. Returns the links whose
    /// lane has just fallen silent.
    pub(crate) fn tend(
        &mut self,
        now: Now,
        watch: &mut Watch,
        ports: &mut impl LanePorts,
        out: &mut Outbox,
    ) -> Vec<usize> {
        let mut failed = Vec::new();
        for at in 0..self.slots.len() {
            let Some(number) = self.slots[at].number else { continue };
            self.agree(now, (at, number), watch, ports, out);
            let (slot, grace) = (&mut self.slots[at].lane, watch.grace(now.mono));
            if let Some(lane) = slot.as_mut() {
                let was_sound = lane.is_sound;
                lane.judge(now.mono, grace, watch.links[at].session.is_busy());
                failed.extend((was_sound && !lane.is_sound).then_some(at));
            }
            if slot.take_if(|lane| !lane.session.is_up() && now.mono >= lane.wanted_until).is_some()
            {
                ports.close(self.table.lane_socket(at));
            }
            watch.links[at].lanes[usize::from(number)].is_sound =
                slot.as_ref().and_then(|lane| lane.remote.and(Some(lane.is_sound)));
        }
        self.keep_alive(now, out);
        failed
    }

    /// Sends the keepalives that are due, and judges nothing.
    pub(crate) fn keep_alive(&mut self, now: Now, out: &mut Outbox) {
        for (socket, slot) in (self.table.lane_socket(0)..).zip(&mut self.slots) {
            while let Some(lane) = &mut slot.lane
                && let Some(remote) = lane.remote
                && let Some(control) = lane.session.take_keepalive(now.mono)
            {
                out.queue_urgent(SocketPair { socket, remote }, |out| {
                    write_keepalive(&self.table, &lane.link, now, (control, None), out)
                });
            }
        }
    }

    /// Offers a lane on a heavy link, and takes up the far end's offer.
    fn agree(
        &mut self,
        now: Now,
        (at, number): (usize, u8),
        watch: &mut Watch,
        ports: &mut impl LanePorts,
        out: &mut Outbox,
    ) {
        let (slot, link, socket) =
            (&mut self.slots[at], &self.table.links[at], self.table.lane_socket(at));
        let theirs = watch.links[at].lanes[usize::from(number)].offer.take();
        let is_heavy = slot.sent.0 >= HEAVY && now.mono >= slot.offer_at;
        if now.mono >= slot.sent.1 {
            slot.sent = (0, now.mono + OFFER_EVERY);
        }
        if !is_heavy && theirs.is_none() || slot.lane.as_ref().is_some_and(|it| it.session.is_up())
        {
            return;
        }
        slot.offer_at = now.mono + OFFER_EVERY;
        let near = self.table.near_end(link);
        slot.lane = slot.lane.take().or_else(|| {
            Some(Box::new(Lane {
                link: link.clone(),
                number,
                local: with_port(near, ports.open(socket, near)?),
                remote: None,
                session: Session::new(link.bfd(), watch.rng.u32(1..), now),
                wanted_until: now.mono,
                is_sound: false,
                has_sent: false,
                has_received: false,
            }))
        });
        let Some(lane) = &mut slot.lane else { return };
        lane.wanted_until = now.mono + WANTED_FOR;
        let is_free =
            |addr: &SocketAddr| self.table.links.iter().all(|it| it.route.remote != *addr);
        if let Some(remote) = theirs.map(|it| with_port(link.route.remote, it.port)).filter(is_free)
            && lane.remote != Some(remote)
            && ports.connect(SocketPair { socket, remote }, link.route)
        {
            lane.remote = Some(remote);
            lane.session.resend();
        }
        if theirs.is_none_or(|offer| !offer.is_answer) {
            watch.offer(
                now,
                at,
                Offer { is_answer: theirs.is_some(), number, port: lane.local.port() },
                out,
            );
        }
    }
}

impl Lane {
    /// It keeps its link's pace, however little of the traffic it has.
    fn judge(&mut self, now: Mono, grace: Duration, is_link_busy: bool) {
        if std::mem::take(&mut self.has_received) {
            self.session.heard(now);
        }
        if std::mem::take(&mut self.has_sent) {
            self.session.sent(now);
        }
        if is_link_busy {
            self.session.count(now, [HEAVY; 2], Duration::ZERO);
        }
        self.session.judge(now, grace);
        self.session.age(now);
        self.is_sound = self.session.is_up() && !self.session.is_in_doubt();
    }
}

fn with_port(mut addr: SocketAddr, port: u16) -> SocketAddr {
    addr.set_port(port);
    addr
}

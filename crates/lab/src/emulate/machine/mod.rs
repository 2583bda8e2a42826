//! Emulated machines' lines, as one router plays them.
//!
//! Every datagram between nodes has a router at one end at least. The first router that has it
//! charges it to the sending machine's queue and then to the receiving one's, and holds it until both
//! have let it pass. The queues themselves are only times in a shared table. So hosts and replicas need
//! no emulation, and a stalled receiver's line drains as a real one does.
//! journal/emulated-machines.md has the alternatives.

mod counts;
mod table;

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use nix::time::{ClockId, clock_gettime};
use tessa_check::history::Nanos;
use tessa_underlay::{SocketPair, Train, overhead};
use tessa_wire::{IsdAs, Packet, protocol};

pub use self::counts::{Counts, Origin, Purpose};
use self::table::QueueId;
pub use self::table::{Carried, MachineTable};
use super::line::Bursts;
use crate::layout::{Neighbour, Site};
use crate::scenario::{Direction, Noise};

/// Where one router's sockets meet the machines' lines.
pub struct Port {
    table: MachineTable,
    node: usize,
    network: IsdAs,
    machine: Option<usize>,
    neighbours: HashMap<SocketAddr, Neighbour>,
    /// A busy router looks at what it holds only once in a batching wait. It lets go so much early,
    /// or the shortest queue would cost a whole wait.
    early: Nanos,
    /// One moment, and what it is on the clock that all processes share.
    anchor: (Instant, Nanos),
    /// The table's count of changes to bursts when it was last read, and the bursts by machine.
    bursts: (u64, Vec<(usize, Bursts)>),
    /// Only those that hold something. A queue's depth bounds what all routers hold for it.
    queues: BTreeMap<QueueId, Waiting>,
    /// What has passed its queues: to be sent, and to be handed to the router.
    passed: [Vec<(SocketPair, Box<[u8]>)>; 2],
}

/// This router's datagrams in one queue, each with when it will have passed.
struct Waiting {
    version: u64,
    datagrams: VecDeque<(Nanos, Datagram)>,
}

struct Datagram {
    route: SocketPair,
    /// As the router sees it.
    direction: Direction,
    /// The queue that comes after the one that it is in.
    next: Option<QueueId>,
    bytes: Box<[u8]>,
}

impl Port {
    /// For the router at the index `node`, which belongs to `network`.
    pub fn new(table: MachineTable, node: usize, network: IsdAs, site: &Site) -> Port {
        let shared = clock_gettime(ClockId::CLOCK_MONOTONIC).expect("Linux has this clock");
        Port {
            anchor: (Instant::now(), Duration::from(shared).as_nanos() as Nanos),
            table,
            node,
            network,
            machine: site.machine,
            neighbours: site.neighbours.iter().copied().collect(),
            early: (site.batch_wait_ms * 1e6) as Nanos,
            bursts: (0, Vec::new()),
            queues: BTreeMap::new(),
            passed: Default::default(),
        }
    }

    /// Whether datagrams to and from `remote` use a line. A stranger is on no machine.
    pub(super) fn is_apart(&self, remote: SocketAddr) -> bool {
        self.neighbour(remote).machine != self.machine
    }

    /// Whether a datagram that the router sends leaves now.
    pub(super) fn depart(&mut self, route: SocketPair, parts: [&[u8]; 2], now: Instant) -> bool {
        self.offer(route, Direction::Out, parts, now, true)
    }

    /// Whether received datagrams reach the router now. Another router's have had their wait.
    pub(super) fn admit(&mut self, route: SocketPair, train: &Train<'_>) -> bool {
        if self.neighbour(route.remote).is_router || !self.is_apart(route.remote) {
            return true;
        }
        let now = Instant::now();
        let mut rest = train.datagrams();
        let is_stopped = |it: &[u8]| !self.offer(route, Direction::In, [&[], it], now, true);
        let Some(through) = rest.position(is_stopped) else { return true };
        // A train passes whole or not at all, so these come out of `take`, one by one.
        let through = train.datagrams().take(through).map(|it| (route, it.into()));
        self.passed[Direction::In as usize].extend(through);
        for datagram in rest {
            self.offer(route, Direction::In, [&[], datagram], now, false);
        }
        false
    }

    /// What the router is to send or to be handed by `now`, in its order.
    pub(super) fn take(
        &mut self,
        direction: Direction,
        now: Instant,
    ) -> Vec<(SocketPair, Box<[u8]>)> {
        let (now, mut after) = (self.shared(now), None);
        // Sending queues sort first, so a datagram can pass both of its queues in one call.
        while let Some(&id) = self.queues.keys().find(|id| Some(**id) > after) {
            after = Some(id);
            let mut waiting = self.queues.remove(&id).expect("it was just found");
            if waiting.version != self.table.version(id) {
                waiting.datagrams.into_iter().for_each(|(_, it)| self.join(id, it, now));
                continue;
            }
            while let Some((_, it)) = waiting.datagrams.pop_front_if(|it| it.0 <= now + self.early)
            {
                self.pass_on(it, now);
            }
            if !waiting.datagrams.is_empty() {
                self.queues.insert(id, waiting);
            }
        }
        std::mem::take(&mut self.passed[direction as usize])
    }

    /// When [`take`](Self::take) next has something.
    pub(super) fn next_due(&self) -> Option<Instant> {
        let (instant, shared) = self.anchor;
        let fronts = self.queues.values().filter_map(|it| Some(it.datagrams.front()?.0));
        let due = fronts.chain(self.passed.iter().any(|it| !it.is_empty()).then_some(0)).min()?;
        Some(instant + Duration::from_nanos(due.saturating_sub(self.early + shared)))
    }

    /// Counts packets that have reached the router. One that came `by_link` to its own network has a
    /// hop left, at whose end nobody counts.
    pub(super) fn count(&self, packets: &[&mut [u8]], by_link: bool) {
        let mut counts = Counts::default();
        for packet in packets.iter().filter_map(|bytes| Packet::parse(&**bytes).ok()) {
            let purpose = Purpose::of(&packet);
            let is_for_host = by_link
                && packet.dst_isd_as() == self.network
                && ![protocol::BFD, protocol::LINK_REPORT].contains(&packet.next_header());
            counts.hop(purpose, packet.as_bytes().len(), 1 + u64::from(is_for_host));
        }
        self.table.add(self.node, &counts);
    }

    /// Returns true if the datagram has passed at once and `may_pass`. Otherwise it is kept or lost.
    fn offer(
        &mut self,
        route: SocketPair,
        direction: Direction,
        parts: [&[u8]; 2],
        now: Instant,
        may_pass: bool,
    ) -> bool {
        let other = self.neighbour(route.remote).machine;
        if self.is_in_burst([self.machine, other], now) {
            return false;
        }
        let (from, to) = match direction {
            Direction::Out => (self.machine, other),
            Direction::In => (other, self.machine),
        };
        let mut ahead = [(from, Direction::Out), (to, Direction::In)]
            .into_iter()
            .filter_map(|(machine, way)| Some(QueueId::new(machine?, way)));
        let (now, len) = (self.shared(now), ip_len(route, parts[0].len() + parts[1].len()));
        while let Some(id) = ahead.next() {
            self.table.count_offer(id, len);
            let Some(due) = self.table.enqueue(id, now, len) else { return false };
            if self.must_wait(id, due, now) {
                let bytes = parts.concat().into();
                self.hold(id, due, Datagram { route, direction, next: ahead.next(), bytes });
                return false;
            }
        }
        let passed = &mut self.passed[direction as usize];
        if may_pass && passed.is_empty() {
            return true;
        }
        passed.push((route, parts.concat().into()));
        false
    }

    /// A datagram that is held joins a queue.
    fn join(&mut self, id: QueueId, datagram: Datagram, now: Nanos) {
        match self.table.enqueue(id, now, ip_len(datagram.route, datagram.bytes.len())) {
            Some(due) if self.must_wait(id, due, now) => self.hold(id, due, datagram),
            Some(_) => self.pass_on(datagram, now),
            None => {}
        }
    }

    /// A datagram that is held has passed a queue.
    fn pass_on(&mut self, mut datagram: Datagram, now: Nanos) {
        match datagram.next.take() {
            Some(next) => {
                self.table.count_offer(next, ip_len(datagram.route, datagram.bytes.len()));
                self.join(next, datagram, now);
            }
            None => self.passed[datagram.direction as usize].push((datagram.route, datagram.bytes)),
        }
    }

    /// No datagram overtakes another in its queue.
    fn must_wait(&self, id: QueueId, due: Nanos, now: Nanos) -> bool {
        due > now + self.early || self.queues.contains_key(&id)
    }

    fn hold(&mut self, id: QueueId, due: Nanos, datagram: Datagram) {
        let empty = || Waiting { version: self.table.version(id), datagrams: VecDeque::new() };
        self.queues.entry(id).or_insert_with(empty).datagrams.push_back((due, datagram));
    }

    fn is_in_burst(&mut self, machines: [Option<usize>; 2], now: Instant) -> bool {
        let changes = self.table.drop_changes();
        if self.bursts.0 != changes {
            let near = self.neighbours.values().filter_map(|it| it.machine).chain(self.machine);
            let bursts = |machine| {
                let (noise, since) = self.table.drops(machine)?;
                // Bursts are made for one direction of a link, which has half of them.
                let noise = Noise { every_s: noise.every_s / 2.0, ..noise };
                Some((machine, Bursts::new(noise, since, machine)))
            };
            let near = std::collections::BTreeSet::from_iter(near);
            self.bursts = (changes, near.into_iter().filter_map(bursts).collect());
        }
        self.bursts.1.iter_mut().any(|(at, it)| machines.contains(&Some(*at)) && it.drops(now))
    }

    fn neighbour(&self, remote: SocketAddr) -> Neighbour {
        self.neighbours.get(&remote).copied().unwrap_or_default()
    }

    fn shared(&self, now: Instant) -> Nanos {
        self.anchor.1 + now.saturating_duration_since(self.anchor.0).as_nanos() as Nanos
    }
}

fn ip_len(route: SocketPair, len: usize) -> usize {
    len + usize::from(overhead(route.remote))
}

#[cfg(test)]
mod tests;

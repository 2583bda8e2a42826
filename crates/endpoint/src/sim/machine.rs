//! Machines: groups of processes behind one line, whose queue no router reports.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tessa_clock::Mono;

use super::network::{IP_MTU, UNDERLAY_HEADERS};
use super::node::{Datagram, NodeId};

/// A count of what has passed.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Volume {
    pub bytes: f64,
    pub datagrams: f64,
}

/// All that a machine receives from others passes its line.
#[derive(Clone, Copy, Debug)]
pub(super) struct MachineLine {
    /// The most that it carries in a second.
    pub rate: Volume,
    /// It drops what would wait for longer.
    pub queue: Duration,
}

#[derive(Default)]
pub(super) struct Machine {
    /// By default it has no limit.
    pub line: Option<MachineLine>,
    /// Until then it loses all that it exchanges with other machines.
    pub drops_until: Mono,
    /// What others have sent it, whether or not that got through.
    pub offered: Volume,
    /// The packets on its line, in order. Each has the time at which it arrives.
    queued: VecDeque<(NodeId, Datagram)>,
    /// When the packets came that are being bundled, and the room in the last datagram between two nodes.
    bundles: (Mono, BTreeMap<[NodeId; 2], usize>),
}

impl Machine {
    /// Puts a packet on its line.
    fn take(&mut self, [from, to]: [NodeId; 2], mut packet: Datagram) {
        let (now, len) = (packet.arrived, packet.bytes.len());
        if std::mem::replace(&mut self.bundles.0, now) != now {
            self.bundles.1.clear();
        }
        let room = self.bundles.1.entry([from, to]).or_default();
        let is_new = *room < len;
        *room = if is_new { IP_MTU - UNDERLAY_HEADERS } else { *room }.saturating_sub(len);
        let headers = if is_new { UNDERLAY_HEADERS } else { 0 };
        let (bytes, datagrams) = ((len + headers) as f64, f64::from(is_new));
        self.offered.bytes += bytes;
        self.offered.datagrams += datagrams;
        packet.arrived = self.queued.back().map_or(now, |last| last.1.arrived.max(now));
        if let Some(MachineLine { rate, queue }) = self.line {
            if packet.arrived - now > queue {
                return;
            }
            let takes = f64::max(bytes / rate.bytes, datagrams / rate.datagrams);
            packet.arrived += Duration::from_secs_f64(takes);
        }
        self.queued.push_back((to, packet));
    }
}

/// The machines of a world. A node that is on none has no line.
#[derive(Default)]
pub(super) struct Machines {
    pub all: Vec<Machine>,
    /// By node.
    places: BTreeMap<NodeId, usize>,
}

impl Machines {
    /// Moves `nodes` to a new machine, and returns its place.
    pub fn add(&mut self, nodes: impl IntoIterator<Item = NodeId>) -> usize {
        self.places.extend(nodes.into_iter().map(|it| (it, self.all.len())));
        self.all.push(Machine::default());
        self.all.len() - 1
    }

    /// Takes a packet from the first of `ends` to the second. Returns it if it passes no line.
    pub fn carry(&mut self, ends: [NodeId; 2], packet: Datagram) -> Option<Datagram> {
        let [from, to] = ends.map(|it| self.places.get(&it).copied());
        if from == to {
            return Some(packet);
        }
        if [from, to].into_iter().flatten().any(|it| packet.arrived < self.all[it].drops_until) {
            return None;
        }
        let Some(to) = to else { return Some(packet) };
        self.all[to].take(ends, packet);
        None
    }

    pub fn deadline(&self) -> Mono {
        let next = self.all.iter().filter_map(|it| it.queued.front());
        next.map(|it| it.1.arrived).min().unwrap_or(Mono::NEVER)
    }

    /// A packet that has passed its line, and the node that it is for.
    pub fn next_arrival(&mut self, now: Mono) -> Option<(NodeId, Datagram)> {
        self.all.iter_mut().find_map(|it| it.queued.pop_front_if(|next| next.1.arrived <= now))
    }
}

#[cfg(test)]
mod tests {
    use tessa_underlay::SocketPair;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Node 1 is on a machine with a queue of 10 ms. Returns when `packets` reach it, in milliseconds.
    /// Each is given as its sender and its length.
    fn arrivals(rate: Volume, drops_for: Duration, packets: &[(NodeId, usize)]) -> Vec<u128> {
        let mut machines = Machines::default();
        let place = machines.add([1, 2]);
        machines.all[place].line = Some(MachineLine { rate, queue: 10 * MS });
        machines.all[place].drops_until = Mono::START + drops_for;
        let route = SocketPair { socket: 0, remote: crate::sim::ROUTER };
        let send = |&(from, len): &(NodeId, usize)| {
            machines.carry([from, 1], Datagram { arrived: Mono::START, route, bytes: vec![0; len] })
        };
        let mut all = Vec::from_iter(packets.iter().filter_map(send));
        all.extend(std::iter::from_fn(|| Some(machines.next_arrival(Mono::NEVER)?.1)));
        all.iter().map(|it| (it.arrived - Mono::START + MS / 2).as_millis()).collect()
    }

    #[test]
    fn a_line_delays_by_its_bytes_and_drops_what_would_wait_too_long() {
        let rate = Volume { bytes: 250e3, datagrams: f64::INFINITY };
        assert_eq!(arrivals(rate, Duration::ZERO, &[(0, 972); 5]), [4, 8, 12]);
    }

    #[test]
    fn packets_that_leave_one_node_together_share_datagrams() {
        let rate = Volume { bytes: f64::INFINITY, datagrams: 1000.0 };
        let packets = [(0, 700), (0, 700), (3, 100), (0, 700)];
        assert_eq!(arrivals(rate, Duration::ZERO, &packets), [1, 1, 2, 3]);
    }

    #[test]
    fn packets_within_a_machine_pass_neither_its_line_nor_its_loss() {
        let rate = Volume { bytes: 1.0, datagrams: 1.0 };
        assert_eq!(arrivals(rate, MS, &[(0, 100), (2, 100)]), [0]);
    }
}

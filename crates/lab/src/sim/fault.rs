//! What can be done to a world.

use std::time::Duration;

use tessa_clock::Mono;
use tessa_wire::IsdAs;

use super::world::{NodeId, Process, World};

/// Something that lasts from [`World::begin`] to [`World::end`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The replica is killed, and at the end started again.
    Kill(NodeId, DiskAfter),
    /// The process is stopped.
    Pause(NodeId),
    /// The replica's machine is stopped, and its monotonic clock leaves that time out.
    Stop(NodeId),
    /// The replica's worker is not run, in the middle of a turn. Its door is.
    Starve(NodeId),
    /// The replica reaches no router and no other replica, but hosts reach it.
    Isolate(NodeId),
    /// Nothing passes from the first replica to the second.
    Block(NodeId, NodeId),
    /// The wall clock is off by so many milliseconds.
    Skew(NodeId, i64),
    /// The replica answers other members' lookups with no segment, and says that none is missing.
    Withhold(NodeId),
    /// The same, but it gives the segments that start at its own member.
    KeepToOwn(NodeId),
    /// It takes in no link state, and so serves and reports as if nobody had one.
    HideLinkStates(NodeId),
    /// It skips all messages of the map.
    SkipMap(NodeId),
    /// Every write fails.
    FullDisk(NodeId),
    /// Every write takes this much longer.
    SlowDisk(NodeId, Duration),
    /// Nothing that this link end sends arrives.
    CutOneWay(usize),
    /// Nothing crosses the link that this is an end of.
    Cut(usize),
    /// This router, by its place in the member's topology, is dead.
    KillRouter(IsdAs, usize),
    /// The router forwards but answers no replica, as a stock router does.
    MuteRouter(IsdAs, usize),
    /// Nothing passes between the replica and this router of its member.
    PartFromRouter(NodeId, usize),
}

/// What a killed replica finds on its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskAfter {
    /// All that it wrote, synced or not.
    Kept,
    /// All that it synced: the machine lost power.
    Synced,
    /// What it held at the last [`World::back_up`].
    Old,
    /// A log with a flipped bit.
    Damaged,
    /// Nothing.
    Empty,
}

impl DiskAfter {
    /// Whether acknowledged data may be gone.
    pub fn loses_data(self) -> bool {
        !matches!(self, DiskAfter::Kept | DiskAfter::Synced)
    }
}

impl World {
    /// Copies every disk, for [`DiskAfter::Old`].
    pub fn back_up(&mut self) {
        self.nodes.iter_mut().for_each(|node| node.disk.backup.clone_from(&node.disk.durable));
    }

    /// Starts a fault. No node is told.
    pub fn begin(&mut self, fault: Fault) {
        self.set(fault, true);
    }

    /// Undoes a fault.
    pub fn end(&mut self, fault: Fault) {
        self.set(fault, false);
    }

    fn set(&mut self, fault: Fault, on: bool) {
        match fault {
            Fault::Kill(node, disk) if on => self.kill(node, disk),
            Fault::Kill(node, _) => {
                if self.replica(node).is_none() {
                    self.nodes[node].life += 1;
                    self.start_replica(node);
                }
            }
            Fault::Pause(node) if on => drop(self.nodes[node].backlog.get_or_insert_default()),
            Fault::Pause(node) => {
                self.nodes[node]
                    .backlog
                    .take()
                    .into_iter()
                    .flatten()
                    .for_each(|input| self.give(node, input));
                self.wake(node, Mono(0));
            }
            Fault::Stop(node) => {
                let (now, machine) = (self.elapsed(), &mut self.nodes[node]);
                if let Some(since) = std::mem::replace(&mut machine.stopped_at, on.then_some(now)) {
                    machine.started_at += now - since;
                }
                self.set(Fault::Pause(node), on);
            }
            Fault::Starve(node) => {
                self.nodes[node].door_runs = on;
                self.set(Fault::Pause(node), on);
            }
            Fault::Isolate(node) => self.nodes[node].isolated = on,
            Fault::Withhold(node) => self.nodes[node].withholds = on,
            Fault::KeepToOwn(node) => self.nodes[node].keeps_to_own = on,
            Fault::HideLinkStates(node) => self.nodes[node].hides_link_states = on,
            Fault::SkipMap(node) => self.nodes[node].skips_map = on,
            Fault::Block(from, to) if on => drop(self.transport.blocked.insert((from, to))),
            Fault::Block(from, to) => drop(self.transport.blocked.remove(&(from, to))),
            Fault::Skew(node, millis) => {
                self.nodes[node].clock_offset_ns += if on { millis } else { -millis } * 1_000_000
            }
            Fault::FullDisk(node) => self.nodes[node].disk.full = on,
            Fault::SlowDisk(node, delay) => {
                self.nodes[node].disk.extra_delay = delay * u32::from(on)
            }
            Fault::CutOneWay(slot) => {
                self.links.ends[slot].cut = on;
                self.on_link_changed(slot);
            }
            Fault::Cut(slot) => {
                self.links.ends[slot ^ 1].cut = on;
                self.set(Fault::CutOneWay(slot), on);
            }
            Fault::KillRouter(isd_as, router) => {
                self.set_router_dead(self.blueprint.member_index(isd_as), router, on)
            }
            Fault::PartFromRouter(node, at) if on => drop(self.links.parted.insert((node, at))),
            Fault::PartFromRouter(node, at) => drop(self.links.parted.remove(&(node, at))),
            Fault::MuteRouter(isd_as, router) => {
                let router = &mut self.links.routers[self.blueprint.member_index(isd_as)][router];
                (router.mute, router.was_mute) = (on, true);
            }
        }
    }

    fn kill(&mut self, node: NodeId, after: DiskAfter) {
        self.has_lost_data(node);
        self.drop_connections(node, after == DiskAfter::Synced);
        let (reached, flip_at) = (self.rng.u8(..), self.rng.usize(..8));
        let anywhere = self.trace() as usize;
        let dead = &mut self.nodes[node];
        (dead.process, dead.backlog, dead.wake_at) = (Process::Dead, None, Duration::MAX);
        (dead.life, dead.stopped_at) = (dead.life + 1, None);
        let disk = &mut dead.disk;
        disk.on_killed(reached);
        disk.has_lost |= after.loses_data();
        if after != DiskAfter::Kept {
            disk.cached.clear();
        }
        match after {
            DiskAfter::Kept | DiskAfter::Synced => {}
            DiskAfter::Old => disk.durable.clone_from(&disk.backup),
            DiskAfter::Damaged => {
                // Half of the time in the header or the first frame, else anywhere.
                let place =
                    if reached < 128 { flip_at * 8 } else { anywhere % disk.durable.len().max(1) };
                disk.durable.get_mut(place).into_iter().for_each(|byte| *byte ^= 1)
            }
            DiskAfter::Empty => disk.durable.clear(),
        }
    }
}

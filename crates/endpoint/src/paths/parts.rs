//! The links and local routers that a host's paths cross, and what it has learned about each.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use foldhash::HashMap;
use tessa_clock::Mono;
use tessa_wire::{IfId, IsdAs};

use super::Doubt;
use crate::engine::SessionKey;

/// One end of a link.
pub(crate) type End = (IsdAs, IfId);

/// A place in [`Parts`].
pub(crate) type PartId = u32;

/// A link, a local router, or a network that paths cross. A network is never blamed.
#[derive(Default)]
pub(crate) struct Part {
    pub doubt: Doubt,
    /// An end's owner has signed that it is down.
    pub down: bool,
    /// A session that would use this part if it were sound, and so can probe it.
    pub witness: Option<SessionKey>,
    /// When a message last had to avoid it.
    pub missed_at: Mono,
    /// When to probe it next.
    pub probe_at: Mono,
    /// When receipts last overturned its conviction.
    pub acquitted_at: Option<Mono>,
    ends: [End; 2],
}

impl Part {
    pub fn is_sound(&self) -> bool {
        !self.down && !self.doubt.is_suspect()
    }
}

/// Every part that a path has named. All endpoints of a host share what is learned here.
/// It grows to the size of the verified topology at most.
#[derive(Default)]
pub(crate) struct Parts {
    parts: Vec<Part>,
    links: HashMap<End, PartId>,
    routers: HashMap<SocketAddr, PartId>,
    networks: HashMap<IsdAs, PartId>,
    down: BTreeSet<End>,
    /// A bit for each part that is down or in doubt, or was when last reviewed. Every packet looks
    /// at its lane's parts, and this spares it a cache miss for each.
    marks: Vec<u64>,
    recoveries: u32,
}

impl Parts {
    pub fn link(&mut self, ends: [End; 2]) -> PartId {
        let known = self.find(ends[0]).filter(|&id| self[id].ends.contains(&ends[1]));
        known.unwrap_or_else(|| {
            let down = ends.iter().any(|end| self.down.contains(end));
            let id = self.push(Part { ends, down, ..Part::default() });
            if down {
                self.mark(id);
            }
            self.links.extend(ends.map(|end| (end, id)));
            id
        })
    }

    pub fn router(&mut self, addr: SocketAddr) -> PartId {
        self.routers.get(&addr).copied().unwrap_or_else(|| {
            let id = self.push(Part::default());
            self.routers.insert(addr, id);
            id
        })
    }

    pub fn network(&mut self, isd_as: IsdAs) -> PartId {
        self.networks.get(&isd_as).copied().unwrap_or_else(|| {
            let id = self.push(Part::default());
            self.networks.insert(isd_as, id);
            id
        })
    }

    fn push(&mut self, part: Part) -> PartId {
        self.parts.push(part);
        self.marks.resize(self.parts.len().div_ceil(64), 0);
        (self.parts.len() - 1) as PartId
    }

    pub fn find(&self, end: End) -> Option<PartId> {
        self.links.get(&end).copied()
    }

    /// Takes a signed link state. Returns the link, if a path crosses it.
    pub fn set_down(&mut self, end: End, down: bool) -> Option<PartId> {
        if down {
            self.down.insert(end);
        } else {
            self.down.remove(&end);
        }
        let id = self.find(end)?;
        let is_down = self[id].ends.iter().any(|end| self.down.contains(end));
        self.relieve(id, |part| {
            if part.down && !is_down {
                // Otherwise a link that no flow misses would stand condemned until its next failure.
                part.doubt = Doubt::default();
            }
            part.down = is_down;
        });
        self.mark(id);
        Some(id)
    }

    /// Must follow whatever casts doubt on a part.
    pub fn mark(&mut self, id: PartId) {
        self.marks[id as usize / 64] |= 1 << (id % 64);
    }

    /// False only for a part that is up and in good standing.
    pub fn is_marked(&self, id: PartId) -> bool {
        self.marks[id as usize / 64] >> (id % 64) & 1 == 1
    }

    /// Those of `ids` that are marked.
    pub fn marked(&self, ids: &[PartId]) -> impl Iterator<Item = &Part> {
        ids.iter().filter(|&&id| self.is_marked(id)).map(|&id| &self[id])
    }

    /// Whether one of `ids` is signed down or convicted.
    pub fn any_failed(&self, ids: &[PartId]) -> bool {
        self.marked(ids).any(|part| part.down || part.doubt.is_convicted())
    }

    /// One end of each link that has likely failed, and is not signed down.
    pub fn lost_links(&self) -> impl Iterator<Item = End> {
        let words = self.marks.iter().zip(self.parts.chunks(64)).filter(|(marks, _)| **marks != 0);
        let lost = words.flat_map(|(_, parts)| parts).filter(|p| !p.down && p.doubt.is_likely());
        lost.map(|part| part.ends[0]).filter(|end| end.1 != 0)
    }

    pub fn avoided(&self, now: Mono) -> Vec<crate::AvoidedLink> {
        let links = self.parts.iter().filter(|part| !part.is_sound() && part.ends[0].1 != 0);
        let status = |part: &Part| crate::AvoidedLink {
            isd_as: part.ends[0].0,
            interface: part.ends[0].1,
            avoided_for: now - part.doubt.failed_at(now).unwrap_or(now),
            declared_down: part.down,
        };
        links.map(status).collect()
    }

    /// Whether this local router has likely failed.
    pub fn is_router_lost(&self, addr: SocketAddr) -> bool {
        self.routers.get(&addr).is_some_and(|&id| self[id].doubt.is_likely())
    }

    /// Counts the times that a part has become fit for use again.
    pub fn recoveries(&self) -> u32 {
        self.recoveries
    }

    /// Lets `change` speak for a part, and notes whether that has cleared it.
    pub fn relieve(&mut self, id: PartId, change: impl FnOnce(&mut Part)) {
        let was_sound = self[id].is_sound();
        change(&mut self[id]);
        self.recoveries = self.recoveries.wrapping_add((!was_sound && self[id].is_sound()).into());
    }

    /// The parts that are marked.
    pub fn all_marked(&self) -> Vec<PartId> {
        let words = (0..).zip(&self.marks).filter(|(_, marks)| **marks != 0);
        let ids = words.flat_map(|(word, _): (PartId, _)| word * 64..(word + 1) * 64);
        ids.filter(|&id| self.is_marked(id)).collect()
    }

    /// Unmarks the parts that have been cleared, and returns the suspects that are up.
    pub fn review(&mut self) -> Vec<PartId> {
        let mut doubted = self.all_marked();
        doubted.retain(|&id| {
            let part = &self.parts[id as usize];
            if !part.down && !part.doubt.exists() {
                self.marks[id as usize / 64] &= !(1 << (id % 64));
            }
            !part.down && part.doubt.is_suspect()
        });
        doubted
    }
}

impl std::ops::Index<PartId> for Parts {
    type Output = Part;

    fn index(&self, id: PartId) -> &Part {
        &self.parts[id as usize]
    }
}

impl std::ops::IndexMut<PartId> for Parts {
    fn index_mut(&mut self, id: PartId) -> &mut Part {
        &mut self.parts[id as usize]
    }
}

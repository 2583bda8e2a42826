//! The links, routers and transit networks that a host's paths cross, and which are reported down.
//!
//! All peers share this. It only orders their candidates: nothing here decides when to resend.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::Index;

use foldhash::HashMap;
use smallvec::SmallVec;
use tessa_clock::Mono;
use tessa_wire::{IfId, IsdAs};

use crate::engine::sender::tuning::{PROMISE, RETRY, UNCONFIRMED};

/// One end of a link.
pub type LinkEnd = (IsdAs, IfId);

/// A place in [`Links`].
pub type PartId = u32;

/// The entry at `place` of a table by part, which grows to have one.
#[inline]
pub fn entry<T: Clone + Default>(table: &mut Vec<T>, place: PartId) -> &mut T {
    if table.len() <= place as usize {
        table.resize(place as usize + 1, T::default());
    }
    &mut table[place as usize]
}

/// Some parts in a few bits, which rule most others out with no look at memory.
#[derive(Clone, Copy, Default)]
pub struct Sketch(u128);

impl Sketch {
    pub fn add(&mut self, id: PartId) {
        self.0 |= 1 << (id % u128::BITS);
    }

    #[inline]
    pub fn may_have(self, id: PartId) -> bool {
        self.0 >> (id % u128::BITS) & 1 == 1
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn may_meet(self, other: Sketch) -> bool {
        self.0 & other.0 != 0
    }
}

impl<'a> FromIterator<&'a PartId> for Sketch {
    fn from_iter<T: IntoIterator<Item = &'a PartId>>(ids: T) -> Sketch {
        let mut sketch = Sketch::default();
        ids.into_iter().for_each(|&id| sketch.add(id));
        sketch
    }
}

/// Something that several paths may have in common, and so lose together.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Name {
    Link([LinkEnd; 2]),
    Router(SocketAddr),
    Network(IsdAs),
    /// All links between two domains, which may lie in one duct.
    Border([u16; 2]),
    /// A router of another network, by the tag that its entries give it.
    FarRouter(IsdAs, u16),
}

pub struct Part {
    pub name: Name,
    /// An end's owner has signed that it is down.
    pub down: bool,
    /// When that last changed.
    pub down_at: Mono,
    /// When a router said that it is down, unless a packet has crossed it since.
    pub noticed_at: Option<Mono>,
    /// Since when it has been down or noticed without a break.
    pub reported_since: Mono,
    /// When it was last signed up, or a packet left that ended a notice.
    pub mended_at: Mono,
    /// When a notice last proved false.
    refuted_at: Option<Mono>,
    /// When some peer last set out to refute one.
    tried_at: Mono,
}

impl Part {
    /// Its ends, if it is a link.
    pub fn ends(&self) -> Option<[LinkEnd; 2]> {
        if let Name::Link(ends) = self.name { Some(ends) } else { None }
    }

    /// Whether a notice or a link state says that it has failed.
    pub fn is_reported(&self) -> bool {
        self.down || self.noticed_at.is_some()
    }

    /// Whether what is in flight over it is likely lost. A router that has just been wrong has to wait for a timeout.
    pub fn has_failed(&self) -> bool {
        self.down
            || self
                .noticed_at
                .is_some_and(|at| self.refuted_at.is_none_or(|it| at - it > 2 * PROMISE))
    }

    fn avoid(&mut self, now: Mono) {
        if !self.is_reported() {
            self.reported_since = now;
        }
    }
}

/// Every part that a path has named. It grows to the size of the verified topology at most.
#[derive(Default)]
pub struct Links {
    parts: Vec<Part>,
    by_name: HashMap<Name, PartId>,
    /// An end is in several links once its neighbour has had another number.
    by_end: HashMap<LinkEnd, SmallVec<[PartId; 1]>>,
    down: BTreeSet<LinkEnd>,
    noticed: Vec<PartId>,
    /// All that have been reported since none was.
    reported: Sketch,
}

impl Links {
    pub fn id(&mut self, name: Name, now: Mono) -> PartId {
        *self.by_name.entry(name).or_insert_with(|| {
            let (id, mut down) = (self.parts.len() as PartId, false);
            if let Name::Link(ends) = name {
                ends.into_iter().for_each(|end| self.by_end.entry(end).or_default().push(id));
                down = ends.iter().any(|end| self.down.contains(end));
            }
            if down {
                self.reported.add(id);
            }
            self.parts.push(Part {
                name,
                down,
                down_at: now,
                noticed_at: None,
                reported_since: now,
                mended_at: Mono(0),
                refuted_at: None,
                tried_at: Mono(0),
            });
            id
        })
    }

    /// The links that have this end.
    pub fn find(&self, end: LinkEnd) -> SmallVec<[PartId; 1]> {
        self.by_end.get(&end).cloned().unwrap_or_default()
    }

    /// Whether any link is down or noticed.
    #[inline]
    pub fn has_reports(&self) -> bool {
        !self.down.is_empty() || !self.noticed.is_empty()
    }

    /// Whether one of these is.
    #[inline]
    pub fn is_any_reported(&self, ids: &[PartId]) -> bool {
        self.has_reports()
            && ids.iter().any(|&id| self.reported.may_have(id) && self[id].is_reported())
    }

    pub fn iter(&self) -> impl Iterator<Item = &Part> {
        self.parts.iter()
    }

    /// Takes a signed link state. Returns whether that changes a link of some path.
    pub fn set_down(&mut self, end: LinkEnd, down: bool, now: Mono) -> bool {
        _ = if down { self.down.insert(end) } else { self.down.remove(&end) };
        self.find(end).into_iter().filter(|&id| self.follow_ends(id, now)).count() > 0
    }

    /// Has a link be down while either of its ends is. Returns whether that changes it.
    fn follow_ends(&mut self, id: PartId, now: Mono) -> bool {
        let part = &mut self.parts[id as usize];
        let Name::Link(ends) = part.name else { return false };
        let is_down = ends.iter().any(|end| self.down.contains(end));
        if is_down == part.down {
            return false;
        }
        part.avoid(now);
        self.reported.add(id);
        (part.down, part.down_at) = (is_down, now);
        if !is_down {
            (part.noticed_at, part.mended_at) = (None, now);
        }
        true
    }

    /// Takes a router's unsigned word that a link is down. Returns whether that is news.
    pub fn notice(&mut self, id: PartId, now: Mono) -> bool {
        let part = &mut self.parts[id as usize];
        let is_news = !part.is_reported();
        part.avoid(now);
        self.reported.add(id);
        if part.noticed_at.replace(now).is_none() && !self.noticed.contains(&id) {
            self.noticed.push(id);
        }
        is_news
    }

    /// Whether it is a peer's turn to probe the noticed ones among these parts. One ack clears them for all.
    pub fn may_try(&mut self, ids: &[PartId], now: Mono) -> bool {
        let is_due = |it: &Part| it.noticed_at.is_none() || now - it.tried_at >= RETRY / 4;
        let may = ids.iter().all(|&id| is_due(&self[id]));
        ids.iter().filter(|_| may).for_each(|&id| self.parts[id as usize].tried_at = now);
        may
    }

    /// Ends the notices that a link state would long have followed.
    pub fn age(&mut self, now: Mono) {
        self.noticed.retain(|&id| {
            let noticed_at = &mut self.parts[id as usize].noticed_at;
            noticed_at.take_if(|at| now - *at > UNCONFIRMED);
            noticed_at.is_some()
        });
        if !self.has_reports() {
            self.reported = Sketch::default();
        }
    }

    /// A packet that left at `sent` has crossed these parts, which refutes earlier notices.
    #[inline]
    pub fn crossed(&mut self, ids: &[PartId], sent: Mono) {
        if self.noticed.is_empty() {
            return;
        }
        for &id in ids {
            let part = &mut self.parts[id as usize];
            if part.noticed_at.take_if(|at| *at <= sent).is_some() {
                part.mended_at = sent;
                if sent - part.reported_since < PROMISE {
                    part.refuted_at = Some(sent);
                }
            }
        }
    }
}

impl Index<PartId> for Links {
    type Output = Part;

    fn index(&self, id: PartId) -> &Part {
        &self.parts[id as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ENDS: [LinkEnd; 2] = [(IsdAs::new(1, 1), 1), (IsdAs::new(1, 2), 1)];
    const START: Mono = Mono::START;

    #[test]
    fn a_link_is_down_while_either_end_says_so_also_before_a_path_names_it() {
        let mut links = Links::default();
        ENDS.into_iter().for_each(|end| assert!(!links.set_down(end, true, START)));
        let id = links.id(Name::Link(ENDS), START);
        assert!(!links.set_down(ENDS[0], false, START) && links.is_any_reported(&[id]));
        assert!(links.set_down(ENDS[1], false, START) && !links.has_reports());
    }

    #[test]
    fn a_later_packet_refutes_a_notice_and_the_next_one_then_rescues_nothing() {
        let mut links = Links::default();
        let id = links.id(Name::Link(ENDS), START);
        assert!(links.notice(id, START) && !links.notice(id, START));
        links.crossed(&[id], START - PROMISE / 2);
        assert!(links[id].has_failed());
        links.crossed(&[id], START);
        assert!(links.notice(id, START + PROMISE) && !links[id].has_failed());
        links.age(START + 2 * UNCONFIRMED);
        assert!(!links.has_reports());
    }
}

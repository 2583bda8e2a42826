//! The links, routers and transit networks that a host's paths cross, and what it knows of each.
//!
//! All peers share this. It only orders their candidates: nothing here decides when to resend.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::Index;
use std::time::Duration;

use foldhash::HashMap;
use smallvec::SmallVec;
use tessa_clock::Mono;
use tessa_wire::{IfId, IsdAs};

use super::PROMISE;
use super::evidence::{Answer, Evidence};

/// The chance that a part is hostile halves in this time, and a notice ends that a link state would
/// long have followed.
pub(super) const HALF_LIFE: Duration = Duration::from_secs(10);

/// The least and the most that are taken to be lost by chance, and the packets that tell how many.
const STRAY: (f32, f32) = (0.005, 0.03);
const REMEMBERED: f32 = 500.0;

/// One end of a link.
pub(super) type End = (IsdAs, IfId);

/// A place in [`Links`].
pub(super) type PartId = u32;

/// Something that several paths may have in common, and so lose together.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Name {
    Link([End; 2]),
    Router(SocketAddr),
    Network(IsdAs),
    /// A router of another network, by the tag that its entries give it.
    FarRouter(IsdAs, u16),
}

/// What it takes to withdraw a loss: the chance that the packet had had of passing.
#[derive(Clone, Copy)]
pub(super) struct Blame(f32);

pub(super) struct Part {
    pub name: Name,
    /// An end's owner has signed that it is down.
    pub down: bool,
    /// When that last changed.
    pub down_at: Mono,
    /// When a router said that it is down, unless a packet has crossed it since.
    pub noticed_at: Option<Mono>,
    /// Since when it has been down or noticed without a break.
    pub reported_since: Mono,
    /// When a notice last proved false.
    refuted_at: Option<Mono>,
    pub evidence: Evidence,
}

impl Part {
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

    /// Whether packets that cross it can clear it. The other parts only keep copies apart.
    pub fn is_link(&self) -> bool {
        matches!(self.name, Name::Link(_) | Name::Router(_))
    }

    fn avoid(&mut self, now: Mono) {
        if !self.is_reported() {
            self.reported_since = now;
        }
    }
}

/// Every part that a path has named. It grows to the size of the verified topology at most.
#[derive(Default)]
pub(super) struct Links {
    parts: Vec<Part>,
    by_name: HashMap<Name, PartId>,
    /// An end is in several links once its neighbour has had another number.
    by_end: HashMap<End, SmallVec<[PartId; 1]>>,
    down: BTreeSet<End>,
    noticed: Vec<PartId>,
    /// When the chances last halved.
    halved_at: Mono,
    /// The losses that no part explains, among the latest packets.
    strays: f32,
    /// How often a part has come to look dead. A peer that has not seen the latest looks at its path.
    pub alarms: u32,
}

impl Links {
    pub fn id(&mut self, name: Name, now: Mono) -> PartId {
        *self.by_name.entry(name).or_insert_with(|| {
            let (id, mut down) = (self.parts.len() as PartId, false);
            if let Name::Link(ends) = name {
                ends.into_iter().for_each(|end| self.by_end.entry(end).or_default().push(id));
                down = ends.iter().any(|end| self.down.contains(end));
            }
            self.parts.push(Part {
                name,
                down,
                down_at: now,
                noticed_at: None,
                reported_since: now,
                refuted_at: None,
                evidence: Evidence::default(),
            });
            id
        })
    }

    /// The links that have this end.
    pub fn find(&self, end: End) -> SmallVec<[PartId; 1]> {
        self.by_end.get(&end).cloned().unwrap_or_default()
    }

    pub fn count(&self) -> usize {
        self.parts.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Part> {
        self.parts.iter()
    }

    /// Takes a signed link state. Returns whether that changes a link of some path.
    pub fn set_down(&mut self, end: End, down: bool, now: Mono) -> bool {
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
        (part.down, part.down_at) = (is_down, now);
        if !is_down {
            part.noticed_at = None;
            part.evidence.clear(now);
        }
        true
    }

    /// Takes a router's unsigned word that a link is down. Returns whether that is news.
    pub fn notice(&mut self, id: PartId, now: Mono) -> bool {
        let part = &mut self.parts[id as usize];
        let is_news = !part.is_reported();
        part.avoid(now);
        if part.noticed_at.replace(now).is_none() && !self.noticed.contains(&id) {
            self.noticed.push(id);
        }
        is_news
    }

    /// Lets evidence and notices fade.
    pub fn age(&mut self, now: Mono) {
        let halvings = (now - self.halved_at).as_secs() / HALF_LIFE.as_secs();
        if halvings > 0 {
            self.halved_at = now;
            self.parts
                .iter_mut()
                .for_each(|part| part.evidence.fade(0.5f32.powi(halvings as i32), now - HALF_LIFE));
        }
        self.noticed.retain(|&id| {
            let noticed_at = &mut self.parts[id as usize].noticed_at;
            noticed_at.take_if(|at| now - *at > HALF_LIFE);
            noticed_at.is_some()
        });
    }

    /// A packet that left at `sent` has crossed these parts, which refutes earlier notices.
    #[inline]
    pub fn crossed(&mut self, ids: &[PartId], sent: Mono) {
        if self.noticed.is_empty() {
            return;
        }
        for &id in ids {
            let part = &mut self.parts[id as usize];
            if part.noticed_at.take_if(|at| *at <= sent).is_some()
                && sent - part.reported_since < PROMISE
            {
                part.refuted_at = Some(sent);
            }
        }
    }

    /// A packet that left at `sent` has been lost on one of these parts.
    pub fn blame(&mut self, ids: &[PartId], sent: Mono, size: u16) -> Option<Blame> {
        let named: SmallVec<[_; 2]> =
            ids.iter().copied().filter(|&id| self[id].is_reported()).collect();
        let ids = if named.is_empty() { ids } else { &named };
        let known: f32 = ids.iter().map(|&id| self[id].evidence.chance()).sum();
        self.strays += (1.0 - known).max(0.0);
        ids.iter().for_each(|&id| self.parts[id as usize].evidence.accuse(sent, size));
        let passes = |id: PartId| 1.0 - self[id].evidence.loss();
        let passed = ids.iter().map(|&id| passes(id)).product::<f32>() * (1.0 - self.stray());
        for &id in ids {
            let evidence = &mut self.parts[id as usize].evidence;
            let looked_dead = evidence.looks_dead();
            evidence.weigh_loss(passed / (1.0 - evidence.loss()));
            self.alarms = self.alarms.wrapping_add((evidence.looks_dead() && !looked_dead).into());
        }
        named.is_empty().then_some(Blame(passed))
    }

    /// That packet was only late.
    pub fn acquit(&mut self, ids: &[PartId], Blame(passed): Blame) {
        ids.iter().for_each(|&id| self.parts[id as usize].evidence.withdraw_loss(passed));
    }

    /// The share of the host's packets that go overdue with no hostile part on their way.
    pub fn stray(&self) -> f32 {
        (self.strays / REMEMBERED).clamp(STRAY.0, STRAY.1)
    }

    /// One has crossed them all.
    #[inline]
    pub fn credit(&mut self, ids: &[PartId], answer: impl Fn() -> Answer, now: Mono) {
        let mut known = None;
        self.strays = (self.strays - self.strays / REMEMBERED).max(f32::EPSILON);
        for &id in ids {
            let evidence = &mut self.parts[id as usize].evidence;
            if evidence.is_doubted() {
                evidence.answered(*known.get_or_insert_with(&answer), now);
            }
        }
    }

    /// A long run of packets of up to `size` has crossed these parts with no loss, `since` then.
    pub fn prove(&mut self, ids: &[PartId], size: u16, since: Mono) {
        for &id in ids {
            let part = &mut self.parts[id as usize];
            if size >= part.evidence.lost_size {
                part.evidence.clear(since);
            }
        }
    }

    /// The packet size that a proof of these parts needs.
    pub fn lost_size(&self, ids: &[PartId]) -> u16 {
        ids.iter().map(|&id| self[id].evidence.lost_size).max().unwrap_or(0)
    }
}

impl Index<PartId> for Links {
    type Output = Part;

    fn index(&self, id: PartId) -> &Part {
        &self.parts[id as usize]
    }
}

//! The links, local routers and transit networks that a host's paths cross, and what it knows of each.
//!
//! All peers share this. It only orders their candidates: nothing here decides when to resend.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::Index;
use std::time::Duration;

use foldhash::HashMap;
use tessa_clock::Mono;
use tessa_wire::{IfId, IsdAs};

/// A score halves in this time, so that a few of them outlast the longest hold-down.
const HALF_LIFE: Duration = Duration::from_secs(10);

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
}

pub(super) struct Part {
    pub name: Name,
    /// An end's owner has signed that it is down.
    pub down: bool,
    /// When a router said that it is down, unless a packet has crossed it since.
    pub noticed_at: Option<Mono>,
    /// Losses before this time no longer count against it.
    pub cleared_at: Mono,
    /// Since when it has been down, noticed or blamed without a break.
    pub avoided_since: Mono,
    /// Its share of recent losses, as of `blamed_at`, and the largest packet among them.
    score: f32,
    blamed_at: Mono,
    lost_size: u16,
}

impl Part {
    /// Whether a notice or a link state says that it has failed.
    pub fn is_reported(&self) -> bool {
        self.down || self.noticed_at.is_some()
    }

    /// From 0 for no recent loss, to 1 for a whole one.
    pub fn score(&self, now: Mono) -> f32 {
        if self.score == 0.0 {
            return 0.0;
        }
        self.score * (-(now - self.blamed_at).div_duration_f32(HALF_LIFE)).exp2()
    }

    fn avoid(&mut self, now: Mono) {
        if !self.is_reported() && self.score(now) < 0.01 {
            self.avoided_since = now;
        }
    }

    fn clear(&mut self, at: Mono) {
        (self.score, self.lost_size, self.cleared_at) = (0.0, 0, at);
    }
}

/// Every part that a path has named. It grows to the size of the verified topology at most.
#[derive(Default)]
pub(super) struct Links {
    parts: Vec<Part>,
    by_name: HashMap<Name, PartId>,
    by_end: HashMap<End, PartId>,
    down: BTreeSet<End>,
    noticed: Vec<PartId>,
    /// When any part was last blamed.
    blamed_at: Mono,
}

impl Links {
    pub fn id(&mut self, name: Name, now: Mono) -> PartId {
        *self.by_name.entry(name).or_insert_with(|| {
            let (id, mut down) = (self.parts.len() as PartId, false);
            if let Name::Link(ends) = name {
                self.by_end.extend(ends.map(|end| (end, id)));
                down = ends.iter().any(|end| self.down.contains(end));
            }
            self.parts.push(Part {
                name,
                down,
                noticed_at: None,
                cleared_at: Mono(0),
                avoided_since: now,
                score: 0.0,
                blamed_at: now,
                lost_size: 0,
            });
            id
        })
    }

    pub fn find(&self, end: End) -> Option<PartId> {
        self.by_end.get(&end).copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Part> {
        self.parts.iter()
    }

    /// Takes a signed link state. Returns whether that changes a link of some path.
    pub fn set_down(&mut self, end: End, down: bool, now: Mono) -> bool {
        _ = if down { self.down.insert(end) } else { self.down.remove(&end) };
        let Some(part) = self.find(end).map(|id| &mut self.parts[id as usize]) else {
            return false;
        };
        let Name::Link(ends) = part.name else { return false };
        let is_down = ends.iter().any(|end| self.down.contains(end));
        if is_down == part.down {
            return false;
        }
        part.avoid(now);
        part.down = is_down;
        if !is_down {
            part.noticed_at = None;
            part.clear(now);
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

    /// Ends the notices that a link state would long have followed, had they been true.
    pub fn expire_notices(&mut self, now: Mono) {
        self.noticed.retain(|&id| {
            let noticed_at = &mut self.parts[id as usize].noticed_at;
            noticed_at.take_if(|at| now - *at > HALF_LIFE);
            noticed_at.is_some()
        });
    }

    /// A packet that left at `sent` has crossed these parts, which refutes earlier notices.
    pub fn crossed(&mut self, ids: &[PartId], sent: Mono) {
        for &id in ids {
            self.parts[id as usize].noticed_at.take_if(|at| *at <= sent);
        }
    }

    /// One of these parts has had so many more `losses`, of up to `size`. Each takes an equal share.
    pub fn blame(&mut self, ids: &[PartId], losses: f32, size: u16, now: Mono) {
        self.blamed_at = now;
        for &id in ids {
            let part = &mut self.parts[id as usize];
            part.avoid(now);
            part.score = (part.score(now) + losses / ids.len() as f32).clamp(0.0, 1.0);
            (part.blamed_at, part.lost_size) = (now, part.lost_size.max(size));
        }
    }

    /// A long run of packets of up to `size` has just crossed these parts with no loss.
    pub fn prove(&mut self, ids: &[PartId], size: u16, now: Mono) {
        for &id in ids {
            let part = &mut self.parts[id as usize];
            if size >= part.lost_size {
                part.clear(now);
            }
        }
    }

    /// Whether one of these parts has taken most of the blame for a loss since `time`.
    #[inline]
    pub fn has_worsened(&self, ids: &[PartId], time: Mono, now: Mono) -> bool {
        self.blamed_at > time
            && ids.iter().any(|&id| self[id].blamed_at > time && self[id].score(now) > 0.5)
    }

    /// The packet size that a proof of these parts needs.
    pub fn lost_size(&self, ids: &[PartId]) -> u16 {
        ids.iter().map(|&id| self[id].lost_size).max().unwrap_or(0)
    }
}

impl Index<PartId> for Links {
    type Output = Part;

    fn index(&self, id: PartId) -> &Part {
        &self.parts[id as usize]
    }
}

//! Who has just used a link, so that they can be told when it falls silent.
//!
//! A sender whose only packet vanished in the link has no later one for an error to answer. This
//! is a bounded cache of one header per sending socket; forwarding does not depend on it.

use std::collections::hash_map::Entry;
use std::time::Duration;

use foldhash::fast::FixedState;
use tessa_clock::Mono;
use tessa_underlay::Route;
use tessa_wire::{IfId, Packet};

use super::reply::{Original, sender_key};

/// A sender's entry is renewed, and it is warned, at most this often.
const RENEW_EVERY: Duration = Duration::from_millis(20);
/// Covers the time to notice silence, and what was in flight when it began.
const RECENT: Duration = Duration::from_millis(250);
/// Senders beyond so many, per link, find out by themselves.
const MAX_SENDERS: usize = 2048;
/// Enough of the payload for a sender to recognise its packet.
const QUOTED: usize = 8 + 32;

/// One link's recent senders.
#[derive(Debug, Default)]
pub struct Recent {
    /// An idle link is missed too late for a warning to help, so nothing is noted there.
    pub is_wanted: bool,
    /// When each sender was noted, and where in `notes`. It is small, since every packet reads it.
    index: std::collections::HashMap<u64, (Mono, usize), FixedState>,
    notes: Vec<Note>,
    free: Vec<usize>,
    swept: Mono,
}

#[derive(Debug)]
struct Note {
    route: Route,
    egress: IfId,
    start: Vec<u8>,
}

impl Recent {
    /// Notes a packet on its way to `egress`. Returns false if there was no need to.
    #[inline]
    pub fn note(&mut self, now: Mono, original: Original<'_>, egress: IfId) -> bool {
        if !self.is_wanted {
            return false;
        }
        let key = sender_key(&original.packet) ^ u64::from(egress);
        let is_fresh = self.index.get(&key).is_some_and(|(at, _)| now < *at + RENEW_EVERY);
        !is_fresh && self.renew(now, key, original, egress)
    }

    /// The latest packet of each recent sender, and its egress.
    pub fn senders(&self, now: Mono) -> impl Iterator<Item = (Original<'_>, IfId)> {
        self.index.values().filter(move |(at, _)| now - *at < RECENT).filter_map(|(_, at)| {
            let Note { route, egress, start } = &self.notes[*at];
            Some((Original { packet: Packet::parse(&start[..]).ok()?, route: *route }, *egress))
        })
    }

    fn renew(&mut self, now: Mono, key: u64, original: Original<'_>, egress: IfId) -> bool {
        if now - self.swept > RECENT * 4 {
            self.swept = now;
            let stale = self.index.extract_if(|_, (at, _)| now - *at >= RECENT);
            self.free.extend(stale.map(|(_, (_, at))| at));
        }
        let is_full = self.index.len() >= MAX_SENDERS;
        let Original { packet, route } = original;
        let at = match self.index.entry(key) {
            Entry::Occupied(mut entry) => {
                entry.get_mut().0 = now;
                entry.get().1
            }
            Entry::Vacant(_) if is_full => return false,
            Entry::Vacant(entry) => {
                entry.insert((now, self.free.pop().unwrap_or(self.notes.len()))).1
            }
        };
        if at == self.notes.len() {
            self.notes.push(Note { route, egress, start: Vec::new() });
        }
        let note = &mut self.notes[at];
        let len = packet.as_bytes().len() - packet.payload().len().saturating_sub(QUOTED);
        (note.route, note.egress) = (route, egress);
        note.start.clear();
        note.start.extend_from_slice(&packet.as_bytes()[..len]);
        true
    }
}

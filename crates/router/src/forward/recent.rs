//! Who has just used a link, so that they can be told when it falls silent.
//!
//! A sender whose only packet vanished in the link has no later one for an error to answer. This
//! is a bounded log of packets' headers; forwarding does not depend on it.

use std::collections::{HashSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use foldhash::fast::FixedState;
use tessa_clock::Mono;
use tessa_underlay::{SocketPair, prefetch_room};
use tessa_wire::{IfId, Packet};

use super::reply::{Original, sender_key};
use super::verdict::Onward;

/// The log is kept, and a sender is warned, in slices of this length.
const SLICE: Duration = Duration::from_millis(20);
/// Covers the time to notice silence, and what was in flight when it began.
const RECENT: Duration = Duration::from_millis(250);
/// Writing a header costs less than asking whether its sender has one. Past so many in a slice,
/// only new senders are noted.
const UNSIFTED: usize = 256;
/// Senders beyond so many in a slice find out by themselves.
const MAX_NOTES: usize = 4096;
/// Enough of the payload for a sender to recognise its packet.
const QUOTED: usize = 8 + 32;

/// The recent senders on one thread's links.
#[derive(Debug, Default)]
pub struct Recent {
    newest: Slice,
    /// The oldest first.
    earlier: VecDeque<Slice>,
    /// Those that the newest slice needs no further note of.
    seen: HashSet<u64, FixedState>,
}

#[derive(Debug, Default)]
struct Slice {
    ends: Mono,
    notes: Vec<Note>,
    headers: Vec<u8>,
}

#[derive(Debug)]
struct Note {
    route: SocketPair,
    onward: Onward,
    header: Range<u32>,
}

impl Recent {
    /// Notes a packet on a link that works.
    #[inline]
    pub fn note(&mut self, now: Mono, original: Original<'_>, onward: Onward) {
        if now < self.newest.ends && self.newest.notes.len() < UNSIFTED {
            self.newest.push(original, onward);
        } else {
            self.note_if_new(now, original, onward);
        }
    }

    /// Notes a packet unless its sender has been seen in this slice, and says whether it did.
    pub fn note_if_new(&mut self, now: Mono, original: Original<'_>, onward: Onward) -> bool {
        if now >= self.newest.ends {
            self.begin_slice(now);
        }
        let is_new =
            self.newest.notes.len() < MAX_NOTES && self.seen.insert(key(original, onward.egress));
        if is_new {
            self.newest.push(original, onward);
        }
        is_new
    }

    /// The latest packet of each recent sender on `link`, and its egress.
    pub fn senders(&self, now: Mono, link: usize) -> impl Iterator<Item = (Original<'_>, IfId)> {
        let slices = self.earlier.iter().chain([&self.newest]).rev();
        let packets = slices.take_while(move |slice| now < slice.ends + RECENT);
        let mut listed = HashSet::<u64, FixedState>::default();
        packets
            .flat_map(move |slice| slice.latest_first(link))
            .filter(move |(original, egress)| listed.insert(key(*original, *egress)))
    }

    fn begin_slice(&mut self, now: Mono) {
        let spent = self.earlier.pop_front_if(|slice| now >= slice.ends + RECENT);
        let mut slice = spent.unwrap_or_default();
        slice.ends = now + SLICE;
        recycle(&mut slice.notes);
        recycle(&mut slice.headers);
        self.earlier.push_back(std::mem::replace(&mut self.newest, slice));
        self.seen.clear();
    }
}

impl Slice {
    #[inline(always)]
    fn push(&mut self, Original { packet, route }: Original<'_>, onward: Onward) {
        let len = packet.as_bytes().len() - packet.payload().len().saturating_sub(QUOTED);
        let start = self.headers.len() as u32;
        self.headers.extend_from_slice(&packet.as_bytes()[..len]);
        self.notes.push(Note { route, onward, header: start..self.headers.len() as u32 });
        prefetch_room(&self.headers, 2 * len);
        prefetch_room(&self.notes, 2);
    }

    fn latest_first(&self, link: usize) -> impl Iterator<Item = (Original<'_>, IfId)> {
        self.notes.iter().rev().filter(move |note| note.onward.link == link).filter_map(|note| {
            let header = &self.headers[note.header.start as usize..note.header.end as usize];
            let original = Original { packet: Packet::parse(header).ok()?, route: note.route };
            Some((original, note.onward.egress))
        })
    }
}

/// Empties a buffer. Each slice meets the largest burst sooner or later, so one that was mostly unused shrinks.
fn recycle<T>(buffer: &mut Vec<T>) {
    let used = buffer.len();
    buffer.clear();
    if buffer.capacity() > 4 * used {
        buffer.shrink_to(buffer.capacity() / 2);
    }
}

fn key(original: Original<'_>, egress: IfId) -> u64 {
    sender_key(&original.packet) ^ u64::from(egress)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_forgotten_within_seconds() {
        let mut recent = Recent::default();
        for slice in 0..250 {
            recent.begin_slice(Mono(0) + SLICE * slice);
            recent.newest.headers.resize(if slice < 20 { 100_000 } else { 1_000 }, 0);
        }
        assert!(recent.earlier.iter().all(|slice| slice.headers.capacity() <= 4_000));
    }
}

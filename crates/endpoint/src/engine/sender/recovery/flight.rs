//! The packets that a peer has yet to ack.
//!
//! All sessions with a peer draw their packet numbers from one counter, so one log holds them all in
//! the order in which they left, and one timer serves it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tessa_clock::Mono;

use crate::engine::sender::admission::Piece;
use crate::engine::sender::paths::PathKey;
use crate::engine::sender::sessions::SessionKey;
use crate::engine::sender::tuning::TOGETHER;

/// How long an overdue packet is remembered, so that a very slow path can still be measured.
pub(super) const REMEMBER: Duration = Duration::from_secs(4);

/// A number that packets share if they have left [`TOGETHER`].
#[inline]
pub fn slot(sent: Mono) -> u64 {
    sent.0 / TOGETHER.as_nanos() as u64
}

#[derive(Clone, Copy)]
pub struct Sent {
    pub session: SessionKey,
    pub path: PathKey,
    pub at: Mono,
    pub size: u16,
    pub cargo: Cargo,
}

#[derive(Clone, Copy)]
pub enum Cargo {
    Hello,
    Probe,
    /// A probe for a peer that may have gone long ago, so its loss says nothing.
    Signpost,
    /// It is not acked.
    Farewell,
    /// It counts as in flight, and goes again if it is lost.
    Lead(Piece),
    /// It has been given up, and another packet now carries its piece.
    Given(Piece),
    /// It goes beside a lead, on another path.
    Copy(Piece),
}

impl Sent {
    /// Whether promise 4 counts from its loss. A search's copy only explores, but those of a peer that
    /// `is_protected` keep coming.
    #[inline]
    pub fn is_message(&self, is_protected: bool) -> bool {
        match self.cargo {
            Cargo::Lead(_) | Cargo::Given(_) => true,
            Cargo::Copy(_) => is_protected,
            Cargo::Hello | Cargo::Probe | Cargo::Signpost | Cargo::Farewell => false,
        }
    }

    #[inline]
    pub fn is_bulk(&self) -> bool {
        matches!(self.cargo, Cargo::Lead(piece) if piece.is_bulk())
    }

    /// The size that its ack shows to pass. A packet that fills the `mtu` speaks for any size.
    #[inline]
    pub fn proven_size(&self, mtu: u16) -> u16 {
        if self.size >= mtu { u16::MAX } else { self.size }
    }

    /// Its bytes in flight.
    pub fn charge(&self) -> usize {
        if matches!(self.cargo, Cargo::Lead(_)) { self.size.into() } else { 0 }
    }

    /// How often what it leads has been sent in vain.
    pub fn losses(&self) -> u8 {
        if let Cargo::Lead(piece) = self.cargo { piece.losses } else { 0 }
    }

    /// Stops it from leading. Returns its piece, if it did lead.
    fn demote(&mut self) -> Option<Piece> {
        let Cargo::Lead(piece) = self.cargo else { return None };
        self.cargo = Cargo::Given(piece);
        Some(piece)
    }
}

pub struct Flight {
    awaited: VecDeque<Option<Sent>>,
    /// The number of the first of `awaited`.
    floor: u64,
    overdue: BTreeMap<u64, Sent>,
    /// The bytes of the leading packets.
    pub bytes: usize,
    /// No packet is overdue before this time.
    pub due: Mono,
    /// For some paths, a number below which none of their packets is awaited.
    floors: Vec<(PathKey, u64)>,
    /// The entries that it has looked through, until its owner takes the count.
    pub scanned: u64,
}

impl Default for Flight {
    fn default() -> Flight {
        let (awaited, overdue, floors) = Default::default();
        Flight { awaited, floor: 0, overdue, bytes: 0, due: Mono::NEVER, floors, scanned: 0 }
    }
}

impl Flight {
    pub fn next_number(&self) -> u64 {
        self.floor + self.awaited.len() as u64
    }

    /// Lets `count` numbers go by, as packets that were acked would.
    #[cfg(test)]
    pub fn skip(&mut self, count: u64) {
        assert!(self.awaited.is_empty());
        self.floor += count;
    }

    pub fn push(&mut self, sent: Sent, due: Mono) {
        self.bytes += sent.charge();
        self.due = self.due.min(due);
        self.awaited.push_back(Some(sent));
    }

    /// Starts loading the oldest packets, and the place of the next.
    #[inline]
    pub fn prefetch(&self) {
        let (older, newer) = self.awaited.as_slices();
        tessa_underlay::prefetch(&older[..older.len().min(2)]);
        tessa_underlay::prefetch_at(
            if newer.is_empty() { older } else { newer }.as_ptr_range().end,
        );
    }

    pub fn get(&self, number: u64) -> Option<&Sent> {
        let awaited = number.checked_sub(self.floor).and_then(|at| self.awaited.get(at as usize));
        awaited.and_then(Option::as_ref).or_else(|| self.overdue.get(&number))
    }

    /// When the oldest packet left that is awaited.
    pub fn oldest(&self) -> Mono {
        self.awaited.front().and_then(Option::as_ref).map_or(Mono::NEVER, |it| it.at)
    }

    /// Whether a packet that took the same path before `sent` is still awaited.
    ///
    /// Every ack asks this, while thousands of a dead path's packets may head the log. So each path's
    /// search goes on where its last one stopped.
    #[inline]
    pub fn awaits_before(&mut self, sent: &Sent) -> bool {
        let Some(oldest) = self.awaited.front().and_then(Option::as_ref) else { return false };
        oldest.at < sent.at && (oldest.path == sent.path || self.search_before(sent))
    }

    fn search_before(&mut self, sent: &Sent) -> bool {
        let known = self.floors.iter().find(|it| it.0 == sent.path);
        let from = known.map_or(0, |it| it.1.saturating_sub(self.floor)) as usize;
        let is_end = |it: &Sent| it.path == sent.path || it.at >= sent.at;
        let mut rest = self.awaited.range(from..);
        let passed = rest.position(|it| it.as_ref().is_some_and(is_end));
        let end = passed.map_or(self.awaited.len(), |it| from + it);
        self.scanned += (end - from) as u64;
        self.floors.retain(|&(path, number)| path != sent.path && number > self.floor);
        self.floors.push((sent.path, self.floor + end as u64));
        self.awaited.get(end).and_then(Option::as_ref).is_some_and(|it| it.at < sent.at)
    }

    /// Takes out a packet that `session` has had acked. Also says whether it was overdue.
    pub fn ack(&mut self, number: u64, session: SessionKey) -> Option<(Sent, bool)> {
        self.get(number).filter(|sent| sent.session == session)?;
        match self.take(number) {
            Some(sent) => Some((sent, false)),
            None => self.overdue.remove(&number).map(|sent| (sent, true)),
        }
    }

    fn take(&mut self, number: u64) -> Option<Sent> {
        let sent = self.awaited.get_mut(number.checked_sub(self.floor)? as usize)?.take()?;
        self.bytes -= sent.charge();
        while self.awaited.pop_front_if(|it| it.is_none()).is_some() {
            self.floor += 1;
        }
        if self.awaited.is_empty() {
            // Clearing goes back to the start of the buffer, so that few of its lines are used.
            self.awaited.clear();
            self.awaited.shrink_to(64);
            self.due = Mono::NEVER;
        }
        Some(sent)
    }

    /// Returns the packets that have become overdue, the oldest first. `due` gives each one's time.
    pub fn expire(&mut self, now: Mono, mut due: impl FnMut(&Sent) -> Mono) -> Vec<Sent> {
        while let Some(first) = self.overdue.first_entry().filter(|it| now - it.get().at > REMEMBER)
        {
            first.remove();
        }
        let (mut numbers, mut next) = (Vec::new(), Mono::NEVER);
        self.scanned += self.awaited.len() as u64;
        for (number, sent) in (self.floor..).zip(&self.awaited) {
            match sent.as_ref().map_or(Mono::NEVER, &mut due) {
                at if at <= now => numbers.push(number),
                at => next = next.min(at),
            }
        }
        self.due = next;
        let expire = |number| {
            let sent = self.take(number)?;
            self.overdue.entry(number).insert_entry(sent).get_mut().demote();
            Some(sent)
        };
        numbers.into_iter().filter_map(expire).collect()
    }

    /// Gives up waiting for the leading packets that `is_lost` picks, and returns their pieces.
    pub fn recall(&mut self, is_lost: impl Fn(&Sent) -> bool) -> Vec<Piece> {
        self.scanned += self.awaited.len() as u64;
        let lost = self.awaited.iter_mut().flatten().filter(|sent| is_lost(sent));
        let recall = |sent: &mut Sent| {
            self.bytes -= sent.charge();
            sent.demote()
        };
        lost.filter_map(recall).collect()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use slotmap::KeyData;

    use super::*;

    proptest! {
        #[test]
        fn an_ack_finds_earlier_packets_of_its_path_and_no_path_scans_an_entry_twice(
            steps in prop::collection::vec((0..3u64, 0..3u64, any::<Option<u8>>()), 0..400),
        ) {
            let (mut flight, mut now) = (Flight::default(), Mono::START);
            let (session, size, cargo) = (SessionKey::default(), 100, Cargo::Probe);
            for (path, gap, acked) in steps {
                now = Mono(now.0 + gap);
                let path = KeyData::from_ffi(path).into();
                flight.push(Sent { session, path, at: now, size, cargo }, Mono::NEVER);
                let number = acked.map(|it| u64::from(it) % flight.next_number());
                if let Some((sent, _)) = number.and_then(|it| flight.ack(it, session)) {
                    let mut all = flight.awaited.iter().flatten();
                    let expected = all.any(|it| it.path == sent.path && it.at < sent.at);
                    prop_assert_eq!(flight.awaits_before(&sent), expected);
                }
            }
            prop_assert!(flight.scanned <= 3 * flight.next_number());
        }
    }
}

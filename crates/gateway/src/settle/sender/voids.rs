//! Whose turn it is to send a void to an instance.
//!
//! An instance gets as many at once as it has shown that it answers, and one at a time while it fails. So keys that wait
//! for an instance which is down cost next to nothing, however many they are.

use std::collections::{BTreeSet, HashMap, HashSet, VecDeque};
use std::time::Duration;

use tessa_clock::Mono;
use tessa_endpoint::Address;

use super::Heard;
use super::attempt::VOID_PAUSES;
use super::waiting::EXPIRY_GAP;
use crate::settle::Key;

/// The voids under way from one thread to one instance. Each answer adds one, from the first of these up to the last,
/// which leaves the host to new payments. Over round trips of 300 ms that settles 3,400 keys a second.
const WINDOW: (usize, usize) = (32, 1024);
/// An instance that has failed for so long is not just failing over.
const STUCK_AFTER: Duration = Duration::from_secs(3);

/// One thread's lines. Its open keys bound them.
#[derive(Default)]
pub(super) struct VoidLines {
    lines: HashMap<Address, Line>,
    /// Who waits in which.
    waiting: HashSet<(Address, Key)>,
    /// A void that has failed keeps its place until then.
    rests: BTreeSet<(Mono, Address, u64)>,
}

#[derive(Default)]
struct Line {
    under_way: usize,
    answered: usize,
    waiting: VecDeque<Key>,
    /// Since when no void has been answered, and why the last was not.
    failure: Option<(Mono, String)>,
}

impl Line {
    fn has_room(&self) -> bool {
        let window = if self.failure.is_some() { 1 } else { WINDOW.0 + self.answered };
        self.under_way < window.min(WINDOW.1)
    }
}

impl VoidLines {
    /// Whether the key may send a void to `to` now. If not, it waits in line.
    pub fn take_turn(&mut self, key: &Key, to: Address) -> bool {
        let line = self.lines.entry(to).or_default();
        let has_room = line.has_room();
        line.under_way += usize::from(has_room);
        if !has_room && self.waiting.insert((to, key.clone())) {
            line.waiting.push_back(key.clone());
        }
        has_room
    }

    /// When a key that waits should look for other instances. The more wait, the more seldom each does.
    pub fn look_again(&self, now: Mono) -> Mono {
        now + VOID_PAUSES.1.max(EXPIRY_GAP * self.waiting.len() as u32)
    }

    /// Why the last void to `to` has failed, if it has.
    pub fn failure(&self, to: Address) -> Option<&String> {
        self.lines.get(&to)?.failure.as_ref().map(|(_, why)| why)
    }

    pub fn is_stuck(&self, to: Address, now: Mono) -> bool {
        let failure = self.lines.get(&to).and_then(|line| line.failure.as_ref());
        failure.is_some_and(|&(since, _)| since + STUCK_AFTER <= now)
    }

    /// Takes the end of the void `id`.
    pub fn hear(&mut self, id: u64, to: Address, heard: &Heard, now: Mono) {
        let line = self.lines.get_mut(&to).expect("a void that is under way has a line");
        match heard {
            Heard::Word(_) => {
                (line.under_way, line.failure) = (line.under_way - 1, None);
                line.answered += 1;
            }
            Heard::Unsent { why, .. } | Heard::Lost(why) => {
                let since = line.failure.take().map_or(now, |(since, _)| since);
                line.failure = Some((since, why.clone()));
                self.rests.insert((now + VOID_PAUSES.0, to, id));
            }
        }
    }

    pub fn wanted(&self) -> Option<Mono> {
        self.rests.first().map(|it| it.0)
    }

    /// An instance whose line has got room by the end of a rest.
    pub fn rested(&mut self, now: Mono) -> Option<Address> {
        self.wanted().filter(|&at| at <= now)?;
        let (_, to, _) = self.rests.pop_first()?;
        self.lines.get_mut(&to).expect("a void that rests has a line").under_way -= 1;
        Some(to)
    }

    /// A key whose turn has come.
    pub fn next(&mut self, to: Address) -> Option<Key> {
        let line = self.lines.get_mut(&to).filter(|line| line.has_room())?;
        let next = line.waiting.pop_front();
        match &next {
            Some(key) => _ = self.waiting.remove(&(to, key.clone())),
            None if line.under_way == 0 => _ = self.lines.remove(&to),
            None => {}
        }
        next
    }
}

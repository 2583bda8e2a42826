//! When each packet's receipt is due.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use slotmap::{SlotMap, new_key_type};
use tessa_clock::Mono;

use super::SessionKey;

new_key_type! {
    pub(super) struct TimerKey;
}

/// Nearly all are cancelled, and dropping those reads no session.
#[derive(Default)]
pub(super) struct Timers {
    heap: BinaryHeap<Reverse<(Mono, SessionKey, u32, TimerKey)>>,
    armed: SlotMap<TimerKey, ()>,
}

impl Timers {
    pub fn set(&mut self, due: Mono, session: SessionKey, packet: u32) -> TimerKey {
        let key = self.armed.insert(());
        self.heap.push(Reverse((due, session, packet, key)));
        key
    }

    pub fn cancel(&mut self, key: TimerKey) {
        self.armed.remove(key);
    }

    /// The next packet whose time has come.
    pub fn pop(&mut self, now: Mono) -> Option<(SessionKey, u32)> {
        while let Some(&Reverse((due, session, packet, key))) = self.heap.peek() {
            if due > now && self.armed.contains_key(key) {
                break;
            }
            self.heap.pop();
            if self.armed.remove(key).is_some() {
                return Some((session, packet));
            }
        }
        None
    }

    pub fn deadline(&self) -> Mono {
        self.heap.peek().map_or(Mono::NEVER, |timer| timer.0.0)
    }

    /// The packets that are still awaited, the most urgent first.
    pub fn awaited(&self) -> Vec<(SessionKey, u32)> {
        let mut timers: Vec<_> =
            self.heap.iter().map(|it| it.0).filter(|it| self.armed.contains_key(it.3)).collect();
        timers.sort_unstable();
        timers.into_iter().map(|(_, session, packet, _)| (session, packet)).collect()
    }
}

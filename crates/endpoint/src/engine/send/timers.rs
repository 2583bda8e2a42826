//! When each packet's receipt is due.

use slotmap::{DenseSlotMap, new_key_type};
use tessa_clock::Mono;

use super::SessionKey;

new_key_type! {
    pub(super) struct TimerKey;
}

/// A packet, by its session and its number.
type Packet = (SessionKey, u32);

/// Nearly all are cancelled long before they are due. So they are kept in no order, and all are
/// looked at only once the earliest might be.
pub(super) struct Timers {
    armed: DenseSlotMap<TimerKey, (Mono, Packet)>,
    /// None is due before this.
    earliest: Mono,
}

impl Timers {
    pub fn new() -> Timers {
        Timers { armed: DenseSlotMap::default(), earliest: Mono::NEVER }
    }

    pub fn set(&mut self, due: Mono, session: SessionKey, packet: u32) -> TimerKey {
        self.earliest = self.earliest.min(due);
        self.armed.insert((due, (session, packet)))
    }

    pub fn cancel(&mut self, key: TimerKey) {
        self.armed.remove(key);
        if self.armed.is_empty() {
            self.earliest = Mono::NEVER;
        }
    }

    /// Takes out the packets whose time has come, the most overdue first.
    pub fn take_due(&mut self, now: Mono) -> Vec<Packet> {
        let mut taken = Vec::new();
        if self.earliest <= now {
            self.earliest = Mono::NEVER;
            self.armed.retain(|_, &mut (due, packet)| {
                if due <= now {
                    taken.push((due, packet));
                } else {
                    self.earliest = self.earliest.min(due);
                }
                due > now
            });
        }
        in_order(taken)
    }

    pub fn deadline(&self) -> Mono {
        self.earliest
    }

    /// The packets that are still awaited, the most urgent first.
    pub fn awaited(&self) -> Vec<Packet> {
        in_order(self.armed.values().copied().collect())
    }
}

fn in_order(mut timers: Vec<(Mono, Packet)>) -> Vec<Packet> {
    timers.sort_unstable();
    timers.into_iter().map(|(_, packet)| packet).collect()
}

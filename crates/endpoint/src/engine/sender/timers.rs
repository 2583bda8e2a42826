//! One timer for each peer that waits for something.

use slotmap::{DenseSlotMap, new_key_type};
use tessa_clock::Mono;

use super::PeerKey;

new_key_type! {
    pub(super) struct TimerKey;
}

/// Nearly all are cancelled long before they are due. So they are kept in no order, and all are
/// looked at only once the earliest might be.
pub(super) struct Timers {
    armed: DenseSlotMap<TimerKey, (Mono, PeerKey)>,
    /// None is due before this.
    earliest: Mono,
}

impl Timers {
    pub fn new() -> Timers {
        Timers { armed: DenseSlotMap::default(), earliest: Mono::NEVER }
    }

    /// Moves a peer's `timer` to `due`, or cancels it if that is never.
    #[inline]
    pub fn set(&mut self, timer: &mut Option<(TimerKey, Mono)>, peer: PeerKey, due: Mono) {
        if timer.map_or(Mono::NEVER, |(_, at)| at) == due {
            return;
        }
        if let Some((key, _)) = timer.take() {
            self.armed.remove(key);
        }
        if due != Mono::NEVER {
            *timer = Some((self.armed.insert((due, peer)), due));
        }
        self.earliest = if self.armed.is_empty() { Mono::NEVER } else { self.earliest.min(due) };
    }

    /// Takes out the peers whose time has come.
    pub fn take_due(&mut self, now: Mono) -> Vec<PeerKey> {
        let mut taken = Vec::new();
        if self.earliest <= now {
            self.earliest = Mono::NEVER;
            self.armed.retain(|_, &mut (due, peer)| {
                if due <= now {
                    taken.push(peer);
                } else {
                    self.earliest = self.earliest.min(due);
                }
                due > now
            });
        }
        taken
    }

    pub fn deadline(&self) -> Mono {
        self.earliest
    }
}

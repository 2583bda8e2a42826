//! When each peer is next looked at: by its one timer, or by the next flush.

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
    /// The peers that the next flush serves.
    listed: Vec<PeerKey>,
}

impl Timers {
    pub fn new() -> Timers {
        Timers { armed: DenseSlotMap::default(), earliest: Mono::NEVER, listed: Vec::new() }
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

    /// Has the next flush serve a peer.
    pub fn list(&mut self, peer: PeerKey) {
        self.listed.push(peer);
    }

    /// Serves the listed peers. One that is listed meanwhile waits for the next flush.
    #[inline]
    pub fn serve_listed(&mut self, mut serve: impl FnMut(PeerKey, &mut Timers)) {
        let mut listed = std::mem::take(&mut self.listed);
        listed.drain(..).for_each(|peer| serve(peer, self));
        if self.listed.is_empty() {
            self.listed = listed;
        }
    }

    pub fn deadline(&self) -> Mono {
        self.earliest
    }
}

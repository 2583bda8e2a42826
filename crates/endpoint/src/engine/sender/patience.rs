//! What false timeouts say of the network's load, and add to the RTO.

use std::time::Duration;

use tessa_clock::Mono;
use tessa_wire::IsdAs;

use super::links::PartId;
use super::rtt::MARGIN_MS;

/// Each false timeout adds this to the host's RTOs, as each DSACK widens RACK's reordering
/// window (RFC 8985, 6.2).
const STEP_MS: f32 = 4.0;
/// That fades to nothing in this time without another.
const FADES_IN: Duration = Duration::from_secs(2);

/// The least margin of an RTO.
#[derive(Clone, Copy, Default)]
pub(super) struct Patience {
    pub ms: f32,
}

impl Patience {
    /// Whether so many timeouts have been false of late that the next one probably is too.
    pub fn is_unsteady(self) -> bool {
        self.ms > 3.0 * STEP_MS
    }

    /// Whether that is next to none of `all`.
    fn is_stray_among(self, all: Patience) -> bool {
        !self.is_unsteady() || self.ms < all.ms / 8.0
    }

    /// Whether dozens have been.
    pub fn is_very_unsteady(self) -> bool {
        self.ms > MARGIN_MS.1 / 2.0
    }

    /// Whether they keep coming although the RTO has its widest margin. The network is then past its
    /// capacity, and every detour takes more of that.
    pub fn is_swamped(self) -> bool {
        self.ms > MARGIN_MS.1
    }
}

/// Patience as it was after the last false timeout, and when that came.
#[derive(Clone, Copy, Default)]
struct Fading(Patience, Mono);

impl Fading {
    fn at(self, now: Mono) -> Patience {
        Patience { ms: self.0.ms * (1.0 - (now - self.1).div_duration_f32(FADES_IN)).max(0.0) }
    }

    fn add(&mut self, most: f32, now: Mono) {
        let Patience { ms } = self.at(now);
        *self = Fading(Patience { ms: (ms + STEP_MS).min(most).max(ms) }, now);
    }
}

/// Where a packet may have been delayed.
#[derive(Clone, Copy, PartialEq)]
enum Place {
    Part(PartId),
    Destination(IsdAs),
}

fn places(parts: &[PartId], dst: IsdAs) -> impl Iterator<Item = Place> {
    parts.iter().map(|&id| Place::Part(id)).chain([Place::Destination(dst)])
}

/// Those of one host.
#[derive(Default)]
pub(super) struct FalseTimeouts {
    /// The share of recent answers that came after their RTO.
    share: f32,
    all: Fading,
    /// The places that may have delayed nearly all of their packets, each with the patience of the rest.
    without: Vec<(Place, Fading)>,
}

impl FalseTimeouts {
    /// A packet that crossed these `parts` to `dst` was answered after its RTO.
    pub fn add(&mut self, parts: &[PartId], dst: IsdAs, now: Mono) {
        self.share += (1.0 - self.share) / 32.0;
        // One stalled peer must not make the host slow to notice a failure.
        let most = if self.share > 0.2 { FADES_IN.as_millis() as f32 } else { MARGIN_MS.1 };
        self.without.retain_mut(|(place, rest)| {
            if places(parts, dst).any(|it| it == *place) {
                return true;
            }
            rest.add(most, now);
            rest.at(now).is_stray_among(self.all.at(now))
        });
        for place in places(parts, dst) {
            if self.without.iter().all(|it| it.0 != place) {
                self.without.push((place, self.all));
            }
        }
        self.all.add(most, now);
    }

    pub fn on_answer(&mut self) {
        self.share -= self.share / 64.0;
    }

    pub fn patience(&self, now: Mono) -> Patience {
        self.all.at(now)
    }

    /// The same for packets that must cross these `parts` to `dst`: none, if another place explains the delay.
    #[inline]
    pub fn patience_on(&self, parts: &[PartId], dst: IsdAs, now: Mono) -> Patience {
        let all = self.patience(now);
        let explains = |&(place, rest): &(Place, Fading)| {
            rest.at(now).is_stray_among(all) && places(parts, dst).all(|it| it != place)
        };
        if all.is_unsteady() && self.without.iter().any(explains) {
            Patience::default()
        } else {
            all
        }
    }
}

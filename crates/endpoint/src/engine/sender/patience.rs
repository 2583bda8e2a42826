//! What false timeouts say of the network's load, and add to the RTO.

use std::time::Duration;

use smallvec::SmallVec;
use tessa_clock::Mono;
use tessa_wire::IfId;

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

/// Those of one host.
#[derive(Default)]
pub(super) struct FalseTimeouts {
    /// The share of recent answers that came after their RTO.
    share: f32,
    /// The host's patience after the last one, and when that was.
    last: (Patience, Mono),
    /// The interfaces by which their packets left this network, and when each last had one.
    exits: SmallVec<[(IfId, Mono); 4]>,
}

impl FalseTimeouts {
    /// A packet that left by `exit` was answered after its RTO.
    pub fn add(&mut self, exit: IfId, now: Mono) {
        self.share += (1.0 - self.share) / 32.0;
        // One stalled peer must not make the host slow to notice a failure.
        let most = if self.share > 0.2 { FADES_IN.as_millis() as f32 } else { MARGIN_MS.1 };
        let Patience { ms } = self.patience(now);
        self.last = (Patience { ms: (ms + STEP_MS).min(most).max(ms) }, now);
        self.exits.retain(|&mut (other, at)| other != exit && now - at < FADES_IN);
        self.exits.push((exit, now));
    }

    pub fn on_answer(&mut self) {
        self.share -= self.share / 64.0;
    }

    pub fn patience(&self, now: Mono) -> Patience {
        let (Patience { ms }, since) = self.last;
        Patience { ms: ms * (1.0 - (now - since).div_duration_f32(FADES_IN)).max(0.0) }
    }

    /// The same for a path that leaves by `exit`: none, if no packet that left there was late.
    pub fn patience_at(&self, exit: IfId, now: Mono) -> Patience {
        match self.exits.iter().any(|&(other, at)| other == exit && now - at < FADES_IN) {
            true => self.patience(now),
            false => Patience::default(),
        }
    }
}

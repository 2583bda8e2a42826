//! One source's part of a cached set, and the questions that are open for it.

use std::time::Duration;

use tessa_clock::Mono;
use tessa_path::set::{Fetched, Gaps, Need, PARK_FOR, SetKind, Standing};
use tessa_path::{Segment, Verified};
use tessa_wire::IsdAs;

use super::deadlines::DEADLINE;
use crate::beacon::stale_at;
use crate::context::Cx;

#[derive(Default)]
pub(super) struct Part {
    /// `None` until the source has answered.
    pub fetched: Option<Fetched>,
    /// When that answer had been verified.
    pub received: Mono,
    /// The greatest need of the open questions: of those that are answered at once, and of the
    /// parked ones.
    pub open: [Option<Need>; 2],
    /// Since when it has been asked, parked questions aside, and has neither answered nor said that it is fetching.
    pub asked_since: Option<Mono>,
    /// Who was last asked.
    pub asked_of: Option<IsdAs>,
    /// How many cores have been asked beside a silent one.
    pub hedges: u8,
    /// The last question failed, and when the next may follow.
    pub has_failed: bool,
    pub retry_at: Mono,
    /// There was nobody to ask.
    pub unreachable: bool,
    /// The core that last had nothing. It may be parted from the others, or lie.
    pub not_at: Option<IsdAs>,
    /// That core alone has said so, and a second one is asked.
    pub unconfirmed: bool,
    /// Beaconing was at work on it when it was read.
    pub settling: bool,
    /// Some of its segments are losing trust, as of this generation of the trust store.
    distrusted: (Option<u64>, bool),
}

impl Part {
    /// Whether a later question was answered first. Then `fetched` says nothing about the part.
    pub fn has_overtaken(&self, fetched: &Fetched) -> bool {
        self.fetched.as_ref().is_some_and(|held| held.asked > fetched.asked)
    }

    pub fn replace(&mut self, fetched: Fetched, now: Mono) {
        (self.fetched, self.received, self.distrusted) = (Some(fetched), now, (None, false));
    }

    /// Judges its signers, if trust has changed since that was last done.
    pub fn judge(&mut self, cx: &Cx) {
        let generation = Some(cx.trust.generation());
        if let Some(fetched) = self.fetched.as_ref().filter(|_| self.distrusted.0 != generation) {
            let mut segments = fetched.set.segments().iter();
            let is_bad = |segment| Standing::of(segment, &cx.trust, cx.now.wall) != Standing::Good;
            self.distrusted = (generation, segments.any(is_bad));
        }
    }

    /// Whether its source may well have more by now.
    pub fn is_doubtful(&self) -> bool {
        self.settling
            || self.distrusted.1
            || self.fetched.as_ref().is_some_and(|fetched| fetched.gaps.partial)
    }

    /// Whether its source may have another answer for a set of this `kind`, with no link having changed.
    pub fn may_differ(&self, cx: &Cx, kind: SetKind) -> bool {
        let Some(Fetched { set, gaps, held_up, .. }) = &self.fetched else { return true };
        let read_at = cx.now.mono - self.age_at(cx.now.mono);
        let is_stale = |it: &Verified<Segment>| stale_at(it, it.expiry()) <= cx.now.wall;
        // A novelty is dated by when the question for it left, which is early.
        cx.links.novelties.last_in(kind).is_some_and(|at| read_at < at + DEADLINE)
            || Gaps { truncated: false, reduced: false, ..*gaps } != Gaps::default()
            || *held_up
            || set.segments().iter().any(is_stale)
    }

    /// Whether its source has lately said that a beacon may be stuck. Older word is dropped, since
    /// a refusal has the part read anew before it is final.
    pub fn is_held_up(&self, now: Mono) -> bool {
        self.fetched.as_ref().is_some_and(|it| it.held_up) && now < self.received + PARK_FOR * 4 / 3
    }

    /// Whether a parked question will bring any change at once.
    pub fn is_watched(&self) -> bool {
        self.open[1].is_some()
    }

    /// How long before `then` its segments were read at their source; zero if after.
    pub fn age_at(&self, then: Mono) -> Duration {
        self.fetched.as_ref().map_or(Duration::ZERO, |fetched| then + fetched.age - fetched.asked)
    }
}

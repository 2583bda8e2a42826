//! What may be served of a set right now.
//!
//! Shelves and caches keep segments whatever becomes of their links and signers. Every answer
//! comes from a view, which judges expiry, trust and each link again.

use std::time::Duration;

use tessa_clock::Mono;
use tessa_path::set::{Breadth, Gaps, SegmentSet, SetName, Standing};
use tessa_path::{Segment, Verified};

use crate::links::Verdict;
use crate::replica::Cx;

/// How long a view serves, unless the store, a link state or trust changes first.
const LIFE: Duration = Duration::from_millis(100);

/// The most segment bytes in one answer, which must fit a frame. The slowest are left out.
const MAX_ANSWER_BYTES: usize = 3 << 20;

#[derive(Default)]
pub(super) struct View {
    pub set: SegmentSet,
    pub gaps: Gaps,
    /// Some segments have expired or are losing trust, so their replacements should exist.
    pub lapsed: bool,
    /// The digest of all servable segments, of which `set` is a selection.
    whole: u64,
    until: Mono,
    epoch: u64,
}

impl View {
    pub fn is_current(&self, epoch: u64, now: Mono) -> bool {
        self.epoch == epoch && now < self.until
    }

    pub fn invalidate(&mut self) {
        self.until = Mono(0);
    }

    pub fn renew<'a>(
        &mut self,
        cx: &Cx,
        name: SetName,
        epoch: u64,
        candidates: impl Iterator<Item = &'a Verified<Segment>>,
    ) {
        let (mut gaps, mut lapsed, mut servable) = (Gaps::default(), false, Vec::new());
        for segment in candidates {
            let standing = Standing::of(segment, &cx.trust, cx.now.wall);
            let current = segment.servable(cx.now.wall + LIFE);
            lapsed |= !current || standing != Standing::Good;
            // Those who ask for few are replacing superseded segments.
            let worst =
                if name.breadth == Breadth::Few { Standing::Good } else { Standing::Superseded };
            if !current || standing > worst {
                continue;
            }
            match cx.links.segment_verdict(cx.store.link_states(), segment, cx.now) {
                Verdict::Up => servable.push(segment.clone()),
                Verdict::Unknown => gaps.partial = true,
                Verdict::Down => gaps.reduced = true,
            }
        }
        let whole = SegmentSet::new(servable);
        if whole.digest() != self.whole {
            self.set = SegmentSet::new(fitting(name.select(whole.segments())));
        }
        gaps.truncated = self.set.segments().len() < whole.segments().len();
        (self.gaps, self.lapsed, self.whole) = (gaps, lapsed, whole.digest());
        (self.epoch, self.until) = (epoch, cx.now.mono + LIFE);
    }
}

fn fitting(mut segments: Vec<Verified<Segment>>) -> Vec<Verified<Segment>> {
    segments.sort_by_cached_key(|segment| segment.latency_us());
    let mut bytes = 0;
    segments.retain(|segment| {
        bytes += segment.bytes().len();
        bytes <= MAX_ANSWER_BYTES
    });
    segments
}

//! Notices that this replica limps: it stalls again and again, or loses many packets.
//!
//! It is never silent for long enough to be replaced, so it has to give way by itself. It does so
//! only to a sibling that is steady: where all fare badly, changing speakers only adds work.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tessa_clock::Mono;
use tessa_ops::Snapshot;
use tessa_proto::tessa::Heartbeat;

use crate::context::{Cx, Event};

/// It limps after so many turns that came this late, within [`REMEMBERED_FOR`].
const STALLS: usize = 4;
const STALL: Duration = Duration::from_millis(500);
/// The same once so many of its last 32 asks to one router were lost.
const LOSSES: u32 = 8;
/// More in a row are an outage, and not loss.
const LONGEST_RUN: usize = 3;
/// It is steady while no ask has been lost, and no turn was this late.
const HICCUP: Duration = Duration::from_millis(200);
const REMEMBERED_FOR: Duration = Duration::from_secs(20);
/// Hosts are sent away only so long after a stall or loss: it serves them well enough without.
const STALE_FOR: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct Limp {
    stalls: VecDeque<Mono>,
    /// By router: a bit for each ask, set if it was lost.
    losses: BTreeMap<usize, u32>,
    /// When the last stall or loss is forgotten, and the last hiccup too.
    well_from: Mono,
    steady_from: Mono,
    /// The siblings that could speak: whether each is steady, and of how many links it does not hear.
    able: BTreeMap<u8, (bool, usize)>,
}

impl Limp {
    pub fn new(now: Mono) -> Limp {
        Limp { steady_from: now + REMEMBERED_FOR, ..Limp::default() }
    }

    pub fn on_late(&mut self, late: Duration, now: Mono) {
        if late >= STALL {
            self.stalls.push_front(now);
            self.stalls.truncate(STALLS);
            self.well_from = now + REMEMBERED_FOR;
        }
        if late >= HICCUP {
            self.steady_from = now + REMEMBERED_FOR;
        }
    }

    /// A router has answered, after leaving so many asks unanswered.
    pub fn on_answer(&mut self, router: usize, lost: usize, now: Mono) {
        let (bits, lost) = (self.losses.entry(router).or_default(), lost.min(LONGEST_RUN));
        *bits = (*bits << lost | ((1 << lost) - 1)) << 1;
        if lost > 0 {
            (self.well_from, self.steady_from) = (now + REMEMBERED_FOR, now + REMEMBERED_FOR);
        }
    }

    pub fn on_heartbeat(&mut self, sibling: u8, beat: &Heartbeat) {
        self.on_gone(sibling);
        let unheard = beat.hearing.as_ref().map_or(0, |it| it.unheard.len());
        self.able.extend(beat.able.then_some((sibling, (beat.steady, unheard))));
    }

    pub fn on_gone(&mut self, sibling: u8) {
        self.able.remove(&sibling);
    }

    /// Heartbeats have it polled often enough.
    pub fn poll(&mut self, cx: &mut Cx) {
        let now = cx.now.mono;
        cx.links.is_steady = self.steady_from <= now;
        // One that hears less than this replica would do worse still.
        let mut heirs = self.able.values().filter(|it| it.1 <= cx.links.hearing.unheard.len());
        let gives_way = if self.well_from <= now {
            self.losses.clear();
            false
        } else if cx.links.gives_way {
            heirs.next().is_some()
        } else {
            self.limps(now) && heirs.any(|&(is_steady, _)| is_steady)
        };
        cx.links.is_ailing = gives_way || self.limps(now);
        cx.links.limps = gives_way && now + REMEMBERED_FOR < self.well_from + STALE_FOR;
        if gives_way != std::mem::replace(&mut cx.links.gives_way, gives_way) {
            cx.raise(Event::HearingChanged);
        }
    }

    fn limps(&self, now: Mono) -> bool {
        self.stalls.get(STALLS - 1).is_some_and(|&at| now < at + REMEMBERED_FOR)
            || self.losses.values().any(|bits| bits.count_ones() >= LOSSES)
    }
}

pub(super) fn report(cx: &Cx, snapshot: &mut Snapshot) {
    if cx.links.gives_way {
        snapshot
            .alarm("this replica keeps stalling or losing packets, so its siblings do its work");
    }
}

//! Which core is asked, and which ones have failed us.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use tessa_clock::{Budget, Mono};
use tessa_path::set::{Ask, Client, SetName};
use tessa_proto::tessa::envelope::Body;
use tessa_rpc::Peer;
use tessa_wire::{Isd, IsdAs};

use super::near::Near;
use super::sources::{self, Source};
use crate::context::Cx;

/// Replies that one member may owe us. Other questions wait their turn.
const WINDOW: usize = 128;

/// Questions that are parked at one member: a quarter of what it lets us have open, so that our
/// clients cannot use that up. Past it, a set is fetched again whenever its askers' parking ends.
const MAX_PARKED: usize = 512;

/// A working server replies sooner than this, if only with "busy".
const PATIENCE: Duration = Duration::from_millis(1_800);

/// After a silence this long, a question that may be hedged goes to another core too.
const HEDGE_AFTER: Duration = Duration::from_millis(300);

/// How long a member that failed us is passed over.
const AVOID_FOR: Duration = Duration::from_secs(3);

/// The same for a near core. Each change of those has every core set fetched and verified anew.
const FAR_FOR: Duration = Duration::from_secs(30);

/// A replica that says twice, this far apart, that it cannot vouch for its answers is left for a sibling.
const STALE_FOR: Range<Duration> = Duration::from_millis(700)..Duration::from_secs(10);

/// How long cores keep their order of preference, unless our segments or links change.
const RANKING_LIFE: Duration = Duration::from_secs(2);

/// Questions that nobody waits for go at this pace at most, so that a stampede of lookups that the
/// cache can answer does not travel on. They check few signatures, so that budget would not hold them.
const RECHECKS: Budget = Budget::new(4, 8);

pub(super) struct Upstreams {
    /// Each question is for one source's part of a cached set.
    pub client: Client<IsdAs, (SetName, Source)>,
    pub near: Near,
    /// The parts whose answers waited to be verified at the last tick.
    pub verifying: BTreeSet<(SetName, Source)>,
    failed: BTreeMap<IsdAs, Failed>,
    nearest: BTreeMap<Isd, (Mono, Vec<IsdAs>)>,
    rechecks: Budget,
}

#[derive(Clone, Copy, Default)]
struct Failed {
    avoid_until: Mono,
    /// Until then it is no near core.
    far_until: Mono,
    /// It let our patience run out, and has not replied since.
    silent: bool,
    /// When its replica first said of late that it cannot vouch for its answers.
    stale_since: Option<Mono>,
}

impl Upstreams {
    pub fn new(me: IsdAs) -> Upstreams {
        Upstreams {
            client: Client::new(me, WINDOW, PATIENCE),
            near: Near::default(),
            verifying: BTreeSet::new(),
            failed: BTreeMap::new(),
            nearest: BTreeMap::new(),
            rechecks: RECHECKS,
        }
    }

    /// Queues a question, and returns for whom, if there is anybody to ask and, for a parked one,
    /// room there. The core `not_at` is asked only if no other can be.
    pub fn ask(
        &mut self,
        cx: &Cx,
        part: (SetName, Source),
        not_at: Option<IsdAs>,
        ask: Ask,
    ) -> Option<IsdAs> {
        let member = self.choose(cx, part.1, not_at)?;
        if ask.park.is_some() && self.client.parked_at(member) >= MAX_PARKED {
            return None;
        }
        self.client.ask(member, ask, part, cx.now.mono);
        Some(member)
    }

    /// Whether a first question for `source` may be parked. A dead core would then be found out later, so
    /// it must have just replied, or owe a reply that it cannot put off.
    pub fn may_park(&mut self, cx: &Cx, source: Source, not_at: Option<IsdAs>) -> bool {
        self.choose(cx, source, not_at).is_some_and(|core| {
            self.client.parked_at(core) < MAX_PARKED && self.client.is_watched(core, cx.now.mono)
        })
    }

    /// Chooses the near cores again if that is due, and returns the choice's generation.
    pub fn renew_near(&mut self, cx: &Cx) -> u64 {
        let now = cx.now.mono;
        if self.near.until <= now {
            let failed = self.failed.iter().filter(|(_, it)| now < it.far_until);
            self.near.choose(cx, &Vec::from_iter(failed.map(|(&core, _)| core)));
            self.near.until = now + RANKING_LIFE;
        }
        self.near.generation
    }

    /// Takes one question that nobody waits for from the budget, if there is room.
    pub fn may_recheck(&mut self, now: Mono) -> bool {
        self.rechecks.take(now)
    }

    /// Whether an answer from this source is not worth waiting for. An old silence proves nothing.
    pub fn is_silent(&self, source: Source, now: Mono) -> bool {
        let failed = source.core().and_then(|core| self.failed.get(&core));
        failed.is_some_and(|core| core.silent && now < core.avoid_until)
    }

    /// The same, or it does not even take calls.
    pub fn seems_dead(&self, cx: &Cx, source: Source) -> bool {
        self.is_silent(source, cx.now.mono)
            || source.core().is_some_and(|core| cx.sessions.is_unanswered(core, cx.now.mono))
    }

    /// Whether `core` has been silent for a while, and another one is now preferred for `source`.
    pub fn leave_if_slow(&mut self, cx: &Cx, source: Source, core: IsdAs) -> bool {
        let is_slow = matches!(source, Source::AnyCore(_))
            && self.client.silent_since(core) + HEDGE_AFTER <= cx.now.mono;
        if is_slow {
            self.avoid(core, cx.now.mono);
        }
        is_slow && self.choose(cx, source, None) != Some(core)
    }

    pub fn on_heard(&mut self, member: IsdAs) {
        self.failed.entry(member).and_modify(|failed| failed.silent = false);
    }

    /// Prefers other members for a while.
    pub fn avoid(&mut self, member: IsdAs, now: Mono) {
        self.failed.entry(member).or_default().avoid_until = now + AVOID_FOR;
    }

    /// The same for one that is silent or lies, which also loses its place among the near cores.
    pub fn shun(&mut self, member: IsdAs, now: Mono) {
        self.avoid(member, now);
        self.failed.entry(member).or_default().far_until = now + FAR_FOR;
        self.near.until = now;
    }

    /// The replica that we have called cannot vouch for its answers. Its siblings may.
    pub fn on_stale(&mut self, cx: &mut Cx, member: IsdAs) {
        let (now, since) = (cx.now.mono, &mut self.failed.entry(member).or_default().stale_since);
        since.take_if(|since| now - *since >= STALE_FOR.end);
        if now - *since.get_or_insert(now) >= STALE_FOR.start {
            *since = None;
            cx.hang_up(Peer::Member(member));
        }
    }

    /// Gives up on silent members.
    pub fn check_patience(&mut self, now: Mono) {
        while let Some((_, member)) = self.client.next_timeout().filter(|(due, _)| *due <= now) {
            self.client.stop_waiting(member);
            self.shun(member, now);
            self.failed.entry(member).or_default().silent = true;
        }
    }

    /// Sends what the windows allow, one message for each member.
    pub fn flush(&mut self, cx: &mut Cx) {
        for member in Vec::from_iter(self.client.wanted()) {
            if cx.dial(member)
                && let Some(message) = self.client.flush(member, cx.now.mono)
            {
                cx.send(Peer::Member(member), Body::Lookup(message));
            }
        }
    }

    fn choose(&mut self, cx: &Cx, source: Source, not_at: Option<IsdAs>) -> Option<IsdAs> {
        let isd = match source {
            Source::Core(core, _) | Source::Also(core) | Source::Gatherer(core) => {
                return Some(core);
            }
            Source::AnyCore(isd) => isd,
        };
        let (until, cores) = self.nearest.entry(isd).or_default();
        if *until <= cx.now.mono || cores.is_empty() {
            (*until, *cores) = (cx.now.mono + RANKING_LIFE, sources::nearest_cores(cx, isd));
        }
        // A core that fell silent comes after those that did not, however long ago that was.
        let standing = |core: &IsdAs| {
            let Failed { avoid_until, silent, .. } =
                self.failed.get(core).copied().unwrap_or_default();
            (avoid_until - cx.now.mono, not_at == Some(*core), silent)
        };
        cores.iter().copied().min_by_key(standing)
    }
}

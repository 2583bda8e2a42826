//! Questions to other members: batched, limited in number, and moved on when one falls silent.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tessa_clock::{Budget, Mono};
use tessa_path::set::SetName;
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::lookup::LookupMessage;
use tessa_rpc::Peer;
use tessa_wire::{Isd, IsdAs};

use super::sources::{self, Source};
use crate::replica::Cx;

/// Questions that one member may owe us. Others wait their turn, one per cached set at most.
const WINDOW: usize = 128;

/// A working server replies sooner than this, if only with "busy".
const PATIENCE: Duration = Duration::from_millis(1_800);

/// After a silence this long, a question that may be hedged goes to another core too.
const HEDGE_AFTER: Duration = Duration::from_millis(300);

/// A server that replies to others has lost a question this old.
const LOST_AFTER: Duration = Duration::from_secs(10);

/// How long a member that failed us is passed over.
const AVOID_FOR: Duration = Duration::from_secs(3);

/// How long a domain's cores keep their order of preference.
const RANKING_LIFE: Duration = Duration::from_secs(2);

/// Questions that nobody waits for go at this pace at most, so that a stampede of lookups that the
/// cache can answer does not travel on.
const RECHECKS_PER_S: u64 = 4;
const RECHECK_BURST: u64 = 8;

/// A question for one source's part of a set.
#[derive(Clone, Copy, Debug)]
pub(super) struct Ask {
    pub name: SetName,
    pub source: Source,
    pub held: u64,
    /// Counted back from `made`.
    pub max_age: Duration,
    pub made: Mono,
    /// How many more cores may be asked beside a silent one.
    pub hedges: u8,
    /// A core that is asked only if no other can be.
    pub not_at: Option<IsdAs>,
}

#[derive(Default)]
pub(super) struct Upstreams {
    members: BTreeMap<IsdAs, Upstream>,
    nearest: BTreeMap<Isd, (Mono, Vec<IsdAs>)>,
    rechecks: Rechecks,
    /// How many questions were sent, which numbers them too.
    pub sent: u64,
}

struct Rechecks(Budget);

impl Default for Rechecks {
    fn default() -> Rechecks {
        Rechecks(Budget::new(RECHECKS_PER_S, RECHECK_BURST))
    }
}

#[derive(Default)]
struct Upstream {
    queued: VecDeque<Ask>,
    sent: BTreeMap<u64, (Ask, Mono)>,
    /// Its last reply, or when it began to owe one.
    heard: Mono,
    avoid_until: Mono,
    /// It let our patience run out, and has not replied since.
    silent: bool,
}

impl Upstreams {
    /// Queues a question, and says whether there is anybody to ask.
    pub fn ask(&mut self, cx: &Cx, ask: Ask) -> bool {
        let Some(member) = self.choose(cx, ask) else { return false };
        let upstream = self.members.entry(member).or_default();
        if upstream.is_idle() {
            upstream.heard = cx.now.mono;
        }
        upstream.queued.push_back(ask);
        true
    }

    /// Takes one question that nobody waits for from the budget, if there is room.
    pub fn may_recheck(&mut self, now: Mono) -> bool {
        let allowed = self.rechecks.0.available(now) > 0;
        self.rechecks.0.spend(allowed.into(), now);
        allowed
    }

    /// Whether an answer from this source is not worth waiting for. An old silence proves nothing.
    pub fn is_silent(&self, source: Source, now: Mono) -> bool {
        let Source::Core(core) = source else { return false };
        self.members.get(&core).is_some_and(|core| core.silent && now < core.avoid_until)
    }

    /// The question that this reply is for.
    pub fn on_reply(&mut self, member: IsdAs, id: u64, now: Mono) -> Option<Ask> {
        let upstream = self.members.get_mut(&member)?;
        let (ask, _) = upstream.sent.remove(&id)?;
        (upstream.heard, upstream.silent) = (now, false);
        Some(ask)
    }

    /// Prefers other members for a while.
    pub fn avoid(&mut self, member: IsdAs, now: Mono) {
        self.members.entry(member).or_default().avoid_until = now + AVOID_FOR;
    }

    /// What was sent on a connection that ended is sent again on the next.
    pub fn on_gone(&mut self, member: IsdAs) {
        let Some(upstream) = self.members.get_mut(&member) else { return };
        for (ask, _) in std::mem::take(&mut upstream.sent).into_values().rev() {
            upstream.queued.push_front(ask);
        }
    }

    /// Puts the questions that may be hedged to another core, if theirs is silent.
    pub fn hedge(&mut self, cx: &Cx) {
        let (now, mut copies) = (cx.now.mono, Vec::new());
        for (&member, it) in self.members.iter_mut().filter(|(_, it)| now - it.heard >= HEDGE_AFTER)
        {
            let open = it.sent.values_mut().map(|(ask, _)| ask).chain(&mut it.queued);
            for ask in open.filter(|ask| ask.hedges > 0) {
                copies.push((member, Ask { hedges: std::mem::take(&mut ask.hedges) - 1, ..*ask }));
                it.avoid_until = now + AVOID_FOR;
            }
        }
        for (silent, copy) in copies {
            if self.choose(cx, copy) != Some(silent) {
                self.ask(cx, copy);
            }
        }
    }

    /// Gives up on silent members, and returns what they were asked.
    pub fn take_failed(&mut self, now: Mono) -> Vec<Ask> {
        let mut failed = Vec::new();
        for upstream in self.members.values_mut().filter(|upstream| !upstream.is_idle()) {
            let lost = upstream.sent.values().next().is_some_and(|(_, at)| now - *at >= LOST_AFTER);
            if lost || now - upstream.heard >= PATIENCE {
                failed.extend(std::mem::take(&mut upstream.sent).into_values().map(|(ask, _)| ask));
                failed.extend(upstream.queued.drain(..));
                (upstream.avoid_until, upstream.silent) = (now + AVOID_FOR, true);
            }
        }
        failed
    }

    /// Sends what the windows allow, one message for each member.
    pub fn flush(&mut self, cx: &mut Cx) {
        for (&member, upstream) in &mut self.members {
            let room = (WINDOW - upstream.sent.len()).min(upstream.queued.len());
            if room == 0 || !cx.dial(member) {
                continue;
            }
            let mut message = LookupMessage::default();
            for ask in upstream.queued.drain(..room) {
                self.sent += 1;
                let name = SetName { local: matches!(ask.source, Source::Core(_)), ..ask.name };
                message.questions.push(name.question(self.sent, ask.held, ask.max_age));
                upstream.sent.insert(self.sent, (ask, cx.now.mono));
            }
            cx.send(Peer::Member(member), Body::Lookup(message));
        }
    }

    pub fn is_idle(&self) -> bool {
        self.members.values().all(Upstream::is_idle)
    }

    fn choose(&mut self, cx: &Cx, ask: Ask) -> Option<IsdAs> {
        let isd = match ask.source {
            Source::Core(core) => return Some(core),
            Source::AnyCore(isd) => isd,
        };
        let (until, cores) = self.nearest.entry(isd).or_default();
        if *until <= cx.now.mono || cores.is_empty() {
            (*until, *cores) = (cx.now.mono + RANKING_LIFE, sources::nearest_cores(cx, isd));
        }
        // A core that fell silent comes after those that did not, however long ago that was.
        let standing = |core: &IsdAs| {
            let known = self.members.get(core).map(|it| (it.avoid_until - cx.now.mono, it.silent));
            let (avoid_for, silent) = known.unwrap_or_default();
            (avoid_for, ask.not_at == Some(*core), silent)
        };
        cores.iter().copied().min_by_key(standing)
    }
}

impl Upstream {
    fn is_idle(&self) -> bool {
        self.queued.is_empty() && self.sent.is_empty()
    }
}

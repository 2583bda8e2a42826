//! Verifies the segments of an answer, a few at a time.

use std::time::Duration;

use bytes::Bytes;
use tessa_clock::{Mono, Wall};
use tessa_proto::tessa::lookup::answer::Outcome;
use tessa_proto::tessa::lookup::{Answer, Segments};
use tessa_trust::TrustStore;
use tessa_wire::IsdAs;

use super::name::MAX_SEGMENTS;
use super::{Ask, Breadth, SegmentSet, SetName};
use crate::{Rejected, Segment, Verified, Verifier};

/// Ten times the members of a full network. It bounds what a lying server can have cached.
const MAX_STRANDED: usize = 4_096;

/// After so many forgeries, the rest of an answer is not worth its signature checks.
const MAX_FORGED: u32 = 16;

/// An answer on its way to becoming a [`Fetched`] set.
#[derive(Debug)]
pub(super) struct Intake {
    name: SetName,
    asker: IsdAs,
    unchecked: Vec<Bytes>,
    /// `None` if the set that the asker held is still right.
    good: Option<Vec<Verified<Segment>>>,
    fetched: Fetched,
}

/// A set as a server gave it, less whatever did not verify.
#[derive(Clone, Debug, Default)]
pub struct Fetched {
    /// The good segments.
    pub set: SegmentSet,
    /// What may be missing.
    pub gaps: Gaps,
    /// When it was asked for, or a parked question's wait ended. Never later than is true.
    pub asked: Mono,
    /// How long before that the set was read at its source.
    pub age: Duration,
    /// Segments that no honest server sends: malformed, wrongly signed or of another set.
    pub forged: u32,
    /// Segments that have expired, or that no active TRC is known to cover.
    pub lapsed: u32,
    /// The members on it that had no fresh report at the server, in order.
    pub silent: Vec<IsdAs>,
    /// A beacon may be held up on its way to it, at a member that has no running replica.
    pub held_up: bool,
    /// The members on what is intact of the segments that a dead link keeps out, and their peers.
    pub stranded: Vec<IsdAs>,
}

/// Why a set may lack segments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Gaps {
    /// A source or a link's state was out of reach, or segments did not verify.
    pub partial: bool,
    /// A greater breadth would give more.
    pub truncated: bool,
    /// Segments were left out because a link is down.
    pub reduced: bool,
    /// It was read so soon after links failed, or keys were replaced, that other ways may yet come.
    pub detouring: bool,
    /// A core that the TRC names has no segment in it, not even one that was left out. That core may
    /// be gone for good, so this matters only to those who find no path.
    pub unheard: bool,
    /// Some segments have lost their signers' trust, and beaconing has yet to replace them.
    pub refilling: bool,
}

impl Gaps {
    /// No answer has them all. So a question that is parked on these waits only until there is an answer,
    /// and is not told "busy" while that is being fetched. It is *patient*.
    pub const AWAITED: Gaps = Gaps {
        partial: true,
        truncated: true,
        reduced: true,
        detouring: true,
        unheard: true,
        refilling: true,
    };

    /// As the protocol writes them.
    pub fn bits(self) -> u32 {
        let Gaps { partial, truncated, reduced, detouring, unheard, refilling } = self;
        let flags = [partial, truncated, reduced, detouring, unheard, refilling];
        (0..).zip(flags).map(|(bit, flag)| u32::from(flag) << bit).sum()
    }

    /// The inverse of [`Gaps::bits`].
    pub fn from_bits(bits: u32) -> Gaps {
        let [partial, truncated, reduced, detouring, unheard, refilling] =
            std::array::from_fn(|bit| bits >> bit & 1 == 1);
        Gaps { partial, truncated, reduced, detouring, unheard, refilling }
    }
}

impl std::ops::BitOrAssign for Gaps {
    fn bitor_assign(&mut self, other: Gaps) {
        *self = Gaps::from_bits(self.bits() | other.bits());
    }
}

/// One answer for each question: a "busy" that covers several questions is repeated.
pub fn each_answer(answers: Vec<Answer>) -> impl Iterator<Item = Answer> {
    answers.into_iter().flat_map(|mut answer| {
        let (also, outcome) = match &mut answer.outcome {
            Some(Outcome::Busy(busy)) => (std::mem::take(&mut busy.also), answer.outcome.clone()),
            _ => (Vec::new(), None),
        };
        let others = also.into_iter().map(move |id| Answer { id, outcome: outcome.clone() });
        std::iter::once(answer).chain(others)
    })
}

impl Intake {
    /// Starts on the answer to a question of `asker`. Segments past the protocol's limit are not
    /// looked at, and count as one forgery.
    pub fn new(ask: &Ask, asker: IsdAs, answer: Segments, now: Mono) -> Intake {
        let Segments {
            mut segments,
            unchanged,
            gaps,
            parked_ms,
            age_ms,
            silent,
            held_up,
            stranded,
        } = answer;
        let mut silent = Vec::from_iter(silent.into_iter().map(IsdAs));
        silent.sort_unstable();
        let (gaps, held) = (Gaps::from_bits(gaps), ask.held.clone());
        let is_whole = ask.name.breadth == Breadth::All && ask.avoid.is_empty();
        let surplus = if is_whole { 0 } else { segments.len().saturating_sub(MAX_SEGMENTS) };
        segments.truncate(segments.len() - surplus);
        let asked = (ask.made + Duration::from_millis(parked_ms.into())).min(now);
        // An older set comes marked partial, and asking again at once would not make it newer.
        let age = Duration::from_millis(age_ms.into()).min(ask.max_age);
        Intake {
            name: ask.name,
            asker,
            unchecked: if unchanged { Vec::new() } else { segments },
            good: (!unchanged).then(Vec::new),
            fetched: Fetched {
                set: held,
                gaps,
                asked,
                age,
                forged: surplus.min(1) as u32,
                lapsed: 0,
                silent,
                held_up,
                stranded: stranded.into_iter().take(MAX_STRANDED).map(IsdAs).collect(),
            },
        }
    }

    /// Whether it has no signature to check.
    pub fn is_free(&self) -> bool {
        self.unchecked.is_empty()
    }

    /// Verifies segments until `budget` is spent: one unit for each signature check, and at least
    /// one for each segment. Says whether all are done.
    pub fn advance(
        &mut self,
        verifier: &mut Verifier,
        trust: &TrustStore,
        now: Wall,
        budget: &mut u64,
    ) -> bool {
        while self.fetched.forged < MAX_FORGED && !self.unchecked.is_empty() {
            if *budget == 0 {
                return false;
            }
            let (bytes, before) =
                (self.unchecked.pop().unwrap_or_default(), verifier.signatures_checked());
            let segment = Segment::decode(&bytes).ok().filter(|s| self.name.admits(self.asker, s));
            match segment.map(|segment| verifier.verify(trust, self.share(segment), now)) {
                Some(Ok(segment)) => self.good.get_or_insert_default().push(segment),
                None | Some(Err(Rejected::Signature(_))) => self.fetched.forged += 1,
                Some(Err(_)) => self.fetched.lapsed += 1,
            }
            *budget = budget.saturating_sub((verifier.signatures_checked() - before).max(1));
        }
        true
    }

    /// The set, once all is verified.
    pub fn finish(self) -> Fetched {
        let mut fetched = self.fetched;
        fetched.set = self.good.map_or(fetched.set, SegmentSet::new);
        fetched.gaps.partial |= fetched.forged + fetched.lapsed > 0;
        fetched
    }

    /// The copy that is already held, if there is one, so that memory holds it once.
    fn share(&self, segment: Segment) -> Segment {
        let held = self.fetched.set.segments();
        match held.binary_search_by_key(&segment.id(), |held| held.id()) {
            Ok(index) if *held[index] == segment => Segment::clone(&held[index]),
            _ => segment,
        }
    }
}

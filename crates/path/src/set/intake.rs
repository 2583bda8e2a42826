//! Verifies the segments of an answer, a few at a time.

use std::time::Duration;

use bytes::Bytes;
use tessa_clock::Wall;
use tessa_proto::tessa::lookup::answer::Outcome;
use tessa_proto::tessa::lookup::{Answer, Segments};
use tessa_trust::TrustStore;
use tessa_wire::IsdAs;

use super::{SegmentSet, SetName};
use crate::{Rejected, Segment, Verified, Verifier};

/// After so many forgeries, the rest of an answer is not worth its signature checks.
const MAX_FORGED: u32 = 16;

/// An answer on its way to becoming a [`Fetched`] set.
#[derive(Debug)]
pub struct Intake {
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
    /// How long before the question the set was read at its source.
    pub age: Duration,
    /// Segments that no honest server sends: malformed, wrongly signed or of another set.
    pub forged: u32,
    /// Segments that have expired, or that no active TRC is known to cover.
    pub lapsed: u32,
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
}

impl std::ops::BitOrAssign for Gaps {
    fn bitor_assign(&mut self, other: Gaps) {
        self.partial |= other.partial;
        self.truncated |= other.truncated;
        self.reduced |= other.reduced;
        self.detouring |= other.detouring;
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
    /// Starts on the answer to a question for `name`, which `asker` sent while holding `held`.
    pub fn new(name: SetName, asker: IsdAs, held: SegmentSet, answer: Segments) -> Intake {
        let Segments { segments, unchanged, partial, truncated, reduced, detouring, age_ms } =
            answer;
        let gaps = Gaps { partial, truncated, reduced, detouring };
        let age = Duration::from_millis(age_ms.into());
        Intake {
            name,
            asker,
            unchecked: if unchanged { Vec::new() } else { segments },
            good: (!unchanged).then(Vec::new),
            fetched: Fetched { set: held, gaps, age, forged: 0, lapsed: 0 },
        }
    }

    /// Verifies segments until `budget` is spent: one unit for each signature check, and at least
    /// one for each segment. Returns the set once all are done.
    pub fn advance(
        &mut self,
        verifier: &mut Verifier,
        trust: &TrustStore,
        now: Wall,
        budget: &mut u64,
    ) -> Option<Fetched> {
        while self.fetched.forged < MAX_FORGED && !self.unchecked.is_empty() {
            if *budget == 0 {
                return None;
            }
            let (bytes, before) = (self.unchecked.pop()?, verifier.signatures_checked());
            let segment = Segment::decode(&bytes).ok().filter(|s| self.name.admits(self.asker, s));
            match segment.map(|segment| verifier.verify(trust, self.share(segment), now)) {
                Some(Ok(segment)) => self.good.get_or_insert_default().push(segment),
                None | Some(Err(Rejected::Signature(_))) => self.fetched.forged += 1,
                Some(Err(_)) => self.fetched.lapsed += 1,
            }
            *budget = budget.saturating_sub((verifier.signatures_checked() - before).max(1));
        }
        let mut fetched = std::mem::take(&mut self.fetched);
        fetched.set = self.good.take().map_or(fetched.set, SegmentSet::new);
        fetched.gaps.partial |= fetched.forged + fetched.lapsed > 0;
        Some(fetched)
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

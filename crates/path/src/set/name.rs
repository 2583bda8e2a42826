//! Which set is meant, and how much of it.

use std::time::Duration;

use tessa_proto::tessa::lookup::{Kind, Question};
use tessa_wire::{IfId, Isd, IsdAs};

use crate::combine::{Quota, pick_cores, pick_downs};
use crate::{Approaches, Segment, SegmentId, Verified};

/// The most segments in an answer that is not a whole set.
pub(super) const MAX_SEGMENTS: usize = 64;

/// The sizes of answers. The usual three make 32 paths, and hold the fastest path to within 2 ms for
/// over 99% of pairs (`journal/bounded-answers.md`). Segments from one core must make 20 paths alone,
/// also under a policy that forbids half of them.
const CORE_SEGMENTS: usize = MAX_SEGMENTS;
const ORIGIN_SEGMENTS: usize = 48;
const DOWN_SEGMENTS: usize = 8;

/// The size of an answer to a question that names what to avoid.
const DETOUR_SEGMENTS: usize = 8;

/// Names a set, as seen from the member that is asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SetName {
    /// Which segments.
    pub kind: SetKind,
    /// How many of them.
    pub breadth: Breadth,
    /// Only those on the member's own shelves, not those that it could fetch.
    pub local: bool,
}

/// The kinds of set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum SetKind {
    /// From the member's cores to the member.
    Up,
    /// From the cores of this domain to the cores of the member's domain.
    Core(Isd),
    /// From this one core to the cores of the member's domain.
    Origin(IsdAs),
    /// From its cores to this network.
    Down(IsdAs),
}

/// How much of a set is returned. What is returned shares as few links as it can.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Breadth {
    /// The fastest segments and their spares, for when everybody needs new ones at once.
    Few,
    /// Enough for 20 to 50 paths, as a rule.
    Usual,
    /// Everything that fits an answer.
    All,
}

/// A question that names no set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadQuestion {
    /// The kind is not up, core or down.
    #[error("the kind of set is unknown")]
    Kind,
    /// A down set needs one network, and a core set one domain or core.
    #[error("{0} is not a destination")]
    Wildcard(IsdAs),
    /// It names too many interfaces to avoid, or one that cannot exist.
    #[error("at most {} interfaces can be avoided, each from 1 to 65535", super::MAX_AVOIDED)]
    Avoid,
}

impl SetName {
    /// The asker's own up segments. They are never cut down.
    pub const UP: SetName = SetName { kind: SetKind::Up, breadth: Breadth::All, local: true };

    /// The set that a question asks for.
    pub fn of(question: &Question) -> Result<SetName, BadQuestion> {
        let network = IsdAs(question.network);
        let kind = match question.kind() {
            Kind::Unspecified => return Err(BadQuestion::Kind),
            Kind::Up => return Ok(SetName::UP),
            Kind::Core if !network.is_wildcard() => SetKind::Origin(network),
            Kind::Core if network.isd() != 0 => SetKind::Core(network.isd()),
            Kind::Down if !network.is_wildcard() => SetKind::Down(network),
            Kind::Core | Kind::Down => return Err(BadQuestion::Wildcard(network)),
        };
        let breadth = match question.breadth {
            0 => Breadth::Few,
            1 => Breadth::Usual,
            _ => Breadth::All,
        };
        Ok(SetName { kind, breadth, local: question.local })
    }

    /// Asks for this set, on behalf of somebody who holds the set with digest `held` and cannot wait.
    pub fn question(self, id: u64, held: u64, max_age: Duration) -> Question {
        let (kind, network) = match self.kind {
            SetKind::Up => (Kind::Up, IsdAs(0)),
            SetKind::Core(isd) => (Kind::Core, IsdAs::new(isd, 0)),
            SetKind::Origin(core) => (Kind::Core, core),
            SetKind::Down(network) => (Kind::Down, network),
        };
        Question {
            id,
            kind: kind.into(),
            network: network.0,
            breadth: self.breadth as u32,
            local: self.local,
            held,
            max_age_ms: u32::try_from(max_age.as_millis()).unwrap_or(u32::MAX),
            ..Question::default()
        }
    }

    /// Whether `segment` belongs to this set, when `asker` asks for it.
    pub fn admits(self, asker: IsdAs, segment: &Segment) -> bool {
        let (first, last) = (segment.first(), segment.last());
        let ends_fit = match self.kind {
            SetKind::Up => last == asker && first.isd() == asker.isd(),
            SetKind::Core(isd) => first.isd() == isd && last.isd() == asker.isd(),
            SetKind::Origin(core) => first == core && last.isd() == asker.isd(),
            SetKind::Down(network) => last == network && first.isd() == network.isd(),
        };
        ends_fit && !segment.is_beacon()
    }

    /// Cuts the whole set down to this name's breadth, for a member with these `approaches`. With
    /// interfaces to `avoid`, to a few segments that cross none.
    pub fn select(
        self,
        whole: &[Verified<Segment>],
        approaches: &Approaches,
        avoid: &[(IsdAs, IfId)],
    ) -> Vec<Verified<Segment>> {
        self.select_keeping(&[], whole, approaches, avoid)
    }

    /// The same, but `incumbents` give way only to the fastest segments and their spares. Each pick depends on
    /// those before it, so the loss of a few would otherwise change most.
    pub fn select_keeping(
        self,
        incumbents: &[SegmentId],
        whole: &[Verified<Segment>],
        approaches: &Approaches,
        avoid: &[(IsdAs, IfId)],
    ) -> Vec<Verified<Segment>> {
        let is_clear = |segment: &&Verified<Segment>| !segment.crosses(avoid);
        let clear = Vec::from_iter(whole.iter().filter(is_clear).cloned());
        let limit = self.limit(!avoid.is_empty());
        let quota = Quota { limit, only_spares: self.breadth == Breadth::Few, incumbents };
        match self.kind {
            _ if clear.len() <= limit && !quota.only_spares => clear,
            SetKind::Core(_) | SetKind::Origin(_) => pick_cores(&clear, approaches, quota),
            SetKind::Up | SetKind::Down(_) => pick_downs(&clear, quota),
        }
    }

    /// The most segments in an answer.
    fn limit(self, avoids: bool) -> usize {
        match self.kind {
            _ if avoids => DETOUR_SEGMENTS,
            _ if self.breadth == Breadth::All => usize::MAX,
            SetKind::Core(_) => CORE_SEGMENTS,
            SetKind::Origin(_) => ORIGIN_SEGMENTS,
            SetKind::Up | SetKind::Down(_) => DOWN_SEGMENTS,
        }
    }
}

impl Segment {
    /// Whether it enters or leaves a network by one of these interfaces.
    pub fn crosses(&self, interfaces: &[(IsdAs, IfId)]) -> bool {
        let ends =
            self.hops().iter().flat_map(|hop| [hop.ingress, hop.egress].map(|id| (hop.isd_as, id)));
        ends.filter(|&(_, id)| id != 0).any(|end| interfaces.contains(&end))
    }
}

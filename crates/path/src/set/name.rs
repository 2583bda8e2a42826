//! Which set is meant, and how much of it.

use std::collections::BTreeMap;
use std::time::Duration;

use tessa_proto::tessa::lookup::{Kind, Question};
use tessa_wire::{Isd, IsdAs};

use crate::combine::with_every_way_in;
use crate::{Segment, Verified, diverse_subset, fewest_apart};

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

/// The three kinds of set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum SetKind {
    /// From the member's cores to the member.
    Up,
    /// From the cores of this domain to the cores of the member's domain.
    Core(Isd),
    /// From its cores to this network.
    Down(IsdAs),
}

/// How much of a set is returned. What is returned shares as few links as it can.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Breadth {
    /// Enough to send and to fail over, for when everybody needs new segments at once.
    Few,
    /// Enough for 20 to 50 paths, as a rule.
    Usual,
    /// For ends with few parents, strict policies, and after failures.
    Wide,
    /// Everything that fits an answer.
    All,
}

/// A question that names no set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadQuestion {
    /// The kind is not up, core or down.
    #[error("the kind of set is unknown")]
    Kind,
    /// A down set needs one network, and a core set one domain.
    #[error("{0} is not a destination")]
    Wildcard(IsdAs),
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
            Kind::Core if network.isd() != 0 => SetKind::Core(network.isd()),
            Kind::Down if !network.is_wildcard() => SetKind::Down(network),
            Kind::Core | Kind::Down => return Err(BadQuestion::Wildcard(network)),
        };
        let breadth = match question.breadth {
            0 => Breadth::Few,
            1 => Breadth::Usual,
            2 => Breadth::Wide,
            _ => Breadth::All,
        };
        Ok(SetName { kind, breadth, local: question.local })
    }

    /// Asks for this set, on behalf of somebody who holds the set with digest `held`.
    pub fn question(self, id: u64, held: u64, max_age: Duration) -> Question {
        let (kind, network) = match self.kind {
            SetKind::Up => (Kind::Up, IsdAs(0)),
            SetKind::Core(isd) => (Kind::Core, IsdAs::new(isd, 0)),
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
        }
    }

    /// Whether `segment` belongs to this set, when `asker` asks for it.
    pub fn admits(self, asker: IsdAs, segment: &Segment) -> bool {
        let (first, last) = (segment.first(), segment.last());
        let ends_fit = match self.kind {
            SetKind::Up => last == asker && first.isd() == asker.isd(),
            SetKind::Core(isd) => first.isd() == isd && last.isd() == asker.isd(),
            SetKind::Down(network) => last == network && first.isd() == network.isd(),
        };
        ends_fit && !segment.is_beacon()
    }

    /// Cuts the whole set down to this name's breadth.
    pub fn select(self, whole: &[Verified<Segment>]) -> Vec<Verified<Segment>> {
        let is_core = matches!(self.kind, SetKind::Core(_));
        let pick = |segments: &[_]| match self.breadth {
            Breadth::Few => fewest_apart(segments),
            Breadth::Usual if is_core => diverse_subset(segments, 3),
            Breadth::Usual => with_every_way_in(segments, 8),
            Breadth::Wide if is_core => diverse_subset(segments, 10),
            Breadth::Wide => with_every_way_in(segments, 24),
            Breadth::All => segments.to_vec(),
        };
        if !is_core || self.breadth == Breadth::All {
            return pick(whole);
        }
        let mut pairs = BTreeMap::<_, Vec<_>>::new();
        for segment in whole {
            pairs.entry((segment.first(), segment.last())).or_default().push(segment.clone());
        }
        pairs.values().flat_map(|segments| pick(segments)).collect()
    }
}

impl Breadth {
    /// The next greater one, or [`Breadth::All`].
    pub fn wider(self) -> Breadth {
        match self {
            Breadth::Few => Breadth::Usual,
            Breadth::Usual => Breadth::Wide,
            Breadth::Wide | Breadth::All => Breadth::All,
        }
    }
}

//! Times in the future that a log has had to forget.
//!
//! A sender's wrong clock gives a key such a time. A horizon that rose to it would cover all of that member's keys
//! until then. So only its minute counts as forgotten.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tessa_endpoint::IsdAs;

use super::entry::{Horizons, raise};

const MINUTE_MS: u64 = 60_000;
/// The most of one member, which take 8 KB of the head. Further ones raise its horizon.
const MAX_MINUTES: usize = 256;

/// By member, in minutes since 1970.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Ahead(BTreeSet<(IsdAs, u64)>);

impl Ahead {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn covers(&self, member: IsdAs, millis: u64) -> bool {
        self.0.contains(&(member, millis / MINUTE_MS))
    }

    pub fn add(&mut self, member: IsdAs, millis: u64, horizons: &mut Horizons) {
        if self.covers(member, millis) || self.0.range(all_of(member)).count() < MAX_MINUTES {
            self.0.insert((member, millis / MINUTE_MS));
        } else {
            raise(horizons, Some(member), millis);
        }
    }

    /// Drops those that the `horizons` have passed.
    pub fn trim(&mut self, horizons: &Horizons) {
        self.0.retain(|&(member, minute)| {
            horizons.get(&Some(member)).is_none_or(|it| it / MINUTE_MS <= minute)
        });
    }
}

fn all_of(member: IsdAs) -> RangeInclusive<(IsdAs, u64)> {
    (member, 0)..=(member, u64::MAX)
}

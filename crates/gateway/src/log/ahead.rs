//! Times in the future that release 0.4 has forgotten, to make room. Nothing is added to them any more.
//!
//! A sender's wrong clock gives a key such a time. A horizon that rose to it would cover all of that member's keys
//! until then. So only its minute counts as forgotten.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tessa_endpoint::IsdAs;

use super::entry::Horizons;

const MINUTE_MS: u64 = 60_000;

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

    /// Drops those that the `horizons` have passed.
    pub fn trim(&mut self, horizons: &Horizons) {
        self.0.retain(|&(member, minute)| {
            horizons.get(&Some(member)).is_none_or(|it| it / MINUTE_MS <= minute)
        });
    }
}

//! The map: every member's signed list of its links.
//!
//! Members keep only their best segments, and choose them without any sender's policy. A host whose
//! policy allows none of those searches the map, and asks the members on a way to sign it.

mod list;
mod search;
#[cfg(test)]
mod tests;
mod way;

use std::collections::BTreeMap;
use std::time::Duration;

use tessa_clock::Wall;
use tessa_trust::TrustStore;
use tessa_wire::IsdAs;

pub use self::list::{LinkList, ListedLink, RELATIONS};
pub use self::search::{Finding, LinkPlan, PartsOf, Prospect, Search, Surveyor};
pub use self::way::{Stage, Way, WayRequest};
use crate::{Rejected, Verified, Verifier};

/// Whoever follows the map says so again this often: about as often as members compare all else.
pub const FOLLOW_GAP: Duration = Duration::from_secs(20);
/// It is dropped once it has failed to, twice.
pub const FOLLOWED_FOR: Duration = Duration::from_secs(45);
/// The most lists in one message: under 2 ms of checking.
pub const LISTS_PER_MESSAGE: usize = 32;

/// The latest known list of each member.
#[derive(Default)]
pub struct LinkMap(BTreeMap<IsdAs, Verified<LinkList>>);

impl LinkMap {
    /// Keeps `list` if it is its member's latest, and says whether it did. No other is checked.
    pub fn insert(
        &mut self,
        list: LinkList,
        verifier: &mut Verifier,
        trust: &TrustStore,
        now: Wall,
    ) -> Result<bool, Rejected> {
        let held = self.get(list.isd_as()).filter(|it| it.signed_at() >= list.signed_at());
        if held.is_some_and(|it| it.still_trusted(trust, now).is_ok()) {
            return Ok(false);
        }
        self.0.insert(list.isd_as(), verifier.verify(trust, list, now)?);
        Ok(true)
    }

    /// A member's list.
    pub fn get(&self, member: IsdAs) -> Option<&Verified<LinkList>> {
        self.0.get(&member)
    }

    /// Drops the lists that have expired or lost their trust, and says whether there were any.
    pub fn review(&mut self, trust: &TrustStore, now: Wall) -> bool {
        self.0.extract_if(.., |_, list| list.still_trusted(trust, now).is_err()).count() > 0
    }
}

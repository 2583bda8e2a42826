//! Telling from an offer whether it rests on a superseded key.
//!
//! Such offers stay until they are replaced, so that no choice changes. But they would not be
//! honoured, and must not be asked for. A case that is missed only costs a want.

use tessa_path::Segment;
use tessa_wire::IsdAs;

use super::route::Step;
use crate::context::Cx;

/// One byte of the key ID of each of a beacon's first entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct KeyTags(pub [u8; 8]);

impl KeyTags {
    pub fn of(segment: &Segment) -> KeyTags {
        KeyTags(std::array::from_fn(|hop| tag(segment.key_id(hop))))
    }
}

/// The tags of the keys that members have moved on from, unless a present key has the same. Sorted.
#[derive(Default)]
pub(super) struct OldKeys(Vec<(IsdAs, u8)>);

impl OldKeys {
    /// Only the speaker hears offers, so a standby is spared the work.
    pub fn of(cx: &Cx) -> OldKeys {
        if !cx.speaker {
            return OldKeys::default();
        }
        let (mut old, trust) = (Vec::new(), &cx.trust);
        for member in trust.warned_of(0).flat_map(|isd| trust.members(isd)) {
            let keys = trust.chains(member).iter().map(|chain| chain.key_id());
            let (superseded, present): (Vec<_>, Vec<_>) =
                keys.partition(|key| trust.is_superseded(member, key, cx.now.wall));
            let is_telling = |old: &u8| present.iter().all(|key| tag(key) != *old);
            old.extend(superseded.into_iter().map(tag).filter(is_telling).map(|it| (member, it)));
        }
        old.sort_unstable();
        OldKeys(old)
    }

    /// Whether a beacon with these steps and tags has an entry under one of them.
    pub fn are_among(&self, steps: &[Step], tags: KeyTags) -> bool {
        let (Some(&first), Some(&last)) = (self.0.first(), self.0.last()) else { return false };
        let mut keys = steps.iter().zip(tags.0).map(|(step, tag)| (step.isd_as, tag));
        keys.any(|key| (first..=last).contains(&key) && self.0.binary_search(&key).is_ok())
    }
}

fn tag(key_id: &[u8]) -> u8 {
    key_id.first().copied().unwrap_or(0)
}

//! A path segment, read from SCION's `PathSegment` protobuf.

use aws_lc_rs::digest::{SHA256, digest};

use super::protobuf::Message;
use crate::graph::{End, Name};
use crate::history::{KeyTag, Nanos, SECOND, key_tag};

/// A segment whose signatures have not been looked at.
pub struct Segment<'a> {
    pub(super) info: &'a [u8],
    pub(super) created: Nanos,
    pub(super) entries: Vec<Entry<'a>>,
}

/// What one network added.
pub(super) struct Entry<'a> {
    pub signed: &'a [u8],
    pub signature: &'a [u8],
    pub algorithm: u64,
    pub signer: Name,
    pub key_id: &'a [u8],
    pub network: Name,
    pub next: Name,
    pub expiry: Nanos,
    ingress: u16,
    egress: u16,
    peers: Vec<u16>,
}

/// The unit of a hop's lifetime: 1/256 of a day.
const LIFETIME_UNIT: Nanos = 86_400 * SECOND / 256;

impl<'a> Segment<'a> {
    /// `None` if the bytes are no segment.
    pub fn parse(bytes: &'a [u8]) -> Option<Segment<'a>> {
        let message = Message::parse(bytes)?;
        let created = Nanos::from(u32::try_from(message.message(1)?.number(1)).ok()?) * SECOND;
        let entries = message.all(2).map(|entry| Entry::parse(entry, created));
        let entries = entries.collect::<Option<Vec<_>>>().filter(|entries| !entries.is_empty())?;
        Some(Segment { info: message.bytes(1), created, entries })
    }

    /// The first 16 bytes of SCION's segment id, in hex.
    pub fn id(&self) -> String {
        let mut hops = Vec::new();
        for entry in &self.entries {
            hops.extend(entry.network.0.to_be_bytes());
            hops.extend([entry.ingress, entry.egress].map(u16::to_be_bytes).as_flattened());
        }
        hex::encode(&digest(&SHA256, &hops).as_ref()[..16])
    }

    /// When its first hop expires.
    pub fn expiry(&self) -> Nanos {
        self.entries.iter().map(|entry| entry.expiry).min().unwrap_or(0)
    }

    /// The interfaces by which it leaves its networks, from its origin on.
    pub fn exits(&self) -> impl Iterator<Item = End> + '_ {
        self.entries.iter().filter(|e| e.egress != 0).map(|e| End(e.network, e.egress))
    }

    /// The keys that have signed it.
    pub fn keys(&self) -> impl Iterator<Item = KeyTag> + '_ {
        self.entries.iter().map(|entry| key_tag(entry.key_id))
    }

    /// The peering interfaces that it lists.
    pub fn peerings(&self) -> impl Iterator<Item = End> + '_ {
        self.entries.iter().flat_map(|e| e.peers.iter().map(|id| End(e.network, *id)))
    }
}

impl<'a> Entry<'a> {
    fn parse(bytes: &'a [u8], created: Nanos) -> Option<Entry<'a>> {
        let signed = Message::parse(bytes)?.message(1)?;
        let content = signed.message(1)?;
        let (header, body) = (content.message(1)?, content.message(2)?);
        let (key, hop) = (header.message(2)?, body.message(3)?.message(1)?);
        let peer = |peer| u16::try_from(Message::parse(peer)?.message(4)?.number(1)).ok();
        Some(Entry {
            signed: signed.bytes(1),
            signature: signed.bytes(2),
            algorithm: header.number(1),
            signer: Name(key.number(1)),
            key_id: key.bytes(2),
            network: Name(body.number(1)),
            next: Name(body.number(2)),
            expiry: created + (Nanos::from(u8::try_from(hop.number(3)).ok()?) + 1) * LIFETIME_UNIT,
            ingress: hop.number(1).try_into().ok()?,
            egress: hop.number(2).try_into().ok()?,
            peers: body.all(4).map(peer).collect::<Option<_>>()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::signed::Trust;

    proptest! {
        #[test]
        fn noise_is_neither_a_valid_segment_nor_trust_material(bytes in vec(0..50u8, 0..60)) {
            let mut trust = Trust::default();
            prop_assert!(!trust.add_trc(&bytes, |_| 0) && !trust.add_chain(&bytes));
            prop_assert!(Segment::parse(&bytes).is_none_or(|segment| trust.verify(&segment, 0).is_err()));
        }
    }
}

//! What is stored, how it is named, and how it is verified when it comes back as bytes.

use bytes::Bytes;
use tessa_clock::Wall;
use tessa_path::{LinkState, Segment, SegmentId, Verified, Verifier, Withdrawal};
use tessa_trust::{Material, TrustStore};
use tessa_wire::IsdAs;

use crate::Mark;

/// One thing in the store. Cheap to clone.
#[derive(Clone, Debug)]
pub enum Record {
    /// A TRC, chain or ban. The store keeps whatever the [`TrustStore`] has accepted.
    Trust(Material),
    /// A member's links that are down.
    LinkState(Verified<LinkState>),
    /// Removes segments from every shelf, and keeps them out.
    Withdrawal(Verified<Withdrawal>),
    /// A segment. A newer one with the same interfaces replaces it.
    Segment(Shelf, Verified<Segment>),
    /// How far a gateway's log has come.
    Mark(Mark),
}

/// The role in which a segment is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Shelf {
    /// A core's own beacons, and segments that lead past cores that do not answer.
    Beacon,
    /// From a core to this member.
    Up,
    /// From another core to this one.
    Core,
    /// From this core to a member that registered it.
    Down,
}

/// What verifying takes. The replica lends it to the store.
pub struct Checks<'a> {
    /// Gains the trust material that siblings and the disk bring.
    pub trust: &'a mut TrustStore,
    /// Checks signatures.
    pub verifier: &'a mut Verifier,
}

/// In the order in which records can be verified and applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    Trust,
    LinkState,
    Withdrawal,
    Segment(Shelf),
    Mark,
}

/// A kind's place here is its code on disk and between siblings.
const KINDS: [Kind; 8] = [
    Kind::Trust,
    Kind::LinkState,
    Kind::Withdrawal,
    Kind::Segment(Shelf::Beacon),
    Kind::Segment(Shelf::Up),
    Kind::Segment(Shelf::Core),
    Kind::Segment(Shelf::Down),
    Kind::Mark,
];

/// The store holds one record per key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key {
    pub kind: Kind,
    /// The last signer. For trust material, its place in the order in which it verifies. Zero for a mark.
    pub owner: IsdAs,
    pub id: [u8; 16],
}

/// A record without its body. Of two with one key, the greater rank wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Head {
    pub key: Key,
    pub rank: [u8; 20],
}

impl Record {
    /// The segment, if it is one.
    pub fn segment(&self) -> Option<&Verified<Segment>> {
        match self {
            Record::Segment(_, segment) => Some(segment),
            _ => None,
        }
    }

    pub(crate) fn head(&self) -> Head {
        let (kind, owner, id, rank) = match self {
            Record::Trust(piece) => (Kind::Trust, IsdAs(piece.rank()), piece.id().0, [0; 20]),
            Record::LinkState(state) => (Kind::LinkState, state.isd_as(), [0; 16], state.rank()),
            Record::Withdrawal(withdrawal) => {
                (Kind::Withdrawal, withdrawal.by(), withdrawal.id(), [0; 20])
            }
            Record::Segment(shelf, segment) => (
                Kind::Segment(*shelf),
                segment.last(),
                segment.id().0,
                segment.version().to_bytes(),
            ),
            Record::Mark(mark) => return Head { key: Key::mark(mark.id()), rank: mark.rank() },
        };
        Head { key: Key { kind, owner, id }, rank }
    }

    pub(crate) fn body(&self) -> Bytes {
        match self {
            Record::Trust(piece) => piece.encode(),
            Record::LinkState(state) => state.bytes().clone(),
            Record::Withdrawal(withdrawal) => withdrawal.bytes().clone(),
            Record::Segment(_, segment) => segment.bytes().clone(),
            Record::Mark(mark) => mark.bytes().clone(),
        }
    }

    /// About the length of its body.
    pub(crate) fn size(&self) -> usize {
        match self {
            Record::Trust(Material::Chain(it)) => it.member().raw().len() + it.ca().raw().len(),
            _ => self.body().len(),
        }
    }

    /// One that was made by a fast clock would outrank all that are made by the right one.
    pub(crate) fn is_dated_ahead(&self, now: Wall) -> bool {
        self.segment().is_some_and(|it| it.is_dated_ahead(now))
    }

    pub(crate) fn expiry(&self) -> Wall {
        match self {
            Record::Trust(_) | Record::LinkState(_) => Wall::NEVER,
            Record::Withdrawal(withdrawal) => withdrawal.expiry(),
            Record::Segment(_, segment) => segment.expiry(),
            Record::Mark(mark) => mark.date() + Mark::LIFE,
        }
    }
}

impl Checks<'_> {
    /// Verifies anything but a segment; those go in batches.
    pub(crate) fn verify(&mut self, kind: Kind, body: &[u8], now: Wall) -> Option<Record> {
        let Checks { trust, verifier } = self;
        match kind {
            Kind::Trust => {
                let piece = Material::decode_beside(body, trust).ok()?;
                trust.add(piece.clone(), now).ok()?;
                // The trust store's copy shares its CA certificate with other chains.
                trust.select([piece.id()]).pop().cloned().map(Record::Trust)
            }
            Kind::LinkState => verifier
                .verify(trust, LinkState::decode(body).ok()?, now)
                .ok()
                .map(Record::LinkState),
            Kind::Withdrawal => verifier
                .verify(trust, Withdrawal::decode(body).ok()?, now)
                .ok()
                .map(Record::Withdrawal),
            Kind::Mark => Mark::verify(body).map(Record::Mark),
            Kind::Segment(_) => None,
        }
    }

    /// Takes back a record that this replica verified and sealed, without checking its signatures.
    pub(crate) fn restore(&mut self, kind: Kind, body: &[u8], now: Wall) -> Option<Record> {
        let trust = &mut *self.trust;
        Some(match kind {
            Kind::Trust => {
                let Material::Chain(chain) = Material::decode_beside(body, trust).ok()? else {
                    return self.verify(kind, body, now);
                };
                let id = chain.id();
                trust.restore_chain(chain, now).ok()?;
                Record::Trust(trust.select([id]).pop()?.clone())
            }
            Kind::LinkState => Record::LinkState(
                Verifier::restore(trust, LinkState::decode(body).ok()?, now).ok()?,
            ),
            Kind::Withdrawal => Record::Withdrawal(
                Verifier::restore(trust, Withdrawal::decode(body).ok()?, now).ok()?,
            ),
            Kind::Mark => return self.verify(kind, body, now),
            Kind::Segment(shelf) => Record::Segment(
                shelf,
                Verifier::restore(trust, Segment::decode(body).ok()?, now).ok()?,
            ),
        })
    }
}

impl Key {
    pub fn segment(shelf: Shelf, last: IsdAs, id: SegmentId) -> Key {
        Key { kind: Kind::Segment(shelf), owner: last, id: id.0 }
    }

    pub fn mark(id: [u8; 16]) -> Key {
        Key { kind: Kind::Mark, owner: IsdAs(0), id }
    }
}

impl Head {
    const BYTES: usize = 45;

    pub fn pack(heads: impl IntoIterator<Item = Head>) -> Bytes {
        let mut bytes = Vec::new();
        for Head { key, rank } in heads {
            bytes.push(KINDS.partition_point(|&kind| kind < key.kind) as u8);
            bytes.extend(key.owner.0.to_be_bytes());
            bytes.extend(key.id);
            bytes.extend(rank);
        }
        bytes.into()
    }

    /// Heads of kinds that this release does not know are left out.
    pub fn unpack(bytes: &[u8]) -> Option<Vec<Head>> {
        let (heads, []) = bytes.as_chunks::<{ Head::BYTES }>() else { return None };
        Some(heads.iter().filter_map(|head| Head::from_bytes(head)).collect())
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Head> {
        let (&kind, rest) = bytes.split_first()?;
        let (&owner, rest) = rest.split_first_chunk()?;
        let (&id, rank) = rest.split_first_chunk()?;
        let key = Key {
            kind: *KINDS.get(usize::from(kind))?,
            owner: IsdAs(u64::from_be_bytes(owner)),
            id,
        };
        Some(Head { key, rank: rank.try_into().ok()? })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn heads_read_back_and_sort_as_their_bytes(kinds in [0..8u8, 0..8u8], rest: [[u8; 22]; 4]) {
            let bytes = [0, 1].map(|i| [&[kinds[i]][..], &rest[2 * i], &rest[2 * i + 1]].concat());
            let heads = Head::unpack(&bytes.concat()).unwrap();
            prop_assert_eq!(Head::pack(heads.iter().copied()), bytes.concat());
            prop_assert_eq!(heads[0].cmp(&heads[1]), bytes[0].cmp(&bytes[1]));
        }

        #[test]
        fn a_ragged_list_is_refused(bytes: Vec<u8>) {
            prop_assert_eq!(Head::unpack(&bytes).is_some(), bytes.len() % Head::BYTES == 0);
        }
    }
}

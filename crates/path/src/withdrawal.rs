//! A member's signed word that it no longer wants some of its segments kept.

use std::sync::Arc;

use aws_lc_rs::digest::{Context, SHA256};
use bytes::Bytes;
use tessa_clock::Wall;
use tessa_proto::tessa::path::WithdrawalBody;
use tessa_trust::Signer;
use tessa_wire::IsdAs;

use crate::segment::truncated;
use crate::statement::Statement;
use crate::{Malformed, Segment, SegmentId, Version};

const KIND: &[u8] = b"tessa withdrawal 1";
const ITEM_BYTES: usize = 36;

/// Removes the listed segments of its signer, up to the listed versions. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Withdrawal(Arc<Inner>);

#[derive(Debug, PartialEq, Eq)]
struct Inner {
    statement: Statement,
    id: [u8; 16],
    expiry: Wall,
    items: Box<[(SegmentId, Version)]>,
    is_void: bool,
}

impl Withdrawal {
    /// The most segments in one withdrawal.
    pub const MAX_ITEMS: usize = 1024;

    /// Withdraws `segments`, in as many records as that takes.
    pub fn sign(signer: &Signer, segments: &[Segment], now: Wall) -> Vec<Withdrawal> {
        Withdrawal::sign_as(false, signer, segments, now)
    }

    /// The same, saying whether they [are void](Withdrawal::is_void).
    pub fn sign_as(
        void: bool,
        signer: &Signer,
        segments: &[Segment],
        now: Wall,
    ) -> Vec<Withdrawal> {
        let expiry = segments.iter().map(Segment::expiry).max().unwrap_or(now);
        let items: Vec<_> = segments.iter().map(|s| (s.id(), s.version())).collect();
        Withdrawal::sign_all(void, signer, &items, expiry, now)
    }

    /// Withdraws segments that are known only by name, and all expire by `expiry`.
    pub fn sign_items(
        signer: &Signer,
        items: &[(SegmentId, Version)],
        expiry: Wall,
        now: Wall,
    ) -> Vec<Withdrawal> {
        Withdrawal::sign_all(false, signer, items, expiry, now)
    }

    fn sign_all(
        void: bool,
        signer: &Signer,
        items: &[(SegmentId, Version)],
        expiry: Wall,
        now: Wall,
    ) -> Vec<Withdrawal> {
        let sign = |items: &[(SegmentId, Version)]| {
            let encode =
                |(id, version): &(SegmentId, Version)| [&id.0[..], &version.to_bytes()].concat();
            let mut items: Vec<_> = items.iter().map(encode).collect();
            items.sort_unstable();
            let body =
                WithdrawalBody { expiry: expiry.as_secs() + 1, items: items.concat().into(), void };
            Withdrawal::decode(&Statement::sign(signer, KIND, &body, now))
                .expect("the items are sorted and few enough")
        };
        items.chunks(Self::MAX_ITEMS).map(sign).collect()
    }

    /// Reads a withdrawal without checking its signature.
    pub fn decode(bytes: &[u8]) -> Result<Withdrawal, Malformed> {
        let (statement, body) = Statement::decode::<WithdrawalBody>(KIND, bytes)?;
        let (items, []) = body.items.as_chunks::<ITEM_BYTES>() else {
            return Err(Malformed::Encoding);
        };
        if items.len() > Self::MAX_ITEMS {
            return Err(Malformed::TooLarge);
        }
        if !items.is_sorted() {
            return Err(Malformed::OutOfRange);
        }
        let read = |item: &[u8; ITEM_BYTES]| {
            Some((SegmentId(*item.first_chunk()?), Version::from_bytes(*item.last_chunk()?)))
        };
        let items = items.iter().filter_map(read).collect();
        let mut hash = Context::new(&SHA256);
        hash.update(&statement.signed.message.header_and_body);
        let (id, expiry) = (truncated(hash), Wall::from_secs(body.expiry));
        Ok(Withdrawal(Arc::new(Inner { statement, id, expiry, items, is_void: body.void })))
    }

    /// The encoded `SignedMessage`.
    pub fn bytes(&self) -> &Bytes {
        &self.0.statement.raw
    }

    /// A hash of what was signed.
    pub fn id(&self) -> [u8; 16] {
        self.0.id
    }

    /// The member that signed it.
    pub fn by(&self) -> IsdAs {
        self.0.statement.signed.isd_as
    }

    /// Until when it must be kept, lest a replica that missed it bring the segments back.
    pub fn expiry(&self) -> Wall {
        self.0.expiry
    }

    /// The segments, each with the newest version that is withdrawn, in ascending order.
    pub fn items(&self) -> &[(SegmentId, Version)] {
        &self.0.items
    }

    /// Whether the segments carry nothing any more, so that those which extend them must go too.
    pub fn is_void(&self) -> bool {
        self.0.is_void
    }

    /// Whether it removes `segment`.
    pub fn covers(&self, segment: &Segment) -> bool {
        let at = self.items().partition_point(|&item| item < (segment.id(), segment.version()));
        segment.owner() == self.by()
            && self.items().get(at).is_some_and(|&(id, _)| id == segment.id())
    }

    pub(crate) fn statement(&self) -> &Statement {
        &self.0.statement
    }
}

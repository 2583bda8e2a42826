//! Remembering which signatures were good.

use std::collections::HashSet;
use std::mem;

use aws_lc_rs::digest::{Context, SHA256};
use foldhash::fast::RandomState;
use smallvec::SmallVec;
use tessa_clock::Wall;
use tessa_proto::proto::crypto::v1::SignedMessage;
use tessa_trust::{PublicKey, Signed, TrustStore};

use super::{Rejected, check_time, hop_key};
use crate::Segment;
use crate::segment::truncated;

/// A hash of everything that an entry signed, its signature, and the keys up to its own.
pub(super) type Fingerprint = [u8; 20];

/// Fingerprints in each of the two generations: 2.7 MB in all when both are full.
const GENERATION: usize = 57_000;

/// The most recently used fingerprints. Forgetting one only costs a second check.
#[derive(Default)]
pub(super) struct Memory {
    young: HashSet<Fingerprint, RandomState>,
    old: HashSet<Fingerprint, RandomState>,
    /// When the last segment of each generation expires, if that is known.
    young_until: Option<Wall>,
    old_until: Option<Wall>,
}

impl Memory {
    /// All fingerprints, the oldest generation first.
    pub fn all(&self) -> impl Iterator<Item = &Fingerprint> {
        self.old.iter().chain(&self.young)
    }

    /// Whether it holds the fingerprint, which it then keeps for longer.
    pub fn recalls(&mut self, fingerprint: &Fingerprint) -> bool {
        if self.young.contains(fingerprint) {
            return true;
        }
        let known = self.old.contains(fingerprint);
        if known {
            self.remember(*fingerprint);
        }
        known
    }

    pub fn remember(&mut self, fingerprint: Fingerprint) {
        if self.young.len() >= GENERATION {
            self.age();
        }
        self.young.insert(fingerprint);
    }

    /// A segment that lives until `expiry` was found good. Drops the old generation once all of its
    /// segments have expired, so that the size follows the segments in use and not the uptime.
    pub fn on_good(&mut self, expiry: Wall, now: Wall) {
        self.young_until = self.young_until.max(Some(expiry));
        if now >= *self.old_until.get_or_insert(expiry) {
            self.age();
        }
    }

    fn age(&mut self) {
        (self.old, self.old_until) = (mem::take(&mut self.young), self.young_until.take());
    }
}

/// The entries of an unexpired segment whose keys are all trusted.
pub(super) struct Prefixes<'t>(pub SmallVec<[Entry<'t>; 6]>);

/// One signature to check.
pub(super) struct Entry<'t> {
    pub fingerprint: Fingerprint,
    index: usize,
    pub key: &'t PublicKey,
}

impl<'t> Prefixes<'t> {
    pub fn of(segment: &Segment, trust: &'t TrustStore, now: Wall) -> Result<Self, Rejected> {
        check_time(segment, now)?;
        let mut hash = Context::new(&SHA256);
        absorb(&mut hash, segment.info());
        let entries = segment.hops().iter().enumerate().map(|(index, hop)| {
            let (key, signed) = (hop_key(segment, hop, trust, now)?, segment.signed(hop));
            for part in [signed.header_and_body, signed.signature, key.as_bytes()] {
                absorb(&mut hash, part);
            }
            Ok(Entry { fingerprint: truncated(hash.clone()), index, key })
        });
        entries.collect::<Result<_, _>>().map(Prefixes)
    }
}

impl Entry<'_> {
    pub fn check(&self, segment: &Segment) -> Result<(), Rejected> {
        let hop = &segment.hops()[self.index];
        let (parts, raw) = (segment.signed(hop), segment.bytes());
        let message = SignedMessage {
            header_and_body: raw.slice_ref(parts.header_and_body),
            signature: raw.slice_ref(parts.signature),
        };
        let associated = segment.associated_data(self.index);
        match Signed::parse(&message).map(|signed| signed.verify(self.key, &associated)) {
            Ok(Ok(())) => Ok(()),
            _ => Err(Rejected::Signature(hop.isd_as)),
        }
    }
}

/// With its length, so that moving bytes from one part to the next changes the hash.
fn absorb(hash: &mut Context, part: &[u8]) {
    hash.update(&(part.len() as u32).to_be_bytes());
    hash.update(part);
}

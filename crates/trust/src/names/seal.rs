//! A witness's signature under its domain's BICs, as they were at one moment.
//!
//! [Word](super::Words) is quick and cheap, but whoever relays it could make it up. So it counts only beside a recent
//! seal that fits the table. One witness is enough, since each of them could move any BIC anyway.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use tessa_clock::{MAX_SKEW, Mono, Now, Wall};
use tessa_proto::proto::crypto::v1::SignedMessage;
use tessa_proto::tessa::names::SealBody;
use tessa_wire::Isd;

use super::{Table, WORD_LIFE, WORD_RUNS_LOW, Witnesses, Words};
use crate::error::require;
use crate::{Hash, Signed, Signer, TrustError, TrustStore};

const CONTEXT: &[u8] = b"tessa names seal 1";
/// For how long after a move a liar can keep the former owner in use.
const LONGEST_LIE: Duration = Duration::from_secs(8);
/// How long a seal counts, from the moment that its signer's word speaks of.
const SEAL_LIFE: Duration = LONGEST_LIE.saturating_sub(MAX_SKEW);
/// A seal is replaced by one of another second, which costs each process one signature check a domain. That one is
/// asked for so long after the last has come.
const WANTED_AFTER: Duration = Duration::from_millis(500);

/// The newest verified seal of each domain.
#[derive(Default)]
pub struct Seals(BTreeMap<Isd, Seal>);

struct Seal {
    raw: Bytes,
    until: Mono,
    /// The moment that it speaks of, and when it came.
    as_of: Wall,
    came_at: Mono,
    vouches_from: Wall,
}

impl Seals {
    /// Whether a domain's seal is overdue, so that another source is needed.
    pub fn runs_low(&self, isd: Isd, now: Mono) -> bool {
        self.until(isd) < now + WORD_RUNS_LOW
    }

    /// Until when word on a domain is believed.
    pub fn until(&self, isd: Isd) -> Mono {
        self.0.get(&isd).map_or(Mono(0), |it| it.until)
    }

    /// A domain's seal says nothing of BICs that were last decided before this.
    pub fn vouches_from(&self, isd: Isd) -> Option<Wall> {
        self.0.get(&isd).map(|it| it.vouches_from)
    }

    /// Signs the signer's domain, if that is due. It must be a witness, and have the `words` at first hand.
    pub fn sign(
        &mut self,
        signer: &Signer,
        (words, vouches_from): (&Words, Wall),
        table: &Table,
        trust: &TrustStore,
        now: Now,
    ) {
        let isd = signer.isd_as().isd();
        let age = now.mono + WORD_LIFE - words.until(isd, trust, now.wall);
        let as_of = now.wall - age;
        if age < WORD_LIFE && self.is_news(isd, as_of, now) {
            let decided_by = table.last_decision(isd);
            let owners = digest(table, isd, decided_by, trust, now.wall);
            let body = SealBody { decided_by: decided_by.0, owners, vouches_from: vouches_from.0 };
            let signed = signer.sign(&body.encode_to_vec(), &[CONTEXT], as_of);
            self.0.insert(isd, Seal::new(&signed, &body, as_of, now));
        }
    }

    /// The domains whose seals are to be replaced: those with BICs first, and then the oldest.
    pub fn wanted(&self, table: &Table, trust: &TrustStore, now: Mono) -> Vec<Isd> {
        let is_due = |isd: &Isd| self.0.get(isd).is_none_or(|it| it.came_at + WANTED_AFTER <= now);
        let mut due = Vec::from_iter(trust.domains().filter(is_due));
        due.sort_by_key(|&isd| (!table.has_bics_of(isd), self.until(isd)));
        due
    }

    /// Those of the `wanted` domains that are worth having, in that order.
    pub fn tell(&self, wanted: &[u32], trust: &TrustStore, now: Mono) -> Vec<Bytes> {
        let wanted = wanted.iter().take(trust.domains().count());
        let held = wanted.filter_map(|&isd| self.0.get(&isd.try_into().ok()?));
        held.filter(|it| now < it.until).map(|it| it.raw.clone()).collect()
    }

    /// Keeps those that are newer, verify, and fit the table. One that fails may be ahead of its entries or its key.
    pub fn take(&mut self, told: &[Bytes], table: &Table, trust: &TrustStore, now: Now) {
        for raw in told.iter().take(trust.domains().count()) {
            _ = self.take_one(raw, table, trust, now);
        }
    }

    fn take_one(
        &mut self,
        raw: &[u8],
        table: &Table,
        trust: &TrustStore,
        now: Now,
    ) -> Result<(), TrustError> {
        let signed = Signed::parse(&SignedMessage::decode(raw).map_err(crate::FormatError::from)?)?;
        let isd = signed.isd_as.isd();
        if !self.is_news(isd, signed.timestamp, now) {
            return Ok(());
        }
        let is_witness = Witnesses::of(isd, trust, now.wall).all().contains(&signed.isd_as);
        require(is_witness, "its signer holds no root")?;
        require(signed.timestamp <= now.wall + MAX_SKEW, "it is dated ahead")?;
        let body = SealBody::decode(signed.body).map_err(crate::FormatError::from)?;
        let owners = digest(table, isd, Wall(body.decided_by), trust, now.wall);
        require(owners == body.owners, "it is of other owners than are known here")?;
        trust.verify(&signed.message, &[CONTEXT], now.wall)?;
        self.0.insert(isd, Seal::new(&signed.message, &body, signed.timestamp, now));
        Ok(())
    }

    fn is_news(&self, isd: Isd, as_of: Wall, now: Now) -> bool {
        self.until(isd).max(now.mono) < end_of(as_of, now)
            && self.0.get(&isd).is_none_or(|it| it.as_of.as_secs() != as_of.as_secs())
    }
}

impl Seal {
    fn new(signed: &SignedMessage, body: &SealBody, as_of: Wall, now: Now) -> Seal {
        let (raw, vouches_from) = (signed.encode_to_vec().into(), Wall(body.vouches_from));
        Seal { raw, until: end_of(as_of, now), as_of, came_at: now.mono, vouches_from }
    }
}

fn end_of(as_of: Wall, now: Now) -> Mono {
    now.mono + (as_of + SEAL_LIFE - now.wall)
}

/// Later changes are left out, so that a seal fits a table that they have reached before it.
fn digest(table: &Table, isd: Isd, decided_by: Wall, trust: &TrustStore, now: Wall) -> Bytes {
    let owners = table.owners_as_of(isd, decided_by, trust, now);
    let bytes = owners.flat_map(|(slot, it)| slot.to_bytes().into_iter().chain(it.0.to_be_bytes()));
    Bytes::copy_from_slice(Hash::Sha256.of([&Vec::from_iter(bytes)[..]]).as_ref())
}

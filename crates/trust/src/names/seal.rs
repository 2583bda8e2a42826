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

use super::{Table, Witnesses};
use crate::error::require;
use crate::{Hash, Signed, Signer, TrustError, TrustStore};

const CONTEXT: &[u8] = b"tessa names seal 1";
/// How long a seal counts. With the clocks' skew, that is for how long a liar can keep a former owner in use.
pub const SEAL_LIFE: Duration = Duration::from_secs(15);
/// At this age a seal is replaced. That costs each process one signature check a domain.
const REPLACED_AT: Duration = Duration::from_secs(6);
/// That leaves 6 s to dial a witness.
const OVERDUE_AT: Duration = Duration::from_secs(9);
/// A witness signs anew so much sooner that its seal is younger than that by any sound clock.
const SIGNED_AT: Duration = Duration::from_secs(3);

/// The newest verified seal of each domain.
#[derive(Default)]
pub struct Seals(BTreeMap<Isd, Seal>);

struct Seal {
    raw: Bytes,
    until: Mono,
    /// That of the table which it was found to fit.
    generation: u64,
}

impl Seals {
    /// Whether a domain's seal is overdue, so that another source is needed.
    pub fn runs_low(&self, isd: Isd, now: Mono) -> bool {
        self.0.get(&isd).is_none_or(|it| !it.is_younger_than(OVERDUE_AT, now))
    }

    /// Until when word on a domain is believed.
    pub fn until(&self, isd: Isd) -> Mono {
        self.0.get(&isd).map_or(Mono(0), |it| it.until)
    }

    /// Signs the signer's domain, if that is due. It must be a witness, and have a quorum's word at first hand.
    pub fn sign(&mut self, signer: &Signer, table: &Table, trust: &TrustStore, now: Now) {
        let isd = signer.isd_as().isd();
        if self.is_due(isd, SIGNED_AT, table, now.mono) {
            let decided_by = table.last_decision(isd);
            let owners = digest(table, isd, decided_by, trust, now.wall);
            let body = SealBody { decided_by: decided_by.0, owners }.encode_to_vec();
            let raw = signer.sign(&body, &[CONTEXT], now.wall).encode_to_vec().into();
            let (until, generation) = (now.mono + SEAL_LIFE, table.generation());
            self.0.insert(isd, Seal { raw, until, generation });
        }
    }

    /// The domains whose seals are to be replaced: those with BICs first, and then the oldest.
    pub fn wanted(&self, table: &Table, trust: &TrustStore, now: Mono) -> Vec<Isd> {
        let mut due =
            Vec::from_iter(trust.domains().filter(|&it| self.is_due(it, REPLACED_AT, table, now)));
        due.sort_by_key(|&isd| (!table.has_bics_of(isd), self.until(isd)));
        due
    }

    /// Those of the `wanted` domains that are worth having, in that order.
    pub fn tell(&self, wanted: &[u32], trust: &TrustStore, now: Mono) -> Vec<Bytes> {
        let wanted = wanted.iter().take(trust.domains().count());
        let held = wanted.filter_map(|&isd| self.0.get(&isd.try_into().ok()?));
        held.filter(|it| it.is_younger_than(REPLACED_AT, now)).map(|it| it.raw.clone()).collect()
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
        let until = now.mono + SEAL_LIFE.saturating_sub(now.wall - signed.timestamp);
        let seal = Seal {
            raw: signed.message.encode_to_vec().into(),
            until,
            generation: table.generation(),
        };
        let is_news = self.0.get(&isd).is_none_or(|it| it.raw != seal.raw && it.until < until);
        if !is_news || !self.is_due(isd, REPLACED_AT, table, now.mono) {
            return Ok(());
        }
        let is_witness = Witnesses::of(isd, trust, now.wall).all().contains(&signed.isd_as);
        require(is_witness, "its signer holds no root")?;
        require(signed.timestamp <= now.wall + MAX_SKEW, "it is dated ahead")?;
        let body = SealBody::decode(signed.body).map_err(crate::FormatError::from)?;
        let owners = digest(table, isd, Wall(body.decided_by), trust, now.wall);
        require(owners == body.owners, "it is of other owners than are known here")?;
        trust.verify(&signed.message, &[CONTEXT], now.wall)?;
        self.0.insert(isd, seal);
        Ok(())
    }

    fn is_due(&self, isd: Isd, age: Duration, table: &Table, now: Mono) -> bool {
        self.0.get(&isd).is_none_or(|it| {
            !it.is_younger_than(age, now) || table.has_bics_since(isd, it.generation)
        })
    }
}

impl Seal {
    fn is_younger_than(&self, age: Duration, now: Mono) -> bool {
        now + SEAL_LIFE < self.until + age
    }
}

/// Later changes are left out, so that a seal fits a table that they have reached before it.
fn digest(table: &Table, isd: Isd, decided_by: Wall, trust: &TrustStore, now: Wall) -> Bytes {
    let owners = table.owners_as_of(isd, decided_by, trust, now);
    let bytes = owners.flat_map(|(slot, it)| slot.to_bytes().into_iter().chain(it.0.to_be_bytes()));
    Bytes::copy_from_slice(Hash::Sha256.of([&Vec::from_iter(bytes)[..]]).as_ref())
}

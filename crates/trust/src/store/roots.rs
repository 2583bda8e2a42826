//! One domain's TRCs, what its roots have decided, and when each of its CAs is vouched for.

use std::collections::BTreeMap;

use tessa_clock::{MAX_SKEW, Wall};
use tessa_wire::{Isd, IsdAs};

use crate::{
    CHANGEOVER, Certificate, Decision, Kind, PublicKey, Roster, Trc, TrcId, TrustError, Validity,
};

/// A domain's unbroken line of TRCs, oldest first and never empty.
#[derive(Clone, Debug)]
pub struct Roots {
    trcs: Vec<Trc>,
    /// The TRCs from before a trust reset. They vouch for nothing, but name who signed a decision.
    pub former: Vec<Trc>,
    cas: Vec<Ca>,
    pub revoked: BTreeMap<PublicKey, Decision>,
    /// Its last word on each other domain.
    pub admitted: BTreeMap<Isd, Decision>,
}

/// A CA certificate whose signature is checked.
#[derive(Clone, Debug)]
pub struct Ca {
    pub cert: Certificate,
    /// Its latest roster.
    pub roster: Option<Roster>,
    root: Certificate,
    /// The TRCs that hold its root, oldest first, and when each is active.
    vouched: Vec<(TrcId, Validity)>,
    revoked_at: Wall,
}

impl Ca {
    /// The newest active TRC that vouches for it.
    pub fn vouching_trc(&self, now: Wall) -> Option<TrcId> {
        self.vouched.iter().rev().find(|(_, active)| active.contains(now)).map(|&(id, _)| id)
    }

    /// The last moment at which it is valid and a known TRC vouches for it.
    pub fn vouched_until(&self) -> Wall {
        let vouched = self.vouched.iter().map(|(_, active)| active.until).max();
        vouched.unwrap_or_default().min(self.cert.validity().until).min(self.revoked_at)
    }
}

impl Roots {
    pub fn new(anchor: Trc) -> Roots {
        Roots {
            trcs: vec![anchor],
            former: Vec::new(),
            cas: Vec::new(),
            revoked: BTreeMap::new(),
            admitted: BTreeMap::new(),
        }
    }

    /// Starts a new line from `anchor`, and keeps the decisions.
    pub fn reset(&mut self, anchor: Trc) {
        let ended = std::mem::replace(&mut self.trcs, vec![anchor]);
        self.cas.clear();
        self.remember(&ended);
    }

    /// Notes those of `trcs` that belong to an earlier base.
    pub fn remember<'a>(&mut self, trcs: impl IntoIterator<Item = &'a Trc>) {
        for trc in trcs {
            if trc.id().base < self.trcs[0].id().base && !self.former.contains(trc) {
                self.former.push(trc.clone());
            }
        }
    }

    /// Returns the revocation of the same key that this one replaces.
    pub fn revoke(&mut self, key: PublicKey, revocation: Decision) -> Option<Decision> {
        for ca in self.cas.iter_mut().filter(|ca| *ca.cert.key() == key) {
            ca.revoked_at = revocation.decided_at;
        }
        self.revoked.insert(key, revocation)
    }

    /// When the key's revocation was decided. It holds at once, whatever that clock said.
    pub fn revoked_at(&self, key: &PublicKey) -> Wall {
        self.revoked.get(key).map_or(Wall::NEVER, |revocation| revocation.decided_at)
    }

    pub fn trcs(&self) -> &[Trc] {
        &self.trcs
    }

    /// The newest TRC that has started, or else the oldest.
    pub fn latest(&self, now: Wall) -> &Trc {
        let started = self.periods().filter(|(_, active)| active.from <= now).last();
        started.map_or(&self.trcs[0], |(trc, _)| trc)
    }

    /// Appends a verified update.
    pub fn push(&mut self, update: Trc) {
        self.trcs.push(update);
        let mut cas = std::mem::take(&mut self.cas);
        cas.iter_mut().for_each(|ca| ca.vouched = self.holding(&ca.root));
        self.cas = cas;
    }

    /// Each TRC and when it is active: until its successor's grace ends or a third one starts.
    pub fn periods(&self) -> impl Iterator<Item = (&Trc, Validity)> {
        self.trcs.iter().enumerate().map(|(at, trc)| {
            let Validity { from, mut until } = trc.payload().validity;
            if let Some(next) = self.trcs.get(at + 1).map(Trc::payload) {
                until = until.min(next.replaces_at());
            }
            if let Some(third) = self.trcs.get(at + 2).map(Trc::payload) {
                until = until.min(third.validity.from + CHANGEOVER);
            }
            (trc, Validity { from: from - MAX_SKEW, until })
        })
    }

    /// The TRCs that hold `root`, and when each is active.
    pub fn holding(&self, root: &Certificate) -> Vec<(TrcId, Validity)> {
        self.periods()
            .filter(|(trc, _)| trc.payload().of_kind(Kind::Root).any(|own| own.stands_for(root)))
            .map(|(trc, active)| (trc.id(), active))
            .collect()
    }

    /// The CA with this certificate, if one of its chains or its roster is held.
    pub fn known_ca(&self, cert: &Certificate) -> Option<&Ca> {
        let shared = self.cas.iter().find(|ca| ca.cert.is_shared_with(cert));
        shared.or_else(|| self.cas.iter().find(|ca| ca.cert.signed() == cert.signed()))
    }

    /// Finds the root that signed a CA certificate, which came in the name of `member`.
    pub fn check_ca(&self, cert: &Certificate, member: IsdAs) -> Result<Ca, TrustError> {
        if self.revoked.contains_key(cert.key()) {
            return Err(TrustError::Revoked(member));
        }
        if let Some(known) = self.known_ca(cert) {
            return Ok(known.clone());
        }
        let mut roots = self.trcs.iter().rev().flat_map(|trc| trc.payload().of_kind(Kind::Root));
        let root = roots.find(|root| cert.names_as_issuer(root));
        let root = root.ok_or(TrustError::UnknownRoot(member))?;
        if !cert.is_issued_by(root) {
            return Err(TrustError::BadSignature(member));
        }
        Ok(Ca {
            cert: cert.clone(),
            roster: None,
            root: root.clone(),
            vouched: self.holding(root),
            revoked_at: Wall::NEVER,
        })
    }

    /// Remembers a checked CA as it is now.
    pub fn keep_ca(&mut self, ca: Ca) {
        match self.cas.iter_mut().find(|known| known.cert == ca.cert) {
            Some(known) => *known = ca,
            None => self.cas.push(ca),
        }
    }

    pub fn cas(&self) -> &[Ca] {
        &self.cas
    }

    pub fn retain_cas(&mut self, keep: impl FnMut(&mut Ca) -> bool) {
        self.cas.retain_mut(keep);
    }
}

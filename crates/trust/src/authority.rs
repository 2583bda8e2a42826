//! An issuing member's CA: certifies the keys in its register, and is itself certified by a root.

use std::collections::BTreeMap;
use std::time::Duration;

use tessa_clock::Wall;
use tessa_wire::IsdAs;

use crate::{
    BACKDATE, CannotIssue, Certificate, Chain, Decision, Identity, Kind, PrivateKey, PublicKey,
    Register, Subject, Trc, Validity,
};

/// With the backdating, this stays within the 15 days that SCION recommends.
const CA_LIFETIME: Duration = Duration::from_secs(13 * 86_400);

/// The keys and register of an issuing member.
#[derive(Clone, Debug)]
pub struct Authority {
    /// The issuing member.
    pub isd_as: IsdAs,
    /// The key that signs members' certificates.
    pub key: PrivateKey,
    /// Certificates for that key.
    pub certs: Vec<Certificate>,
    /// The member's root keys. With none of them at hand, the operator renews `certs`.
    pub root_keys: Vec<PrivateKey>,
    /// Whom it certifies.
    pub register: Register,
    /// The keys of those whom it has taken out of the register, which may still revoke their hosts.
    pub unenrolled: BTreeMap<IsdAs, Vec<PublicKey>>,
}

impl Authority {
    /// A CA with an empty register.
    pub fn new(isd_as: IsdAs, root_key: PrivateKey, key: PrivateKey) -> Authority {
        let (register, unenrolled) = Default::default();
        Authority {
            isd_as,
            key,
            certs: Vec::new(),
            root_keys: vec![root_key],
            register,
            unenrolled,
        }
    }

    /// A new chain under `trc` for the member's current key. Renews the CA's own certificate first
    /// if that would not span it.
    pub fn issue(&mut self, member: IsdAs, trc: &Trc, now: Wall) -> Result<Chain, CannotIssue> {
        self.issue_as(member, false, trc, now)
    }

    /// The same, which may be [`provisional`](Certificate::is_provisional).
    pub fn issue_as(
        &mut self,
        member: IsdAs,
        provisional: bool,
        trc: &Trc,
        now: Wall,
    ) -> Result<Chain, CannotIssue> {
        let enrolled = self.register.get(&member);
        let (key, lifetime_s) = enrolled
            .and_then(|entry| Some((entry.keys.first()?.clone(), entry.lifetime_s)))
            .ok_or(CannotIssue::NotEnrolled(member))?;
        let wanted = Validity::around(now, BACKDATE, Duration::from_secs(lifetime_s.into()));
        let ca = Identity { cert: self.certificate(wanted, trc, now)?, key: self.key.clone() };
        let valid = wanted.within(ca.cert.validity());
        let cert = ca.certify_as(Kind::Member, member, &key, valid, provisional)?;
        Ok(Chain::new(cert, ca.cert)?)
    }

    /// One that has ended already. The member can start with it, and gets a real one from a running CA.
    pub fn issue_placeholder(
        &mut self,
        member: IsdAs,
        trc: &Trc,
        now: Wall,
    ) -> Result<Chain, CannotIssue> {
        let real = self.issue(member, trc, now)?;
        let ca = Identity { cert: real.ca().clone(), key: self.key.clone() };
        let from = real.validity().from;
        let ended = Validity { from, until: from + Duration::from_secs(1) };
        Ok(Chain::new(ca.certify_as(Kind::Member, member, real.key(), ended, true)?, ca.cert)?)
    }

    /// Signs a decision, or its lifting, with this member's root in `trc`.
    pub fn decide(
        &self,
        subject: &Subject,
        lifted: bool,
        at: Wall,
        trc: &Trc,
    ) -> Result<Decision, CannotIssue> {
        let root = self.root(trc).ok_or(CannotIssue::NoRootKey(trc.id()))?;
        Ok(Decision::sign(subject, lifted, at, &root, trc.id())?)
    }

    /// Signs again, under `trc`, those of the `held` decisions that are from before it, so that they
    /// need no CA's word. Each keeps its time, and so overrides nothing that was decided later.
    pub fn carry_over<'a>(
        &self,
        held: impl IntoIterator<Item = &'a Decision>,
        trc: &Trc,
    ) -> Vec<Decision> {
        let has_root = |it: &Decision| trc.payload().of_kind(Kind::Root).any(|root| it.names(root));
        let again = |it: &Decision| {
            let at = match it.trc() < trc.id() {
                true => it.decided_at,
                false if has_root(it) => return None,
                // After a reset to the same base number, the TRC cannot break the tie.
                false => it.decided_at + Duration::from_nanos(1),
            };
            self.decide(&it.subject, it.lifted, at, trc).ok()
        };
        held.into_iter().filter_map(again).collect()
    }

    /// Fails if it has neither a root in `trc` nor a valid certificate by one.
    pub fn check_can_issue(&self, trc: &Trc, now: Wall) -> Result<(), CannotIssue> {
        let is_certified = self.certs_under(trc).any(|cert| cert.validity().contains(now));
        (is_certified || self.root(trc).is_some())
            .then_some(())
            .ok_or(CannotIssue::NoRoot(trc.id()))
    }

    /// When the CA's own certificates under `trc` run out. `None` if it has none, or renews them.
    pub fn certified_until(&self, trc: &Trc) -> Option<Wall> {
        let until = self.certs_under(trc).map(|cert| cert.validity().until).max();
        until.filter(|_| self.root(trc).is_none())
    }

    fn certs_under(&self, trc: &Trc) -> impl Iterator<Item = &Certificate> {
        self.certs.iter().filter(|cert| {
            cert.key() == self.key.public()
                && trc.payload().of_kind(Kind::Root).any(|root| cert.names_as_issuer(root))
        })
    }

    /// This member's root in `trc`, if its key is at hand.
    pub fn root(&self, trc: &Trc) -> Option<Identity> {
        trc.payload().of_kind(Kind::Root).find_map(|cert| {
            let key = self.root_keys.iter().find(|key| key.public() == cert.key())?;
            Some(Identity { cert: cert.clone(), key: key.clone() })
        })
    }

    /// A CA certificate under `trc` that spans `wanted`, or as much of it as can be had.
    pub fn certificate(
        &mut self,
        wanted: Validity,
        trc: &Trc,
        now: Wall,
    ) -> Result<Certificate, CannotIssue> {
        self.certs.retain(|cert| now < cert.validity().until);
        let usable = self.certs_under(trc).filter(|cert| cert.validity().contains(now));
        let best =
            usable.max_by_key(|cert| (cert.validity().covers(wanted), cert.validity().until));
        match (best, self.root(trc)) {
            (Some(cert), root) if root.is_none() || cert.validity().covers(wanted) => {
                Ok(cert.clone())
            }
            (_, Some(root)) => {
                let mut valid = Validity::around(now, BACKDATE, CA_LIFETIME);
                valid.until = valid.until.max(wanted.until);
                let cert = root.certify(Kind::Ca, self.isd_as, self.key.public(), valid)?;
                self.certs.push(cert.clone());
                Ok(cert)
            }
            (_, None) => Err(CannotIssue::NoRoot(trc.id())),
        }
    }
}

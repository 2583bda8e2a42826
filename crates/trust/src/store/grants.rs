//! Checks a host's grant.

use std::net::IpAddr;

use tessa_clock::Wall;
use tessa_proto::proto::crypto::v1::SignedMessage;
use tessa_wire::IsdAs;

use crate::error::require;
use crate::{Decision, Grant, Signed, TrustError, TrustStore, Validity};

impl TrustStore {
    /// Checks a message on behalf of the host at `ip`. It is signed by a member's key that is
    /// trusted `now`, or by a key to which that one has granted this address.
    pub fn verify_for_host(
        &self,
        ip: IpAddr,
        message: &SignedMessage,
        associated: &[&[u8]],
        now: Wall,
    ) -> Result<Signed, TrustError> {
        let signed = Signed::parse(message)?;
        let mut key = self.key(signed.isd_as, &signed.key_id, Validity::at(now), now)?.clone();
        if let Some(grant) = self.grant_in(&signed, ip, now)? {
            grant.verify(signed.isd_as, &key)?;
            key = grant.key;
        }
        signed.verify(&key, associated)?;
        Ok(signed)
    }

    /// Judges again what [`TrustStore::verify_for_host`] returned, and checks no signature. Ask
    /// again after the time that it returns, and whenever [`TrustStore::losses`] has grown.
    pub fn host_trusted_until(
        &self,
        ip: IpAddr,
        signed: &Signed,
        now: Wall,
    ) -> Result<Wall, TrustError> {
        let grant = self.grant_in(signed, ip, now)?;
        self.key(signed.isd_as, &signed.key_id, Validity::at(now), now)?;
        let chains = self.chains(signed.isd_as).iter().filter(|c| c.key_id() == signed.key_id);
        let in_force = chains.filter(|chain| self.standing(chain, now).is_ok());
        let until = in_force.map(|chain| self.trusted_until(chain)).max().unwrap_or(now);
        Ok(grant.map_or(until, |grant| grant.until.min(until)))
    }

    /// For a program that deals with no other host, and so need not verify their revocations. No grant counts from now on.
    pub fn forgo_others_hosts(&mut self) {
        self.forgoes_others_hosts = true;
    }

    /// Whether a revocation ends this grant of the member's.
    pub fn is_grant_revoked(&self, member: IsdAs, grant: &Grant) -> bool {
        let is_meant = |it: &&Decision| it.signed_by() == member && it.ends(grant);
        Some(grant.signed_at()) <= self.grants_end_up_to(member)
            || self.revoked_hosts(member).iter().any(|it| is_meant(&it))
            || self.saved_hosts.values().filter(is_meant).any(|it| self.counts(it))
    }

    /// The grant that a host's message carries, if it does. Its signature is yet to be checked.
    fn grant_in(
        &self,
        signed: &Signed,
        ip: IpAddr,
        now: Wall,
    ) -> Result<Option<Grant>, TrustError> {
        if signed.metadata.is_empty() {
            return Ok(None);
        }
        let grant = Grant::parse(&signed.metadata)?;
        grant.covers(ip, now)?;
        require(!self.forgoes_others_hosts, "this program has not asked which hosts are revoked")?;
        if self.is_grant_revoked(signed.isd_as, &grant) {
            return Err(TrustError::GrantRevoked(grant.ip));
        }
        if self.awaits_revocations(signed.isd_as, now) {
            return Err(TrustError::Banned(signed.isd_as));
        }
        Ok(Some(grant))
    }
}

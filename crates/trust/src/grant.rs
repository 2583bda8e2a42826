//! Lets a host vouch for its own endpoints without holding the member's key.
//!
//! The member signs a [`Grant`] for the host's key. Whatever the host signs carries that grant in
//! its header. Only [`TrustStore::verify_for_host`] looks there, so a host's key can sign no
//! beacon, link state or withdrawal, and open no control connection.

use std::net::IpAddr;

use bytes::Bytes;
use prost::Message;
use tessa_clock::Wall;
use tessa_proto::proto::crypto::v1::SignedMessage;
use tessa_proto::tessa::trust::GrantBody;
use tessa_wire::IsdAs;

use crate::error::{FormatError, limit};
use crate::{
    PrivateKey, PublicKey, Signed, Subject, TrcId, TrustError, TrustStore, Validity, signed,
};

/// Keeps a member's signature on a grant from meaning anything else, and carries the version.
const CONTEXT: &[u8] = b"tessa host grant 1";
const MAX_BYTES: usize = 400;

/// A member's word that a key speaks for the endpoints at one IP address, for a time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Grant {
    /// The host's key.
    pub key: PublicKey,
    /// The host's address.
    pub ip: IpAddr,
    /// When the grant ends.
    pub until: Wall,
    signed: Box<Signed>,
}

impl Grant {
    /// Signs a grant with `by`, a present or future key of the member `isd_as`.
    pub(crate) fn sign(
        (isd_as, by): (IsdAs, &PrivateKey),
        (key, ip): (&PublicKey, IpAddr),
        time: Validity,
    ) -> Result<Grant, FormatError> {
        let ip = write_ip(ip.to_canonical());
        let body = GrantBody { key: key.spki().into(), ip, until: time.until.0 };
        let no_trc = TrcId { isd: isd_as.isd(), base: 0, serial: 0 };
        let name = signed::name_key(isd_as, &by.public().id(), no_trc);
        let message = signed::sign(by, &name, None, &body.encode_to_vec(), &[CONTEXT], time.from);
        Grant::parse(&message.encode_to_vec())
    }

    /// Reads what [`Grant::encode`] wrote.
    pub fn parse(raw: &[u8]) -> Result<Grant, FormatError> {
        limit("grant", raw, MAX_BYTES)?;
        let signed = Box::new(Signed::parse(&SignedMessage::decode(raw)?)?);
        let GrantBody { key, ip, until } = GrantBody::decode(signed.body.clone())?;
        let ip = read_ip(&ip).ok_or(FormatError::Rule("a grant names an IPv4 or IPv6 address"))?;
        Ok(Grant { key: PublicKey::from_spki(&key)?, ip, until: Wall(until), signed })
    }

    /// The signed message.
    pub fn encode(&self) -> Bytes {
        self.signed.message.encode_to_vec().into()
    }

    /// Checks that it is for a host at `ip`, and has not ended.
    pub fn covers(&self, ip: IpAddr, now: Wall) -> Result<(), TrustError> {
        if self.ip != ip.to_canonical() {
            Err(TrustError::OtherHost { granted: self.ip, found: ip })
        } else if self.until < now {
            Err(TrustError::GrantEnded(self.ip, self.until))
        } else {
            Ok(())
        }
    }

    /// Whether it claims to be signed with this key of the member.
    pub(crate) fn names(&self, member_key: &PublicKey) -> bool {
        self.signed.key_id == member_key.id()
    }
}

pub(crate) fn write_ip(ip: IpAddr) -> Bytes {
    match ip {
        IpAddr::V4(ip) => ip.octets().to_vec().into(),
        IpAddr::V6(ip) => ip.octets().to_vec().into(),
    }
}

pub(crate) fn read_ip(bytes: &[u8]) -> Option<IpAddr> {
    let v4 = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
    v4.or_else(|_| <[u8; 16]>::try_from(bytes).map(IpAddr::from)).ok()
}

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
            grant.signed.verify(&key, &[CONTEXT])?;
            if grant.signed.isd_as != signed.isd_as {
                return Err(TrustError::BadSignature(signed.isd_as));
            }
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
        let host = Subject::Host(signed.isd_as, grant.key.clone());
        if self.decision(signed.isd_as.isd(), &host).is_some() {
            return Err(TrustError::GrantRevoked(grant.ip));
        }
        if self.awaits_revocations(signed.isd_as, now) {
            return Err(TrustError::Banned(signed.isd_as));
        }
        Ok(Some(grant))
    }
}

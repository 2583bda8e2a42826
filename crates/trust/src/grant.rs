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
use crate::{PrivateKey, PublicKey, Signed, TrcId, TrustError, Validity, signed};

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
    /// No revocation of the address up to this time is meant for this key.
    pub succeeds: Wall,
    pub(crate) signed: Box<Signed>,
}

impl Grant {
    /// Signs a grant with `by`, a present or future key of the member `isd_as`.
    pub(crate) fn sign(
        (isd_as, by): (IsdAs, &PrivateKey),
        (key, ip): (&PublicKey, IpAddr),
        time: Validity,
        succeeds: Wall,
    ) -> Result<Grant, FormatError> {
        let ip = write_ip(ip.to_canonical());
        let body =
            GrantBody { key: key.spki().into(), ip, until: time.until.0, succeeds: succeeds.0 };
        let no_trc = TrcId { isd: isd_as.isd(), base: 0, serial: 0 };
        let name = signed::name_key(isd_as, &by.public().id(), no_trc);
        let message = signed::sign(by, &name, None, &body.encode_to_vec(), &[CONTEXT], time.from);
        Grant::parse(&message.encode_to_vec())
    }

    /// Reads what [`Grant::encode`] wrote.
    pub fn parse(raw: &[u8]) -> Result<Grant, FormatError> {
        limit("grant", raw, MAX_BYTES)?;
        let signed = Box::new(Signed::parse(&SignedMessage::decode(raw)?)?);
        let GrantBody { key, ip, until, succeeds } = GrantBody::decode(signed.body.clone())?;
        let ip = read_ip(&ip).ok_or(FormatError::Rule("a grant names an IPv4 or IPv6 address"))?;
        Ok(Grant {
            key: PublicKey::from_spki(&key)?,
            ip,
            until: Wall(until),
            succeeds: Wall(succeeds),
            signed,
        })
    }

    /// The signed message.
    pub fn encode(&self) -> Bytes {
        self.signed.message.encode_to_vec().into()
    }

    /// When it was given.
    pub fn signed_at(&self) -> Wall {
        self.signed.timestamp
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

    /// Checks that it is the word of `member`, by this key of its own.
    pub(crate) fn verify(&self, member: IsdAs, key: &PublicKey) -> Result<(), TrustError> {
        self.signed.verify(key, &[CONTEXT])?;
        (self.signed.isd_as == member).then_some(()).ok_or(TrustError::BadSignature(member))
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

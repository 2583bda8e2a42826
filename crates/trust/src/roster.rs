//! A CA's list of the certificates that it has issued, under one signature.
//!
//! After a rollover every process takes in a whole domain's new chains at once. A certificate
//! whose hash is on its CA's roster needs no signature check of its own. A chain that is on none
//! is checked as usual.
//!
//! A roster also lists the decisions of replaced roots that the CA holds. That tells them from what
//! such a root signs later. And it names the keys of banned and unenrolled members, which get no certificates but may
//! still revoke their hosts.

use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use tessa_clock::Wall;
use tessa_proto::proto::crypto::v1::SignedMessage;
use tessa_proto::tessa::trust as pb;
use tessa_wire::IsdAs;

use crate::error::{FormatError, limit, require};
use crate::{
    Certificate, Decision, Hash, Kind, MaterialId, PrivateKey, PublicKey, Signed, TrcId,
    TrustError, signed,
};

/// Keeps a CA's signature on a roster from meaning anything else, and carries the version.
const CONTEXT: &[u8] = b"tessa roster 1";
const MAX_BYTES: usize = 40 << 10;

type Digest = [u8; 32];

/// The hashes of members' certificates, signed by the CA that issued them. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Roster(Arc<Parsed>);

#[derive(Debug, PartialEq, Eq)]
struct Parsed {
    id: MaterialId,
    ca: Certificate,
    signed: Signed,
    enrolled: Vec<(IsdAs, PublicKey)>,
}

impl Roster {
    /// The most certificates and decisions that one roster lists.
    pub const CAPACITY: usize = 1024;
    /// A key that it names takes the room of so many.
    pub const ROOM_OF_A_KEY: usize = 6;

    /// Lists `held` and `issued`, and names the `enrolled` keys. All must fit. `ca` certifies `key`.
    pub fn sign<'a>(
        ca: &Certificate,
        key: &PrivateKey,
        issued: impl IntoIterator<Item = &'a Certificate>,
        held: &[&'a Decision],
        enrolled: &[(IsdAs, PublicKey)],
        now: Wall,
    ) -> Result<Roster, FormatError> {
        let listed = held.iter().map(|decision| decision.signed_bytes());
        let listed = listed.chain(issued.into_iter().map(|member| &member.raw()[..]));
        let mut digests: Vec<_> = listed.map(digest).collect();
        digests.sort_unstable();
        let name = signed::name_key(ca.isd_as().unwrap_or_default(), ca.key_id(), TrcId::default());
        let keys = enrolled
            .iter()
            .map(|(member, key)| pb::EnrolledKey { isd_as: member.0, key: key.spki().into() });
        let keys = Some(pb::Enrolled { keys: keys.collect() }.encode_to_vec().into());
        let message =
            signed::sign(key, &name, keys, digests.as_flattened(), &[CONTEXT, ca.signed()], now);
        Roster::parse(&encode(ca, &message))
    }

    /// Reads what [`Roster::encode`] wrote.
    pub fn parse(raw: &[u8]) -> Result<Roster, FormatError> {
        limit("roster", raw, MAX_BYTES)?;
        let roster = pb::Roster::decode(raw)?;
        let ca = Certificate::parse(&roster.ca)?;
        let signed = Signed::parse(&SignedMessage::decode(roster.signed)?)?;
        let by_ca = ca.kind() == Kind::Ca && ca.isd_as() == Some(signed.isd_as);
        require(by_ca, "a roster is signed by the CA that it names")?;
        let (digests, rest) = signed.body.as_chunks::<{ size_of::<Digest>() }>();
        require(rest.is_empty() && digests.is_sorted(), "a roster lists hashes in order")?;
        let id = MaterialId::of([&signed.message.header_and_body[..], ca.signed()]);
        let keys = pb::Enrolled::decode(signed.metadata.clone())?.keys.into_iter();
        let enrolled = keys.map(|it| Ok((IsdAs(it.isd_as), PublicKey::from_spki(&it.key)?)));
        let enrolled = enrolled.collect::<Result<_, FormatError>>()?;
        Ok(Roster(Arc::new(Parsed { id, ca, signed, enrolled })))
    }

    /// The CA's certificate and the signed list.
    pub fn encode(&self) -> Bytes {
        encode(&self.0.ca, &self.0.signed.message)
    }

    /// Its id as trust material.
    pub fn id(&self) -> MaterialId {
        self.0.id
    }

    /// The CA's certificate.
    pub fn ca(&self) -> &Certificate {
        &self.0.ca
    }

    /// The issuing member.
    pub fn signed_by(&self) -> IsdAs {
        self.0.signed.isd_as
    }

    /// Whether it lists this very certificate, signature and all.
    pub fn lists(&self, member: &Certificate) -> bool {
        self.has(member.raw())
    }

    /// Whether its CA holds this decision.
    pub fn attests(&self, decision: &Decision) -> bool {
        self.has(decision.signed_bytes())
    }

    /// The keys of the members that its CA has ceased to certify.
    pub fn enrolled(&self) -> &[(IsdAs, PublicKey)] {
        &self.0.enrolled
    }

    fn has(&self, bytes: &[u8]) -> bool {
        self.0.signed.body.as_chunks().0.binary_search(&digest(bytes)).is_ok()
    }

    /// Whether it takes the place of another roster of the same CA.
    pub(crate) fn replaces(&self, other: &Roster) -> bool {
        (self.0.signed.timestamp, self.id()) > (other.0.signed.timestamp, other.id())
    }

    pub(crate) fn verify(&self) -> Result<(), TrustError> {
        self.0.signed.verify_lasting(self.0.ca.key(), &[CONTEXT, self.0.ca.signed()])
    }
}

fn encode(ca: &Certificate, message: &SignedMessage) -> Bytes {
    pb::Roster { ca: ca.raw().clone(), signed: message.encode_to_vec().into() }
        .encode_to_vec()
        .into()
}

fn digest(bytes: &[u8]) -> Digest {
    let mut digest = Digest::default();
    digest.copy_from_slice(Hash::Sha256.of([bytes]).as_ref());
    digest
}

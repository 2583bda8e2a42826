//! A domain's decision to shut a member out, or to let it back in.

use bytes::Bytes;
use prost::Message;
use tessa_clock::Wall;
use tessa_proto::proto::crypto::v1::SignedMessage;
use tessa_proto::tessa::trust::BanBody;
use tessa_wire::IsdAs;

use crate::error::{FormatError, limit, require};
use crate::{Certificate, Identity, MaterialId, Signed, TrcId, TrustError, signed};

/// Keeps a root's signature on a ban from meaning anything else, and carries the version.
const CONTEXT: &[u8] = b"tessa ban 1";
const MAX_BYTES: usize = 512;

/// A ban or its lifting, signed by one of the roots of the member's domain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ban {
    /// The member.
    pub isd_as: IsdAs,
    /// When the operator decided.
    pub decided_at: Wall,
    /// Whether the member is let back in.
    pub lifted: bool,
    signed: Box<Signed>,
}

impl Ban {
    /// Signs a decision with a `root` of `trc`.
    pub fn sign(
        isd_as: IsdAs,
        lifted: bool,
        decided_at: Wall,
        root: &Identity,
        trc: TrcId,
    ) -> Result<Ban, FormatError> {
        let body = BanBody { isd_as: isd_as.0, decided_at: decided_at.0, lifted }.encode_to_vec();
        let name =
            signed::name_key(root.cert.isd_as().unwrap_or_default(), root.cert.key_id(), trc);
        Ban::parse(
            &signed::sign(&root.key, &name, None, &body, &[CONTEXT], decided_at).encode_to_vec(),
        )
    }

    /// Reads what [`Ban::encode`] wrote.
    pub fn parse(raw: &[u8]) -> Result<Ban, FormatError> {
        limit("ban", raw, MAX_BYTES)?;
        let signed = Box::new(Signed::parse(&SignedMessage::decode(raw)?)?);
        let body = BanBody::decode(signed.body.clone())?;
        let isd_as = IsdAs(body.isd_as);
        let own = isd_as.isd() == signed.isd_as.isd() && !isd_as.is_wildcard();
        require(own, "a domain can ban only one of its own members")?;
        Ok(Ban { isd_as, decided_at: Wall(body.decided_at), lifted: body.lifted, signed })
    }

    /// The signed message.
    pub fn encode(&self) -> Bytes {
        self.signed.message.encode_to_vec().into()
    }

    /// Its id as trust material.
    pub fn id(&self) -> MaterialId {
        MaterialId::of([&self.signed.message.header_and_body[..]])
    }

    /// The TRC whose root signed it.
    pub fn trc(&self) -> TrcId {
        self.signed.trc
    }

    /// The member whose root signed it.
    pub fn signed_by(&self) -> IsdAs {
        self.signed.isd_as
    }

    /// Whether this overrides `other`. A later TRC comes first, so that a removed root cannot
    /// outbid its successor; in a tie the ban holds.
    pub fn overrides(&self, other: &Ban) -> bool {
        let order = |ban: &Ban| (ban.trc(), ban.decided_at, !ban.lifted);
        order(self) > order(other)
    }

    pub(crate) fn names(&self, root: &Certificate) -> bool {
        root.key_id() == self.signed.key_id
    }

    pub(crate) fn verify(&self, root: &Certificate) -> Result<(), TrustError> {
        self.signed.verify(root.key(), &[CONTEXT])
    }
}

//! What a domain or a member has decided about others: bans, revocations and admissions.

mod host;

use std::fmt;
use std::net::IpAddr;

use bytes::Bytes;
use prost::Message;
use tessa_clock::Wall;
use tessa_proto::proto::crypto::v1::SignedMessage;
use tessa_proto::tessa::trust::DecisionBody;
use tessa_wire::{Isd, IsdAs};

pub(crate) use self::host::{Hint, MAX_ENCLOSED, hint};
use crate::error::{FormatError, limit, require};
use crate::grant::read_ip;
use crate::{
    Certificate, Hash, Identity, MaterialId, PublicKey, Signed, Trc, TrcId, TrustError, signed,
};

const MAX_BYTES: usize = 512;
const HOST_CONTEXT: &[u8] = b"tessa host revocation 1";

/// A signed decision. A root of the domain signs it, or for a [`Subject::Host`] the member.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Decision {
    /// What was decided.
    pub subject: Subject,
    /// When the operator decided.
    pub decided_at: Wall,
    /// Whether this lifts the ban or withdraws the admission. A revocation is final.
    pub lifted: bool,
    /// In a host's revocation: an address whose grants until then it ends too, whatever their keys.
    pub address: Option<IpAddr>,
    signed: Box<Signed>,
}

/// What a [`Decision`] is about.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Subject {
    /// Bans a member of the domain.
    Member(IsdAs),
    /// Revokes a member's signing key or CA key.
    Key(IsdAs, PublicKey),
    /// Admits another domain, from the TRC whose payload has this SHA-256.
    Domain(Isd, [u8; 32]),
    /// Revokes the member's grants to a host's key.
    Host(IsdAs, PublicKey),
}

impl Subject {
    /// The admission of the domain that `trc` founds.
    pub fn domain_of(trc: &Trc) -> Subject {
        let mut digest = [0; 32];
        digest.copy_from_slice(Hash::Sha256.of([trc.raw_payload()]).as_ref());
        Subject::Domain(trc.id().isd, digest)
    }

    /// Keeps the signature from meaning anything else, and carries the version.
    fn context(&self) -> &'static [u8] {
        match self {
            Subject::Member(_) => b"tessa ban 1",
            Subject::Key(..) => b"tessa key revocation 1",
            Subject::Domain(..) => b"tessa admission 1",
            Subject::Host(..) => HOST_CONTEXT,
        }
    }

    fn body(&self, lifted: bool, decided_at: Wall) -> DecisionBody {
        let mut body = DecisionBody { decided_at: decided_at.0, lifted, ..Default::default() };
        match self {
            Subject::Member(member) => body.isd_as = member.0,
            Subject::Key(member, key) => (body.isd_as, body.key) = (member.0, key.spki().into()),
            Subject::Domain(isd, digest) => {
                (body.isd_as, body.trc) = (IsdAs::new(*isd, 0).0, Bytes::copy_from_slice(digest))
            }
            Subject::Host(member, key) => (body.isd_as, body.host) = (member.0, key.spki().into()),
        }
        body
    }

    fn read(body: &DecisionBody, signer: IsdAs) -> Result<Subject, FormatError> {
        let named = IsdAs(body.isd_as);
        let subject = match [&body.key, &body.trc, &body.host].map(|field| !field.is_empty()) {
            [false, false, false] => Subject::Member(named),
            [true, false, false] => Subject::Key(named, PublicKey::from_spki(&body.key)?),
            [false, true, false] => {
                let digest = body.trc[..].try_into();
                let digest = digest.map_err(|_| FormatError::Rule("a digest has 32 bytes"))?;
                Subject::Domain(named.isd(), digest)
            }
            [false, false, true] => Subject::Host(named, PublicKey::from_spki(&body.host)?),
            _ => return Err(FormatError::Rule("a decision has one subject")),
        };
        let is_own = named.isd() == signer.isd() && !named.is_wildcard();
        match subject {
            Subject::Member(_) => require(is_own, "a domain can ban only one of its own members"),
            Subject::Key(..) => require(is_own, "a domain can revoke only its own members' keys"),
            Subject::Domain(isd, _) => {
                require(isd != 0 && isd != signer.isd(), "a domain can admit only another domain")
            }
            Subject::Host(..) => require(named == signer, "a member revokes only its own hosts"),
        }?;
        let is_final = matches!(subject, Subject::Key(..) | Subject::Host(..));
        require(!(is_final && body.lifted), "a revocation cannot be lifted")?;
        Ok(subject)
    }
}

impl fmt::Display for Subject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Subject::Member(member) => write!(f, "the ban of {member}"),
            Subject::Key(member, key) => {
                write!(f, "the revocation of key {} of {member}", key.digest())
            }
            Subject::Domain(isd, _) => write!(f, "the admission of domain {isd}"),
            Subject::Host(_, key) => write!(f, "the revocation of host key {}", key.digest()),
        }
    }
}

impl Decision {
    /// Signs a decision with a `root` of `trc`.
    pub fn sign(
        subject: &Subject,
        lifted: bool,
        decided_at: Wall,
        root: &Identity,
        trc: TrcId,
    ) -> Result<Decision, FormatError> {
        let name =
            signed::name_key(root.cert.isd_as().unwrap_or_default(), root.cert.key_id(), trc);
        let (body, context) = (subject.body(lifted, decided_at).encode_to_vec(), subject.context());
        let message = signed::sign(&root.key, &name, None, &body, &[context], decided_at);
        Decision::parse(&message.encode_to_vec())
    }

    /// Reads what [`Decision::encode`] wrote.
    pub fn parse(raw: &[u8]) -> Result<Decision, FormatError> {
        limit("decision", raw, MAX_BYTES)?;
        let signed = Box::new(Signed::parse(&SignedMessage::decode(raw)?)?);
        let body = DecisionBody::decode(signed.body.clone())?;
        let subject = Subject::read(&body, signed.isd_as)?;
        let (decided_at, address) = (Wall(body.decided_at), read_ip(&body.address));
        Ok(Decision { subject, decided_at, lifted: body.lifted, address, signed })
    }

    /// The signed message.
    pub fn encode(&self) -> Bytes {
        self.signed.message.encode_to_vec().into()
    }

    /// Its id as trust material.
    pub fn id(&self) -> MaterialId {
        match &self.subject {
            Subject::Host(member, host) => Decision::id_of_revocation(*member, host, self.key_id()),
            _ => MaterialId::of([&self.signed.message.header_and_body[..]]),
        }
    }

    /// The same whichever replica signs it, and in a store after the chain that verifies it.
    pub(crate) fn id_of_revocation(member: IsdAs, host: &PublicKey, key_id: &[u8]) -> MaterialId {
        MaterialId::of_revocation([HOST_CONTEXT, &member.0.to_be_bytes(), &host.spki(), key_id])
    }

    /// The TRC whose root signed it.
    pub fn trc(&self) -> TrcId {
        self.signed.trc
    }

    /// The member whose root or key signed it.
    pub fn signed_by(&self) -> IsdAs {
        self.signed.isd_as
    }

    /// How it names the key that signed it.
    pub fn key_id(&self) -> &[u8] {
        &self.signed.key_id
    }

    /// Whether a root signs it.
    pub fn is_by_root(&self) -> bool {
        !matches!(self.subject, Subject::Host(..))
    }

    /// Whether it takes trust away.
    pub fn restricts(&self) -> bool {
        self.lifted == matches!(self.subject, Subject::Domain(..))
    }

    /// Whether this overrides `other`: the later one does, and in a tie the stricter one. Signing a
    /// decision again keeps its time, so it then overrides only its own earlier copies.
    pub fn overrides(&self, other: &Decision) -> bool {
        let order = |it: &Decision| (it.decided_at, it.restricts(), it.trc(), it.id());
        order(self) > order(other)
    }

    /// Whether it claims to be signed by this root.
    pub fn names(&self, root: &Certificate) -> bool {
        root.key_id() == self.key_id()
    }

    /// What was signed.
    pub(crate) fn signed_bytes(&self) -> &[u8] {
        &self.signed.message.header_and_body
    }

    pub(crate) fn verify(&self, key: &PublicKey) -> Result<(), TrustError> {
        self.signed.verify_lasting(key, &[self.subject.context()])
    }
}

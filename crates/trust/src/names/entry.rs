//! What roots and members sign about names.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use tessa_clock::Wall;
use tessa_proto::proto::crypto::v1::SignedMessage;
use tessa_proto::tessa::names::{self as wire, EntryBody, entry_body};
use tessa_wire::IsdAs;

use super::{Bic, Name};
use crate::error::{limit, require};
use crate::heritage::Heritage;
use crate::{Authority, CannotIssue, FormatError, Kind, MaterialId, PublicKey, Signed, Signer};
use crate::{Trc, TrustError, signed};

/// Keeps the signature from meaning anything else, and carries the version.
const CONTEXT: &[u8] = b"tessa names 1";
/// 256 services of four instances take half of it. The lists of 420 members take 13 MiB at most.
pub(super) const MAX_BYTES: usize = 32 << 10;
/// What a list may grow by when it is signed again, since headers and signatures differ in length.
const SIGNING_ROOM: usize = 2 << 10;
/// Twice what a BIC's entry takes with a P-521 key.
pub(super) const MAX_OWNER_BYTES: usize = 512;
/// Key identifiers are 20 bytes of SHA-1, or at most a SHA-512.
const MAX_KEY_ID_BYTES: usize = 64;
const MAX_SERVICES: usize = 256;
const MAX_INSTANCES: usize = 16;
const MAX_WEIGHT: u32 = 1000;

/// A signed entry. What it says is only a claim until a [`Table`](super::Table) has taken it. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry(Arc<(Head, Says, Signed)>);

/// What an entry says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Says {
    /// The signer's domain gives the BIC to this member, or to none.
    Owner(Bic, Option<IsdAs>),
    /// These are all the signer's services.
    Services(Services),
}

/// A member's services, each with its instances.
pub type Services = BTreeMap<Name, Arc<[Instance]>>;

/// An endpoint. It names no network, so a member can list only its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Instance {
    /// Its host's socket.
    pub host: SocketAddr,
    /// Its number there.
    pub endpoint: u16,
    /// Its share of the messages. With 0 it gets only those that no other takes.
    pub weight: u32,
}

/// What an entry is about. A table holds one entry for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Slot {
    /// The member, or for a BIC the domain with AS number 0.
    pub(super) of: IsdAs,
    pub(crate) bic: Option<Bic>,
}

/// All that decides whether a table takes an entry, but for its signature.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Head {
    pub slot: Slot,
    pub id: MaterialId,
    /// Names what it says. For a BIC, that stays the same when another root signs it again.
    pub gist: MaterialId,
    pub signer: IsdAs,
    pub key_id: Box<[u8]>,
    pub heritage: Heritage,
    pub given_to: Option<IsdAs>,
    pub decided_at: Wall,
    pub signed_at: Wall,
}

impl Slot {
    pub(super) const BYTES: usize = 19;

    /// That of a member's services.
    pub fn of_member(member: IsdAs) -> Slot {
        Slot { of: member, bic: None }
    }

    /// That of a domain's word on a BIC.
    pub fn of_bic(isd: tessa_wire::Isd, bic: Bic) -> Slot {
        Slot { of: IsdAs::new(isd, 0), bic: Some(bic) }
    }

    /// The domain that it belongs to.
    pub fn isd(self) -> tessa_wire::Isd {
        self.of.isd()
    }

    /// Whether it is a BIC's, and not a member's.
    pub fn is_of_bic(self) -> bool {
        self.bic.is_some()
    }

    pub(super) fn to_bytes(self) -> [u8; Slot::BYTES] {
        let mut bytes = [0; Slot::BYTES];
        bytes[..8].copy_from_slice(&self.of.0.to_be_bytes());
        self.bic.inspect(|bic| bytes[8..].copy_from_slice(bic.in_full().as_bytes()));
        bytes
    }

    pub(super) fn from_bytes(bytes: &[u8]) -> Option<Slot> {
        let (&of, bic) = bytes.split_first_chunk()?;
        let is_bic = bic.first()? != &0;
        let bic = if is_bic { Some(str::from_utf8(bic).ok()?.parse().ok()?) } else { None };
        Some(Slot { of: IsdAs(u64::from_be_bytes(of)), bic })
    }
}

impl Head {
    /// The later decision does, then a withdrawal, then the later signature.
    pub fn overrides(&self, other: &Head) -> bool {
        let order = |it: &Head| (it.decided_at, it.given_to.is_none(), it.signed_at, it.id);
        order(self) > order(other)
    }
}

impl Entry {
    /// Has the root that `ca` holds in `trc` give a BIC to a member, or withdraw it.
    pub fn give(
        bic: Bic,
        member: Option<IsdAs>,
        at: Wall,
        ca: &Authority,
        trc: &Trc,
    ) -> Result<Entry, CannotIssue> {
        let owner = wire::Owner { bic: bic.to_string(), isd_as: member.unwrap_or_default().0 };
        let body = EntryBody { decided_at: at.0, says: Some(entry_body::Says::Owner(owner)) };
        Entry::by_root(&body.encode_to_vec(), CONTEXT, ca, trc, at)
    }

    /// Has a member list all its services.
    pub fn list(services: &Services, at: Wall, signer: &Signer) -> Result<Entry, FormatError> {
        let service = |(name, instances): (&Name, &Arc<[Instance]>)| wire::Service {
            name: name.to_string(),
            instances: instances.iter().map(write_instance).collect(),
        };
        let services = wire::Services { services: services.iter().map(service).collect() };
        let body = EntryBody { decided_at: at.0, says: Some(entry_body::Says::Services(services)) };
        let raw = signer.sign(&body.encode_to_vec(), &[CONTEXT], at).encode_to_vec();
        limit("member's list of services", &raw, MAX_BYTES)?;
        Entry::parse(&raw)
    }

    pub(super) fn under_header(
        &self,
        metadata: Bytes,
        signer: &Signer,
        at: Wall,
    ) -> Result<Entry, FormatError> {
        Entry::parse(&signer.sign_with(Some(metadata), self.body(), &[CONTEXT], at).encode_to_vec())
    }

    /// The same for a BIC, under another root.
    pub(super) fn carried_over(&self, ca: &Authority, trc: &Trc, now: Wall) -> Option<Entry> {
        Entry::by_root(self.body(), CONTEXT, ca, trc, self.after(now)).ok()
    }

    pub(super) fn by_member(
        body: &[u8],
        context: &[u8],
        signer: &Signer,
        at: Wall,
    ) -> Result<Entry, FormatError> {
        Entry::parse(&signer.sign(body, &[context], at).encode_to_vec())
    }

    pub(super) fn by_root(
        body: &[u8],
        context: &[u8],
        ca: &Authority,
        trc: &Trc,
        at: Wall,
    ) -> Result<Entry, CannotIssue> {
        let root = ca.root(trc).ok_or(CannotIssue::NoRootKey(trc.id()))?;
        let name = signed::name_key(ca.isd_as, root.cert.key_id(), trc.id());
        Ok(Entry::parse(
            &signed::sign(&root.key, &name, None, body, &[context], at).encode_to_vec(),
        )?)
    }

    /// The time for an entry that is to follow this one, whatever the clock said then.
    pub fn after(&self, now: Wall) -> Wall {
        now.max(self.decided_at().max(self.head().signed_at) + Duration::from_nanos(1))
    }

    /// Reads what [`Entry::encode`] wrote.
    pub fn parse(raw: &[u8]) -> Result<Entry, FormatError> {
        limit("member's list of services", raw, MAX_BYTES + SIGNING_ROOM)?;
        let signed = Signed::parse(&SignedMessage::decode(raw)?)?;
        limit("key identifier", &signed.key_id, MAX_KEY_ID_BYTES)?;
        let (body, signer) = (EntryBody::decode(signed.body.clone())?, signed.isd_as);
        require(!signer.is_wildcard(), "an entry of names is signed by a member")?;
        let (slot, given_to, says) = match body.says {
            Some(entry_body::Says::Owner(wire::Owner { bic, isd_as })) => {
                limit("BIC's entry", raw, MAX_OWNER_BYTES)?;
                let bic = bic.parse().map_err(|_| FormatError::Rule("an entry has a bad BIC"))?;
                let member = Some(IsdAs(isd_as)).filter(|_| isd_as != 0);
                let is_own = member.is_none_or(|it| it.isd() == signer.isd() && !it.is_wildcard());
                require(is_own, "a domain can give a BIC only to one of its own members")?;
                (Slot::of_bic(signer.isd(), bic), member, Says::Owner(bic, member))
            }
            Some(entry_body::Says::Services(list)) => {
                (Slot::of_member(signer), None, Says::Services(read_services(&list.services)?))
            }
            None => return Err(FormatError::Rule("an entry of names is of an unknown kind")),
        };
        let id = MaterialId::of([&signed.message.header_and_body[..]]);
        let [at, owner] = [body.decided_at, given_to.unwrap_or_default().0].map(u64::to_be_bytes);
        let head = Head {
            slot,
            id,
            gist: if slot.is_of_bic() {
                MaterialId::of([&slot.to_bytes()[..], &at, &owner])
            } else {
                id
            },
            signer,
            key_id: signed.key_id[..].into(),
            heritage: Heritage::of(&signed),
            given_to,
            decided_at: Wall(body.decided_at),
            signed_at: signed.timestamp,
        };
        Ok(Entry(Arc::new((head, says, signed))))
    }

    /// The signed message.
    pub fn encode(&self) -> Bytes {
        self.0.2.message.encode_to_vec().into()
    }

    /// What it says.
    pub fn says(&self) -> &Says {
        &self.0.1
    }

    /// The services, if it is a list.
    pub fn services(&self) -> Option<&Services> {
        if let Says::Services(services) = self.says() { Some(services) } else { None }
    }

    /// What it is about.
    pub fn slot(&self) -> Slot {
        self.head().slot
    }

    /// When the operator decided.
    pub fn decided_at(&self) -> Wall {
        self.head().decided_at
    }

    /// The member whose root or key signed it.
    pub fn signed_by(&self) -> IsdAs {
        self.head().signer
    }

    /// How it names the key that signed it.
    pub fn key_id(&self) -> &[u8] {
        &self.head().key_id
    }

    /// Whether it takes the place of `other`, which has the same slot.
    pub fn overrides(&self, other: &Entry) -> bool {
        self.head().overrides(other.head())
    }

    /// Checks that `key` has signed it.
    pub fn verify(&self, key: &PublicKey) -> Result<(), TrustError> {
        self.verify_as(CONTEXT, key)
    }

    pub(super) fn verify_as(&self, context: &[u8], key: &PublicKey) -> Result<(), TrustError> {
        self.0.2.verify(key, &[context])
    }

    pub(super) fn signed(&self) -> &Signed {
        &self.0.2
    }

    pub(super) fn body(&self) -> &[u8] {
        &self.0.2.body
    }

    pub(super) fn has_root_in(&self, trc: &Trc) -> bool {
        trc.payload().of_kind(Kind::Root).any(|root| root.key_id() == self.key_id())
    }

    pub(super) fn head(&self) -> &Head {
        &self.0.0
    }
}

fn read_services(list: &[wire::Service]) -> Result<Services, FormatError> {
    require(list.len() <= MAX_SERVICES, "a member may publish 256 names at most")?;
    let mut services = Services::new();
    for wire::Service { name, instances } in list {
        require((1..=MAX_INSTANCES).contains(&instances.len()), "a name has 1 to 16 instances")?;
        require(instances.iter().all(|it| it.weight <= MAX_WEIGHT), "a weight is 1000 at most")?;
        let read = name.parse().ok().zip(instances.iter().map(read_instance).collect());
        let (name, instances): (Name, Arc<[Instance]>) =
            read.ok_or(FormatError::Rule("a list has a bad name or address"))?;
        let distinct = BTreeSet::from_iter(instances.iter().map(|it| (it.host, it.endpoint)));
        require(distinct.len() == instances.len(), "an address is given twice for one name")?;
        require(services.insert(name, instances).is_none(), "a list has a name twice")?;
    }
    Ok(services)
}

fn read_instance(it: &wire::Instance) -> Option<Instance> {
    let host = SocketAddr::new(crate::grant::read_ip(&it.ip)?, it.port.try_into().ok()?);
    Some(Instance { host, endpoint: it.endpoint.try_into().ok()?, weight: it.weight })
}

fn write_instance(it: &Instance) -> wire::Instance {
    let ip = crate::grant::write_ip(it.host.ip());
    wire::Instance {
        ip,
        port: it.host.port().into(),
        endpoint: it.endpoint.into(),
        weight: it.weight,
    }
}

//! Which links a member has, in its own signed words.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tessa_clock::Wall;
use tessa_proto::tessa::beacon::Relation;
use tessa_proto::tessa::map as pb;
use tessa_trust::Signer;
use tessa_wire::{IfId, IsdAs, LinkTo};

use crate::Malformed;
use crate::statement::Statement;
use crate::verify::Passing;

const KIND: &[u8] = b"tessa link list 1";

/// How messages name each type of link.
pub const RELATIONS: [(LinkTo, Relation); 4] = [
    (LinkTo::Core, Relation::Core),
    (LinkTo::Parent, Relation::Parent),
    (LinkTo::Child, Relation::Child),
    (LinkTo::Peer, Relation::Peer),
];

/// All links of one member, up or not. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LinkList(Arc<(Statement, Box<[ListedLink]>)>);

/// One end's view of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ListedLink {
    /// This end's number.
    pub id: IfId,
    /// The member at the far end.
    pub neighbour: IsdAs,
    /// What that is to this one.
    pub link_to: LinkTo,
    /// The far end's number, or 0 if it is not known.
    pub remote: IfId,
    /// One way.
    pub latency_us: u32,
}

impl LinkList {
    /// A list counts for so long, which bounds how old a map anybody can be shown. Cached segments
    /// may be as old.
    pub const LIFE: Duration = Duration::from_secs(3_600);

    /// Signs the list of the signer's member. Fails unless the links are in ascending order, or if
    /// there are over some 2,500.
    pub fn sign(signer: &Signer, links: &[ListedLink], now: Wall) -> Result<LinkList, Malformed> {
        let body = pb::LinkListBody { links: links.iter().map(ListedLink::encode).collect() };
        LinkList::decode(&Statement::sign(signer, KIND, &body, now))
    }

    /// Reads a list without checking its signature.
    pub fn decode(bytes: &[u8]) -> Result<LinkList, Malformed> {
        let (statement, body) = Statement::decode::<pb::LinkListBody>(KIND, bytes)?;
        let links: Option<Box<[_]>> = body.links.iter().map(ListedLink::decode).collect();
        let links = links.filter(|links| links.is_sorted_by(|a, b| a.id < b.id));
        Ok(LinkList(Arc::new((statement, links.ok_or(Malformed::OutOfRange)?))))
    }

    /// The encoded `SignedMessage`.
    pub fn bytes(&self) -> &Bytes {
        &self.statement().raw
    }

    /// The member that signed it.
    pub fn isd_as(&self) -> IsdAs {
        self.statement().signed.isd_as
    }

    /// The key that it signed with.
    pub fn key_id(&self) -> &[u8] {
        &self.statement().signed.key_id
    }

    /// When it was signed. The latest of a member's lists counts.
    pub fn signed_at(&self) -> Wall {
        self.statement().signed.timestamp
    }

    /// By ascending interface.
    pub fn links(&self) -> &[ListedLink] {
        &self.0.1
    }

    pub(crate) fn statement(&self) -> &Statement {
        &self.0.0
    }
}

impl ListedLink {
    /// Whether `other`, which the neighbour lists, may be the far end of this link of `member`.
    pub(super) fn may_end_at(&self, member: IsdAs, other: &ListedLink) -> bool {
        other.neighbour == member
            && other.link_to == self.link_to.reversed()
            && [0, other.id].contains(&self.remote)
            && [0, self.id].contains(&other.remote)
    }

    fn encode(&self) -> pb::ListedLink {
        let relation = RELATIONS.iter().find(|it| it.0 == self.link_to);
        pb::ListedLink {
            interface: self.id.into(),
            neighbour: self.neighbour.0,
            relation: relation.map_or(0, |it| it.1.into()),
            remote: self.remote.into(),
            latency_us: self.latency_us,
        }
    }

    fn decode(link: &pb::ListedLink) -> Option<ListedLink> {
        Some(ListedLink {
            id: link.interface.try_into().ok().filter(|&id| id != 0)?,
            neighbour: IsdAs(link.neighbour),
            link_to: RELATIONS.iter().find(|it| it.1 == link.relation())?.0,
            remote: link.remote.try_into().ok()?,
            latency_us: link.latency_us,
        })
    }
}

impl Passing for LinkList {
    fn statement_and_life(&self) -> (&Statement, Duration) {
        (self.statement(), LinkList::LIFE)
    }
}

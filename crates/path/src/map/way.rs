//! A path that has no segments yet, and a member's signed request for them.

use std::time::Duration;

use aws_lc_rs::digest::{Context, SHA256};
use bytes::Bytes;
use tessa_clock::Wall;
use tessa_proto::tessa::map as pb;
use tessa_trust::Signer;
use tessa_wire::{IfId, IsdAs, LinkTo};

use crate::combine::is_simple;
use crate::segment::truncated;
use crate::statement::Statement;
use crate::verify::Passing;
use crate::{Malformed, PathHop};

const KIND: &[u8] = b"tessa way request 1";

/// The hops from one network to another. No network comes twice, and no domain is entered again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Way(Box<[PathHop]>);

/// How far a path has come. It goes up, over core links or one peering link, and then down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Stage {
    /// It has only gone from child to parent.
    Up,
    /// Its last link was between cores.
    Across,
    /// It may only go from parent to child.
    Down,
}

/// Asks the members on a way to sign it. Its signer is the way's source, and is charged for it.
#[derive(Clone, Debug)]
pub struct WayRequest {
    statement: Statement,
    way: Way,
    asker: pb::Asker,
}

impl Stage {
    /// That of a path whose last link led to such a neighbour.
    pub fn after(link_to: LinkTo) -> Stage {
        match link_to {
            LinkTo::Parent => Stage::Up,
            LinkTo::Core => Stage::Across,
            LinkTo::Peer | LinkTo::Child => Stage::Down,
        }
    }

    /// Whether the path may go on to such a neighbour.
    pub fn allows(self, link_to: LinkTo) -> bool {
        matches!(
            (self, link_to),
            (Stage::Up, _) | (Stage::Across, LinkTo::Core) | (_, LinkTo::Child)
        )
    }
}

impl Way {
    /// As many as a message can name to its receiver.
    pub const MAX_NETWORKS: usize = 32;

    /// `None` unless these hops make one.
    pub fn new(hops: Vec<PathHop>) -> Option<Way> {
        let has_its_ends = |(at, hop): (usize, &PathHop)| {
            (hop.ingress == 0) == (at == 0) && (hop.egress == 0) == (at + 1 == hops.len())
        };
        let is_way = (2..=Way::MAX_NETWORKS).contains(&hops.len())
            && hops.iter().enumerate().all(has_its_ends)
            && is_simple(&hops);
        is_way.then(|| Way(hops.into()))
    }

    /// In the direction of travel.
    pub fn hops(&self) -> &[PathHop] {
        &self.0
    }

    /// As messages carry it.
    pub fn encode(&self) -> pb::Way {
        let interfaces = self.0.iter().flat_map(|hop| [hop.ingress, hop.egress]);
        pb::Way {
            networks: self.0.iter().map(|hop| hop.isd_as.0).collect(),
            interfaces: interfaces.map(u32::from).collect(),
        }
    }

    /// The inverse of [`Way::encode`].
    pub fn decode(way: &pb::Way) -> Option<Way> {
        let hop = |(&network, ids): (&u64, &[u32; 2])| {
            let [ingress, egress] = ids.map(|id| IfId::try_from(id).ok());
            Some(PathHop { isd_as: IsdAs(network), ingress: ingress?, egress: egress? })
        };
        let hops = way.networks.iter().zip(way.interfaces.as_chunks().0).map(hop);
        Way::new(hops.collect::<Option<_>>()?)
            .filter(|_| way.interfaces.len() == 2 * way.networks.len())
    }
}

impl WayRequest {
    /// It is honoured for so long: a round trip over the longest way, by clocks that differ.
    pub const LIFE: Duration = Duration::from_secs(20);

    /// Fails unless the way starts at the signer's member.
    pub fn sign(
        signer: &Signer,
        way: &Way,
        asker: pb::Asker,
        now: Wall,
    ) -> Result<WayRequest, Malformed> {
        let body = pb::WayRequestBody { way: Some(way.encode()), asker: Some(asker) };
        WayRequest::decode(&Statement::sign(signer, KIND, &body, now))
    }

    /// Reads a request without checking its signature.
    pub fn decode(bytes: &[u8]) -> Result<WayRequest, Malformed> {
        let (statement, body) = Statement::decode::<pb::WayRequestBody>(KIND, bytes)?;
        let way = body.way.as_ref().and_then(Way::decode);
        let way = way.filter(|way| way.0[0].isd_as == statement.signed.isd_as);
        let (way, asker) = way.zip(body.asker).ok_or(Malformed::OutOfRange)?;
        Ok(WayRequest { statement, way, asker })
    }

    /// The encoded `SignedMessage`.
    pub fn bytes(&self) -> &Bytes {
        &self.statement.raw
    }

    /// The member that signed it.
    pub fn by(&self) -> IsdAs {
        self.statement.signed.isd_as
    }

    /// What is to be signed.
    pub fn way(&self) -> &Way {
        &self.way
    }

    /// Who waits for it, inside that member.
    pub fn asker(&self) -> pb::Asker {
        self.asker
    }

    /// A hash of what was signed, by which a copy is known.
    pub fn id(&self) -> [u8; 16] {
        let mut hash = Context::new(&SHA256);
        hash.update(&self.statement.signed.message.header_and_body);
        truncated(hash)
    }

    pub(crate) fn statement(&self) -> &Statement {
        &self.statement
    }
}

impl Passing for WayRequest {
    fn statement_and_life(&self) -> (&Statement, Duration) {
        (self.statement(), WayRequest::LIFE)
    }
}

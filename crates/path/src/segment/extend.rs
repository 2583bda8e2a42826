//! Adding a member's signed entry to a segment.

use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use tessa_clock::Wall;
use tessa_proto::proto::control_plane::v1 as pb;
use tessa_trust::Signer;
use tessa_wire::{HopKey, IfId, IsdAs, hop_expiry};

use super::stamp::{Contents, Stamp};
use super::{EXP_TIME_UNIT, Malformed, Segment, next_beta};

/// One of the member's interfaces, as an entry describes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Port {
    /// Its number.
    pub id: IfId,
    /// The tag of its router, or 0.
    pub router: u16,
    /// The network at the far end.
    pub neighbour: IsdAs,
    /// The far end's number. Only peer entries carry it.
    pub remote: IfId,
    /// The link's MTU.
    pub mtu: u16,
    /// The link's latency, one way.
    pub latency_us: u32,
}

/// Originates, extends and terminates beacons for one member.
#[derive(Clone, Copy)]
pub struct Extender<'a> {
    /// Signs the entries, and names the member.
    pub signer: &'a Signer,
    /// Authenticates the hop fields.
    pub hop_key: &'a HopKey,
    /// The MTU inside the member's network.
    pub mtu: u16,
    /// The peering links to list.
    pub peers: &'a [Port],
    /// The time of signing.
    pub now: Wall,
}

/// Why an entry could not be added.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExtendError {
    /// No verifier would accept the entry.
    #[error("the member's certificate does not cover even the shortest life of this segment")]
    NotCovered,
    /// The result would be no segment: it loops, is too long, or was not addressed to us.
    #[error("the extended segment would be refused: {0}")]
    Malformed(#[from] Malformed),
}

impl Extender<'_> {
    /// Starts a beacon that lives for `lifetime`, or until the certificate ends. Hop fields count
    /// life in units of 337.5 s, so the timestamp is backdated by what is left over.
    ///
    /// Without `egress` the segment ends at once, and only serves to list a core's peers.
    pub fn originate(
        &self,
        egress: Option<&Port>,
        lifetime: Duration,
        seg_id: u16,
    ) -> Result<Segment, ExtendError> {
        self.originate_from(Wall(0), egress, lifetime, seg_id)
    }

    /// The same, but backdated no further than to `earliest`. It lives so much longer.
    pub fn originate_from(
        &self,
        earliest: Wall,
        egress: Option<&Port>,
        lifetime: Duration,
        seg_id: u16,
    ) -> Result<Segment, ExtendError> {
        let units = lifetime.as_millis().div_ceil(EXP_TIME_UNIT.as_millis()).clamp(1, 256) as u32;
        let start = self.now - (EXP_TIME_UNIT * units).saturating_sub(lifetime);
        let start = start.max(earliest.min(self.now));
        let timestamp = u32::try_from(start.as_secs()).map_err(|_| ExtendError::NotCovered)?;
        let info =
            pb::SegmentInformation { timestamp: timestamp.into(), segment_id: seg_id.into() }
                .encode_to_vec();
        let body = self.body(timestamp, seg_id, (units - 1) as u8, None, egress)?;
        let segment = pb::PathSegment { segment_info: info.clone().into(), as_entries: Vec::new() };
        self.append(&segment.encode_to_vec(), &[&info], &body)
    }

    /// Extends a beacon that came in by `ingress`, to leave by `egress` or, without one, to end
    /// here. The new hop lives as long as the origin's, or until the certificate ends.
    ///
    /// If the last entry is this member's own, the new one takes its place. So a member stores
    /// each beacon once, terminated, and can still pass it on.
    pub fn extend(
        &self,
        beacon: &Segment,
        ingress: &Port,
        egress: Option<&Port>,
    ) -> Result<Segment, ExtendError> {
        self.sign_onto(beacon, Some(ingress), egress)
    }

    /// The same, but without `ingress` it replaces the entry with which the member originated it.
    pub fn sign_onto(
        &self,
        beacon: &Segment,
        ingress: Option<&Port>,
        egress: Option<&Port>,
    ) -> Result<Segment, ExtendError> {
        let (index, beta) = self.place(beacon);
        let exp_time = beacon.hops()[0].exp_time;
        let body = self.body(beacon.timestamp(), beta, exp_time, ingress, egress)?;
        self.append(beacon.prefix(index), &beacon.associated_data(index), &body)
    }

    /// The stamp and the expiry that this member's entry on `beacon` would have, without signing.
    /// For a beacon that the member originated there is no `ingress`.
    ///
    /// If `beacon` ends with the member's own entry, the stamp names that entry's key. So a new key
    /// changes no stamp until the member has signed its stored copy again.
    pub fn foresee(
        &self,
        beacon: &Segment,
        ingress: Option<&Port>,
        egress: Option<&Port>,
    ) -> Result<(Stamp, Wall), ExtendError> {
        let ((index, beta), timestamp) = (self.place(beacon), beacon.timestamp());
        let exp_time = beacon.hops()[0].exp_time.min(self.longest_exp_time(timestamp)?);
        let id = |port: Option<&Port>| port.map_or(0, |port| port.id);
        let has_own = index < beacon.hops().len();
        let contents = Contents {
            key_id: if has_own { beacon.key_id(index) } else { self.signer.key_id() },
            mac: self.hop_key.mac(beta, timestamp, exp_time, id(ingress), id(egress)),
            routers: routers(ingress, egress),
            mtu: self.mtu_towards(egress),
            ingress_mtu: ingress.map_or(0, |port| port.mtu),
            latency_us: egress.map_or(0, |port| port.latency_us),
        };
        let peers = self.peers.iter().map(|peer| (peer.neighbour, peer.id, peer.remote, peer.mtu));
        let least = beacon.hops()[..index].iter().map(|hop| hop.exp_time).fold(exp_time, u8::min);
        Ok((Stamp::of(beacon, index, &contents, peers), hop_expiry(timestamp, least)))
    }

    /// Only the next entry names the link's MTU, and its member may give it a larger one than ours.
    fn mtu_towards(&self, egress: Option<&Port>) -> u16 {
        egress.map_or(self.mtu, |port| port.mtu.min(self.mtu))
    }

    /// The index of this member's entry, and the SegID there.
    fn place(&self, beacon: &Segment) -> (usize, u16) {
        match (beacon.hops().len(), beacon.last_hop()) {
            (count, last) if last.isd_as == self.signer.isd_as() => (count - 1, last.beta),
            (count, last) => (count, last.next_beta()),
        }
    }

    fn body(
        &self,
        timestamp: u32,
        beta: u16,
        exp_time: u8,
        ingress: Option<&Port>,
        egress: Option<&Port>,
    ) -> Result<pb::AsEntrySignedBody, ExtendError> {
        let exp_time = exp_time.min(self.longest_exp_time(timestamp)?);
        let (ingress_id, egress_id) = (ingress.map_or(0, |p| p.id), egress.map_or(0, |p| p.id));
        let mac = |beta, ingress| self.hop_key.mac(beta, timestamp, exp_time, ingress, egress_id);
        let hop_field = |beta, ingress: IfId| pb::HopField {
            ingress: ingress.into(),
            egress: egress_id.into(),
            exp_time: exp_time.into(),
            mac: Bytes::copy_from_slice(&mac(beta, ingress)),
        };
        let peer_beta = next_beta(beta, mac(beta, ingress_id));
        let peer_entry = |peer: &Port| pb::PeerEntry {
            peer_isd_as: peer.neighbour.0,
            peer_interface: peer.remote.into(),
            peer_mtu: peer.mtu.into(),
            hop_field: Some(hop_field(peer_beta, peer.id)),
        };
        let links = egress.into_iter().chain(self.peers);
        let latency = pb::LatencyInfo {
            intra: Default::default(),
            inter: links.map(|port| (port.id.into(), port.latency_us)).collect(),
        };
        Ok(pb::AsEntrySignedBody {
            isd_as: self.signer.isd_as().0,
            next_isd_as: egress.map_or(0, |port| port.neighbour.0),
            hop_entry: Some(pb::HopEntry {
                hop_field: Some(hop_field(beta, ingress_id)),
                ingress_mtu: ingress.map_or(0, |port| port.mtu.into()),
            }),
            peer_entries: self.peers.iter().map(peer_entry).collect(),
            mtu: self.mtu_towards(egress).into(),
            extensions: Some(pb::PathSegmentExtensions {
                static_info: Some(pb::StaticInfoExtension { latency: Some(latency) }),
                routers: self.router_tags(routers(ingress, egress)),
                notice_key: Bytes::copy_from_slice(&self.hop_key.notices().key().0),
            }),
        })
    }

    /// The peers' tags are no part of a [`Stamp`], which every release must compute alike. They only order paths, so
    /// a change to them can wait until the entry is next signed.
    fn router_tags(&self, [ingress, egress]: [u16; 2]) -> Option<pb::RouterExtension> {
        let peers = self.peers.iter().map(|peer| peer.router);
        let is_named = peers.clone().chain([ingress, egress]).any(|tag| tag != 0);
        let peers = peers.flat_map(u16::to_be_bytes).collect();
        is_named.then(|| pb::RouterExtension {
            ingress: ingress.into(),
            egress: egress.into(),
            peers,
        })
    }

    /// The greatest `exp_time` that the certificate covers.
    fn longest_exp_time(&self, timestamp: u32) -> Result<u8, ExtendError> {
        let (start, validity) = (Wall::from_secs(timestamp.into()), self.signer.validity());
        let units = (validity.until - start).as_millis() / EXP_TIME_UNIT.as_millis();
        match units.checked_sub(1) {
            Some(exp_time) if validity.from <= start => Ok(exp_time.min(255) as u8),
            _ => Err(ExtendError::NotCovered),
        }
    }

    /// A repeated field grows by appending, so the earlier bytes stay as they are.
    fn append(
        &self,
        earlier: &[u8],
        associated_data: &[&[u8]],
        body: &pb::AsEntrySignedBody,
    ) -> Result<Segment, ExtendError> {
        let signed = self.signer.sign(&body.encode_to_vec(), associated_data, self.now);
        let entry = pb::AsEntry { signed: Some(signed) };
        let tail = pb::PathSegment { segment_info: Bytes::new(), as_entries: vec![entry] };
        Ok(Segment::decode(&[earlier, &tail.encode_to_vec()].concat())?)
    }
}

fn routers(ingress: Option<&Port>, egress: Option<&Port>) -> [u16; 2] {
    [ingress, egress].map(|port| port.map_or(0, |port| port.router))
}

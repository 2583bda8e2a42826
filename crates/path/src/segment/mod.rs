//! SCION's signed path segments.
//!
//! A segment keeps the bytes that it arrived in, since signatures cover them and replies repeat
//! them. Beside them it keeps only its hops; peer entries, which are most of the bytes, are read
//! in place when somebody asks.

mod decode;
mod extend;
mod stamp;

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::digest::{Context, SHA256};
use bytes::Bytes;
use tessa_clock::{MAX_SKEW, Wall};
use tessa_wire::notice::NoticeKey;
use tessa_wire::{IfId, IsdAs};

pub(crate) use decode::exactly;
pub use decode::{MAX_HOPS, MAX_SEGMENT_BYTES, Malformed};
pub use extend::{ExtendError, Extender, Port};
pub use stamp::Stamp;

/// A well-formed segment or beacon whose signatures may not have been checked. Cheap to clone.
#[derive(Clone)]
pub struct Segment(Arc<Inner>);

struct Inner {
    raw: Bytes,
    info: Span,
    id: SegmentId,
    version: Version,
    originated_at: Wall,
    expiry: Wall,
    latency_us: u32,
    /// Where the last entry leads; zero once terminated.
    next: IsdAs,
    /// Never empty.
    hops: Box<[Hop]>,
}

/// One network's entry, in construction direction.
#[derive(Clone, Debug)]
pub struct Hop {
    /// The network.
    pub isd_as: IsdAs,
    /// Where the beacon came in; 0 at the origin.
    pub ingress: IfId,
    /// Where it went out; 0 at the end of a terminated segment.
    pub egress: IfId,
    /// A tag for the router of `ingress`: the same for all of this network's links on that router.
    /// 0 if the entry does not say.
    pub ingress_router: u16,
    /// Likewise for `egress`.
    pub egress_router: u16,
    /// The hop field's lifetime, in SCION's units.
    pub exp_time: u8,
    /// The hop field's authenticator.
    pub mac: [u8; 6],
    /// The SegID that `mac` was computed with.
    pub beta: u16,
    /// The MTU inside the network.
    pub mtu: u16,
    /// The MTU of the link behind `ingress`; 0 at the origin.
    pub ingress_mtu: u16,
    /// The declared latency from `ingress` to the far end of the link behind `egress`.
    pub latency_us: u32,
    header_and_body: Span,
    signature: Span,
    key_id: Span,
    body: Span,
}

/// A peering link that an entry offers in place of its ingress. It shares the hop's egress, and
/// its MAC was computed with [`Hop::next_beta`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PeerHop {
    /// The peer.
    pub isd_as: IsdAs,
    /// The interface on the entry's side.
    pub ingress: IfId,
    /// The interface on the peer's side.
    pub remote: IfId,
    /// The link's MTU.
    pub mtu: u16,
    /// The hop field's lifetime, in SCION's units.
    pub exp_time: u8,
    /// The hop field's authenticator.
    pub mac: [u8; 6],
}

/// A segment's sequence of interfaces: the first half of SCION's segment ID.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SegmentId(pub [u8; 16]);

/// Orders segments with one [`SegmentId`]: the greater replaces the lesser.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Version {
    /// The origin's timestamp, in seconds.
    pub timestamp: u32,
    /// When the last entry was signed.
    pub signed_at: Wall,
    /// Bytes of the last signature, so that all replicas break a tie alike.
    pub tie: u64,
}

/// What one entry's signature is checked with.
pub(crate) struct SignedParts<'a> {
    pub key_id: &'a [u8],
    pub header_and_body: &'a [u8],
    pub signature: &'a [u8],
}

/// A part of [`Inner::raw`].
#[derive(Clone, Copy, Debug, Default)]
struct Span {
    start: u32,
    end: u32,
}

impl Segment {
    /// The encoded `PathSegment`.
    pub fn bytes(&self) -> &Bytes {
        &self.0.raw
    }

    /// Its identity.
    pub fn id(&self) -> SegmentId {
        self.0.id
    }

    /// Its rank among the segments with its identity.
    pub fn version(&self) -> Version {
        self.0.version
    }

    /// The origin's timestamp, as the info field carries it.
    pub fn timestamp(&self) -> u32 {
        self.0.version.timestamp
    }

    /// When the origin signed. The timestamp may be earlier, to shorten the segment's life.
    pub fn originated_at(&self) -> Wall {
        self.0.originated_at
    }

    /// Whether its origin says that it replaced the beacon before only for its age.
    pub fn is_routine(&self) -> bool {
        self.hops()[0].beta % 2 == 1
    }

    /// When its shortest-lived hop field expires.
    pub fn expiry(&self) -> Wall {
        self.0.expiry
    }

    /// Whether it is unexpired on every clock that is within bounds of `now`.
    pub fn servable(&self, now: Wall) -> bool {
        now + MAX_SKEW < self.0.expiry
    }

    /// Whether routers would refuse it as yet to begin.
    pub fn is_dated_ahead(&self, now: Wall) -> bool {
        Wall::from_secs(self.timestamp().into()) > now + crate::EXP_TIME_UNIT
    }

    /// The entries, from the origin on. Never empty.
    pub fn hops(&self) -> &[Hop] {
        &self.0.hops
    }

    /// The last entry.
    pub fn last_hop(&self) -> &Hop {
        self.0.hops.last().expect("decoding refuses a segment without entries")
    }

    /// The origin.
    pub fn first(&self) -> IsdAs {
        self.0.hops[0].isd_as
    }

    /// The network that signed last.
    pub fn last(&self) -> IsdAs {
        self.last_hop().isd_as
    }

    /// Whether its last entry still leads somewhere.
    pub fn is_beacon(&self) -> bool {
        self.0.next != IsdAs(0)
    }

    /// Who may withdraw it: a segment's registrant, or the network that a beacon was sent to.
    pub fn owner(&self) -> IsdAs {
        if self.is_beacon() { self.0.next } else { self.last() }
    }

    /// The declared latency from end to end, a beacon's last link included.
    pub fn latency_us(&self) -> u32 {
        self.0.latency_us
    }

    /// The smallest MTU on the way.
    pub fn mtu(&self) -> u16 {
        let mtus = self.hops().iter().flat_map(|hop| [hop.mtu, hop.ingress_mtu]);
        mtus.filter(|&mtu| mtu != 0).min().unwrap_or(0)
    }

    /// The peer entries of hop `index`.
    pub fn peers(&self, index: usize) -> impl Iterator<Item = PeerHop> {
        decode::peers(self.body(index))
    }

    /// The declared latency of the peering link behind interface `ingress` of hop `index`.
    pub fn peer_latency_us(&self, index: usize, ingress: IfId) -> u32 {
        decode::link_latency_us(self.body(index), ingress)
    }

    /// The [tag](Hop::ingress_router) of that link's router, or 0.
    pub fn peer_router(&self, index: usize, ingress: IfId) -> u16 {
        decode::peer_router(self.body(index), ingress).unwrap_or(0)
    }

    /// What checks the busy notices that hop `index` draws. A member without it reports no queues.
    pub fn notice_key(&self, index: usize) -> Option<NoticeKey> {
        decode::notice_key(self.body(index))
    }

    /// The subject key ID that hop `index` was signed with.
    pub fn key_id(&self, index: usize) -> &[u8] {
        self.hops().get(index).map_or(&[], |hop| self.slice(hop.key_id))
    }

    /// The beacon that its first `count` entries make, if it has so many and they are any.
    pub fn head(&self, count: usize) -> Option<Segment> {
        let is_within = (1..self.hops().len()).contains(&count);
        Segment::decode(is_within.then(|| self.prefix(count))?).ok()
    }

    pub(crate) fn signed(&self, hop: &Hop) -> SignedParts<'_> {
        SignedParts {
            key_id: self.slice(hop.key_id),
            header_and_body: self.slice(hop.header_and_body),
            signature: self.slice(hop.signature),
        }
    }

    pub(crate) fn info(&self) -> &[u8] {
        self.slice(self.0.info)
    }

    /// What the signature of entry `index` covers besides the entry itself.
    pub(crate) fn associated_data(&self, index: usize) -> Vec<&[u8]> {
        let earlier = self.hops().iter().take(index).map(|hop| self.signed(hop));
        let mut parts = vec![self.info()];
        parts.extend(earlier.flat_map(|signed| [signed.header_and_body, signed.signature]));
        parts
    }

    /// The encoded segment of the first `count` entries. An entry ends with its signature.
    fn prefix(&self, count: usize) -> &[u8] {
        let last = self.hops()[..count].last().map_or(self.0.info, |hop| hop.signature);
        self.slice(Span { start: 0, end: last.end })
    }

    fn body(&self, index: usize) -> &[u8] {
        self.hops().get(index).map_or(&[], |hop| self.slice(hop.body))
    }

    fn slice(&self, span: Span) -> &[u8] {
        &self.0.raw[span.range()]
    }
}

impl PartialEq for Segment {
    fn eq(&self, other: &Segment) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self.bytes() == other.bytes()
    }
}

impl Eq for Segment {}

/// As in `1-ff00:0:110 1>6 1-ff00:0:120`.
impl fmt::Display for Segment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for hop in self.hops() {
            if hop.ingress != 0 {
                write!(f, "{} ", hop.ingress)?;
            }
            write!(f, "{}", hop.isd_as)?;
            if hop.egress != 0 {
                write!(f, " {}>", hop.egress)?;
            }
        }
        Ok(())
    }
}

impl fmt::Debug for Segment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "[{self} at {}]", self.timestamp())
    }
}

impl Hop {
    /// The SegID after this hop: that of the next hop's MAC, and of this hop's peer entries.
    pub fn next_beta(&self) -> u16 {
        next_beta(self.beta, self.mac)
    }
}

fn next_beta(beta: u16, mac: [u8; 6]) -> u16 {
    beta ^ u16::from_be_bytes([mac[0], mac[1]])
}

/// Eight bytes of an ECDSA signature's r, which is random. Unlike s, nobody else can alter it.
fn nonce(signature: &[u8]) -> u64 {
    signature.get(8..).and_then(<[u8]>::first_chunk).copied().map_or(0, u64::from_be_bytes)
}

/// One unit of a hop field's `exp_time`.
pub const EXP_TIME_UNIT: Duration = Duration::from_millis(337_500);

impl SegmentId {
    /// The identity of the segment with these (network, ingress, egress) hops.
    pub fn of(hops: impl IntoIterator<Item = (IsdAs, IfId, IfId)>) -> SegmentId {
        let mut hash = Context::new(&SHA256);
        for (isd_as, ingress, egress) in hops {
            let packed =
                u128::from(isd_as.0) << 32 | u128::from(ingress) << 16 | u128::from(egress);
            hash.update(&packed.to_be_bytes()[4..]);
        }
        SegmentId(truncated(hash))
    }
}

/// The first `N` bytes of a hash.
pub(crate) fn truncated<const N: usize>(hash: Context) -> [u8; N] {
    *hash.finish().as_ref().first_chunk().expect("no caller asks for more than SHA-256 gives")
}

impl fmt::Display for SegmentId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl fmt::Debug for SegmentId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl Version {
    /// Big-endian, so that the bytes sort as the versions do.
    pub fn to_bytes(self) -> [u8; 20] {
        let mut bytes = [0; 20];
        bytes[..4].copy_from_slice(&self.timestamp.to_be_bytes());
        bytes[4..12].copy_from_slice(&self.signed_at.0.to_be_bytes());
        bytes[12..].copy_from_slice(&self.tie.to_be_bytes());
        bytes
    }

    /// The inverse of [`Version::to_bytes`].
    pub fn from_bytes(bytes: [u8; 20]) -> Version {
        let [a, b, c, d, rest @ ..] = bytes;
        let rest = u128::from_be_bytes(rest);
        let timestamp = u32::from_be_bytes([a, b, c, d]);
        Version { timestamp, signed_at: Wall((rest >> 64) as u64), tie: rest as u64 }
    }
}

impl Span {
    /// Where `part` lies in `whole`. An absent field is an empty slice from anywhere.
    fn of(part: &[u8], whole: &[u8]) -> Span {
        let start = part.first().and_then(|first| whole.element_offset(first)).unwrap_or(0);
        Span { start: start as u32, end: (start + part.len()) as u32 }
    }

    fn range(self) -> Range<usize> {
        self.start as usize..self.end as usize
    }
}

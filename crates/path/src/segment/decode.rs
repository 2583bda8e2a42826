//! From bytes to a well-formed [`Segment`]. The field numbers are those of `scion/seg.proto`.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tessa_clock::Wall;
use tessa_proto::fields::{FieldError, Fields, Record, Value, repeated};
use tessa_wire::notice::NoticeKey;
use tessa_wire::{IfId, IsdAs, hop_expiry};

use super::{Hop, Inner, PeerHop, Segment, SegmentId, Span, Version, nonce};

/// The most entries in a segment: what a packet's header can count.
pub const MAX_HOPS: usize = 63;

/// The most bytes in a segment: room for some 1,500 peer entries.
pub const MAX_SEGMENT_BYTES: usize = 64 * 1024;

/// Why bytes are not a segment, link state or withdrawal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    /// Not protobuf, or cut short.
    #[error("it is not a whole protobuf message")]
    Encoding,
    /// A number or a MAC does not fit its place in a packet.
    #[error("a field is out of range")]
    OutOfRange,
    /// Past the limit on bytes, entries or items.
    #[error("it is too large")]
    TooLarge,
    /// No segment information, or no entry.
    #[error("it is empty")]
    Empty,
    /// The entries do not follow one another, or an interface is missing or superfluous.
    #[error("its entries do not form a path")]
    Disconnected,
    /// A network appears twice.
    #[error("it passes {0} twice")]
    Loop(IsdAs),
    /// An entry's key belongs to another network.
    #[error("the entry of {0} names another network's key")]
    ForeignKey(IsdAs),
    /// A peer entry does not share its hop's egress, or names no link.
    #[error("a peer entry of {0} does not match its hop")]
    PeerEntry(IsdAs),
    /// It holds something that only another implementation would read, and no signature covers.
    #[error("it has unsigned or repeated parts")]
    Unsigned,
}

impl From<FieldError> for Malformed {
    fn from(error: FieldError) -> Malformed {
        match error {
            FieldError::Encoding => Malformed::Encoding,
            FieldError::OutOfRange => Malformed::OutOfRange,
        }
    }
}

impl Segment {
    /// Reads a `PathSegment`, terminated or not, and checks its shape but not its signatures.
    /// Copies `bytes`, so that a stored segment does not pin the buffer that it came in.
    pub fn decode(bytes: &[u8]) -> Result<Segment, Malformed> {
        if bytes.len() > MAX_SEGMENT_BYTES {
            return Err(Malformed::TooLarge);
        }
        let mut fields = Fields(bytes);
        let Some((1, Value::Bytes(info))) = fields.next().transpose()? else {
            return Err(Malformed::Empty);
        };
        let header = Record::<2>::read(info)?;
        let (timestamp, mut beta) = (header.number(1)?, header.number(2)?);

        let mut hops: Vec<Hop> = Vec::with_capacity(8);
        let (mut next, mut exp_time) = (IsdAs(0), u8::MAX);
        let (mut originated_at, mut signed_at) = (None, Wall(0));
        for field in fields {
            let (2, Value::Bytes(entry)) = field? else { return Err(Malformed::Unsigned) };
            if hops.len() == MAX_HOPS {
                return Err(Malformed::TooLarge);
            }
            let entry = Entry::read(entry, beta, bytes)?;
            entry.check_follows(&hops, next)?;
            (next, signed_at, beta) = (entry.next, entry.signed_at, entry.hop.next_beta());
            originated_at.get_or_insert(signed_at);
            exp_time = exp_time.min(entry.least_exp_time);
            hops.push(entry.hop);
        }
        let tie = nonce(&bytes[hops.last().ok_or(Malformed::Empty)?.signature.range()]);
        Ok(Segment(Arc::new(Inner {
            raw: Bytes::copy_from_slice(bytes),
            info: Span::of(info, bytes),
            id: SegmentId::of(hops.iter().map(|hop| (hop.isd_as, hop.ingress, hop.egress))),
            version: Version { timestamp, signed_at, tie },
            originated_at: originated_at.unwrap_or_default(),
            expiry: hop_expiry(timestamp, exp_time),
            latency_us: hops.iter().fold(0, |sum, hop| sum.saturating_add(hop.latency_us)),
            next,
            hops: hops.as_slice().into(),
        })))
    }
}

/// A message of fields 1 to `N` and nothing else. Outside the signatures anybody could add bytes,
/// which we would store and pass on, and which another parser might merge into what was signed.
pub(crate) fn exactly<const N: usize>(message: &[u8]) -> Result<[&[u8]; N], Malformed> {
    let mut fields = Fields(message);
    let mut parts = [&[][..]; N];
    for (wanted, part) in (1..).zip(&mut parts) {
        match fields.next().transpose()? {
            Some((number, Value::Bytes(bytes))) if number == wanted => *part = bytes,
            _ => return Err(Malformed::Unsigned),
        }
    }
    fields.next().map_or(Ok(parts), |_| Err(Malformed::Unsigned))
}

struct Entry {
    hop: Hop,
    next: IsdAs,
    signed_at: Wall,
    least_exp_time: u8,
}

impl Entry {
    fn read(entry: &[u8], beta: u16, whole: &[u8]) -> Result<Entry, Malformed> {
        let [signed] = exactly(entry)?;
        let [header_and_body, signature] = exactly(signed)?;
        let parts = Record::<2>::read(header_and_body)?;
        let header = Record::<3>::read(parts.bytes(1))?;
        let (key, time) =
            (Record::<2>::read(header.bytes(2))?, Record::<2>::read(header.bytes(3))?);
        let signed_at = Wall::from_secs(time.number(1)?) + Duration::from_nanos(time.number(2)?);
        let body = Record::<6>::read(parts.bytes(2))?;
        let isd_as = IsdAs(body.number(1)?);
        if IsdAs(key.number(1)?) != isd_as || isd_as.is_wildcard() {
            return Err(Malformed::ForeignKey(isd_as));
        }
        let hop_entry = Record::<2>::read(body.bytes(3))?;
        let HopField { ingress, egress, exp_time, mac } = HopField::read(hop_entry.bytes(1))?;

        let mut least_exp_time = exp_time;
        for peer in repeated(parts.bytes(2), 4) {
            let (peer, peer_egress) = read_peer(peer?)?;
            if peer_egress != egress || peer.ingress == 0 || peer.isd_as.is_wildcard() {
                return Err(Malformed::PeerEntry(isd_as));
            }
            least_exp_time = least_exp_time.min(peer.exp_time);
        }
        let latency = latency_info(body.bytes(6))?;
        let routers = repeated(body.bytes(6), ROUTERS).last().transpose()?;
        let routers = Record::<2>::read(routers.unwrap_or_default())?;
        let hop = Hop {
            isd_as,
            ingress,
            egress,
            ingress_router: routers.number(1)?,
            egress_router: routers.number(2)?,
            exp_time,
            mac,
            beta,
            mtu: body.number(5)?,
            ingress_mtu: hop_entry.number(2)?,
            latency_us: look_up(latency, INTRA, ingress)?
                .saturating_add(look_up(latency, INTER, egress)?),
            header_and_body: Span::of(header_and_body, whole),
            signature: Span::of(signature, whole),
            key_id: Span::of(key.bytes(2), whole),
            body: Span::of(parts.bytes(2), whole),
        };
        Ok(Entry { hop, next: IsdAs(body.number(2)?), signed_at, least_exp_time })
    }

    /// `expected` is the network that the last of `earlier` leads to.
    fn check_follows(&self, earlier: &[Hop], expected: IsdAs) -> Result<(), Malformed> {
        let Entry { hop, next, .. } = self;
        let enters = match earlier {
            [] => hop.ingress == 0,
            _ => hop.ingress != 0 && hop.isd_as == expected,
        };
        let leaves = if hop.egress == 0 { *next == IsdAs(0) } else { !next.is_wildcard() };
        if !enters || !leaves {
            return Err(Malformed::Disconnected);
        }
        if earlier.iter().chain([hop]).any(|seen| seen.isd_as == *next) {
            return Err(Malformed::Loop(*next));
        }
        Ok(())
    }
}

struct HopField {
    ingress: IfId,
    egress: IfId,
    exp_time: u8,
    mac: [u8; 6],
}

impl HopField {
    #[inline]
    fn read(message: &[u8]) -> Result<HopField, Malformed> {
        let field = Record::<4>::read(message)?;
        Ok(HopField {
            ingress: field.number(1)?,
            egress: field.number(2)?,
            exp_time: field.number(3)?,
            mac: field.bytes(4).try_into().map_err(|_| Malformed::OutOfRange)?,
        })
    }
}

/// A peer entry and its egress.
#[inline]
fn read_peer(message: &[u8]) -> Result<(PeerHop, IfId), Malformed> {
    let entry = Record::<4>::read(message)?;
    let HopField { ingress, egress, exp_time, mac } = HopField::read(entry.bytes(4))?;
    let (isd_as, remote, mtu) = (IsdAs(entry.number(1)?), entry.number(2)?, entry.number(3)?);
    Ok((PeerHop { isd_as, ingress, remote, mtu, exp_time, mac }, egress))
}

/// The peer entries of a body that [`Segment::decode`] accepted.
pub(super) fn peers(body: &[u8]) -> impl Iterator<Item = PeerHop> {
    repeated(body, 4).filter_map(|entry| Some(read_peer(entry.ok()?).ok()?.0))
}

/// What a body declares for the link behind `interface`, or 0.
pub(super) fn link_latency_us(body: &[u8], interface: IfId) -> u32 {
    let latency = Record::<6>::read(body).and_then(|body| latency_info(body.bytes(6)));
    latency.and_then(|latency| look_up(latency, INTER, interface)).unwrap_or(0)
}

/// The tag that a body gives the router of the peering link behind `interface`.
pub(super) fn peer_router(body: &[u8], interface: IfId) -> Option<u16> {
    let routers = repeated(Record::<6>::read(body).ok()?.bytes(6), ROUTERS).last()?.ok()?;
    let (tags, _) = Record::<3>::read(routers).ok()?.bytes(3).as_chunks();
    let (_, tag) = peers(body).zip(tags).find(|(peer, _)| peer.ingress == interface)?;
    Some(u16::from_be_bytes(*tag))
}

/// The key that a body announces for busy notices.
pub(super) fn notice_key(body: &[u8]) -> Option<NoticeKey> {
    let key = repeated(Record::<6>::read(body).ok()?.bytes(6), NOTICE_KEY).last()?.ok()?;
    key.try_into().ok().map(NoticeKey)
}

const ROUTERS: u64 = 1000;
const NOTICE_KEY: u64 = 1001;
const INTRA: u64 = 1;
const INTER: u64 = 2;

fn latency_info(extensions: &[u8]) -> Result<&[u8], FieldError> {
    let static_info = Record::<1>::read(extensions)?.bytes(1);
    Ok(Record::<1>::read(static_info)?.bytes(1))
}

fn look_up(latency: &[u8], map: u64, interface: IfId) -> Result<u32, FieldError> {
    if interface != 0 {
        for pair in repeated(latency, map) {
            let pair = Record::<2>::read(pair?)?;
            if pair.number::<u64>(1)? == u64::from(interface) {
                return pair.number(2);
            }
        }
    }
    Ok(0)
}

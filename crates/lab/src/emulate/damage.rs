//! What a degraded link does to one packet.

use std::time::Duration;

use fastrand::Rng;
use tessa_endpoint::Prefix;
use tessa_wire::{CONTROL_CLASS, Host, Packet, PathType, ScionPath, notice, protocol};

use crate::scenario::Degradation;

/// The most that a reordered packet, or a duplicate, lags.
const MAX_LAG: Duration = Duration::from_millis(20);
const UDP_HEADER_LEN: usize = 8;

/// What becomes of a packet that is not lost.
#[derive(Clone, Copy, Debug, Default)]
pub struct Fate {
    /// On top of the link's latency.
    pub delay: Duration,
    /// The delay of a second copy.
    pub duplicate: Option<Duration>,
    /// The index of the hop field that was altered.
    pub bad_hop: Option<u8>,
    /// Whether to [`corrupt`] it.
    pub corrupt: bool,
}

/// Whether a packet is an endpoint's, rather than BFD, SCMP, a busy notice, control traffic or a flood.
#[inline]
pub fn is_endpoint_traffic(packet: &Packet<&[u8]>) -> bool {
    ![CONTROL_CLASS, super::FLOOD_CLASS].contains(&packet.traffic_class())
        // Control traffic beyond a link's share has lost its class.
        && !matches!(packet.src_host(), Ok(Host::Service(_)))
        && !matches!(packet.dst_host(), Ok(Host::Service(_)))
        && !matches!(packet.next_header(), protocol::BFD | protocol::SCMP | protocol::LINK_REPORT)
        && !notice::is_from_router(packet)
}

/// Whether an endpoint's UDP payload says that its receiver chose the path.
pub fn is_returning(payload: &[u8]) -> bool {
    Prefix::parse(payload).is_some_and(|(prefix, _)| prefix.kind.is_returning())
}

/// Draws a packet's fate, and alters a hop field if that is part of it. `None` means lost.
/// `enqueue` says how long a packet of some length waits at a hostile link, if it finds room.
pub fn draw(
    how: &Degradation,
    enqueue: impl FnOnce(usize) -> Option<Duration>,
    bytes: &mut [u8],
    rng: &mut Rng,
) -> Option<Fate> {
    let packet = Packet::parse(&*bytes).ok();
    if how.hostile && !packet.as_ref().is_some_and(is_endpoint_traffic) {
        return Some(Fate::default());
    }
    let is_udp = packet.is_some_and(|packet| packet.next_header() == protocol::UDP);
    // An honest line cannot tell packets apart, and has already lost and queued whole datagrams.
    let loss = if how.hostile { how.loss } else { 0.0 };
    let [lost, corrupt, duplicate, reorder, bad_hop] =
        [loss, how.corrupt, how.duplicate, how.reorder, how.bad_hop].map(|share| rng.f64() < share);
    // Nothing but the underlay's checksum guards BFD and SCMP, and that would drop them.
    if lost || (corrupt && !is_udp) || how.mtu.is_some_and(|mtu| bytes.len() > mtu.into()) {
        return None;
    }
    let queued = if how.hostile { enqueue(bytes.len())? } else { Duration::ZERO };
    let delay = queued + Duration::from_secs_f64(how.delay_ms / 1e3);
    let mut lagging = || delay + MAX_LAG.mul_f64(rng.f64());
    Some(Fate {
        delay: if reorder { lagging() } else { delay },
        duplicate: duplicate.then(lagging),
        bad_hop: if bad_hop { alter_hop(bytes, rng) } else { None },
        corrupt,
    })
}

/// Flips one bit of what a UDP packet carries. Addresses stay, so that it goes nowhere new. So does
/// [`is_returning`], by which later links tell whose policy binds it.
pub fn corrupt(bytes: &mut [u8], rng: &mut Rng) {
    let payload_len = Packet::parse(&*bytes).map_or(0, |packet| packet.payload().len());
    if payload_len > UDP_HEADER_LEN {
        let start = bytes.len() - (payload_len - UDP_HEADER_LEN);
        let payload = &mut bytes[start..];
        let was_returning = is_returning(payload);
        loop {
            let (at, bit) = (rng.usize(..payload.len()), 1 << rng.u8(..8));
            payload[at] ^= bit;
            if is_returning(payload) == was_returning {
                return;
            }
            payload[at] ^= bit;
        }
    }
}

/// Changes the MAC of a hop that no router has checked yet.
fn alter_hop(bytes: &mut [u8], rng: &mut Rng) -> Option<u8> {
    let mut packet = Packet::parse(bytes).ok().filter(|p| p.path_type() == PathType::Scion)?;
    let mut path = ScionPath::parse(packet.path_bytes_mut()).ok()?;
    let index = rng.usize(path.meta().curr_hop.into()..path.meta().hops());
    let mut hop = path.hop_at(index);
    hop.mac[rng.usize(..hop.mac.len())] ^= rng.u8(1..);
    path.set_hop_at(index, hop);
    Some(index as u8)
}

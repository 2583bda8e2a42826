//! How a QUIC datagram rides in UDP over SCION.
//!
//! ```text
//! version:4 bits, flags:4 bits | dial:8 bytes | pair:2 bytes | QUIC datagram, or half of one
//! ```
//!
//! QUIC needs 1,200 bytes, which a long path's header does not leave on a 1,280-byte link. There
//! a datagram travels as two halves with the same `pair`. `dial` is the dialler's random number
//! for the connection; it stands in for an address, so that the path can change under QUIC.

use std::net::SocketAddr;

use tessa_wire::{CONTROL_CLASS, Header, RawPath, ScionAddr};

/// The size of our QUIC datagrams.
pub const QUIC_BYTES: usize = 1200;

const HEADER_BYTES: usize = 11;
const VERSION: u8 = 0x10;
const TO_DIALLER: u8 = 8;
/// The dialler's path needs halves, so replies on it do too.
const NARROW: u8 = 4;
const FIRST_HALF: u8 = 2;
const SECOND_HALF: u8 = 1;

/// One direction of one connection, on its present path.
#[derive(Clone, Debug)]
pub struct Carrier {
    pub to: ScionAddr,
    pub path: RawPath,
    pub next_hop: SocketAddr,
    pub dial: u64,
    pub to_dialler: bool,
    pub narrow: bool,
}

/// Writes carriers' packets.
pub struct Packer {
    pub local: ScionAddr,
    pair: u16,
    payload: Vec<u8>,
    packet: Vec<u8>,
}

impl Packer {
    pub fn new(local: ScionAddr) -> Packer {
        Packer { local, pair: 0, payload: Vec::new(), packet: Vec::new() }
    }

    /// Whether a whole datagram on `path` could be over `mtu`.
    pub fn is_narrow(path: &RawPath, mtu: u16) -> bool {
        // The common header, addresses with IPv6 hosts, and UDP.
        const OTHER_HEADERS: usize = 12 + 48 + 8;
        OTHER_HEADERS + path.as_bytes().len() + HEADER_BYTES + QUIC_BYTES > usize::from(mtu)
    }

    /// Hands `out` the one or two SCION packets for `datagram`.
    pub fn pack(
        &mut self,
        carrier: &Carrier,
        datagram: &[u8],
        out: &mut impl FnMut(SocketAddr, &[u8]),
    ) {
        let flag = |set, bit| if set { bit } else { 0 };
        let flags = VERSION | flag(carrier.to_dialler, TO_DIALLER) | flag(carrier.narrow, NARROW);
        let split = carrier.narrow && datagram.len() > QUIC_BYTES / 2;
        let (first, second) = datagram.split_at(datagram.len() / 2);
        let parts: &[_] =
            if split { &[(FIRST_HALF, first), (SECOND_HALF, second)] } else { &[(0, datagram)] };
        self.pair = self.pair.wrapping_add(1);
        let header = Header {
            traffic_class: CONTROL_CLASS,
            ..Header::new(self.local, carrier.to, &carrier.path)
        };
        for (half, part) in parts {
            self.payload.clear();
            self.payload.push(flags | half);
            self.payload.extend(carrier.dial.to_be_bytes());
            self.payload.extend(self.pair.to_be_bytes());
            self.payload.extend_from_slice(part);
            self.packet.clear();
            header.write_udp(&mut self.packet, &self.payload);
            out(carrier.next_hop, &self.packet);
        }
    }
}

/// A received UDP payload.
pub struct Carried<'a> {
    pub dial: u64,
    flags: u8,
    pair: u16,
    part: &'a [u8],
}

impl<'a> Carried<'a> {
    pub fn parse(payload: &'a [u8]) -> Option<Carried<'a>> {
        let (&flags, rest) = payload.split_first().filter(|(flags, _)| *flags & 0xf0 == VERSION)?;
        let (dial, rest) = rest.split_first_chunk()?;
        let (pair, part) = rest.split_first_chunk()?;
        let (dial, pair) = (u64::from_be_bytes(*dial), u16::from_be_bytes(*pair));
        (part.len() <= QUIC_BYTES).then_some(Carried { dial, flags, pair, part })
    }

    pub fn is_to_dialler(&self) -> bool {
        self.flags & TO_DIALLER != 0
    }

    pub fn is_narrow(&self) -> bool {
        self.flags & NARROW != 0
    }
}

/// Halves that wait for their other half. When it is full, the oldest is dropped.
#[derive(Default)]
pub struct Halves(std::collections::VecDeque<((u64, u16, u8), Vec<u8>)>);

impl Halves {
    const CAPACITY: usize = 64;

    /// The datagram that `carried` is or completes.
    pub fn join(&mut self, carried: &Carried<'_>) -> Option<Vec<u8>> {
        const BOTH: u8 = FIRST_HALF | SECOND_HALF;
        let half = carried.flags & BOTH;
        if half == 0 {
            return Some(carried.part.to_vec());
        }
        let other = (carried.dial, carried.pair, half ^ BOTH);
        let Some(at) = self.0.iter().rposition(|(key, _)| *key == other) else {
            if self.0.len() == Halves::CAPACITY {
                self.0.pop_front();
            }
            self.0.push_back(((carried.dial, carried.pair, half), carried.part.to_vec()));
            return None;
        };
        let (_, waiting) = self.0.remove(at)?;
        Some(
            if half == FIRST_HALF { [carried.part, &waiting] } else { [&waiting, carried.part] }
                .concat(),
        )
    }
}

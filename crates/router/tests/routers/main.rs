//! The router's logic, in a small network of routers joined in memory.
//!
//! Each scenario runs with one router per network and with one per link. An error counts only
//! once it has travelled all the way back to the sender.

mod aliases;
mod forwarding;
mod keepalives;
mod lanes;
mod loss;
mod net;
mod notices;
mod refusals;
mod vouching;

use tessa_wire::scmp::ScmpError;
use tessa_wire::{Packet, RawPath, Scmp};

use crate::net::*;

const BOTH: [Routers; 2] = [Routers::One, Routers::OnePerLink];

/// Every shape of path: its name, its ends and the path.
fn shapes() -> Vec<(&'static str, u16, u16, RawPath)> {
    let (to_5, to_6, to_7) = (segment(&[1, 3, 5]), segment(&[1, 3, 6]), segment(&[2, 4, 7]));
    let (to_3, to_4, core) = (segment(&[1, 3]), segment(&[2, 4]), segment(&[2, 1]));
    let shapes = [
        ("up", 5, 1, vec![to_5.up(0)]),
        ("down", 1, 5, vec![to_5.down(0)]),
        ("part of up", 5, 3, vec![to_5.up(1)]),
        ("part of down", 3, 5, vec![to_5.down(1)]),
        ("core", 1, 2, vec![core.up(0)]),
        ("up, core", 5, 2, vec![to_5.up(0), core.up(0)]),
        ("core, down", 1, 7, vec![core.up(0), to_7.down(0)]),
        ("up, down", 7, 5, vec![to_7.up(0), segment(&[2, 3, 5]).down(0)]),
        ("up, core, down", 5, 7, vec![to_5.up(0), core.up(0), to_7.down(0)]),
        ("shortcut", 5, 6, vec![to_5.up(1), to_6.down(1)]),
        ("peering above both", 5, 7, vec![to_5.peering(1, 4, false), to_7.peering(1, 3, true)]),
        ("peering at the source", 3, 7, vec![to_3.peering(1, 4, false), to_7.peering(1, 3, true)]),
        ("peering at the end", 5, 4, vec![to_5.peering(1, 4, false), to_4.peering(1, 3, true)]),
        ("peering at both", 3, 4, vec![to_3.peering(1, 4, false), to_4.peering(1, 3, true)]),
    ];
    shapes.into_iter().map(|(name, from, to, parts)| (name, from, to, path(&parts))).collect()
}

fn path(parts: &[Part]) -> RawPath {
    RawPath::scion(parts).unwrap()
}

/// From 5 to 7 over 3, 1, 2 and 4.
fn long_path() -> RawPath {
    path(&[segment(&[1, 3, 5]).up(0), segment(&[2, 1]).up(0), segment(&[2, 4, 7]).down(0)])
}

/// The network that reports an error, and the error, if `packet` is one.
fn error_in(packet: &[u8]) -> Option<(u16, ScmpError)> {
    let packet = Packet::parse(packet).unwrap();
    assert!(packet.checksum_is_right());
    match packet.scmp() {
        Ok(Scmp::Error { error, .. }) => Some((packet.src_isd_as().asn() as u16, error)),
        _ => None,
    }
}

impl Net {
    fn send_over(&mut self, from: u16, to: u16, path: &RawPath) {
        self.send(from, path.first_egress().unwrap(), &udp(host(from), host(to), path, b"pay"));
    }
}

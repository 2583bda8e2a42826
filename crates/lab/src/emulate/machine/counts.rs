//! Traffic, by cause.

use tessa_endpoint::{Kind, Prefix};
use tessa_wire::{Packet, notice, protocol};

use crate::emulate::damage::is_endpoint_traffic;

/// What a packet is for, as far as a link can tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// Messages and probes, which look alike.
    Data,
    /// Receipts and acknowledgements.
    Acknowledgements,
    /// Endpoints' other packets, such as hellos and refusals.
    Sessions,
    /// What routers send: keepalives, SCMP and notices of queues.
    Routers,
    /// What replicas send or are sent.
    Control,
}

/// Why a host sent a packet of [`Purpose::Data`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// Part of a message, for the first time.
    FirstSends,
    /// The same, again.
    Resends,
    /// The same, on a further path at the same moment.
    Copies,
    /// It only tests a path or a peer.
    Probes,
}

/// Packets and bytes on hops by their purpose, and then packets from hosts by their origin.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts(pub(super) [u64; ORIGINS_AT + Origin::ALL.len()]);

const ORIGINS_AT: usize = 2 * Purpose::ALL.len();

impl Purpose {
    /// Each, with its name in the report.
    pub const ALL: [(Purpose, &str); 5] = [
        (Purpose::Data, "data"),
        (Purpose::Acknowledgements, "acknowledgements"),
        (Purpose::Sessions, "sessions"),
        (Purpose::Routers, "routers"),
        (Purpose::Control, "control"),
    ];

    #[inline]
    pub(super) fn of(packet: &Packet<&[u8]>) -> Purpose {
        if is_endpoint_traffic(packet) {
            match packet.udp().ok().and_then(|udp| Prefix::parse(udp.payload)).map(|it| it.0.kind) {
                Some(Kind::Data) => Purpose::Data,
                Some(Kind::Receipt) => Purpose::Acknowledgements,
                Some(_) => Purpose::Sessions,
                // Beyond a link's share, replicas' packets have lost their class.
                None => Purpose::Control,
            }
        } else if packet.next_header() != protocol::UDP || notice::is_from_router(packet) {
            Purpose::Routers
        } else {
            Purpose::Control
        }
    }
}

impl Origin {
    /// Each, with its name in the report.
    pub const ALL: [(Origin, &str); 4] = [
        (Origin::FirstSends, "first_sends"),
        (Origin::Resends, "resends"),
        (Origin::Copies, "copies"),
        (Origin::Probes, "probes"),
    ];
}

impl Counts {
    /// A packet of so many `bytes` has made so many `hops`.
    #[inline]
    pub(super) fn hop(&mut self, purpose: Purpose, bytes: usize, hops: u64) {
        self.0[2 * purpose as usize] += hops;
        self.0[2 * purpose as usize + 1] += hops * bytes as u64;
    }

    /// A host has sent so many `packets`.
    #[inline]
    pub fn send(&mut self, origin: Origin, packets: u64) {
        self.0[ORIGINS_AT + origin as usize] += packets;
    }

    /// Packets and bytes, each counted at every hop.
    pub fn on_hops(&self, purpose: Purpose) -> [u64; 2] {
        [0, 1].map(|at| self.0[2 * purpose as usize + at])
    }

    /// Packets that left hosts.
    pub fn from_hosts(&self, origin: Origin) -> u64 {
        self.0[ORIGINS_AT + origin as usize]
    }

    /// The growth since `earlier`.
    pub fn since(&self, earlier: &Counts) -> Counts {
        Counts(std::array::from_fn(|at| self.0[at] - earlier.0[at]))
    }
}

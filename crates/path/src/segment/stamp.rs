//! Telling whether an entry would have to be signed again.

use aws_lc_rs::digest::{Context, SHA256};
use smallvec::SmallVec;
use tessa_wire::{IfId, IsdAs};

use super::{Segment, nonce, truncated};

/// A hash of what an entry says and of the beacon that it extends, but not of its own signature.
///
/// It can be read off a segment, and its signer can [foresee](super::Extender::foresee) it. While
/// the two agree, signing again would change nothing, so no replica needs to remember what it sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stamp(pub u64);

/// The MAC stands for the timestamp, the lifetime, both interfaces and the forwarding key.
pub(super) struct Contents<'a> {
    pub key_id: &'a [u8],
    pub mac: [u8; 6],
    pub routers: [u16; 2],
    pub mtu: u16,
    pub ingress_mtu: u16,
    pub latency_us: u32,
}

impl Stamp {
    pub(super) fn of(
        segment: &Segment,
        index: usize,
        contents: &Contents,
        peers: impl Iterator<Item = (IsdAs, IfId, IfId, u16)>,
    ) -> Stamp {
        let before = segment.hops()[..index].last();
        let mut bytes = SmallVec::<[u8; 1024]>::new();
        let before = before.map_or(0, |hop| nonce(segment.slice(hop.signature)));
        bytes.extend_from_slice(&before.to_be_bytes());
        bytes.extend_from_slice(&contents.mac);
        bytes.extend_from_slice(contents.routers.map(u16::to_be_bytes).as_flattened());
        bytes.extend_from_slice(&contents.mtu.to_be_bytes());
        bytes.extend_from_slice(&contents.ingress_mtu.to_be_bytes());
        bytes.extend_from_slice(&contents.latency_us.to_be_bytes());
        for (isd_as, ingress, remote, mtu) in peers {
            bytes.extend_from_slice(&isd_as.0.to_be_bytes());
            bytes.extend_from_slice([ingress, remote, mtu].map(u16::to_be_bytes).as_flattened());
        }
        let mut hash = Context::new(&SHA256);
        hash.update(&bytes);
        hash.update(contents.key_id);
        Stamp(u64::from_be_bytes(truncated(hash)))
    }
}

impl Segment {
    /// The stamp of hop `index`, if there is one.
    pub fn stamp(&self, index: usize) -> Option<Stamp> {
        let hop = self.hops().get(index)?;
        let contents = Contents {
            key_id: self.key_id(index),
            mac: hop.mac,
            routers: [hop.ingress_router, hop.egress_router],
            mtu: hop.mtu,
            ingress_mtu: hop.ingress_mtu,
            latency_us: hop.latency_us,
        };
        let peers =
            self.peers(index).map(|peer| (peer.isd_as, peer.ingress, peer.remote, peer.mtu));
        Some(Stamp::of(self, index, &contents, peers))
    }
}

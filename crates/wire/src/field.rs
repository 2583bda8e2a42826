//! The two kinds of field that a path is made of.

use tessa_clock::Wall;

use crate::IfId;

/// A hop's authenticator.
pub type HopMac = [u8; 6];

/// When a hop of a segment that began at `timestamp` expires.
#[inline]
pub const fn hop_expiry(timestamp: u32, exp_time: u8) -> Wall {
    Wall(timestamp as u64 * 1_000_000_000 + 337_500_000_000 * (exp_time as u64 + 1))
}

/// What the hops of one segment of a path share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct InfoField {
    /// The path crosses a peering link.
    pub peer: bool,
    /// The segment is travelled in the direction in which it was built.
    pub cons_dir: bool,
    /// Chains each hop's MAC to the hops before it.
    pub seg_id: u16,
    /// When the segment was originated, in Unix seconds.
    pub timestamp: u32,
}

impl InfoField {
    /// Bytes on the wire.
    pub const LEN: usize = 8;

    /// Folds a hop's MAC into `seg_id`. Doing so twice undoes it.
    #[inline]
    pub fn fold(&mut self, mac: &HopMac) {
        self.seg_id ^= u16::from_be_bytes([mac[0], mac[1]]);
    }

    /// Reads the wire form.
    #[inline]
    pub fn from_bytes(b: [u8; Self::LEN]) -> InfoField {
        InfoField {
            peer: b[0] & 2 != 0,
            cons_dir: b[0] & 1 != 0,
            seg_id: u16::from_be_bytes([b[2], b[3]]),
            timestamp: u32::from_be_bytes([b[4], b[5], b[6], b[7]]),
        }
    }

    /// The wire form.
    #[inline]
    pub fn to_bytes(self) -> [u8; Self::LEN] {
        let flags = u64::from(self.peer) << 1 | u64::from(self.cons_dir);
        (flags << 56 | u64::from(self.seg_id) << 32 | u64::from(self.timestamp)).to_be_bytes()
    }
}

/// One network's permission to be crossed between two of its interfaces.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct HopField {
    /// Asks the router at `ingress` to answer a traceroute.
    pub ingress_alert: bool,
    /// Asks the router at `egress` to answer a traceroute.
    pub egress_alert: bool,
    /// The hop lasts `exp_time + 1` units of 337.5 s.
    pub exp_time: u8,
    /// Where the beacon entered the network.
    pub ingress: IfId,
    /// Where the beacon left it.
    pub egress: IfId,
    /// The network's authenticator.
    pub mac: HopMac,
}

impl HopField {
    /// Bytes on the wire.
    pub const LEN: usize = 12;

    /// A hop with no alert set.
    pub const fn new(exp_time: u8, ingress: IfId, egress: IfId, mac: HopMac) -> HopField {
        HopField { ingress_alert: false, egress_alert: false, exp_time, ingress, egress, mac }
    }

    /// Where a packet enters and leaves the network, given its segment's direction.
    #[inline]
    pub const fn travelled(&self, cons_dir: bool) -> (IfId, IfId) {
        if cons_dir { (self.ingress, self.egress) } else { (self.egress, self.ingress) }
    }

    /// The alerts for the interfaces that [`travelled`](Self::travelled) returns.
    #[inline]
    pub const fn alerts_mut(&mut self, cons_dir: bool) -> (&mut bool, &mut bool) {
        if cons_dir {
            (&mut self.ingress_alert, &mut self.egress_alert)
        } else {
            (&mut self.egress_alert, &mut self.ingress_alert)
        }
    }

    /// Reads the wire form.
    #[inline]
    pub fn from_bytes(b: [u8; Self::LEN]) -> HopField {
        let [flags, exp_time, i0, i1, e0, e1, mac @ ..] = b;
        HopField {
            ingress_alert: flags & 2 != 0,
            egress_alert: flags & 1 != 0,
            exp_time,
            ingress: u16::from_be_bytes([i0, i1]),
            egress: u16::from_be_bytes([e0, e1]),
            mac,
        }
    }

    /// The wire form.
    #[inline]
    pub fn to_bytes(self) -> [u8; Self::LEN] {
        let mut b = [0; Self::LEN];
        b[0] = u8::from(self.ingress_alert) << 1 | u8::from(self.egress_alert);
        b[1] = self.exp_time;
        b[2..4].copy_from_slice(&self.ingress.to_be_bytes());
        b[4..6].copy_from_slice(&self.egress.to_be_bytes());
        b[6..].copy_from_slice(&self.mac);
        b
    }
}

//! A link report's bytes.

use prost::Message;
use tessa_wire::{Header, RawPath, ScionAddr, protocol};

use super::Loss;
use crate::table::{Link, Table};
use crate::watch::keepalive::KEEPALIVE_CLASS;

/// What one end of a link tells the other. Each is complete, so a lost one does no harm.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Report {
    /// Random, and new whenever the count and the clock begin again.
    #[prost(fixed32, tag = "1")]
    pub run: u32,
    /// The packets that went into the link before this one.
    #[prost(uint64, tag = "2")]
    pub sent: u64,
    /// The sender's monotonic clock.
    #[prost(uint64, tag = "3")]
    pub clock_us: u64,
    /// The receiver's `run`, as last heard.
    #[prost(fixed32, tag = "4")]
    pub echo_run: u32,
    /// Its `clock_us`, plus the time since that came.
    #[prost(uint64, tag = "5")]
    pub echo_us: u64,
    /// Asks for frequent reports, since packets are missing.
    #[prost(bool, tag = "6")]
    pub wants_probes: bool,
    /// What the sender has measured of the packets that come to it.
    #[prost(message, optional, tag = "7")]
    pub loss: Option<Loss>,
    /// The receiver's latest report has waited in a queue, so the line has no room for copies or probes.
    #[prost(bool, tag = "8")]
    pub is_crowded: bool,
}

impl Report {
    /// Its order among those of one run.
    pub fn place(&self) -> (u64, u64) {
        (self.clock_us, self.sent)
    }

    /// Appends it as a packet over the empty path, which no router forwards.
    pub fn write(&self, table: &Table, link: &Link, out: &mut Vec<u8>) {
        let Some(to) = link.interface() else { return };
        let (src, dst) =
            (ScionAddr::new(table.isd_as, to.local), ScionAddr::new(to.isd_as, to.remote));
        Header { traffic_class: KEEPALIVE_CLASS, ..Header::new(src, dst, &RawPath::empty()) }
            .write(out, protocol::LINK_REPORT, |out| self.encode(out).expect("a Vec grows"));
    }
}

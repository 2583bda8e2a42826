//! A keepalive's bytes.

use tessa_clock::Now;
use tessa_wire::{Header, RawPath, ScionAddr, bfd, protocol};

use crate::table::{Link, Table};

/// As the reference router marks its keepalives.
pub(super) const KEEPALIVE_CLASS: u8 = 0xb8;
/// The flow label by which a router says that it takes [link reports](super::meter). It offers no lane.
pub(super) const TAKES_REPORTS: u32 = 0x8_7e55;

/// The port of a [lane](super::lanes), as a keepalive's flow label gives it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Offer {
    pub is_answer: bool,
    pub number: u8,
    pub port: u16,
}

impl Offer {
    pub fn from_label(label: u32) -> Option<Offer> {
        let offer = Offer {
            is_answer: label >> 19 == 1,
            number: (label >> 16) as u8 & 7,
            port: label as u16,
        };
        (offer.number > 0 && offer.port > 0).then_some(offer)
    }

    pub fn to_label(self) -> u32 {
        u32::from(self.is_answer) << 19 | u32::from(self.number) << 16 | u32::from(self.port)
    }
}

/// To a neighbour over a one-hop path, and to a sibling over the empty one.
pub fn write_keepalive(
    table: &Table,
    link: &Link,
    now: Now,
    (control, offer): (bfd::Control, Option<Offer>),
    out: &mut Vec<u8>,
) {
    let (local, isd_as, path) = match link.interface() {
        Some(to) => {
            let timestamp = now.wall.as_secs() as u32;
            (to.local, to.isd_as, RawPath::one_hop(&table.keys.current, to.id, timestamp, 0))
        }
        None => (table.addr, table.isd_as, RawPath::empty()),
    };
    let (src, dst) =
        (ScionAddr::new(table.isd_as, local), ScionAddr::new(isd_as, link.route.remote));
    let mut header = Header { traffic_class: KEEPALIVE_CLASS, ..Header::new(src, dst, &path) };
    let usual = link.interface().map_or(header.flow_id, |_| TAKES_REPORTS);
    header.flow_id = offer.map_or(usual, Offer::to_label);
    header.write(out, protocol::BFD, |out| control.write(out));
}

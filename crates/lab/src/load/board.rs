//! What the run tells its hosts, in a file that they map and glance at when they are awake anyway.

use std::io;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Release};

use tessa_check::history::Nanos;
use tessa_wire::{Isd, IsdAs};

use crate::LabDir;
use crate::emulate::SharedWords;
use crate::topology::LinkEnd;

/// Time 0, the orders given so far, and the cut links. Only the hosts' measuring reads those.
pub struct Board(SharedWords);

/// Something that every host must do once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    /// So many endpoints look up all their peers.
    Stampede { endpoints: u32 },
    /// The event at `index` brings the domain's TRC `serial`; say when all flows are under it.
    Rollover { index: u32, isd: Isd, serial: u32 },
}

const START: usize = 0;
const POSTED: usize = 1;
/// Two words for each cut link: the network of its first end, then the link and that interface.
const CUTS: usize = 2;
const MAX_CUTS: usize = 15;
const ORDERS: usize = CUTS + 2 * MAX_CUTS;
const MAX_ORDERS: usize = 1 << 16;

impl Board {
    pub fn create(dir: &LabDir) -> io::Result<Board> {
        SharedWords::create(&dir.run().join("board"), ORDERS + MAX_ORDERS).map(Board)
    }

    pub fn open(dir: &LabDir) -> io::Result<Board> {
        SharedWords::open(&dir.run().join("board")).map(Board)
    }

    pub fn set_start(&self, start: Nanos) {
        self.0[START].store(start, Release);
    }

    /// Time 0, once it is fixed.
    pub fn start(&self) -> Option<Nanos> {
        Some(self.0[START].load(Acquire)).filter(|start| *start > 0)
    }

    /// Lists the first few links that are cut, each by its index and one end.
    pub fn set_cuts(&self, mut cuts: impl Iterator<Item = (usize, LinkEnd)>) {
        for [network, rest] in self.0[CUTS..ORDERS].as_chunks().0 {
            network.store(0, Release);
            if let Some((link, end)) = cuts.next() {
                rest.store((link as u64) << 16 | u64::from(end.id), Release);
                network.store(end.isd_as.0, Release);
            }
        }
    }

    /// What [`set_cuts`](Self::set_cuts) listed. An entry that is being replaced is left out.
    pub fn cuts(&self) -> impl Iterator<Item = (usize, LinkEnd)> {
        self.0[CUTS..ORDERS].as_chunks().0.iter().filter_map(|[network, rest]| {
            let (isd_as, rest) = (network.load(Acquire), rest.load(Acquire));
            let end = LinkEnd { isd_as: IsdAs(isd_as), id: rest as u16 };
            (isd_as != 0 && isd_as == network.load(Acquire)).then_some(((rest >> 16) as usize, end))
        })
    }

    pub fn post(&self, order: Order) -> io::Result<()> {
        let word = match order {
            Order::Stampede { endpoints } => 1 << 56 | u64::from(endpoints),
            Order::Rollover { index, isd, serial } => {
                2 << 56 | u64::from(isd) << 40 | u64::from(serial) << 20 | u64::from(index)
            }
        };
        let slot = self.0.get(ORDERS + self.0[POSTED].fetch_add(1, AcqRel) as usize);
        let full = || io::Error::other(format!("a run takes {MAX_ORDERS} stampedes and rollovers"));
        slot.ok_or_else(full)?.store(word, Release);
        Ok(())
    }

    /// The order with this number, if it has been given.
    pub fn order(&self, number: usize) -> Option<Order> {
        let word = self.0.get(ORDERS + number)?.load(Acquire);
        match word >> 56 {
            1 => Some(Order::Stampede { endpoints: word as u32 }),
            2 => Some(Order::Rollover {
                index: word as u32 & 0xf_ffff,
                isd: (word >> 40) as Isd,
                serial: (word >> 20) as u32 & 0xf_ffff,
            }),
            _ => None,
        }
    }
}

//! What all links carry, by cause. A packet counts once for each link that it is put on.

use std::fmt;

use crate::Kind;

const CAUSES: [&str; 3] = ["messages and probes", "receipts", "keepalives, notices and handshakes"];

#[derive(Clone, Copy, Default)]
pub(super) struct Amount {
    pub packets: f64,
    pub bytes: f64,
}

/// An amount for each of the [`CAUSES`].
#[derive(Clone, Copy, Default)]
pub(super) struct Traffic([Amount; 3]);

impl Traffic {
    /// Counts a packet, which has a `kind` if a host has sent it.
    pub fn add(&mut self, kind: Option<Kind>, bytes: u64) {
        let cause = match kind {
            Some(Kind::Data) => 0,
            Some(Kind::Receipt) => 1,
            _ => 2,
        };
        self.0[cause].packets += 1.0;
        self.0[cause].bytes += bytes as f64;
    }

    /// What has been added in each of the `seconds` since an `earlier` count.
    pub fn since(self, earlier: Traffic, seconds: f64) -> Traffic {
        Traffic(std::array::from_fn(|it| Amount {
            packets: (self.0[it].packets - earlier.0[it].packets) / seconds,
            bytes: (self.0[it].bytes - earlier.0[it].bytes) / seconds,
        }))
    }

    pub fn total(self) -> Amount {
        let sum = |part: fn(&Amount) -> f64| self.0.iter().map(part).sum();
        Amount { packets: sum(|it| it.packets), bytes: sum(|it| it.bytes) }
    }
}

impl fmt::Display for Traffic {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        CAUSES.iter().zip(self.0).try_for_each(|(cause, Amount { packets, bytes })| {
            write!(f, "\n  {packets:.0} packets and {:.0} kB of {cause}", bytes / 1e3)
        })
    }
}

//! The name of a TRC.

use std::fmt;

use tessa_wire::Isd;

/// Names a TRC, as in `ISD1-B1-S2`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TrcId {
    /// The domain.
    pub isd: Isd,
    /// The serial number of the base TRC that it descends from.
    pub base: u64,
    /// Grows by one with each update.
    pub serial: u64,
}

impl TrcId {
    /// The TRC that this one updates. A base TRC has none.
    pub fn predecessor(self) -> Option<TrcId> {
        (self.serial > self.base).then(|| TrcId { serial: self.serial - 1, ..self })
    }
}

impl fmt::Display for TrcId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "ISD{}-B{}-S{}", self.isd, self.base, self.serial)
    }
}

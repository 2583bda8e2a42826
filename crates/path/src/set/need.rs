//! How badly segments are wanted.

/// Orders all control work that can wait: lookups, verification and beaconing. Most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Need {
    /// Without them there is no path. Such work never waits for a budget.
    NoPath,
    /// There are paths, but one failure could take them all.
    NoSpare,
    /// There are spares, but fewer paths than are wanted.
    TooFew,
    /// Nothing is lacking yet.
    Refresh,
}

impl Need {
    /// Most urgent first.
    pub const ALL: [Need; 4] = [Need::NoPath, Need::NoSpare, Need::TooFew, Need::Refresh];

    /// The need with this number in a question. Unknown ones are the least urgent.
    pub fn from_number(number: u32) -> Need {
        Need::ALL.get(number as usize).copied().unwrap_or(Need::Refresh)
    }
}

/// Shares a queue among the needs. A need is only its asker's word, so the greatest goes first in
/// three turns of four, and the fourth is each of the others' in turn.
#[derive(Default)]
pub(super) struct Turns(u8);

impl Turns {
    /// The next turn goes to the greatest need that waits, of this one and the lesser ones.
    pub fn take(&mut self) -> Need {
        self.0 = (self.0 + 1) % 12;
        match self.0 {
            4 => Need::NoSpare,
            8 => Need::TooFew,
            0 => Need::Refresh,
            _ => Need::NoPath,
        }
    }
}

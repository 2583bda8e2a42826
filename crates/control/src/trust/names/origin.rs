//! A domain's first gift looks just like one at witnesses that have lost or missed all earlier ones.
//!
//! So until everybody has been heard who could have those, witnesses vouch only for what was decided since that gift.

use tessa_clock::Wall;
use tessa_proto::tessa::names::Holders;

/// Both are dates of claims.
#[derive(Default)]
pub struct Origin {
    /// The one that was taken for the domain's first.
    assumed: Wall,
    /// The latest when everybody had been heard, or the operator took over.
    checked: Wall,
}

impl Origin {
    pub fn assume(&mut self, claimed: Wall) {
        self.assumed = self.assumed.max(claimed);
    }

    pub fn on_checked(&mut self, claimed: Wall) {
        self.checked = self.checked.max(self.assumed).max(claimed);
    }

    /// Another replica has told all that it holds. Whoever `relies` on that takes up its assumption too.
    pub fn on_answer(&mut self, told: &Holders, relies: bool) {
        self.checked = self.checked.max(Wall(told.checked));
        if relies {
            self.assume(Wall(told.assumed_first));
        }
    }

    /// No BIC that was last decided before this is vouched for.
    pub fn vouches_from(&self) -> Wall {
        if self.checked < self.assumed { self.assumed } else { Wall(0) }
    }

    pub fn add_to(&self, holders: Holders) -> Holders {
        Holders { assumed_first: self.assumed.0, checked: self.checked.0, ..holders }
    }
}

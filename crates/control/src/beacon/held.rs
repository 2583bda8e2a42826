//! A stored segment as its pool knows it.

use std::cell::Cell;

use tessa_clock::{Mono, Wall};
use tessa_path::{Rejected, Segment, Verified};

use super::local::{Local, has_moved_on};
use super::route::Terms;
use crate::context::Cx;

pub(super) struct Held {
    pub segment: Verified<Segment>,
    pub terms: Terms,
    pub since: Mono,
    /// When it goes stale by its age alone.
    overdue_at: Wall,
    /// A pool is reviewed far more often than trust changes. With the [`Signers::epoch`].
    signers: Cell<Option<(Signers, [u64; 2])>>,
    /// Whether our own entry would now be different, if it can be made at all. With the [`Local::version`].
    outdated: Cell<Option<(u64, Option<bool>)>>,
}

/// What the trust store makes of a segment's signers.
#[derive(Clone, Copy, PartialEq)]
enum Signers {
    Good,
    /// Only our own key has been superseded.
    WeMovedOn,
    /// Only our own key is not trusted.
    WeAreUntrusted,
    /// The signer of this earlier entry has moved on to a new key.
    MovedOn(usize),
    /// An earlier entry is not trusted, and no new key explains it.
    Untrusted,
}

impl Signers {
    /// This verdict stands until these numbers change. Trust is lost only with a warning, but any
    /// news may bring it back, and so may a clock that is set right.
    fn epoch(self, cx: &Cx) -> [u64; 2] {
        match self {
            Signers::Good => [cx.trust.warnings(), cx.trust.losses()],
            Signers::WeMovedOn | Signers::MovedOn(_) => [cx.trust.generation(), 0],
            Signers::WeAreUntrusted | Signers::Untrusted => {
                [cx.trust.generation(), cx.now.wall.as_secs()]
            }
        }
    }
}

impl Held {
    pub fn new(segment: Verified<Segment>, terms: Terms, since: Mono) -> Held {
        let overdue_at = terms.stale_at;
        Held {
            segment,
            terms,
            since,
            overdue_at,
            signers: Cell::new(None),
            outdated: Cell::new(None),
        }
    }

    /// It goes stale early if it would outlive the grace of a signer's key.
    pub fn follow_graces(&mut self, cx: &Cx, local: &Local) {
        self.terms.stale_at = self.overdue_at.min(local.rekeyed_by(cx, &self.segment));
    }

    /// Whether our own entry would say something else if it were made now, or is due for our new key.
    pub fn has_outdated_end(&self, cx: &Cx, local: &Local) -> bool {
        let foresee = || {
            let ingress = local.ingress(self.segment.last_hop().ingress)?;
            let (stamp, _) =
                local.terminator(cx).foresee(&self.segment, Some(ingress), None).ok()?;
            Some(Some(stamp) != self.segment.stamp(self.segment.hops().len() - 1))
        };
        let known = self.outdated.get().filter(|known| known.0 == local.version);
        let differs = known.map_or_else(foresee, |known| known.1);
        self.outdated.set(Some((local.version, differs)));
        differs.is_some_and(|differs| differs || local.rekey_at(cx, &self.segment) <= cx.now.wall)
    }

    /// Whether it is unexpired, and all its signers are trusted and will stay so.
    pub fn is_good(&self, cx: &Cx) -> bool {
        cx.now.wall < self.terms.expiry && self.signers(cx) == Signers::Good
    }

    /// Whether all that may be wrong with it is our own entry.
    pub fn has_sound_beacon(&self, cx: &Cx) -> bool {
        cx.now.wall < self.terms.expiry
            && !matches!(self.signers(cx), Signers::MovedOn(_) | Signers::Untrusted)
    }

    /// Whether a signer has moved on to a new key.
    pub fn has_old_key(&self, cx: &Cx) -> bool {
        matches!(self.signers(cx), Signers::WeMovedOn | Signers::MovedOn(_))
    }

    /// Whether it must come again from upstream, so that signing onto it would be wasted.
    pub fn awaits_upstream(&self, cx: &Cx) -> bool {
        matches!(self.signers(cx), Signers::MovedOn(_))
    }

    /// Whether it is untrusted in a way that a chain yet to come could mend.
    pub fn lacks_chain(&self, cx: &Cx) -> bool {
        matches!(self.signers(cx), Signers::WeAreUntrusted | Signers::Untrusted)
    }

    fn signers(&self, cx: &Cx) -> Signers {
        let signers = match self.signers.get() {
            Some((signers, epoch)) if signers.epoch(cx) == epoch => return signers,
            Some((same @ Signers::MovedOn(hop), _)) if has_moved_on(cx, &self.segment, hop) => same,
            _ => self.judge(cx),
        };
        self.signers.set(Some((signers, signers.epoch(cx))));
        signers
    }

    fn judge(&self, cx: &Cx) -> Signers {
        let own = self.segment.hops().len() - 1;
        let moved_on = (0..=own).find(|&hop| has_moved_on(cx, &self.segment, hop));
        if let Some(hop) = moved_on.filter(|&hop| hop < own) {
            return Signers::MovedOn(hop);
        }
        // Our own entry is judged last.
        match self.segment.still_trusted(&cx.trust, cx.now.wall) {
            Err(Rejected::Untrusted(signer, _)) if signer != cx.me => Signers::Untrusted,
            Ok(()) | Err(Rejected::Untrusted(..)) if moved_on.is_some() => Signers::WeMovedOn,
            Ok(()) => Signers::Good,
            Err(Rejected::Untrusted(..)) => Signers::WeAreUntrusted,
            Err(_) => Signers::Untrusted,
        }
    }
}

//! A stored segment as its pool knows it.

use std::cell::Cell;

use tessa_clock::Mono;
use tessa_path::{Rejected, Segment, Verified};

use super::local::{Local, moved_on};
use super::route::Terms;
use crate::context::Cx;

pub(super) struct Held {
    pub segment: Verified<Segment>,
    pub terms: Terms,
    pub since: Mono,
    /// A pool is reviewed far more often than trust changes. With the trust store's generation.
    signers: Cell<Option<(u64, Signers)>>,
    /// Whether our own entry would now be different, with the [`Local::version`].
    outdated: Cell<Option<(u64, bool)>>,
}

/// What the trust store makes of a segment's signers.
#[derive(Clone, Copy)]
struct Signers {
    untrusted: Who,
    /// Who has moved on to a new key.
    moved_on: Who,
}

#[derive(Clone, Copy, PartialEq)]
enum Who {
    Nobody,
    OnlyUs,
    Others,
}

impl Held {
    pub fn new(segment: Verified<Segment>, terms: Terms, since: Mono) -> Held {
        Held { segment, terms, since, signers: Cell::new(None), outdated: Cell::new(None) }
    }

    /// Whether our own entry would be different if it were made now.
    pub fn has_outdated_end(&self, cx: &Cx, local: &Local) -> bool {
        if let Some((_, outdated)) = self.outdated.get().filter(|known| known.0 == local.version) {
            return outdated;
        }
        let Some(ingress) = local.ingress(self.segment.last_hop().ingress) else { return false };
        let foreseen = local.terminator(cx).foresee(&self.segment, Some(ingress), None);
        let own = self.segment.stamp(self.segment.hops().len() - 1);
        let outdated = foreseen.is_ok_and(|(stamp, _)| Some(stamp) != own);
        self.outdated.set(Some((local.version, outdated)));
        outdated
    }

    pub fn is_trusted(&self, cx: &Cx) -> bool {
        self.has_sound_beacon(cx) && self.signers(cx).untrusted == Who::Nobody
    }

    /// Whether all that may be wrong with it is our own entry.
    pub fn has_sound_beacon(&self, cx: &Cx) -> bool {
        cx.now.wall < self.terms.expiry && self.signers(cx).untrusted != Who::Others
    }

    /// Whether a signer has moved on to a new key.
    pub fn has_old_key(&self, cx: &Cx) -> bool {
        self.signers(cx).moved_on != Who::Nobody
    }

    /// Whether it must come again from upstream, so that signing onto it would be wasted.
    pub fn awaits_upstream(&self, cx: &Cx) -> bool {
        self.signers(cx).moved_on == Who::Others
    }

    /// Whether it is untrusted in a way that a chain yet to come could mend.
    pub fn lacks_chain(&self, cx: &Cx) -> bool {
        self.signers(cx).untrusted != Who::Nobody && !self.has_old_key(cx)
    }

    fn signers(&self, cx: &Cx) -> Signers {
        let generation = cx.trust.generation();
        if let Some((_, signers)) = self.signers.get().filter(|known| known.0 == generation) {
            return signers;
        }
        let who = |signer| if signer == cx.me { Who::OnlyUs } else { Who::Others };
        // Our own entry is judged last.
        let untrusted = match self.segment.still_trusted(&cx.trust, cx.now.wall) {
            Ok(()) => Who::Nobody,
            Err(Rejected::Untrusted(signer, _)) => who(signer),
            Err(_) => Who::Others,
        };
        let moved_on = moved_on(cx, &self.segment).next().map_or(Who::Nobody, who);
        let signers = Signers { untrusted, moved_on };
        // What failed is judged again each time unless a new key explains it: the clock may be set right.
        if untrusted == Who::Nobody || moved_on != Who::Nobody {
            self.signers.set(Some((generation, signers)));
        }
        signers
    }
}

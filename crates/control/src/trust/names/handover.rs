//! A ban or a TRC changes a domain's witnesses, and the new ones' quorums need not meet the former ones'.
//!
//! So the new ones neither give word nor confirm a change until a quorum of the former has handed over: it has told
//! all that it holds, and knows that its time has ended.

use std::collections::BTreeSet;
use std::time::Duration;

use tessa_proto::tessa::names::{Holders, SavedNames};
use tessa_trust::names::{WORD_LIFE, Witnesses, Words};
use tessa_wire::IsdAs;

use crate::context::Cx;

/// A banned member can say no more. It has handed over if its last word was no older than this at the ban.
const IN_TOUCH: Duration = Duration::from_millis(1_500);

#[derive(Default)]
pub struct Handover {
    /// Those whose quorums have every confirmed change. None before the domain's first BIC, or on an empty disk.
    in_charge: Option<Witnesses>,
    has_kept_disk: bool,
    present: Witnesses,
    have_handed_over: BTreeSet<IsdAs>,
}

impl Handover {
    pub fn restore(&mut self, saved: &SavedNames) {
        (self.in_charge, self.has_kept_disk) =
            (Witnesses::read(&saved.in_charge), !saved.is_partial);
    }

    pub fn saved(&self) -> Vec<u64> {
        self.in_charge.as_ref().map(Witnesses::write).unwrap_or_default()
    }

    /// Call it before any word or vote. `has_bics` says that the replica is whole, and knows a BIC of its domain.
    pub fn update(&mut self, cx: &Cx, words: &mut Words, has_bics: bool) {
        let present = Witnesses::of(cx.me.isd(), &cx.trust, cx.now.wall);
        if self.present != present {
            let was_in_touch = |&it: &IsdAs| {
                cx.trust.is_banned(it) && cx.now.mono + WORD_LIFE <= words.of(it) + IN_TOUCH
            };
            let banned = self.present.all().iter().copied().filter(was_in_touch);
            self.have_handed_over = banned.chain([cx.me]).collect();
            self.present = present;
            words.forget(cx.me.isd());
        }
        if self.in_charge.is_none() && has_bics && !self.has_kept_disk {
            // It may have lost the record that a banned one is awaited.
            self.in_charge = Some(Witnesses::bans_aside(cx.me.isd(), &cx.trust, cx.now.wall));
        }
        let is_done = self.in_charge.as_ref().map_or(has_bics, |former| {
            former.are_quorum(|it| self.have_handed_over.contains(&it))
                || !former.all().iter().chain(self.present.all()).any(|&it| it == cx.me)
        });
        if is_done {
            self.complete();
        }
    }

    /// A sibling or a witness, former or present, has told all that it holds.
    pub fn on_answer(&mut self, from: IsdAs, holders: &Holders) {
        let in_charge = Witnesses::read(&holders.in_charge);
        if self.in_charge.is_none() || in_charge.as_ref() == Some(&self.present) {
            self.in_charge = in_charge;
        }
        if holders.present == self.present.write() {
            self.have_handed_over.insert(from);
        }
    }

    pub fn complete(&mut self) {
        if !self.present.all().is_empty() && self.in_charge.as_ref() != Some(&self.present) {
            self.in_charge = Some(self.present.clone());
        }
    }

    /// The former witnesses that are yet to hand over. Empty once enough have.
    pub fn awaited(&self) -> impl Iterator<Item = IsdAs> {
        let former = self.in_charge.iter().filter(|&it| *it != self.present);
        former.flat_map(Witnesses::all).copied().filter(|it| !self.have_handed_over.contains(it))
    }

    /// Why the witnesses are not in charge, if so.
    pub fn check(&self) -> Result<(), String> {
        let awaited = Vec::from_iter(self.awaited().map(|it| it.to_string())).join(", ");
        if awaited.is_empty() {
            return Ok(());
        }
        Err(format!(
            "the domain's root holders have changed, and its BICs are yet to be handed over by \
             {awaited}; if those replicas are stopped for good, check `tessa name show` for \
             moves that it lacks, and repeat any `tessa name give` with --take-over"
        ))
    }

    pub fn tell(&self) -> Holders {
        Holders { in_charge: self.saved(), present: self.present.write() }
    }
}

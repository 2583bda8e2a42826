//! What a sender's record has besides, if its message is stored, follows another, or goes by both name and address.
//!
//! A stored message is offered in **rounds**. To its arbiter each is a try like any other, with a deadline of
//! its own, and the next begins only once it is known that the last did nothing. So no offer leaves over a
//! round's time after one that may have been taken, and a receiver need not remember a key for as long as it is stored.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut};
use tessa_clock::Wall;
use tessa_endpoint::{Address, MAX_LATENESS, Name};

use super::stored::{flag, option, put_option, put_text, text, wall};
use super::wire::About;
use super::{Arbiter, EVERY_TRY, Key, Record, deadline_at, system_time};
use crate::bodies::Place;

/// The longest that one try is offered. A later deadline stores the message.
pub(crate) const MAX_OFFERING: Duration = Duration::from_secs(60);
/// A first round has time for its body at so many bytes a second, and the longest at so many.
const THIN_LINES: (u32, u32) = (32 << 10, 1 << 10);
/// A message may be offered again in a round that ends so soon, since any receiver remembers a key for 10 minutes.
pub(super) const REMEMBERED: Duration = Duration::from_secs(512);
/// Deadlines are told in these.
const STEP: Duration = Duration::from_millis(1);
/// All the instances of a former try and of its name, twice over.
const MAX_OTHERS: usize = 128;
/// A round's deadline stays so far before its message's if it can, so that few outrun that.
const RESERVE: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Plan {
    pub after: Option<After>,
    /// The deadline by which the arbiter knows the last round.
    pub round: Option<Wall>,
    /// There is one while further rounds may follow.
    pub kept: Option<Kept>,
    /// The instances that requests have given by address, beside those of its name.
    pub added: Vec<Address>,
    /// The name that the key is bound to, although this try goes by address.
    pub key_name: Option<Name>,
    /// A ledger or a group's log, and the instances that have named it. After a restart any of them can answer for all.
    pub shared: Option<(Arbiter, Vec<Address>)>,
    /// Instances that this try is not offered to, but that a gap may hide an offer to.
    pub others: Vec<Address>,
}

/// The key that a message follows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct After {
    pub key: Key,
    /// It has been acknowledged, which holds even once the log has forgotten it.
    pub is_met: bool,
}

/// All that is needed to offer a stored message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Kept {
    pub place: Place,
    pub kind: Arc<str>,
    pub protected: bool,
    pub is_bulk: bool,
}

impl Record {
    pub fn kept(&self) -> Option<&Kept> {
        self.plan.as_ref()?.kept.as_ref()
    }

    pub fn after(&self) -> Option<&After> {
        self.plan.as_ref()?.after.as_ref()
    }

    pub fn added(&self) -> &[Address] {
        self.plan.as_ref().map_or(&[], |plan| &plan.added)
    }

    /// The name that the key is bound to. No later request changes it.
    pub fn key_name(&self) -> Option<&Name> {
        self.name.as_ref().or_else(|| self.plan.as_ref()?.key_name.as_ref())
    }

    pub fn arbiter_at(&self, to: Address) -> Option<Arbiter> {
        let (arbiter, instances) = self.plan.as_ref()?.shared.as_ref()?;
        instances.contains(&to).then_some(*arbiter)
    }

    pub fn others(&self) -> &[Address] {
        self.plan.as_ref().map_or(&[], |plan| &plan.others)
    }

    /// Adds those that it lacks. Returns whether there were any.
    pub fn add_others(&mut self, instances: &[Address]) -> bool {
        let before = self.others().len();
        for to in instances {
            if !self.to.contains(to)
                && !self.others().contains(to)
                && self.others().len() < MAX_OTHERS
            {
                self.plan_mut().others.push(*to);
            }
        }
        self.others().len() > before
    }

    /// Whether the `lead` is its own client's.
    pub fn may_follow(&self, lead: &Record) -> bool {
        match &lead.client {
            Some(its) => self.client.as_ref().is_none_or(|own| own == its),
            None => !self.marks.follows_only_own,
        }
    }

    /// The key that it still waits for.
    pub fn awaited(&self) -> Option<&Key> {
        self.after().filter(|after| !after.is_met).map(|after| &after.key)
    }

    pub fn plan_mut(&mut self) -> &mut Plan {
        self.plan.get_or_insert_default()
    }

    /// The deadline that its offers and voids carry.
    pub fn round(&self) -> Wall {
        let own = self.plan.as_ref().and_then(|plan| plan.round).unwrap_or(self.deadline);
        // No clock tells how far the rounds of a backup's original have come.
        if self.marks.is_inherited { own.max(self.deadline) } else { own }
    }

    /// For how long a round is offered, once so many were `too_short`. Each sends the body from its start.
    pub fn round_time(&self, too_short: u32) -> Duration {
        let bytes = self.content.map_or(0, |content| content.bytes);
        let at = |rate: u32| MAX_OFFERING.max(Duration::from_secs((bytes / rate).into()));
        (at(THIN_LINES.0) * 2u32.saturating_pow(too_short)).min(at(THIN_LINES.1))
    }

    /// For how long after a start an offer from before it may be acted on. No clock tells how long ago that left.
    pub fn offer_life(&self) -> Duration {
        let (is_round, lasts) = match self.key.member {
            Some(_) => (self.marks.latest > self.deadline, MAX_OFFERING),
            None => {
                (self.plan.as_ref().is_some_and(|it| it.round.is_some()), self.round_time(u32::MAX))
            }
        };
        let whole = if is_round { lasts } else { self.deadline - self.opened + STEP };
        whole.min(lasts) + MAX_LATENESS
    }

    /// Whether a void covers the last offer that a sent record knows of.
    pub(super) fn is_last_offer_within(&self, void: &About) -> bool {
        let last = self.plan.as_ref().and_then(|plan| plan.round).unwrap_or(self.deadline);
        last <= void.deadline && self.bound.is_some_and(|(_, it)| it == void.arbiter)
    }

    /// Notes that the arbiter has voided the last round, so that the next has a later deadline.
    pub fn void_round(&mut self) {
        self.voided = self.voided.max(self.round());
    }

    /// Names the next offer of a message that is not stored, since its sweep may have voided the last name at every instance.
    pub fn pass_own_voids(&mut self) {
        if self.round() <= self.voided {
            self.plan_mut().round = Some(self.voided + STEP);
        }
    }

    /// Dates a void as late as is safe. No receiver forgets a key before its deadline, however long ago it was stored.
    pub fn renew_opened(&mut self, now: Wall) {
        if self.deadline != EVERY_TRY && now - self.deadline < REMEMBERED {
            self.opened = self.opened.max(now.min(self.deadline));
        }
    }

    /// How far a void may reach that leaves a name before the deadline for one more round, and for another in each second `from` then on.
    pub(super) fn short_of_deadline(&self, from: Wall) -> Wall {
        self.deadline - Duration::from_millis((self.deadline - from).as_secs() + 2)
    }

    /// Whether its rounds have used up every name before its deadline. An instance answers a void of the deadline itself
    /// alike, whether or not the try has ended there.
    pub fn is_out_of_rounds(&self) -> bool {
        let last = self.plan.as_ref().and_then(|plan| plan.round);
        self.kept().is_some()
            && last.is_some_and(|it| it <= self.deadline)
            && (self.deadline - STEP..=self.deadline).contains(&self.voided)
    }

    /// Notes that somebody else has voided the last round, who may not have voided the whole try. Returns whether a
    /// later round can tell.
    ///
    /// A resent message begins past its deadline, where earlier copies may have had rounds too. It doubles its excess
    /// until it has passed those. They cannot have come further than the message lasts, since each took over a step.
    pub fn skip_rounds(&mut self, has_predecessor: bool) -> bool {
        let (round, lasts) = (self.round(), self.deadline - self.time);
        let excess = round - self.deadline;
        let skipped = match () {
            () if self.kept().is_none() => return false,
            () if round < self.deadline => self.short_of_deadline(round),
            () if has_predecessor && (STEP..lasts).contains(&excess) => round + excess - STEP,
            () => return false,
        };
        self.voided = self.voided.max(skipped);
        true
    }

    /// Names a round that is offered for so long. No earlier one may be in doubt.
    ///
    /// A round's deadline is only its name. It must pass every void, even if it then passes the message's own.
    pub fn begin_round(&mut self, now: Wall, lasts: Duration) {
        let ends = (now + lasts).min(self.deadline - RESERVE);
        let round = deadline_at(system_time(ends)).unwrap_or_default().max(self.voided + STEP);
        // A void from a backup has an earlier round's time, and must not pass a horizon that this one raises.
        (self.plan_mut().round, self.opened) = (Some(round), self.opened.max(now));
    }
}

impl Plan {
    pub(super) fn put(out: &mut Vec<u8>, plan: &Plan) {
        put_option(out, &plan.after, |out, after| {
            put_text(out, &after.key.name);
            out.put_u8(after.is_met.into());
        });
        put_option(out, &plan.round, |out, round| out.put_u64(round.0));
        put_option(out, &plan.kept, |out, kept| {
            out.put_u64(kept.place.file);
            out.put_u32(kept.place.offset);
            // Earlier releases ended its offering here, if that was before its deadline.
            out.put_u64(Wall::NEVER.0);
            put_text(out, &kept.kind);
            out.extend([kept.protected, kept.is_bulk].map(u8::from));
        });
    }

    pub(super) fn take(bytes: &mut &[u8]) -> Option<Box<Plan>> {
        let after = |it: &mut &[u8]| Some(After { key: Key::sent(text(it)?), is_met: flag(it)? });
        let kept = |bytes: &mut &[u8]| {
            let place =
                Place { file: bytes.try_get_u64().ok()?, offset: bytes.try_get_u32().ok()? };
            let (_, kind) = (wall(bytes)?, text(bytes)?.into());
            Some(Kept { place, kind, protected: flag(bytes)?, is_bulk: flag(bytes)? })
        };
        let (after, round) = (option(bytes, after)?, option(bytes, wall)?);
        Some(Box::new(Plan { after, round, kept: option(bytes, kept)?, ..Plan::default() }))
    }
}

//! When an offer leaves a silent instance for a **deputy**: another that shares its ledger or its log.
//!
//! A wrong guess costs a second offer, which that arbiter knows for a repeat.

use tessa_clock::Mono;
use tessa_endpoint::Address;

use super::Attempt;
use super::states::Offer;
use crate::settle::sender::Heard;
use crate::settle::sender::roll::{PROBE_AFTER, Roll, Standing};
use crate::settle::{Arbiter, Record};

impl Attempt {
    /// The deputies to probe, since the offer's instance has needed a probe itself.
    pub fn to_probe(&self, record: &Record, roll: &Roll, now: Mono) -> Vec<Address> {
        if let (Some((_, arbiter)), Offer::Sent { call, .. }) = (record.bound, self.offer)
            && call.began + PROBE_AFTER <= now
            && arbiter != Arbiter::Nobody
            && self.addresses().len() > 1
            && self.phase.message().is_some()
            && let Some(probed_at) = roll.health_of(call.to).probed_at().filter(|&at| at <= now)
        {
            let deputies =
                self.instances.deputies((call.to, arbiter), now, self.ends).map(|it| it.0);
            return deputies
                .filter(|&it| roll.health_of(it).heard_at < probed_at + PROBE_AFTER)
                .collect();
        }
        Vec::new()
    }

    /// Gives the offer up for lost if its instance is silent, and another could settle it. Otherwise returns when
    /// to look again.
    pub(super) fn check(&mut self, record: &Record, roll: &Roll, now: Mono) -> Option<Mono> {
        let (Some(bound), Some(trail), Offer::Sent { call: offer, leave_by, check_at }) =
            (record.bound, &self.ways.trail, self.offer)
        else {
            return Some(Mono::NEVER);
        };
        // A name may gain an instance of its ledger at any time.
        let is_ledger = matches!(bound.1, Arbiter::Ledger(_));
        let may_have_deputy = record.name.is_some() && is_ledger || self.addresses().len() > 1;
        if !may_have_deputy || bound.1 == Arbiter::Nobody {
            return Some(Mono::NEVER);
        } else if now < check_at {
            return Some(check_at);
        }
        // One that has not left comes back by itself, and leaves no doubt.
        let has_left = trail.has_begun() || leave_by + PROBE_AFTER <= now;
        let health = roll.health_of(offer.to);
        let is_out = has_left && health.standing(now) == Standing::Out;
        self.instances.find(bound.1, roll);
        if is_out {
            self.instances.forget_hearsay(bound.1);
        }
        // A deputy that has answered a later probe than this one's is better off, whatever the round trip.
        let overtaken_at = health.probed_at().map_or(Mono::NEVER, |at| at + PROBE_AFTER);
        let has_overtaken = |(deputy, is_known): (Address, bool)| {
            is_known
                && overtaken_at <= roll.health_of(deputy).heard_at
                && roll.standing(deputy, record.name.as_ref(), now) == Standing::In
        };
        let takes_over = |it @ (deputy, is_known): (Address, bool)| {
            is_out
                && (is_known || is_ledger)
                && roll.health_of(deputy).standing(now) != Standing::Out
                || has_left && has_overtaken(it)
        };
        // The host holds messages for a silent peer back. One that it gives back proves that nothing has left.
        if !has_left
            && self.instances.deputies((offer.to, bound.1), now, self.ends).any(has_overtaken)
        {
            trail.withdraw();
        }
        if !self.instances.deputies((offer.to, bound.1), now, self.ends).any(takes_over) {
            let is_close = overtaken_at <= now && health.standing(now) != Standing::Out;
            let turns =
                [health.probed_at(), Some(overtaken_at), health.out_at()].into_iter().flatten();
            let check_at = turns
                .filter(|&at| now < at)
                .fold(now + if is_close { PROBE_AFTER / 8 } else { PROBE_AFTER }, Mono::min);
            self.offer = Offer::Sent { call: offer, leave_by, check_at };
            return Some(check_at);
        }
        self.hear_call(record, offer.id, Heard::Lost("it has fallen silent".to_owned()));
        self.ways.give_up(offer.id);
        None
    }
}

//! Whose turn it is among a receiver's instances.

use std::time::Duration;

use tessa_clock::Mono;
use tessa_endpoint::{Address, Name};

use super::roll::Roll;
use crate::settle::Arbiter;

/// How long an instance has to answer before the next is tried: the bound on a failover. It doubles each
/// time round. One that fails sooner is called again an eighth of it after its last call began.
const FIRST_PATIENCE: Duration = Duration::from_secs(1);
/// An offer that cannot leave comes back within this, which is within a DELETE's usual wait.
const MOST_PATIENCE: Duration = Duration::from_secs(4);
/// No instance is offered a message again with less time left: it would hardly be answered in time.
const LAST_OFFER: Duration = Duration::from_millis(500);
/// The most instances of one try, when repeats name further ones: twice what a name may have.
const MAX_INSTANCES: usize = 32;

pub(super) struct Instance {
    pub address: Address,
    pub arbiter: Option<Arbiter>,
    /// Whether it has said that to this try, and not to an earlier one.
    has_told: bool,
    pub patience: Duration,
    pub not_before: Mono,
    /// Why its last call failed.
    failure: Option<String>,
    /// Whether another offer would be in vain.
    is_spent: bool,
    /// Whether the try's name no longer leads there. It can still settle what it has.
    is_unlisted: bool,
}

/// In the order in which to call them.
#[derive(Default)]
pub(super) struct Instances(Vec<Instance>);

/// The instance and arbiter that may have the message, if any may.
pub(super) type Doubt = Option<(Address, Arbiter)>;

impl Instance {
    /// A ledger's name is its member's to give, so another member's is another ledger.
    fn may_serve(&self, doubt: Doubt) -> bool {
        doubt.is_none_or(|(bound, arbiter)| {
            let may_share = self.arbiter.is_none_or(|own| own == arbiter);
            self.address == bound || self.address.isd_as == bound.isd_as && may_share
        })
    }

    fn has_time(&self, from: Mono, ends: Mono) -> bool {
        !(self.is_spent || self.is_unlisted)
            && (self.failure.is_none() || self.not_before.max(from) + LAST_OFFER < ends)
    }
}

impl Instances {
    /// Returns whether any was new.
    pub fn add(&mut self, addresses: &[Address], roll: &Roll) -> bool {
        let before = self.0.len();
        for &address in addresses {
            if self.0.len() < MAX_INSTANCES && self.0.iter().all(|it| it.address != address) {
                self.0.push(Instance {
                    address,
                    arbiter: roll.arbiter_at(address),
                    has_told: false,
                    patience: FIRST_PATIENCE,
                    not_before: Mono::default(),
                    failure: None,
                    is_spent: false,
                    is_unlisted: false,
                });
            }
        }
        self.0.len() > before
    }

    /// Drops the last in line, unless they are `in_use`, so that those `wanted` fit.
    pub fn make_room(&mut self, wanted: &[Address], in_use: &[Option<Address>]) {
        let new = wanted.iter().filter(|&&to| self.addresses().all(|it| it != to)).count();
        let is_spare =
            |it: &Instance| !wanted.contains(&it.address) && !in_use.contains(&Some(it.address));
        while self.0.len() + new > MAX_INSTANCES
            && let Some(at) = self.0.iter().rposition(is_spare)
        {
            self.0.remove(at);
        }
    }

    /// The try's name now leads to the `listed` ones. Those `in_use` stay even if there is no room.
    pub fn relist(
        &mut self,
        listed: impl Iterator<Item = Address> + Clone,
        in_use: &[Option<Address>],
        roll: &Roll,
    ) {
        self.0.iter_mut().for_each(|it| it.is_unlisted = listed.clone().all(|to| to != it.address));
        let new = Vec::from_iter(listed.filter(|&to| self.0.iter().all(|it| it.address != to)));
        if self.0.len() + new.len() > MAX_INSTANCES {
            self.0.retain(|it| !it.is_unlisted || in_use.contains(&Some(it.address)));
        }
        self.add(&new, roll);
    }

    pub fn addresses(&self) -> impl ExactSizeIterator<Item = Address> {
        self.0.iter().map(|it| it.address)
    }

    /// The next to get an offer, and when to give it up if nothing has left for it. A silent instance must
    /// not use up the time of those after it.
    pub fn for_offer(&self, doubt: Doubt, now: Mono, ends: Mono) -> Option<(&Instance, Mono)> {
        let in_play = self.0.iter().filter(|it| it.may_serve(doubt) && it.has_time(now, ends));
        let next = in_play.clone().next()?;
        let share = (ends - now) / in_play.clone().count() as u32;
        let share_ends = now + next.patience.min(share);
        let is_followed = share_ends + LAST_OFFER < ends
            || in_play.skip(1).any(|other| other.has_time(share_ends, ends));
        Some((next, if is_followed { share_ends } else { ends }))
    }

    /// Puts those last that are out, and otherwise keeps the order.
    pub fn rank(&mut self, name: Option<&Name>, roll: &Roll, now: Mono) {
        self.0.sort_by_cached_key(|it| roll.standing(it.address, name, now));
    }

    /// The others that could settle an offer to the `bound` instance, and whether each is known to.
    pub fn deputies(
        &self,
        bound: (Address, Arbiter),
        now: Mono,
        ends: Mono,
    ) -> impl Iterator<Item = (Address, bool)> {
        let others = self.0.iter().filter(move |it| it.address != bound.0);
        others
            .filter(move |it| it.may_serve(Some(bound)) && it.has_time(now, ends))
            .map(|it| (it.address, it.arbiter.is_some()))
    }

    /// Those that can settle the `doubt`. If it is `anywhere`, all that have not been [ruled out](Self::fail).
    pub fn for_void(&self, doubt: Doubt, anywhere: bool) -> impl Iterator<Item = Address> + Clone {
        let can = move |it: &&Instance| if anywhere { !it.is_spent } else { it.may_serve(doubt) };
        self.0.iter().filter(can).map(|it| it.address)
    }

    pub fn at(&self, address: Address) -> &Instance {
        &self.0[self.place(address)]
    }

    /// Those of the bound member that have named another arbiter. They may since have joined its ledger, or got its log.
    pub fn strangers(&self, doubt: Doubt) -> impl Iterator<Item = Address> {
        let others = self.0.iter().filter(move |it| !it.may_serve(doubt)).map(|it| it.address);
        others.filter(move |it| doubt.is_some_and(|(bound, _)| bound.isd_as == it.isd_as))
    }

    /// Takes up which of them have last named the `bound` arbiter, to any payment.
    pub fn find(&mut self, bound: Arbiter, roll: &Roll) {
        let found = self.0.iter_mut().filter(|it| roll.arbiter_at(it.address) == Some(bound));
        found.for_each(|it| it.arbiter = Some(bound));
    }

    /// Those of other arbiters that have yet to be tried, once each that may share the `bound` one has failed.
    pub fn elsewhere(&self, bound: Doubt, now: Mono, ends: Mono) -> impl Iterator<Item = Address> {
        let untried =
            self.0.iter().filter(move |it| it.failure.is_none() && it.has_time(now, ends));
        let has_deputy = untried.clone().any(|it| it.may_serve(bound));
        untried.filter(move |_| !has_deputy).map(|it| it.address)
    }

    /// The `bound` arbiter has voided the try, so none of its instances can take it.
    pub fn rule_out(&mut self, bound: Doubt) {
        self.0.iter_mut().filter(|it| it.may_serve(bound)).for_each(|it| it.is_spent = true);
    }

    pub fn learn(&mut self, address: Address, arbiter: Arbiter) {
        let at = self.place(address);
        (self.0[at].arbiter, self.0[at].has_told) = (Some(arbiter), true);
    }

    /// An instance of the `bound` arbiter is silent. If that is a ledger, others may have joined it since they last
    /// named theirs.
    pub fn forget_hearsay(&mut self, bound: Arbiter) {
        for it in self.0.iter_mut().filter(|it| !it.has_told && matches!(bound, Arbiter::Ledger(_)))
        {
            it.arbiter.take_if(|own| *own != bound);
        }
    }

    /// Puts those that have yet to fail in this order.
    pub fn reorder(&mut self, order: &[Address]) {
        let place =
            |it: &Instance| order.iter().position(|&to| to == it.address && it.failure.is_none());
        self.0.sort_by_key(|it| place(it).unwrap_or(usize::MAX));
    }

    /// Its call, which `began` then, has failed, and it goes to the back.
    pub fn fail(&mut self, address: Address, why: String, may_pass: bool, began: Mono) {
        let mut instance = self.0.remove(self.place(address));
        instance.not_before = began + instance.patience / 8;
        instance.patience = (2 * instance.patience).min(MOST_PATIENCE);
        (instance.failure, instance.is_spent) = (Some(why), instance.is_spent || !may_pass);
        self.0.push(instance);
    }

    pub fn has_failed(&self, address: Address) -> bool {
        self.at(address).failure.is_some()
    }

    /// What went wrong at each of `named`, which gives the order.
    pub fn failures(&self, named: &[Address], untried: &str) -> String {
        let instances = named.iter().filter_map(|&to| self.0.iter().find(|it| it.address == to));
        let line = |it: &Instance| {
            let why = it.failure.as_deref().unwrap_or(untried);
            format!("{}: {why}", it.address)
        };
        instances.map(line).collect::<Vec<_>>().join("; ")
    }

    fn place(&self, address: Address) -> usize {
        self.0.iter().position(|it| it.address == address).expect("only instances are called")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each instance fails at once the first time, for good unless it `may_pass`, and then takes the message.
    fn offers(may_pass: &[bool], timeout: Duration) -> Vec<u16> {
        let address = |at| format!("1-1,127.0.0.1:4000/{at}").parse().unwrap();
        let (mut instances, mut now, mut tried) = (Instances::default(), Mono::START, Vec::new());
        instances.add(&(0..may_pass.len()).map(address).collect::<Vec<_>>(), &Roll::default());
        while let Some((next, leave_by)) = instances.for_offer(None, now, Mono::START + timeout) {
            let (to, at) = (next.address, next.address.endpoint);
            assert!(leave_by <= now + next.patience || leave_by == Mono::START + timeout);
            now = now.max(next.not_before);
            tried.push(at);
            if instances.has_failed(to) {
                break;
            }
            instances.fail(to, String::new(), may_pass[usize::from(at)], now);
        }
        tried
    }

    #[test]
    fn an_instance_is_tried_again_unless_its_failure_is_final_or_time_is_short() {
        // With eight, an instance's share of the timeout is under its patience.
        let (eight, timeout) = ([&[true][..], &[false; 7]].concat(), Duration::from_secs(7));
        assert_eq!(offers(&eight, timeout), [0, 1, 2, 3, 4, 5, 6, 7, 0]);
        assert_eq!(offers(&[false, false], timeout), [0, 1]);
        assert_eq!(offers(&[true, true], LAST_OFFER), [0, 1]);
    }
}

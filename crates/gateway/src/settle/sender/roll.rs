//! What all payments know of the instances that they go to: which a name has, who decides there, and which answer.
//!
//! An instance is **out** once it has owed an answer for a second, and until any word comes from it. That only
//! orders the instances, so a wrong guess costs time and never an outcome. Only the instance can tell a slow
//! application from its own crash, so one that is quiet gets a **probe**: a describe that no payment waits for.

use std::collections::{BTreeSet, HashMap};
use std::hash::BuildHasher;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, RwLock};
use std::time::Duration;

use tessa_clock::Mono;
use tessa_endpoint::{Address, Name, Service};

use super::Heard;
use super::destination::Names;
use crate::settle::Arbiter;
use crate::settle::wire::{Why, Word};

/// The bound on a failover between paths. Silence for longer is the instance's own.
const OUT_AFTER: Duration = Duration::from_secs(1);
/// The silence before a probe, and the pause between two. It leaves two round trips of 300 ms within the second.
pub(super) const PROBE_AFTER: Duration = Duration::from_millis(250);
/// A probe has time for a lookup, a handshake and a failover.
pub(super) const PROBE_PATIENCE: Duration = Duration::from_secs(2);
/// Probes end when no payment has named the instance for so long, and go on with the next that does.
const PROBED_FOR: Duration = Duration::from_secs(600);
/// Only an offer shows whether an instance has its application back. One is spent on that this often.
const SHUNNED_FOR: Duration = Duration::from_secs(1);
/// As many as a host has sessions. Past it, all are learnt anew.
const MAX_KNOWN: usize = 100_000;

/// An instance with fewer open calls is never taken for crowded: so many may wait for one commit of its log.
const FEW_CALLS: u32 = 16;
/// Names share so many counts of turns. Two that share one are still spread by weight, only less evenly.
const TURN_COUNTS: usize = 4096;

/// Clones share it.
#[derive(Clone)]
pub(crate) struct Roll(Arc<Known>);

struct Known {
    names: Option<Box<dyn Names>>,
    turns: Vec<AtomicU32>,
    /// As last heard. It may be out of date, since each call names its arbiter.
    arbiters: RwLock<HashMap<Address, Arbiter>>,
    /// Only of instances that have an alternative, so other payments never take this lock.
    health: Mutex<foldhash::HashMap<Address, Health>>,
    /// Until when an instance is taken to have no application for one name. It may have others that are well.
    unserved: Mutex<foldhash::HashMap<(Address, Payee), Mono>>,
}

/// Stands for a payment's name, or for its having none.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Payee(u64);

impl Payee {
    fn of(name: Option<&Name>) -> Payee {
        Payee(foldhash::fast::FixedState::default().hash_one(name))
    }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Health {
    pub open_calls: u32,
    /// Since when it has owed an answer, and said nothing.
    silent_since: Option<Mono>,
    /// When a word last came from it.
    pub heard_at: Mono,
    /// Until when it is taken to decline all messages, and those to some name.
    shunned_until: Mono,
    unserved_until: Mono,
    named_at: Mono,
    /// Whether some thread's [`Watch`] has a timer or a probe for it.
    is_watched: bool,
}

/// The better comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Standing {
    In,
    /// It has just said that it can take no message.
    Declining,
    Out,
}

impl Health {
    pub fn out_at(&self) -> Option<Mono> {
        self.silent_since.map(|since| since + OUT_AFTER)
    }

    /// When its probe leaves, if it owes an answer.
    pub fn probed_at(&self) -> Option<Mono> {
        self.silent_since.map(|since| since + PROBE_AFTER)
    }

    /// That for all names.
    pub fn standing(&self, now: Mono) -> Standing {
        match self.out_at() {
            Some(at) if at <= now => Standing::Out,
            _ if now < self.shunned_until => Standing::Declining,
            _ => Standing::In,
        }
    }
}

impl Default for Roll {
    fn default() -> Roll {
        Roll::new(None, 0)
    }
}

impl Roll {
    /// Gateways that start together differ in their `first_turn`.
    pub fn new(names: Option<Box<dyn Names>>, first_turn: u32) -> Roll {
        let (arbiters, health, unserved) = Default::default();
        let turns = (0..TURN_COUNTS).map(|_| first_turn.into()).collect();
        Roll(Arc::new(Known { names, turns, arbiters, health, unserved }))
    }

    pub(super) fn names(&self) -> Option<&dyn Names> {
        self.0.names.as_deref()
    }

    /// The order in which the next payment to `name` tries its instances. It goes by weight among those that are
    /// in, but for any that has over twice the open calls for its weight that another has.
    pub fn in_turn(&self, name: &Name, service: &Service, now: Mono) -> Vec<Address> {
        let count = foldhash::fast::FixedState::default().hash_one(name) as usize % TURN_COUNTS;
        let loads = Vec::from_iter(service.instances().filter_map(|(address, weight)| {
            let health = self.health_of(address);
            let load = || f64::from(health.open_calls + 1) / f64::from(weight);
            (weight > 0 && self.judge(address, health, Some(name), now) == Standing::In)
                .then(|| (address, health.open_calls, load()))
        }));
        let least = loads.iter().map(|it| it.2).fold(f64::INFINITY, f64::min);
        let is_fit = |to| {
            loads
                .iter()
                .any(|&(it, calls, load)| it == to && (calls < FEW_CALLS || load <= 2.0 * least))
        };
        service.in_turn(self.0.turns[count].fetch_add(1, Relaxed), is_fit)
    }

    /// That a peer takes no calls is not kept: the host knows it, and learns first of an upgrade.
    pub(super) fn learn(&self, address: Address, arbiter: Arbiter) {
        let mut known = self.0.arbiters.write().expect("nothing panics while it holds them");
        if known.len() >= MAX_KNOWN {
            known.clear();
        }
        match arbiter {
            Arbiter::Nobody => known.remove(&address),
            _ => known.insert(address, arbiter),
        };
    }

    pub(super) fn arbiter_at(&self, address: Address) -> Option<Arbiter> {
        self.0.arbiters.read().expect("nothing panics while it holds them").get(&address).copied()
    }

    pub fn health_of(&self, address: Address) -> Health {
        self.health().get(&address).copied().unwrap_or_default()
    }

    /// An instance's standing for the payments to a `name`, or for those by address.
    pub fn standing(&self, address: Address, name: Option<&Name>, now: Mono) -> Standing {
        self.judge(address, self.health_of(address), name, now)
    }

    fn judge(&self, address: Address, health: Health, name: Option<&Name>, now: Mono) -> Standing {
        let is_unserved = now < health.unserved_until
            && self.unserved().get(&(address, Payee::of(name))).is_some_and(|&until| now < until);
        health.standing(now).max(if is_unserved { Standing::Declining } else { Standing::In })
    }

    fn unserved(&self) -> MutexGuard<'_, foldhash::HashMap<(Address, Payee), Mono>> {
        self.0.unserved.lock().expect("nothing panics while it holds them")
    }

    fn note_unserved(&self, address: Address, payee: Payee, until: Mono) {
        self.change(address, |it| it.unserved_until = until);
        let mut all = self.unserved();
        if all.len() >= MAX_KNOWN {
            all.clear();
        }
        all.insert((address, payee), until);
    }

    /// The instances that are out, and that payments still name.
    pub fn out(&self, now: Mono) -> Vec<Address> {
        let is_missed =
            |it: &Health| it.standing(now) == Standing::Out && now < it.named_at + PROBED_FOR;
        self.health().iter().filter(|(_, it)| is_missed(it)).map(|(&address, _)| address).collect()
    }

    fn health(&self) -> MutexGuard<'_, foldhash::HashMap<Address, Health>> {
        self.0.health.lock().expect("nothing panics while it holds them")
    }

    fn change<T>(&self, address: Address, change: impl FnOnce(&mut Health) -> T) -> T {
        let mut all = self.health();
        if all.len() >= MAX_KNOWN {
            all.clear();
        }
        change(all.entry(address).or_default())
    }
}

/// One thread's part in keeping the [`Roll`]: its calls that count, and the instances that it probes.
#[derive(Default)]
pub(super) struct Watch {
    pub roll: Roll,
    /// With whom each is for, unless it is a probe.
    calls: foldhash::HashMap<u64, Option<Payee>>,
    timers: BTreeSet<(Mono, Address)>,
}

impl Watch {
    /// A try for this `name`, which may use all of `among`, has the call `id` under way.
    pub fn begin(
        &mut self,
        id: u64,
        to: Address,
        name: Option<&Name>,
        among: impl ExactSizeIterator<Item = Address>,
        now: Mono,
    ) {
        if among.len() < 2 || self.calls.insert(id, Some(Payee::of(name))).is_some() {
            return;
        }
        self.roll.change(to, |it| it.open_calls += 1);
        among.for_each(|address| self.name(address, address == to, now));
    }

    /// A try has a use for the instance. One that `owes` an answer is probed until it gives one.
    pub fn name(&mut self, address: Address, owes: bool, now: Mono) {
        let is_to_watch = self.roll.change(address, |it| {
            (it.silent_since, it.named_at) = (it.silent_since.or(owes.then_some(now)), now);
            it.silent_since.is_some() && !std::mem::replace(&mut it.is_watched, true)
        });
        self.timers.extend(is_to_watch.then_some((now + PROBE_AFTER, address)));
    }

    /// Takes the end of any call.
    pub fn hear(&mut self, id: u64, from: Address, heard: &Heard, now: Mono) {
        let Some(payee) = self.calls.remove(&id) else { return };
        let (is_probe, until) = (payee.is_none(), now + SHUNNED_FOR);
        self.timers.extend(is_probe.then_some((now + PROBE_AFTER, from)));
        self.roll.change(from, |it| {
            it.open_calls = it.open_calls.saturating_sub(u32::from(!is_probe));
            if let Heard::Word(_) = heard {
                (it.silent_since, it.heard_at) = ((it.open_calls > 0).then_some(now), now);
            }
        });
        match (heard, payee) {
            (
                Heard::Word(Word::Declined(Why::NoApplication | Why::Unreachable | Why::NotNamed)),
                Some(payee),
            ) => {
                self.roll.note_unserved(from, payee, until);
            }
            (Heard::Word(Word::Declined(Why::NoApplication | Why::NoRoom)), _) => {
                self.roll.change(from, |it| it.shunned_until = until);
            }
            _ => {}
        }
    }

    /// An instance that is to get a probe now, as the call `id`.
    pub fn next_probe(&mut self, id: u64, now: Mono) -> Option<Address> {
        while self.wanted()? <= now {
            let (_, address) = self.timers.pop_first()?;
            let due = self.roll.change(address, |it| {
                let since = it.silent_since.filter(|_| now < it.named_at + PROBED_FOR);
                it.is_watched = since.is_some();
                since.map(|since| since + PROBE_AFTER)
            });
            if due.is_some_and(|due| due <= now) {
                self.calls.insert(id, None);
                return Some(address);
            }
            self.timers.extend(due.map(|due| (due, address)));
        }
        None
    }

    pub fn wanted(&self) -> Option<Mono> {
        self.timers.first().map(|&(at, _)| at)
    }
}

//! The withdrawals, link states, bans and revocations of keys that replicas have stored, and when.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use crate::graph::{End, Name};
use crate::history::{KeyTag, Nanos, SECOND, Version};

/// Every replica reports for itself, so lines repeat and an older one may follow a newer.
#[derive(Default)]
pub(crate) struct Revocations {
    /// By segment.
    withdrawals: HashMap<String, Vec<Withdrawal>>,
    /// When each interface was down. The last period ends at `Nanos::MAX` while it still is.
    down: BTreeMap<End, Vec<Range<Nanos>>>,
    /// The number of each network's newest link state.
    newest: HashMap<Name, u64>,
    /// By member and time, each decision: whether it lifted a ban.
    bans: BTreeMap<(Name, Nanos), bool>,
    /// When each revoked key was first revoked.
    keys: HashMap<KeyTag, Nanos>,
}

/// The first that was heard of one withdrawal.
#[derive(Clone, Copy)]
pub(crate) struct Withdrawal {
    pub t: Nanos,
    pub up_to: Option<Version>,
}

/// What is older than this, and has been followed by more, can excuse no open case.
const KEPT_FOR: Nanos = 120 * SECOND;

impl Revocations {
    pub fn withdrawn(&mut self, t: Nanos, segment: &str, up_to: Option<Version>) {
        let known = self.withdrawals.entry(segment.to_owned()).or_default();
        match known.iter_mut().find(|known| up_to.is_some() && known.up_to == up_to) {
            Some(same) => same.t = same.t.min(t),
            None => {
                known.retain(|old| old.up_to > up_to || t < old.t + KEPT_FOR);
                known.push(Withdrawal { t, up_to });
            }
        }
    }

    pub fn link_state(&mut self, t: Nanos, network: Name, number: Option<u64>, down: &[u16]) {
        let newest = self.newest.entry(network).or_default();
        let number = number.unwrap_or(newest.saturating_add(1));
        let before = std::mem::replace(newest, number.max(*newest));
        if number > before {
            let known = self.down.range_mut(End(network, 0)..=End(network, u16::MAX));
            let up = known.filter(|(End(_, id), _)| !down.contains(id));
            up.filter_map(|(_, periods)| periods.last_mut()).for_each(|p| p.end = p.end.min(t));
        }
        for &id in down {
            let periods = self.down.entry(End(network, id)).or_default();
            periods.retain(|period| t < period.end.saturating_add(KEPT_FOR));
            match periods.last_mut() {
                Some(open) if open.end == Nanos::MAX => open.start = open.start.min(t),
                _ => periods.push(t..if number < before { t } else { Nanos::MAX }),
            }
        }
    }

    pub fn ban(&mut self, network: Name, decided_at: Nanos, lifted: bool) {
        self.bans.insert((network, decided_at), lifted);
    }

    /// Whether the member was banned at some time in `period`.
    pub fn was_banned(&self, network: Name, period: Range<Nanos>) -> bool {
        for (&(_, at), &lifted) in self.bans.range((network, 0)..=(network, period.end)).rev() {
            if !lifted || at < period.start {
                return !lifted;
            }
        }
        false
    }

    pub fn key_revoked(&mut self, key: KeyTag, decided_at: Nanos) {
        let first = self.keys.entry(key).or_insert(decided_at);
        *first = decided_at.min(*first);
    }

    pub fn was_revoked_by(&self, key: KeyTag, t: Nanos) -> bool {
        self.keys.get(&key).is_some_and(|at| *at <= t)
    }

    pub fn withdrawals_of(&self, segment: &str) -> &[Withdrawal] {
        self.withdrawals.get(segment).map_or(&[], Vec::as_slice)
    }

    /// When an interface was declared down.
    pub fn periods_down(&self, end: End) -> &[Range<Nanos>] {
        self.down.get(&end).map_or(&[], Vec::as_slice)
    }
}

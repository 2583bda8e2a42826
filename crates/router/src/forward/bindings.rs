//! Where the hosts behind NAT are. [`tessa_trust::alias`] has the exchange.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::sync::{PoisonError, RwLock, RwLockWriteGuard};
use std::time::Duration;

use aws_lc_rs::{constant_time, hmac};
use foldhash::HashMap;
use tessa_clock::{Budget, Mono};
use tessa_rpc::gives_way_among;
use tessa_trust::alias::{Claim, Cookie, Word};

use super::DropReason;
use super::reply::{BUDGETS, slot};

/// As many hosts as a replica takes. Past that, the largest holder loses its latest binding.
const MAX_BINDINGS: usize = 8192;
/// A binding outlasts its host's last ask by a message's default timeout, twice over.
const LEASE: Duration = Duration::from_secs(10);
/// A cookie holds in its own period and the next, which is longer than any round trip.
const COOKIE_PERIOD: Duration = Duration::from_secs(4);
/// A check takes about 0.1 ms. So claims get a tenth of one thread, and at once less than a keepalive may be late.
const CHECKS_IN_ALL: Budget = Budget::new(1000, 128);
/// One outside IP address leaves half of that to others.
const CHECKS_PER_IP: Budget = Budget::new(500, 64);
/// Finding the largest of so many holders takes as long as a check at worst, and counts as one.
const HOLDERS_PER_CHECK: usize = 512;

/// A router's threads share one, and it outlasts reloads. An ask alone leaves nothing in it.
#[derive(Debug)]
pub struct Bindings {
    cookie_key: hmac::Key,
    held: RwLock<Held>,
}

#[derive(Debug)]
struct Held {
    by_alias: HashMap<SocketAddr, Binding>,
    /// Those that lead to each [`holder`], the latest first.
    shares: BTreeMap<[u8; 16], BTreeSet<(Reverse<Mono>, SocketAddr)>>,
    sweep_at: Mono,
    checks_by_ip: [Budget; BUDGETS],
    checks: Budget,
}

#[derive(Clone, Copy, Debug)]
struct Binding {
    outside: SocketAddr,
    since: Mono,
    /// When its holder got it. A new port must not make it the next to give way.
    held_since: Mono,
    until: Mono,
}

impl Bindings {
    /// None yet. `secret` must be random.
    pub fn new(secret: [u8; 32]) -> Bindings {
        let (by_alias, shares, sweep_at) = Default::default();
        let checks_by_ip = [CHECKS_PER_IP; BUDGETS];
        Bindings {
            cookie_key: hmac::Key::new(hmac::HMAC_SHA256, &secret),
            held: Held { by_alias, shares, sweep_at, checks_by_ip, checks: CHECKS_IN_ALL }.into(),
        }
    }

    /// Where to deliver the packets for `alias`.
    pub(super) fn outside_of(&self, alias: SocketAddr, now: Mono) -> Option<SocketAddr> {
        let held = self.held.read().unwrap_or_else(PoisonError::into_inner);
        held.by_alias.get(&alias).filter(|it| now < it.until).map(|it| it.outside)
    }

    /// The answer to a datagram that came `from` there. It is never the longer of the two.
    pub fn answer(&self, from: SocketAddr, bytes: &[u8], now: Mono) -> Result<Vec<u8>, DropReason> {
        let (nonce, word) = Word::parse(bytes).ok_or(DropReason::Malformed)?;
        let alias = SocketAddr::V6(match &word {
            Word::Ask(alias) => *alias,
            Word::Claim(claim) => claim.alias(),
            _ => return Err(DropReason::Malformed),
        });
        let present = self.held().renew(alias, from, now);
        // It names the binding that it is to replace, so a claim cannot be played again.
        let cookie = |age| self.cookie((alias, from), present.map(|it| it.since), now - age);
        let answer = match word {
            _ if present.is_some_and(|it| it.outside == from) => Word::Bound,
            Word::Claim(claim) => {
                let fits =
                    |age| constant_time::verify_slices_are_equal(&cookie(age), &claim.cookie);
                let fits = fits(Duration::ZERO).or_else(|_| fits(COOKIE_PERIOD));
                fits.map_err(|_| DropReason::BadClaim)?;
                self.judge(&claim, from, now)?
            }
            _ => Word::Challenge(cookie(Duration::ZERO)),
        };
        Ok(answer.encode(nonce))
    }

    /// Takes a claim whose sender has shown that it receives at `outside`.
    fn judge(&self, claim: &Claim, outside: SocketAddr, now: Mono) -> Result<Word, DropReason> {
        if !self.held().may_check(outside.ip(), now) {
            return Err(DropReason::TooManyClaims);
        }
        if !claim.is_genuine() {
            return Err(DropReason::BadClaim);
        }
        Ok(self.held().bind(claim.alias().into(), outside, now))
    }

    fn cookie(
        &self,
        (alias, outside): (SocketAddr, SocketAddr),
        replaces: Option<Mono>,
        at: Mono,
    ) -> Cookie {
        let period = (at - Mono(0)).as_secs() / COOKIE_PERIOD.as_secs();
        let text = format!("{alias} {outside} {} {period}", replaces.unwrap_or(Mono::NEVER).0);
        let tag = hmac::sign(&self.cookie_key, text.as_bytes());
        *tag.as_ref().first_chunk().expect("a tag has 32 bytes")
    }

    fn held(&self) -> RwLockWriteGuard<'_, Held> {
        self.held.write().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Held {
    /// The binding of `alias`, which gets a new lease if it leads to `outside`.
    fn renew(&mut self, alias: SocketAddr, outside: SocketAddr, now: Mono) -> Option<Binding> {
        let binding = self.by_alias.get_mut(&alias).filter(|it| now < it.until)?;
        if binding.outside == outside {
            binding.until = now + LEASE;
        }
        Some(*binding)
    }

    fn may_check(&mut self, ip: IpAddr, now: Mono) -> bool {
        self.checks_by_ip[slot(ip)].take(now) && self.checks.take(now)
    }

    fn bind(&mut self, alias: SocketAddr, outside: SocketAddr, now: Mono) -> Word {
        if now >= self.sweep_at {
            self.sweep_at = now + LEASE;
            let ended = self.by_alias.iter().filter(|(_, it)| now >= it.until);
            for alias in Vec::from_iter(ended.map(|(alias, _)| *alias)) {
                self.unbind(alias);
            }
        }
        let stays = |it: &&Binding| now < it.until && holder(it.outside) == holder(outside);
        let held_since = self.by_alias.get(&alias).filter(stays).map_or(now, |it| it.held_since);
        self.unbind(alias);
        self.by_alias
            .insert(alias, Binding { outside, since: now, held_since, until: now + LEASE });
        self.shares.entry(holder(outside)).or_default().insert((Reverse(held_since), alias));
        if self.by_alias.len() > MAX_BINDINGS {
            self.checks.spend(self.shares.len() / HOLDERS_PER_CHECK, now);
            let shares = self.shares.iter();
            let shares = shares.filter_map(|(ip, all)| Some((&ip[..], all.len(), *all.first()?)));
            let (_, loser) = gives_way_among(shares).expect("a full table has holders");
            self.unbind(loser);
        }
        if self.by_alias.contains_key(&alias) { Word::Bound } else { Word::Full }
    }

    fn unbind(&mut self, alias: SocketAddr) {
        let Some(Binding { outside, held_since, .. }) = self.by_alias.remove(&alias) else {
            return;
        };
        let share = self.shares.get_mut(&holder(outside)).expect("each binding is counted");
        share.remove(&(Reverse(held_since), alias));
        if share.is_empty() {
            self.shares.remove(&holder(outside));
        }
    }
}

/// Bindings are shared out along these bytes, so the many addresses of one subnet take nothing from another.
fn holder(outside: SocketAddr) -> [u8; 16] {
    match outside.ip() {
        IpAddr::V4(ip) => ip.to_ipv6_mapped().octets(),
        IpAddr::V6(ip) => ip.octets(),
    }
}

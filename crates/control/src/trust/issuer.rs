//! The CA at work: keeps every member in its register certified under the latest TRC.

use std::collections::BTreeMap;
use std::time::Duration;

use tessa_clock::{Now, Wall};
use tessa_ops::Snapshot;
use tessa_trust::{Authority, Ban, Certificate, Chain, Enrolment, Roster, Trc, TrcId, TrustStore};
use tessa_wire::IsdAs;

/// How long each CA in line gives the one before it, once a member's chain is outdated.
const TURN: Duration = Duration::from_secs(1);
/// The same where it has seen no chain of the member at all: after a start, they take a while.
const TURN_UNSEEN: Duration = Duration::from_secs(60);

/// Fewer certificates are checked as cheaply as a roster of them.
const WORTH_A_ROSTER: usize = 3;

pub struct Issuer {
    authority: Authority,
    /// The bans in this member's folder.
    bans: Vec<Ban>,
    /// The latest TRC, as of the last look.
    trc: TrcId,
    /// Since when a member has had no chain under it.
    lacking_since: BTreeMap<IsdAs, Wall>,
    /// Until when a member that was just tried is left alone.
    resting: BTreeMap<IsdAs, Wall>,
    /// The store's generation at the last look, and when the next is due.
    looked_at: u64,
    next: Wall,
    issued: u64,
    failure: Option<String>,
}

impl Issuer {
    pub fn new(authority: Authority, bans: Vec<Ban>) -> Issuer {
        Issuer {
            authority,
            bans,
            trc: TrcId::default(),
            lacking_since: BTreeMap::new(),
            resting: BTreeMap::new(),
            looked_at: 0,
            next: Wall(0),
            issued: 0,
            failure: None,
        }
    }

    /// Adds to `trust` the chains that are due, and returns when the next one is.
    pub fn poll(&mut self, trust: &mut TrustStore, now: Now) -> Wall {
        let now = now.wall;
        if self.looked_at == trust.generation() && now < self.next {
            return self.next;
        }
        let Some(trc) = trust.latest(self.authority.isd_as.isd(), now).cloned() else {
            return Wall::NEVER;
        };
        if self.trc != trc.id() {
            self.trc = trc.id();
            self.lacking_since.clear();
            self.resting.clear();
            self.carry_bans_over(trust, &trc, now);
        }
        let members: Vec<IsdAs> = self.authority.register.keys().copied().collect();
        let mut issued = Vec::new();
        for &member in &members {
            if self.due(member, trust, now) <= now {
                issued.extend(self.issue(member, &trc, now));
            }
        }
        // First, so that it travels ahead of the chains that it lists.
        self.sign_rosters(&issued, trust, now);
        for chain in issued {
            let added = trust.add_chain(chain, now);
            self.issued += u64::from(added.is_ok());
            self.failure = added.err().map(|error| error.to_string()).or(self.failure.take());
        }
        let dues = members.into_iter().map(|member| self.due(member, trust, now));
        self.next = dues.min().unwrap_or(Wall::NEVER);
        self.looked_at = trust.generation();
        self.next
    }

    /// When this CA is to issue the member's next chain.
    fn due(&mut self, member: IsdAs, trust: &TrustStore, now: Wall) -> Wall {
        let Some(entry) = self.authority.register.get_mut(&member) else { return Wall::NEVER };
        if trust.is_banned(member) {
            return Wall::NEVER;
        }
        // Another CA may have moved on to a later key.
        let chains = trust.chains(member);
        let in_use = entry.keys.iter().rposition(|key| chains.iter().any(|c| c.key() == key));
        entry.keys.drain(..in_use.unwrap_or(0));

        let current = chains.iter().filter(|chain| {
            entry.keys.first() == Some(chain.key()) && trust.standing(chain, now) == Ok(self.trc)
        });
        let due = match current.max_by_key(|chain| chain.validity().until) {
            Some(chain) => {
                self.lacking_since.remove(&member);
                renewal_time(chain, entry)
            }
            None => {
                let turn = if chains.is_empty() { TURN_UNSEEN } else { TURN };
                *self.lacking_since.entry(member).or_insert(now) + turn * entry.rank.into()
            }
        };
        due.max(self.resting.get(&member).copied().unwrap_or_default())
    }

    fn issue(&mut self, member: IsdAs, trc: &Trc, now: Wall) -> Option<Chain> {
        // A CA certificate that is about to end gives chains that are due again at once.
        let lifetime_s = self.authority.register.get(&member).map_or(0, |entry| entry.lifetime_s);
        self.resting.insert(member, now + Duration::from_secs(u64::from(lifetime_s / 20).max(1)));
        let chain = self.authority.issue(member, trc, now);
        self.failure = chain.as_ref().err().map(ToString::to_string);
        chain.ok()
    }

    /// Signs a roster for each of our CA certificates whose present one lacks half of its chains.
    fn sign_rosters(&mut self, issued: &[Chain], trust: &mut TrustStore, now: Wall) {
        let key = &self.authority.key;
        let held = self.authority.register.keys().flat_map(|&member| trust.chains(member));
        let held = held.filter(|chain| now < trust.trusted_until(chain));
        let mut by_ca = BTreeMap::<&[u8], (&Certificate, Vec<&Certificate>)>::new();
        for chain in issued.iter().chain(held).filter(|chain| chain.ca().key() == key.public()) {
            let (_, members) = by_ca.entry(chain.ca().raw()).or_insert((chain.ca(), Vec::new()));
            members.extend((members.len() < Roster::CAPACITY).then_some(chain.member()));
        }
        let outdated = by_ca.into_values().filter(|(ca, members)| {
            let is_listed = |member| trust.roster(ca).is_some_and(|roster| roster.lists(member));
            let unlisted = members.iter().filter(|member| !is_listed(member)).count();
            unlisted >= WORTH_A_ROSTER.max(members.len() / 2)
        });
        let rosters: Vec<_> =
            outdated.map(|(ca, members)| Roster::sign(ca, key, members, now)).collect();
        for roster in rosters {
            if let Err(error) = roster.map_err(Into::into).and_then(|r| trust.add_roster(r, now)) {
                self.failure = Some(error.to_string());
            }
        }
    }

    /// Signs this member's bans again under a new TRC, for those who come to them later.
    fn carry_bans_over(&mut self, trust: &mut TrustStore, trc: &Trc, now: Wall) {
        let me = self.authority.isd_as;
        let held = trust.members(me.isd()).filter_map(|member| trust.ban(member));
        let mut ours: Vec<Ban> = held.chain(&self.bans).cloned().collect();
        ours.retain(|ban| ban.signed_by() == me && ban.trc() < trc.id());
        for ban in ours {
            if trust.ban(ban.isd_as).is_none_or(|held| held.decided_at <= ban.decided_at)
                && let Ok(again) = self.authority.ban(ban.isd_as, ban.lifted, ban.decided_at, trc)
                && let Err(error) = trust.add_ban(again, now)
            {
                self.failure = Some(error.to_string());
            }
        }
    }

    pub fn report(&self, snapshot: &mut Snapshot) {
        snapshot.counter("tessa_certificates_issued_total", &[], self.issued);
        snapshot.gauge("tessa_members_enrolled", &[], self.authority.register.len() as f64);
        if let Some(failure) = &self.failure {
            snapshot.alarm(format!("the CA cannot issue: {failure}"));
        }
    }
}

/// The first CA renews at a random point between 40% and 60% of a chain's life, so that renewals
/// drift apart. The others follow between 62% and 74%.
fn renewal_time(chain: &Chain, entry: &Enrolment) -> Wall {
    let until = chain.validity().until;
    let jitter = fastrand::Rng::with_seed(chain.isd_as().0 ^ until.0).f64();
    let spent = match entry.rank {
        0 => 0.4 + 0.2 * jitter,
        rank => 0.58 + 0.04 * f64::from(rank.min(3)) + 0.03 * jitter,
    };
    until - Duration::from_secs(entry.lifetime_s.into()).mul_f64(1.0 - spent)
}

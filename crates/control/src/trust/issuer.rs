//! The CA at work: keeps every member in its register certified under the latest TRC.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use prost::Message;
use tessa_clock::{MAX_SKEW, Mono, Now, Wall};
use tessa_ops::Snapshot;
use tessa_proto::tessa::trust::SavedMoves;
use tessa_trust::{
    Announcement, Authority, Certificate, Chain, Credentials, Decision, Enrolment, FormatError,
    Kind, PrivateKey, PublicKey, Roster, Trc, TrcId, TrustStore, Validity,
};
use tessa_wire::IsdAs;

use super::contact::Leave;
use super::deposits::Deposits;
use super::health::NOTICE;
use super::moves::{Moves, PATIENCE};
use crate::context::Cx;

/// How long each CA in line gives the one before it, once a member's chain is outdated.
const TURN: Duration = Duration::from_secs(1);
/// The same where it has seen no chain of the member at all: after a start, they take a while.
const TURN_UNSEEN: Duration = Duration::from_secs(60);

/// Fewer certificates are checked as cheaply as a roster of them.
const WORTH_A_ROSTER: usize = 3;

pub struct Issuer {
    authority: Authority,
    /// The chains that its operator has issued, until the first poll.
    pub approved: Vec<Chain>,
    /// The latest TRC, as of the last look, and since when it has been.
    trc: TrcId,
    trc_since: Wall,
    /// Chains with keys newer than the register. They are kept until a reload, since they lapse
    /// if no other CA renews them.
    outdated: BTreeMap<IsdAs, Chain>,
    /// Why it has gone on to later keys than the register has.
    moves: BTreeMap<IsdAs, Moves>,
    /// Their extents when they were last saved.
    saved: Vec<(IsdAs, [usize; 2])>,
    /// Whether it has looked at the members since this was last cleared.
    pub has_looked: bool,
    /// Since when a member has had no chain under it.
    lacking_since: BTreeMap<IsdAs, Wall>,
    /// Until when a member that was just tried is left alone.
    resting: BTreeMap<IsdAs, Wall>,
    /// The keys that its last rosters named.
    named: Vec<(IsdAs, PublicKey)>,
    /// The store's generation at the last look, and when the next is due.
    looked_at: u64,
    next: Wall,
    /// What the clock said at the last poll.
    polled_at: Wall,
    issued: u64,
    failure: Option<String>,
    /// A sibling speaks, and may have the CA's key too. So this replica is the next in line.
    is_standby: bool,
    /// Those in its register that it must not certify now.
    barred: BTreeSet<IsdAs>,
    /// What each CA's turn is longer by. On a starved machine its chains are only late, and a second
    /// set would cost every process as much again.
    pub allowance: Duration,
}

impl Issuer {
    pub fn new(authority: Authority) -> Issuer {
        Issuer {
            authority,
            approved: Vec::new(),
            trc_since: Wall(0),
            outdated: BTreeMap::new(),
            moves: BTreeMap::new(),
            saved: Vec::new(),
            has_looked: false,
            trc: TrcId::default(),
            lacking_since: BTreeMap::new(),
            resting: BTreeMap::new(),
            named: Vec::new(),
            looked_at: 0,
            next: Wall(0),
            polled_at: Wall(0),
            issued: 0,
            failure: None,
            is_standby: false,
            barred: BTreeSet::new(),
            allowance: Duration::ZERO,
        }
    }

    /// The same after a reload. The runbooks have one follow a revocation, which takes away the chains
    /// that show why the `former` had moved on.
    pub fn after(former: Option<Issuer>, authority: Authority) -> Issuer {
        let (moves, saved) = former.map(|it| (it.moves, it.saved)).unwrap_or_default();
        Issuer { saved, ..Issuer::resume(moves, authority) }
    }

    /// The same after a restart, with what [`Issuer::moves_to_save`] last gave.
    pub fn restarted(&self, saved: &[u8]) -> Result<Issuer, FormatError> {
        let members = SavedMoves::decode(saved)?.members;
        let moves = members.iter().map(|(&member, it)| Ok((IsdAs(member), Moves::from_saved(it)?)));
        let moves = moves.collect::<Result<_, FormatError>>()?;
        Ok(Issuer { saved: extents(&moves), ..Issuer::resume(moves, self.authority.clone()) })
    }

    /// Its moves, if they have changed since the last call.
    pub fn moves_to_save(&mut self) -> Option<Vec<u8>> {
        let extents = extents(&self.moves);
        (std::mem::replace(&mut self.saved, extents) != self.saved).then(|| {
            let members = self.moves.iter().filter_map(|(member, it)| Some((member.0, it.save()?)));
            SavedMoves { members: members.collect() }.encode_to_vec()
        })
    }

    fn resume(mut moves: BTreeMap<IsdAs, Moves>, mut authority: Authority) -> Issuer {
        moves.retain(|member, it| {
            authority.register.get_mut(member).map(|entry| it.resume(entry)).is_some()
        });
        Issuer { moves, ..Issuer::new(authority) }
    }

    /// Does what is due and allowed, and returns when more will be.
    pub fn serve(
        &mut self,
        cx: &mut Cx,
        leave: Leave,
        own: &mut Credentials,
        deposits: &Deposits,
    ) -> Mono {
        let mut barred = deposits.unenrolled();
        match leave {
            Leave::Nobody(until) => return until,
            Leave::OwnKeys => barred.extend(self.members_without(own.keys())),
            Leave::Everybody => self.approved.append(&mut own.issued),
        }
        self.set_standby(!cx.speaker);
        self.set_barred(barred);
        self.allowance = cx.work.allowance(cx.now.mono);
        cx.now.mono + (self.poll(&mut cx.trust, cx.now) - cx.now.wall)
    }

    pub fn set_standby(&mut self, is_standby: bool) {
        if std::mem::replace(&mut self.is_standby, is_standby) != is_standby {
            self.next = Wall(0);
        }
    }

    pub fn set_barred(&mut self, barred: BTreeSet<IsdAs>) {
        if std::mem::replace(&mut self.barred, barred) != self.barred {
            self.next = Wall(0);
        }
    }

    /// Those whose next certificate would be for none of these keys.
    fn members_without(&self, keys: &[PrivateKey]) -> BTreeSet<IsdAs> {
        let is_held = |key: &PublicKey| keys.iter().any(|it| it.public() == key);
        let entries = self.authority.register.iter();
        entries.filter(|(_, it)| !it.keys.first().is_some_and(is_held)).map(|it| *it.0).collect()
    }

    /// A member, or anybody, says which key it uses.
    pub fn on_announcement(&mut self, announcement: &Announcement, now: Wall) {
        let member = announcement.member();
        if let Some((moves, entry)) =
            self.moves.get_mut(&member).zip(self.authority.register.get(&member))
            && let before = moves.extent()
            && moves.on_announcement(entry, announcement, now)
        {
            if moves.extent() != before {
                // A provisional chain must not stay the only one.
                self.resting.remove(&member);
            }
            self.next = Wall(0);
        }
    }

    /// Adds those of the approved chains that it would issue itself. An offline folder cannot know
    /// that a member has moved on, or is enrolled elsewhere with other keys.
    fn add_approved(&mut self, trust: &mut TrustStore, now: Wall) {
        for chain in std::mem::take(&mut self.approved) {
            let member = chain.isd_as();
            let is_stale =
                self.authority.register.get(&member).cloned().is_some_and(|mut entry| {
                    entry.catch_up(trust.chains(member), |_| false);
                    entry.former_keys.contains(chain.key())
                        || self.outdated_by(member, trust).is_some()
                });
            if !is_stale {
                // One that has ended is renewed.
                drop(trust.add_chain(chain, now));
            }
        }
    }

    /// Adds to `trust` the chains that are due, and returns when the next one is.
    pub fn poll(&mut self, trust: &mut TrustStore, now: Now) -> Wall {
        let now = now.wall;
        if now + MAX_SKEW < std::mem::replace(&mut self.polled_at, now) {
            self.failure = None;
            self.plan_anew(now);
        }
        if self.looked_at == trust.generation() && now < self.next {
            return self.next;
        }
        let Some(trc) = trust.latest(self.authority.isd_as.isd(), now).cloned() else {
            return Wall::NEVER;
        };
        if self.trc != trc.id() {
            self.trc = trc.id();
            self.plan_anew(now);
        }
        self.add_approved(trust, now);
        let carry_at = self.carry_over(trust, &trc, now);
        if trust.is_revoked(trc.id().isd, self.authority.key.public()) {
            (self.next, self.looked_at) = (carry_at, trust.generation());
            return carry_at;
        }
        let members: Vec<IsdAs> = self.authority.register.keys().copied().collect();
        let mut issued = Vec::new();
        for &member in &members {
            if self.due(member, trust, now) <= now {
                issued.extend(self.issue(member, self.is_in_doubt(member, trust), &trc, now));
            }
        }
        // First, so that it travels ahead of the chains that it lists.
        self.sign_rosters(&issued, &trc, trust, now);
        for chain in issued {
            let added = trust.add_chain(chain, now);
            self.issued += u64::from(added.is_ok());
            self.failure = added.err().map(|error| error.to_string()).or(self.failure.take());
        }
        let dues = members.into_iter().map(|member| self.due(member, trust, now));
        self.next = dues.fold(carry_at, Wall::min);
        (self.looked_at, self.has_looked) = (trust.generation(), true);
        self.next
    }

    /// Ends the waits that began under another TRC, or by a clock that has since been set back.
    fn plan_anew(&mut self, now: Wall) {
        self.lacking_since.clear();
        self.resting.clear();
        (self.trc_since, self.next) = (now, Wall(0));
    }

    /// Settles which key to certify, and says when this CA is to issue the member's next chain or to look again.
    fn due(&mut self, member: IsdAs, trust: &TrustStore, now: Wall) -> Wall {
        let Some(entry) = self.authority.register.get_mut(&member) else { return Wall::NEVER };
        let (chains, first) = (trust.chains(member), entry.keys.first().cloned());
        let moves = self.moves.entry(member).or_default();
        moves.catch_up(entry, chains, |key| trust.is_revoked(member.isd(), key));
        let is_doubtful = |it: &Chain| is_doubtful(it, self.trc, trust);
        let ca = (self.authority.isd_as, &mut *entry, chains);
        let goes_back = moves.go_back(ca, is_doubtful, PATIENCE + self.allowance, now);
        if entry.keys.first() != first.as_ref() {
            self.resting.remove(&member);
        }
        self.chain_due(member, trust, now).min(goes_back)
    }

    fn chain_due(&mut self, member: IsdAs, trust: &TrustStore, now: Wall) -> Wall {
        let chains = trust.chains(member);
        if let Some(newer) = self.outdated_by(member, trust).cloned() {
            self.outdated.insert(member, newer);
            return Wall::NEVER;
        }
        let entry = &self.authority.register[&member];
        if trust.is_banned(member) || self.barred.contains(&member) || entry.keys.is_empty() {
            return Wall::NEVER;
        }

        let current = chains.iter().filter(|chain| {
            entry.keys.first() == Some(chain.key()) && trust.standing(chain, now) == Ok(self.trc)
        });
        let is_in_doubt = self.is_in_doubt(member, trust);
        let current = current.filter(|chain| is_in_doubt || !chain.member().is_provisional());
        let place = entry.rank.saturating_add(self.is_standby.into());
        let due = match current.max_by_key(|chain| chain.validity().until) {
            Some(chain) => {
                self.lacking_since.remove(&member);
                renewal_time(chain, entry, place)
            }
            None => {
                let turn = if chains.is_empty() { TURN_UNSEEN } else { TURN + self.allowance };
                *self.lacking_since.entry(member).or_insert(now) + turn * place.into()
            }
        };
        due.max(self.resting.get(&member).copied().unwrap_or_default())
    }

    /// The chain that shows the member's entry to be out of date. A CA that has lost its key or its
    /// place in the TRC holds nobody up. Nor does a root that was replaced with no grace, as a stolen one is.
    fn outdated_by<'a>(&'a self, member: IsdAs, trust: &'a TrustStore) -> Option<&'a Chain> {
        let roots = |trc: &'a Trc| trc.payload().of_kind(Kind::Root);
        let entry = &self.authority.register[&member];
        let counts = |chain: &&Chain| {
            let mut roots = trust.trc(self.trc).into_iter().flat_map(roots);
            !trust.rests_on_revoked(chain)
                && (entry.keys.contains(chain.key()) || !may_be_forged(chain, self.trc, trust))
                && roots.any(|root| root.isd_as() == chain.ca().isd_as())
        };
        let chains = trust.chains(member).iter().chain(self.outdated.get(&member));
        entry.outdated_by(chains.filter(counts))
    }

    fn is_in_doubt(&self, member: IsdAs, trust: &TrustStore) -> bool {
        let moves = self.moves.get(&member);
        moves.is_some_and(|moves| moves.is_in_doubt(|it| is_doubtful(it, self.trc, trust)))
    }

    fn issue(&mut self, member: IsdAs, provisional: bool, trc: &Trc, now: Wall) -> Option<Chain> {
        // A CA certificate that is about to end gives chains that are due again at once.
        let lifetime_s = self.authority.register.get(&member).map_or(0, |entry| entry.lifetime_s);
        self.resting.insert(member, now + Duration::from_secs(u64::from(lifetime_s / 20).max(1)));
        let chain = self.authority.issue_as(member, provisional, trc, now);
        self.failure = chain.as_ref().err().map(ToString::to_string);
        chain.ok()
    }

    /// Signs a roster for each of our CA certificates whose present one lacks half of its chains
    /// once more are `issued`, a decision of a replaced root, or a key that it no longer certifies.
    fn sign_rosters(&mut self, issued: &[Chain], trc: &Trc, trust: &mut TrustStore, now: Wall) {
        let key = &self.authority.key.clone();
        let mut attested = Vec::from_iter(trust.by_replaced_roots(self.trc.isd, now));
        attested.sort_by_key(|decision| !decision.restricts());
        attested.truncate(Roster::CAPACITY);
        let mut named = self.uncertified_keys(trust);
        named.truncate((Roster::CAPACITY - attested.len()) / Roster::ROOM_OF_A_KEY);
        let room = Roster::CAPACITY - attested.len() - named.len() * Roster::ROOM_OF_A_KEY;
        // A sibling may have another register, and would sign back.
        let has_named = std::mem::replace(&mut self.named, named.clone()) == named;
        let held = self.authority.register.keys().flat_map(|&member| trust.chains(member));
        let held = held.filter(|chain| now < trust.trusted_until(chain));
        let mut by_ca = BTreeMap::<&[u8], (&Certificate, Vec<&Certificate>)>::new();
        for chain in issued.iter().chain(held).filter(|chain| chain.ca().key() == key.public()) {
            let (_, members) = by_ca.entry(chain.ca().raw()).or_insert((chain.ca(), Vec::new()));
            members.extend((members.len() < room).then_some(chain.member()));
        }
        let unused = (by_ca.is_empty() && !named.is_empty())
            .then(|| self.authority.certificate(Validity::at(now), trc, now).ok())
            .flatten();
        by_ca.extend(unused.iter().map(|ca| (&ca.raw()[..], (ca, Vec::new()))));
        let outdated = by_ca.into_values().filter(|(ca, members)| {
            let is_listed = |member| trust.roster(ca).is_some_and(|roster| roster.lists(member));
            let unlisted = members.iter().filter(|member| !is_listed(member)).count();
            let is_attested = |it| trust.roster(ca).is_some_and(|roster| roster.attests(it));
            let is_named = |it| {
                trust.roster(ca).is_some_and(|roster| has_named || roster.enrolled().contains(it))
            };
            // A sibling may hold the same certificates with other signatures, and would sign back.
            let has_cause = !issued.is_empty() || trust.roster(ca).is_none();
            has_cause && unlisted >= WORTH_A_ROSTER.max(members.len() / 2)
                || !attested.iter().copied().all(is_attested)
                || !named.iter().all(is_named)
        });
        let rosters: Vec<_> = outdated
            .map(|(ca, members)| Roster::sign(ca, key, members, &attested, &named, now))
            .collect();
        for roster in rosters {
            if let Err(error) = roster.map_err(Into::into).and_then(|r| trust.add_roster(r, now)) {
                self.failure = Some(error.to_string());
            }
        }
    }

    /// The keys of the members that are banned or unenrolled, their present ones first.
    fn uncertified_keys(&self, trust: &TrustStore) -> Vec<(IsdAs, PublicKey)> {
        let banned = self.authority.register.iter().filter(|(member, _)| trust.is_banned(**member));
        let members =
            banned.map(|(member, it)| (member, &it.keys)).chain(&self.authority.unenrolled);
        let mut keys = Vec::from_iter(members.flat_map(|(&member, keys)| {
            keys.iter().map(move |key| (member, key.clone())).enumerate()
        }));
        keys.sort_by_key(|(place, _)| *place);
        keys.into_iter().map(|(_, key)| key).collect()
    }

    /// Signs the domain's decisions again under a new TRC: this member's at once, and after a
    /// turn those that their own signers have left behind. Returns when to look again.
    fn carry_over(&mut self, trust: &mut TrustStore, trc: &Trc, now: Wall) -> Wall {
        let (me, turn) = (self.authority.isd_as, self.trc_since + TURN + self.allowance);
        let is_due = |it: &&Decision| it.trc() < trc.id() && (it.signed_by() == me || turn <= now);
        for again in self.authority.carry_over(trust.decisions(me.isd()).filter(is_due), trc) {
            if let Err(error) = trust.add_decision(again, now) {
                self.failure = Some(error.to_string());
            }
        }
        if now < turn { turn } else { Wall::NEVER }
    }

    pub fn report(&self, trust: &TrustStore, now: Wall, snapshot: &mut Snapshot) {
        snapshot.counter("tessa_certificates_issued_total", &[], self.issued);
        snapshot.gauge("tessa_members_enrolled", &[], self.authority.register.len() as f64);
        let isd = self.authority.isd_as.isd();
        let obstacle = if trust.is_revoked(isd, self.authority.key.public()) {
            Some("its key is revoked; see `tessa pki keys --replace ca`".to_owned())
        } else {
            let unfit = |trc| self.authority.check_can_issue(trc, now).err();
            trust.latest(isd, now).and_then(unfit).map(|error| error.to_string())
        };
        if let Some(failure) = obstacle.as_ref().or(self.failure.as_ref()) {
            snapshot.alarm(format!("the CA cannot issue: {failure}"));
        }
        for trc in trust.trcs(isd) {
            let from = trc.payload().validity.from;
            if now < from
                && trc
                    .payload()
                    .of_kind(Kind::Root)
                    .any(|root| root.isd_as() == Some(self.authority.isd_as))
                && let Err(error) = self.authority.check_can_issue(trc, from)
            {
                snapshot.alarm(format!("from {from} the CA cannot issue: {error}"));
            }
        }
        for (member, entry) in &self.authority.register {
            if let Some(newer) = self.outdated_by(*member, trust) {
                snapshot.alarm(format!(
                    "the CA's register is out of date: it lacks key {} of {member}, and so renews \
                     none; restore a later register.json, or see `tessa pki approve --replace`",
                    newer.key().digest()
                ));
            } else if entry.keys.iter().all(|key| trust.is_revoked(isd, key)) {
                snapshot.alarm(format!(
                    "every enrolled key of {member} is revoked; see `tessa pki approve --replace`"
                ));
            }
        }
        let until = trust.latest(isd, now).and_then(|trc| self.authority.certified_until(trc));
        if let Some(until) = until.filter(|&until| until - now < NOTICE) {
            snapshot.alarm(format!(
                "the CA's own certificate expires at {until}; see `tessa pki export ca`"
            ));
        }
    }
}

fn extents(moves: &BTreeMap<IsdAs, Moves>) -> Vec<(IsdAs, [usize; 2])> {
    moves.iter().map(|(&member, it)| (member, it.extent())).filter(|it| it.1 != [0, 0]).collect()
}

/// Whether `chain` fails to show that its member has moved on to its key.
fn is_doubtful(chain: &Chain, latest: TrcId, trust: &TrustStore) -> bool {
    chain.member().is_provisional()
        || trust.rests_on_revoked(chain)
        || may_be_forged(chain, latest, trust)
}

/// Whether a TRC up to `latest` has dropped the root above `chain` with no grace, as is done with a stolen one.
fn may_be_forged(chain: &Chain, latest: TrcId, trust: &TrustStore) -> bool {
    let trcs = trust.trcs(latest.isd).iter().rev().filter(|trc| trc.id() <= latest);
    let has_root =
        |trc: &Trc| trc.payload().of_kind(Kind::Root).any(|it| chain.ca().names_as_issuer(it));
    trcs.take_while(|trc| !has_root(trc)).any(|trc| trc.payload().grace.is_zero())
}

/// The first CA renews at a random point between 40% and 60% of a chain's life, so that renewals
/// drift apart. The others follow between 62% and 74%.
fn renewal_time(chain: &Chain, entry: &Enrolment, place: u8) -> Wall {
    let until = chain.validity().until;
    let jitter = fastrand::Rng::with_seed(chain.isd_as().0 ^ until.0).f64();
    let spent = match place {
        0 => 0.4 + 0.2 * jitter,
        place => 0.58 + 0.04 * f64::from(place.min(3)) + 0.03 * jitter,
    };
    until - Duration::from_secs(entry.lifetime_s.into()).mul_f64(1.0 - spent)
}

//! Which replicas a host is connected to, and which of them it asks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tessa_clock::Mono;
use tessa_path::set::SetName;
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::links::{LinksMessage, Subscribe, links_message};
use tessa_proto::tessa::lookup::answer::Outcome;
use tessa_trust::{TrustStore, feed};

use super::Output;
use super::currency::Currency;

/// A second replica is connected to after this long, so that link states and TRCs arrive even if
/// the first hangs. By then it has little trust material left to send.
const STANDBY_AFTER: Duration = Duration::from_secs(1);

/// The pause before a replica whose connection ended is connected to unasked.
const RECONNECT_GAP: Duration = Duration::from_millis(500);

/// While the primary has been stale for this long, another replica is asked this often whether it
/// is any better.
const PROBE_GAP: Duration = Duration::from_millis(400);

/// Before a sender is made to wait for a replica that has been quiet for this long, the replica
/// must show that it runs.
const QUIET_FOR: Duration = Duration::from_secs(1);

/// One that has not done so in this time has the next one called too, as in RFC 8305. Replicas are
/// in the host's own network, so that is many round trips.
const CALL_GAP: Duration = Duration::from_millis(50);

/// A primary that has been quiet for this long is called. If it then stays so for [`QUIET_FOR`], news
/// is followed from every replica, well before paths under replaced keys end.
const IDLE_CALL_GAP: Duration = Duration::from_secs(4);

/// A replica with a majority may fail in other ways, as when it reaches no router. A host that has come
/// back from it loses about a second by each new try, so it makes one only this often.
const MOVE_GAP: Duration = Duration::from_secs(30);

pub(super) struct Replicas {
    /// For each: `None` if it is connected or connecting, otherwise when it may be again.
    closed_until: Vec<Option<Mono>>,
    /// When each last sent anything.
    heard: Vec<Option<Mono>>,
    /// Those that have been called since the primary was last heard, and when the next one is.
    called: (Vec<usize>, Mono),
    primary: usize,
    standing: Standing,
    /// A primary that had answered when it was left for a moment. It remembers the signatures of what
    /// this host asks for, even after a restart.
    home: Option<usize>,
    standby_from: Mono,
    /// When the primary was last called because it was quiet.
    idle_call: Mono,
    /// The primary's loss of its majority that the others were last called for.
    majority_call: Option<Mono>,
    /// No primary is left for that reason before this.
    stays_until: Mono,
    /// Those with which no link states have been compared on their present connection.
    uncompared: BTreeSet<usize>,
    /// How many connections it has begun to each.
    connections: BTreeMap<usize, u64>,
    pub currency: Currency,
    pub outputs: VecDeque<Output>,
}

/// How the primary has served since it became the primary.
#[derive(Default)]
struct Standing {
    has_answered: bool,
    stale: Option<Stale>,
}

/// A replica that is cut off from its siblings is stale only for the sets that they keep together.
struct Stale {
    /// The set that it last had no answer for.
    name: SetName,
    next_probe: Mono,
    probes: usize,
    /// A replica that has answered meanwhile.
    better: Option<usize>,
}

impl Replicas {
    /// The first replica usually speaks for the member, so hosts start at one of the others.
    pub fn new(count: usize, rng: &mut fastrand::Rng, now: Mono) -> Replicas {
        Replicas {
            closed_until: vec![Some(now); count.max(1)],
            heard: vec![None; count.max(1)],
            called: Default::default(),
            primary: if count > 1 { rng.usize(1..count) } else { 0 },
            standing: Standing::default(),
            home: None,
            standby_from: now + STANDBY_AFTER,
            idle_call: now,
            majority_call: None,
            stays_until: now,
            uncompared: BTreeSet::new(),
            connections: BTreeMap::new(),
            currency: Currency::new(count.max(1), now),
            outputs: VecDeque::new(),
        }
    }

    /// The member now has `count` replicas. The connections to those that are gone must be closed.
    pub fn resize(&mut self, count: usize, now: Mono) {
        let count = count.max(1);
        self.closed_until.resize(count, Some(now));
        self.heard.resize(count, None);
        self.currency.resize(count);
        (self.primary, self.standing) = (self.primary % count, Standing::default());
        (self.home, self.called) = Default::default();
    }

    pub fn count(&self) -> usize {
        self.closed_until.len()
    }

    /// The replica to ask.
    pub fn primary(&self) -> usize {
        self.primary
    }

    /// The number of the connection to this replica, if there is one.
    pub fn connection(&self, replica: usize) -> Option<u64> {
        let is_open = self.closed_until.get(replica) == Some(&None);
        self.connections.get(&replica).copied().filter(|_| is_open)
    }

    /// Stops asking this replica until the others have failed too.
    pub fn pass_over(&mut self, replica: usize) {
        if self.primary == replica {
            (self.primary, self.standing) = ((replica + 1) % self.count(), Standing::default());
        }
    }

    /// Any message shows that a replica runs. "Busy" does not show that it passes news on, since it is
    /// said even while the replica's work stands still.
    pub fn on_message(&mut self, replica: usize, body: &Body, now: Mono) {
        let answers = if let Body::Lookup(message) = body { &message.answers[..] } else { &[] };
        if answers.is_empty()
            || !answers.iter().all(|it| matches!(it.outcome, Some(Outcome::Busy(_))))
        {
            let end = if let Body::Trust(message) = body { feed::end(message) } else { None };
            self.currency.on_heard(replica, end, now);
        }
        self.on_heard(replica, now);
    }

    /// Returns to the former primary if it is back, and does not lack a majority, before another has answered.
    pub fn on_heard(&mut self, replica: usize, now: Mono) {
        if let Some(heard) = self.heard.get_mut(replica) {
            *heard = Some(now);
        }
        if self.home == Some(replica) && self.currency.unsure_since(replica).is_none() {
            self.settle_on(replica);
        }
    }

    /// Makes sure that the primary runs, or else turns to a replica that does. A machine that is dead
    /// refuses nothing, so a question would wait for all of its patience. No question is asked twice
    /// for this. Returns when to call again, if there is no telling yet.
    pub fn await_primary(&mut self, trust: &TrustStore, now: Mono) -> Result<(), Mono> {
        let runs = |replica: &usize| self.heard[*replica].is_some_and(|at| now - at < QUIET_FOR);
        if let Some(running) =
            std::iter::once(&self.primary).chain(&self.called.0).copied().find(runs)
        {
            if running != self.primary {
                self.home = self.standing.has_answered.then_some(self.primary);
                (self.primary, self.standing) = (running, Standing::default());
            }
            self.called = Default::default();
            return Ok(());
        }
        if now < self.called.1 {
            return Err(self.called.1);
        }
        let mut in_turn = (0..self.count()).map(|turn| (self.primary + turn) % self.count());
        // If all are silent, the questions' own patience takes over.
        let Some(next) = in_turn.find(|it| !self.called.0.contains(it)) else { return Ok(()) };
        self.send(next, Body::Lookup(Default::default()), trust);
        self.called.0.push(next);
        self.called.1 = now + CALL_GAP;
        Err(self.called.1)
    }

    fn settle_on(&mut self, replica: usize) {
        (self.primary, self.home) = (replica, None);
        self.standing = Standing { has_answered: true, ..Standing::default() };
    }

    pub fn on_answered(&mut self, replica: usize, name: SetName) {
        if replica == self.primary {
            (self.home, self.standing.has_answered) = (None, true);
            self.standing.stale.take_if(|stale| stale.name == name);
        } else if let Some(stale) = &mut self.standing.stale {
            stale.better = Some(replica);
        }
    }

    /// A replica says that it is stale. Returns another one to probe, if it is time.
    ///
    /// The primary's cache holds what this host needs, and an overload makes all replicas stale
    /// alike. So it is left only for one that answers while it still does not.
    pub fn on_stale(&mut self, replica: usize, name: SetName, now: Mono) -> Option<usize> {
        let count = self.count();
        if replica != self.primary || count == 1 {
            return None;
        }
        if !self.standing.has_answered {
            self.pass_over(replica);
            return None;
        }
        let first = Stale { name, next_probe: now + PROBE_GAP, probes: 0, better: None };
        let stale = self.standing.stale.get_or_insert(first);
        stale.name = name;
        if let Some(better) = stale.better {
            self.settle_on(better);
            return None;
        }
        (stale.next_probe <= now).then(|| {
            (stale.next_probe, stale.probes) = (now + PROBE_GAP, stale.probes + 1);
            (replica + 1 + (stale.probes - 1) % (count - 1)) % count
        })
    }

    pub fn send(&mut self, replica: usize, body: Body, trust: &TrustStore) {
        self.connect(replica, trust);
        self.outputs.push_back(Output::Send(replica, body));
    }

    /// The replicas that have been connected to since the last call, or else `all` that are now.
    pub fn take_uncompared(&mut self, all: bool) -> Vec<usize> {
        let new = std::mem::take(&mut self.uncompared);
        let open = (0..self.count()).filter(|&replica| self.closed_until[replica].is_none());
        open.filter(|replica| all || new.contains(replica)).collect()
    }

    pub fn on_closed(&mut self, replica: usize, now: Mono) {
        self.currency.on_closed(replica);
        if let Some(state) = self.closed_until.get_mut(replica) {
            (*state, self.heard[replica], self.called.1) = (Some(now + RECONNECT_GAP), None, now);
        }
        if replica == self.primary && self.standing.has_answered {
            self.home = Some(replica);
        }
        self.pass_over(replica);
    }

    /// Keeps the primary and one other connected, and all while the primary lacks a majority, since
    /// any of them may be the one that hears the news. Returns when to be polled again.
    pub fn poll(&mut self, trust: &TrustStore, now: Mono) -> Mono {
        self.prefer_a_majority(now);
        let home = self.home.filter(|&home| home != self.primary);
        let standby = home.unwrap_or((self.primary + 1) % self.count());
        let mut deadline = loop {
            match self.currency.poll(self.primary, CALL_GAP, now) {
                Ok(replica) => self.send(replica, Body::Lookup(Default::default()), trust),
                Err(due) => break due,
            }
        };
        let all_from = self.currency.unsure_since(self.primary).map(|since| since + QUIET_FOR);
        let all = (0..self.count()).filter_map(|replica| Some((replica, all_from?)));
        for (replica, from) in
            [(self.primary, now), (standby, self.standby_from)].into_iter().chain(all)
        {
            match self.closed_until[replica].map(|until| until.max(from)) {
                Some(due) if due <= now => self.connect(replica, trust),
                Some(due) => deadline = deadline.min(due),
                None => {}
            }
        }
        deadline.min(self.watch_primary(trust, now))
    }

    /// A replica without a majority gives only partial answers, so it is left for one that has said
    /// since that it has one. An earlier word may be that of a machine which has died.
    fn prefer_a_majority(&mut self, now: Mono) {
        let since = self.currency.unsure_since(self.primary).map(|it| it.max(self.stays_until));
        let Some(since) = since.filter(|&since| since <= now) else { return };
        let sure = Vec::from_iter((0..self.count()).filter(|&it| self.currency.is_sure(it)));
        let runs =
            |it: &&usize| self.heard[**it].is_some_and(|at| since < at && now - at < QUIET_FOR);
        if let Some(&better) = sure.iter().find(runs) {
            // Replicas that start together find their majority one after the other.
            let home = self.home.or(self.standing.has_answered.then_some(self.primary));
            self.settle_on(better);
            (self.home, self.stays_until) = (home.filter(|&it| it != better), now + MOVE_GAP);
        } else if self.majority_call.replace(since) != Some(since) {
            let call = |&it| Output::Send(it, Body::Lookup(Default::default()));
            self.outputs.extend(sure.iter().map(call));
        }
    }

    fn watch_primary(&mut self, trust: &TrustStore, now: Mono) -> Mono {
        let heard = self.currency.heard(self.primary).or(self.heard[self.primary]);
        let Some(heard) = heard else { return Mono::NEVER };
        if heard.max(self.idle_call) + IDLE_CALL_GAP <= now {
            self.idle_call = now;
            self.send(self.primary, Body::Lookup(Default::default()), trust);
        }
        if heard + IDLE_CALL_GAP <= self.idle_call {
            if now < self.idle_call + QUIET_FOR {
                return self.idle_call + QUIET_FOR;
            }
            self.connect_all(trust, self.idle_call);
        }
        heard.max(self.idle_call) + IDLE_CALL_GAP
    }

    /// Connects to each replica whose pause had ended `by` then.
    pub fn connect_all(&mut self, trust: &TrustStore, by: Mono) {
        for replica in 0..self.count() {
            if self.closed_until[replica].is_some_and(|until| until <= by) {
                self.connect(replica, trust);
            }
        }
    }

    /// Subscribes first, so that keys and link states arrive ahead of the answers that need them.
    fn connect(&mut self, replica: usize, trust: &TrustStore) {
        if self.closed_until.get_mut(replica).and_then(Option::take).is_some() {
            self.uncompared.insert(replica);
            *self.connections.entry(replica).or_default() += 1;
            let links = LinksMessage { kind: Some(links_message::Kind::Subscribe(Subscribe {})) };
            self.outputs.extend([
                Output::Connect(replica),
                Output::Send(replica, Body::Trust(feed::subscribe(trust))),
                Output::Send(replica, Body::Links(links)),
            ]);
        }
    }
}

#[cfg(test)]
mod tests {
    use tessa_proto::tessa::lookup::{Answer, LookupMessage};
    use tessa_proto::tessa::trust::{TrustMessage, trust_message::Kind};

    use super::*;

    /// Replicas whose primary has answered and then died, and that primary.
    fn bereft() -> (Replicas, usize) {
        let mut replicas = Replicas::new(3, &mut fastrand::Rng::with_seed(1), Mono(0));
        let home = replicas.primary();
        replicas.on_answered(home, SetName::UP);
        replicas.on_closed(home, Mono(0));
        assert_ne!(replicas.primary(), home);
        (replicas, home)
    }

    #[test]
    fn after_an_outage_of_all_the_former_primary_is_asked() {
        let (mut replicas, home) = bereft();
        replicas.on_closed(replicas.primary(), Mono(0));
        (0..3).for_each(|replica| replicas.on_heard(replica, Mono(0)));
        replicas.on_stale(home, SetName::UP, Mono(0));
        assert_eq!(replicas.primary(), home);
    }

    #[test]
    fn the_former_primary_is_asked_although_a_sibling_has_found_its_majority_first() {
        let ((mut replicas, home), trust) = (bereft(), TrustStore::new());
        let sibling = replicas.primary();
        let mut primary_after = |from, kind, millis| {
            let now = Mono(0) + Duration::from_millis(millis);
            replicas.on_message(from, &Body::Trust(TrustMessage { kind }), now);
            replicas.poll(&trust, now);
            replicas.primary()
        };
        let sure = || Some(Kind::Digest(Default::default()));
        assert_eq!(primary_after(home, None, 1), home);
        assert_eq!(primary_after(home, Some(Kind::Unsure(true)), 2), home);
        assert_eq!(primary_after(sibling, sure(), 3), sibling);
        assert_eq!(primary_after(home, None, 4), sibling);
        assert_eq!(primary_after(home, sure(), 5), home);
    }

    #[test]
    fn every_replica_is_followed_while_the_primary_lacks_a_majority() {
        for (end, followed) in [(feed::End::Complete, 2), (feed::End::Unsure, 5)] {
            let mut replicas = Replicas::new(5, &mut fastrand::Rng::with_seed(1), Mono(0));
            replicas.currency.on_heard(replicas.primary(), Some(end), Mono(0));
            replicas.poll(&TrustStore::new(), Mono(0) + 2 * QUIET_FOR);
            let connects = replicas.outputs.iter().filter(|it| matches!(it, Output::Connect(_)));
            assert_eq!(connects.count(), followed);
        }
    }

    #[test]
    fn a_replica_with_a_majority_is_preferred_if_it_runs_and_has_not_just_failed() {
        let mut replicas = Replicas::new(3, &mut fastrand::Rng::with_seed(1), Mono(0));
        let (lone, trust) = (replicas.primary(), TrustStore::new());
        let primary_after = |replicas: &mut Replicas, from, end, now| {
            replicas.on_heard(from, now);
            replicas.currency.on_heard(from, end, now);
            replicas.poll(&trust, now);
            replicas.primary()
        };
        let at = |calls| Mono(0) + CALL_GAP * calls;
        primary_after(&mut replicas, 0, Some(feed::End::Complete), at(0));
        assert_eq!(primary_after(&mut replicas, lone, Some(feed::End::Unsure), at(1)), lone);
        assert_eq!(primary_after(&mut replicas, 0, None, at(2)), 0);
        replicas.settle_on(lone);
        assert_eq!(primary_after(&mut replicas, 0, None, at(3)), lone);
        assert_eq!(primary_after(&mut replicas, 0, None, at(3) + MOVE_GAP), 0);
    }

    #[test]
    fn a_replica_that_says_only_busy_is_called_and_vouches_for_no_news() {
        let mut replicas = Replicas::new(1, &mut fastrand::Rng::with_seed(1), Mono(0));
        replicas.currency.on_heard(0, Some(feed::End::Complete), Mono(0));
        let answers = vec![Answer { id: 1, outcome: Some(Outcome::Busy(Default::default())) }];
        let busy = Body::Lookup(LookupMessage { questions: Vec::new(), answers });
        let later = Mono(0) + 2 * IDLE_CALL_GAP;
        replicas.on_message(0, &busy, later);
        assert!(!replicas.currency.is_settled(later));
        replicas.poll(&TrustStore::new(), later);
        assert!(matches!(replicas.outputs.back(), Some(Output::Send(0, Body::Lookup(_)))));
        replicas.on_message(0, &Body::Lookup(Default::default()), later);
        assert!(replicas.currency.is_settled(later));
    }

    #[test]
    fn a_successor_that_answers_is_kept() {
        let (mut replicas, home) = bereft();
        let successor = replicas.primary();
        replicas.on_answered(successor, SetName::UP);
        replicas.on_heard(home, Mono(0));
        assert_eq!(replicas.primary(), successor);
    }
}

//! A group of three pays another, with the real sender and receiver on whichever seats lead.
//!
//! Both groups meet the faults of [`crate::group::trials`]. Clients ask any seat, and the same books judge what they are told.
//! Some pay by name, some after another key, and some exchange plain messages.

mod names;
mod payee;
mod payer;
mod plain;
mod site;
mod take_overs;

use std::any::TypeId;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use tessa_clock::{Mono, Wall};
use tessa_endpoint::Address;

use self::names::Listing;
use self::payee::Payee;
use self::payer::Payer;
use self::site::Site;
use super::WEEK;
use super::books::{Asked, Books};
use crate::group::SEATS;
use crate::group::trials::faults::Losses;
use crate::group::trials::run_all;
use crate::log::outbox;
use crate::settle::sender::Call;
use crate::settle::wire::Word;
use crate::settle::{Book, NoOutcome, Ruling, State, Told};

const KEYS: usize = 80;
const SECOND: Duration = Duration::from_secs(1);
/// Within this, clients begin and faults come.
const SPAN: Duration = Duration::from_secs(12);

type Event = Box<dyn FnOnce(&mut Trial)>;

pub(crate) struct Trial {
    rng: Rng,
    now: Mono,
    payers: Site<Payer>,
    payees: Site<Payee>,
    has_ledger: bool,
    /// Of every 100 calls and POSTs, how many meet a fault.
    faults: u8,
    /// Whether every call is lost.
    is_unreachable: bool,
    /// By how much the application is slower than the network.
    slowness: u32,
    /// The receiver's seat that steady payments try first.
    first_choice: usize,
    books: Books,
    clients: BTreeMap<usize, Client>,
    /// With the machine and the lead that has made each.
    calls: BTreeMap<u64, (usize, u64, Call)>,
    /// By call, the number of each plain message that has come, and its reply.
    plain: BTreeMap<u64, (usize, Option<Word>)>,
    /// As each of the payer's machines has it.
    listings: [Listing; SEATS],
    seen: BTreeSet<&'static str>,
    fault: Option<String>,
    events: BTreeMap<(Mono, u64), Event>,
    /// By site, machine and start.
    inboxes: BTreeMap<(TypeId, usize, u32), VecDeque<Event>>,
    count: u64,
}

#[derive(Default)]
struct Client {
    to: Vec<Address>,
    is_by_name: bool,
    /// That of the id which it names.
    run: Option<u64>,
    deadline: Option<Wall>,
    last: Option<(Told, Mono)>,
    /// When it first had an outcome, and a verdict.
    known_at: Option<Mono>,
    verdict_at: Option<Mono>,
    /// It has been told that its message is stored for days.
    is_promised: bool,
    /// It has sent a DELETE, or the receiver's operator has said "not sent".
    is_voided: bool,
}

/// A client's request.
#[derive(Clone)]
pub(crate) struct Wish {
    key: usize,
    asked: Asked,
    /// `None` for a message that is to be stored.
    timeout: Option<Duration>,
    wait: Duration,
    sent_at: Mono,
}

fn body_of(key: usize) -> Bytes {
    vec![key as u8; 1 + key * 7 % 300].into()
}

impl Trial {
    /// With two sound groups.
    fn new(seed: u64, has_ledger: bool, losses: Losses) -> Trial {
        let mut rng = Rng::with_seed(seed);
        let payers = Site::new(
            rng.u64(..),
            ["1-1,10.0.0.1:1/0", "1-1,10.0.0.2:1/0", "1-1,10.0.0.3:1/0"],
            losses,
        );
        let payees = Site::new(
            rng.u64(..),
            ["1-2,10.0.1.1:1/0", "1-2,10.0.1.2:1/0", "1-2,10.0.1.3:1/0"],
            losses,
        );
        let (faults, is_unreachable, books, clients, calls, seen, fault, events, inboxes, count) =
            Default::default();
        let (now, slowness, first_choice) = (Mono::START, 1, 0);
        let listing = |()| Listing { seats: payees.addresses, has_lapsed: Default::default() };
        let mut trial = Trial {
            listings: [(); SEATS].map(listing),
            plain: BTreeMap::new(),
            rng,
            now,
            payers,
            payees,
            has_ledger,
            faults,
            is_unreachable,
            slowness,
            first_choice,
            books,
            clients,
            calls,
            seen,
            fault,
            events,
            inboxes,
            count,
        };
        trial.tidy();
        trial.run_for(3 * SECOND);
        trial
    }

    fn after(&mut self, time: Duration, event: impl FnOnce(&mut Trial) + 'static) {
        self.count += 1;
        self.events.insert((self.now + time, self.count), Box::new(event));
    }

    fn run_for(&mut self, time: Duration) {
        let until = self.now + time;
        loop {
            let own = self.events.first_key_value().map_or(Mono::NEVER, |it| it.0.0);
            let (payers, payees) = (&mut self.payers.cluster, &mut self.payees.cluster);
            let next = [own, payers.next_at(), payees.next_at()];
            self.now = next.into_iter().fold(until, Mono::min);
            (payers.now, payees.now) = (self.now, self.now);
            match next.iter().position(|&it| it == self.now) {
                Some(0) => self.events.pop_first().unwrap().1(self),
                Some(1) => payers.step().into_iter().for_each(|at| self.go_on::<Payer>(at)),
                Some(_) => payees.step().into_iter().for_each(|at| self.go_on::<Payee>(at)),
                None => return,
            }
        }
    }

    fn is_faulty(&mut self) -> bool {
        self.rng.u8(..100) < self.faults
    }

    fn transit(&mut self) -> Duration {
        let most_ms = if self.is_faulty() { 5000 } else { 30 };
        self.payers.cluster.delay(most_ms)
    }

    fn tidy(&mut self) {
        for at in 0..SEATS {
            self.at::<Payer>(Duration::ZERO, at, move |trial| {
                trial.payers.lead(at).into_iter().for_each(|it| it.outbox.bodies.tidy())
            });
        }
        self.after(SECOND, Trial::tidy);
    }

    fn add_client(&mut self, key: usize) {
        let mut to = self.payees.addresses.to_vec();
        self.rng.shuffle(&mut to);
        self.clients.insert(key, Client { to, ..Client::default() });
    }

    /// Has some clients pay otherwise than by the receiver's addresses.
    fn vary_client(&mut self, key: usize, has_plain: bool) {
        let client = self.clients.get_mut(&key).unwrap();
        match self.rng.u8(..6) {
            0 | 1 => client.is_by_name = true,
            2 if has_plain => client.to = vec![plain::peer()],
            _ => {}
        }
        if key >= 4 && self.rng.u8(..5) == 0 {
            self.books.leads.insert((key, 0), (key - 4, 0));
        }
    }

    fn wish(
        &mut self,
        key: usize,
        asked: Asked,
        timeout: Option<Duration>,
        wait: Duration,
    ) -> Wish {
        if let Asked::Post(Some(deadline)) = asked {
            self.books.name((key, 0), deadline);
            timeout.is_none().then(|| self.books.store((key, 0), deadline));
        }
        self.clients.get_mut(&key).unwrap().is_voided |= asked == Asked::Delete;
        Wish { key, asked, timeout, wait, sent_at: self.now }
    }

    /// A client repeats, tries again or changes its mind, at any seat.
    fn choose(&mut self, key: usize) {
        let (at, cluster) = (self.rng.usize(..SEATS), &mut self.payers.cluster);
        let (timeout, wait) = (cluster.delay(500) * 10, cluster.delay(500) * self.rng.u32(..10));
        let later = Wall::from_secs(1_893_456_000) + (self.now - Mono::START) + timeout;
        let later = Wall(later.0 - later.0 % 1_000_000);
        let client = self.clients.get_mut(&key).unwrap();
        let (asked, timeout) = match self.rng.u8(..14) {
            0..3 => (Asked::Post(None), Some(timeout)),
            3..7 => (Asked::Post(Some(*client.deadline.insert(later))), Some(timeout)),
            7 => (Asked::Post(client.deadline), Some(timeout)),
            8 | 9 => (Asked::Post(Some(later + WEEK)), None),
            10..13 => (Asked::Get, None),
            _ => (Asked::Delete, None),
        };
        let wish = self.wish(key, asked, timeout, wait);
        self.request(at, wish);
    }

    fn tell(&mut self, wish: &Wish, told: Told) {
        let (client, sent_at) = (self.clients.get_mut(&wish.key).unwrap(), wish.sent_at);
        let was = |at: Option<Mono>| at.is_some_and(|it| it < sent_at);
        match &told {
            Ok(record) => {
                self.books.note((wish.key, 0), wish.asked, record);
                client.known_at.get_or_insert(self.now);
                client.is_promised |=
                    record.kept().is_some() && record.deadline - record.time > WEEK / 2;
                if record.state.is_verdict() {
                    client.verdict_at.get_or_insert(self.now);
                    self.seen.extend(record.name.as_ref().map(|_| "a verdict by name"));
                    let first = self.books.leads.get(&(wish.key, 0));
                    self.seen.extend(first.map(|_| "a verdict after another"));
                } else if was(client.verdict_at) {
                    self.fault = Some(format!("a verdict was taken back: {record:?}"));
                }
                self.seen.insert(record.state.outcome().word());
            }
            Err(NoOutcome::NoRecord) if was(client.known_at) => {
                self.fault = Some(format!("a key that had an outcome has no record: {}", wish.key));
            }
            Err(_) => {}
        }
        client.last = Some((told, self.now));
    }

    /// The receivers' operator settles from the books each key on which the application is not at work.
    fn operate(&mut self) {
        let Some(at) = self.payees.cluster.leader() else { return };
        self.at::<Payee>(Duration::ZERO, at, move |trial| {
            let seat = trial.payees.cluster.seat(at).unwrap();
            let (Some((log, _)), runs) = (seat.lead(), seat.runs()) else { return };
            for (record, _) in Book(log.clone()).open(true).unwrap() {
                let payment = (record.key.given().unwrap().parse().unwrap(), 0);
                if trial.books.busy_until.get(&payment).is_none_or(|&it| it < trial.now) {
                    let state = trial.books.look_up(payment);
                    let settled = trial.payees.lead(at).unwrap().settle(
                        &record.key,
                        Ruling { state, deadline: Some(record.deadline) },
                        &runs,
                        trial.now,
                    );
                    if let Some(client) = trial.clients.get_mut(&payment.0) {
                        client.is_voided |= settled.is_ok() && state == State::Void;
                    }
                    match settled {
                        Err(NoOutcome::NotOpen(why)) if why.starts_with("seat") => {
                            trial.seen.insert("an operator who must wait")
                        }
                        settled => settled.is_ok() && trial.seen.insert("an operator"),
                    };
                }
            }
        });
    }

    fn mend(&mut self) -> Result<(), String> {
        self.faults = 0;
        self.listings.iter().for_each(|it| it.has_lapsed.store(false, Relaxed));
        self.payers.cluster.mend().and(self.payees.cluster.mend())
    }

    /// Every client asks. Returns the keys that are not final.
    fn ask_for_all(&mut self, asked: Asked) -> Vec<(usize, Option<Told>)> {
        for key in Vec::from_iter(self.clients.keys().copied()) {
            self.clients.get_mut(&key).unwrap().last = None;
            let wish = self.wish(key, asked, None, 4 * SECOND);
            self.request(key % SEATS, wish);
        }
        self.run_for(5 * SECOND);
        let all = self.clients.iter().map(|(&key, it)| (key, it.last.clone().map(|it| it.0)));
        let is_final = |told: &Told| {
            told.as_ref()
                .map_or_else(|it| *it == NoOutcome::NoRecord, |it| it.state != State::Bound)
        };
        all.filter(|it| !it.1.as_ref().is_some_and(is_final)).collect()
    }

    fn judge(&mut self) -> Result<(), String> {
        self.books.judge()?;
        self.judge_plain()?;
        let failures =
            [&mut self.fault, &mut self.payers.cluster.failure, &mut self.payees.cluster.failure];
        failures.into_iter().find_map(Option::take).map_or(Ok(()), Err)
    }
}

fn trial(seed: u64) -> Result<BTreeSet<&'static str>, String> {
    let mut trial = Trial::new(
        seed,
        seed.is_multiple_of(2),
        if seed.is_multiple_of(3) { Losses::None } else { Losses::Disks },
    );
    (trial.faults, trial.slowness) =
        ([0, 5, 15][trial.rng.usize(..3)], [1, 30][trial.rng.usize(..2)]);
    (trial.payers.cluster.faults, trial.payees.cluster.faults) =
        (trial.rng.u8(..3), trial.rng.u8(..3));
    // Keys that a take-over finds open with such a peer wait a minute for the operator.
    let has_plain = seed.is_multiple_of(5);
    for key in 0..KEYS {
        trial.add_client(key);
        trial.vary_client(key, has_plain);
        let mut time = SPAN.mul_f64(trial.rng.f64());
        if key % 4 == 0 {
            trial.after(time, move |trial| trial.send_plain(KEYS + key));
        }
        for _ in 0..trial.rng.usize(1..8) {
            trial.after(time, move |trial| trial.choose(key));
            time += trial.payers.cluster.delay(300) * 10;
        }
    }
    let rates = [(); 2].map(|()| trial.rng.u32(..8));
    for _ in 0..SPAN.as_millis() / 20 {
        trial.run_for(SECOND / 50);
        let Trial { payers, payees, rng, .. } = &mut trial;
        for ((cluster, faults), rate) in
            [(&mut payers.cluster, &mut payers.faults), (&mut payees.cluster, &mut payees.faults)]
                .into_iter()
                .zip(rates)
        {
            faults.mind(cluster);
            match rng.u32(..100) {
                draw if draw < rate => faults.strike(cluster),
                draw if draw < 2 * rate && seed % 4 < 2 => {
                    faults.harry(cluster, seed as usize % SEATS)
                }
                _ => {}
            }
        }
        if trial.rng.u8(..10) == 0 {
            trial.operate();
            trial.operate_payer();
        }
        if trial.is_faulty() {
            let listing = &trial.listings[trial.rng.usize(..SEATS)];
            listing.has_lapsed.store(trial.rng.u8(..3) == 0, Relaxed);
        }
    }
    // A round of a stored message that a hung instance has swallowed takes a minute.
    for second in 0..200 {
        trial.mend()?;
        trial.run_for(SECOND);
        trial.operate();
        trial.operate_payer();
        // A key that never comes would be waited for.
        for (key, _) in Vec::from_iter(trial.books.leads.values().copied()) {
            if second >= 15 && trial.clients[&key].known_at.is_none() {
                let wish = trial.wish(key, Asked::Delete, None, SECOND);
                trial.request(key % SEATS, wish);
            }
        }
        let leader = trial.payers.cluster.leader().and_then(|at| trial.payers.cluster.lead(at));
        if second > 20 && leader.is_some_and(|(log, _)| log.open_entries().is_empty()) {
            break;
        }
    }
    let open = trial.ask_for_all(Asked::Get);
    trial.judge()?;
    open.first().map_or(Ok(()), |it| Err(format!("never settled: {it:?}")))?;
    let may_end = |key: usize, it: &Client| {
        it.is_voided || it.to == [plain::peer()] || trial.books.leads.contains_key(&(key, 0))
    };
    let is_lost = |&(&key, it): &(&usize, &Client)| {
        it.is_promised && !may_end(key, it) && it.verdict_at.is_none()
    };
    if let Some((key, it)) = trial.clients.iter().find(is_lost) {
        return Err(format!("a stored message was not delivered: {key} {:?}", it.last));
    }
    let mut open = trial.ask_for_all(Asked::Delete);
    // After a new run, only its operator can say that a peer without calls lacks a key.
    open.retain(|(key, _)| trial.clients[key].to != [plain::peer()]);
    trial.judge()?;
    open.first().map_or(Ok(()), |it| Err(format!("never voided: {it:?}")))?;
    for at in 0..SEATS {
        let left = outbox::list(&*trial.payers.cluster.disk(at)).unwrap();
        left.is_empty().then_some(()).ok_or(format!("bodies are left over: {left:?}"))?;
    }
    Ok(trial.seen)
}

#[test]
fn between_two_groups_no_outcome_is_false_and_every_key_settles() {
    let seen = run_all(100, trial);
    let all = [
        "acknowledged",
        "rejected",
        "not_sent",
        "unknown",
        "a request that is relayed again",
        "a verdict by name",
        "a verdict after another",
        "a plain message that has left",
        "a plain message that has come",
        "an operator",
        "an operator who must wait",
    ];
    let missing = Vec::from_iter(all.into_iter().filter(|it| !seen.contains(it)));
    assert!(missing.is_empty(), "these never happened: {missing:?}");
}

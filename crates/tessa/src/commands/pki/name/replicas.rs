//! Fetches the names from the member's running replicas, and hands them new ones.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Mutex;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tessa_clock::{Clock, Mono, Wall};
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::names::names_message::Kind;
use tessa_proto::tessa::names::{Entries, NamesMessage, Scope, Vote};
use tessa_rpc::HostLink;
use tessa_trust::names::{Claim, Claimed, Entry, Exchange, Slot, Source, Table};
use tessa_trust::{TrustStore, feed};

use super::super::Net;
use super::super::replicas::{SAVE_TIMEOUT, TIMEOUT, ask_all};

/// So many entries of BICs fit the largest message that a host may send.
const PER_SAVE: usize = 512;

/// Names, and the trust material that verifies them.
pub struct Held {
    pub table: Table,
    pub trust: TrustStore,
}

/// What the replicas that were waited for have said, and why the others have not.
pub struct Answers<T> {
    pub given: Vec<T>,
    failures: Vec<(SocketAddr, io::Error)>,
}

/// What a majority that has caught up says of one slot.
pub struct Reading {
    /// The latest date that a command has claimed.
    pub claimed: Wall,
    /// A change must start from an entry that was decided no earlier than this.
    pub decided: Wall,
}

impl<T> Answers<T> {
    /// A majority has every change that was reported as made. It is said to have `done` that.
    pub fn by_majority(self, done: &str) -> Result<Vec<T>> {
        ensure!(self.is_majority(), "no majority of the replicas {done}: {}", self.failures());
        Ok(self.given)
    }

    pub fn is_majority(&self) -> bool {
        self.given.len() > self.failures.len()
    }

    /// Whether the folder names no replica.
    pub fn is_empty(&self) -> bool {
        self.given.is_empty() && self.failures.is_empty()
    }

    pub fn failures(&self) -> String {
        Vec::from_iter(self.failures.iter().map(|(replica, why)| format!("{replica}: {why}")))
            .join("; ")
    }
}

impl Held {
    pub fn new(mut trust: TrustStore) -> Held {
        trust.forgo_others_hosts();
        Held { table: Table::default(), trust }
    }

    /// Adds what the replicas hold.
    pub fn learn(&mut self, net: &Net) -> Result<Answers<()>> {
        let held = Mutex::new(self);
        ask_majority(net, |call| call.fetch(&held).map(drop))
    }

    /// The same from a majority that has caught up and has been through the root holders in `scope`.
    pub fn read(&mut self, net: &Net, slot: Slot, scope: Scope) -> Result<Reading> {
        let held = Mutex::new(self);
        let answers = ask_majority(net, |call| {
            let (vote, exchange) = (call.vote(scope)?, call.fetch(&held)?);
            let decided = match slot.is_of_bic() {
                true => exchange.refused((), slot).unwrap_or_default(),
                false => Wall(vote.listed_at),
            };
            Ok((Claimed::read(vote.claimed, Clock::system().now().wall).of(slot), decided))
        })?;
        let latest = |a: (Wall, Wall), b: (Wall, Wall)| (a.0.max(b.0), a.1.max(b.1));
        let readings = answers.by_majority("has told its names")?.into_iter();
        let (claimed, decided) = readings.fold(Default::default(), latest);
        Ok(Reading { claimed, decided })
    }
}

/// Returns whether a majority has `claim` on disk. If not, another command was ahead of it.
pub fn stake(net: &Net, claim: &Claim, takes_over: bool) -> Result<bool> {
    let kind = if takes_over { Kind::TakeOver } else { Kind::Claim };
    let answers = ask_majority(net, |call| call.save(kind(claim.encode())))?;
    let is_rivalled = answers.failures.iter().any(|it| it.1.kind() == ErrorKind::ResourceBusy);
    if is_rivalled && !answers.is_majority() {
        return Ok(false);
    }
    answers.by_majority("allows a change").map(|_| true)
}

/// Succeeds once a majority has `entries` on disk.
pub fn hand_over(net: &Net, entries: &[Entry]) -> Result<()> {
    let save =
        |page: &[Entry]| Kind::Save(Entries { entries: page.iter().map(Entry::encode).collect() });
    let answers =
        ask_majority(net, |call| entries.chunks(PER_SAVE).try_for_each(|it| call.save(save(it))))?;
    answers.by_majority("has the names on disk").map(drop)
}

/// Calls all replicas at once, until a majority has answered or all have failed.
fn ask_majority<T: Send>(
    net: &Net,
    ask: impl Fn(&mut Call) -> io::Result<T> + Sync,
) -> Result<Answers<T>> {
    let answered = AtomicUsize::new(0);
    let all = ask_all(net, |replica, replicas| {
        let link = HostLink::connect(replica);
        let answer = link.and_then(|link| ask(&mut Call { link, answered: &answered, replicas }));
        answered.fetch_add(answer.is_ok().into(), Relaxed);
        answer.map_err(|why| (replica, why))
    })?;
    let mut answers = Answers { given: Vec::new(), failures: Vec::new() };
    for answer in all {
        match answer {
            Ok(it) => answers.given.push(it),
            Err(it) => answers.failures.push(it),
        }
    }
    Ok(answers)
}

/// A connection to one of the member's `replicas`.
struct Call<'a> {
    link: HostLink,
    answered: &'a AtomicUsize,
    replicas: usize,
}

impl Call<'_> {
    fn vote(&mut self, scope: Scope) -> io::Result<Vote> {
        self.send(Kind::WantVote(scope.into()));
        let waits = if scope == Scope::AfterMove { 2 } else { 1 };
        let answer = self.next(SAVE_TIMEOUT * waits).map_err(|error| match error.kind() {
            ErrorKind::TimedOut => io::Error::other("it is silent"),
            _ => error,
        });
        match answer? {
            Body::Names(NamesMessage { kind: Some(Kind::Vote(vote)) }) => {
                unless_refused(&vote.refusal).map(|()| vote)
            }
            _ => Err(ErrorKind::InvalidData.into()),
        }
    }

    fn save(&mut self, what: Kind) -> io::Result<()> {
        self.send(what);
        match self.next(SAVE_TIMEOUT)? {
            Body::Names(NamesMessage { kind: Some(Kind::Saved(why)) }) => unless_refused(&why),
            Body::Names(NamesMessage { kind: Some(Kind::Outbid(_)) }) => {
                Err(ErrorKind::ResourceBusy.into())
            }
            _ => Err(ErrorKind::InvalidData.into()),
        }
    }

    /// Takes all the replica's trust material before any of its names, so that those verify as they do there.
    fn fetch(&mut self, held: &Mutex<&mut Held>) -> io::Result<Exchange<()>> {
        let (mut exchange, clock) = (Exchange::default(), Clock::system());
        let held = || held.lock().expect("no thread has panicked");
        exchange
            .follow((), Source::OwnMember, &held().table)
            .into_iter()
            .for_each(|it| self.send(it));
        self.link.send(Body::Trust(feed::subscribe(&held().trust)));
        let (mut has_answered, mut has_told_trust, mut unread) = (false, false, Vec::new());
        let mut due = Mono::NEVER;
        while !exchange.has_heard(()) {
            let is_due = || due <= clock.now().mono;
            let body =
                self.next_unless(if has_answered { SAVE_TIMEOUT } else { TIMEOUT }, is_due)?;
            let (Held { table, trust }, now) = (&mut **held(), clock.now());
            match body {
                Some(Body::Names(message)) => {
                    has_answered = true;
                    unread.extend(message.kind);
                }
                Some(Body::Trust(message)) => {
                    has_told_trust |= feed::end(&message).is_some();
                    feed::receive(trust, message, now.wall);
                }
                _ => {}
            }
            for kind in unread.extract_if(.., |_| has_told_trust) {
                exchange.on_message((), kind, table, trust, now);
            }
            due = exchange.poll(table, trust, now, |(), kind| self.send(kind));
        }
        Ok(exchange)
    }

    fn send(&mut self, kind: Kind) {
        self.link.send(Body::Names(NamesMessage { kind: Some(kind) }));
    }

    fn next(&mut self, patience: Duration) -> io::Result<Body> {
        self.next_unless(patience, || false).map(|it| it.expect("nothing else is due"))
    }

    /// `None` if something else `is_due` first.
    fn next_unless(
        &mut self,
        patience: Duration,
        is_due: impl Fn() -> bool,
    ) -> io::Result<Option<Body>> {
        let began = Instant::now();
        loop {
            self.link.flush()?;
            let is_needless = 2 * self.answered.load(Relaxed) > self.replicas;
            match self.link.receive()? {
                Some(body) => return Ok(Some(body)),
                None if is_needless || began.elapsed() > patience => {
                    return Err(ErrorKind::TimedOut.into());
                }
                None if is_due() => return Ok(None),
                None => thread::sleep(Duration::from_millis(1)),
            }
        }
    }
}

fn unless_refused(why: &str) -> io::Result<()> {
    if why.is_empty() { Ok(()) } else { Err(io::Error::other(why.to_owned())) }
}

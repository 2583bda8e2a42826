//! Fetches the names from the member's running replicas, and hands them new ones.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tessa_clock::Clock;
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::names::names_message::Kind;
use tessa_proto::tessa::names::{Entries, NamesMessage};
use tessa_rpc::HostLink;
use tessa_trust::names::{Entry, Exchange, Source, Table};
use tessa_trust::{TrustStore, feed};

use super::super::Net;
use super::super::replicas::{SAVE_TIMEOUT, TIMEOUT, ask_all};

/// A replica that has just started answers within 5 s.
const START_TIMEOUT: Duration = Duration::from_secs(6);
/// Longer than another command can keep its turn.
const TURN_TIMEOUT: Duration = Duration::from_secs(30);
/// So many entries of BICs fit the largest message that a host may send.
const PER_SAVE: usize = 512;

/// What the replicas hold, and why those that have not told all did not.
pub struct Heard {
    pub table: Table,
    pub replicas: usize,
    pub failures: Vec<String>,
}

impl Heard {
    /// A majority has every change that was reported as made.
    pub fn by_majority(self) -> Result<Table> {
        let failures = self.failures.join("; ");
        ensure!(
            2 * self.failures.len() < self.replicas,
            "no majority of the replicas has told its names: {failures}"
        );
        Ok(self.table)
    }
}

/// Waits until a majority lets no other command change names, which lasts while the links are kept. A member's
/// services are one entry, so of two changes that start from the same, one would be lost. `None` if too few answer.
pub fn take_turn(net: &Net) -> Result<Option<Vec<HostLink>>> {
    let ask = |replica| {
        let mut link = HostLink::connect(replica).ok()?;
        link.send(body(Kind::Turn(true)));
        let is_given = next(&mut link, TIMEOUT).ok()? == body(Kind::Turn(true));
        Some(is_given.then_some(link))
    };
    let began = Instant::now();
    loop {
        let answers = ask_all(net, |replica, _| ask(replica))?;
        let (replicas, answered) = (answers.len(), answers.iter().flatten().count());
        let given = Vec::from_iter(answers.into_iter().flatten().flatten());
        if 2 * given.len() > replicas {
            return Ok(Some(given));
        } else if 2 * answered <= replicas {
            return Ok(None);
        }
        ensure!(began.elapsed() < TURN_TIMEOUT, "other commands keep changing the names");
        drop(given);
        thread::sleep(Duration::from_millis(fastrand::u64(10..100)));
    }
}

pub fn learn(net: &Net, trust: &TrustStore) -> Result<Heard> {
    let table = Mutex::default();
    let ask =
        |replica, _| fetch(replica, &table, trust).err().map(|why| format!("{replica}: {why}"));
    let answers = ask_all(net, ask)?;
    let table = table.into_inner().expect("no thread has panicked");
    Ok(Heard { table, replicas: answers.len(), failures: answers.into_iter().flatten().collect() })
}

fn fetch(replica: SocketAddr, table: &Mutex<Table>, trust: &TrustStore) -> io::Result<()> {
    let (mut link, mut exchange, clock) =
        (HostLink::connect(replica)?, Exchange::default(), Clock::system());
    let table = || table.lock().expect("no thread has panicked");
    exchange.follow((), Source::OwnMember, &table()).into_iter().for_each(|it| link.send(body(it)));
    // A replica of release 0.3 answers only this.
    link.send(Body::Trust(feed::subscribe(trust)));
    let mut knows_names = false;
    while !exchange.has_heard(()) {
        match next(&mut link, if knows_names { START_TIMEOUT } else { TIMEOUT })? {
            Body::Names(NamesMessage { kind: Some(kind) }) => {
                let (mut table, now) = (table(), clock.now());
                knows_names = true;
                exchange.on_message((), kind, &mut table, trust, now);
                exchange.poll(&table, trust, now, |(), kind| link.send(body(kind)));
            }
            Body::Trust(_) if !knows_names => return Err(io::Error::other("it runs release 0.3")),
            _ => {}
        }
    }
    Ok(())
}

/// Succeeds once a majority has `entries` on disk.
pub fn hand_over(net: &Net, entries: &[Entry]) -> Result<()> {
    let save = |replica| {
        let mut link = HostLink::connect(replica)?;
        entries.chunks(PER_SAVE).try_for_each(|page| {
            link.send(body(Kind::Save(Entries {
                entries: page.iter().map(Entry::encode).collect(),
            })));
            match next(&mut link, SAVE_TIMEOUT)? {
                Body::Names(NamesMessage { kind: Some(Kind::Saved(why)) }) if why.is_empty() => {
                    Ok(())
                }
                Body::Names(NamesMessage { kind: Some(Kind::Saved(why)) }) => {
                    Err(io::Error::other(why))
                }
                _ => Err(ErrorKind::InvalidData.into()),
            }
        })
    };
    let answers =
        ask_all(net, |replica, _| save(replica).err().map(|why| format!("{replica}: {why}")))?;
    let failures = Vec::from_iter(answers.iter().flatten().cloned());
    ensure!(
        2 * failures.len() < answers.len(),
        "no majority of the replicas has the names on disk, so the change may or may not hold; run the command again: {}",
        failures.join("; ")
    );
    Ok(())
}

fn body(kind: Kind) -> Body {
    Body::Names(NamesMessage { kind: Some(kind) })
}

fn next(link: &mut HostLink, patience: Duration) -> io::Result<Body> {
    let began = Instant::now();
    loop {
        link.flush()?;
        match link.receive()? {
            Some(body) => return Ok(body),
            None if began.elapsed() > patience => return Err(ErrorKind::TimedOut.into()),
            None => thread::sleep(Duration::from_millis(1)),
        }
    }
}

//! Exchanges trust material with the member's running replicas, as a host does.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use tessa_clock::Wall;
use tessa_config::Member;
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::trust::trust_message::Kind;
use tessa_proto::tessa::trust::{LastAct, TrustMessage};
use tessa_rpc::HostLink;
use tessa_trust::{Material, MaterialId, TrustStore, feed};

use super::Net;

/// Short, so that a hung replica does not hold up a ban.
pub const TIMEOUT: Duration = Duration::from_secs(1);

/// A replica gives up on a majority after 5 s.
pub const SAVE_TIMEOUT: Duration = Duration::from_secs(6);

/// What became of pieces that were handed over.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Taken {
    /// No replica holds them all.
    No,
    /// One does, in memory.
    Held,
    /// A majority has them on disk.
    Saved,
}

impl Taken {
    /// A command succeeds only once the network has what it says.
    pub fn check(self) -> Result<()> {
        match self {
            Taken::Saved => Ok(()),
            Taken::Held => bail!(
                "it is in force, but no majority of the replicas has it on disk, so a restart may undo it; export, and send SIGHUP"
            ),
            Taken::No => bail!(
                "no replica took it, so it has no effect yet; run this again once they answer, or export, and send SIGHUP"
            ),
        }
    }
}

/// Adds to `trust` what the replicas hold. A majority has every saved decision, so the rest are not
/// waited for. Returns how many answered, and whether a majority told all.
pub fn learn(net: &Net, trust: &mut TrustStore, now: Wall) -> Result<(usize, bool)> {
    trust.forgo_others_hosts();
    let (subscription, told) = ([feed::subscribe(trust)], AtomicUsize::new(0));
    let answers = ask_all(net, |replica, of| {
        let (mut answer, is_needless) = (Vec::new(), || 2 * told.load(Relaxed) > of);
        let has_told = open(replica, &subscription)
            .and_then(|mut link| read_feed(&mut link, &mut answer, is_needless))
            .is_ok();
        told.fetch_add(has_told.into(), Relaxed);
        (has_told, answer)
    })?;
    let answered = answers.iter().filter(|(has_told, answer)| *has_told || !answer.is_empty());
    let counts = (answered.count(), 2 * told.into_inner() > answers.len());
    for message in answers.into_iter().flat_map(|(_, answer)| answer) {
        feed::receive(trust, message, now);
    }
    Ok(counts)
}

/// What each replica knows of the administrative acts. Any of them may be the only one that has been
/// reloaded, so all are waited for, as long as `patience` lasts.
pub fn last_acts(net: &Net, patience: Duration) -> Result<Vec<(SocketAddr, LastAct)>> {
    let question = [TrustMessage { kind: Some(Kind::WantLastAct(true)) }];
    let answers = ask_all(net, |replica, _| {
        let (mut link, until) = (open(replica, &question).ok()?, Instant::now() + patience);
        while Instant::now() < until {
            if let Some(Kind::LastAct(answer)) = next(&mut link).ok()?.and_then(|it| it.kind) {
                return Some((replica, answer));
            }
        }
        None
    })?;
    Ok(answers.into_iter().flatten().collect())
}

/// Sends `pieces` to the replicas, and has them saved.
pub fn hand_over(net: &Net, pieces: &[Material]) -> Result<Taken> {
    let ids = MaterialId::join(pieces.iter().map(Material::id));
    // A TRC may need its admission first, and a decision its TRC.
    let decisions = pieces.iter().filter(|piece| matches!(piece, Material::Decision(_)));
    let batches = [Material::pack(decisions), Material::pack(pieces)].concat();
    let batches = batches.into_iter().map(Kind::Batch);
    let kinds = batches.chain([Kind::Save(ids.clone())]);
    let mut messages = Vec::from_iter(kinds.map(|kind| TrustMessage { kind: Some(kind) }));
    let mut nothing = TrustStore::new();
    nothing.forgo_others_hosts();
    messages.push(feed::subscribe(&nothing));
    let is_saved = AtomicBool::new(false);
    let ask = |replica, _| {
        let (mut link, mut answer) = (open(replica, &messages)?, Vec::new());
        // A replica without a majority cannot say that its feed is complete.
        read_feed(&mut link, &mut answer, || is_saved.load(Relaxed)).ok();
        let (holds_all, until) = (holds_all(&answer, pieces), Instant::now() + SAVE_TIMEOUT);
        let is_verdict = |it: &TrustMessage| matches!(it.kind, Some(Kind::Saved(_)));
        let mut verdict = answer.into_iter().find(is_verdict);
        while holds_all && verdict.is_none() && !is_saved.load(Relaxed) && Instant::now() < until {
            let Ok(message) = next(&mut link) else { break };
            verdict = message.filter(is_verdict);
        }
        if verdict.is_some_and(|it| it.kind == Some(Kind::Saved(ids.clone()))) {
            is_saved.store(true, Relaxed);
            return Ok(Taken::Saved);
        }
        io::Result::Ok(if holds_all { Taken::Held } else { Taken::No })
    };
    Ok(ask_all(net, ask)?.into_iter().flatten().max().unwrap_or(Taken::No))
}

fn holds_all(answer: &[TrustMessage], pieces: &[Material]) -> bool {
    let held = answer.iter().flat_map(|message| match &message.kind {
        Some(Kind::Batch(batch)) => Material::unpack(batch, &TrustStore::new()),
        _ => Vec::new(),
    });
    let held = BTreeSet::from_iter(held.flatten().map(|piece| piece.id()));
    pieces.iter().all(|piece| held.contains(&piece.id()))
}

/// Calls `ask` for all replicas at once, with their number. A folder with no topology has none.
pub fn ask_all<T: Send>(net: &Net, ask: impl Fn(SocketAddr, usize) -> T + Sync) -> Result<Vec<T>> {
    if !net.has_replicas()? {
        return Ok(Vec::new());
    }
    let replicas = Member::load(&net.dir)?.topology.replicas;
    Ok(thread::scope(|scope| {
        let calls =
            replicas.iter().map(|replica| scope.spawn(|| ask(replica.addr, replicas.len())));
        calls.collect::<Vec<_>>().into_iter().filter_map(|call| call.join().ok()).collect()
    }))
}

fn open(replica: SocketAddr, messages: &[TrustMessage]) -> io::Result<HostLink> {
    let mut link = HostLink::connect(replica)?;
    messages.iter().for_each(|message| link.send(Body::Trust(message.clone())));
    Ok(link)
}

/// Adds to `answer` what comes before the end of the feed.
fn read_feed(
    link: &mut HostLink,
    answer: &mut Vec<TrustMessage>,
    is_needless: impl Fn() -> bool,
) -> io::Result<()> {
    let mut heard = Instant::now();
    while heard.elapsed() < TIMEOUT && !is_needless() {
        match next(link)? {
            Some(message) if feed::is_all_of_member(&message) => return Ok(()),
            Some(message) => {
                answer.push(message);
                heard = Instant::now();
            }
            None => {}
        }
    }
    Err(ErrorKind::TimedOut.into())
}

/// The next trust message, or `None` after a short wait.
fn next(link: &mut HostLink) -> io::Result<Option<TrustMessage>> {
    link.flush()?;
    if let Some(Body::Trust(message)) = link.receive()? {
        return Ok(Some(message));
    }
    thread::sleep(Duration::from_millis(2));
    Ok(None)
}

//! Exchanges trust material with the member's running replicas, as a host does.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use tessa_clock::Wall;
use tessa_config::{Member, NetDir};
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::trust::TrustMessage;
use tessa_proto::tessa::trust::trust_message::Kind;
use tessa_rpc::HostLink;
use tessa_trust::{Material, TrustStore, feed};

use super::Net;

/// Short, so that a hung replica does not hold up a ban.
const TIMEOUT: Duration = Duration::from_secs(1);

/// Adds to `trust` what the replicas hold. Returns whether any answered.
pub fn learn(net: &Net, trust: &mut TrustStore, now: Wall) -> Result<bool> {
    let answers = ask_all(net, &[feed::subscribe(trust)])?;
    let answered = !answers.is_empty();
    for message in answers.into_iter().flatten() {
        feed::receive(trust, message, now);
    }
    Ok(answered)
}

/// Sends `pieces` to the replicas, and returns how many of them then hold the last.
pub fn hand_over(net: &Net, pieces: &[Material]) -> Result<usize> {
    let batches = Material::pack(pieces).into_iter();
    let mut messages: Vec<_> =
        batches.map(|b| TrustMessage { kind: Some(Kind::Batch(b)) }).collect();
    messages.push(feed::subscribe(&TrustStore::new()));
    let holds = |message: &TrustMessage| match &message.kind {
        Some(Kind::Batch(batch)) => Material::unpack(batch, &TrustStore::new())
            .into_iter()
            .any(|piece| piece.ok().map(|it| it.id()) == pieces.last().map(Material::id)),
        _ => false,
    };
    Ok(ask_all(net, &messages)?.iter().filter(|answer| answer.iter().any(holds)).count())
}

/// The answers of those replicas that are running. A folder with no topology has none.
fn ask_all(net: &Net, messages: &[TrustMessage]) -> Result<Vec<Vec<TrustMessage>>> {
    if !NetDir::new(&net.dir).topology().try_exists()? {
        return Ok(Vec::new());
    }
    let replicas = Member::load(&net.dir)?.topology.replicas;
    Ok(thread::scope(|scope| {
        let calls = replicas.iter().map(|replica| scope.spawn(|| ask(replica.addr, messages)));
        calls.collect::<Vec<_>>().into_iter().filter_map(|call| call.join().ok()?.ok()).collect()
    }))
}

fn ask(replica: SocketAddr, messages: &[TrustMessage]) -> io::Result<Vec<TrustMessage>> {
    let (mut link, mut answer) = (HostLink::connect(replica)?, Vec::new());
    messages.iter().for_each(|message| link.send(Body::Trust(message.clone())));
    let mut heard = Instant::now();
    while heard.elapsed() < TIMEOUT {
        link.flush()?;
        match link.receive()? {
            Some(Body::Trust(message)) if feed::is_complete(&message) => return Ok(answer),
            Some(Body::Trust(message)) => {
                answer.push(message);
                heard = Instant::now();
            }
            _ => thread::sleep(Duration::from_millis(2)),
        }
    }
    Err(ErrorKind::TimedOut.into())
}

//! `GET /v1/receipts/KEY`, and the call by which it has the payee sign.
//!
//! A [receipt](crate::receipt) is made from the two logs when it is asked for, so no payment pays for it, and
//! neither gateway keeps it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hyper::StatusCode;
use tessa_endpoint::courier::{Answer, Answered};
use tessa_endpoint::{
    Address, DEFAULT_TIMEOUT, Deadline, Message, NotSent, Pending, SendError, Terms,
};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::Front;
use super::keys::key_in;
use super::reply::{Refusal, Reply, typed};
use super::seats::Doing;
use super::server::Call;
use crate::log::Log;
use crate::receipt::{self, Half, Statement, to_json};
use crate::settle::wire::{Why, Word, is_header_value};
use crate::settle::{Arbiter, Book, Fingerprint, Key, Record, State, Unsigned};

pub(super) const PATH: &str = "/v1/receipts/";
/// The version and the operation of the call's label. Release 0.4 declines it.
const OPERATION: [u8; 2] = [2, 4];
/// The first byte of its reply, which is none of a [`Word`]'s.
const SIGNED: u8 = 7;
const UNSIGNED: u8 = 8;
/// After the first round of calls, which is about what a seat takes to sync a record. It doubles.
const FIRST_PAUSE: Duration = Duration::from_millis(10);

/// Receipts are checked on so many threads at most, so that a flood of them leaves payments their cores.
static CHECKERS: Semaphore = Semaphore::const_new(2);

/// Why one instance has given no receipt.
struct Failure {
    why: String,
    may_pass: bool,
}

fn passing(why: impl ToString) -> Failure {
    Failure { why: why.to_string(), may_pass: true }
}

fn lasting(why: impl ToString) -> Failure {
    Failure { why: why.to_string(), may_pass: false }
}

pub(super) async fn get(call: &Call<'_>, key: &str) -> Result<Reply, Refusal> {
    let (key, query, gateway) = (key_in(key)?, call.query(&["to", "timeout"])?, call.gateway);
    let record = gateway.read(&key, Duration::ZERO).await?;
    call.client.check_sees(&record)?;
    let own = own_statement(&record, gateway.station.address())
        .map_err(|why| Refusal::new(StatusCode::CONFLICT, format!("there is no receipt: {why}")))?;
    if query.name.is_some() || query.to.iter().any(|it| it.isd_as != own.payee) {
        return Err(Refusal::bad(format!("to must be an address of the payee, {}", own.payee)));
    }
    call.client.check_pays(None, &query.to)?;
    call.seat.set(Doing::Busy(Some(own.payee)), call.began);

    // Any of the payee's instances may be asked, since each signs only what its own log has.
    let (decider, named) = (record.bound.map(|it| it.0), gateway.senders.roll.successors(&record));
    let mut instances = Vec::new();
    for &to in
        query.to.iter().chain(&decider).chain(&named).chain(&record.to).chain(record.others())
    {
        if to.isd_as == own.payee && !instances.contains(&to) {
            instances.push(to);
        }
    }
    tokio::select! {
        biased;
        receipt = ask_each(gateway, &own, instances, query.ends(call.began, 0)) => {
            Ok(typed(StatusCode::OK, "application/json", receipt?))
        }
        _ = call.seat.left() => Err(Refusal::no_room("the connection has to end; ask again")),
    }
}

fn own_statement(record: &Record, here: Address) -> Result<Statement, String> {
    match (record.statement(), record.bound) {
        (Err(Unsigned::NoVerdict), _) => Err(format!("it is {}", record.state.outcome().word())),
        _ if record.state == State::Conflict => Err(record.state.reason().unwrap_or_default()),
        (_, Some((_, Arbiter::Nobody))) => Err("its receiver is no gateway".to_owned()),
        (Ok(own), _) if own.payer == here.isd_as => Ok(own),
        _ => Err("this log does not know which message was decided, or by whom".to_owned()),
    }
}

async fn ask_each(
    front: &Front,
    own: &Statement,
    mut instances: Vec<Address>,
    ends: Deadline,
) -> Result<Bytes, Refusal> {
    let (mut causes, mut pause) = (BTreeMap::new(), FIRST_PAUSE);
    let status = loop {
        for (left, to) in (1..=instances.len() as u32).rev().zip(std::mem::take(&mut instances)) {
            // One that is silent must leave time for the others.
            let by = Deadline::after((ends.left() / left).min(DEFAULT_TIMEOUT));
            match ask(front, own, to, by).await {
                Ok(receipt) => return Ok(receipt),
                Err(Failure { why, may_pass }) => {
                    instances.extend(may_pass.then_some(to));
                    causes.insert(to, why);
                }
            }
        }
        // A further round needs time for its calls too.
        match instances.is_empty() {
            true => break StatusCode::CONFLICT,
            false if ends.left() < 2 * pause => break StatusCode::BAD_GATEWAY,
            false => sleep(pause).await,
        }
        pause *= 2;
    };
    let causes = Vec::from_iter(causes.iter().map(|(to, why)| format!("{to}: {why}")));
    Err(Refusal::new(status, format!("the payee has signed no receipt: {}", causes.join("; "))))
}

async fn ask(front: &Front, own: &Statement, to: Address, by: Deadline) -> Result<Bytes, Failure> {
    let label = [&OPERATION[..], &own.fingerprint, own.key.as_bytes()].concat().into();
    let half = heard(front.courier.call(to, Bytes::new(), Terms { label, ..Terms::by(by) }).await)?;
    if !own.admits(&half.statement) {
        return Err(lasting("what it has signed is not what this log has"));
    }
    let signed = half.attestation().map_err(lasting)?.signed().clone();
    let (clock, domains) = (front.clock.clone(), [own.payer.isd(), own.payee.isd()]);
    let looked = front.station.host.with_trust(move |signer, trust| {
        // A third party knows of no revocation, so this is the only time to heed one.
        trust.host_trusted_until(to.host.ip(), &signed, clock.now().wall)?;
        let trcs = trust.domains().filter(|it| domains.contains(it)).flat_map(|it| trust.trcs(it));
        Ok::<_, tessa_trust::TrustError>((signer, Vec::from_iter(trcs.cloned())))
    });
    let (signer, trcs) = looked.await.map_err(passing)?.map_err(passing)?;
    let (turn, clock) = (CHECKERS.acquire().await, front.clock.clone());
    // No client gets a receipt that a third party would refuse. In a rollover the next may be good.
    let made = spawn_blocking(move || {
        let _turn = turn;
        let mut receipt = to_json(&half.countersign(&signer, clock.now().wall));
        receipt.push(b'\n');
        receipt::verify(&receipt, &trcs).map(|_| receipt.into())
    });
    made.await.map_err(passing)?.map_err(passing)
}

fn heard(ended: Result<Answered, SendError>) -> Result<Half, Failure> {
    let Answered { reply, answer } = ended.map_err(|error| match error {
        SendError::NotSent(NotSent::NoCalls) => lasting("it is no gateway"),
        error => passing(error),
    })?;
    match (&reply[..], answer) {
        ([SIGNED, ..], Some(Answer::Given { body, .. })) => serde_json::from_slice(&body)
            .map_err(|error| lasting(format!("what it has signed cannot be read: {error}"))),
        ([SIGNED, ..], Some(Answer::Missing(_, why))) => {
            Err(passing(format!("its signature has not come: {why}")))
        }
        (&[UNSIGNED, code, ..], _) => {
            let why = Unsigned::of_code(code);
            Err(Failure { why: why.to_string(), may_pass: why.may_pass() })
        }
        _ if matches!(Word::parse(&reply), Some((Word::Declined(Why::Unreadable), _))) => {
            Err(lasting("it runs 0.4, which signs no receipts; ask again once it is upgraded"))
        }
        _ => Err(lasting("its reply is not a gateway's")),
    }
}

/// The key and the message that a call wants a receipt for, if it is such a call.
pub(super) fn wanted(pending: &Pending) -> Option<(Key, Fingerprint)> {
    let Message { from, label, .. } = &pending.message;
    let (fingerprint, key) = label.strip_prefix(&OPERATION)?.split_first_chunk()?;
    let key = str::from_utf8(key).ok().filter(|it| pending.is_call() && is_header_value(it))?;
    Some((Key::received(from.isd_as, key), *fingerprint))
}

/// The process's own log. A seat has none until it is filled.
pub(super) enum Source {
    Alone(Log),
    Seat(Option<Log>),
}

/// Answers that call, beside the caller. The endpoint's inbox bounds these tasks, and shares them out by member.
pub(super) fn sign(front: &Arc<Front>, log: Source, wanted: (Key, Fingerprint), pending: Pending) {
    let (its, (_, runtime)) = (Arc::clone(front), front.threads.pick(fastrand::u64(..)));
    let reply = |bytes: &[u8]| tessa_endpoint::Reply::new(bytes).expect("it has a few bytes");
    runtime.spawn(async move {
        match signed(&its, log, wanted).await {
            Ok(half) => {
                its.courier
                    .answer(pending, reply(&[SIGNED]), &Answer::new("", to_json(&half)))
                    .await
            }
            Err(why) => drop(pending.reply(reply(&[UNSIGNED, why as u8]))),
        }
    });
}

async fn signed(
    front: &Front,
    log: Source,
    (key, fingerprint): (Key, Fingerprint),
) -> Result<Half, Unsigned> {
    let read =
        async |log| Book(log).statement(front.station.address().isd_as, &key, fingerprint).await;
    let statement = match log {
        Source::Alone(log) => read(log).await?,
        // It may be behind its leader.
        Source::Seat(log) => read(log.ok_or(Unsigned::NotYet)?).await.map_err(|why| match why {
            Unsigned::NoRecord | Unsigned::NoVerdict => Unsigned::NotYet,
            why => why,
        })?,
    };
    let signer = front.station.host.with_trust(|signer, _| signer).await;
    Ok(statement.sign(&signer.map_err(|_| Unsigned::Unable)?, front.clock.now().wall))
}

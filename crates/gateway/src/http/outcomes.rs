//! `GET /v1/outcomes`: follows the log.

use std::time::Duration;

use hyper::StatusCode;
use serde::Serialize;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::reply::{Refusal, Reply, Told, json};
use super::server::Call;
use crate::audit::record_of;
use crate::log::{History, Item, Log, LogError, LogId, Position, Seq, Stage};
use crate::settle::Record;

/// The most outcomes in a reply, which then has about half a megabyte.
const MAX_OUTCOMES: usize = 1000;
/// A reply ends sooner once its records have so many bytes, as with 64 of the longest answers.
const MAX_BYTES: usize = 1 << 20;
/// The most records that are read at one go: about 50 ms of work.
const MAX_RECORDS: u64 = 200_000;
/// The least time between two looks at a log that grows by other records.
const PACE: Duration = Duration::from_millis(5);

#[derive(Serialize)]
struct Page<'a> {
    log: LogId,
    outcomes: Vec<Told<'a>>,
    next: Seq,
    /// That of record `next`, unless the folder has none.
    position: Option<String>,
}

pub(super) async fn get(call: &Call<'_>) -> Result<Reply, Refusal> {
    let (query, log) = (call.query(&["after", "wait"])?, call.gateway.log());
    let (mut next, given) = query.after_record().map_err(Refusal::bad)?;
    let until = call.began + query.wait.unwrap_or_default();
    // An empty list means that there was nothing up to here.
    let end = log.durable();
    if next > end {
        return Err(Refusal::bad(format!("after is {next}, and this log ends at {end}")));
    }
    log.written(end).await;
    // A disk that went back gives its numbers out again.
    if given.is_none() && next > 0 && !call.names_this_run() {
        return Err(Refusal::bad(
            "after is a number, which counts only with the Tessa-Log of the gateway's present run; give the last reply's position",
        ));
    }
    if let Some(given) = given
        && position(log, given.seq).await?.map_or(given.log != log.id(), |it| it != given)
    {
        return Err(Refusal::bad(
            "after is no position of this log, which is another, or was restored, or its disk went back; start with 0",
        ));
    }
    loop {
        let mut found;
        let its = log.clone();
        (found, next) = spawn_blocking(move || read(&its, next)).await.map_err(unreadable)??;
        found.retain(|(_, record)| call.client.sees(record.client.as_ref()));
        let is_over = next >= end && until.has_passed();
        if !found.is_empty() || is_over || call.seat.must_leave() {
            let position = match given.filter(|it| it.seq == next) {
                None => position(log, next).await?,
                given => given,
            };
            let position = position.map(|it| it.to_string());
            let outcomes =
                found.iter().map(|(n, record)| Told::of(record, log.run_id()).numbered(*n));
            let page = Page { log: log.run_id(), outcomes: outcomes.collect(), next, position };
            return Ok(json(StatusCode::OK, &page));
        }
        let more = async {
            sleep(PACE).await;
            log.written(next + 1).await;
        };
        tokio::select! {
            _ = timeout(until.left(), more) => {}
            _ = call.seat.left() => {}
        }
    }
}

/// That of record `seq`, unless it has been moved away.
async fn position(log: &Log, seq: Seq) -> Result<Option<Position>, Refusal> {
    let log = log.clone();
    let find = move || match History::after(&log, seq.saturating_sub(1))?.read() {
        Ok(Some((_, it))) if it.seq == seq => Ok(Some(Position::of(log.id(), &it))),
        Ok(_) | Err(LogError::Missing { .. }) => Ok(None),
        Err(error) => Err(error),
    };
    spawn_blocking(find).await.map_err(unreadable)?.map_err(unreadable)
}

/// Some outcomes of sent tries after record `after`, and the last record that was looked at.
fn read(log: &Log, after: Seq) -> Result<(Vec<(Seq, Record)>, Seq), Refusal> {
    let mut history = History::after(log, after).map_err(unreadable)?;
    let (start, mut found, mut last) = (history.start(), Vec::new(), after);
    if after > 0 && start > after + 1 {
        return Err(moved(format_args!("before number {start}")));
    }
    let mut bytes = 0;
    while found.len() < MAX_OUTCOMES && bytes < MAX_BYTES && last < start + MAX_RECORDS {
        let stored = match history.read() {
            Ok(Some((_, stored))) => stored,
            Err(LogError::Missing { from, .. }) if last == after => {
                return Err(moved(format_args!("from number {from} on")));
            }
            Ok(None) | Err(LogError::Missing { .. }) => break,
            Err(error) => return Err(unreadable(error)),
        };
        last = stored.seq;
        if let Item::Entry(entry, _) = stored.item
            && entry.stage == Stage::Ended
            && entry.key.from.is_none()
        {
            bytes += entry.record.len();
            found.push((last, record_of(last, &entry).map_err(unreadable)?));
        }
    }
    Ok((found, last))
}

fn moved(which: std::fmt::Arguments) -> Refusal {
    let why = format!("the records {which} have been moved out of the log's folder");
    Refusal::new(StatusCode::NOT_FOUND, why)
}

fn unreadable(error: impl ToString) -> Refusal {
    Refusal::new(StatusCode::INTERNAL_SERVER_ERROR, error.to_string())
}

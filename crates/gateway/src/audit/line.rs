//! What a line says.

use std::io::{self, Write};
use std::time::SystemTime;

use serde::Serialize;
use tessa_endpoint::{Address, IsdAs};

use super::AuditError;
use crate::log::{Entry, LogId, Position, Seq};
use crate::meter::Outcome;
use crate::settle::{Key, Record, deadline_text, system_time};

#[derive(Serialize)]
struct Line<'a> {
    #[serde(with = "humantime_serde")]
    time: SystemTime,
    id: String,
    direction: &'static str,
    from: String,
    /// The instance that has the message, or may have it; failing that, all that were named.
    to: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    name: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    client: Option<&'a str>,
    key: Option<&'a str>,
    /// Neither is known of a key that only a void has named.
    digest: Option<String>,
    bytes: Option<u32>,
    outcome: Outcome,
    reason: Option<&'a str>,
    /// `None` if none is known, although the message may have left.
    networks: Option<&'a [IsdAs]>,
    #[serde(skip_serializing_if = "<[_]>::is_empty")]
    paths: &'a [String],
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    estimated: bool,
    deadline: String,
    status: Option<u16>,
    /// Another log may have had a line for this verdict first.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    second_hand: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    position: Option<String>,
}

/// What entry `seq` says of its key.
pub(crate) fn record_of(seq: Seq, entry: &Entry) -> Result<Record, AuditError> {
    let name = str::from_utf8(&entry.key.text).ok();
    let key = name.map(|name| Key { member: entry.key.from, name: name.into() });
    key.and_then(|key| Record::decode(key, &entry.record)).ok_or(AuditError::Unreadable(seq))
}

pub(super) fn write(
    log: LogId,
    seq: Seq,
    entry: &Entry,
    position: Option<Position>,
    out: &mut impl Write,
) -> Result<(), AuditError> {
    let record = record_of(seq, entry)?;
    let outcome = record.state.outcome();
    let to = match record.bound {
        Some((to, _)) if outcome != Outcome::NotSent => to.to_string(),
        _ => record.to.iter().map(Address::to_string).collect::<Vec<_>>().join(" "),
    };
    let known = record.route.as_ref().filter(|it| !(it.is_estimate && it.networks().is_empty()));
    // Before records had the mark, only a void's verdict showed it, by its lack of content.
    let marks = record.marks;
    let is_relayed = marks.is_second_hand || marks.is_inherited || record.content.is_none();
    let line = Line {
        time: system_time(record.time),
        id: format!("{log}-{seq}"),
        direction: if record.key.member.is_some() { "received" } else { "sent" },
        from: record.from.to_string(),
        to,
        name: record.key_name().map(ToString::to_string),
        client: record.client.as_deref(),
        key: record.key.given(),
        digest: record.content.map(|it| format!("sha256:{}", hex::encode(it.digest))),
        bytes: record.content.map(|it| it.bytes),
        outcome,
        reason: record.reason.as_deref(),
        networks: known.map(|route| route.networks()),
        paths: record.route.as_ref().map_or(&[], |route| route.paths()),
        estimated: record.route.as_ref().is_some_and(|route| route.is_estimate),
        deadline: deadline_text(record.covers()),
        status: record.state.status(),
        second_hand: record.state.is_verdict() && is_relayed,
        position: position.map(|it| it.to_string()),
    };
    // In one piece, so that a buffer passes on only whole lines.
    let mut text = Vec::with_capacity(1024);
    serde_json::to_writer(&mut text, &line).map_err(io::Error::from)?;
    text.push(b'\n');
    Ok(out.write_all(&text)?)
}

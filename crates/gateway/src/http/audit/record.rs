//! What a line of the audit file says.

use std::time::SystemTime;

use aws_lc_rs::digest::{SHA256, digest};
use serde::Serialize;
use tessa_endpoint::{Address, IsdAs};

use crate::http::label::Label;
use crate::http::send::Verdict;
use crate::meter::Outcome;

/// The reason in the record of a message that was under way at a crash.
const CRASHED: &str = "the gateway stopped before the outcome was recorded";

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
pub(in crate::http) enum Direction {
    Sent,
    Received,
}

/// One line of the file.
#[derive(Serialize)]
pub(in crate::http) struct Record {
    #[serde(with = "humantime_serde")]
    time: SystemTime,
    pub(super) id: String,
    pub(super) direction: Direction,
    from: String,
    /// The instance that has the message, or may have it; failing that, all that were named.
    to: String,
    key: Option<String>,
    /// Neither is known of a request that was refused before its body was read.
    digest: Option<String>,
    bytes: Option<usize>,
    outcome: Outcome,
    reason: Option<String>,
    /// `None` if a crash has left them unknown.
    pub(super) networks: Option<Vec<IsdAs>>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    paths: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none", with = "humantime_serde")]
    ask_after: Option<SystemTime>,
}

impl Record {
    /// The record of a message that is about to move. `unsettled` stands if no outcome follows.
    pub fn new(
        direction: Direction,
        from: Address,
        to: &[Address],
        label: &Label,
        body: Option<&[u8]>,
        unsettled: Verdict,
    ) -> Record {
        let is_known = unsettled.outcome == Outcome::NotSent || !unsettled.networks.is_empty();
        Record {
            time: SystemTime::now(),
            id: String::new(),
            direction,
            from: from.to_string(),
            to: to.iter().map(Address::to_string).collect::<Vec<_>>().join(" "),
            key: label.key(),
            digest: body.map(|body| format!("sha256:{}", hex::encode(digest(&SHA256, body)))),
            bytes: body.map(<[u8]>::len),
            outcome: unsettled.outcome,
            reason: unsettled.reason.or_else(|| Some(CRASHED.to_owned())),
            networks: is_known.then_some(unsettled.networks),
            paths: unsettled.paths,
            ask_after: unsettled.ask_after,
        }
    }

    pub(super) fn settle(&mut self, verdict: Verdict) {
        let Verdict { outcome, reason, to, paths, networks, ask_after } = verdict;
        (self.outcome, self.reason, self.paths, self.ask_after) =
            (outcome, reason, paths, ask_after);
        if let Some(to) = to {
            self.to = to;
        }
        if !networks.is_empty() || self.networks.is_none() {
            self.networks = Some(networks);
        }
    }

    /// The line that stands for `count` refused messages, of which this was the first.
    pub(super) fn standing_for(mut self, count: u64) -> Record {
        let now = humantime::format_rfc3339_millis(SystemTime::now());
        let reason = format!(
            "the audit file was too far behind: this line stands for {count} messages that were \
             refused until {now}"
        );
        match self.direction {
            Direction::Sent => self.to.clear(),
            Direction::Received => self.from.clear(),
        }
        (self.key, self.digest, self.bytes, self.networks) = Default::default();
        self.settle(Verdict::not_sent(reason));
        self
    }
}

//! What clients are told: an outcome, or why there is none.

use bytes::Bytes;
use http_body_util::Full;
use hyper::header::{ALLOW, CONNECTION, CONTENT_TYPE, HeaderValue, WWW_AUTHENTICATE};
use hyper::{Response, StatusCode};
use serde::Serialize;
use tessa_endpoint::IsdAs;

use super::answer::Shown;
use crate::log::{LogId, Seq};
use crate::meter::Outcome;
use crate::settle::{NoOutcome, Record, deadline_text};

pub(super) type Reply = Response<Full<Bytes>>;

/// Why a request gets no outcome. Its status is never 503, which says "not sent".
#[derive(Debug)]
pub(super) struct Refusal {
    pub status: StatusCode,
    pub reason: String,
    /// The request's body, if that was read whole.
    pub body: Option<Bytes>,
    /// The methods that a 405 names.
    pub allow: &'static str,
}

/// The outcome of a try.
#[derive(Serialize)]
pub(super) struct Told<'a> {
    /// Its number in the log, where it is one of a list.
    #[serde(skip_serializing_if = "Option::is_none")]
    n: Option<Seq>,
    outcome: Outcome,
    reason: Option<&'a str>,
    status: Option<u16>,
    key: Option<&'a str>,
    deadline: String,
    log: LogId,
    /// The instance that has it, or may have it.
    to: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    name: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    client: Option<&'a str>,
    paths: &'a [String],
    networks: &'a [IsdAs],
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    estimated: bool,
    /// It is in the outbox.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    stored: bool,
    answer: Option<Shown<'a>>,
}

#[derive(Serialize)]
struct Reason {
    reason: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    log: Option<LogId>,
}

impl Refusal {
    pub fn new(status: StatusCode, reason: impl Into<String>) -> Refusal {
        assert_ne!(status, StatusCode::SERVICE_UNAVAILABLE, "that status is an outcome");
        Refusal { status, reason: reason.into(), body: None, allow: "" }
    }

    pub fn bad(reason: impl Into<String>) -> Refusal {
        Refusal::new(StatusCode::BAD_REQUEST, reason)
    }

    pub fn no_room(reason: impl Into<String>) -> Refusal {
        Refusal::new(StatusCode::INSUFFICIENT_STORAGE, reason)
    }

    pub fn of_method(allow: &'static str) -> Refusal {
        let why = format!("this path takes {allow}");
        Refusal { allow, ..Refusal::new(StatusCode::METHOD_NOT_ALLOWED, why) }
    }

    /// A client that was not admitted is told no `log`.
    pub fn reply(self, log: Option<LogId>) -> Reply {
        let mut reply = json(self.status, &Reason { reason: self.reason, log });
        let header = match self.status {
            StatusCode::UNAUTHORIZED => Some((WWW_AUTHENTICATE, "Bearer")),
            StatusCode::METHOD_NOT_ALLOWED => Some((ALLOW, self.allow)),
            _ => None,
        };
        reply.headers_mut().extend(header.map(|(name, it)| (name, HeaderValue::from_static(it))));
        reply
    }
}

impl From<NoOutcome> for Refusal {
    fn from(why: NoOutcome) -> Refusal {
        let status = match why {
            NoOutcome::NoRecord | NoOutcome::Forgotten => StatusCode::NOT_FOUND,
            NoOutcome::Conflict => StatusCode::UNPROCESSABLE_ENTITY,
            NoOutcome::NotOwn => StatusCode::FORBIDDEN,
            NoOutcome::Unmet(_) => StatusCode::INTERNAL_SERVER_ERROR,
            NoOutcome::NoRoom(_) => StatusCode::INSUFFICIENT_STORAGE,
            NoOutcome::NoLedger(_) => StatusCode::MISDIRECTED_REQUEST,
            NoOutcome::NotOpen(_) => StatusCode::CONFLICT,
        };
        Refusal::new(status, why.to_string())
    }
}

impl<'a> Told<'a> {
    pub fn numbered(self, n: Seq) -> Told<'a> {
        Told { n: Some(n), ..self }
    }

    pub fn of(record: &'a Record, log: LogId) -> Told<'a> {
        let (outcome, route) = (record.state.outcome(), record.route.as_ref());
        Told {
            n: None,
            outcome,
            reason: record.reason.as_deref(),
            status: record.state.status(),
            key: record.key.given(),
            deadline: deadline_text(record.covers()),
            log,
            to: record.bound.filter(|_| outcome != Outcome::NotSent).map(|(to, _)| to.to_string()),
            name: record.key_name().map(ToString::to_string),
            client: record.client.as_deref(),
            paths: route.map_or(&[], |route| route.paths()),
            networks: route.map_or(&[], |route| route.networks()),
            estimated: route.is_some_and(|route| route.is_estimate),
            stored: record.kept().is_some(),
            answer: record.answer.as_deref().map(Shown::of),
        }
    }
}

pub(super) fn json(status: StatusCode, body: &impl Serialize) -> Reply {
    let mut text = Vec::with_capacity(512);
    serde_json::to_writer(&mut text, body).expect("a reply is plain data");
    text.push(b'\n');
    typed(status, "application/json", text.into())
}

pub(super) fn typed(status: StatusCode, kind: &'static str, body: Bytes) -> Reply {
    let mut reply = Response::new(Full::new(body));
    *reply.status_mut() = status;
    reply.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(kind));
    reply
}

pub(super) fn close_after(reply: &mut Reply) {
    reply.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
}

//! Answers in HTTP: read from the application's reply, and shown to the client.

use std::collections::BTreeMap;

use base64::prelude::{BASE64_STANDARD, Engine};
use http_body_util::BodyExt;
use hyper::HeaderMap;
use hyper::body::{Body, Incoming};
use hyper::header::CONTENT_TYPE;
use serde::Serialize;
use tessa_endpoint::IsdAs;
use tessa_endpoint::courier::{Answer, Missing};

use super::label::travelling;
use super::request::{check_codings, check_trailers};
use crate::settle::head;

/// The body of the application's reply, and what has come of it.
pub(super) struct Reading {
    pub body: Incoming,
    /// One byte over the limit at most.
    bytes: Vec<u8>,
    limit: usize,
    /// Whether it has ended in order, once it has ended.
    end: Option<Result<(), String>>,
}

#[derive(Serialize)]
#[serde(untagged)]
pub(super) enum Shown<'a> {
    Given {
        r#type: Option<String>,
        #[serde(skip_serializing_if = "BTreeMap::is_empty")]
        headers: BTreeMap<String, String>,
        networks: &'a [IsdAs],
        #[serde(flatten)]
        content: Content,
    },
    Missing {
        missing: &'static str,
        reason: &'a str,
    },
}

/// A JSON string holds only text.
#[derive(Serialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Content {
    Body(String),
    Base64(String),
}

impl Reading {
    pub fn new(body: Incoming, limit: usize) -> Reading {
        Reading { end: body.is_end_stream().then_some(Ok(())), body, bytes: Vec::new(), limit }
    }

    pub fn is_over(&self) -> bool {
        self.end.is_some() || self.bytes.len() > self.limit
    }

    /// Reads some more, and returns whether there was any. Safe to cancel.
    pub async fn more(&mut self) -> bool {
        if self.end.is_none() {
            match self.body.frame().await {
                Some(Ok(frame))
                    if let Some(Err(why)) = frame.trailers_ref().map(check_trailers) =>
                {
                    self.end = Some(Err(format!("cannot travel: {why}")));
                }
                Some(Ok(frame)) => {
                    let data = frame.into_data().unwrap_or_default();
                    let room = self.limit + 1 - self.bytes.len();
                    self.bytes.extend_from_slice(&data[..data.len().min(room)]);
                }
                Some(Err(error)) => self.end = Some(Err(format!("broke off: {error}"))),
                None => self.end = Some(Ok(())),
            }
        }
        self.end.is_none()
    }

    /// What has come, which is cut short only if it is over the limit.
    fn take(&mut self) -> Result<Vec<u8>, String> {
        match &self.end {
            Some(Err(fault)) => Err(fault.clone()),
            _ if !self.is_over() => Err("did not end in time".to_owned()),
            _ => Ok(std::mem::take(&mut self.bytes)),
        }
    }

    /// The answer in a reply with these `headers`, by what has come.
    pub fn answer(&mut self, headers: &HeaderMap) -> Option<Answer> {
        self.take().map_or_else(|fault| Some(unreadable(&fault)), |body| answer_of(headers, body))
    }

    /// The whole body of a reply with these `headers`, if that has come.
    pub fn whole(&mut self, headers: &HeaderMap) -> Result<Vec<u8>, String> {
        match self.take().map_err(|fault| format!("it {fault}"))? {
            body if body.len() > self.limit => Err(format!("it is over {} bytes", self.limit)),
            _ if check_codings(headers).is_err() => Err(format!("it {IS_PACKED}")),
            body => Ok(body),
        }
    }
}

const IS_PACKED: &str = "has a Content-Encoding, or a Transfer-Encoding but chunked";

/// The answer in a reply. An empty body is none.
pub(super) fn answer_of(headers: &HeaderMap, body: Vec<u8>) -> Option<Answer> {
    let kind = headers.get(CONTENT_TYPE).map_or(Ok(""), |it| str::from_utf8(it.as_bytes()));
    Some(match kind {
        _ if body.is_empty() => return None,
        _ if check_codings(headers).is_err() => unreadable(IS_PACKED),
        Err(_) => unreadable("has a Content-Type that is not UTF-8"),
        Ok(kind) => match travelling(headers) {
            Ok(lines) => head::answer(kind, &lines, body),
            Err(why) => unreadable(&format!("cannot travel: {why}")),
        },
    })
}

fn unreadable(fault: &str) -> Answer {
    Answer::Missing(Missing::Unreadable, format!("the application's reply {fault}"))
}

impl<'a> Shown<'a> {
    pub fn of(answer: &'a Answer) -> Shown<'a> {
        match answer {
            Answer::Given { kind, body, networks, .. } => {
                let (head, body) = head::open_answer(kind, body);
                let encoded = |_| Content::Base64(BASE64_STANDARD.encode(&body));
                let content = String::from_utf8(body.to_vec()).map_or_else(encoded, Content::Body);
                let headers = head::headers_of(&head).map(|(name, it)| (name.into(), it.into()));
                Shown::Given {
                    r#type: Some(head::type_of(&head).to_owned()).filter(|it| !it.is_empty()),
                    headers: headers.collect(),
                    networks,
                    content,
                }
            }
            Answer::Missing(cause, reason) => {
                let missing = match cause {
                    Missing::TooLong => "too_long",
                    Missing::Unreadable => "unreadable",
                    Missing::NoRoom => "no_room",
                    Missing::NoSharedPath => "no_shared_path",
                    Missing::Undelivered => "undelivered",
                };
                Shown::Missing { missing, reason }
            }
        }
    }
}

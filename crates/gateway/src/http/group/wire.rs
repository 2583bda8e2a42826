//! What a seat and its leader say in a session.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::header::{AUTHORIZATION, HeaderName, HeaderValue};
use hyper::http::request::Parts;
use hyper::{HeaderMap, StatusCode};
use prost::{Message, Oneof};

use super::AT_ONCE;
use crate::http::reply::{Refusal, Reply};
use crate::http::request::Payload;
use crate::http::rights::Client;
use crate::settle::Origin;

pub(super) type Session = crate::group::Session<Frame>;
pub(super) type Out = tokio::sync::mpsc::UnboundedSender<Frame>;

#[derive(Message)]
pub(super) struct Frame {
    /// That of the request's origin, whose run is the session's.
    #[prost(uint64, tag = "1")]
    pub number: u64,
    /// `None` for what a later release may add.
    #[prost(oneof = "Body", tags = "2, 3, 4, 5, 6, 7, 8")]
    pub body: Option<Body>,
}

#[derive(Oneof)]
pub(super) enum Body {
    /// The lead's first word. The seat says nothing before it.
    #[prost(message, tag = "2")]
    Welcome(()),
    #[prost(message, tag = "3")]
    Request(Request),
    /// The request's connection has to end, so it wants the outcome so far.
    #[prost(message, tag = "4")]
    Hurry(()),
    #[prost(message, tag = "5")]
    Reply(Response),
    #[prost(message, tag = "6")]
    Held(Words),
    /// The lead hears no peer, and asks whether the seat can reach this one.
    #[prost(string, tag = "7")]
    Probe(String),
    /// It can.
    #[prost(string, tag = "8")]
    Reached(String),
}

/// Those of one of the seat's holders, or for them.
#[derive(Message)]
pub(super) struct Words {
    #[prost(bytes = "vec", repeated, tag = "1")]
    pub all: Vec<Vec<u8>>,
}

/// A client's request, whole. The seat has admitted the client, and says with which rights.
#[derive(Clone, Message)]
pub(super) struct Request {
    #[prost(string, tag = "1")]
    method: String,
    #[prost(string, tag = "2")]
    target: String,
    #[prost(message, repeated, tag = "3")]
    headers: Vec<Header>,
    #[prost(bytes = "bytes", tag = "4")]
    body: Bytes,
    /// Why the body was not read.
    #[prost(message, optional, tag = "5")]
    unread: Option<Unread>,
    #[prost(message, required, tag = "6")]
    client: Rights,
    /// Since the seat read its head.
    #[prost(uint64, tag = "7")]
    waited_micros: u64,
}

#[derive(Message)]
pub(super) struct Response {
    #[prost(uint32, tag = "1")]
    status: u32,
    #[prost(message, repeated, tag = "2")]
    headers: Vec<Header>,
    #[prost(bytes = "bytes", tag = "3")]
    body: Bytes,
}

#[derive(Clone, Message)]
struct Header {
    #[prost(bytes = "bytes", tag = "1")]
    name: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    value: Bytes,
}

#[derive(Clone, Message)]
struct Unread {
    #[prost(uint32, tag = "1")]
    status: u32,
    #[prost(string, tag = "2")]
    reason: String,
}

#[derive(Clone, Message)]
struct Rights {
    #[prost(string, optional, tag = "1")]
    name: Option<String>,
    #[prost(string, repeated, tag = "2")]
    pays: Vec<String>,
    #[prost(bool, tag = "3")]
    voids: bool,
    #[prost(bool, tag = "4")]
    operates: bool,
    #[prost(bool, tag = "5")]
    inherits: bool,
}

impl Frame {
    pub fn of(origin: Origin, body: Body) -> Frame {
        Frame { number: origin.number, body: Some(body) }
    }

    /// One that is about no request.
    pub fn bare(body: Body) -> Frame {
        Frame::of(Origin::default(), body)
    }
}

pub(super) fn send_words(out: &Out, words: Vec<Vec<u8>>) {
    let mut words = words.into_iter();
    while words.len() > 0 {
        let all = words.by_ref().take(AT_ONCE).collect();
        let _ = out.send(Frame::bare(Body::Held(Words { all })));
    }
}

impl Request {
    pub fn new(client: &Client, head: &Parts, body: Result<Bytes, Refusal>) -> Request {
        let Client { name, pays, voids, operates, inherits } = client;
        let unread =
            |it: &Refusal| Unread { status: it.status.as_u16().into(), reason: it.reason.clone() };
        Request {
            method: head.method.to_string(),
            target: head.uri.to_string(),
            headers: headers(&head.headers),
            unread: body.as_ref().err().map(unread),
            body: body.unwrap_or_default(),
            client: Rights {
                name: name.as_deref().map(str::to_owned),
                pays: pays.iter().map(ToString::to_string).collect(),
                voids: *voids,
                operates: *operates,
                inherits: *inherits,
            },
            waited_micros: 0,
        }
    }

    pub fn after(self, waited: Duration) -> Request {
        Request { waited_micros: self.waited_micros + waited.as_micros() as u64, ..self }
    }

    pub fn waited(&self) -> Duration {
        Duration::from_micros(self.waited_micros)
    }

    pub fn parse(self) -> Option<(Client, Parts, Payload<'static>)> {
        let Rights { name, pays, voids, operates, inherits } = self.client;
        let pays = pays.iter().map(|it| it.parse().ok()).collect::<Option<_>>()?;
        let client = Client { name: name.map(Arc::from), pays, voids, operates, inherits };
        let head = hyper::Request::builder().method(&*self.method).uri(self.target).body(());
        let mut head = head.ok()?.into_parts().0;
        head.headers = header_map(self.headers)?;
        let body = match self.unread {
            Some(Unread { status: code, reason }) => Err((status(code)?, reason)),
            None => Ok(self.body),
        };
        Some((client, head, Payload::Relayed(body)))
    }
}

impl Response {
    pub async fn of(reply: Reply) -> Response {
        let (head, body) = reply.into_parts();
        let Ok(body) = body.collect().await;
        let (status, headers) = (head.status.as_u16().into(), headers(&head.headers));
        Response { status, headers, body: body.to_bytes() }
    }

    pub fn parse(self) -> Option<Reply> {
        let mut reply = Reply::new(Full::new(self.body));
        *reply.status_mut() = status(self.status)?;
        *reply.headers_mut() = header_map(self.headers)?;
        Some(reply)
    }
}

fn status(code: u32) -> Option<StatusCode> {
    StatusCode::from_u16(code.try_into().ok()?).ok()
}

/// A client's token stays at the seat that has checked it.
fn headers(all: &HeaderMap) -> Vec<Header> {
    let header = |(name, value): (&HeaderName, &HeaderValue)| Header {
        name: Bytes::copy_from_slice(name.as_ref()),
        value: Bytes::copy_from_slice(value.as_bytes()),
    };
    all.iter().filter(|(name, _)| **name != AUTHORIZATION).map(header).collect()
}

fn header_map(all: Vec<Header>) -> Option<HeaderMap> {
    let header = |Header { name, value }| {
        Some((HeaderName::from_bytes(&name).ok()?, HeaderValue::from_maybe_shared(value).ok()?))
    };
    all.into_iter().map(header).collect()
}

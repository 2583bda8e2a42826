//! Reads the body of a POST, within the room that there is for bodies.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use hyper::header::{CONTENT_ENCODING, CONTENT_LENGTH, TRANSFER_ENCODING};
use hyper::{HeaderMap, StatusCode};
use tessa_endpoint::{IsdAs, MAX_MESSAGE};
use tokio::time::timeout;

use super::reply::Refusal;
use crate::log::Shares;
use crate::settle::head;

/// How long a client has to send its body.
pub(super) const BODY_TIMEOUT: Duration = Duration::from_secs(30);
/// The most bytes of messages to send that are held at once, as in a host.
const MAX_HELD_BYTES: u64 = 256 << 20;
/// What a request of a batch takes of that besides its body. One that comes alone is bounded by its connection.
const REQUEST_BYTES: u64 = 2 << 10;
/// Memory is set aside for so many times what has come of a longer body, which spares most a second copy.
const MOST_RESERVED: u64 = 8;

/// A request's body.
pub(super) enum Payload<'a> {
    Arriving(&'a mut Incoming),
    /// What came of reading it, at the seat that has relayed the request.
    Relayed(Result<Bytes, (StatusCode, String)>),
    /// That of one request of a batch. Once it is read, the request itself has `room` for as long as it waits.
    InBatch {
        body: Bytes,
        room: Option<Held>,
    },
}

/// The bytes that are held for each receiving member, so that one that is down leaves room for others.
#[derive(Clone, Default)]
pub(super) struct Room(Arc<Mutex<Shares>>);

/// A body, which gives its room back when it is dropped.
pub(super) struct Held {
    body: Bytes,
    room: Room,
    member: IsdAs,
    bytes: u64,
    /// Of all bodies together.
    limit: u64,
}

impl Room {
    /// The body is counted as it arrives, so that announcing one reserves nothing. One that `can_wait` leaves half
    /// of the room to the others.
    pub async fn read(
        &self,
        headers: &HeaderMap,
        body: &mut Payload<'_>,
        member: IsdAs,
        can_wait: bool,
    ) -> Result<Bytes, Refusal> {
        let body = match body {
            Payload::Arriving(body) => body,
            Payload::Relayed(Ok(body)) => return self.held(member, can_wait).adopt(body.clone()),
            Payload::Relayed(Err((status, why))) => return Err(Refusal::new(*status, why.clone())),
            Payload::InBatch { body, room } => {
                check_codings(headers)?;
                let (body, own) = (std::mem::take(body), room.insert(self.held(member, can_wait)));
                return match own.take(REQUEST_BYTES) {
                    true => self.held(member, can_wait).adopt(body),
                    false => Err(Refusal { body: Some(body), ..Refusal::no_room(own.refusal()) }),
                };
            }
        };
        if !headers.contains_key(CONTENT_LENGTH) && !headers.contains_key(TRANSFER_ENCODING) {
            let why =
                "the request has no Content-Length; give one, even if it is 0, or send chunks";
            return Err(Refusal::new(StatusCode::LENGTH_REQUIRED, why));
        }
        check_codings(headers)?;
        timeout(BODY_TIMEOUT, self.held(member, can_wait).fill(body)).await.map_err(|_| {
            let why = format!("the body did not arrive within {} s", BODY_TIMEOUT.as_secs());
            Refusal::new(StatusCode::REQUEST_TIMEOUT, why)
        })?
    }

    /// Room for a body that is to be read from the outbox. It can wait there, so it leaves more than one that a client
    /// is sending: receivers that hang on theirs then leave room for the others.
    pub fn for_stored(&self, member: IsdAs, bytes: u32) -> Result<Held, String> {
        let mut held = self.held(member, true);
        let can_spare = self.shares().can_spare(member, bytes.into(), held.limit);
        if can_spare && held.take(bytes.into()) { Ok(held) } else { Err(held.refusal()) }
    }

    fn held(&self, member: IsdAs, can_wait: bool) -> Held {
        let limit = if can_wait { MAX_HELD_BYTES / 2 } else { MAX_HELD_BYTES };
        Held { body: Bytes::new(), room: self.clone(), member, bytes: 0, limit }
    }

    fn shares(&self) -> MutexGuard<'_, Shares> {
        self.0.lock().expect("nothing panics while it holds the shares")
    }
}

impl Held {
    pub fn filled(mut self, body: Bytes) -> Bytes {
        self.body = body;
        Bytes::from_owner(self)
    }

    fn refusal(&self) -> String {
        format!("too much is waiting to be sent to {}", self.member)
    }

    fn adopt(mut self, body: Bytes) -> Result<Bytes, Refusal> {
        match self.take(body.len() as u64) {
            true => Ok(self.filled(body)),
            false => Err(Refusal { body: Some(body), ..Refusal::no_room(self.refusal()) }),
        }
    }

    async fn fill(mut self, body: &mut Incoming) -> Result<Bytes, Refusal> {
        // A body that comes in one piece, as most do, is not copied.
        let mut whole = BytesMut::new();
        loop {
            if body.size_hint().lower().saturating_add(self.bytes) > MAX_MESSAGE as u64 {
                let why = "the body is over the limit of 16 MiB for one message";
                return Err(Refusal::new(StatusCode::PAYLOAD_TOO_LARGE, why));
            }
            let Some(frame) = body.frame().await else { break };
            let frame =
                frame.map_err(|error| Refusal::bad(format!("the body is broken: {error}")))?;
            frame.trailers_ref().map_or(Ok(()), check_trailers).map_err(Refusal::bad)?;
            let Ok(data) = frame.into_data() else { continue };
            let is_first = self.bytes == 0;
            if !self.take(data.len() as u64) {
                let body = (is_first && body.is_end_stream()).then_some(data);
                return Err(Refusal { body, ..Refusal::no_room(self.refusal()) });
            }
            if is_first {
                self.body = data;
            } else {
                if whole.is_empty() {
                    let announced = self.bytes + body.size_hint().lower();
                    whole.reserve(announced.min(MOST_RESERVED * self.bytes) as usize);
                }
                whole.extend_from_slice(&std::mem::take(&mut self.body));
                whole.extend_from_slice(&data);
            }
        }
        if !whole.is_empty() {
            self.body = whole.freeze();
        }
        Ok(Bytes::from_owner(self))
    }

    fn take(&mut self, bytes: u64) -> bool {
        let mut shares = self.room.shares();
        let has_room = shares.has_room_for(self.member, self.limit);
        if has_room {
            shares.add(self.member, bytes);
            self.bytes += bytes;
        }
        has_room
    }
}

impl AsRef<[u8]> for Held {
    fn as_ref(&self) -> &[u8] {
        &self.body
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        if self.bytes > 0 {
            self.room.shares().remove(self.member, self.bytes);
        }
    }
}

/// Refuses a body that would reach the application packed, and unmarked. The library undoes one
/// `chunked`, and nothing else.
pub(super) fn check_codings(headers: &HeaderMap) -> Result<(), Refusal> {
    let codings = |name| {
        let lists = headers.get_all(name).iter().map(|list| list.as_bytes());
        let codings =
            lists.flat_map(|list| list.split(|&byte| byte == b',')).map(<[u8]>::trim_ascii);
        codings.filter(|it| !it.is_empty() && !it.eq_ignore_ascii_case(b"identity"))
    };
    let mut transfer = codings(TRANSFER_ENCODING);
    let why = if codings(CONTENT_ENCODING).next().is_some() {
        "Content-Encoding is not passed on; say it in Content-Type instead"
    } else if transfer.next().is_some_and(|it| !it.eq_ignore_ascii_case(b"chunked"))
        || transfer.next().is_some()
    {
        "the only Transfer-Encoding is chunked; say any other in Content-Type instead"
    } else {
        return Ok(());
    };
    Err(Refusal::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, why))
}

/// Refuses a signature or a digest that follows its body (RFC 9110, section 6.5), since only headers travel.
pub(super) fn check_trailers(trailers: &HeaderMap) -> Result<(), String> {
    match trailers.keys().find(|name| head::must_arrive(name.as_str())) {
        Some(name) => Err(format!("{name} is a trailer, and travels only as a header")),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hung_receivers_leave_room_for_a_body_that_a_client_stores() {
        for (hung, bytes) in [(4, 2_000_000), (40, 500_000)] {
            let (room, mut loaded) = (Room::default(), Vec::new());
            for member in (1..=hung).cycle().take(1000) {
                loaded.extend(room.for_stored(IsdAs(member), bytes).ok());
            }
            let mut arriving = room.held(IsdAs(999), true);
            assert!((0..200).all(|_| arriving.take(u64::from(bytes) / 50)), "{hung} hang");
        }
    }
}

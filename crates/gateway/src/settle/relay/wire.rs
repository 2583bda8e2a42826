//! The bytes of a holder's session. Seats share no clock, so a time travels as what is left of it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use tessa_clock::{Mono, Wall};
use tessa_endpoint::{IsdAs, courier};

use crate::settle::receiver::{Answer, Offered, Request, ToHolder, ToLead};
use crate::settle::stored::{address, arbiter, put_address, put_arbiter};
use crate::settle::wire::{Enclosed, Word};
use crate::settle::{Content, Key, Origin, Route};

/// A call has only its request, and a go has nothing but its origin.
#[derive(Message)]
struct Frame {
    #[prost(fixed64, tag = "1")]
    run: u64,
    #[prost(uint64, tag = "2")]
    number: u64,
    #[prost(message, optional, tag = "3")]
    request: Option<Call>,
    /// As a reply to a peer has it. In an answer, it is the reply that would follow from that.
    #[prost(bytes = "vec", optional, tag = "4")]
    word: Option<Vec<u8>>,
    #[prost(string, tag = "5")]
    reason: String,
    /// What the application said beside a verdict.
    #[prost(bytes = "vec", optional, tag = "6")]
    said: Option<Vec<u8>>,
}

#[derive(Message)]
struct Call {
    #[prost(bytes = "vec", tag = "1")]
    from: Vec<u8>,
    #[prost(string, tag = "2")]
    key: String,
    #[prost(bytes = "vec", tag = "3")]
    arbiter: Vec<u8>,
    #[prost(fixed64, tag = "4")]
    opened: u64,
    #[prost(fixed64, tag = "5")]
    deadline: u64,
    #[prost(fixed64, tag = "6")]
    until: u64,
    #[prost(uint64, tag = "7")]
    left_micros: u64,
    #[prost(bytes = "vec", optional, tag = "8")]
    fingerprint: Option<Vec<u8>>,
    #[prost(string, optional, tag = "9")]
    name: Option<String>,
    #[prost(message, optional, tag = "10")]
    offer: Option<Offer>,
}

/// All that the lead needs of a message, which is neither its body nor its type.
#[derive(Message)]
struct Offer {
    #[prost(bytes = "vec", tag = "1")]
    digest: Vec<u8>,
    #[prost(uint32, tag = "2")]
    bytes: u32,
    #[prost(fixed64, repeated, tag = "3")]
    networks: Vec<u64>,
    #[prost(bool, tag = "4")]
    is_bulk: bool,
    #[prost(bool, tag = "5")]
    is_doubted: bool,
    #[prost(string, optional, tag = "6")]
    stray: Option<String>,
}

impl ToLead {
    pub fn to_bytes(&self, now: Mono) -> Vec<u8> {
        let (ToLead::Call(origin, request) | ToLead::Answer(origin, request, _)) = self;
        let mut frame = Frame { request: Some(Call::of(request, now)), ..Frame::of(*origin) };
        if let ToLead::Answer(_, _, answer) = self {
            (frame.word, frame.reason) =
                (Some(answer.meaning().1.to_bytes(&[])), answer.reason().unwrap_or_default());
            if let Answer::Decided(_, Some(said)) = answer {
                frame.said = Some(written(|out| said.write(out)));
            }
        }
        frame.encode_to_vec()
    }

    pub fn parse(bytes: &[u8], now: Mono) -> Option<ToLead> {
        let mut frame = Frame::decode(bytes).ok()?;
        let (origin, request, said) =
            (frame.origin(), Arc::new(frame.request.take()?.request(now)?), frame.read_said()?);
        let Some(word) = frame.word else { return Some(ToLead::Call(origin, request)) };
        let answer = match Word::parse(&word)?.0 {
            Word::Decided(state) => Answer::Decided(state, said),
            Word::Declined(why) => Answer::NotTaken(why, frame.reason),
            Word::Open => Answer::Unanswered(frame.reason),
            Word::Taken => Answer::Taken(frame.reason),
            _ => return None,
        };
        Some(ToLead::Answer(origin, request, answer))
    }
}

impl ToHolder {
    pub fn to_bytes(&self) -> Vec<u8> {
        let frame = match self {
            ToHolder::Go(origin) => Frame::of(*origin),
            ToHolder::Reply(origin, word, Enclosed { networks, answer }) => Frame {
                word: Some(word.to_bytes(networks)),
                said: answer.as_ref().map(|it| written(|out| it.write(out))),
                ..Frame::of(*origin)
            },
        };
        frame.encode_to_vec()
    }

    pub fn parse(bytes: &[u8]) -> Option<ToHolder> {
        let frame = Frame::decode(bytes).ok()?;
        let Some(word) = &frame.word else { return Some(ToHolder::Go(frame.origin())) };
        let (word, networks) = Word::parse(word)?;
        Some(ToHolder::Reply(
            frame.origin(),
            word,
            Enclosed { networks, answer: frame.read_said()? },
        ))
    }
}

impl Frame {
    fn of(Origin { run, number }: Origin) -> Frame {
        Frame { run, number, ..Frame::default() }
    }

    fn origin(&self) -> Origin {
        Origin { run: self.run, number: self.number }
    }

    fn read_said(&self) -> Option<Option<Arc<courier::Answer>>> {
        self.said
            .as_deref()
            .map_or(Some(None), |mut it| Some(Some(Arc::new(courier::Answer::read(&mut it)?))))
    }
}

impl Call {
    fn of(request: &Request, now: Mono) -> Call {
        let offer = |it: &Offered| Offer {
            digest: it.content.digest.to_vec(),
            bytes: it.content.bytes,
            networks: it.route.networks().iter().map(|it| it.0).collect(),
            is_bulk: it.is_bulk,
            is_doubted: it.is_doubted,
            stray: it.stray.clone(),
        };
        Call {
            from: written(|out| put_address(out, &request.from)),
            key: request.key.name.to_string(),
            arbiter: written(|out| put_arbiter(out, request.arbiter)),
            opened: request.opened.0,
            deadline: request.deadline.0,
            until: request.until.0,
            left_micros: (request.answer_by - now).as_micros() as u64,
            fingerprint: request.fingerprint.map(Vec::from),
            name: request.name.as_ref().map(ToString::to_string),
            offer: request.message.as_ref().map(offer),
        }
    }

    fn request(self, now: Mono) -> Option<Request> {
        let (from, fingerprint) =
            (address(&mut &*self.from)?, self.fingerprint.map(TryInto::try_into).transpose().ok()?);
        let offered = |it: Offer| {
            Some(Offered {
                kind: String::new(),
                body: Bytes::new(),
                content: Content {
                    fingerprint: fingerprint?,
                    digest: it.digest.try_into().ok()?,
                    bytes: it.bytes,
                },
                route: Route::new(Vec::new(), it.networks.into_iter().map(IsdAs).collect()),
                is_bulk: it.is_bulk,
                is_doubted: it.is_doubted,
                stray: it.stray,
            })
        };
        Some(Request {
            from,
            key: Key::received(from.isd_as, &self.key),
            arbiter: arbiter(&mut &*self.arbiter)?,
            opened: Wall(self.opened),
            deadline: Wall(self.deadline),
            until: Wall(self.until),
            answer_by: now + Duration::from_micros(self.left_micros),
            fingerprint,
            name: self.name.map(|it| it.parse()).transpose().ok()?,
            message: self.offer.map_or(Some(None), |it| offered(it).map(Some))?,
        })
    }
}

fn written(write: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let mut out = Vec::new();
    write(&mut out);
    out
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::settle::wire::Why;
    use crate::settle::{Arbiter, State};

    #[test]
    fn the_lead_gets_all_of_a_call_but_its_message_and_the_time_that_is_left_by_its_own_clock() {
        let (from, content) =
            ("1-1,10.0.0.1:1/0".parse().unwrap(), Content::of("text/plain", b"body"));
        let route = Route::new(Vec::new(), vec![IsdAs(3), IsdAs(4)]);
        let message = Offered {
            kind: String::new(),
            body: Bytes::new(),
            content,
            route,
            is_bulk: true,
            is_doubted: true,
            stray: Some("why".into()),
        };
        let request = |now: Mono| Request {
            from,
            key: Key::received(from.isd_as, "key"),
            arbiter: Arbiter::Ledger([7; 16]),
            opened: Wall(1),
            deadline: Wall(2),
            until: Wall(3),
            answer_by: now + Duration::from_secs(5),
            fingerprint: Some(content.fingerprint),
            name: "payments@BANKDEFF".parse().ok(),
            message: Some(message.clone()),
        };
        let said = Arc::new(courier::Answer::Missing(courier::Missing::NoRoom, "full".into()));
        let answers = [
            Answer::Decided(State::Rejected(409), Some(said)),
            Answer::Decided(State::Void, None),
            Answer::NotTaken(Why::PutOff, "later".into()),
            Answer::Unanswered("500".into()),
            Answer::Taken("200".into()),
        ];
        for answer in answers {
            let bytes = ToLead::Answer(
                Origin { run: 8, number: 9 },
                request(Mono(10)).into(),
                answer.clone(),
            )
            .to_bytes(Mono(10));
            let Some(ToLead::Answer(origin, read, heard)) = ToLead::parse(&bytes, Mono::START)
            else {
                panic!()
            };
            assert_eq!((origin, heard), (Origin { run: 8, number: 9 }, answer));
            assert_eq!(format!("{read:?}"), format!("{:?}", request(Mono::START)));
        }
    }
}

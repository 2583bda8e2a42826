//! A seat's side of its clients' requests: it reads each one whole, and has whoever leads answer it.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use hyper::Method;
use hyper::body::Incoming;
use hyper::http::request::Parts;
use tessa_clock::{Deadline, Mono};
use tessa_endpoint::IsdAs;
use tokio::sync::oneshot;

use super::Seated;
use super::wire::{Body, Frame, Out, Request, Response};
use crate::group::Outlook;
use crate::http::Front;
use crate::http::post::UnderWay;
use crate::http::query::Query;
use crate::http::reply::{Refusal, Reply};
use crate::http::request::{Payload, Room};
use crate::http::rights::Client;
use crate::http::seats::{Doing, Seat};
use crate::settle::Origin;
use crate::settle::relay::{Relayed, Requests};

const NO_LEADER: &str = "this seat has no leader; repeat the request, at any seat. This refusal is no \
    outcome, since a leader may have had the request";

pub(super) struct Relay {
    state: Mutex<State>,
    /// For the bodies that it keeps until they are answered. A lead has its own.
    room: Room,
}

struct State {
    requests: Requests<oneshot::Sender<Response>, Arc<Asked>>,
    out: Option<Out>,
}

struct Asked {
    request: Request,
    is_hurried: AtomicBool,
}

/// Forgets a request whose client has gone.
struct Waiting<'a>(&'a Relay, Origin);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.state().requests.answer(self.1);
    }
}

impl Seated {
    pub async fn relay(
        &self,
        seat: &Seat,
        client: &Client,
        head: &Parts,
        body: &mut Incoming,
        began: Deadline,
    ) -> Result<Reply, Refusal> {
        let (front, relay, is_post) = (&self.front, &self.relay, head.method == Method::POST);
        let _under_way = is_post.then(|| UnderWay::new(&front.server.relayed));
        let member = receiver(front, head);
        seat.set(Doing::Busy(member), began);
        let body = match is_post {
            true => {
                let (member, body) = (member.unwrap_or_default(), &mut Payload::Arriving(body));
                relay.room.read(&head.headers, body, member, false).await
            }
            false => Ok(Bytes::new()),
        };
        let request = Request::new(client, head, body).after(Deadline::now() - began);
        let (asked, (who, mut told)) =
            (Arc::new(Asked { request, is_hurried: false.into() }), oneshot::channel());
        let waiting = Waiting(relay, relay.add(who, &asked, wait(head, began), front.clock.mono()));
        let told = tokio::select! {
            biased;
            told = &mut told => told,
            _ = seat.left() => {
                asked.is_hurried.store(true, SeqCst);
                relay.hurry(waiting.1);
                told.await
            }
        };
        let reply = told.map_err(|_| Refusal::no_room(NO_LEADER))?.parse();
        reply.ok_or_else(|| Refusal::no_room("the leader's reply cannot be read"))
    }
}

/// The member that a request is for, as far as this seat can tell. It only decides who gives way.
fn receiver(front: &Front, head: &Parts) -> Option<IsdAs> {
    let Query { to, name, .. } = Query::only(head.uri.query()?, "to").ok()?;
    to.first()
        .map(|it| it.isd_as)
        .or_else(|| Some(front.resolver.resolve_now(&name?).ok()?.member()))
}

/// How long a client will wait for its reply: its `wait`, or else its `timeout`. The lead refuses one that is wrong.
fn wait(head: &Parts, began: Deadline) -> Duration {
    let only = |name| Query::only(head.uri.query().unwrap_or_default(), name).unwrap_or_default();
    only("wait").wait.unwrap_or_else(|| only("timeout").ends(began, 0) - began)
}

impl Relay {
    pub fn new(run: u64, now: Mono) -> Relay {
        let state = State { requests: Requests::new(run, now), out: None };
        Relay { state: state.into(), room: Room::default() }
    }

    pub fn has_session(&self) -> bool {
        self.state().requests.has_session()
    }

    pub fn connect(&self, out: Out, now: Mono) {
        let mut state = self.state();
        state.out = Some(out);
        state.requests.connect(now).into_iter().for_each(|it| state.relay(it));
    }

    pub fn disconnect(&self, now: Mono) {
        let mut state = self.state();
        state.out = None;
        state.requests.disconnect(now);
    }

    pub fn answer(&self, origin: Origin, reply: Response) {
        let who = self.state().requests.answer(origin);
        who.into_iter().zip([reply]).for_each(|(who, reply)| drop(who.send(reply)));
    }

    /// Refuses what has waited for a leader in vain.
    pub fn poll(&self, outlook: Outlook, now: Mono) {
        let requests = &mut self.state().requests;
        requests.expect(outlook);
        requests.give_up(now);
    }

    fn add(
        &self,
        who: oneshot::Sender<Response>,
        asked: &Arc<Asked>,
        wait: Duration,
        now: Mono,
    ) -> Origin {
        let mut state = self.state();
        let (origin, relayed) = state.requests.add(who, Arc::clone(asked), wait, now);
        relayed.into_iter().for_each(|it| state.relay(it));
        origin
    }

    fn hurry(&self, origin: Origin) {
        let mut state = self.state();
        state.requests.hurry(origin);
        state.send(origin, Body::Hurry(()));
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while it holds the requests")
    }
}

impl State {
    fn relay(&self, Relayed { origin, request: asked, waited }: Relayed<Arc<Asked>>) {
        self.send(origin, Body::Request(asked.request.clone().after(waited)));
        if asked.is_hurried.load(SeqCst) {
            self.send(origin, Body::Hurry(()));
        }
    }

    /// What a session loses as it ends is sent again in the next.
    fn send(&self, origin: Origin, body: Body) {
        if let Some(out) = &self.out {
            let _ = out.send(Frame::of(origin, body));
        }
    }
}

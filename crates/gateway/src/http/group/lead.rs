//! A gateway for each lead, and its sessions with the seats.
//!
//! All sessions run on one thread, so one that is ended here takes no further step.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::HashMap;
use tessa_clock::Deadline;
use tokio::task::{JoinSet, spawn_blocking};

use super::wire::{Body, Frame, Out, Request, Response, Session};
use super::{AT_ONCE, HeldCalls, Seated};
use crate::group::{SEATS, View};
use crate::http::Gateway;
use crate::http::gateway::Receiving;
use crate::http::reply::Refusal;
use crate::http::seats::{Leave, Seat};
use crate::http::server::Call;
use crate::log::Log;
use crate::settle::receiver::ToLead;
use crate::settle::{Book, Origin};

/// A seat that waits for the lead's first word.
pub(super) struct Arrival {
    pub seat: usize,
    /// The random part of its run.
    pub run: u64,
    pub session: Session,
}

/// What lasts as long as a lead.
#[derive(Clone)]
pub(super) struct Lead {
    pub gateway: Arc<Gateway>,
    pub calls: Arc<HeldCalls>,
}

/// A session, which ends when this is dropped.
struct Guest {
    id: u64,
    run: u64,
    calls: Arc<HeldCalls>,
    _task: JoinSet<()>,
}

impl Drop for Guest {
    fn drop(&mut self) {
        self.calls.disconnect(self.id);
    }
}

fn epoch(view: &View) -> Option<u64> {
    view.lead.as_ref().map(|it| it.1)
}

impl Seated {
    /// Runs a gateway on each lead that the seat gets, for as long as that lasts.
    pub(super) async fn lead(self: Arc<Self>) {
        let (mut view, mut waiting) = (self.group.view(), <[Option<Arrival>; SEATS]>::default());
        loop {
            let (log, own) = tokio::select! {
                found = view.wait_for(|it| it.lead.is_some()) => match found {
                    Ok(found) => found.lead.clone().expect("it has a lead"),
                    Err(_) => return,
                },
                arrival = self.arrival() => {
                    let seat = arrival.seat;
                    waiting[seat] = Some(arrival);
                    continue;
                }
            };
            tokio::select! {
                biased;
                _ = view.wait_for(|it| epoch(it) != Some(own)) => {}
                never = self.serve(log, std::mem::take(&mut waiting)) => never,
            }
            tracing::info!("this seat no longer leads");
            // A large outbox takes a while to drop.
            let gateway = self.gateway.send_replace(None);
            spawn_blocking(move || drop(gateway));
        }
    }

    async fn serve(self: &Arc<Self>, log: Log, waiting: [Option<Arrival>; SEATS]) -> ! {
        let began = Deadline::now();
        let (its, book) = (Arc::clone(self), Book(log.clone()));
        let made = spawn_blocking(move || {
            let calls = Arc::new(HeldCalls::new(&its.front, &book, its.group.view())?);
            let gateway = Gateway::new(&its.front, book, Receiving::Lead(Arc::clone(&calls)))?;
            Ok(Lead { gateway: gateway.into(), calls })
        });
        let lead = match made.await.unwrap_or_else(|error| Err(error.to_string())) {
            Ok(lead) => lead,
            Err(why) => {
                if !log.is_deposed() {
                    self.fail(why);
                }
                match std::future::pending::<std::convert::Infallible>().await {}
            }
        };
        let took_ms = (Deadline::now() - began).as_millis() as u64;
        tracing::info!(log = %log.run_id(), took_ms, "this seat leads");
        let (_machines, mut listening) = (lead.gateway.start(), JoinSet::new());
        listening.spawn(Arc::clone(self).mind_silence(lead.clone()));
        self.gateway.send_replace(Some(Arc::clone(&lead.gateway)));
        let (mut view, mut waiting) = (self.group.view(), waiting.into_iter().flatten());
        let (mut guests, mut id) = (<[Option<Guest>; SEATS]>::default(), 0);
        loop {
            let arrival = match waiting.next() {
                None => tokio::select! {
                    arrival = self.arrival() => Some(arrival),
                    Ok(()) = view.changed() => None,
                },
                arrival => arrival,
            };
            // Calls for a key wait behind its holder's, so a seat that is silent must not keep its session.
            let View { runs, status, .. } = view.borrow_and_update().clone();
            let is_welcome =
                |seat: usize, run| runs[seat].random == run && !status.missed.contains(&seat);
            for (seat, guest) in guests.iter_mut().enumerate() {
                guest.take_if(|it| !is_welcome(seat, it.run));
            }
            if let Some(Arrival { seat, run, session }) =
                arrival.filter(|it| is_welcome(it.seat, it.run))
            {
                // A seat's last session ends before its next begins.
                (guests[seat], id) = (None, id + 1);
                let (mut task, calls) = (JoinSet::new(), Arc::clone(&lead.calls));
                task.spawn(lead.clone().converse(id, (seat, run), session));
                guests[seat] = Some(Guest { id, run, calls, _task: task });
            }
        }
    }
}

impl Lead {
    async fn converse(self, id: u64, (seat, run): (usize, u64), session: Session) {
        let Session { out, mut received } = session;
        self.calls.connect(id, out.clone());
        let _ = out.send(Frame::bare(Body::Welcome(())));
        // The seat relays its requests again in its next session, so they end with this one.
        let (mut answering, mut asked) = (JoinSet::new(), HashMap::<u64, Arc<Seat>>::default());
        let (mut frames, clock) = (Vec::new(), &self.gateway.clock);
        'session: while received.recv_many(&mut frames, AT_ONCE).await > 0 {
            while let Some(ended) = answering.try_join_next() {
                ended.iter().for_each(|number| drop(asked.remove(number)));
            }
            for Frame { number, body } in frames.drain(..) {
                match body {
                    Some(Body::Request(request)) => {
                        let began = Deadline::now() - request.waited();
                        let (seat, origin) = (Arc::new(Seat::new(began)), Origin { run, number });
                        asked.insert(number, Arc::clone(&seat));
                        let (gateway, out) = (Arc::clone(&self.gateway), out.clone());
                        let answer = answer(gateway, seat, (origin, request, began), out);
                        answering.spawn_on(answer, self.gateway.threads.pick(number).1);
                    }
                    Some(Body::Hurry(())) => {
                        asked.get(&number).inspect(|seat| seat.leave(Leave::GiveWay));
                    }
                    Some(Body::Held(words)) => {
                        let now = clock.mono();
                        for bytes in words.all {
                            let Some(word) = ToLead::parse(&bytes, now) else { break 'session };
                            self.calls.receive(id, word);
                        }
                    }
                    Some(Body::Reached(peer)) => {
                        self.gateway.silence.iter().for_each(|it| it.note_reached(seat, &peer))
                    }
                    _ => {}
                }
            }
        }
        self.calls.disconnect(id);
    }
}

/// Answers as a lone gateway would. But a former leader does not know that it is one, so any reply other than a
/// verdict then waits for a commit. Returns the origin's number.
async fn answer(
    gateway: Arc<Gateway>,
    seat: Arc<Seat>,
    (origin, request, began): (Origin, Request, Deadline),
    out: Out,
) -> u64 {
    let reply = match &mut request.parse() {
        Some((client, head, body)) => {
            let (gateway, seat, is_verdict) = (&gateway, &*seat, false.into());
            let call = Call { gateway, seat, client, head, began, origin, is_verdict };
            let (reply, log) = (call.answer(body).await, gateway.log());
            if !call.is_verdict.load(Relaxed) {
                log.passed(log.barrier()).await;
            }
            reply
        }
        None => Refusal::no_room("the leader cannot read what this seat has relayed").reply(None),
    };
    let _ = out.send(Frame::of(origin, Body::Reply(Response::of(reply).await)));
    origin.number
}

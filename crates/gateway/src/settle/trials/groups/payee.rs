//! A group that receives, the network to it, and its application.

use std::sync::Arc;
use std::time::Duration;

use tessa_clock::{Mono, Now, Wall};
use tessa_endpoint::{Path, Witness};

use super::Trial;
use super::site::{Side, Site};
use crate::group::Outlook;
use crate::log::Log;
use crate::settle::receiver::{Answer, Holders, LeadAction, Receiver, Request, ToHolder, ToLead};
use crate::settle::relay::{Holder, HolderAction};
use crate::settle::sender::{Call, Heard, Sent};
use crate::settle::trials::world::{CallId, request_of};
use crate::settle::wire::{Enclosed, Question, Why, Word};
use crate::settle::{Arbiter, Book, Machine, Origin, State};

const LEDGER: [u8; 16] = [1; 16];

pub(crate) struct Payee(pub Holder<CallId>);

impl Side for Payee {
    type Lead = Holders;

    fn site(trial: &mut Trial) -> &mut Site<Payee> {
        &mut trial.payees
    }

    fn new(run: u64, now: Mono) -> Payee {
        Payee(Holder::many(1, run, now).remove(0))
    }

    fn lead(trial: &mut Trial, at: usize, log: Log) -> Holders {
        let ledger = trial.has_ledger.then_some(LEDGER);
        Holders::new(Receiver::new(Book(log), trial.payees.addresses[at], true, ledger).unwrap())
    }

    fn connect(trial: &mut Trial, at: usize) {
        trial.payees.host(at).seat.0.connect();
    }

    fn disconnect(&mut self, now: Mono) {
        self.0.disconnect(now);
    }

    fn expect(&mut self, outlook: Outlook) {
        self.0.expect(outlook);
    }

    fn lose_guest(lead: &mut Holders, session: u64, now: Now) {
        lead.feed([(session, None)], now);
    }

    fn act(trial: &mut Trial, at: usize) {
        let now = trial.payees.cluster.clock(at);
        let holder = &mut trial.payees.host(at).seat.0;
        let actions = holder.poll(now.mono);
        for action in actions {
            match action {
                HolderAction::Send(message) => {
                    let bytes = message.to_bytes(now.mono);
                    trial.send_to_lead::<Payee>(at, move |trial, leader, session| {
                        let now = trial.payees.cluster.clock(leader);
                        trial
                            .payees
                            .lead(leader)
                            .unwrap()
                            .feed([(session, Some(ToLead::parse(&bytes, now.mono).unwrap()))], now);
                    })
                }
                HolderAction::Ask(origin, request, ()) => {
                    // A process may be paused between its lead's word and its first byte.
                    let time = trial.transit() / 4;
                    trial.at::<Payee>(time, at, move |trial| trial.ask(at, origin, request));
                }
                HolderAction::Reply(id, word, enclosed) => trial.reply(id, word, enclosed),
            }
        }
        let Some(lead) = trial.payees.lead(at) else { return };
        lead.poll(now);
        for action in lead.actions() {
            match action {
                LeadAction::Send(session, message) => {
                    trial.send_to_guest::<Payee>(at, session, move |trial, seat| {
                        trial
                            .payees
                            .host(seat)
                            .seat
                            .0
                            .receive(ToHolder::parse(&message.to_bytes()).unwrap())
                    });
                }
                LeadAction::Wake(_) => unreachable!("it has one side"),
                LeadAction::Count(count) => drop(count),
            }
        }
    }
}

impl Trial {
    /// The transport. Each call ends once, by its deadline, and may arrive long after that.
    pub fn place(&mut self, from: usize, call: Call) {
        self.count += 1;
        let (id, sent) = (CallId(self.count), call.sent.clone());
        let (sender, deadline) = (self.payers.addresses[from], call.deadline);
        let (at, mut round) = (self.payees.addresses.iter().position(|&it| it == call.to), Wall(0));
        if let Some(trail) = &call.trail {
            trail.before(&Path::local(sender.isd_as, 1500).into());
            let (record, _) =
                Book(self.payers.lead(from).unwrap().log.clone()).get(&call.key).unwrap().unwrap();
            let payment = (call.key.name.parse().unwrap(), 0);
            round = record.round();
            self.books.rounds.entry((payment, round)).or_insert(record.deadline);
        }
        let epoch = self.payers.host(from).lead.as_ref().unwrap().1;
        self.calls.insert(id.0, (from, epoch, call));
        let (time, left) = (self.transit(), deadline - self.now);
        let lost_in = if self.is_faulty() { left.min(time) } else { left };
        self.after(lost_in, move |trial| {
            trial.end(id, Heard::Lost("no answer".to_owned()), Enclosed::default())
        });
        if self.is_faulty() && self.rng.bool() || self.is_unreachable {
            return;
        }
        let (Some(at), Sent::Call(question, body)) = (at, sent.clone()) else {
            return self.place_plain(id, sent, round, deadline);
        };
        self.at::<Payee>(time, at, move |trial| {
            let (now, seat) = (trial.now, trial.payees.cluster.seat(at).unwrap());
            let own = seat.log().map(|it| {
                if trial.has_ledger { Arbiter::Ledger(LEDGER) } else { Arbiter::Log(it.id().0) }
            });
            let holder = &mut trial.payees.host(at).seat.0;
            match question {
                Question::Describe => {
                    let word = own
                        .filter(|_| !holder.is_leaderless(now))
                        .map_or(Word::Declined(Why::NoRoom), Word::Arbiter);
                    trial.reply(id, word, Enclosed::default());
                }
                question => holder.call(Arc::new(request_of(sender, deadline, question, body)), id),
            }
        });
    }

    pub fn reply(&mut self, id: CallId, word: Word, enclosed: Enclosed) {
        self.plain.entry(id.0).and_modify(|it| it.1 = Some(word));
        if !self.is_faulty() {
            let time = self.transit();
            self.after(time, move |trial| trial.end(id, Heard::Word(word), enclosed));
        }
    }

    pub fn end(&mut self, id: CallId, heard: Heard, enclosed: Enclosed) {
        let Some((at, epoch, call)) = self.calls.remove(&id.0) else { return };
        if self.payers.hosts[at]
            .as_ref()
            .and_then(|it| it.lead.as_ref())
            .is_some_and(|it| it.1 == epoch)
        {
            self.at_payer(Duration::ZERO, at, move |lead, now| {
                lead.sender.hear(&call, heard, enclosed, now)
            });
        }
    }

    /// The application. It may act long after its gateway has given up, or has crashed.
    fn ask(&mut self, at: usize, origin: Origin, request: Arc<Request>) {
        let start = self.payees.cluster.machines[at].starts;
        let answer = move |trial: &mut Trial, answer| {
            let time = trial.payees.cluster.delay(5);
            if trial.payees.cluster.machines[at].starts == start {
                trial.at::<Payee>(time, at, move |trial| {
                    trial.payees.host(at).seat.0.hear(origin, answer)
                });
            }
        };
        let fault = self.is_faulty().then(|| self.rng.u8(..4));
        match fault {
            Some(0 | 1) => return answer(self, Answer::NotTaken(Why::NotTaken, "429".to_owned())),
            Some(_) => answer(self, Answer::Unanswered("500".to_owned())),
            None => {}
        }
        let (payment, time) = (
            (request.key.given().unwrap().parse().unwrap(), 0),
            (self.transit() * self.slowness).min(super::SPAN),
        );
        assert!(
            request.message.as_ref().is_none_or(|it| it.body == super::body_of(payment.0)),
            "the application gets the payment's body"
        );
        let busy_until = self.books.busy_until.entry(payment).or_default();
        *busy_until = (self.now + time).max(*busy_until);
        self.after(time, move |trial| {
            let verdict =
                if trial.rng.usize(..5) == 0 { State::Rejected(409) } else { State::Acknowledged };
            let state = match request.message.as_ref().map(|_| verdict) {
                _ if fault == Some(2) => return,
                verdict if trial.has_ledger => trial.books.transact(
                    LEDGER,
                    payment,
                    request.deadline,
                    request.fingerprint,
                    verdict,
                ),
                verdict => {
                    trial.books.decide(
                        payment,
                        request.deadline,
                        verdict.expect("only a ledger gets a DELETE"),
                    );
                    verdict.unwrap()
                }
            };
            if fault.is_none() {
                answer(trial, Answer::Decided(state, None));
            }
        });
    }
}

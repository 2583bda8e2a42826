//! Peers that make and take no calls. Nobody can ask them about a message, so each may get it only once.

use std::time::Duration;

use tessa_clock::{Mono, Wall};
use tessa_endpoint::{Address, MAX_LATENESS};

use super::Trial;
use super::payee::Payee;
use crate::group::SEATS;
use crate::settle::receiver::Arrival;
use crate::settle::sender::{Heard, Sent};
use crate::settle::trials::world::CallId;
use crate::settle::wire::{Enclosed, Word};
use crate::settle::{Arbiter, Book, Key, Origin, Ruling, State};

pub(super) fn peer() -> Address {
    "1-3,10.0.2.1:1/0".parse().unwrap()
}

impl Trial {
    /// The paying group's call reaches such a peer, unless it is lost or too late.
    pub fn place_plain(&mut self, id: CallId, sent: Sent, round: Wall, deadline: Mono) {
        let (time, limit) = (self.transit(), deadline + MAX_LATENESS);
        let Sent::Plain { key, body, .. } = sent else {
            return self.reply(id, Word::Arbiter(Arbiter::Nobody), Enclosed::default());
        };
        if deadline <= self.now {
            let why = "its time was up".to_owned();
            return self.end(id, Heard::Unsent { why, may_pass: true }, Enclosed::default());
        }
        let payment = (key.parse().unwrap(), 0);
        assert_eq!(body, super::body_of(payment.0));
        let busy_until = self.books.busy_until.entry(payment).or_default();
        *busy_until = limit.max(*busy_until);
        self.after(time, move |trial| {
            if trial.now <= limit {
                trial.seen.insert("a plain message that has left");
                trial.books.decide(payment, round, State::Acknowledged);
                trial.reply(id, Word::Decided(State::Acknowledged), Enclosed::default());
            }
        });
    }

    /// The payer's operator asks that peer about each open key whose offers are known to be over, and settles it.
    pub fn operate_payer(&mut self) {
        let Some(at) = self.payers.cluster.leader() else { return };
        self.at::<super::Payer>(Duration::ZERO, at, move |trial| {
            let Some(log) = trial.payers.lead(at).map(|it| it.log.clone()) else { return };
            for (record, _) in Book(log).open(false).unwrap() {
                let (payment, now) =
                    ((record.key.name.parse().unwrap(), 0), trial.payers.cluster.clock(at));
                let is_over = trial.books.busy_until.get(&payment).is_none_or(|&it| it < trial.now);
                if trial.clients[&payment.0].to == [peer()] && is_over {
                    let ruling = Ruling {
                        state: trial.books.look_up(payment),
                        deadline: Some(record.deadline),
                    };
                    let sender = &mut trial.payers.lead(at).unwrap().sender;
                    sender.settle((0, Origin::default()), &record.key, ruling, now);
                }
            }
        });
    }

    /// Such a peer sends the message with this number to any seat of the receiving group.
    pub fn send_plain(&mut self, number: usize) {
        let at = self.rng.usize(..SEATS);
        self.at::<Payee>(Duration::ZERO, at, move |trial| {
            let (now, body) = (trial.payees.cluster.clock(at), super::body_of(number));
            let time = Duration::from_secs(5);
            let arrival = Arrival { from: peer(), answer_by: now.mono + time, networks: &[], body };
            let key = Key::plain(peer().isd_as, "unique", &number.to_string());
            let request = arrival.plain(key, String::new(), now.wall, now.wall + time).hashed();
            trial.count += 1;
            trial.plain.insert(trial.count, (number, None));
            let id = CallId(trial.count);
            trial.payees.host(at).seat.0.call(request, id);
        });
    }

    /// Its sender takes a decline for "not sent".
    pub fn judge_plain(&mut self) -> Result<(), String> {
        for &(number, word) in self.plain.values() {
            let truth = self.books.look_up((number, 0));
            let told = match word {
                Some(Word::Decided(State::Acknowledged)) => State::Acknowledged,
                Some(Word::Decided(State::Void) | Word::Declined(_)) => State::Void,
                _ => continue,
            };
            if told != truth {
                return Err(format!("the plain message {number} got {word:?}, and is {truth:?}"));
            }
            self.seen.insert("a plain message that has come");
        }
        Ok(())
    }
}

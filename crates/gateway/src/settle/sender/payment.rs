//! A key that is in use: its last record, its open try, and the requests that wait for it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tessa_clock::{Mono, Now, Wall};
use tessa_endpoint::pacing::Seat;
use tessa_endpoint::{Address, MAX_LATENESS};

use super::attempt::Attempt;
use super::sweep::Sweep;
use super::{Claim, Claims, Told};
use crate::log::{Seq, Stage};
use crate::settle::census::Mark;
use crate::settle::{Key, NoOutcome, Order, Record, State};

/// How long a request waits for the log at least. The log counts a disk as hung after as long.
const SYNC_PATIENCE: Duration = Duration::from_secs(2);

pub(super) struct Payment<W> {
    pub record: Arc<Record>,
    pub seq: Seq,
    _claim: Claim,
    /// There is one while an open try is offered, or is in doubt.
    pub attempt: Option<Box<Attempt>>,
    /// That of a message which is not stored, while it waits to set off.
    pub unsent: Option<Box<Attempt>>,
    /// There is one once the instances of a key with a gap have been asked.
    pub sweep: Option<Box<Sweep>>,
    /// Whether the try is from before this start, so that a lost record may have ended it.
    pub may_have_ended: bool,
    /// Whether a former leader opened it for a request that may be relayed again.
    pub awaits_relay: bool,
    pub seat: Option<Seat<Key>>,
    /// Whether a round of it has been offered in vain.
    pub has_failed: bool,
    /// The instances that have each used up a round, the latest last.
    pub hung: Vec<Address>,
    /// Until when an application may begin to act on any offer that this log knows of.
    pub acted_on_until: Mono,
    /// How many of its offers have used up their time with no reply.
    pub short_rounds: u32,
    /// Whether the application has put its last round off.
    pub was_deferred: bool,
    /// What is wrong with the key that it waits for.
    pub lead_trouble: Option<&'static str>,
    /// When the try began, and when it counts as unknown if it has not by now.
    pub began: Mono,
    pub overdue: Option<Mono>,
    /// When a stored message's deadline was to come, as it was taken. After a start, the time for which the gateway
    /// was down counts only once its clock is [confirmed](Self::trust_clock).
    due: Mono,
    /// Whether the wall clock has passed that deadline sooner.
    pub is_clock_ahead: bool,
    /// How the open try is counted.
    pub mark: Mark,
    /// A later try, and when its offers stop. It opens if this one is voided.
    pub next: Option<Box<(Order, Mono)>>,
    pub wake: Option<Mono>,
    waiters: Vec<Waiter<W>>,
}

struct Waiter<W> {
    who: W,
    /// From when it takes "unknown" for an answer.
    until: Mono,
    /// From when it takes "no room".
    gives_up: Mono,
    /// "Unknown" says that this record is durable.
    needs: Seq,
    /// A "not sent" must hold up to this deadline.
    deadline: Wall,
    /// Whether the try had ended when it came, so that others may have been told so.
    is_late: bool,
}

impl<W> Payment<W> {
    pub fn new(record: Record, seq: Seq, claims: &Claims, now: Now) -> Payment<W> {
        let _claim = claims.claim(&record.key);
        assert!(_claim.is_own(), "only one side has a key at a time");
        Payment {
            _claim,
            mark: Mark::of(&record),
            due: due_by_clock(&record, Now { wall: now.wall.min(record.opened), ..now }),
            is_clock_ahead: false,
            acted_on_until: record.bound.map_or(now.mono, |_| now.mono + record.offer_life()),
            record: Arc::new(record),
            seq,
            attempt: None,
            unsent: None,
            sweep: None,
            may_have_ended: false,
            awaits_relay: false,
            seat: None,
            has_failed: false,
            hung: Vec::new(),
            short_rounds: 0,
            was_deferred: false,
            lead_trouble: None,
            began: now.mono,
            overdue: None,
            next: None,
            wake: None,
            waiters: Vec::new(),
        }
    }

    /// A stored message has no attempt yet, and is not overdue while it is stored.
    pub fn begin(&mut self, unsent: Option<Box<Attempt>>, now: Now) {
        (self.due, self.is_clock_ahead) = (self.stored_until(now), false);
        (self.mark, self.may_have_ended, self.awaits_relay) =
            (Mark::of(&self.record), false, false);
        self.sweep.iter_mut().for_each(|sweep| sweep.ending = None);
        self.overdue = unsent.as_ref().map(|attempt| attempt.ends() + MAX_LATENESS);
        if unsent.is_some() {
            self.acted_on_until = now.mono;
        }
        (self.unsent, self.began) = (unsent, now.mono);
        // Earlier requests would be told too that it is stored.
        for it in self.waiters.iter_mut().filter(|_| self.record.kept().is_some()) {
            (it.needs, it.gives_up) = (self.seq, it.gives_up.max(now.mono + SYNC_PATIENCE));
        }
    }

    /// A stored message's time is up only once both clocks say so, since a step of the wall clock may be undone.
    /// That of any other is up now.
    pub fn stored_until(&self, now: Now) -> Mono {
        self.record.kept().map_or(now.mono, |_| self.due.max(due_by_clock(&self.record, now)))
    }

    /// Takes the wall clock for right. Returns when a stored message's time is up, if that is sooner now.
    pub fn trust_clock(&mut self, now: Now) -> Option<Mono> {
        let due = due_by_clock(&self.record, now);
        (self.record.kept().is_some() && due < self.due).then(|| {
            (self.due, self.is_clock_ahead) = (due, false);
            due
        })
    }

    pub fn is_open(&self) -> bool {
        self.record.state == State::Bound
    }

    /// Whether the open try only waits for its sweep.
    pub fn is_ending(&self) -> bool {
        self.sweep.as_ref().is_some_and(|it| it.ending.is_some())
    }

    /// Whether it can be offered nowhere before an instance that has failed answers its sweep.
    pub fn is_blocked(&self) -> bool {
        self.sweep.as_ref().is_some_and(|it| it.is_blocked)
    }

    /// That of a record which ends no try.
    pub fn stage(&self) -> Stage {
        if self.is_open() { Stage::Open } else { Stage::Noted }
    }

    pub fn next_deadline(&self) -> Option<Wall> {
        self.next.as_ref()?.0.deadline
    }

    /// What an open try with no attempt is doing.
    pub fn hold_up(&self) -> String {
        match (self.record.awaited(), self.seat.as_ref().and_then(Seat::failure)) {
            _ if self.is_clock_ahead => {
                "waiting, since the gateway's clock is past its deadline, but may be wrong"
                    .to_owned()
            }
            (Some(first), _) => {
                let trouble = self.lead_trouble.unwrap_or_default();
                format!("waiting for {:?} to be acknowledged{trouble}", first.name)
            }
            (None, Some(why)) => format!("waiting for its receiver; {why}"),
            (None, None) => "waiting for its turn".to_owned(),
        }
    }

    pub fn wait(&mut self, who: W, deadline: Wall, now: Mono, until: Mono) {
        let gives_up = until.max(now + SYNC_PATIENCE);
        let (needs, is_late) = (self.seq, !self.is_open());
        self.waiters.push(Waiter { who, until, gives_up, needs, deadline, is_late });
    }

    /// The open try may stay unknown for days, so the next gives up its body once that could not be offered.
    /// Returns when that is, if it is still to come.
    pub fn expire_next(&mut self, now: Mono) -> Option<Mono> {
        let (order, ends) = self.next.as_deref_mut()?;
        if *ends <= now {
            order.body = Bytes::new();
        }
        Some(*ends).filter(|&ends| ends > now)
    }

    /// No request waits for an outcome past this time.
    pub fn hasten(&mut self, until: Mono) {
        self.waiters.iter_mut().for_each(|it| it.until = it.until.min(until));
    }

    pub fn is_awaited(&self) -> bool {
        !self.waiters.is_empty()
    }

    /// Answers the requests that need wait no longer, and returns when the next of the others does.
    pub fn tell(&mut self, durable: Seq, now: Mono, mut tell: impl FnMut(W, Told)) -> Option<Mono> {
        let is_open = self.is_open();
        let is_final = !is_open && self.seq <= durable;
        let is_unknown = |it: &Waiter<W>| it.needs <= durable && (is_open || !it.is_late);
        let due = |it: &Waiter<W>| if is_unknown(it) { it.until } else { it.gives_up };
        let ready: Vec<_> = self.waiters.extract_if(.., |it| is_final || due(it) <= now).collect();
        for waiter in ready {
            let is_short = self.record.state == State::Void && self.record.voided < waiter.deadline;
            let told = match is_final {
                true if is_short => Err("the log had no room for a new try"),
                true => Ok(Arc::clone(&self.record)),
                false if is_unknown(&waiter) => Ok(Arc::new(self.unknown())),
                false => Err("the log has not reached the disk in time"),
            };
            tell(waiter.who, told.map_err(|why| NoOutcome::NoRoom(why.to_owned())));
        }
        // A stored message may stay for days.
        self.waiters.shrink_to_fit();
        self.waiters.iter().map(due).min()
    }

    fn unknown(&self) -> Record {
        let mut record =
            Record { state: State::Bound, answer: None, ..Record::clone(&self.record) };
        match &self.attempt {
            Some(attempt) => {
                record.route = attempt.route();
                record.reason = Some(attempt.failures(&record));
            }
            None if self.is_open() => record.reason = Some(format!("it is {}", self.hold_up())),
            None => record.reason = Some("its outcome has not reached the disk yet".to_owned()),
        }
        if let Some(why) = self.sweep.as_ref().and_then(|it| it.hindrance.as_ref()) {
            record.reason = Some(format!(
                "waiting for each of its instances, since this log alone cannot tell across a restart; {why}"
            ));
        }
        record
    }
}

/// When the offering of a stored message ends.
pub(super) fn due_by_clock(record: &Record, now: Now) -> Mono {
    now.mono + record.kept().map_or(Duration::ZERO, |_| record.deadline - now.wall)
}

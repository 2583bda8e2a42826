//! Where new payments wait for the host's [`Credit`](super::congestion::Credit).
//!
//! They have no session or timer yet, so neither waiting nor refusing takes time from the messages under way.

use std::collections::VecDeque;
use std::time::Duration;

use tessa_clock::Mono;

use super::message::charge;
use super::session::GRAIN;
use super::tuning::{BULK, GATHERED, HOLD};
use super::{Context, MAX_HOST_BYTES, PROMISE, Sender};
use crate::{NotSent, Submission};

/// What waits here counts against [`MAX_HOST_BYTES`].
#[derive(Default)]
pub(super) struct AdmissionQueue {
    /// Those that yield have the second, and go when the first is empty.
    lines: [Line; 2],
    held: usize,
    /// None is given up before the first time. At the second it was last served.
    sweep_at: Mono,
    served_at: Mono,
    /// The messages that the host had received by then.
    received: u64,
    /// Of the packets that have been read since the lag was last looked at.
    pub longest_wait: Duration,
}

#[derive(Default)]
struct Line {
    waiting: VecDeque<Waiting>,
    refusing_until: Mono,
}

struct Waiting {
    submission: Submission,
    since: Mono,
    deadline: Mono,
}

impl Waiting {
    /// It keeps half of its time for the way.
    fn until(&self) -> Mono {
        self.since + (self.deadline - self.submission.reserve - self.since) / 2
    }
}

impl Line {
    fn waited(&self, now: Mono) -> Duration {
        self.waiting.front().map_or(Duration::ZERO, |it| now - it.since)
    }

    /// As under any limit, a batch is not cut short unless more keeps coming.
    fn refuses(&mut self, now: Mono) -> bool {
        let refuses =
            self.waited(now) > if now < self.refusing_until { HOLD.0 / 2 } else { 2 * HOLD.0 };
        if refuses {
            self.refusing_until = now + PROMISE;
        }
        refuses
    }
}

impl AdmissionQueue {
    /// Takes the first that is `wanted` from near the front of a line.
    fn take(&mut self, place: usize, wanted: impl Fn(&Submission) -> bool) -> Option<Waiting> {
        let waiting = &mut self.lines[place].waiting;
        let at = waiting.iter().take(GATHERED.1).position(|it| wanted(&it.submission))?;
        waiting.remove(at).inspect(|it| self.held -= charge(it.submission.body.len()))
    }

    /// Whether more is offered than the host can start.
    #[inline]
    pub fn is_crowded(&self, now: Mono) -> bool {
        now < self.lines[0].refusing_until || self.lines[0].waited(now) > HOLD.0 / 2
    }
}

impl Context {
    /// A receipt has been read, or a turn has ended. On a long way all receipts may come during stalls.
    #[inline]
    pub(super) fn observe_lag(&mut self) {
        let now = self.now.mono;
        let latest = std::mem::take(&mut self.lobby.longest_wait).max(self.waits.unread);
        self.lag.observe(latest, now);
        let is_holding = self.lobby.held > 0 || self.lobby.is_crowded(now);
        self.credit.observe(
            [self.lag.lasting(now), latest, self.congestion.batching],
            (self.messages.len(), is_holding),
            now,
        );
    }
}

impl Sender {
    /// Bulk passes, since its peer's pace bounds it, and so does what leads.
    #[inline]
    pub fn submit(&mut self, submission: Submission, deadline: Mono) {
        let (now, len) = (self.cx.now.mono, submission.body.len());
        let Context { lobby, credit, held, .. } = &mut self.cx;
        if lobby.held == 0 && credit.covers(self.submitted.len(), now)
            || len > BULK as usize
            || submission.leads
        {
            return self.let_in(submission, deadline);
        }
        let line = &mut lobby.lines[usize::from(submission.yields)];
        if line.refuses(now) || lobby.held + *held + charge(len) > MAX_HOST_BYTES {
            return self.refuse(&submission, deadline, NotSent::Busy);
        }
        let waiting = Waiting { submission, since: now, deadline };
        (lobby.held, lobby.sweep_at) =
            (lobby.held + charge(len), lobby.sweep_at.min(waiting.until()));
        line.waiting.push_back(waiting);
    }

    /// Starts what the credit covers, and refuses what has waited for too long.
    pub(super) fn serve_lobby(&mut self) {
        let (now, received) = (self.cx.now.mono, self.cx.out.stats.delivered);
        self.cx
            .credit
            .on_other_work(received - std::mem::replace(&mut self.cx.lobby.received, received));
        if self.cx.lobby.held == 0 {
            return;
        }
        if self.cx.lobby.sweep_at <= now {
            self.turn_away(NotSent::Busy, |it| it.until() <= now);
            let waiting = self.cx.lobby.lines.iter().flat_map(|it| &it.waiting);
            self.cx.lobby.sweep_at =
                waiting.map(Waiting::until).min().unwrap_or(now).max(now + GRAIN);
        }
        for place in 0..self.cx.lobby.lines.len() {
            while self.serve_first(place).is_some() {}
        }
        self.start_submitted();
        self.cx.lobby.served_at = now;
        if !self.cx.credit.binds(now) {
            self.cx.lobby.lines.iter_mut().for_each(|it| it.waiting.shrink_to_fit());
        }
    }

    /// Deals with the first of a line, if its time has come. A few of its flow go with it, which one receipt
    /// can ack, so that each costs less as more wait.
    fn serve_first(&mut self, place: usize) -> Option<()> {
        let (now, Context { lobby, credit, .. }) = (self.cx.now.mono, &mut self.cx);
        let line = &lobby.lines[place];
        let Submission { from, to, .. } = line.waiting.front()?.submission;
        if now < line.refusing_until && line.waited(now) > 2 * HOLD.0 {
            let stale = lobby.take(place, |_| true)?;
            self.refuse(&stale.submission, stale.deadline, NotSent::Busy);
            return Some(());
        }
        credit.covers(self.submitted.len(), now).then_some(())?;
        for _ in 0..GATHERED.0 {
            let Some(next) = self.cx.lobby.take(place, |it| it.from == from && it.to == to) else {
                break;
            };
            self.let_in(next.submission, next.deadline);
        }
        Some(())
    }

    /// Refuses what waits and is `doomed`.
    pub(super) fn clear_lobby(&mut self, why: NotSent, doomed: impl Fn(&Submission) -> bool) {
        self.turn_away(why, |it| doomed(&it.submission));
    }

    fn turn_away(&mut self, why: NotSent, doomed: impl Fn(&Waiting) -> bool) {
        for place in 0..self.cx.lobby.lines.len() {
            let mut waiting = std::mem::take(&mut self.cx.lobby.lines[place].waiting);
            waiting.retain(|it| {
                let is_doomed = doomed(it);
                if is_doomed {
                    self.cx.lobby.held -= charge(it.submission.body.len());
                    self.refuse(&it.submission, it.deadline, why.clone());
                }
                !is_doomed
            });
            self.cx.lobby.lines[place].waiting = waiting;
        }
    }

    /// Credit also comes with time alone.
    pub(super) fn lobby_due(&self) -> Mono {
        if self.cx.lobby.held == 0 { Mono::NEVER } else { self.cx.lobby.served_at + GRAIN / 2 }
    }
}

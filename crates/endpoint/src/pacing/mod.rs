//! The messages that wait for their turn to go to one receiver.
//!
//! [`Priority::Bulk`](crate::Priority::Bulk) is built on this, and so can be a queue of the application's own. It
//! has no socket and no clock, and threads may share a line. Whoever changes one gets the `T`s of the messages
//! whose turn has come, and must wake them.

mod window;

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tessa_clock::{Mono, Wall};

use self::window::{MAX_WINDOW, Window};
use crate::MAX_MESSAGE;

/// While a receiver fails, it is tried after an eighth of the time for which it has, within these.
const PAUSES: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(5));
/// With so many of its messages under way or in doubt, a line sends no more: four whole windows.
const MAX_UNSETTLED: usize = 4 * MAX_WINDOW;
/// So many empty lines may keep what they have learnt.
const MAX_EMPTY: usize = 1024;

/// For each receiver `R`, a line for bulk and one for other messages.
pub struct Lines<R, T> {
    all: BTreeMap<(R, bool), Arc<Mutex<Line<T>>>>,
    in_use: usize,
}

/// Messages that the receiver has put off have a queue of their own, so that they take no other's place.
struct Line<T> {
    usual: Queue<T>,
    deferred: Queue<T>,
}

struct Queue<T> {
    /// By whether they have had a turn before, and then oldest first. Each has its body's length.
    waiting: BTreeMap<Ticket, (T, usize)>,
    /// Those that hold a place in the window, with their lengths and its epoch.
    going: BTreeMap<Ticket, (usize, u64)>,
    going_bytes: usize,
    seats: usize,
    last_number: u64,
    window: Window,
    answered_at: Mono,
    /// Since when no turn has succeeded, and why the last has not.
    failure: Option<(Mono, String)>,
    not_before: Mono,
    /// The last to have another turn. While the line fails, those go round.
    last_again: Ticket,
}

/// Whether it has had a turn, since when it waits, and a number of its own.
type Ticket = (bool, Wall, u64);
/// It comes before that of any message that has had a turn.
const FIRST_AGAIN: Ticket = (true, Wall(0), 0);

/// A message's place, from joining the line until what it sent is settled. It must [`leave`](Self::leave).
pub struct Seat<T> {
    line: Arc<Mutex<Line<T>>>,
    is_deferred: bool,
    ticket: Ticket,
    /// The window's, as its turn came.
    epoch: u64,
    /// When it began to leave.
    since: Option<Mono>,
}

/// What came of a message's last turn.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Past {
    /// It has had none.
    Untried,
    /// It was in vain.
    Failed,
    /// The receiver put it off.
    Deferred,
}

/// What came of a turn.
pub enum Fate {
    /// The receiver has dealt with the message.
    Answered,
    /// It has not, for this reason, so the line pauses.
    Failed(String),
    /// It has put this message off. It may take others, so only those that it has put off pause.
    Deferred(String),
    /// Nothing that says anything about the receiver.
    Withdrawn,
}

impl<R, T> Default for Lines<R, T> {
    fn default() -> Self {
        Lines { all: BTreeMap::new(), in_use: 0 }
    }
}

impl<R: Ord, T> Lines<R, T> {
    /// One that has yet to [`join`](Seat::join). It goes after those that have waited `since` earlier, or
    /// as long.
    pub fn seat(&mut self, to: R, is_bulk: bool, past: Past, since: Wall) -> Seat<T> {
        if self.all.len() >= 2 * self.in_use + MAX_EMPTY {
            self.all.retain(|_, line| Arc::strong_count(line) > 1);
            self.in_use = self.all.len();
        }
        let queue = || Queue::new(is_bulk);
        let new = || Arc::new(Mutex::new(Line { usual: queue(), deferred: queue() }));
        let line = Arc::clone(self.all.entry((to, is_bulk)).or_insert_with(new));
        let (is_deferred, ticket) = (past == Past::Deferred, (past != Past::Untried, since, 0));
        Seat { line, is_deferred, ticket, epoch: 0, since: None }
    }
}

impl<T> Seat<T> {
    /// Goes to the end of the line, with a body of so many `bytes`.
    pub fn join(&mut self, who: T, bytes: usize, now: Mono) -> Vec<T> {
        let mut line = lock(&self.line);
        let queue = line.queue(self.is_deferred);
        (queue.seats, queue.last_number) = (queue.seats + 1, queue.last_number + 1);
        self.ticket.2 = queue.last_number;
        queue.waiting.insert(self.ticket, (who, bytes.min(MAX_MESSAGE)));
        queue.fill(now)
    }

    /// From when it may go, if its turn has come.
    pub fn turn(&mut self) -> Option<Mono> {
        let mut line = lock(&self.line);
        let queue = line.queue(self.is_deferred);
        self.epoch = queue.going.get(&self.ticket)?.1;
        Some(queue.not_before)
    }

    /// Why the line's last turn has failed, if it has.
    pub fn failure(&self) -> Option<String> {
        let mut line = lock(&self.line);
        let queue = line.queue(self.is_deferred);
        let is_held = queue.unsettled() >= MAX_UNSETTLED;
        let held = || format!("{MAX_UNSETTLED} earlier messages to its receiver are unknown");
        is_held.then(held).or_else(|| queue.failure.as_ref().map(|(_, why)| why.clone()))
    }

    /// Whether it is worth sending with so much time `left`, having `waited`. At the head of a long line, each
    /// would otherwise leave just too late to be answered.
    pub fn has_time(&self, left: Duration, waited: Duration) -> bool {
        left >= lock(&self.line).queue(self.is_deferred).window.patience().min(waited)
    }

    /// It begins to leave.
    pub fn set_out(&mut self, now: Mono) {
        self.since = Some(now);
    }

    /// Lets others pass if its answer is late. Until then, returns when that will be.
    pub fn lapse(&self, now: Mono) -> Result<Vec<T>, Mono> {
        let mut line = lock(&self.line);
        let queue = line.queue(self.is_deferred);
        let since = self.since.filter(|_| queue.going.contains_key(&self.ticket));
        match since.map(|since| since + queue.window.patience()) {
            None => Ok(Vec::new()),
            Some(at) if now < at => Err(at),
            Some(_) => Ok(queue.step_aside(self.ticket, now)),
        }
    }

    /// Its offers are over.
    pub fn finish(&mut self, fate: Fate, now: Mono) -> Vec<T> {
        let line = &mut *lock(&self.line);
        // They share the pause, so that each has another turn within it.
        let (sharers, is_first) =
            (1 + line.deferred.waiting.len() as u32, line.deferred.seats == 0);
        let queue = line.queue(self.is_deferred);
        let is_alone = queue.failure.is_some() || queue.window.size() == 1;
        match (fate, self.since.take()) {
            (Fate::Answered, Some(since)) => queue.observe(self.epoch, now - since, true, now),
            (Fate::Failed(why), _) => queue.fail(self.epoch, why, 1, now),
            (Fate::Deferred(why), _) if self.is_deferred && is_alone => {
                queue.fail(self.epoch, why, sharers, now);
            }
            (Fate::Deferred(why), Some(since)) => {
                queue.observe(self.epoch, now - since, false, now);
                if is_first {
                    line.deferred.failure = None;
                    line.deferred.fail(line.deferred.window.epoch, why, 1, now);
                }
            }
            _ => {}
        }
        line.queue(self.is_deferred).step_aside(self.ticket, now)
    }

    /// Whether it has begun to leave, and is not [finished](Self::finish).
    pub fn is_out(&self) -> bool {
        self.since.is_some()
    }

    /// What it sent, if anything, is settled.
    pub fn leave(mut self, fate: Fate, now: Mono) -> Vec<T> {
        let mut line = lock(&self.line);
        let queue = line.queue(self.is_deferred);
        queue.seats -= 1;
        queue.waiting.remove(&self.ticket);
        drop(line);
        self.finish(fate, now)
    }
}

impl<T> Line<T> {
    fn queue(&mut self, is_deferred: bool) -> &mut Queue<T> {
        if is_deferred { &mut self.deferred } else { &mut self.usual }
    }
}

impl<T> Queue<T> {
    fn new(is_bulk: bool) -> Queue<T> {
        Queue {
            waiting: BTreeMap::new(),
            going: BTreeMap::new(),
            going_bytes: 0,
            seats: 0,
            last_number: 0,
            window: Window::new(is_bulk),
            answered_at: Mono::default(),
            failure: None,
            not_before: Mono::default(),
            last_again: FIRST_AGAIN,
        }
    }

    /// The receiver has answered, whether or not the message `is_taken`.
    fn observe(&mut self, epoch: u64, took: Duration, is_taken: bool, now: Mono) {
        self.window.observe(epoch, took, is_taken, !self.waiting.is_empty());
        (self.answered_at, self.failure, self.not_before) = (now, None, now);
    }

    fn fail(&mut self, epoch: u64, why: String, sharers: u32, now: Mono) {
        self.window.fail(epoch);
        let began = self.failure.take().map_or(now, |(began, _)| began);
        self.not_before = now + ((now - began) / 8 / sharers).clamp(PAUSES.0, PAUSES.1);
        self.failure = Some((began, why));
    }

    fn unsettled(&self) -> usize {
        self.seats - self.waiting.len()
    }

    fn step_aside(&mut self, ticket: Ticket, now: Mono) -> Vec<T> {
        self.going_bytes -= self.going.remove(&ticket).map_or(0, |(bytes, _)| bytes);
        self.fill(now)
    }

    fn fill(&mut self, now: Mono) -> Vec<T> {
        if now - self.answered_at >= self.window.patience() / 2 {
            self.window.restart();
        }
        let size = if self.failure.is_some() { 1 } else { self.window.size() };
        let mut next = Vec::new();
        while self.going.len() < size
            && self.unsettled() < MAX_UNSETTLED
            && let Some((ticket, (who, bytes))) = self.next()
        {
            self.going.insert(ticket, (bytes, self.window.epoch));
            self.going_bytes += bytes;
            next.push(who);
        }
        next
    }

    /// The oldest. But an application may turn down some messages only, so after a failure one that is untried.
    fn next(&mut self) -> Option<(Ticket, (T, usize))> {
        let first = *self.waiting.keys().next()?;
        let after =
            |ticket| self.waiting.range((Excluded(ticket), Unbounded)).next().map(|it| *it.0);
        let next = match self.failure {
            None => after(FIRST_AGAIN).filter(|tried| tried.1 < first.1),
            Some(_) => after(self.last_again).filter(|_| first.0),
        };
        let next = next.unwrap_or(first);
        // That is half of a session's room.
        (self.going_bytes + self.waiting[&next].1 <= MAX_MESSAGE).then_some(())?;
        self.last_again = if next.0 { next } else { self.last_again };
        self.waiting.remove_entry(&next)
    }
}

fn lock<T>(line: &Mutex<Line<T>>) -> MutexGuard<'_, Line<T>> {
    line.lock().expect("nothing panics while it holds a line")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_goes_next_in_whatever_order_they_joined() {
        let mut lines = Lines::default();
        let [first, _, _, _] = [5, 9, 2, 7].map(|since| {
            let mut seat = lines.seat((), false, Past::Untried, Wall(since));
            seat.join(since, 0, Mono::START);
            seat
        });
        assert_eq!(first.leave(Fate::Withdrawn, Mono::START), [2]);
    }

    #[test]
    fn a_message_that_was_put_off_takes_no_place_of_an_untried_one() {
        let (mut lines, mut now) = (Lines::default(), Mono::START);
        let mut join = |past, now| {
            let mut seat = lines.seat((), false, past, Wall(0));
            assert!(seat.join(past, 0, now) == [past]);
            seat.set_out(now);
            seat
        };
        for _ in 0..2 {
            now += Duration::from_secs(60);
            join(Past::Deferred, now).leave(Fate::Deferred(String::new()), now);
        }
        let [mut paused, mut new] = [Past::Deferred, Past::Untried].map(|past| join(past, now));
        assert_eq!(paused.turn(), Some(now + PAUSES.1));
        assert!(new.turn().is_some_and(|at| at <= now));
    }
}

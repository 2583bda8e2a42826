//! The messages that wait for their turn to go to one receiver: the stored ones, and all bulk.
//!
//! All threads share a line. Whoever changes it gets the keys whose turn has come, and must wake them.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tessa_clock::Mono;
use tessa_endpoint::{Address, MAX_MESSAGE};

use super::window::{MAX_WINDOW, Window};
use crate::settle::Key;

/// While a receiver fails, it is tried after an eighth of the time for which it has, within these.
const PAUSES: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(5));
/// With so many of its messages under way or in doubt, a line sends no more: four whole windows.
const MAX_UNSETTLED: usize = 4 * MAX_WINDOW;
/// So many empty lines may keep what they have learnt.
const MAX_EMPTY: usize = 1024;

/// By the receiver's instances, and by whether they are for bulk.
#[derive(Default)]
pub(super) struct Lines {
    all: HashMap<(Vec<Address>, bool), Arc<Mutex<Line>>>,
    in_use: usize,
}

struct Line {
    /// By whether they have had a turn before, and then oldest first. Each has its body's length.
    waiting: BTreeMap<Ticket, (Key, usize)>,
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
}

type Ticket = (bool, u64);

/// A message's place, from joining the line until its round is settled.
pub(super) struct Seat {
    line: Arc<Mutex<Line>>,
    ticket: Ticket,
    /// The window's, as its turn came.
    epoch: u64,
    /// When it began to leave.
    since: Option<Mono>,
}

/// What came of a turn.
pub(super) enum Fate {
    Answered,
    Failed(String),
    /// Nothing that says anything about the receiver.
    Withdrawn,
}

impl Lines {
    pub fn seat(&mut self, mut to: Vec<Address>, is_bulk: bool, is_again: bool) -> Seat {
        if self.all.len() >= 2 * self.in_use + MAX_EMPTY {
            self.all.retain(|_, line| Arc::strong_count(line) > 1);
            self.in_use = self.all.len();
        }
        to.sort_unstable();
        let new = || Arc::new(Mutex::new(Line::new(is_bulk)));
        let line = Arc::clone(self.all.entry((to, is_bulk)).or_insert_with(new));
        Seat { line, ticket: (is_again, 0), epoch: 0, since: None }
    }
}

impl Seat {
    pub fn join(&mut self, key: Key, bytes: usize, now: Mono) -> Vec<Key> {
        let mut line = lock(&self.line);
        (line.seats, line.last_number) = (line.seats + 1, line.last_number + 1);
        self.ticket.1 = line.last_number;
        line.waiting.insert(self.ticket, (key, bytes));
        line.fill(now)
    }

    /// From when it may go, if its turn has come.
    pub fn turn(&mut self) -> Option<Mono> {
        let line = lock(&self.line);
        self.epoch = line.going.get(&self.ticket)?.1;
        Some(line.not_before)
    }

    /// Why the line's last turn has failed, if it has.
    pub fn failure(&self) -> Option<String> {
        let line = lock(&self.line);
        let is_held = line.unsettled() >= MAX_UNSETTLED;
        let held = || format!("{MAX_UNSETTLED} earlier messages to its receiver are unknown");
        is_held.then(held).or_else(|| line.failure.as_ref().map(|(_, why)| why.clone()))
    }

    /// How long an answer may well take.
    pub fn patience(&self) -> Duration {
        lock(&self.line).window.patience()
    }

    pub fn set_out(&mut self, now: Mono) {
        self.since = Some(now);
    }

    /// Lets others pass if its answer is late. Until then, returns when that will be.
    pub fn lapse(&self, now: Mono) -> Result<Vec<Key>, Mono> {
        let mut line = lock(&self.line);
        let since = self.since.filter(|_| line.going.contains_key(&self.ticket));
        match since.map(|since| since + line.window.patience()) {
            None => Ok(Vec::new()),
            Some(at) if now < at => Err(at),
            Some(_) => Ok(line.step_aside(self.ticket, now)),
        }
    }

    /// Its offers are over.
    pub fn finish(&mut self, fate: Fate, now: Mono) -> Vec<Key> {
        let line = &mut *lock(&self.line);
        match (fate, self.since.take()) {
            (Fate::Answered, Some(since)) => {
                line.window.observe(self.epoch, now - since, !line.waiting.is_empty());
                (line.answered_at, line.failure, line.not_before) = (now, None, now);
            }
            (Fate::Failed(why), _) => {
                line.window.fail(self.epoch);
                let began = line.failure.take().map_or(now, |(began, _)| began);
                line.not_before = now + ((now - began) / 8).clamp(PAUSES.0, PAUSES.1);
                line.failure = Some((began, why));
            }
            _ => {}
        }
        line.step_aside(self.ticket, now)
    }

    /// Whether it has begun to leave, and is not [finished](Self::finish).
    pub fn is_out(&self) -> bool {
        self.since.is_some()
    }

    pub fn leave(mut self, fate: Fate, now: Mono) -> Vec<Key> {
        let mut line = lock(&self.line);
        line.seats -= 1;
        line.waiting.remove(&self.ticket);
        drop(line);
        self.finish(fate, now)
    }
}

impl Line {
    fn new(is_bulk: bool) -> Line {
        Line {
            waiting: BTreeMap::new(),
            going: BTreeMap::new(),
            going_bytes: 0,
            seats: 0,
            last_number: 0,
            window: Window::new(is_bulk),
            answered_at: Mono::default(),
            failure: None,
            not_before: Mono::default(),
        }
    }

    fn unsettled(&self) -> usize {
        self.seats - self.waiting.len()
    }

    fn step_aside(&mut self, ticket: Ticket, now: Mono) -> Vec<Key> {
        self.going_bytes -= self.going.remove(&ticket).map_or(0, |(bytes, _)| bytes);
        self.fill(now)
    }

    fn fill(&mut self, now: Mono) -> Vec<Key> {
        if now - self.answered_at >= self.window.patience() / 2 {
            self.window.restart();
        }
        let size = if self.failure.is_some() { 1 } else { self.window.size() };
        let mut keys = Vec::new();
        while self.going.len() < size
            && self.unsettled() < MAX_UNSETTLED
            && let Some((ticket, (key, bytes))) = self.next()
        {
            self.going.insert(ticket, (bytes, self.window.epoch));
            self.going_bytes += bytes;
            keys.push(key);
        }
        keys
    }

    /// The oldest. But an application may turn down some messages only, so after a failure one that is untried.
    fn next(&mut self) -> Option<(Ticket, (Key, usize))> {
        let first = *self.waiting.keys().next()?;
        let tried = self.waiting.range((true, 0)..).next().map(|(&ticket, _)| ticket);
        let older = tried.filter(|tried| tried.1 < first.1 && self.failure.is_none());
        let next = older.unwrap_or(first);
        // That is half of a session's room.
        (self.going_bytes + self.waiting[&next].1 <= MAX_MESSAGE).then_some(())?;
        self.waiting.remove_entry(&next)
    }
}

fn lock(line: &Mutex<Line>) -> MutexGuard<'_, Line> {
    line.lock().expect("nothing panics while it holds a line")
}

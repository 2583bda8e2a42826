//! Reading from siblings. One mechanism serves catch-up, the sync before lookups and background
//! reconciliation: list what a sibling changed since we last asked, then fetch what we lack.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_proto::tessa::store::{Fetch, Fetched, List, Listing, StoreMessage, store_message::Kind};

use crate::group::State;
use crate::record::{Checks, Head};
use crate::store::{Event, Store, Ticket};

/// Each replica has its own gap in this range, so that those which started together drift apart.
const RECONCILE_EVERY_MS: Range<u64> = 15_000..30_000;
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// How long a starting replica waits for an absent one before it goes on as partial.
const PARTIAL_AFTER: Duration = Duration::from_secs(1);
/// How long a sync that could end as partial waits for a better answer.
const WAIT_FOR_COMPLETE: Duration = Duration::from_millis(100);
/// A sync reads as many siblings as a majority needs. If it is still open after this long, it reads all.
const READ_ALL_AFTER: Duration = Duration::from_millis(50);
/// A listing of so few heads takes no longer than the message that asks for it.
const BRIEF_LISTING: u64 = 64;
/// How long a lease of release b8d33ca1 lasts.
const FORMER_LEASE: Duration = Duration::from_millis(2_450);
const HEADS_PER_LISTING: usize = 8_192;
/// A fetched page is verified as one batch, and a small one would leave the verifier's threads idle.
const HEADS_PER_FETCH: usize = 1_024;
const FETCH_BYTES: usize = 2 << 20;
/// Syncs that may be open at once. Past this the oldest is dropped, and a later one covers it.
const MAX_SYNCS: usize = 64;

pub(crate) struct Pulls {
    /// By replica; our own stays unused.
    sources: Vec<Source>,
    syncs: VecDeque<(Ticket, Mono)>,
    /// The newest sync, until a pull starts for it; later callers can share it.
    unstarted: Option<Ticket>,
    started_at: Mono,
    reconcile_every: Duration,
    /// The state that we have read enough for, and the change that must reach the disk first.
    earned: Option<(State, u64)>,
}

#[derive(Default)]
struct Source {
    /// We hold all its changes up to this one.
    cursor: u64,
    pull: Option<Pull>,
    due: Mono,
    /// The newest ticket when the last pull began.
    asked_for: Ticket,
    /// The newest ticket before the last finished pull, by the least state that it was then in.
    read: [Option<Ticket>; 3],
    /// It sent something that did not verify, and may with more trust material.
    rejected: bool,
}

struct Pull {
    ticket: Ticket,
    id: u64,
    ask_again_at: Mono,
    listed_upto: u64,
    /// Its state at the last page of the listing; `None` before that.
    listed_as: Option<State>,
    wanted: VecDeque<Head>,
    rejected: bool,
    is_retry: bool,
}

impl Pulls {
    pub fn new(replicas: usize, seed: u64, now: Mono) -> Pulls {
        let Range { start, end } = RECONCILE_EVERY_MS;
        Pulls {
            sources: (0..replicas).map(|_| Source::default()).collect(),
            syncs: VecDeque::new(),
            unstarted: None,
            started_at: now,
            reconcile_every: Duration::from_millis(start + seed % (end - start)),
            earned: None,
        }
    }

    pub fn awaits_disk(&self) -> bool {
        self.earned.is_some()
    }

    /// Until when a sibling may answer without a sync, by a lease that an earlier run has granted as
    /// release b8d33ca1. One that we have read knows of our start, and has dropped it.
    pub fn leased_until(&self) -> Mono {
        let unread = self.sources.len() - 1 - self.count_read(State::CatchingUp, Ticket::default());
        if unread == 0 { Mono(0) } else { self.started_at + FORMER_LEASE }
    }

    /// Reads from `sibling` as soon as possible.
    pub fn hurry(&mut self, sibling: u8) {
        self.source(sibling).due = Mono(0);
    }

    pub fn on_connected(&mut self, sibling: u8) {
        self.hurry(sibling);
        if let Some(pull) = &mut self.source(sibling).pull {
            pull.ask_again_at = Mono(0);
        }
    }

    /// Change numbers start again with each incarnation. An open request for all of them still stands.
    pub fn on_restarted(&mut self, sibling: u8) {
        let source = self.source(sibling);
        if !source.pull.as_ref().is_some_and(|it| it.listed_upto == 0 && it.listed_as.is_none()) {
            *source = Source { read: source.read, ..Source::default() };
        }
    }

    /// Reads everybody again, which announces a new incarnation of our own.
    pub fn start_over(&mut self) {
        self.sources.fill_with(Source::default);
        self.earned = None;
    }

    pub fn on_trust_changed(&mut self) {
        for source in self.sources.iter_mut().filter(|source| source.rejected) {
            (source.cursor, source.due, source.rejected) = (0, Mono(0), false);
            source.pull = None;
        }
    }

    fn source(&mut self, sibling: u8) -> &mut Source {
        &mut self.sources[usize::from(sibling)]
    }

    /// How many siblings we have read after `ticket` while they were in `state` or further.
    fn count_read(&self, state: State, ticket: Ticket) -> usize {
        self.sources.iter().filter(|source| source.read[state as usize] >= Some(ticket)).count()
    }
}

impl Store {
    /// Starts the round that precedes lookups. Once [`Event::Synced`] names this ticket or a later
    /// one, everything that was saved before this call can be read here.
    pub fn sync(&mut self, now: Now) -> Ticket {
        if let Some(ticket) = self.pulls.unstarted {
            return ticket;
        }
        let ticket = self.next_ticket();
        if self.pulls.syncs.len() == MAX_SYNCS {
            self.pulls.syncs.pop_front();
        }
        self.pulls.syncs.push_back((ticket, now.mono));
        self.pulls.unstarted = Some(ticket);
        ticket
    }

    /// Answered in every state, or replicas that all start together would wait for each other.
    pub(crate) fn on_list(&mut self, from: u8, list: List) {
        let page: Vec<_> = self
            .table
            .changed_after(list.after)
            .take(HEADS_PER_LISTING)
            .map(|(change, slot)| (change, slot.head))
            .collect();
        let more = page.len() == HEADS_PER_LISTING;
        let upto = page.last().filter(|_| more).map_or(self.table.changes(), |&(change, _)| change);
        let heads = Head::pack(page.into_iter().map(|(_, head)| head));
        self.send(from, Some(Kind::Listing(Listing { id: list.id, heads, upto, more })));
    }

    pub(crate) fn on_fetch(&mut self, from: u8, fetch: &Fetch) {
        let Some(heads) = Head::unpack(&fetch.heads) else { return };
        let mut keys = heads.iter().map(|head| head.key);
        let entries = self.page(&mut keys, FETCH_BYTES);
        let answered = (heads.len() - keys.len()) as u32;
        self.send(from, Some(Kind::Fetched(Fetched { id: fetch.id, entries, answered })));
    }

    pub(crate) fn on_listing(&mut self, from: u8, listing: &Listing, now: Mono) {
        let Some(heads) = Head::unpack(&listing.heads) else { return };
        let Some(mut pull) = self.pulls.source(from).pull.take_if(|pull| pull.id == listing.id)
        else {
            return;
        };
        pull.wanted.extend(heads.into_iter().filter(|head| !self.table.covers(head)));
        pull.listed_upto = listing.upto;
        if !listing.more {
            pull.listed_as = Some(self.group.state(from));
            // Key order puts trust material before what it verifies.
            pull.wanted.make_contiguous().sort_unstable();
        }
        self.step(from, pull, now);
    }

    pub(crate) fn on_fetched(&mut self, from: u8, fetched: Fetched, checks: &mut Checks, now: Now) {
        let Some(mut pull) = self.pulls.source(from).pull.take_if(|pull| pull.id == fetched.id)
        else {
            return;
        };
        pull.wanted.drain(..pull.wanted.len().min(fetched.answered as usize));
        pull.rejected |= !self.ingest(fetched.entries, checks, now);
        self.step(from, pull, now.mono);
    }

    /// Sends the pull's next request, or ends it.
    fn step(&mut self, sibling: u8, mut pull: Pull, now: Mono) {
        self.drop_held(&mut pull.wanted);
        let source = self.pulls.source(sibling);
        match pull.listed_as.filter(|_| pull.wanted.is_empty()) {
            // A record may have been replaced after the listing, under a key that was not listed.
            Some(_) if pull.rejected && !pull.is_retry => {
                pull = Pull {
                    listed_upto: source.cursor,
                    listed_as: None,
                    rejected: false,
                    is_retry: true,
                    ..pull
                };
            }
            Some(state) => {
                source.cursor = pull.listed_upto;
                source.rejected |= pull.rejected;
                source.read[..=state as usize].fill(Some(pull.ticket));
                return;
            }
            None => {}
        }
        pull.id = self.next_request_id();
        self.ask(sibling, pull, now);
    }

    /// Another sibling may have brought what is wanted. Only the next fetch's heads are looked at,
    /// or a long catch-up would go through its whole list for every page.
    fn drop_held(&self, wanted: &mut VecDeque<Head>) {
        let lacking = std::iter::from_fn(|| wanted.pop_front()).filter(|h| !self.table.covers(h));
        let next: Vec<Head> = lacking.take(HEADS_PER_FETCH).collect();
        next.into_iter().rev().for_each(|head| wanted.push_front(head));
    }

    fn ask(&mut self, sibling: u8, mut pull: Pull, now: Mono) {
        let (id, wanted) = (pull.id, pull.wanted.iter().copied().take(HEADS_PER_FETCH));
        let request = match pull.listed_as {
            None => Kind::List(List { id, after: pull.listed_upto }),
            Some(_) => Kind::Fetch(Fetch { id, heads: Head::pack(wanted) }),
        };
        self.send(sibling, Some(request));
        pull.ask_again_at = now + ASK_AGAIN_AFTER;
        self.pulls.source(sibling).pull = Some(pull);
    }

    pub(crate) fn poll_pulls(&mut self, now: Mono) -> Mono {
        let mut next = self.catch_up(now).min(self.finish_syncs(now));
        let read_all_at = self.pulls.syncs.front().map(|&(_, since)| since + READ_ALL_AFTER);
        for sibling in self.group.siblings() {
            if self.group.is_connected(sibling) {
                let is_needed = read_all_at.is_some_and(|at| at <= now || !self.reads_majority());
                next = next.min(self.poll_source(sibling, is_needed, now));
            }
        }
        read_all_at.filter(|&at| now < at).map_or(next, |at| next.min(at))
    }

    /// Whether the pulls that have begun will complete the newest sync. A sibling that still owes an
    /// answer to an earlier one is not among those, so a dead one delays only the first.
    fn reads_majority(&self) -> bool {
        let newest = self.pulls.syncs.back().map(|&(ticket, _)| ticket);
        let counts = |&sibling: &u8| {
            self.group.is_connected(sibling)
                && self.group.state(sibling) == State::Ready
                && Some(self.pulls.sources[usize::from(sibling)].asked_for) >= newest
        };
        self.group.siblings().filter(counts).count() + usize::from(self.state() == State::Ready)
            >= self.group.majority()
    }

    /// Whether [`Store::on_message`] would only send a short reply to this, and leave nothing for a poll.
    pub fn is_brief(&self, from: u8, message: &StoreMessage) -> bool {
        let is_short = |list: &List| self.table.changes().abs_diff(list.after) <= BRIEF_LISTING;
        matches!(&message.kind, Some(Kind::List(list)) if is_short(list))
            && self.group.has_heard(from, message)
    }

    /// With `is_needed`, it is read for the newest sync.
    fn poll_source(&mut self, sibling: u8, is_needed: bool, now: Mono) -> Mono {
        let newest_sync = self.pulls.syncs.back().map(|&(ticket, _)| ticket).filter(|_| is_needed);
        let ticket = self.last_ticket;
        let reconcile_at = now + self.pulls.reconcile_every;
        let source = self.pulls.source(sibling);
        if let Some(pull) = source.pull.take_if(|pull| now >= pull.ask_again_at) {
            self.ask(sibling, pull, now);
        } else if source.pull.is_none()
            && (now >= source.due || Some(source.asked_for) < newest_sync)
        {
            (source.asked_for, source.due) = (ticket, reconcile_at);
            let pull = Pull {
                ticket,
                id: 0,
                ask_again_at: now,
                listed_upto: source.cursor,
                listed_as: None,
                wanted: self.writes.lacking(sibling).collect(),
                rejected: false,
                is_retry: false,
            };
            self.pulls.unstarted = None;
            self.step(sibling, pull, now);
        }
        let source = self.pulls.source(sibling);
        source.pull.as_ref().map_or(source.due, |pull| pull.ask_again_at)
    }

    /// Moves on to the state that we have read enough for, once what we read is on disk.
    fn catch_up(&mut self, now: Mono) -> Mono {
        let (size, majority) = (self.group.size(), self.group.majority());
        let partial_at = self.pulls.started_at + PARTIAL_AFTER;
        let read = |state| self.pulls.count_read(state, Ticket::default());
        // Any majority that we were part of has a member among `size - majority + 1` others. One that
        // is itself catching up may have lost its disk too, so it counts only if all have answered.
        let earned = if read(State::Ready) > size - majority || read(State::CatchingUp) == size - 1
        {
            State::Ready
        } else if now >= partial_at && read(State::CatchingUp) + 1 >= majority {
            State::Partial
        } else {
            State::CatchingUp
        };
        if earned > self.pulls.earned.map_or(self.state(), |(state, _)| state) {
            self.pulls.earned = Some((earned, self.table.changes()));
        }
        // With a full disk we still hold everything in memory; we only never acknowledge.
        if let Some((state, _)) =
            self.pulls.earned.take_if(|&mut (_, change)| self.log.holds(change) || self.log.failing)
        {
            self.group.set_own_state(state);
            self.counters.catch_up = now - self.pulls.started_at;
            self.emit(Event::State(state));
            for sibling in self.group.siblings() {
                self.send(sibling, None);
            }
        }
        if self.state() == State::CatchingUp && now < partial_at { partial_at } else { Mono::NEVER }
    }

    fn finish_syncs(&mut self, now: Mono) -> Mono {
        while let Some(&(ticket, since)) =
            self.pulls.syncs.front().filter(|_| self.state() != State::CatchingUp)
        {
            let read =
                |state| self.pulls.count_read(state, ticket) + usize::from(self.state() >= state);
            let complete = read(State::Ready) >= self.group.majority()
                || read(State::CatchingUp) == self.group.size();
            if !complete {
                if read(State::Partial) < self.group.majority() {
                    break;
                }
                let connected = self
                    .group
                    .siblings()
                    .filter(|&sibling| self.group.is_connected(sibling))
                    .count();
                if read(State::CatchingUp) <= connected && now < since + WAIT_FOR_COMPLETE {
                    return since + WAIT_FOR_COMPLETE;
                }
            }
            assert!(
                read(State::CatchingUp) >= self.group.majority(),
                "a sync meets every majority that has saved something"
            );
            self.pulls.syncs.pop_front();
            self.pulls.unstarted.take_if(|unstarted| *unstarted == ticket);
            self.emit(Event::Synced { ticket, partial: !complete });
        }
        Mono::NEVER
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn replicas_that_start_together_reconcile_in_different_seconds() {
        let seeds = (0..200_u64).map(|start| start.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let gaps = seeds.map(|seed| Pulls::new(3, seed, Mono(0)).reconcile_every.as_secs());
        assert_eq!(gaps.collect::<BTreeSet<_>>(), (15..30).collect());
    }
}

//! One seat: Raft, between the rules for a start and the log.

mod consensus;
mod leading;
mod packets;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use raft::{RawNode, StateRole};
use tessa_clock::{Mono, Now};
use tokio::sync::Notify;

use self::consensus::node;
use super::entries::Entries;
use super::fill::Fills;
use super::lead::Lead;
use super::outgoing::{Outgoing, Unsaved};
use super::pace::{Gauge, USUAL_EXCHANGE};
use super::replica::Replica;
use super::start::Start;
use super::state::State;
use super::store::{Done, Found, Job, Outcome, Work};
use super::wire::{Body, Packet, Run, id};
use super::{Limits, Outlook, Role, SEATS, Status, TICK};
use crate::log::{Log, LogError, LogId};

/// In ticks: the time of one exchange between seats, which is 60 ms at the usual [`Pace`](super::Pace).
const HEARTBEAT: usize = (USUAL_EXCHANGE.as_millis() / TICK.as_millis()) as usize;
/// The silence after which a seat votes for another leader. The first seat stands a heartbeat later, when
/// the others are sure to listen, and each next one a heartbeat after that. Random times would split votes.
const ELECTION: usize = 4 * HEARTBEAT;
// raft-rs panics at a timeout of twice the least.
const _: () = assert!(SEATS * HEARTBEAT < ELECTION);
/// How often a seat asks for the others' reports until it is current, and then.
const HELLO_PERIODS: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(1)];

pub struct Seat {
    limits: Limits,
    start: Start,
    group: Option<LogId>,
    is_founding: bool,
    node: RawNode<Entries>,
    /// The highest that it has saved, or is saving.
    term: u64,
    replica: Replica,
    /// What its files showed to be committed at its start. Raft applies that again from the checkpoint on.
    found: State,
    /// The outbox files that its own disk does not have whole. It leaves the lead to others while any is needed.
    lacking: BTreeSet<u64>,
    /// What was committed as it asked for the others' reports, the time before last and the last time.
    commits: [u64; 2],
    /// The run of each seat whose log is of another group, or of another history.
    foreign: [Option<Run>; SEATS],
    lead: Option<Lead>,
    fills: Fills,
    outgoing: Outgoing,
    /// The change from whose save on it is current.
    current_from: Option<u64>,
    peers: [Peer; SEATS],
    is_willing: bool,
    /// The seat that is to have the lead at the next tick, if it is fit.
    heir: Option<usize>,
    /// The ticks since the last packet of any other seat.
    unheard: usize,
    /// Whether its disk had failed or hung at the last tick.
    is_stalled: bool,
    gauge: Gauge,
    tick_at: Mono,
    /// The time that has yet to make a tick of Raft's, which are longer at a slow pace.
    unticked: Duration,
    hello_at: Mono,
    wanted: Arc<Notify>,
    actions: Vec<Action>,
    has_ended: bool,
}

/// What a seat's last packet said.
#[derive(Clone, Copy, Default)]
struct Peer {
    doubts: bool,
    is_fit: bool,
    /// The ticks since then that this seat has led.
    silence: usize,
}

pub enum Action {
    Send(usize, Packet),
    Work(Job),
    /// The seat does nothing more.
    End(Ended),
}

#[derive(Debug, thiserror::Error)]
pub enum Ended {
    #[error("another gateway has started on this seat")]
    Outrun,
    #[error("the thread of this seat has failed")]
    Panicked,
    #[error(transparent)]
    Log(#[from] LogError),
}

impl Seat {
    /// `random` must differ at each start.
    pub fn new(seat: usize, found: Found, limits: Limits, random: u64) -> Result<Seat, LogError> {
        let Found { log, head, entries, committed, lacking } = found;
        let runs = std::array::from_fn(|seat| head.runs[seat]);
        let mut outgoing = Outgoing::default();
        // What it has read may be in the page cache alone.
        outgoing.change(Unsaved::All);
        Ok(Seat {
            limits,
            start: Start::new(seat, runs, random, !head.is_filled),
            group: log.as_ref().map(|it| it.1),
            is_founding: head.is_founding,
            replica: Replica::new(log.map(|it| it.0), entries.checkpoint.clone())?,
            node: node(seat, entries, head.term),
            term: head.term,
            found: committed,
            lacking: lacking.into_iter().collect(),
            commits: [0; 2],
            foreign: [None; SEATS],
            lead: None,
            fills: Fills::default(),
            outgoing,
            current_from: None,
            peers: Default::default(),
            is_willing: true,
            heir: None,
            unheard: 0,
            is_stalled: false,
            gauge: Gauge::default(),
            tick_at: Mono::default(),
            unticked: Duration::ZERO,
            hello_at: Mono::default(),
            wanted: Arc::default(),
            actions: Vec::new(),
            has_ended: false,
        })
    }

    /// Its own copy of the log, which has only what is committed.
    pub fn log(&self) -> Option<&Log> {
        self.replica.log()
    }

    /// The log to put records into, and a number that each later lead of the group exceeds. Whatever was made on a
    /// lead must be dropped with it.
    pub fn lead(&self) -> Option<(&Log, u64)> {
        self.lead.as_ref().map(|it| (&it.log, it.epoch))
    }

    /// The seat that it takes for the leader.
    pub fn leader(&self) -> Option<usize> {
        self.node.raft.leader_id.checked_sub(1).map(|it| it as usize)
    }

    pub fn term(&self) -> u64 {
        self.term
    }

    /// The latest run that it knows of each seat.
    pub fn runs(&self) -> [Run; SEATS] {
        self.start.runs
    }

    pub fn outlook(&self) -> Outlook {
        Outlook {
            has_joined: self.start.has_joined,
            is_stranded: self.is_stranded(),
            pace: self.gauge.pace(),
        }
    }

    /// When to [poll](Self::poll) it at the latest.
    pub fn wakes_at(&self) -> Mono {
        self.tick_at
    }

    /// Is told when a lead has something to propose, for which the seat must be polled.
    pub fn wanted(&self) -> Arc<Notify> {
        Arc::clone(&self.wanted)
    }

    pub fn status(&self) -> Status {
        let (raft, is_leader) = (&self.node.raft, self.node.raft.state == StateRole::Leader);
        let matched = |seat| raft.prs().get(id(seat)).map_or(0, |it| it.matched);
        let lag = |seat| raft.raft_log.last_index() - matched(seat);
        let is_fit = |seat: usize| match seat == self.start.seat {
            true => self.is_fit(),
            false => {
                self.peers[seat].is_fit && !self.misses(seat) && self.commits[0] <= matched(seat)
            }
        };
        Status {
            seat: self.start.seat,
            role: match () {
                () if self.is_founding => Role::Founding,
                () if !self.start.has_joined => Role::Waiting(self.start.awaited().collect()),
                () if is_leader => Role::Leader,
                () => Role::Follower(self.leader()),
            },
            term: self.term,
            is_current: self.current_from.is_some_and(|it| self.outgoing.has_saved(it)),
            lags: is_leader.then(|| std::array::from_fn(lag)),
            outlook: self.outlook(),
            fit: std::array::from_fn(is_fit),
            missed: self.start.others().filter(|&it| self.misses(it)).collect(),
            foreign: self.start.others().filter(|&it| self.foreign[it].is_some()).collect(),
            lacks_bodies: self.current_from.is_some() && self.lacks_bodies(),
            failure: self.outgoing.failure.clone(),
        }
    }

    /// Takes the end of a job.
    pub fn hear(&mut self, done: Done, now: Mono) {
        match done.0 {
            Outcome::Saved(result) => {
                self.outgoing.end_save(result, now).inspect(|took| self.gauge.add_sync(*took));
            }
            Outcome::Read(chunk, to) => {
                self.fills.end_serving(to.0);
                match chunk {
                    Ok(chunk) => {
                        self.lacking.extend(chunk.short_file());
                        self.say(to, Body::Chunk(chunk));
                    }
                    Err(error) => tracing::error!(%error, seat = to.0, "cannot fill another seat"),
                }
            }
            Outcome::Opened(Ok(log)) => self.replica.open(log.map(|it| it.0)),
            Outcome::Opened(Err(error)) => self.end(error.into()),
        }
    }

    /// Does all that it can now, and returns what its driver has to do.
    pub fn poll(&mut self, now: Now) -> Vec<Action> {
        if !self.has_ended
            && let Err(error) = self.advance(now)
        {
            self.end(error.into());
        }
        std::mem::take(&mut self.actions)
    }

    fn end(&mut self, why: Ended) {
        (self.lead, self.has_ended) = (None, true);
        self.actions.push(Action::End(why));
    }

    fn is_running(&self) -> bool {
        self.start.has_joined && !self.replica.is_opening()
    }

    fn advance(&mut self, now: Now) -> Result<(), LogError> {
        if self.hello_at <= now.mono {
            self.hello_at = now.mono + HELLO_PERIODS[usize::from(self.current_from.is_some())];
            self.commits = [self.commits[1], self.node.raft.raft_log.committed];
            for to in self.start.others() {
                self.outgoing.hold(to, self.packet(None, Body::Hello(())));
            }
        }
        if let Some(stamp) = self.gauge.poll(now.mono) {
            self.start.others().for_each(|to| self.say_at_once(to, Body::Ping(stamp)));
        }
        self.advance_fill(now.mono)?;
        if self.tick_at <= now.mono {
            // One tick stands for a whole pause, so a seat first hears what came meanwhile.
            self.tick_at = now.mono + TICK;
            self.tick(now.mono);
        }
        while self.is_running() {
            while let Some(number) = self.outgoing.next_ready() {
                self.node.on_persist_ready(number);
            }
            self.mind_lead(now);
            if !self.node.has_ready() {
                break;
            }
            self.take_ready()?;
        }
        if self.start.reach(self.node.store().end()) {
            self.outgoing.change(Unsaved::Head);
        }
        if self.start.is_current(&self.replica.state.renewal) {
            self.current_from.get_or_insert(self.outgoing.mark());
        }
        if let Some(checkpoint) = self.replica.checkpoint(self.limits.checkpoint_bytes) {
            self.node.mut_store().checkpoint = checkpoint;
            self.outgoing.change(Unsaved::All);
        }
        self.node.mut_store().trim(self.limits.tail_bytes);
        if let Some(unsaved) = self.outgoing.begin_save(now.mono) {
            self.actions.push(Action::Work(Job(Work::Save(self.saved(unsaved)))));
        }
        while let Some((to, packet)) = self.outgoing.next_packet() {
            self.actions.push(Action::Send(to, packet));
        }
        Ok(())
    }
}

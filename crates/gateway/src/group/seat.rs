//! One seat: Raft, between the rules for a start and the log.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use prost::Message as _;
use raft::eraftpb::{Message, MessageType as Kind};
use raft::{Config, RawNode, SnapshotStatus, StateRole};
use tessa_clock::{Mono, Now};
use tokio::sync::Notify;

use super::entries::Entries;
use super::fill::{Fill, Step};
use super::lead::Lead;
use super::outgoing::{Outgoing, Unsaved};
use super::replica::Replica;
use super::start::Start;
use super::state::{Command, Renewal, State};
use super::store::{Done, Found, Head, Job, Outcome, Saved, Work};
use super::wire::{self, Body, Chunk, End, Entry, Packet, Report, Run, id};
use super::{Limits, Role, SEATS, Status, TICK};
use crate::log::{Log, LogError, LogId};

/// In ticks: 60 ms.
const HEARTBEAT: usize = 3;
/// The silence after which a seat votes for another leader: 240 ms. The first seat stands a heartbeat later, when
/// the others are sure to listen, and each next one a heartbeat after that. Random times would split votes.
const ELECTION: usize = 12;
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
    lead: Option<Lead>,
    fill: Option<Fill>,
    outgoing: Outgoing,
    /// The change from whose save on it is current.
    current_from: Option<u64>,
    peers: [Peer; SEATS],
    is_willing: bool,
    tick_at: Mono,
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
    is_foreign: bool,
    is_served: bool,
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
    #[error(transparent)]
    Log(#[from] LogError),
}

impl Seat {
    /// `random` must differ at each start.
    pub fn new(seat: usize, found: Found, limits: Limits, random: u64) -> Result<Seat, LogError> {
        let Found { log, head, entries } = found;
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
            lead: None,
            fill: None,
            outgoing,
            current_from: None,
            peers: Default::default(),
            is_willing: true,
            tick_at: Mono::default(),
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

    /// For a leader, whether a seat has left its heartbeats unanswered for as long as would depose a leader.
    pub fn misses(&self, seat: usize) -> bool {
        seat != self.start.seat && self.peers[seat].silence > ELECTION + HEARTBEAT
    }

    /// The latest run that it knows of each seat.
    pub fn runs(&self) -> [Run; SEATS] {
        self.start.runs
    }

    /// An unwilling seat hands the lead to one that is fit, as does one whose log takes no new keys.
    pub fn set_willing(&mut self, is_willing: bool) {
        self.is_willing = is_willing;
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
        let lag =
            |seat| raft.raft_log.last_index() - raft.prs().get(id(seat)).map_or(0, |it| it.matched);
        Status {
            role: match () {
                () if self.is_founding => Role::Founding,
                () if !self.start.has_joined => Role::Waiting(self.start.awaited().collect()),
                () if is_leader => Role::Leader,
                () => Role::Follower(self.leader()),
            },
            term: self.term,
            is_current: self.current_from.is_some_and(|it| self.outgoing.has_saved(it)),
            lags: is_leader.then(|| std::array::from_fn(lag)),
            missed: self.start.others().filter(|&it| self.misses(it)).collect(),
            foreign: self.start.others().filter(|&it| self.peers[it].is_foreign).collect(),
            failure: self.outgoing.failure.clone(),
        }
    }

    /// Takes a packet. Any number may come before the next poll.
    pub fn receive(&mut self, packet: Packet) {
        let (from, group) = (packet.from(), packet.group());
        if from == self.start.seat
            || packet.to.is_some_and(|it| it != self.start.run)
            || self.has_ended
        {
            return;
        }
        self.group = self.group.or(group);
        self.peers[from].is_foreign = group.is_some() && group != self.group;
        let Some(body) = packet.body.filter(|_| !self.peers[from].is_foreign) else { return };
        self.learn(from, packet.run);
        if let Body::Report(report) = &body {
            (0..SEATS).zip(&report.runs).for_each(|(seat, &run)| self.learn(seat, run));
        }
        // So a run that has been replaced learns of it.
        if let Body::Hello(()) = body {
            self.say((from, packet.run), Body::Report(self.report()));
        }
        if packet.run != self.start.runs[from]
            || packet.to != Some(self.start.run)
            || self.has_ended
        {
            return;
        }
        self.peers[from] =
            Peer { doubts: packet.doubts, is_fit: packet.is_fit, silence: 0, ..self.peers[from] };
        match body {
            Body::Hello(()) => {}
            Body::Report(report) => self.take_report(from, report),
            Body::Raft(raft) => {
                raft.message(from, self.start.seat).into_iter().for_each(|it| self.step(from, it))
            }
            Body::Fetch(fetch) => {
                if let Some(log) = self.log().cloned().filter(|_| !self.peers[from].is_served) {
                    self.peers[from].is_served = true;
                    self.actions.push(Action::Work(Job(Work::Read(
                        log,
                        fetch,
                        (from, packet.run),
                    ))));
                }
            }
            Body::Chunk(chunk) => self.take_chunk(from, chunk),
        }
    }

    /// Takes the end of a job.
    pub fn hear(&mut self, done: Done, now: Mono) {
        match done.0 {
            Outcome::Saved(result) => self.outgoing.end_save(result, now),
            Outcome::Read(chunk, to) => {
                self.peers[to.0].is_served = false;
                match chunk {
                    Ok(chunk) => self.say(to, Body::Chunk(chunk)),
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

    fn learn(&mut self, seat: usize, run: Run) {
        if !self.start.learn(seat, run) {
            return;
        }
        self.outgoing.change(Unsaved::Head);
        self.hello_at = Mono::default();
        self.peers[seat] = Peer { is_served: self.peers[seat].is_served, ..Peer::default() };
        self.fill.take_if(|it| it.source.0 == seat);
        let next = self.node.raft.raft_log.last_index() + 1;
        if self.start.is_outrun() {
            self.end(Ended::Outrun);
        } else if let Some(progress) = self.node.raft.mut_prs().get_mut(id(seat)) {
            // What an earlier run has acknowledged no longer counts.
            progress.become_probe();
            (progress.matched, progress.next_idx) = (0, next);
        }
    }

    fn report(&self) -> Report {
        Report {
            term: self.term.max(self.node.raft.term),
            end: self.end_of_log(),
            runs: self.start.runs.to_vec(),
            is_filling: self.start.is_filling,
            is_current: self.start.is_current(&self.replica.state.renewal),
            foundation: self.is_founding.then(|| self.replica.state.clone()),
        }
    }

    fn end_of_log(&self) -> End {
        let log = &self.node.raft.raft_log;
        End { term: log.last_term(), index: log.last_index() }
    }

    fn take_report(&mut self, from: usize, report: Report) {
        self.start.hear(from, &report);
        if self.start.has_joined {
            return;
        }
        if report.term > self.term {
            self.term = report.term;
            self.outgoing.change(Unsaved::Head);
        }
        if let Some(foundation) = report
            .foundation
            .filter(|_| self.start.is_filling && self.replica.state.end == End::default())
        {
            self.begin_fill(from, foundation, None);
        }
        if self.is_founding && self.start.are_others_filled() {
            self.is_founding = false;
            self.outgoing.change(Unsaved::Head);
        }
        if !self.is_founding && self.start.awaited().next().is_none() {
            self.fill = None;
            self.node = node(self.start.seat, std::mem::take(self.node.mut_store()), self.term);
            self.start.has_joined = true;
        }
    }

    fn step(&mut self, from: usize, message: Message) {
        let is_full =
            !message.entries.is_empty() && self.node.store().bytes > self.limits.max_bytes;
        if !self.is_running() || !self.allows(&message) || is_full {
            return;
        }
        // A leader repeats its snapshot until Raft's answer reaches it.
        if message.get_snapshot().get_metadata().index <= self.node.raft.raft_log.committed {
            // It refuses only what is of no use.
            let _ = self.node.step(message);
            self.lead.take_if(|_| self.node.raft.state != StateRole::Leader);
        } else if message.term >= self.node.raft.term {
            self.begin_fill(from, State::of_snapshot(message.get_snapshot()), Some(message));
        }
    }

    fn is_running(&self) -> bool {
        self.start.has_joined && !self.replica.is_opening()
    }

    /// For what it gets, and for what it sends.
    fn allows(&self, message: &Message) -> bool {
        !matches!(message.msg_type, Kind::MsgRequestVote | Kind::MsgRequestPreVote)
            || self.start.may_stand(End { term: message.log_term, index: message.index })
    }

    /// A fill keeps its target, since the source's next may be as far off again.
    fn begin_fill(&mut self, from: usize, target: State, snapshot: Option<Message>) {
        let source = (from, self.start.runs[from]);
        if self.fill.as_ref().is_none_or(|it| it.source != source) {
            let files =
                self.fill.take().map_or_else(|| self.replica.state.files.clone(), |it| it.files);
            self.fill = Some(Fill::new(source, target, snapshot, files));
        }
    }

    fn take_chunk(&mut self, from: usize, chunk: Chunk) {
        let log = self.log().cloned();
        let is_wanted = self.lead.is_none() && !self.replica.is_opening();
        let Some(fill) = self.fill.as_mut().filter(|it| it.source.0 == from && is_wanted) else {
            return;
        };
        match fill.take(chunk, log.as_ref()) {
            Ok(None) => {}
            Ok(Some(start)) => {
                self.replica.close();
                self.actions.push(Action::Work(Job(Work::Skip(log, start))));
            }
            Err(error) => self.end(error.into()),
        }
    }

    fn advance_fill(&mut self, now: Mono) -> Result<(), LogError> {
        let (log, committed) = (self.log().cloned(), self.node.raft.raft_log.committed);
        self.fill.take_if(|it| {
            self.node.raft.state == StateRole::Leader || it.target.end.index <= committed
        });
        let Some(fill) = self.fill.as_mut().filter(|_| !self.replica.is_opening()) else {
            return Ok(());
        };
        match (fill.step(log.as_ref(), now)?, fill.source) {
            (Step::Wait, _) => {}
            (Step::Ask(fetch), source) => self.say(source, Body::Fetch(fetch)),
            (Step::Done, _) => match self.fill.take().expect("it is done") {
                Fill { snapshot: Some(message), .. } => _ = self.node.step(message),
                Fill { target, .. } => {
                    self.node = node(self.start.seat, Entries::after(target.clone()), self.term);
                    self.replica.jump_to(target);
                    self.start.is_filling = false;
                    self.outgoing.change(Unsaved::All);
                }
            },
        }
        Ok(())
    }

    fn advance(&mut self, now: Now) -> Result<(), LogError> {
        if self.hello_at <= now.mono {
            self.hello_at = now.mono + HELLO_PERIODS[usize::from(self.current_from.is_some())];
            for to in self.start.others() {
                self.outgoing.hold(to, self.packet(None, Body::Hello(())));
            }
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

    fn tick(&mut self, now: Mono) {
        if !self.is_running() {
            return;
        }
        let (is_fit, raft) = (self.is_fit(), &mut self.node.raft);
        self.peers.iter_mut().for_each(|it| {
            it.silence = if raft.state == StateRole::Leader { it.silence + 1 } else { 0 }
        });
        // A leader applies only what its own disk has, and its heartbeats would keep the others from standing.
        if self.outgoing.is_stalled(now) {
            if raft.state == StateRole::Leader {
                raft.become_follower(raft.term, raft::INVALID_ID);
            }
            return;
        }
        let is_successor = |&seat: &usize| {
            let progress = raft.prs().get(id(seat)).filter(|it| it.recent_active);
            self.peers[seat].is_fit
                && progress.is_some_and(|it| it.matched >= raft.raft_log.committed)
        };
        let successor = self.start.others().find(is_successor);
        if let Some(seat) = successor.filter(|_| {
            raft.state == StateRole::Leader && !is_fit && raft.lead_transferee.is_none()
        }) {
            self.node.transfer_leader(id(seat));
        }
        self.node
            .raft
            .set_randomized_election_timeout(ELECTION + HEARTBEAT * (1 + self.start.seat));
        self.node.tick();
    }

    fn is_fit(&self) -> bool {
        self.is_willing && self.current_from.is_some() && self.log().is_some_and(Log::is_sound)
    }

    /// Begins and ends the lead, and proposes what it has put.
    fn mind_lead(&mut self, now: Now) {
        let (raft, renewal) = (&self.node.raft, &self.replica.state.renewal);
        let is_doubted = |seat: usize| {
            self.peers[seat].doubts && !renewal.starts.contains(&self.start.runs[seat].random)
        };
        let needs_run =
            renewal.run == 0 || self.start.doubts(renewal) || self.start.others().any(is_doubted);
        let is_leader = raft.state == StateRole::Leader;
        self.lead.take_if(|it| !is_leader || it.term != raft.term || needs_run);
        // Raft takes no proposal while it hands over.
        if !is_leader || raft.lead_transferee.is_some() {
            return;
        }
        // Its first entry is applied last, so the log then has all that any leader has committed.
        if self.lead.is_none() && self.replica.state.end == self.end_of_log() {
            if needs_run {
                let run = self.start.run.random.wrapping_add(self.replica.state.end.index).max(1);
                let renewal =
                    Renewal { run, starts: self.start.runs.iter().map(|it| it.random).collect() };
                return self.propose(Command { renewal: Some(renewal), ..Command::default() });
            }
            let log = self.log().filter(|it| it.has_written_bodies());
            self.lead = log.map(|log| Lead::new(log, &self.replica.state, self.wanted(), now.mono));
        }
        while let Some(command) = self.lead.as_mut().and_then(|it| it.next(now)) {
            self.propose(command);
        }
    }

    fn propose(&mut self, command: Command) {
        self.node
            .propose(Vec::new(), command.encode_to_vec())
            .expect("a leader that does not hand over takes any");
    }

    fn take_ready(&mut self) -> Result<(), LogError> {
        let mut ready = self.node.ready();
        if !ready.snapshot().is_empty() {
            self.replica.jump_to(State::of_snapshot(ready.snapshot()));
            *self.node.mut_store() = Entries::after(self.replica.state.clone());
            // Raft would look for the entries since the last that it has given out.
            self.node.raft.raft_log.applied = self.replica.state.end.index;
            self.outgoing.change(Unsaved::All);
        }
        if let Some(first) = ready.entries().first() {
            self.outgoing.change(Unsaved::Entries(first.index));
            self.node.mut_store().append(ready.take_entries());
        }
        if self.node.raft.term > self.term {
            self.term = self.node.raft.term;
            self.outgoing.change(Unsaved::Head);
        }
        let (committed, at_once, later) = (
            ready.take_committed_entries(),
            ready.take_messages(),
            ready.take_persisted_messages(),
        );
        self.outgoing.hold_ready(ready.number());
        self.node.advance_append_async(ready);
        for entry in &committed {
            self.replica.apply(entry, self.lead.is_some())?;
            self.node.advance_apply_to(entry.index);
        }
        // A leader's entries travel while it saves them.
        for message in at_once {
            let packet = self.packet_for(&message);
            self.actions.extend(packet.map(|(to, packet)| Action::Send(to, packet)));
            // It is then sent again after each heartbeat, until the seat has filled itself.
            if message.msg_type == Kind::MsgSnapshot {
                self.node.report_snapshot(message.to, SnapshotStatus::Failure);
            }
        }
        for message in later {
            self.packet_for(&message)
                .into_iter()
                .for_each(|(to, packet)| self.outgoing.hold(to, packet));
        }
        Ok(())
    }

    fn saved(&self, unsaved: Unsaved) -> Saved {
        let entries = self.node.store();
        let first = match unsaved {
            Unsaved::All => entries.checkpoint.end.index + 1,
            Unsaved::Entries(first) => first,
            Unsaved::Head => u64::MAX,
        };
        let (runs, is_filled) = (self.start.runs.to_vec(), !self.start.is_filling);
        Saved {
            head: Head { term: self.term, runs, is_filled, is_founding: self.is_founding },
            checkpoint: (unsaved == Unsaved::All).then(|| entries.checkpoint.clone()),
            entries: entries.from(first).map(Entry::of).collect(),
        }
    }

    fn say(&mut self, (to, run): (usize, Run), body: Body) {
        self.outgoing.hold(to, self.packet(Some(run), body));
    }

    fn packet_for(&self, message: &Message) -> Option<(usize, Packet)> {
        let (to, raft) =
            (message.to as usize - 1, wire::Raft::of(message).filter(|_| self.allows(message))?);
        Some((to, self.packet(Some(self.start.runs[to]), Body::Raft(raft))))
    }

    fn packet(&self, to: Option<Run>, body: Body) -> Packet {
        Packet {
            group: self.group.map(|it| Bytes::copy_from_slice(&it.0)).unwrap_or_default(),
            seat: self.start.seat as u32,
            run: self.start.run,
            to,
            doubts: self.start.doubts(&self.replica.state.renewal),
            is_fit: self.is_fit(),
            body: Some(body),
        }
    }
}

/// One that has voted for itself in `term`, since an earlier run may have voted in that.
fn node(seat: usize, mut entries: Entries, term: u64) -> RawNode<Entries> {
    entries.initial = (term, id(seat));
    let config = Config {
        id: id(seat),
        election_tick: ELECTION,
        heartbeat_tick: HEARTBEAT,
        applied: entries.checkpoint.end.index,
        max_size_per_msg: 1 << 20,
        check_quorum: true,
        pre_vote: true,
        ..Config::default()
    };
    RawNode::new(&config, entries, &slog::Logger::root(slog::Discard, slog::o!()))
        .expect("these settings are valid")
}

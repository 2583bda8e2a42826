//! When a seat stands, leads, and hands the lead over.

use prost::Message as _;
use raft::StateRole;
use tessa_clock::{Mono, Now};

use super::{ELECTION, HEARTBEAT, Seat};
use crate::group::TICK;
use crate::group::lead::Lead;
use crate::group::state::{Command, Renewal};
use crate::group::wire::id;
use crate::log::Log;

impl Seat {
    /// An unwilling seat hands the lead to one that is fit, as does one whose log takes no new keys.
    pub fn set_willing(&mut self, is_willing: bool) {
        self.is_willing = is_willing;
    }

    /// Hands the lead to that seat, if this one has it and that is fit.
    pub fn hand_to(&mut self, seat: usize) {
        self.heir = Some(seat);
    }

    /// For a leader, whether a seat has left its heartbeats unanswered for as long as would depose a leader.
    pub fn misses(&self, seat: usize) -> bool {
        seat != self.start.seat && self.peers[seat].silence > ELECTION + HEARTBEAT
    }

    pub(super) fn is_stranded(&self) -> bool {
        self.is_stalled || self.unheard > self.election_timeout() + 2 * HEARTBEAT
    }

    /// Whether a poll would propose what its lead has put. That could not be saved before the save that is under way
    /// has ended, so it waits for that, and goes into one entry.
    pub fn may_propose(&self) -> bool {
        !self.outgoing.is_saving()
    }

    fn election_timeout(&self) -> usize {
        ELECTION + HEARTBEAT * (1 + self.start.seat)
    }

    pub(super) fn tick(&mut self, now: Mono) {
        let heir = self.heir.take();
        if !self.is_running() {
            return;
        }
        self.lacking.extend(self.lead.iter().flat_map(|it| it.log.take_damaged_files()));
        let (is_fit, raft) = (self.is_fit(), &mut self.node.raft);
        // A stall and a hand-over wait for no other seat, so only Raft's times are stretched.
        self.unticked += TICK;
        let left = self.unticked.checked_sub(self.gauge.pace().stretch(TICK));
        self.unticked = left.map_or(self.unticked, |it| it.min(TICK));
        let ticks = usize::from(left.is_some());
        self.peers.iter_mut().for_each(|it| {
            it.silence = if raft.state == StateRole::Leader { it.silence + ticks } else { 0 }
        });
        self.unheard += ticks;
        self.is_stalled = self.outgoing.is_stalled(now);
        let is_successor = |&seat: &usize| {
            let progress = raft.prs().get(id(seat)).filter(|it| it.recent_active);
            self.peers[seat].is_fit
                && progress.is_some_and(|it| it.matched >= raft.raft_log.committed)
        };
        let may_stay = is_fit && !self.is_stalled;
        let mut wanted = heir.into_iter().chain(self.start.others().filter(|_| !may_stay));
        let is_leader = raft.state == StateRole::Leader;
        match wanted.find(is_successor).filter(|_| is_leader && raft.lead_transferee.is_none()) {
            Some(seat) => self.node.transfer_leader(id(seat)),
            // A leader applies only what its own disk has, and its heartbeats would keep the others from standing.
            None if is_leader && self.is_stalled => {
                raft.become_follower(raft.term, raft::INVALID_ID)
            }
            None => {}
        }
        if self.is_stalled || ticks == 0 {
            return;
        }
        let timeout = self.election_timeout();
        self.node.raft.set_randomized_election_timeout(timeout);
        self.node.tick();
    }

    pub(super) fn is_fit(&self) -> bool {
        self.is_willing
            && self.current_from.is_some()
            && self.log().is_some_and(Log::is_sound)
            && !self.lacks_bodies()
    }

    pub(super) fn lacks_bodies(&self) -> bool {
        self.lacking.iter().any(|file| self.replica.state.files.contains_key(file))
    }

    /// Begins and ends the lead, and proposes what it has put.
    pub(super) fn mind_lead(&mut self, now: Now) {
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
            let (state, pace) = (&self.replica.state, self.gauge.pace());
            self.lead = log.map(|log| Lead::new(log, state, self.wanted(), pace, now.mono));
        }
        while self.may_propose()
            && let Some(command) = self.lead.as_mut().and_then(|it| it.next(now))
        {
            self.propose(command);
        }
    }

    fn propose(&mut self, command: Command) {
        self.node
            .propose(Vec::new(), command.encode_to_vec())
            .expect("a leader that does not hand over takes any");
    }
}

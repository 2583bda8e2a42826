//! What a seat lets into Raft, and what it does with all that comes out.

use raft::eraftpb::{Message, MessageType as Kind};
use raft::{Config, RawNode, SnapshotStatus, StateRole};
use tessa_clock::Mono;

use super::{Action, ELECTION, HEARTBEAT, Seat};
use crate::group::entries::Entries;
use crate::group::fill::Step;
use crate::group::outgoing::Unsaved;
use crate::group::state::State;
use crate::group::store::{Head, Saved};
use crate::group::wire::{Body, End, Entry, id};
use crate::log::LogError;

impl Seat {
    pub(super) fn step(&mut self, from: usize, message: Message) {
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
            let target = State::of_snapshot(message.get_snapshot());
            self.fills.begin((from, self.start.runs[from]), target, Some(message), &self.replica);
        }
    }

    /// For what it gets, and for what it sends.
    pub(super) fn allows(&self, message: &Message) -> bool {
        !matches!(message.msg_type, Kind::MsgRequestVote | Kind::MsgRequestPreVote)
            || self.start.may_stand(End { term: message.log_term, index: message.index })
    }

    /// The latest state that it knows to be committed.
    pub(super) fn committed(&self) -> &State {
        std::cmp::max_by_key(&self.found, &self.replica.state, |it| it.end.index)
    }

    pub(super) fn end_of_log(&self) -> End {
        let log = &self.node.raft.raft_log;
        End { term: log.last_term(), index: log.last_index() }
    }

    pub(super) fn advance_fill(&mut self, now: Mono) -> Result<(), LogError> {
        let raft = &self.node.raft;
        let is_leader = raft.state == StateRole::Leader;
        self.fills.give_up_to(if is_leader { u64::MAX } else { raft.raft_log.committed });
        match self.fills.step(&self.replica, now)? {
            Step::Wait => {}
            Step::Ask(source, fetch) => self.say(source, Body::Fetch(fetch)),
            Step::Done(_, Some(snapshot)) => _ = self.node.step(*snapshot),
            Step::Done(foundation, None) => {
                self.node = node(self.start.seat, Entries::after(foundation.clone()), self.term);
                self.replica.jump_to(foundation);
                self.start.is_filling = false;
                self.outgoing.change(Unsaved::All);
            }
        }
        Ok(())
    }

    pub(super) fn take_ready(&mut self) -> Result<(), LogError> {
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

    pub(super) fn saved(&self, unsaved: Unsaved) -> Saved {
        let entries = self.node.store();
        let first = match unsaved {
            Unsaved::All => entries.checkpoint.end.index + 1,
            Unsaved::Entries(first) => first,
            Unsaved::Head => u64::MAX,
        };
        let (runs, is_filled) = (self.start.runs.to_vec(), !self.start.is_filling);
        Saved {
            head: Head {
                term: self.term,
                runs,
                is_filled,
                is_founding: self.is_founding,
                applied: self.committed().end.index,
            },
            checkpoint: (unsaved == Unsaved::All).then(|| entries.checkpoint.clone()),
            entries: entries.from(first).map(Entry::of).collect(),
        }
    }
}

/// One that has voted for itself in `term`, since an earlier run may have voted in that.
pub(super) fn node(seat: usize, mut entries: Entries, term: u64) -> RawNode<Entries> {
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

//! What a seat hears from the others and says to them, and how it joins them.

use bytes::Bytes;
use raft::eraftpb::Message;
use tessa_clock::Mono;

use super::consensus::node;
use super::{Action, Ended, Peer, Seat};
use crate::group::SEATS;
use crate::group::lineage::Lineage;
use crate::group::outgoing::Unsaved;
use crate::group::wire::{self, Body, End, Packet, Report, Run, id};

impl Seat {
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
        if let Some(lineage) = &packet.lineage {
            let fits = group.is_none_or(|_| group == self.group) && lineage.fits(&self.lineage());
            self.foreign[from] = (!fits).then_some(packet.run);
        }
        let is_foreign =
            group.is_some() && group != self.group || self.foreign[from] == Some(packet.run);
        let Some(body) = packet.body.filter(|_| !is_foreign) else { return };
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
        // A seat whose disk hangs still sends these.
        if !matches!(body, Body::Ping(_) | Body::Echo(_)) {
            self.unheard = 0;
            self.peers[from] = Peer { doubts: packet.doubts, is_fit: packet.is_fit, silence: 0 };
        }
        match body {
            Body::Hello(()) => {}
            Body::Ping(stamp) => self.say_at_once(from, Body::Echo(self.gauge.echo(stamp))),
            Body::Echo(echo) => self.gauge.hear(from, echo),
            Body::Report(report) => self.take_report(from, report),
            Body::Raft(raft) => {
                raft.message(from, self.start.seat).into_iter().for_each(|it| self.step(from, it))
            }
            Body::Fetch(fetch) => {
                let job = self.fills.serve((from, packet.run), fetch, &self.replica);
                self.actions.extend(job.map(Action::Work));
            }
            Body::Chunk(_) if self.lead.is_some() => {}
            Body::Chunk(chunk) => {
                self.lacking.extend(chunk.short_file());
                match self.fills.take(from, chunk, &mut self.replica) {
                    Ok(job) => self.actions.extend(job.map(Action::Work)),
                    Err(error) => self.end(error.into()),
                }
            }
        }
    }

    fn learn(&mut self, seat: usize, run: Run) {
        if !self.start.learn(seat, run) {
            return;
        }
        self.outgoing.change(Unsaved::Head);
        self.hello_at = Mono::default();
        self.peers[seat] = Peer::default();
        self.fills.lose_source(seat);
        let next = self.node.raft.raft_log.last_index() + 1;
        if self.start.is_outrun() {
            self.end(Ended::Outrun);
        } else if let Some(progress) = self.node.raft.mut_prs().get_mut(id(seat)) {
            // What an earlier run has acknowledged no longer counts.
            progress.become_probe();
            (progress.matched, progress.next_idx) = (0, next);
        }
    }

    fn lineage(&self) -> Lineage {
        Lineage::of(self.committed(), self.node.store())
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
            self.fills.begin((from, self.start.runs[from]), foundation, None, &self.replica);
        }
        if self.is_founding && self.start.are_others_filled() {
            self.is_founding = false;
            self.outgoing.change(Unsaved::Head);
        }
        if !self.is_founding && self.start.awaited().next().is_none() {
            self.fills.give_up_to(u64::MAX);
            self.node = node(self.start.seat, std::mem::take(self.node.mut_store()), self.term);
            self.start.has_joined = true;
        }
    }

    pub(super) fn say(&mut self, (to, run): (usize, Run), body: Body) {
        self.outgoing.hold(to, self.packet(Some(run), body));
    }

    /// For what rests on nothing but its run, which is saved once it has joined.
    pub(super) fn say_at_once(&mut self, to: usize, body: Body) {
        if self.start.has_joined {
            self.actions.push(Action::Send(to, self.packet(Some(self.start.runs[to]), body)));
        }
    }

    pub(super) fn packet_for(&self, message: &Message) -> Option<(usize, Packet)> {
        let (to, raft) =
            (message.to as usize - 1, wire::Raft::of(message).filter(|_| self.allows(message))?);
        Some((to, self.packet(Some(self.start.runs[to]), Body::Raft(raft))))
    }

    pub(super) fn packet(&self, to: Option<Run>, body: Body) -> Packet {
        Packet {
            group: self.group.map(|it| Bytes::copy_from_slice(&it.0)).unwrap_or_default(),
            seat: self.start.seat as u32,
            run: self.start.run,
            to,
            doubts: self.start.doubts(&self.replica.state.renewal),
            is_fit: self.is_fit(),
            lineage: matches!(body, Body::Hello(()) | Body::Report(_)).then(|| self.lineage()),
            body: Some(body),
        }
    }
}

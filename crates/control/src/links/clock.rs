//! The clock guard: a replica whose wall clock is further than [`tessa_clock::MAX_SKEW`] from its peers' and
//! neighbours' neither serves nor deletes.

use std::collections::BTreeMap;
use std::time::Duration;

use tessa_clock::{Mono, Now, RemoteClock, Wall};
use tessa_proto::tessa::links::{Clock, ClockAnswer, ClockQuestion, links_message::Kind};
use tessa_rpc::Peer;
use tessa_wire::{IfId, IsdAs};

use super::{send, siblings};
use crate::context::{Cx, Sender};

/// Longer than the gap between rounds.
const RECENT: Duration = Duration::from_secs(30);
const FIRST_READ_WITHIN: Duration = Duration::from_secs(10);
const FORGET_AFTER: Duration = Duration::from_secs(100);
/// A clock that moves this much between two readings has been set.
const JUMP: Duration = Duration::from_millis(500);
/// A neighbour that leaves a question unanswered for so long is silent, though its connection lasts.
const SILENT_AFTER: Duration = Duration::from_secs(5);
/// Gathers several neighbours' news before the siblings are told.
const TELL_AFTER: Duration = Duration::from_millis(100);
/// So many neighbours that agree outvote all else.
const SETTLED_BY: usize = 2;

pub(super) struct ClockGuard {
    readings: BTreeMap<Witness, Reading>,
    /// Since when each neighbour that we call has left a round's question unanswered.
    unanswered: BTreeMap<IfId, Mono>,
    /// Our own clocks, when they were last judged.
    ours: Now,
    started: Mono,
    ask_at: Mono,
    tell_at: Mono,
    judge_again: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Witness {
    Sibling(u8),
    Neighbour(IsdAs),
}

#[derive(Clone, Copy)]
struct Reading {
    clock: RemoteClock,
    taken_at: Mono,
    first_hand: bool,
}

impl ClockGuard {
    pub fn new(now: Now) -> ClockGuard {
        ClockGuard {
            readings: BTreeMap::new(),
            unanswered: BTreeMap::new(),
            ours: now,
            started: now.mono,
            ask_at: now.mono,
            tell_at: Mono::NEVER,
            judge_again: true,
        }
    }

    /// How many milliseconds that clock is ahead of ours, at least.
    pub fn lead_ms(&self, witness: Witness) -> Option<i64> {
        self.readings
            .get(&witness)
            .map(|reading| (reading.clock.lead_ns(self.ours) / 1_000_000) as i64)
    }

    pub fn is_silent(&self, interface: IfId, now: Mono) -> bool {
        self.unanswered.get(&interface).is_some_and(|&since| now - since > SILENT_AFTER)
    }

    /// Whether no neighbour's clock has been read of late, though there has been time to.
    pub fn has_no_neighbour(&self, now: Mono) -> bool {
        let is_neighbour = |witness: &Witness| matches!(witness, Witness::Neighbour(_));
        now >= self.started + FIRST_READ_WITHIN && !self.readings.keys().any(is_neighbour)
    }

    pub fn on_connected(&mut self, cx: &mut Cx, sender: Sender) {
        if matches!(sender.peer, Peer::Sibling(_)) || self.is_witness(sender, cx.now.mono) {
            ask(cx, sender.peer, false);
        }
    }

    /// Whether a neighbour's clock is read on this connection. A caller's serves where we have no
    /// other: routers refuse our own calls if our clock is far enough out.
    fn is_witness(&self, sender: Sender, now: Mono) -> bool {
        let reading = self.readings.get(&Witness::Neighbour(sender.isd_as));
        let is_known =
            reading.is_some_and(|it| now < it.taken_at + RECENT && it.clock.agrees(self.ours));
        matches!(sender.peer, Peer::Neighbour(_)) || sender.interface.is_some() && !is_known
    }

    pub fn on_question(&mut self, cx: &mut Cx, from: Sender, question: ClockQuestion) {
        let mut answer =
            ClockAnswer { token: question.token, wall: cx.now.wall.0, ..ClockAnswer::default() };
        let mut way_back = Some(from.peer);
        if let Peer::Sibling(_) = from.peer {
            // One from before a stop lags by its length, and the sibling would doubt its own clock.
            let holds = |it: &Reading| it.first_hand && cx.stops.since(it.taken_at) <= JUMP;
            for (&witness, reading) in self.readings.iter().filter(|(_, it)| holds(it)) {
                if let Witness::Neighbour(IsdAs(isd_as)) = witness {
                    let [Wall(earliest), Wall(latest)] = reading.clock.shows(cx.now.mono);
                    answer.neighbours.push(Clock { isd_as, earliest, latest });
                }
            }
        } else {
            let ours = from.interface.map(Peer::Neighbour);
            way_back = ours.map(|ours| if cx.is_connected(ours) { ours } else { from.peer });
        }
        send(cx, from.peer, Kind::ClockAnswer(answer));
        if let Some(peer) = way_back.filter(|_| question.ask_back) {
            ask(cx, peer, false);
        }
    }

    pub fn on_answer(&mut self, cx: &Cx, from: Sender, answer: ClockAnswer) {
        let (now, asked_at) = (cx.now.mono, Mono(answer.token));
        let reading = |earliest, latest, first_hand| Reading {
            clock: RemoteClock::new(Wall(earliest)..=Wall(latest), asked_at..=now),
            taken_at: now,
            first_hand,
        };
        let theirs = reading(answer.wall, answer.wall, true);
        match (from.peer, from.interface) {
            (Peer::Sibling(sibling), _) => {
                self.readings.insert(Witness::Sibling(sibling), theirs);
                for clock in &answer.neighbours {
                    let witness = Witness::Neighbour(IsdAs(clock.isd_as));
                    let own_is_recent = |own: &Reading| {
                        own.first_hand && now < own.taken_at + RECENT && cx.watches_links
                    };
                    if !self.readings.get(&witness).is_some_and(own_is_recent) {
                        self.readings.insert(witness, reading(clock.earliest, clock.latest, false));
                    }
                }
            }
            (_, Some(interface)) => {
                self.unanswered.remove(&interface);
                let earlier = self.readings.insert(Witness::Neighbour(from.isd_as), theirs);
                let has_moved = earlier.is_some_and(|earlier| {
                    let [wall, _] = earlier.clock.shows(now);
                    theirs.clock.lead_ns(Now { mono: now, wall }).unsigned_abs() > JUMP.as_nanos()
                });
                if has_moved || earlier.is_none() && self.is_in_doubt(cx) {
                    self.tell_at = self.tell_at.min(now + TELL_AFTER);
                }
            }
            _ => return,
        }
        self.judge_again = true;
    }

    /// Whether one more neighbour's clock could change what a sibling makes of its own. If not, the
    /// sibling hears of it in the next round.
    fn is_in_doubt(&self, cx: &Cx) -> bool {
        let first_hand = (self.readings.iter())
            .filter(|(witness, it)| matches!(witness, Witness::Neighbour(_)) && it.first_hand);
        first_hand.count() <= SETTLED_BY
            || self.readings.values().any(|it| !it.clock.agrees(cx.now))
    }

    pub fn poll(&mut self, cx: &mut Cx) -> Mono {
        let now = cx.now.mono;
        let jumped = cx.now.set_since(self.ours).iter().any(|&step| step > JUMP);
        if jumped {
            self.ask_all(cx, true);
        }
        if now >= self.tell_at {
            self.tell_at = Mono::NEVER;
            siblings(cx).for_each(|sibling| ask(cx, sibling, true));
        }
        if std::mem::take(&mut self.judge_again) {
            let is_off = self.is_off();
            cx.links.clock_was_off |= is_off || jumped;
            if is_off != std::mem::replace(&mut cx.links.clock_is_off, is_off) {
                tracing::warn!(is_off, "the clock's agreement with our peers' has changed");
                // What we offered them was judged by the wrong time. They come again, or to a sibling.
                let callers = cx
                    .connected()
                    .map(|sender| sender.peer)
                    .filter(|peer| matches!(peer, Peer::Caller(_)));
                callers.collect::<Vec<_>>().into_iter().for_each(|caller| cx.hang_up(caller));
            }
            let is_confirmed = !is_off && self.has_witnesses(cx);
            cx.store.set_clock_confirmed(is_confirmed);
            cx.trust.keep_ended(!is_confirmed, cx.now.wall);
        }
        self.tell_at
    }

    /// Reads all clocks if a round is due, and returns when the next is. [`ClockGuard::poll`] comes before and after.
    pub fn poll_round(&mut self, cx: &mut Cx) -> Mono {
        if cx.now.mono >= self.ask_at {
            self.ask_all(cx, false);
        }
        self.ask_at
    }

    fn ask_all(&mut self, cx: &mut Cx, ask_back: bool) {
        let now = cx.now.mono;
        (self.ours, self.ask_at, self.judge_again) = (cx.now, cx.next_round(), true);
        self.readings.retain(|_, reading| now < reading.taken_at + FORGET_AFTER);
        let neighbours = cx.connected().filter(|&sender| self.is_witness(sender, now));
        let peers: Vec<_> = neighbours.map(|it| it.peer).chain(siblings(cx)).collect();
        for peer in peers {
            if let Peer::Neighbour(interface) = peer {
                self.unanswered.entry(interface).or_insert(now);
            }
            ask(cx, peer, ask_back);
        }
    }

    /// Whether enough others agree for anything to be deleted by our clock. Siblings may share a wrong
    /// time source, so their word does only in a member that has no neighbour.
    fn has_witnesses(&self, cx: &Cx) -> bool {
        match cx.member.topology.interfaces().next() {
            Some(_) => self.margin(true) > 0,
            None => siblings(cx).next().is_none() || !self.readings.is_empty(),
        }
    }

    /// How many more of the neighbours, or of the siblings, agree with us than do not.
    fn margin(&self, of_neighbours: bool) -> i32 {
        let votes = self
            .readings
            .iter()
            .filter(|(witness, _)| matches!(witness, Witness::Neighbour(_)) == of_neighbours);
        votes.map(|(_, reading)| if reading.clock.agrees(self.ours) { 1 } else { -1 }).sum()
    }

    /// Neighbours decide if they can, since siblings may share a wrong time source. We count as
    /// one voice for ourselves, but need at least one other once anybody dissents.
    fn is_off(&self) -> bool {
        if !self.readings.values().any(|reading| reading.clock.agrees(self.ours)) {
            return !self.readings.is_empty();
        }
        match self.margin(true) {
            ..=-2 => true,
            1.. => false,
            neighbours => 1 + neighbours + self.margin(false) < 0,
        }
    }
}

pub(super) fn ask(cx: &mut Cx, peer: Peer, ask_back: bool) {
    send(cx, peer, Kind::ClockQuestion(ClockQuestion { token: cx.now.mono.0, ask_back }));
}

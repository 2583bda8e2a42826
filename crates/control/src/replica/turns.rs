//! The replica's two kinds of turn.
//!
//! [`Replica::poll_links`] keeps link states, reports and heartbeats going, and ends the comparisons that
//! find no difference. It is short, and may rank with the routers. [`Replica::poll`] does all the rest too, and yields to payments.

use std::time::Duration;

use bytes::Bytes;
use tessa_clock::{Mono, Now};
use tessa_path::set::Waits;
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::links::{LinksMessage, links_message::Kind};
use tessa_rpc::Peer;

use super::Replica;
use crate::context::{Action, Module};

/// How often connections are checked for expired keys and for disuse.
const SWEEP_GAP: Duration = Duration::from_secs(5);
/// A sweep waits this long for a wake-up that happens anyway.
const SWEEP_SLACK: Duration = Duration::from_secs(1);
/// A gateway's mark waits this long for one, unless it is asked for.
const TOLD_SLACK: Duration = Duration::from_millis(100);

pub(super) struct Turns {
    /// When each kind was last asked for.
    links_due: Mono,
    work_due: Mono,
    /// Whether any has come since the last turn.
    pub has_link_news: bool,
    /// Since when a full one has been waited for.
    called_at: Mono,
    /// What the last full one knew of the clock. No event tells of a change.
    clock: [bool; 2],
    next_sweep: Mono,
}

impl Turns {
    pub fn new(now: Mono) -> Turns {
        Turns {
            links_due: Mono::NEVER,
            work_due: Mono::NEVER,
            has_link_news: true,
            called_at: Mono::NEVER,
            clock: [false; 2],
            next_sweep: now + SWEEP_GAP,
        }
    }

    /// Something has happened that a full turn must follow up.
    pub fn stir(&mut self, now: Mono) {
        self.called_at = self.called_at.min(now);
    }
}

impl Replica {
    /// Whether a short turn may take this message in.
    pub fn is_for_short_turn(&self, from: Peer, body: &Body) -> bool {
        match (from, body) {
            (Peer::Host(_), _) => false,
            (Peer::Sibling(sibling), Body::Store(message)) => {
                tessa_store::has_only_link_states(message)
                    || self.cx.store.is_brief(sibling, message)
            }
            (_, Body::Trust(message)) => self.modules.trust.knows(&self.cx, from, message),
            // It may bring a thousand chains.
            (_, Body::Links(LinksMessage { kind: Some(Kind::Answer(it)) })) => it.missed.is_empty(),
            (_, body) => matches!(body, Body::Links(_) | Body::Heartbeat(_)),
        }
    }

    /// How late the thread that owns the sockets has lately been run. "Busy" is said that much sooner.
    ///
    /// Only that thread's stalls make a replica give way. A worker is late for its load, which would follow to a sibling.
    pub fn on_stalls(&mut self, (stalls, latest): (Waits, Duration), now: Mono) {
        self.cx.stalls = stalls;
        self.modules.links.on_late(latest, now);
    }

    /// The driver has input for a full turn, and has asked for a processor to make it.
    pub fn on_worker_called(&mut self, now: Mono) {
        self.turns.stir(now);
    }

    /// A gateway has told of a commit. It may do so thousands of times a second, so many share a full turn.
    pub(crate) fn on_told(&mut self, host: Peer, mark: Bytes, now: Mono) {
        self.modules.marks.on_told(host, mark);
        self.turns.stir(now + TOLD_SLACK);
    }

    /// When [`Replica::poll`] is due.
    pub fn work_due(&self) -> Mono {
        self.turns.work_due.min(self.turns.called_at)
    }

    /// Does what is due about links and the speaker, and returns when to be called again at the latest.
    pub fn poll_links(&mut self, now: Now) -> Mono {
        let turns = &mut self.turns;
        let due = turns.links_due.min(turns.work_due);
        // Most wake-ups are for the transport or the worker.
        if !std::mem::take(&mut turns.has_link_news) && now.mono < due.min(turns.next_sweep) {
            return turns.links_due;
        }
        if turns.work_due.min(turns.next_sweep) <= now.mono {
            // From here on it is the full turn that is late, so no wait counts twice.
            turns.work_due = Mono::NEVER;
            turns.stir(now.mono);
        }
        self.begin_turn(due, now);
        loop {
            self.choose_speaker();
            self.pass_on_link_news();
            let due = self.speaker.deadline(now.mono).min(self.modules.links.poll(&mut self.cx));
            self.cx.store.push();
            if !self.pass_on_link_news() {
                if self.modules.lookup.can_go_on(&self.cx) || self.turns.clock != self.clock() {
                    self.turns.stir(now.mono);
                }
                self.turns.links_due = due.max(now.mono);
                return due;
            }
        }
    }

    /// Does all that is due, and returns when a turn of either kind is due next.
    pub fn poll(&mut self, now: Now) -> Mono {
        self.begin_turn(self.turns.links_due.min(self.work_due()), now);
        if self.turns.next_sweep <= now.mono {
            self.sweep();
        }
        loop {
            self.find_footing();
            self.can_sign = crate::beacon::can_sign(&self.cx);
            self.choose_speaker();
            self.settle();
            let (cx, modules) = (&mut self.cx, &mut self.modules);
            let mut work_due = (self.turns.next_sweep + SWEEP_SLACK)
                .min(self.survivor.deadline(cx))
                .min(self.neighbours.poll(cx))
                // Trust is first, so that keys travel ahead of what they sign.
                .min(modules.trust.poll(cx))
                .min(modules.links.poll_round(cx));
            let links_due = self.speaker.deadline(now.mono).min(modules.links.poll(cx));
            work_due = work_due
                .min(modules.beaconing.poll(cx))
                .min(modules.registration.poll(cx))
                .min(modules.lookup.poll(cx))
                .min(modules.map.poll(cx))
                .min(modules.marks.poll(cx));
            let (store, mut checks) = cx.store_and_checks();
            work_due = work_due.min(store.poll(&mut checks, now));
            if !self.settle() && !self.cx.links.is_wanted() {
                self.turns = Turns {
                    links_due: links_due.max(now.mono),
                    work_due: work_due.max(now.mono),
                    called_at: Mono::NEVER,
                    clock: self.clock(),
                    ..self.turns
                };
                return links_due.min(work_due);
            }
        }
    }

    /// Passes on the events that news of links has raised, and returns whether there were any. They
    /// call for a full turn.
    pub(super) fn pass_on_link_news(&mut self) -> bool {
        let eventful = self.pass_on_events();
        if eventful {
            self.turns.stir(self.cx.now.mono);
        }
        eventful
    }

    fn clock(&self) -> [bool; 2] {
        [self.cx.links.clock_is_off, self.cx.links.clock_was_off]
    }

    fn begin_turn(&mut self, due: Mono, now: Now) {
        self.set_time(now);
        self.cx.work.on_late(now.mono - due, now.mono);
        if self.cx.work.is_starved(now.mono) {
            self.speaker.on_starved(now.mono);
        }
        self.modules.links.check_clock(&mut self.cx);
    }

    fn sweep(&mut self) {
        self.turns.next_sweep = self.cx.now.mono + SWEEP_GAP;
        self.judge_sessions();
        for member in self.cx.sessions.take_unwanted(self.cx.now.mono) {
            self.cx.act(Action::Release(Peer::Member(member)));
        }
    }
}

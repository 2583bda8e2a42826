//! Revocation that fails closed.
//!
//! ```text
//! routers --status--> speaker --signed link state--> two cores --> all cores       (own, flood)
//!                        |                                           \--> their members (followers)
//!                        \--"number n is current"--> two cores <--> cores <--> servers (reports, gather)
//! ```
//!
//! Every replica passes link states to its siblings and hosts. Spreading them makes a revocation
//! quick. The reports make it certain: a server that may have missed one finds the reports too old,
//! and stops serving the link.

mod apart;
mod clock;
mod damping;
mod exchange;
mod fed;
mod flood;
mod followers;
mod gather;
mod limp;
mod own;
mod probes;
mod referrals;
mod reports;
mod round;
mod routers;
mod siblings;
mod sides;
mod standing;
mod status;

use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_ops::Snapshot;
use tessa_proto::tessa::Heartbeat;
use tessa_proto::tessa::links::{LinksMessage, links_message::Kind};
use tessa_rpc::Peer;
use tessa_store::Event::{Changed, Removed};
use tessa_store::{Record, Shelf};
use tessa_wire::{IfId, Isd};

use self::apart::Apart;
use self::clock::ClockGuard;
pub(crate) use self::damping::is_needed;
use self::flood::Flood;
use self::followers::Followers;
use self::gather::Gather;
use self::limp::Limp;
use self::own::OwnLinks;
pub(crate) use self::own::REMOVED_FOR;
use self::referrals::Referrals;
use self::reports::Reports;
use crate::context::rounds::{SPEAKER_GAP, domain_time};
use crate::context::{Cx, Event, Module, Sender};
use crate::link_questions::send;

pub(crate) struct Links {
    own: OwnLinks,
    limp: Limp,
    flood: Flood,
    followers: Followers,
    reports: Reports,
    apart: Apart,
    referrals: Referrals,
    gather: Gather,
    clock: ClockGuard,
}

impl Links {
    pub fn new(cx: &mut Cx) -> Links {
        Links {
            own: OwnLinks::new(cx),
            limp: Limp::new(cx.now.mono),
            flood: Flood::default(),
            followers: Followers::default(),
            reports: Reports::default(),
            apart: Apart::new(cx.now.mono),
            referrals: Referrals::new(cx),
            gather: Gather::default(),
            clock: ClockGuard::new(cx.now),
        }
    }

    /// A status datagram or an SCMP message has come from the router at this place in the topology's list.
    pub fn on_router(&mut self, cx: &mut Cx, router: usize, datagram: &[u8]) {
        if let Some(lost) = self.own.on_router(cx, router, datagram) {
            self.limp.on_answer(router, lost, cx.now.mono);
        }
    }

    /// The replica's turn has come so much later than it asked for.
    pub fn on_late(&mut self, late: Duration, now: Mono) {
        self.limp.on_late(late, now);
    }

    pub fn on_former_interface(&mut self, cx: &Cx, id: IfId) {
        self.own.on_former_interface(cx, id);
    }

    pub fn on_heartbeat(&mut self, cx: &Cx, sibling: u8, beat: Heartbeat) {
        self.referrals.on_heartbeat(sibling, cx.now.mono);
        self.limp.on_heartbeat(sibling, &beat);
        self.own.on_heartbeat(cx, sibling, beat);
    }

    /// Notices at once if the wall clock has jumped, before anything is dated by it.
    pub fn check_clock(&mut self, cx: &mut Cx) {
        self.clock.poll(cx);
    }

    /// This module's part of the [round](crate::context::rounds). It belongs to a full turn, as the others'
    /// parts do, or each neighbour would be woken twice.
    pub fn poll_round(&mut self, cx: &mut Cx) -> Mono {
        self.flood.poll_round(cx).min(self.clock.poll_round(cx))
    }

    pub fn on_message(&mut self, cx: &mut Cx, from: Sender, message: LinksMessage) {
        let Some(kind) = message.kind else { return };
        match (kind, from.peer) {
            (Kind::Subscribe(_), Peer::Host(_)) => self.flood.subscribe(cx, from.peer),
            (Kind::States(states), _) => self.flood.on_states(cx, from, states),
            (Kind::Digest(digest), _) => flood::on_digest(cx, from, digest),
            (Kind::ClockQuestion(question), Peer::Host(_)) if !cx.links.clock_is_off => {
                self.clock.on_question(cx, from, question)
            }
            (Kind::Subscribe(_), _) | (_, Peer::Host(_)) => {}
            (Kind::Have(have), _) => flood::on_have(cx, from, &have),
            (Kind::Want(want), _) => flood::on_want(cx, from, want),
            (Kind::Report(report), _) => {
                if cx.member.topology.core && from.isd_as.isd() == cx.me.isd() {
                    self.followers.on_report(cx, from.peer, &report);
                    reports::on_report(cx, from, report);
                }
            }
            (Kind::Token(token), _) => self.reports.on_token(cx, from, token),
            (Kind::Apart(apart), _) => self.reports.on_apart(cx, from, &apart),
            (Kind::Referral(referral), _) => referrals::on_referral(cx, from, referral),
            (Kind::Question(question), _) => self.gather.on_question(cx, from, question),
            (Kind::Answer(answer), _) => self.gather.on_answer(cx, from, &answer),
            (Kind::ClockQuestion(question), _) => self.clock.on_question(cx, from, question),
            (Kind::ClockAnswer(answer), _) => {
                if let Peer::Neighbour(interface) = from.peer {
                    self.own.on_probe_answer(cx, interface, Mono(answer.token));
                }
                self.clock.on_answer(cx, from, answer);
            }
        }
    }
}

impl Module for Links {
    fn on_event(&mut self, cx: &mut Cx, event: &Event) {
        if let Event::Store(Changed(Record::Segment(_, segment))) = event {
            self.own.on_segment(cx, segment);
        }
        if let Event::Store(
            Changed(Record::LinkState(_) | Record::Segment(Shelf::Core, _))
            | Removed(Record::Segment(Shelf::Core, _)),
        )
        | Event::TrustChanged
        | Event::Reloaded = event
        {
            self.apart.look_soon(cx);
        }
        match *event {
            Event::Connected(sender) => {
                if let (Peer::Caller(_), Some(interface)) = (sender.peer, sender.interface) {
                    self.own.on_called(cx, interface);
                    if cx.store.link_states().is_down(cx.me, interface) {
                        cx.links.called.insert(interface);
                        cx.raise(Event::HearingChanged);
                    }
                }
                self.clock.on_connected(cx, sender);
                self.reports.on_connected(sender.peer);
                self.apart.on_connected(cx, sender);
                flood::on_connected(cx, sender.peer);
            }
            Event::Gone(peer) => {
                if let Peer::Sibling(sibling) = peer {
                    self.limp.on_gone(sibling);
                }
                self.own.on_gone(cx, peer);
                self.flood.on_gone(peer);
                self.followers.on_gone(peer);
                self.reports.on_gone(peer);
                self.gather.on_gone(peer);
            }
            Event::Store(Changed(Record::LinkState(ref state))) => {
                cx.links.cores = None;
                cx.links.on_record(state.isd_as(), state.number());
                self.flood.on_changed(state.isd_as());
                self.followers.on_changed(state.isd_as());
                if state.isd_as() == cx.me {
                    self.reports.on_own_record(cx);
                }
                if state.isd_as() == cx.me || !cx.member.topology.core {
                    self.own.judge_again(cx);
                }
            }
            Event::Store(
                Changed(Record::Segment(Shelf::Up, _)) | Removed(Record::Segment(Shelf::Up, _)),
            ) => cx.links.cores = None,
            Event::TrustChanged => {
                self.flood.on_trust_changed(cx);
                self.own.judge_again(cx);
            }
            Event::SpeakerChanged => self.own.on_speaker_changed(cx),
            Event::Reloaded => self.own.on_reloaded(cx),
            Event::Stopped(length) => {
                cx.links.on_stopped(length);
                self.own.on_stopped(length);
                self.reports.on_stopped(length);
                self.gather.on_stopped(length);
            }
            _ => {}
        }
    }

    fn poll(&mut self, cx: &mut Cx) -> Mono {
        self.limp.poll(cx);
        let own = self.own.poll(cx).min(self.referrals.poll(cx));
        let flood = self.flood.poll(cx).min(self.followers.poll(cx)).min(self.apart.poll(cx));
        self.reports.hand_up(cx, &mut self.flood.handed_in);
        self.reports.poll(cx, self.own.confirmed());
        own.min(flood).min(self.gather.poll(cx, self.apart.lost())).min(self.clock.poll(cx))
    }

    fn report(&self, cx: &Cx, snapshot: &mut Snapshot) {
        status::store(cx, snapshot);
        status::peers(cx, &self.clock, snapshot);
        self.own.report(cx, snapshot);
        limp::report(cx, snapshot);
        self.flood.report(snapshot);
        self.gather.report(snapshot);
        snapshot.counter("tessa_links_unvouched_total", &[], cx.links.unknown_verdicts.get());
        snapshot.gauge(
            "tessa_fresh_members",
            &[],
            cx.links.fresh_members(cx.now.mono).count() as f64,
        );
    }
}

/// When it is next `phase` past the moment at which the members of this domain ask their routers.
fn next_beat(now: Now, isd: Isd, phase: Duration) -> Mono {
    domain_time(Now { wall: now.wall - phase, ..now }, isd).next_multiple(SPEAKER_GAP)
}

/// This member's other replicas.
fn siblings(cx: &Cx) -> impl Iterator<Item = Peer> + use<> {
    let me = cx.index;
    (0..cx.member.topology.replicas.len() as u8)
        .filter(move |&replica| replica != me)
        .map(Peer::Sibling)
}

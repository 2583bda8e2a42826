//! Gets trust news to and from a member none of whose cores has a running replica.
//!
//! Its hosts still pay on the paths that they hold, but its own segments lead only to those cores.
//! So a core [gives](give) each member a few segments beforehand, to other cores and members. While
//! none of its cores answers, the speaker dials along all of those, and the [flood](super::flood)
//! takes it from there. One that answers is not enough: it may be cut off itself, or relay nothing.

mod give;

use std::collections::BTreeSet;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_path::set::Need;
use tessa_path::{Path, Policy, Query, Segment, Verified, combine};
use tessa_proto::tessa::trust::Ways as Message;
use tessa_proto::tessa::trust::trust_message::Kind;
use tessa_rpc::Peer;
use tessa_store::{Record, Shelf};
use tessa_wire::IsdAs;

pub use self::give::give;
use super::{far, send};
use crate::context::{Cx, Sender};
use crate::links;

/// The most in one answer, and the most paths to one far end.
const MAX_WAYS: usize = 64;
const MAX_PATHS: usize = 4;
/// The pause between questions for ways doubles from the first to the second, as the network settles.
const ASK_GAPS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(600)];
/// A new speaker that finds ways in the store goes on from this pause, and so adds nothing to a restart.
const SETTLED: Duration = Duration::from_secs(120);
/// After this long without an answer other cores are dialled, and after twice as long members too.
const PATIENCE: Duration = Duration::from_secs(1);
/// On a starved machine the cores are most likely just slow, and new connections would add to that.
const STARVED_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Ways {
    ask_at: Mono,
    ask_gap: Duration,
    /// Since when no core has answered.
    lost_since: Option<Mono>,
    look_at: Mono,
    /// How many of them crossed a link that is down, at the last look.
    blocked: usize,
}

impl Ways {
    /// The speaker or its connections have changed.
    pub fn look_again(&mut self) {
        self.look_at = Mono(0);
    }

    /// Whether none of the member's cores answers.
    pub fn is_lost(&self) -> bool {
        self.lost_since.is_some()
    }

    /// One has expired or lost its trust.
    pub fn on_removed(&mut self, now: Mono) {
        // The core may be about to renew its own.
        (self.ask_at, self.ask_gap) = (self.ask_at.min(now + ASK_GAPS[0]), 4 * ASK_GAPS[0]);
        self.look_again();
    }

    /// One that has been cut is replaced while the core still runs.
    pub fn on_links_changed(&mut self, cx: &Cx) {
        let blocked = held(cx).filter(|way| cx.store.link_states().blocks(way)).count();
        if blocked > std::mem::replace(&mut self.blocked, blocked) {
            self.ask_at = self.ask_at.min(cx.now.mono + ASK_GAPS[0]);
            self.look_again();
        }
    }

    /// A core has answered.
    pub fn on_ways(&mut self, cx: &mut Cx, from: Sender, ways: &Message) {
        if !is_core(cx, from.isd_as) {
            return;
        }
        for way in ways.segments.iter().take(MAX_WAYS).filter_map(|it| Segment::decode(it).ok()) {
            let is_to_hub = way.first() == from.isd_as && !is_core(cx, way.last());
            if way.last() == cx.me || cx.member.topology.core && !is_to_hub {
                continue;
            }
            let is_new = held(cx).all(|old| old.bytes() != way.bytes());
            let renew_in = ((way.expiry() - cx.now.wall) / 4).max(ASK_GAPS[0]);
            if is_new {
                let Ok(way) = cx.verifier.verify(&cx.trust, way, cx.now.wall) else { continue };
                // One that is refused comes again with the next answer.
                cx.store.put(vec![Record::Segment(Shelf::Beacon, way)], cx.now).ok();
            }
            self.ask_at = self.ask_at.min(cx.now.mono + renew_in);
        }
        self.look_again();
    }

    pub fn poll(&mut self, cx: &mut Cx) -> Mono {
        let now = cx.now.mono;
        if now < self.look_at {
            return self.look_at;
        }
        let lost_since = self.lost_since.take().unwrap_or(now);
        self.look_at = if !cx.watches_links {
            Mono::NEVER
        } else if cx.member.topology.core {
            self.ask(cx, other_cores)
        } else if own_core(cx).is_some() {
            self.ask(cx, |cx| Vec::from_iter(own_core(cx)))
        } else {
            self.lost_since = Some(lost_since);
            dial(cx, now - lost_since).min(now + PATIENCE)
        };
        cx.links.has_lost_cores = self.lost_since.is_some_and(|since| now - since >= patience(cx));
        self.look_at
    }

    /// Returns when to ask next.
    fn ask(&mut self, cx: &mut Cx, cores: fn(&Cx) -> Vec<Peer>) -> Mono {
        let now = cx.now.mono;
        if self.ask_at == Mono(0) && held(cx).any(|way| way.servable(cx.now.wall + SETTLED)) {
            (self.ask_at, self.ask_gap) = (now + SETTLED / 2, SETTLED);
        }
        if self.ask_at <= now {
            if let Err(at) = cx.work.allows(Need::Refresh, now) {
                return at;
            }
            cores(cx).into_iter().for_each(|core| send(cx, core, Kind::WantWays(true)));
            self.ask_gap = (2 * self.ask_gap).clamp(ASK_GAPS[0], ASK_GAPS[1]);
            self.ask_at = now + self.ask_gap;
        }
        self.ask_at
    }
}

/// A core above this member that answers.
fn own_core(cx: &Cx) -> Option<Peer> {
    let mut above = cx.store.origins(Shelf::Up).filter(|&core| is_core(cx, core));
    above.find(|&core| answers(cx, core)).map(Peer::Member)
}

/// The connections on which a core asks for other cores' hubs.
fn other_cores(cx: &Cx) -> Vec<Peer> {
    let dialled = |core| {
        let mut peers = cx.connected().filter(|it| it.isd_as == core).map(|it| it.peer);
        peers.find(|peer| matches!(peer, Peer::Neighbour(_) | Peer::Member(_)))
    };
    far::choose(cx).into_iter().filter_map(dialled).collect()
}

fn patience(cx: &Cx) -> Duration {
    if cx.work.is_starved(cx.now.mono) { STARVED_PATIENCE } else { PATIENCE }
}

/// Returns when the budget allows those that it had to leave.
fn dial(cx: &mut Cx, waited: Duration) -> Mono {
    let patience = patience(cx);
    let ends = held(cx).map(|way| far_end(cx, way));
    let ends = ends.map(|end| (if is_core(cx, end) { patience } else { 2 * patience }, end));
    let dialled = cx.sessions.wanted();
    for (after, end) in BTreeSet::from_iter(ends) {
        if !dialled.contains(&end) {
            if waited < after || paths_to(cx, end).is_empty() {
                continue;
            }
            if let Err(at) = cx.work.allows(Need::NoSpare, cx.now.mono) {
                return at;
            }
        }
        // No core sends us link states either.
        if cx.dial(end) && answers(cx, end) {
            links::ask_for_news(cx, Peer::Member(end));
        }
    }
    Mono::NEVER
}

/// The best of the cores that the ways lead to: one that takes calls, and if possible the own domain's.
pub(crate) fn far_core(cx: &Cx) -> Option<IsdAs> {
    let ways = held(cx).filter(|way| is_core(cx, way.last()) && is_core(cx, way.first()));
    let open = ways.filter(|way| way.servable(cx.now.wall) && !cx.store.link_states().blocks(way));
    open.map(|way| way.first()).min_by_key(|&core| {
        let is_dead = cx.sessions.is_unanswered(core, cx.now.mono);
        (is_dead, core.isd() != cx.me.isd(), cx.preference_for(core))
    })
}

fn answers(cx: &Cx, member: IsdAs) -> bool {
    cx.is_connected(Peer::Member(member)) && !cx.sessions.is_unanswered(member, cx.now.mono)
}

/// The paths to `member` along the ways that lead there.
pub(crate) fn paths_to(cx: &Cx, member: IsdAs) -> Vec<Path> {
    if held(cx).all(|way| far_end(cx, way) != member) {
        return Vec::new();
    }
    let ways = held(cx).filter(|way| way.last() == member || is_core(cx, way.last())).cloned();
    let (cores, downs): (Vec<_>, Vec<_>) = ways.partition(|way| is_core(cx, way.last()));
    combine(&Query {
        src: cx.me,
        dst: member,
        ups: &Vec::from_iter(cx.store.segments(Shelf::Up).cloned()),
        cores: &cores,
        downs: &downs,
        policy: &Policy::default(),
        is_down: &|isd_as, id| cx.store.link_states().is_down(isd_as, id),
        router_of: &|_| 0,
        now: cx.now.wall,
        limit: MAX_PATHS,
    })
}

/// They share the shelf on which a core keeps the beacons that it has originated.
pub(crate) fn held(cx: &Cx) -> impl Iterator<Item = &Verified<Segment>> {
    cx.store.segments(Shelf::Beacon).filter(|way| way.last() != cx.me)
}

/// A core segment ends at our core, and a down segment at its far end.
fn far_end(cx: &Cx, way: &Segment) -> IsdAs {
    if is_core(cx, way.last()) { way.first() } else { way.last() }
}

fn is_core(cx: &Cx, member: IsdAs) -> bool {
    cx.trust.cores(member.isd(), cx.now.wall).contains(&member)
}

//! Gets trust news to and from a member none of whose cores has a running replica.
//!
//! Its hosts still pay on the paths that they hold, but its own segments lead only to those cores.
//! So a core [gives](give) each member segments beforehand. The *near* ways lead to a few other cores, and
//! to the first members below that core, its *hubs*. The [further] ones lead to a draw of all others. While
//! none of its cores answers, the speaker dials along them, and the [flood](super::flood) takes it from
//! there. One that answers is not enough: it may be cut off itself, or relay nothing.
//!
//! Where a network has only one core, hubs also stand in for the second that would show up its lies.

mod further;
mod give;

use std::collections::BTreeSet;
use std::time::Duration;

use tessa_clock::{MAX_SKEW, Mono, Wall};
use tessa_path::set::Need;
use tessa_path::{Path, Policy, Query, Segment, Verified, combine};
use tessa_proto::tessa::trust::Ways as Message;
use tessa_proto::tessa::trust::trust_message::Kind;
use tessa_rpc::Peer;
use tessa_store::{Record, Shelf};
use tessa_wire::IsdAs;

use self::further::Further;
pub use self::give::{give_near, give_to};
use super::send;
use crate::context::rounds::SPEAKER_GAP;
use crate::context::{Cx, Sender};
use crate::link_questions;

/// The near ways lead to so many cores of the own domain, as many of others, and so many hubs.
const NEAR_CORES: usize = 2;
const HUBS: usize = 4;
/// Below the only core, a member compares its link states with so many others, of so many that it tries, and so often.
const WITNESSES: usize = 2;
const WITNESSES_TRIED: usize = 16;
const COMPARE_EVERY: Duration = Duration::from_secs(1);
/// The most in one answer, each of which may have a spare, and the most paths to one far end.
const MAX_WAYS: usize = 32;
const MAX_PATHS: usize = 4;
/// So many of the ends that answer are asked for link states.
const MAX_ASKED: usize = 8;
/// The pause between questions for ways doubles from the first to the second, as the network settles.
const ASK_GAPS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(600)];
/// A new speaker that finds ways in the store goes on from this pause, and so adds nothing to a restart.
const SETTLED: Duration = Duration::from_secs(120);
/// After this long without an answer other cores are dialled, and after twice as long members too.
const PATIENCE: Duration = Duration::from_secs(1);
/// On a starved machine the cores are most likely just slow, and new connections would add to that.
const STARVED_PATIENCE: Duration = Duration::from_secs(10);
/// A decision is to be everywhere within 5 s of its date, by clocks that differ.
const URGENT_FOR: Duration = Duration::from_secs(5).saturating_add(MAX_SKEW);

#[derive(Default)]
pub struct Ways {
    ask_at: Mono,
    ask_gap: Duration,
    /// Since when no core has answered.
    lost_since: Option<Mono>,
    /// One did at the last look.
    had_core: bool,
    /// Since when too few of the first hubs have.
    lacks_hubs_since: Option<Mono>,
    look_at: Mono,
    /// When this member has last decided something.
    decided_at: Wall,
    /// How many near ones crossed a link that is down, at the last look.
    blocked: usize,
    further: Further,
    /// The hosts that asked for ways while there were none.
    wayless: BTreeSet<Peer>,
    has_new_segment: bool,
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

    /// This member has made a decision, which nobody else may have.
    pub fn on_own_decision(&mut self, decided_at: Wall) {
        self.decided_at = self.decided_at.max(decided_at);
        self.look_again();
    }

    /// One has expired or lost its trust.
    pub fn on_removed(&mut self, now: Mono) {
        // The core may be about to renew its own.
        (self.ask_at, self.ask_gap) = (self.ask_at.min(now + ASK_GAPS[0]), 4 * ASK_GAPS[0]);
        self.further.ask_soon(now);
        self.look_again();
    }

    /// One that has been cut is replaced while the core still runs.
    pub fn on_links_changed(&mut self, cx: &Cx) {
        if !cx.watches_links {
            return;
        }
        let near = near_ends(cx).into_iter().flat_map(|end| leading_to(cx, end));
        let blocked = near.filter(|way| cx.store.link_states().blocks(way)).count();
        if blocked > std::mem::replace(&mut self.blocked, blocked) {
            self.ask_at = self.ask_at.min(cx.now.mono + ASK_GAPS[0]);
        }
        self.further.ask_soon(cx.now.mono);
        self.look_again();
    }

    /// A host asks for ways, unless they still have the tag that it `holds`.
    pub fn on_host_asks(&mut self, cx: &mut Cx, host: Peer, holds: u64) {
        match give::for_hosts(cx) {
            Some(ways) if ways.tag == holds => {}
            Some(ways) => send(cx, host, Kind::Ways(ways)),
            None => drop(self.wayless.insert(host)),
        }
    }

    pub fn on_gone(&mut self, peer: Peer) {
        self.wayless.remove(&peer);
        self.look_again();
    }

    /// A segment has been stored, or one may have become usable.
    pub fn on_segment(&mut self) {
        self.has_new_segment = true;
    }

    /// A host can be paid as soon as its member has a segment, so it gets its first ways then.
    fn serve_wayless(&mut self, cx: &mut Cx) {
        if std::mem::take(&mut self.has_new_segment)
            && !self.wayless.is_empty()
            && let Some(ways) = give::for_hosts(cx)
        {
            let hosts = std::mem::take(&mut self.wayless);
            hosts.into_iter().for_each(|host| send(cx, host, Kind::Ways(ways.clone())));
        }
    }

    /// A core has answered.
    pub fn on_ways(&mut self, cx: &mut Cx, from: Sender, ways: &Message) {
        if !is_core(cx, from.isd_as) {
            return;
        }
        let mut records = Vec::new();
        for way in ways.segments.iter().take(2 * MAX_WAYS).filter_map(|it| Segment::decode(it).ok())
        {
            let is_lacking = further::lacks(cx, far_end(cx, &way));
            if way.last() == cx.me || cx.member.topology.core && !is_lacking {
                continue;
            }
            let renew_in = ((way.expiry() - cx.now.wall) / 4).max(ASK_GAPS[0]);
            let old = cx.store.segment(Shelf::Beacon, way.last(), way.id());
            if old.is_none_or(|old| old.bytes() != way.bytes()) {
                let Ok(way) = cx.verifier.verify(&cx.trust, way, cx.now.wall) else { continue };
                records.push(Record::Segment(Shelf::Beacon, way));
                if is_lacking {
                    self.further.ask_soon(cx.now.mono);
                }
            }
            self.ask_at = self.ask_at.min(cx.now.mono + renew_in);
        }
        if !records.is_empty() {
            // If they are refused, they come again with the next answer.
            cx.store.put(records, cx.now).ok();
        }
        self.look_again();
    }

    pub fn poll(&mut self, cx: &mut Cx) -> Mono {
        self.serve_wayless(cx);
        let now = cx.now.mono;
        if now < self.look_at {
            return self.look_at;
        }
        // Only a report shows that a core is gone, so that may have been a beat before.
        let unnoticed = SPEAKER_GAP * u32::from(std::mem::take(&mut self.had_core));
        let lost_since = self.lost_since.take().unwrap_or(now - unnoticed);
        self.look_at = if !cx.watches_links {
            Mono::NEVER
        } else if cx.member.topology.core {
            self.further.poll(cx)
        } else if let Some(core) = own_core(cx) {
            self.had_core = true;
            self.ask(cx, core).min(self.further.poll(cx)).min(self.compare_with_hubs(cx))
        } else {
            self.lost_since = Some(lost_since);
            let is_urgent = cx.now.wall < self.decided_at + URGENT_FOR;
            dial(cx, now - lost_since, is_urgent).min(now + PATIENCE)
        };
        cx.links.has_lost_cores = self.lost_since.is_some_and(|since| now - since >= patience(cx));
        self.look_at
    }

    /// A network's only core could keep a link state to itself, so all its members exchange theirs with the
    /// first others that answer, in an order that is the same for all. Returns when that is next due.
    fn compare_with_hubs(&mut self, cx: &mut Cx) -> Mono {
        let (now, trust) = (cx.now.mono, &cx.trust);
        if trust.domains().flat_map(|isd| trust.cores(isd, cx.now.wall)).count() > 1 {
            return Mono::NEVER;
        }
        let lacks_one = hubs(cx).take(WITNESSES).any(|hub| !answers(cx, hub));
        self.lacks_hubs_since = lacks_one.then(|| self.lacks_hubs_since.unwrap_or(now));
        let has_waited = self.lacks_hubs_since.is_some_and(|since| now - since >= patience(cx));
        let mut lacking = WITNESSES;
        for hub in below_own_cores(cx).take(if has_waited { WITNESSES_TRIED } else { WITNESSES }) {
            // On a starved machine the handshake would only add to the wait.
            let may_dial = cx.is_connected(Peer::Member(hub)) || !cx.work.is_starved(now);
            if lacking > 0 && may_dial && cx.dial(hub) {
                link_questions::compare(cx, Peer::Member(hub));
                lacking -= usize::from(answers(cx, hub));
            }
        }
        now + COMPARE_EVERY
    }

    /// Asks for the near ones, and returns when to ask next.
    fn ask(&mut self, cx: &mut Cx, core: Peer) -> Mono {
        let now = cx.now.mono;
        if self.ask_at == Mono(0) && held(cx).any(|way| way.servable(cx.now.wall + SETTLED)) {
            (self.ask_at, self.ask_gap) = (now + SETTLED / 2, SETTLED);
        }
        if self.ask_at <= now {
            if let Err(at) = cx.work.allows(Need::Refresh, now) {
                return at;
            }
            send(cx, core, Kind::WantWays(true));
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

pub(super) fn patience(cx: &Cx) -> Duration {
    if cx.work.is_starved(cx.now.mono) { STARVED_PATIENCE } else { PATIENCE }
}

/// Dials the near ends. Another core of the domain is in touch with all cores that run, so the further
/// ends are dialled only while none answers. Returns when those that it had to leave are due.
///
/// The budget and the longer wait keep hundreds of members from all dialling each other at once. The one
/// whose decision `is_urgent` has neither, which costs each of the others one handshake.
fn dial(cx: &mut Cx, waited: Duration, is_urgent: bool) -> Mono {
    let (now, patience, mut ends) = (cx.now.mono, patience(cx), near_ends(cx));
    let (near, dialled) = (ends.len(), cx.sessions.wanted());
    let further = BTreeSet::from_iter(held(cx).map(|way| far_end(cx, way)));
    let mut further = Vec::from_iter(further.into_iter().filter(|end| !ends.contains(end)));
    further.sort_by_cached_key(|&end| (!is_core(cx, end), end.isd() != cx.me.isd()));
    ends.extend(further);
    let is_enough = |end: IsdAs| end.isd() == cx.me.isd() && is_core(cx, end) && answers(cx, end);
    match ends.iter().position(|&end| is_enough(end)) {
        Some(place) => ends.truncate(near.max(place + 1)),
        None if cx.work.is_starved(now) => ends.truncate(near),
        None => {}
    }
    let (mut asked, mut due) = (0, Mono::NEVER);
    for (place, end) in ends.into_iter().enumerate() {
        if !dialled.contains(&end) {
            let is_first = is_urgent || place < near && is_core(cx, end);
            let after = if is_first { patience } else { 2 * patience };
            if waited < after {
                due = due.min(now + (after - waited));
                continue;
            } else if paths_to(cx, end).is_empty() {
                continue;
            }
            if !is_urgent && let Err(at) = cx.work.allows(Need::NoSpare, now) {
                return at.min(due);
            }
        }
        // No core sends us link states either.
        if cx.dial(end) && answers(cx, end) && asked < MAX_ASKED {
            link_questions::ask_for_news(cx, Peer::Member(end));
            asked += 1;
        }
    }
    due
}

/// The nearest cores that the ways lead to, and the hubs of the member's own cores.
fn near_ends(cx: &Cx) -> Vec<IsdAs> {
    let is_above = |core| cx.store.starting_at(Shelf::Up, core).next().is_some();
    let mut cores = Vec::from_iter(to_cores(cx).filter(|way| !is_above(way.first())));
    cores.sort_by_cached_key(|way| (way.hops().len(), cx.preference_for(way.first())));
    let mut seen = BTreeSet::new();
    let cores = Vec::from_iter(cores.iter().map(|way| way.first()).filter(|&it| seen.insert(it)));
    let of = |is_own| cores.iter().filter(move |it| (it.isd() == cx.me.isd()) == is_own);
    of(true).take(NEAR_CORES).chain(of(false).take(NEAR_CORES)).copied().chain(hubs(cx)).collect()
}

fn hubs(cx: &Cx) -> impl Iterator<Item = IsdAs> + use<> {
    below_own_cores(cx).take(HUBS)
}

fn below_own_cores(cx: &Cx) -> impl Iterator<Item = IsdAs> + use<> {
    let below = cx.store.origins(Shelf::Up).flat_map(|it| cx.store.starting_at(Shelf::Beacon, it));
    let below = below.map(|way| way.last()).filter(|&it| it != cx.me && !is_core(cx, it));
    BTreeSet::from_iter(below).into_iter()
}

/// The best of the cores that the ways lead to: one that takes calls, and if possible the own domain's.
pub(crate) fn far_core(cx: &Cx) -> Option<IsdAs> {
    let mut ways = Vec::from_iter(to_cores(cx));
    ways.sort_by_cached_key(|way| {
        let core = way.first();
        let is_dead = cx.sessions.is_unanswered(core, cx.now.mono);
        (is_dead, core.isd() != cx.me.isd(), way.hops().len(), cx.preference_for(core))
    });
    let is_open = |way: &Segment| way.servable(cx.now.wall) && !cx.store.link_states().blocks(way);
    ways.into_iter().find(|way| is_open(way) && is_core(cx, way.first())).map(|way| way.first())
}

pub(super) fn answers(cx: &Cx, member: IsdAs) -> bool {
    cx.is_connected(Peer::Member(member)) && !cx.sessions.is_unanswered(member, cx.now.mono)
}

/// The paths to `member` along the ways that lead there, or from a core along the segments that it has registered.
pub(crate) fn paths_to(cx: &Cx, member: IsdAs) -> Vec<Path> {
    let ways = leading_to(cx, member).chain(cx.store.ending_at(Shelf::Down, member));
    let (mut cores, downs): (Vec<_>, Vec<_>) =
        ways.cloned().partition(|way| is_core(cx, way.last()));
    if cores.is_empty() && downs.is_empty() {
        return Vec::new();
    }
    let above = BTreeSet::from_iter(downs.iter().map(|way| way.first()));
    cores.extend(above.into_iter().flat_map(|core| leading_to(cx, core)).cloned());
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

/// Those of them whose far end is `end`.
fn leading_to(cx: &Cx, end: IsdAs) -> impl Iterator<Item = &Verified<Segment>> {
    let ways =
        cx.store.starting_at(Shelf::Beacon, end).chain(cx.store.ending_at(Shelf::Beacon, end));
    ways.filter(move |way| way.last() != cx.me && far_end(cx, way) == end)
}

/// Those that lead from the member's own cores to others.
fn to_cores(cx: &Cx) -> impl Iterator<Item = &Verified<Segment>> {
    cx.store.origins(Shelf::Up).flat_map(|core| cx.store.ending_at(Shelf::Beacon, core))
}

fn is_usable(cx: &Cx, way: &Verified<Segment>) -> bool {
    way.servable(cx.now.wall)
        && !cx.store.link_states().blocks(way)
        && way.still_trusted(&cx.trust, cx.now.wall).is_ok()
}

/// Whether it has over a quarter of its life left. By then its origin has refreshed it.
fn is_lasting(cx: &Cx, way: &Segment) -> bool {
    4 * (way.expiry() - cx.now.wall) > way.expiry() - way.originated_at()
}

/// A core segment ends at our core, and a down segment at its far end.
fn far_end(cx: &Cx, way: &Segment) -> IsdAs {
    if is_core(cx, way.last()) { way.first() } else { way.last() }
}

pub(super) fn is_core(cx: &Cx, member: IsdAs) -> bool {
    cx.trust.cores(member.isd(), cx.now.wall).contains(&member)
}

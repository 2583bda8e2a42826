//! Gets trust news to and from a member none of whose cores has a running replica.
//!
//! Its hosts still pay on the paths that they hold, but its own segments lead only to those cores.
//! So a core gives each member a few of its segments beforehand, to other cores or else to other
//! members. While no core answers, the speaker dials along those, and the [flood](super::flood)
//! takes it from there.

use std::time::Duration;

use tessa_clock::Mono;
use tessa_path::set::Need;
use tessa_path::{Path, Policy, Query, Segment, Verified, combine};
use tessa_proto::tessa::trust::Ways as Message;
use tessa_proto::tessa::trust::trust_message::Kind;
use tessa_rpc::Peer;
use tessa_store::{Record, Shelf};
use tessa_wire::IsdAs;

use super::send;
use crate::context::{Cx, Sender};
use crate::links;

/// So many ways in all, and so many to each of: the domain's cores, other cores, and members.
const MAX_WAYS: usize = 4;
const OF_EACH_KIND: usize = 2;
/// The pause between questions for ways doubles from the first to the second, as the network settles.
const ASK_GAPS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(600)];
/// A new speaker that finds ways in the store goes on from this pause, and so adds nothing to a restart.
const SETTLED: Duration = Duration::from_secs(120);
/// Each time that this passes without an answer, one more way is tried.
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
}

impl Ways {
    /// The speaker or its connections have changed.
    pub fn look_again(&mut self) {
        self.look_at = Mono(0);
    }

    /// One has expired or lost its trust.
    pub fn on_removed(&mut self, now: Mono) {
        self.ask_at = self.ask_at.min(now + ASK_GAPS[0]);
        self.look_again();
    }

    /// A core has answered.
    pub fn on_ways(&mut self, cx: &mut Cx, ways: &Message) {
        let decoded = ways.segments.iter().take(MAX_WAYS).filter_map(|it| Segment::decode(it).ok());
        for way in decoded.filter(|way| way.last() != cx.me) {
            if let Ok(way) = cx.verifier.verify(&cx.trust, way, cx.now.wall) {
                let renew_in = ((way.expiry() - cx.now.wall) / 4).max(ASK_GAPS[0]);
                self.ask_at = self.ask_at.min(cx.now.mono + renew_in);
                if held(cx).all(|old| *old != way) {
                    // One that is refused comes again with the next answer.
                    cx.store.put(vec![Record::Segment(Shelf::Beacon, way)], cx.now).ok();
                }
            }
        }
        self.look_again();
    }

    pub fn poll(&mut self, cx: &mut Cx) -> Mono {
        let now = cx.now.mono;
        if now < self.look_at {
            return self.look_at;
        }
        let is_above = |&core: &IsdAs| cx.store.starting_at(Shelf::Up, core).next().is_some();
        let cores = cx.trust.cores(cx.me.isd(), cx.now.wall).iter().copied();
        let core = cores.filter(is_above).find(|&core| answers(cx, core));
        let lost_since = self.lost_since.take().unwrap_or(now);
        self.look_at = match core {
            _ if cx.member.topology.core || !cx.watches_links => Mono::NEVER,
            Some(core) => self.ask(cx, core),
            None => {
                self.lost_since = Some(lost_since);
                dial(cx, now - lost_since);
                now + PATIENCE
            }
        };
        self.look_at
    }

    /// Returns when to ask next.
    fn ask(&mut self, cx: &mut Cx, core: IsdAs) -> Mono {
        let now = cx.now.mono;
        if self.ask_at == Mono(0) && held(cx).any(|way| way.servable(cx.now.wall + SETTLED)) {
            (self.ask_at, self.ask_gap) = (now + SETTLED / 2, SETTLED);
        }
        if self.ask_at <= now {
            if let Err(at) = cx.work.allows(Need::Refresh, now) {
                return at;
            }
            send(cx, Peer::Member(core), Kind::WantWays(true));
            self.ask_gap = (2 * self.ask_gap).clamp(ASK_GAPS[0], ASK_GAPS[1]);
            self.ask_at = now + self.ask_gap;
        }
        self.ask_at
    }
}

/// Dials as far down the list as it takes for one to answer. No core sends us link states either.
fn dial(cx: &mut Cx, waited: Duration) {
    let patience = if cx.work.is_starved(cx.now.mono) { STARVED_PATIENCE } else { PATIENCE };
    let mut ends = Vec::from_iter(held(cx).map(|way| far_end(cx, way)));
    let is_core = |it: &IsdAs| cx.trust.cores(it.isd(), cx.now.wall).contains(it);
    ends.sort_by_key(|end| (!is_core(end), end.isd() != cx.me.isd(), *end));
    ends.dedup();
    let members = ends.into_iter().filter(|&member| !paths_to(cx, member).is_empty());
    for member in Vec::from_iter(members.take(waited.div_duration_f32(patience) as usize)) {
        if cx.dial(member) && answers(cx, member) {
            return links::ask_for_news(cx, Peer::Member(member));
        }
    }
}

fn answers(cx: &Cx, member: IsdAs) -> bool {
    cx.is_connected(Peer::Member(member)) && !cx.sessions.is_unanswered(member, cx.now.mono)
}

/// The paths to `member` along the ways that lead there.
pub(crate) fn paths_to(cx: &Cx, member: IsdAs) -> Vec<Path> {
    let ways = held(cx).filter(|way| far_end(cx, way) == member).cloned();
    let (downs, cores): (Vec<_>, Vec<_>) = ways.partition(|way| way.last() == member);
    if downs.is_empty() && cores.is_empty() {
        return Vec::new();
    }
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
        limit: MAX_WAYS,
    })
}

/// A core's answer.
pub fn give(cx: &mut Cx, to: Sender) {
    if cx.member.topology.core && to.isd_as.isd() == cx.me.isd() {
        let segments = choose(cx, to.isd_as).iter().map(|way| way.bytes().clone()).collect();
        send(cx, to.peer, Kind::Ways(Message { segments }));
    }
}

/// Everybody is sent to the same members, so that those join them up.
fn choose(cx: &Cx, asker: IsdAs) -> Vec<Verified<Segment>> {
    let is_usable =
        |way: &&Verified<Segment>| way.servable(cx.now.wall) && !cx.store.link_states().blocks(way);
    let is_trusted = |way: &&Verified<Segment>| way.still_trusted(&cx.trust, cx.now.wall).is_ok();
    let shortest = |ways: &mut dyn Iterator<Item = &Verified<Segment>>| {
        let mut ways = Vec::from_iter(ways);
        ways.sort_by_key(|way| way.hops().len());
        ways.into_iter().filter(is_usable).find(is_trusted).cloned()
    };
    let mut cores = Vec::from_iter(cx.store.origins(Shelf::Core).filter(|&core| core != cx.me));
    // The way to a neighbour has the least that can fail.
    cores.sort_by_cached_key(|&core| {
        (cx.member.topology.interfaces().all(|link| link.isd_as != core), cx.preference_for(core))
    });
    let to_cores = |is_own: bool| {
        let cores = cores.iter().filter(move |core| (core.isd() == cx.me.isd()) == is_own);
        cores.filter_map(|&core| shortest(&mut cx.store.starting_at(Shelf::Core, core)))
    };
    let members = cx.links.fresh_members(cx.now.mono).map(|(member, _)| member);
    let to_members = members
        .filter(|&member| member != asker && member != cx.me)
        .filter_map(|member| shortest(&mut cx.store.ending_at(Shelf::Down, member)));
    let ways = (to_cores(true).take(OF_EACH_KIND))
        .chain(to_cores(false).take(OF_EACH_KIND))
        .chain(to_members.take(OF_EACH_KIND));
    ways.take(MAX_WAYS).collect()
}

/// They share the shelf on which a core keeps the beacons that it has originated.
pub(crate) fn held(cx: &Cx) -> impl Iterator<Item = &Verified<Segment>> {
    cx.store.segments(Shelf::Beacon).filter(|way| way.last() != cx.me)
}

/// A core segment ends at our core, and a down segment starts there.
fn far_end(cx: &Cx, way: &Segment) -> IsdAs {
    let is_core_segment = cx.trust.cores(cx.me.isd(), cx.now.wall).contains(&way.last());
    if is_core_segment { way.first() } else { way.last() }
}

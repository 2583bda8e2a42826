//! Gets trust news to and from a member none of whose cores has a running replica.
//!
//! Its hosts still pay on the paths that they hold, but its own segments lead only to those cores.
//! So a core gives each member a few of its segments beforehand, to other cores or else to other
//! members. While no core answers, the speaker dials along those, and the [flood](super::flood)
//! takes it from there.

use std::collections::BTreeMap;
use std::time::Duration;

use tessa_clock::{Mono, Wall};
use tessa_path::set::Need;
use tessa_path::{Path, Policy, Query, Segment, Verified, combine};
use tessa_proto::tessa::trust::Ways as Message;
use tessa_proto::tessa::trust::trust_message::Kind;
use tessa_rpc::Peer;
use tessa_store::Shelf;
use tessa_wire::IsdAs;

use super::send;
use crate::context::{Cx, Sender};

/// So many ways in all, and so many to each of: the domain's cores, other cores, and members.
const MAX_WAYS: usize = 4;
const OF_EACH_KIND: usize = 2;
/// The pause between questions for ways doubles from the first to the second, as the network settles.
const ASK_GAPS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(600)];
/// Each time that this passes without an answer, one more way is tried.
const PATIENCE: Duration = Duration::from_secs(1);
/// On a starved machine the cores are most likely just slow, and new connections would add to that.
const STARVED_PATIENCE: Duration = Duration::from_secs(10);
/// Longer than the pause between two calls to a member that does not answer.
const UNANSWERED_FOR: Duration = Duration::from_millis(2_500);

#[derive(Default)]
pub struct Ways {
    /// Core and down segments of one of our cores, the best first.
    held: Vec<Verified<Segment>>,
    ask_at: Mono,
    ask_gap: Duration,
    /// When each dialled member last left a call unanswered.
    unanswered: BTreeMap<IsdAs, Mono>,
    /// Since when no core has answered.
    lost_since: Option<Mono>,
    look_at: Mono,
}

impl Ways {
    pub fn on_connected(&mut self, cx: &mut Cx, peer: Peer) {
        match peer {
            Peer::Member(member) => _ = self.unanswered.remove(&member),
            Peer::Sibling(_) if !self.held.is_empty() => send(cx, peer, message(&self.held)),
            _ => return,
        }
        self.look_again();
    }

    pub fn on_unanswered(&mut self, member: IsdAs, now: Mono) {
        self.unanswered.insert(member, now);
        self.look_again();
    }

    /// The speaker or its connections have changed.
    pub fn look_again(&mut self) {
        self.look_at = Mono(0);
    }

    /// From a core that we have asked, or from a sibling.
    pub fn on_ways(&mut self, cx: &mut Cx, from: Peer, ways: &Message) {
        let decoded = ways.segments.iter().take(MAX_WAYS).filter_map(|it| Segment::decode(it).ok());
        let verify = |segment| cx.verifier.verify(&cx.trust, segment, cx.now.wall).ok();
        let ways = Vec::from_iter(decoded.filter_map(verify));
        let is_from_core = matches!(from, Peer::Member(_));
        if ways.is_empty() || ways == self.held || !is_from_core && end(&ways) < end(&self.held) {
            return;
        }
        self.held = ways;
        self.ask_at = self.ask_at.min(self.renew_at(cx));
        self.look_again();
        for sibling in (0..cx.member.topology.replicas.len() as u8).filter(|_| is_from_core) {
            send(cx, Peer::Sibling(sibling), message(&self.held));
        }
    }

    pub fn poll(&mut self, cx: &mut Cx) -> Mono {
        let now = cx.now.mono;
        if now < self.look_at {
            return self.look_at;
        }
        self.unanswered.retain(|_, at| now < *at + UNANSWERED_FOR);
        let cores = cx.trust.cores(cx.me.isd(), cx.now.wall);
        let core = cores.iter().copied().find(|&core| self.answers(cx, core));
        let lost_since = self.lost_since.take().unwrap_or(now);
        self.look_at = match core {
            _ if cx.member.topology.core || !cx.watches_links => Mono::NEVER,
            Some(core) => self.ask(cx, core),
            None => {
                self.lost_since = Some(lost_since);
                self.dial(cx, now - lost_since);
                now + PATIENCE
            }
        };
        self.look_at
    }

    /// The paths to `member`, if a way leads there.
    pub fn paths_to(&self, cx: &Cx, member: IsdAs) -> Vec<Path> {
        let Some(way) = self.held.iter().find(|way| far_end(cx, way) == member) else {
            return Vec::new();
        };
        let (is_down_segment, way) = (way.last() == member, std::slice::from_ref(way));
        let (cores, downs) = if is_down_segment { (&[][..], way) } else { (way, &[][..]) };
        combine(&Query {
            src: cx.me,
            dst: member,
            ups: &Vec::from_iter(cx.store.segments(Shelf::Up).cloned()),
            cores,
            downs,
            policy: &Policy::default(),
            is_down: &|isd_as, id| cx.store.link_states().is_down(isd_as, id),
            router_of: &|_| 0,
            now: cx.now.wall,
            limit: MAX_WAYS,
        })
    }

    fn answers(&self, cx: &Cx, member: IsdAs) -> bool {
        cx.is_connected(Peer::Member(member)) && !self.unanswered.contains_key(&member)
    }

    /// Returns when to ask next.
    fn ask(&mut self, cx: &mut Cx, core: IsdAs) -> Mono {
        let now = cx.now.mono;
        if self.ask_at <= now {
            if let Err(at) = cx.work.allows(Need::Refresh, now) {
                return at;
            }
            send(cx, Peer::Member(core), Kind::WantWays(true));
            self.ask_gap = (2 * self.ask_gap).clamp(ASK_GAPS[0], ASK_GAPS[1]);
            self.ask_at = (now + self.ask_gap).min(self.renew_at(cx));
        }
        self.ask_at
    }

    fn renew_at(&self, cx: &Cx) -> Mono {
        match end(&self.held).filter(|&end| cx.now.wall < end) {
            Some(end) => cx.now.mono + ((end - cx.now.wall) / 4).max(ASK_GAPS[0]),
            None => Mono::NEVER,
        }
    }

    /// Dials as far down the list as it takes for one to answer.
    fn dial(&self, cx: &mut Cx, waited: Duration) {
        let patience = if cx.work.is_starved(cx.now.mono) { STARVED_PATIENCE } else { PATIENCE };
        let members = self.held.iter().map(|way| far_end(cx, way));
        let members = members.filter(|&member| !self.paths_to(cx, member).is_empty());
        for member in Vec::from_iter(members.take(waited.div_duration_f32(patience) as usize)) {
            if cx.dial(member) && self.answers(cx, member) {
                return;
            }
        }
    }
}

/// A core's answer.
pub fn give(cx: &mut Cx, to: Sender) {
    if cx.member.topology.core && to.isd_as.isd() == cx.me.isd() {
        let ways = message(&choose(cx, to.isd_as));
        send(cx, to.peer, ways);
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

fn message(ways: &[Verified<Segment>]) -> Kind {
    Kind::Ways(Message { segments: ways.iter().map(|way| way.bytes().clone()).collect() })
}

/// When the first of them expires.
fn end(ways: &[Verified<Segment>]) -> Option<Wall> {
    ways.iter().map(|way| way.expiry()).min()
}

/// A core segment ends at our core, and a down segment starts there.
fn far_end(cx: &Cx, way: &Segment) -> IsdAs {
    let is_core_segment = cx.trust.cores(cx.me.isd(), cx.now.wall).contains(&way.last());
    if is_core_segment { way.first() } else { way.last() }
}

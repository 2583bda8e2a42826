//! Whom a replica follows, to have the lists that are wanted of it.
//!
//! ```text
//! host ─all─► replica ─all─► two cores above ─domain─► two cores of each domain ─core─► each core there
//!                                                ─callers─► its siblings ─member─► the members that call them
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessa_clock::{Budget, Mono};
use tessa_path::map::FOLLOW_GAP;
use tessa_proto::tessa::map::map_message::Kind;
use tessa_proto::tessa::map::{Follow, Reach};
use tessa_rpc::Peer;
use tessa_store::Shelf;
use tessa_wire::{Isd, IsdAs};

use super::{send, shares};
use crate::context::Cx;

/// Where any core would do, so many are followed. Then none can hide a list, or hold it up.
const CORES: usize = 2;
/// A source that has not replied in this time is asked again, and another core beside it. It may be
/// dead, or on a release that has no map. Lookups wait as long.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Sources(BTreeMap<Peer, Source>);

/// What a source is for.
#[derive(Clone, Copy, PartialEq)]
struct Role {
    asked_for: Reach,
    /// The reach of ours that its lists are within.
    serves: Reach,
    /// Matches the members whose lists it may give.
    only: IsdAs,
}

struct Source {
    role: Role,
    /// When it was last asked on its present connection.
    asked_at: Option<Mono>,
    /// Since when it owes a reply.
    owes_since: Option<Mono>,
    /// Whether to ask for what it has sent before.
    afresh: bool,
    /// The trust store's generation when one of its lists was refused, which a later one may take.
    missed_at: Option<u64>,
    lists: Budget,
}

impl Sources {
    /// Follows those that it takes to have all lists within `reach`, and no others.
    pub fn follow(&mut self, cx: &mut Cx, reach: Reach) {
        let (wanted, now) = (self.choose(cx, reach), cx.now.mono);
        self.0.retain(|peer, source| wanted.get(peer) == Some(&source.role));
        for (peer, role) in wanted {
            let source = self.0.entry(peer).or_insert_with(|| Source::new(role, now));
            let is_connected = match peer {
                Peer::Member(core) => cx.dial(core),
                _ => cx.is_connected(peer),
            };
            if source.missed_at.take_if(|it| *it != cx.trust.generation()).is_some() {
                (source.afresh, source.asked_at) = (true, None);
            }
            if is_connected && source.due() <= now {
                source.asked_at = Some(now);
                source.owes_since.get_or_insert(now);
                let afresh = std::mem::take(&mut source.afresh);
                send(cx, peer, Kind::Follow(Follow { reach: role.asked_for.into(), afresh }));
            }
        }
    }

    /// So many lists have come. Returns the reach that they serve and whose they may be, unless the
    /// sender is no source or over its budget. In that case it is asked for all again, in due course.
    pub fn on_heard(&mut self, cx: &Cx, peer: Peer, lists: usize) -> Option<(Reach, IsdAs)> {
        let source = self.0.get_mut(&peer)?;
        source.owes_since = None;
        if source.lists.available(cx.now.mono) < lists {
            source.afresh = true;
            return None;
        }
        source.lists.spend(lists, cx.now.mono);
        Some((source.role.serves, source.role.only))
    }

    /// One of its lists did not verify.
    pub fn on_missed(&mut self, cx: &Cx, peer: Peer) {
        self.0.entry(peer).and_modify(|it| _ = it.missed_at.get_or_insert(cx.trust.generation()));
    }

    /// Lists have lost their trust, which they regain if a ban is lifted.
    pub fn on_dropped(&mut self, cx: &Cx) {
        self.0.values_mut().for_each(|it| _ = it.missed_at.get_or_insert(cx.trust.generation()));
    }

    pub fn on_gone(&mut self, peer: Peer) {
        self.0.entry(peer).and_modify(|it| (it.afresh, it.asked_at) = (true, None));
    }

    fn choose(&self, cx: &Cx, reach: Reach) -> BTreeMap<Peer, Role> {
        let (home, mut wanted) = (cx.me.isd(), BTreeMap::new());
        let mut want = |peer, asked_for, serves, only| {
            if serves <= reach {
                wanted.insert(peer, Role { asked_for, serves, only });
            }
        };
        let (is_core, domain) = (cx.member.topology.core, IsdAs::new(home, 0));
        let cores = cx.trust.cores(home, cx.now.wall);
        for it in cx.connected() {
            match it.peer {
                Peer::Sibling(_) if is_core => want(it.peer, Reach::Callers, Reach::Core, domain),
                Peer::Sibling(_) => want(it.peer, Reach::Callers, Reach::All, IsdAs(0)),
                // It may have no way to a core, and so its list none either. Only its speaker has that: the one
                // that calls us, and not always the one that we have called.
                _ if it.interface.is_some() && has_lost_a_link(cx, it.isd_as) => {
                    want(it.peer, Reach::Member, Reach::Callers, it.isd_as)
                }
                Peer::Caller(_)
                    if is_core && it.isd_as.isd() == home && !cores.contains(&it.isd_as) =>
                {
                    want(it.peer, Reach::Member, Reach::Callers, it.isd_as)
                }
                _ => {}
            }
        }
        if is_core && reach >= Reach::Domain {
            reachable(cx, home).for_each(|core| want(core, Reach::Core, Reach::Domain, domain));
        }
        if is_core && reach == Reach::All {
            for isd in cx.trust.domains().filter(|&isd| isd != home) {
                for core in self.some_cores(cx, isd) {
                    want(core, Reach::Domain, Reach::All, IsdAs::new(isd, 0));
                }
            }
        } else if reach == Reach::All {
            for core in self.some_cores(cx, home) {
                want(core, Reach::All, Reach::All, IsdAs(0));
            }
        }
        wanted
    }

    /// The nearest of a domain's cores, until enough are not silent, and one on each side if it is parted.
    fn some_cores(&self, cx: &Cx, isd: Isd) -> BTreeSet<Peer> {
        let apart = cx.links.apart.get(&isd).into_iter().flatten();
        let (mut chosen, mut heard) = (BTreeSet::from_iter(apart.copied().map(Peer::Member)), 0);
        for core in reachable(cx, isd) {
            let owes_since = self.0.get(&core).and_then(|it| it.owes_since);
            chosen.insert(core);
            heard += usize::from(owes_since.is_none_or(|it| cx.now.mono < it + PATIENCE));
            if heard == CORES {
                break;
            }
        }
        chosen
    }
}

impl Source {
    fn new(role: Role, now: Mono) -> Source {
        let lists =
            if role.asked_for == Reach::Member { shares::OWN_LISTS } else { shares::RELAYED_LISTS };
        Source { role, asked_at: None, owes_since: Some(now), afresh: true, missed_at: None, lists }
    }

    /// When to ask it. The pauses double while it is silent.
    fn due(&self) -> Mono {
        let Some(asked_at) = self.asked_at else { return Mono(0) };
        let silence = self.owes_since.map_or(FOLLOW_GAP, |since| asked_at - since);
        asked_at + silence.clamp(PATIENCE, FOLLOW_GAP)
    }
}

/// Whether it is no core, and lists a link as down.
fn has_lost_a_link(cx: &Cx, member: IsdAs) -> bool {
    cx.store.link_states().get(member).is_some_and(|state| !state.down().is_empty())
        && !cx.trust.cores(member.isd(), cx.now.wall).contains(&member)
}

/// The other cores of a domain to which a stored segment leads that is up, nearest first.
fn reachable(cx: &Cx, isd: Isd) -> impl Iterator<Item = Peer> + use<> {
    let shelf = if cx.member.topology.core { Shelf::Core } else { Shelf::Up };
    let with_distance = |&core: &IsdAs| {
        let segments = cx.store.starting_at(shelf, core).filter(|_| core != cx.me);
        let up = segments.filter(|it| !cx.store.link_states().blocks(it));
        Some((up.map(|it| it.latency_us()).min()?, core))
    };
    let cores = cx.trust.cores(isd, cx.now.wall).iter().filter_map(with_distance);
    BTreeSet::from_iter(cores).into_iter().map(|(_, core)| Peer::Member(core))
}

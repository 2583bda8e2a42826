//! Link states: taking them in, and telling senders and routes.
//!
//! Senders hear at once. All hosts get a link state together, at the worst moment, so routes hear of
//! it only if it leaves them short, and one after another. Only a route with no path left goes first.
//! On a starved machine the others wait longer still, so that their work does not hold up payments.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use tessa_clock::{Mono, Now};
use tessa_path::LinkState;
use tessa_path::set::Need;
use tessa_wire::{IfId, IsdAs};

use super::answer::FEW_PATHS;
use super::host::Host;
use super::{Directory, Event, ROUTES_PER_POLL, RouteId};

/// Routes begin to hear that a link is down after this long, when the failover that it started is over.
const LINKS_DELAY: Duration = Duration::from_millis(400);

/// The last has heard after this long: before a repaired link has new segments to look up.
const SPREAD_OVER: Duration = Duration::from_secs(4);

/// A starved host takes so many times as long, but puts no more than this between two routes.
const SLOWER_IF_STARVED: u32 = 5;
const STARVED_GAP: Duration = Duration::from_millis(250);

type End = (IsdAs, IfId);

/// The news that routes have yet to hear.
#[derive(Default)]
pub(super) struct LinkNews {
    unsorted: Changes,
    /// When the host heard of each interface that is down.
    down_since: BTreeMap<End, Mono>,
    /// The routes that hear at once.
    urgent: BTreeSet<(RouteId, Change)>,
    /// When each other route that is concerned hears, less `lag`, and the same in the order of time.
    turns: BTreeMap<(RouteId, Change), Mono>,
    order: BTreeSet<(Mono, RouteId, Change)>,
    /// By how much starvation has put those turns off.
    lag: Duration,
}

#[derive(Default)]
struct Changes {
    downs: Vec<End>,
    /// Each with the time since which it was down.
    ups: Vec<(End, Mono)>,
    has_unnamed_ups: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Change {
    Down,
    Up,
}

impl LinkNews {
    /// Links that no link state names may be of use again, to any route.
    pub fn on_unnamed_ups(&mut self) {
        self.unsorted.has_unnamed_ups = true;
    }

    /// Whether the route has yet to hear that some of its paths are down.
    pub fn owes_downs(&self, id: RouteId) -> bool {
        self.urgent.contains(&(id, Change::Down)) || self.turns.contains_key(&(id, Change::Down))
    }

    fn note(&mut self, end: End, is_down: bool, now: Mono) {
        if is_down {
            self.down_since.insert(end, now);
            self.unsorted.downs.push(end);
        } else {
            self.unsorted.ups.push((end, self.down_since.remove(&end).unwrap_or(now)));
        }
    }

    /// Gives turns to `routes`, which come with how many paths they have left. Further news never
    /// puts a turn off.
    fn spread(&mut self, mut routes: Vec<(usize, RouteId)>, change: Change, now: Mono) {
        routes.sort_unstable();
        let gap = SPREAD_OVER / routes.len().max(1) as u32;
        let mut next = now - self.lag + LINKS_DELAY * u32::from(change == Change::Down);
        for (left, id) in routes {
            let turn = self.turns.remove(&(id, change)).unwrap_or(Mono::NEVER);
            self.order.remove(&(turn, id, change));
            if left == 0 {
                self.urgent.insert((id, change));
            } else {
                self.turns.insert((id, change), turn.min(next));
                self.order.insert((turn.min(next), id, change));
                next += gap;
            }
        }
    }

    fn next_turn(&self) -> Mono {
        let paced = self.order.first().map_or(Mono::NEVER, |turn| turn.0 + self.lag);
        if self.urgent.is_empty() { paced } else { Mono(0) }
    }

    fn take_turn(&mut self, is_starved: bool, now: Mono) -> Option<(RouteId, Change)> {
        if !self.urgent.is_empty() {
            return self.urgent.pop_first();
        }
        let (due, id, change) = (self.next_turn() <= now).then(|| self.order.pop_first())??;
        self.turns.remove(&(id, change));
        if is_starved && let Some(&(next, ..)) = self.order.first() {
            let gap = next - due;
            self.lag += (gap * SLOWER_IF_STARVED).min(STARVED_GAP).saturating_sub(gap);
        }
        Some((id, change))
    }
}

impl Directory {
    /// Whether this end has signed that its link is down.
    pub fn is_down(&self, isd_as: IsdAs, ifid: IfId) -> bool {
        self.host.link_states.is_down(isd_as, ifid)
    }

    /// A member's signed link state, for a peer that asks.
    pub(crate) fn link_state(&self, isd_as: IsdAs) -> Option<&Bytes> {
        self.host.link_states.get(isd_as).map(|state| state.bytes())
    }

    /// A peer has sent a link state. It counts only if it takes a link back, since anybody can keep an
    /// old "down" to play it later.
    pub(crate) fn on_peers_link_state(&mut self, bytes: &Bytes, now: Now) {
        let Ok(state) = LinkState::decode(bytes) else { return };
        let held = self.host.link_states.get(state.isd_as());
        if held.is_some_and(|held| held.down().iter().any(|&id| !state.is_down(id))) {
            self.on_link_state(bytes, now);
        }
    }

    pub(super) fn on_link_state(&mut self, bytes: &Bytes, now: Now) {
        let Ok(state) = LinkState::decode(bytes) else { return };
        let isd_as = state.isd_as();
        if self.host.link_states.get(isd_as).is_some_and(|old| !state.supersedes(old)) {
            return;
        }
        let Ok(state) = self.verifier.verify(&self.host.trust, state, now.wall) else { return };
        self.announce_links(isd_as, state.down(), now);
        self.host.link_states.insert(state);
        self.reminders.on_news(now.mono);
    }

    /// Tells senders and routes how a member's links that are `now_down` differ from the held record.
    pub(super) fn announce_links(&mut self, isd_as: IsdAs, now_down: &[IfId], now: Now) {
        let was_down = self.host.link_states.get(isd_as).map_or(&[][..], |old| old.down());
        let downs = now_down.iter().filter(|id| was_down.binary_search(id).is_err());
        let ups = was_down.iter().filter(|id| now_down.binary_search(id).is_err());
        for (&ifid, down) in downs.map(|id| (id, true)).chain(ups.map(|id| (id, false))) {
            self.events.push_back(Event::Link { isd_as, ifid, down });
            self.link_news.note((isd_as, ifid), down, now.mono);
        }
    }

    /// Tells the routes whose turn it is. Returns when to be called again.
    pub(super) fn follow_links(&mut self, now: Now) -> Mono {
        let changes = std::mem::take(&mut self.link_news.unsorted);
        if !changes.downs.is_empty() || !changes.ups.is_empty() || changes.has_unnamed_ups {
            self.find_concerned(&changes, now);
            self.map.iter_mut().for_each(|map| map.on_links_changed(&self.routes, &self.host));
        }
        let is_starved = self.host.work.is_starved(now.mono);
        for _ in 0..ROUTES_PER_POLL {
            let Some((id, change)) = self.link_news.take_turn(is_starved, now.mono) else { break };
            let (sets, host) = (&self.fetcher.sets, &mut self.host);
            self.stats.routes_told += 1;
            self.routes.update(id, &mut self.events, now, |route| match change {
                Change::Down => route.on_links_down(sets, host, now),
                Change::Up => route.on_links_up(host, now),
            });
        }
        self.link_news.next_turn()
    }

    fn find_concerned(&mut self, Changes { downs, ups, has_unnamed_ups }: &Changes, now: Now) {
        let (mut losers, mut gainers, mut strangers) = (Vec::new(), Vec::new(), Vec::new());
        let host = &mut self.host;
        for (id, route, footprint) in self.routes.with_footprints() {
            let left = |host: &Host| {
                let up = route.paths.iter().filter(|path| host.is_up(path));
                up.skip(route.doubted.0).take(FEW_PATHS / 2).count()
            };
            if downs.iter().any(|&end| footprint.may_cross(end)) {
                let up = || route.paths.iter().filter(|path| host.is_up(path));
                if !self.link_news.owes_downs(id)
                    && up().take(host.options.enough).count() == host.options.enough
                    && route.need(host, now.wall) == Need::Refresh
                {
                    route.was_spared.set(true);
                } else {
                    losers.push((left(host), id));
                }
            }
            if *has_unnamed_ups
                || ups.iter().any(|(end, _)| route.lost.contains_key(end))
                || !ups.is_empty() && route.may_lack_paths(host)
            {
                // A lookup under way must learn before its end that it may have missed the link.
                gainers.push((if route.fetching { 0 } else { left(host) }, id));
            }
            // No segment over a link that was down at its lookup could show that the link would serve it.
            let may_serve = |&(end, since): &(End, Mono)| {
                route.answered_at >= since
                    && !footprint.may_cross(end)
                    && ([host.me.isd(), route.dst.isd()].contains(&end.0.isd())
                        || host.is_core(end.0, now.wall))
            };
            strangers.extend(ups.iter().any(may_serve).then_some(id));
        }
        for id in strangers {
            self.routes.update(id, &mut self.events, now, |it| it.look_again_later(host, now));
        }
        self.link_news.spread(losers, Change::Down, now.mono);
        self.link_news.spread(gainers, Change::Up, now.mono);
    }
}

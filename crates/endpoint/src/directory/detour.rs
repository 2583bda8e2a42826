//! Paths around failures: made at once of the segments at hand, and asked for only if those give none.
//!
//! A route keeps a few dozen of the combinations that its sets allow. When failures take nearly all
//! of those, others are often left, and finding them takes no server.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use foldhash::fast::FixedState;
use tessa_clock::{Budget, Mono, Now};
use tessa_path::set::{Breadth, MAX_AVOIDED, Need, SetKind};
use tessa_path::{Path, Risk};
use tessa_wire::{IfId, IsdAs};

use super::answer::{FEW_PATHS, LONGEST_REST, LONGEST_RETRY};
use super::fetch::{Fetch, Names, Owner};
use super::held::Sets;
use super::host::{Host, Stock};
use super::lookups::WIDE_ORIGINS;
use super::map::Map;
use super::route::{ANY_AGE, RECENT, Refusal, RouteState, SECOND, Step, backoff, spread};
use super::{Directory, RouteId};

/// The most paths that a route has after failures.
pub(super) const MOST_PATHS: usize = 64;

/// The lookups that all senders of a host may cause. To a sender, overload and a dead peer look the
/// same as failed links, and lookups would make those worse. The burst is for real failures.
pub(super) const PLEAS: Budget = Budget::one_in(Duration::from_secs(2), PLEA_BURST as u64);
const PLEA_BURST: usize = 16;

/// Only the first of a burst go ahead of the servers' budgets. A failure strands few routes of a
/// host, and overload all of them.
const URGENT_PLEAS: usize = 2;

/// The longest pause between the lookups that one route's sender causes, while its trouble lasts.
const LONGEST_PAUSE: Duration = Duration::from_secs(16);

/// Failover has tried every path by then.
const REREAD_AFTER: Duration = Duration::from_secs(3);

/// Every host hears at the same moment that a link is down or up again. Those that can wait
/// spread their lookups over about this long.
pub(super) const RESTORE_AFTER: Duration = Duration::from_secs(20);

/// About so long after its repair, a link has new segments over it.
const BEACON_CROSSES_IN: Duration = Duration::from_secs(5);

/// What a route knows of the failures, and of its tries to get around them.
#[derive(Default)]
pub(super) struct Detour {
    /// The interfaces that its sender last suspected. It keeps a few paths that avoid them.
    pub avoid: Arc<[(IsdAs, IfId)]>,
    /// A hash of the suspects, segments and paths that last gave nothing.
    spent: u64,
    /// The lookups that its sender has caused in the present trouble, and when the next may follow.
    tries: u32,
    ask_from: Mono,
    /// When its sender last complained, and from when further complaints have its sets read anew.
    complained_at: Option<Mono>,
    reread_from: Mono,
}

impl Directory {
    /// The route's sender does not get through, and suspects these interfaces, the likeliest first.
    /// Adds paths that avoid them, if the segments at hand allow it. If not, it adds what avoids the
    /// likeliest, and asks for a few segments that avoid all. Lookups are rationed, so repeat the
    /// call while the trouble lasts.
    pub fn more(&mut self, id: RouteId, mut avoid: Vec<(IsdAs, IfId)>, now: Now) {
        avoid.truncate(MAX_AVOIDED);
        let mut wanted = None;
        self.routes.update(id, &mut self.events, now, |route| {
            let (sets, host) = (&self.fetcher.sets, &mut self.host);
            route.detour.avoid = avoid.into();
            let has_suspects = !route.detour.avoid.is_empty();
            let is_helped =
                route.patch(sets, host, now) || has_suspects && route.has_clear_path(host);
            // While keys are being replaced, servers have little to give and no time to spare.
            let has_no_need = route.plan.due == Mono::NEVER || host.refreshes.is_lacking(now.mono);
            // The links may be sound, and the hop fields under a key that a member has lost.
            if route.detour.has_lasted(now.mono) && !has_no_need && host.pleas.take_spare(now.mono)
            {
                route.detour.reread_from = now.mono + LONGEST_PAUSE;
                route.requests.iter_mut().for_each(|it| it.renew_all());
                route.hurry(Need::Refresh, route.plan.step.max(Step::Usual), RECENT, now.mono);
            }
            let detour = &mut route.detour;
            if is_helped || now.mono < detour.ask_from || has_no_need {
                return;
            }
            // When plenty of diverse paths fail for no known cause, that is nearly always overload.
            let is_plain = has_suspects || route.paths.len() < host.options.enough;
            if if is_plain { host.pleas.take(now.mono) } else { host.pleas.take_spare(now.mono) } {
                let is_same_trouble = now.mono - detour.ask_from < LONGEST_PAUSE;
                detour.tries = if is_same_trouble { detour.tries.saturating_add(1) } else { 0 };
                detour.ask_from = now.mono + backoff(SECOND / 2, 2, detour.tries, LONGEST_PAUSE);
                let is_first = detour.tries == 0;
                if !is_first {
                    route.request_spares(host);
                    Map::serve(&mut self.map, id, route, now.mono);
                }
                if has_suspects {
                    wanted = Some(if is_first { Breadth::Usual } else { Breadth::All });
                } else {
                    let need = if is_plain { Need::TooFew } else { Need::Refresh };
                    route.hurry(need, route.plan.step.max(Step::Usual), RECENT, now.mono);
                }
            }
        });
        self.map.iter_mut().for_each(|map| map.wake(id, &self.routes, &self.host));
        if let Some(breadth) = wanted {
            self.ask_around(id, breadth, now);
        }
    }

    /// Asks for segments that avoid the route's suspects: from the near cores, or with
    /// [`Breadth::All`] from every core.
    fn ask_around(&mut self, id: RouteId, breadth: Breadth, now: Now) {
        let is_rare = self.host.pleas.available(now.mono) + URGENT_PLEAS >= PLEA_BURST;
        let (Some(route), host) = (self.routes.get(id), &self.host) else { return };
        // No answer can avoid all of our own ways up, or help below a core that is not above `dst`.
        let (sets, suspects) = (&self.fetcher.sets, &route.detour.avoid);
        let has_way_up =
            |avoid: &&[_]| host.core || sets.of_kind(SetKind::Up).any(|up| !up.crosses(avoid));
        let Some(avoid) = likeliest(suspects).find(has_way_up) else { return };
        let mut origins =
            likeliest(avoid).map(|avoid| host.origins(sets, route.dst, avoid, now.wall));
        let origins =
            origins.find(|origins| !origins.is_empty()).into_iter().flatten().take(WIDE_ORIGINS);
        let mut names = Names::from_iter([host.name(SetKind::Down(route.dst), Breadth::All)]);
        names.extend(origins.map(|core| host.name(SetKind::Origin(core), breadth)));
        let avoid = avoid.into();
        // What the caches hold is tried first, since many hosts may ask at once.
        let max_age = if breadth == Breadth::All { RECENT } else { ANY_AGE };
        let need = if is_rare && breadth < Breadth::All { Need::NoPath } else { Need::NoSpare };
        let (replica, losses) = (self.fetcher.replicas.primary(), host.trust.losses());
        let (owner, park) = (Owner::Detour(id), false);
        self.fetcher.start(Fetch {
            owner,
            names,
            need,
            max_age,
            park,
            avoid,
            is_patient: false,
            confirm: false,
            replica,
            started: now,
            losses,
        });
        self.stats.route_lookups += 1;
    }
}

impl RouteState {
    /// A new route starts with the paths that the host's other routes to its destination have the
    /// segments for, so that a new policy needs no server.
    pub fn inherit(&mut self, sets: &Sets, host: &mut Host, now: Now) {
        if sets.holds(SetKind::Down(self.dst)) {
            let stock = self.all_segments(sets, host, now);
            let limit = host.options.paths;
            self.paths = host.combine(&stock, (self.dst, &self.policy), &[], limit, now).into();
            self.is_inherited = true;
        }
    }

    /// Link states have taken some of its paths. It is looked up if it is left with too few,
    /// and at once only if the servers may have one, or it is left without a path.
    pub fn on_links_down(&mut self, sets: &Sets, host: &mut Host, now: Now) {
        if !self.note_cut(host) {
            return;
        }
        match self.need(host, now.wall) {
            Need::Refresh => return,
            Need::TooFew => return self.look_again_later(host, now),
            Need::NoPath | Need::NoSpare => {}
        }
        let stock = self.all_segments(sets, host, now);
        let paths = host.combine(&stock, (self.dst, &self.policy), &[], FEW_PATHS, now);
        self.add(paths, host);
        self.reduced = true;
        match self.need(host, now.wall) {
            // A lookup that is parked hears of whatever comes.
            Need::NoPath if self.plan.park && self.plan.need == Need::NoPath => {}
            Need::NoPath => {
                let step = if self.is_rekeyed { Step::Few } else { Step::Usual };
                self.hurry(Need::NoPath, step, RECENT, now.mono);
            }
            Need::NoSpare
                if self.may_gain_a_spare(&stock, host) && host.pleas.take_spare(now.mono) =>
            {
                self.hurry(Need::NoSpare, self.plan.step.max(Step::Usual), RECENT, now.mono);
            }
            Need::NoSpare => self.look_again_later(host, now),
            Need::TooFew | Need::Refresh => {}
        }
    }

    /// Whether all of its paths depend on something that neither end needs to reach a core.
    fn may_gain_a_spare(&self, Stock([ups, _, downs]): &Stock, host: &Host) -> bool {
        let mut excused = self.unavoidable.clone();
        for own in [ups, downs] {
            let open = own.iter().filter(|it| !host.link_states.blocks(it));
            excused.extend(Risk::common(open.map(|it| it.risks())));
        }
        let usable = self.paths.iter().filter(|path| host.is_up(path));
        RouteState::need_with(usable, &excused, host) == Need::NoSpare
    }

    /// A link is up again, which may be one that kept paths out.
    pub fn on_links_up(&mut self, host: &mut Host, now: Now) {
        let (need, has_regained) = (self.need(host, now.wall), self.lacks_a_repaired_link(host));
        self.has_missed_link |= self.fetching || has_regained;
        if need == Need::NoPath && (self.reduced || self.paths.is_empty()) {
            self.hurry(need, Step::Usual, RECENT, now.mono);
        } else if has_regained && !self.reduced {
            // Its spares were chosen as if the link did not exist. It looks again if this is too soon.
            self.look_again_in(BEACON_CROSSES_IN, host, now);
        } else if self.reduced || need < Need::Refresh {
            self.look_again_later(host, now);
        }
    }

    /// Whether any link's return may help it, as far as that shows without reading its paths.
    pub fn may_lack_paths(&self, host: &Host) -> bool {
        self.reduced
            || self.fetching
            || self.plan.need <= Need::NoSpare
            || self.paths.len() < self.doubted.0 + host.options.enough
            || self.lost.iter().any(|(end, lacked)| lacked.is_some() || is_out(host, end))
    }

    /// Remembers the links of its paths that are down, and says whether there are any.
    pub fn note_cut(&mut self, host: &Host) -> bool {
        let mut is_cut = false;
        for end in interfaces(&self.paths).filter(|end| host.link_states.is_down(end.0, end.1)) {
            self.lost.insert(end, None);
            is_cut = true;
        }
        self.is_cut |= is_cut;
        is_cut
    }

    /// The same if it was spared the news, before its paths change.
    pub fn note_spared_cut(&mut self, host: &Host) {
        if self.was_spared.take() {
            self.note_cut(host);
        }
    }

    /// Remembers the links of its paths that are out, since those paths may soon be gone.
    pub fn note_lost_links(&mut self, host: &Host) {
        let ends = interfaces(&self.paths);
        self.lost.extend(ends.filter(|end| is_out(host, end)).map(|end| (end, None)));
    }

    /// Whether a link that it has lost is up, and on none of its paths.
    fn lacks_a_repaired_link(&self, host: &Host) -> bool {
        self.lost.keys().any(|end| !is_out(host, end) && !crosses(&self.paths, end))
    }

    /// After an answer, it goes on looking for the repaired links that it lacks, ever less often.
    /// Another fault may keep their segments away for a long time.
    pub fn look_for_lost_links(&mut self, host: &mut Host, now: Now) {
        self.lost.retain(|end, lacked_since| {
            *lacked_since = lacked_since.or(Some(now.mono)).filter(|_| !is_out(host, end));
            lacked_since.is_none_or(|it| now.mono < it + LONGEST_REST && !crosses(&self.paths, end))
        });
        if let Some(&since) = self.lost.values().flatten().max() {
            let pause = ((now.mono - since) / 2).clamp(RESTORE_AFTER, LONGEST_RETRY);
            self.look_again_in(pause, host, now);
        }
    }

    pub fn look_again_later(&mut self, host: &mut Host, now: Now) {
        self.look_again_in(RESTORE_AFTER, host, now);
    }

    fn look_again_in(&mut self, pause: Duration, host: &mut Host, now: Now) {
        if !self.fetching && self.plan.due != Mono::NEVER {
            let due = self.plan.due.min(now.mono + spread(pause, &mut host.rng));
            (self.plan.due, self.plan.max_age) = (due, self.plan.max_age.min(pause / 8));
        }
    }

    /// Adds paths that avoid the suspects, or failing that the likeliest of them. Says whether it has
    /// added any that avoid all.
    pub fn patch(&mut self, sets: &Sets, host: &mut Host, now: Now) -> bool {
        let avoid = Arc::clone(&self.detour.avoid);
        let clear = self.paths.iter().filter(|path| self.detour.is_clear(path, host)).count();
        if self.plan.due == Mono::NEVER
            || clear >= if avoid.is_empty() { MOST_PATHS } else { FEW_PATHS / 2 }
        {
            return false;
        }
        let stock = self.all_segments(sets, host, now);
        let segments = stock.stamp();
        let hash = |route: &RouteState| {
            let paths =
                Vec::from_iter(route.paths.iter().map(|path| (path.hops(), host.is_up(path))));
            FixedState::default().hash_one((&avoid, segments, paths))
        };
        if hash(self) == self.detour.spent {
            return false;
        }
        let spent = hash(self);
        let limit = if avoid.is_empty() { MOST_PATHS } else { FEW_PATHS };
        let found = likeliest(&avoid).find_map(|some| {
            let paths = host.combine(&stock, (self.dst, &self.policy), some, limit, now);
            (!paths.is_empty()).then_some((paths, some.len() == avoid.len()))
        });
        let is_helped = found.map(|(paths, avoids_all)| (self.add(paths, host), avoids_all));
        if is_helped.is_none_or(|(has_added, _)| !has_added) {
            self.detour.spent = spent;
        }
        is_helped == Some((true, true))
    }

    fn has_clear_path(&self, host: &Host) -> bool {
        self.paths.iter().any(|path| self.detour.is_clear(path, host))
    }

    /// Every held segment that may lead to the destination, whoever asked for it.
    pub fn all_segments(&self, sets: &Sets, host: &mut Host, now: Now) -> Stock {
        let origins = host.origins(sets, self.dst, &[], now.wall).into_iter().map(SetKind::Origin);
        let kinds = [SetKind::Up, SetKind::Core(self.dst.isd()), SetKind::Down(self.dst)];
        let kinds = kinds.into_iter().chain(origins);
        host.stock(kinds.flat_map(|kind| sets.of_kind(kind).map(move |it| (kind, it))), now.wall)
    }

    /// Adds those of `paths` that it lacks, and says whether there were any.
    fn add(&mut self, mut paths: Vec<Path>, host: &Host) -> bool {
        paths.retain(|new| self.paths.iter().all(|old| old.hops() != new.hops()));
        paths.truncate(MOST_PATHS - FEW_PATHS);
        if paths.is_empty() {
            return false;
        }
        self.note_spared_cut(host);
        paths.extend(self.detour.clear_first(&self.paths, host).cloned());
        paths.truncate(MOST_PATHS.max(host.options.paths));
        paths.sort_by_key(Path::latency);
        (self.paths, self.why, self.refusal) = (paths.into(), None, Refusal::None);
        true
    }
}

impl Detour {
    /// Notes a complaint of the sender's, and says whether they have gone on for too long.
    fn has_lasted(&mut self, now: Mono) -> bool {
        if self.complained_at.replace(now).is_none_or(|last| now - last > LONGEST_PAUSE) {
            self.reread_from = self.reread_from.max(now + REREAD_AFTER);
        }
        now >= self.reread_from
    }

    /// Whether no link of the path is down or suspected.
    pub fn is_clear(&self, path: &Path, host: &Host) -> bool {
        host.is_up(path)
            && !path.links().flat_map(|link| link.0).any(|end| self.avoid.contains(&end))
    }

    /// Those of `paths` that are clear, and then the others.
    pub fn clear_first<'a>(
        &self,
        paths: &'a [Path],
        host: &Host,
    ) -> impl Iterator<Item = &'a Path> + use<'a> {
        let (clear, others): (Vec<_>, Vec<_>) = paths.iter().partition(|p| self.is_clear(p, host));
        clear.into_iter().chain(others)
    }
}

/// All `suspects`, then the likelier half, and so on down to the likeliest one.
fn likeliest<T>(suspects: &[T]) -> impl Iterator<Item = &[T]> {
    std::iter::successors(Some(suspects), |some| (some.len() > 1).then(|| &some[..some.len() / 2]))
}

/// Whether the interface is down, or its member shut out by a decision that can be undone.
pub(super) fn is_out(host: &Host, &(member, id): &(IsdAs, IfId)) -> bool {
    host.link_states.is_down(member, id)
        || host.trust.is_banned(member)
        || host.trust.is_withdrawn(member.isd())
}

fn crosses(paths: &[Path], end: &(IsdAs, IfId)) -> bool {
    interfaces(paths).any(|it| it == *end)
}

fn interfaces(paths: &[Path]) -> impl Iterator<Item = (IsdAs, IfId)> {
    paths.iter().flat_map(Path::links).flat_map(|link| link.0)
}

//! Whether news of a BIC's move could have reached this host.
//!
//! A name is used only while paths to its owner, and to at least half of that domain's cores, have been up for long
//! enough. That goes by signed link states, and by [soundings](super::sounding) for a cut that no replica signs or passes on.
//! Both tell a partition from replicas that are merely down.
//! `journal/names-across-partitions.md` has the other designs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tessa_clock::{Mono, Now, Wall};
use tessa_path::{LinkState, Path, Policy};
use tessa_trust::names::Unresolved;
use tessa_wire::{IfId, IsdAs};

use super::host::Host;
use super::sounding::{ROUND, Sounding};
use super::{Asker, Directory, RouteId};

/// How long names have to cross a link that has returned: as long as a revocation has. They take about a second.
const SPREAD_WITHIN: Duration = Duration::from_secs(5);
/// An owner is not called out of reach until its first lookups have had this long: a server's deadline.
const FIRST_LOOKUP: Duration = Duration::from_secs(1);
/// Stands for every interface of a member.
const ANY: IfId = 0;

/// Whether an owner may be paid.
pub type Verdict = Result<(), Unresolved>;
/// That for each. One that is missing has yet to be judged.
pub type Reached = BTreeMap<IsdAs, Verdict>;

/// It grows with the members that have names, which the table bounds.
#[derive(Default)]
pub(super) struct Reach {
    /// Each with the time at which it was first asked about.
    owners: BTreeMap<IsdAs, Mono>,
    /// Those, and the cores of their domains.
    watched: BTreeMap<IsdAs, Watched>,
    /// The interfaces that may lately have been down, and from when each counts.
    returned: BTreeMap<(IsdAs, IfId), Mono>,
    /// The host may have missed link states before this.
    in_touch_since: Wall,
    /// The trust store's generation when the cores were last listed.
    cores_of: Option<u64>,
    next_sounding: Mono,
    due: Mono,
    news: Option<Reached>,
}

struct Watched {
    route: RouteId,
    paths: Arc<[Path]>,
    /// From when it has been in reach for long enough. Never, while no path is up.
    counts_from: Mono,
    sounding: Option<Sounding>,
    /// From when it counts again after soundings had lost it.
    sounded_from: Mono,
}

impl Reach {
    pub fn watch(&mut self, owner: IsdAs, now: Mono) {
        self.owners.entry(owner).or_insert(now);
        self.cores_of = None;
    }

    pub fn is_used(&self) -> bool {
        !self.owners.is_empty()
    }

    pub fn take_news(&mut self) -> Option<Reached> {
        self.news.take()
    }

    /// The host hears again, after a start, a pause or an outage of unknown history.
    pub fn on_in_touch(&mut self, host: &Host, now: Now) {
        self.in_touch_since = now.wall;
        host.link_states.iter().for_each(|state| self.doubt_links(state, now));
        self.judge_all(host, now.mono);
    }

    pub fn on_link_up(&mut self, end: (IsdAs, IfId), now: Mono) {
        self.returned.insert(end, now + SPREAD_WITHIN);
    }

    /// Call it for each, so that no partition begins and ends unseen between two polls.
    pub fn on_link_state(&mut self, member: IsdAs, host: &Host, now: Now) {
        let state = host.link_states.get(member);
        if let Some(state) = state.filter(|it| it.signed_at() < self.in_touch_since) {
            self.doubt_links(state, now);
        }
        self.judge_all(host, now.mono);
    }

    /// Sends the soundings that are due. A member with no path that is up and allowed is left to the link states.
    pub fn sound(&mut self, host: &Host, asker: &mut impl Asker, now: Mono) -> Mono {
        if self.next_sounding <= now {
            (self.next_sounding, self.due) = (now + ROUND, now);
            for (&member, it) in self.watched.iter_mut().filter(|it| *it.0 != host.me) {
                let is_usable = |path: &&Path| host.is_up(path) && asker.allows(path);
                let paths = Vec::from_iter(it.paths.iter().filter(is_usable));
                if paths.is_empty() {
                    it.rejoins(now);
                    it.sounding = None;
                } else {
                    let round = it.sounding.get_or_insert(Sounding::new(now)).round(&paths);
                    round.into_iter().for_each(|(number, path)| asker.sound(member, path, number));
                }
            }
        }
        self.next_sounding
    }

    pub fn on_sounded(&mut self, member: IsdAs, number: u16, now: Mono) {
        let Some(it) = self.watched.get_mut(&member) else { return };
        if it.rejoins(now) {
            self.due = now;
        }
        it.sounding.iter_mut().for_each(|sounding| sounding.on_reply(number, now));
    }

    /// The record before `state` is unknown, so this one may have taken back any link.
    fn doubt_links(&mut self, state: &LinkState, now: Now) {
        let left = SPREAD_WITHIN.saturating_sub(now.wall - state.signed_at());
        if !left.is_zero() {
            self.returned.insert((state.isd_as(), ANY), now.mono + left);
            self.watched.values_mut().for_each(|it| it.counts_from = Mono::NEVER);
        }
    }

    fn judge_all(&mut self, host: &Host, now: Mono) {
        self.returned.retain(|_, counts_from| now < *counts_from);
        self.watched.values_mut().for_each(|it| it.judge(&self.returned, host));
        self.due = now;
    }

    fn verdict(&self, owner: IsdAs, host: &Host, now: Now) -> Verdict {
        let counts_from =
            |it: &IsdAs| self.watched.get(it).map_or(Mono::NEVER, |it| it.in_reach_from(now.mono));
        let mut cores =
            Vec::from_iter(host.trust.cores(owner.isd(), now.wall).iter().map(counts_from));
        cores.sort_unstable();
        let half = cores.get(cores.len().saturating_sub(1) / 2).copied().unwrap_or(Mono::NEVER);
        match (counts_from(&owner), half) {
            (Mono::NEVER, _) => Err(Unresolved::OwnerApart(owner)),
            (_, Mono::NEVER) => Err(Unresolved::CoresApart(owner.isd())),
            (own, half) if now.mono < own.max(half) => Err(Unresolved::JustRejoined(owner)),
            _ => Ok(()),
        }
    }

    fn poll(&mut self, host: &Host, now: Now) -> Mono {
        if self.due <= now.mono {
            let verdicts = self.owners.iter().filter_map(|(&owner, &asked)| {
                let verdict = self.verdict(owner, host, now);
                (verdict.is_ok() || asked + FIRST_LOOKUP <= now.mono).then_some((owner, verdict))
            });
            self.news = Some(verdicts.collect());
            let timers =
                self.watched.values().flat_map(|it| [it.in_reach_from(now.mono), it.lost_at()]);
            let timers = timers.chain(self.owners.values().map(|&asked| asked + FIRST_LOOKUP));
            self.due = timers.filter(|&at| now.mono < at).min().unwrap_or(Mono::NEVER);
        }
        self.due
    }
}

impl Watched {
    fn in_reach_from(&self, now: Mono) -> Mono {
        if self.lost_at() <= now { Mono::NEVER } else { self.counts_from.max(self.sounded_from) }
    }

    fn lost_at(&self) -> Mono {
        self.sounding.as_ref().map_or(Mono::NEVER, Sounding::lost_at)
    }

    /// Whether soundings had lost it. Its wait then begins.
    fn rejoins(&mut self, now: Mono) -> bool {
        let was_lost = self.lost_at() <= now;
        if was_lost {
            self.sounded_from = now + SPREAD_WITHIN;
        }
        was_lost
    }

    /// A member stays in reach while some path is up, whichever that is.
    fn judge(&mut self, returned: &BTreeMap<(IsdAs, IfId), Mono>, host: &Host) {
        let counts_from = |path: &Path| {
            let ends = path.links().flat_map(|link| link.0).flat_map(|end| [end, (end.0, ANY)]);
            ends.filter_map(|end| returned.get(&end).copied()).max().unwrap_or(Mono(0))
        };
        let before = std::mem::replace(&mut self.counts_from, Mono::NEVER);
        for path in self.paths.iter().filter(|path| host.is_up(path)) {
            self.counts_from = self.counts_from.min(before).min(counts_from(path));
            if self.counts_from == Mono(0) {
                break;
            }
        }
    }
}

impl Directory {
    /// Keeps a route to each member that is watched. Names travel under no policy, so those have none.
    pub(super) fn keep_reach(&mut self, reach: &mut Reach, now: Now) -> Mono {
        let generation = self.host.trust.generation();
        let is_new = reach.cores_of.replace(generation) != Some(generation);
        if is_new {
            let mut domains = Vec::from_iter(reach.owners.keys().map(|it| it.isd()));
            domains.dedup();
            let cores = domains.into_iter().flat_map(|isd| self.host.trust.cores(isd, now.wall));
            let cores = Vec::from_iter(cores.copied());
            for &member in reach.owners.keys().chain(&cores) {
                reach.watched.entry(member).or_insert_with(|| Watched {
                    route: self.want(member, &Policy::default(), now),
                    paths: Arc::default(),
                    counts_from: Mono::NEVER,
                    sounding: None,
                    sounded_from: Mono(0),
                });
            }
            // They carry nothing, but after new keys a whole domain's payments wait for them.
            cores.iter().for_each(|core| self.on_used(reach.watched[core].route, now.mono, now));
            reach.due = now.mono;
        }
        for it in reach.watched.values_mut() {
            let paths = &self.routes.get(it.route).expect("it is never released").paths;
            if !Arc::ptr_eq(paths, &it.paths) {
                it.paths = Arc::clone(paths);
                it.judge(&reach.returned, &self.host);
                reach.due = now.mono;
            }
        }
        let due = reach.poll(&self.host, now);
        // The next poll looks new routes up.
        if is_new { now.mono } else { due }
    }
}

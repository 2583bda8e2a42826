//! Holds what clients saw against the promises. It knows the truth about links and disks, and asks
//! no replica for its opinion.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use tessa_clock::{MAX_SKEW, Mono};
use tessa_endpoint::directory::{Attempt, Event, Lookup, LookupId, NoPaths, Outcome, RouteId};
use tessa_path::{Policy, Segment, SegmentId, Version};
use tessa_store::Shelf;
use tessa_wire::{IsdAs, LinkTo};

use super::world::{NodeId, Observation, World};

const EXCLUDED_WITHIN: Duration = Duration::from_secs(5);
/// For a bounded set, and for a whole one.
const BUSY_WITHIN: [Duration; 2] = [Duration::from_millis(1_000), Duration::from_millis(1_300)];
/// The most that a question and its reply take between a host and its replica.
const HOST_ROUND_TRIP: Duration = Duration::from_millis(10);
/// A repaired link may be held down for this long: detection, damping and the flood.
const RESTORED_WITHIN: Duration = Duration::from_secs(40);

/// What the simulator checks, by the names of the lab's report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// A saved segment is on a majority of disks, and in every complete answer that it belongs in.
    SavedSegmentsStay,
    /// No answer holds an expired segment.
    OnlyValidSegments,
    /// No answer holds a link that has been dead for 5 s.
    RevokedExcluded5s,
    /// A running replica always replies, never says "no path" while a way is left, and answers
    /// in full once the faults are over.
    BusyWhenOverloaded,
    /// Across a hostile link, each message arrives once, within 1 s and within its policy.
    Failover1s,
    /// Once the faults are over, every member has its segments, within bounds and registered.
    BeaconingRecovers,
}

/// A broken promise.
#[derive(Clone, Debug)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// When, since the start.
    pub at: Duration,
    /// What happened.
    pub what: String,
}

/// How often each promise was put to the test.
pub type Tally = BTreeMap<Promise, u64>;

/// Runs a world and watches it.
#[derive(Default)]
pub struct Checker {
    /// The checks so far.
    pub checked: Tally,
    /// Those that failed.
    pub violations: Vec<Violation>,
    /// The last try of each lookup that has ended, by host.
    pub ended: Vec<(NodeId, Attempt)>,
    /// A domain has replaced its roots, which may have revoked any saved segment.
    pub rolled_over: bool,
    /// The longest that one of them took, retries included.
    pub slowest: Duration,
    saved: BTreeMap<(Shelf, SegmentId), Saved>,
    /// No promise is made for these any more, up to these versions.
    withdrawn: BTreeMap<SegmentId, Version>,
    asked: BTreeMap<(NodeId, LookupId), (Lookup, Duration)>,
    /// The routes that wait for paths or for a final refusal: where to, and since when.
    sought: BTreeMap<(NodeId, RouteId), (IsdAs, Duration)>,
    /// When each replica was last known to be dead or paused.
    last_away: BTreeMap<NodeId, Duration>,
    /// When each host's first try after that began and ended.
    tried_again: BTreeMap<(NodeId, NodeId), (Duration, Duration)>,
}

struct Saved {
    holder: IsdAs,
    /// Each version, and when it was saved; the newest last.
    versions: Vec<(Duration, Segment)>,
}

impl Checker {
    /// Has `host` ask one replica for every segment to `dst`, past all caches.
    pub fn look_up(&mut self, world: &mut World, host: NodeId, dst: IsdAs, replica: Option<usize>) {
        self.ask(world, host, Lookup { dst, replica, fresh: true, wide: true });
    }

    /// Has `host` ask as endpoints do: any replica, for a diverse few segments from its caches.
    pub fn look_up_cached(&mut self, world: &mut World, host: NodeId, dst: IsdAs) {
        self.ask(world, host, Lookup { dst, ..Lookup::default() });
    }

    /// Has `host` look for paths to `dst` as a new sender does, unless it is at that already.
    pub fn find(&mut self, world: &mut World, host: NodeId, dst: IsdAs) {
        let (directory, now) = world.directory(host);
        let route = directory.want(dst, &Policy::default(), now);
        if self.sought.insert((host, route), (dst, world.elapsed())).is_some() {
            world.directory(host).0.release(route);
        }
    }

    pub(super) fn ask(&mut self, world: &mut World, host: NodeId, lookup: Lookup) {
        let (directory, now) = world.directory(host);
        let id = directory.lookup(lookup, now);
        self.asked.insert((host, id), (lookup, world.elapsed()));
    }

    /// How many lookups are still being tried.
    pub fn open_lookups(&self) -> usize {
        self.asked.len()
    }

    /// Runs the world for `duration`. Faults must begin and end between calls.
    pub fn run_for(&mut self, world: &mut World, duration: Duration) {
        let until = world.elapsed() + duration;
        let away =
            |&node: &NodeId| world.replica(node).is_none() || world.nodes[node].backlog.is_some();
        self.last_away.extend(world.replicas().filter(away).map(|node| (node, until)));
        while let Some(observation) = world.next_observation(until) {
            match observation {
                Observation::Saved(holder, shelf, segment) => {
                    self.on_saved(world, holder, shelf, segment)
                }
                Observation::Withdrawn(id, up_to) => {
                    let newest = self.withdrawn.entry(id).or_default();
                    *newest = up_to.max(*newest);
                }
                Observation::Directory(host, Event::Lookup(attempt)) => {
                    self.on_attempt(world, host, attempt)
                }
                Observation::Directory(host, Event::Paths { route, .. }) => {
                    self.on_found(world, host, route, None)
                }
                Observation::Directory(host, Event::NoPaths { route, why })
                    if !why.is_transient() =>
                {
                    self.on_found(world, host, route, Some(why))
                }
                Observation::Directory(..) => {}
            }
        }
    }

    /// Counts one check.
    pub fn expect(
        &mut self,
        world: &World,
        promise: Promise,
        held: bool,
        what: impl FnOnce() -> String,
    ) {
        *self.checked.entry(promise).or_default() += 1;
        if !held {
            self.violations.push(Violation { promise, at: world.elapsed(), what: what() });
        }
    }

    fn on_saved(&mut self, world: &mut World, holder: IsdAs, shelf: Shelf, segment: Segment) {
        let saved = self
            .saved
            .entry((shelf, segment.id()))
            .or_insert(Saved { holder, versions: Vec::new() });
        if saved.versions.last().is_none_or(|(_, newest)| newest.version() < segment.version()) {
            saved.versions.push((world.elapsed(), segment));
            self.check_disks(world, Some(holder));
        }
    }

    /// Every saved segment must be on a majority of its holder's disks, counting those that were
    /// lost and are still being restored. Call it after a fault too.
    pub fn check_disks(&mut self, world: &mut World, only: Option<IsdAs>) {
        if self.rolled_over {
            return;
        }
        let holders: BTreeSet<IsdAs> = self.saved.values().map(|saved| saved.holder).collect();
        for holder in holders.into_iter().filter(|&holder| only.is_none_or(|only| only == holder)) {
            let replicas = world.replicas_of(holder);
            let lost: Vec<bool> = replicas.clone().map(|node| world.has_lost_data(node)).collect();
            let disks: Vec<_> =
                replicas.map(|node| versions_on(&world.nodes[node].disk.durable)).collect();
            let mut short = None;
            for (key, saved) in self.saved.iter().filter(|(_, saved)| saved.holder == holder) {
                let Some((_, segment)) = saved.versions.last().filter(|(_, newest)| {
                    newest.servable(world.wall()) && !self.is_withdrawn(newest)
                }) else {
                    continue;
                };
                let holds = |&(disk, &lost): &(&BTreeMap<_, _>, &bool)| {
                    lost || disk.get(key) >= Some(&segment.version())
                };
                if disks.iter().zip(&lost).filter(holds).count() <= disks.len() / 2 {
                    short = Some(format!(
                        "{segment:?} is saved at {holder}, but on no majority of its disks"
                    ));
                }
            }
            self.expect(world, Promise::SavedSegmentsStay, short.is_none(), || {
                short.unwrap_or_default()
            });
        }
    }

    fn is_withdrawn(&self, segment: &Segment) -> bool {
        self.withdrawn.get(&segment.id()) >= Some(&segment.version())
    }

    fn on_found(
        &mut self,
        world: &mut World,
        host: NodeId,
        route: RouteId,
        refusal: Option<NoPaths>,
    ) {
        let Some((dst, began)) = self.sought.remove(&(host, route)) else { return };
        world.directory(host).0.release(route);
        let src = world.isd_as(host);
        if has_way(world, [src, dst], began) {
            self.expect(world, Promise::BusyWhenOverloaded, refusal.is_none(), || {
                format!("a sender in {src} was told {refusal:?}, although a way is left")
            });
        }
    }

    fn on_attempt(&mut self, world: &World, host: NodeId, attempt: Attempt) {
        let Some(&(Lookup { dst, fresh, wide, .. }, first_try)) =
            self.asked.get(&(host, attempt.id))
        else {
            return;
        };
        let (src, began) =
            (world.isd_as(host), attempt.started.mono - Mono::START + world.nodes[host].started_at);
        let node = world.replicas_of(src).start + attempt.replica;
        let asked =
            || format!("{src}/control-{} was asked for {dst} at {began:.3?}", attempt.replica + 1);

        // After a replica was away, a host's first try may still go into the old connection.
        let (away, tried) =
            (self.last_away.get(&node), self.tried_again.get(&(host, node)).copied());
        let was_there =
            away.is_none_or(|&away| tried.is_some_and(|(start, end)| away < start && end < began));
        if away.is_some_and(|&away| away < began && tried.is_none_or(|(start, _)| start <= away)) {
            self.tried_again.insert((host, node), (began, world.elapsed()));
        }
        if was_there {
            let replied = attempt.outcome != Outcome::NoReply;
            self.expect(world, Promise::BusyWhenOverloaded, replied, || {
                format!("{}, and did not reply", asked())
            });
            if let Outcome::Busy { .. } = attempt.outcome {
                let took = world.elapsed() - began;
                let is_in_time = took <= BUSY_WITHIN[usize::from(wide)] + HOST_ROUND_TRIP;
                self.expect(world, Promise::BusyWhenOverloaded, is_in_time, || {
                    format!("{}, and said busy only after {took:.3?}", asked())
                });
            }
        }
        if let Outcome::Answered { partial } = attempt.outcome {
            let expired = attempt.segments().find(|segment| segment.expiry() <= world.wall());
            self.expect(world, Promise::OnlyValidSegments, expired.is_none(), || {
                format!("{}, and gave the expired {expired:?}", asked())
            });
            let is_revoked = |slot: usize| {
                world.links.ends[slot]
                    .broken_since
                    .is_some_and(|since| since + EXCLUDED_WITHIN <= began)
            };
            if (0..world.links.ends.len()).any(is_revoked) {
                let revoked =
                    attempt.segments().find(|segment| slots(world, segment).any(is_revoked));
                self.expect(world, Promise::RevokedExcluded5s, revoked.is_none(), || {
                    format!("{}, and gave {revoked:?}", asked())
                });
            }
            if !partial && has_way(world, [src, dst], began) {
                self.expect(
                    world,
                    Promise::BusyWhenOverloaded,
                    joins(&attempt, [src, dst]),
                    || format!("{}, and said that there is no path", asked()),
                );
            }
            if !partial && fresh && wide && !self.rolled_over {
                let missing = self.missing(world, &attempt, [src, dst], began).cloned();
                self.expect(world, Promise::SavedSegmentsStay, missing.is_none(), || {
                    format!("{}, and left out {missing:?}", asked())
                });
            }
        }
        if attempt.last {
            self.asked.remove(&(host, attempt.id));
            self.slowest = self.slowest.max(world.elapsed() - first_try);
            self.ended.push((host, attempt));
        }
    }

    /// An up, core or down segment for `src` and `dst` that was saved before the lookup began, and
    /// that nothing excuses from the answer.
    fn missing(
        &self,
        world: &World,
        attempt: &Attempt,
        [src, dst]: [IsdAs; 2],
        began: Duration,
    ) -> Option<&Segment> {
        let is_disturbed = |slot| is_disturbed(world, slot, began);
        // With a dead link anywhere, a core may be out of reach, and its down segments of no use.
        let all_connected = !(0..world.links.ends.len()).any(is_disturbed);
        // A core needs only its own core segments.
        let is_core = world.blueprint.topology.network(src).is_some_and(|network| network.core);
        let ends_near =
            |core: &Segment| core.last() == src || !is_core && core.last().isd() == src.isd();
        let due = self.saved.iter().filter_map(|(&(shelf, _), saved)| {
            let (_, segment) = saved.versions.iter().rfind(|&&(at, _)| at < began)?;
            let belongs = match shelf {
                Shelf::Up => segment.last() == src,
                Shelf::Down => segment.last() == dst && all_connected,
                Shelf::Core => {
                    ends_near(segment) && segment.first().isd() == dst.isd() && all_connected
                }
                Shelf::Beacon => false,
            };
            let lives = segment.servable(world.wall() + MAX_SKEW)
                && segment.hops().len() > 1
                && !self.is_withdrawn(segment);
            (belongs && lives && !slots(world, segment).any(is_disturbed)).then_some(segment)
        });
        due.into_iter().find(|due| {
            !attempt.segments().any(|got| got.id() == due.id() && got.version() >= due.version())
        })
    }
}

/// Whether the link at this end may rightly be withheld from a lookup that began then.
fn is_disturbed(world: &World, slot: usize, began: Duration) -> bool {
    let is_drained = |slot: usize| {
        let end = world.blueprint.topology.end(slot);
        let folder = world.changed_folders.get(&world.blueprint.member_index(end.isd_as));
        folder.is_some_and(|member| member.settings.drained.contains(&end.id))
    };
    let end = &world.links.ends[slot];
    is_drained(slot)
        || is_drained(slot ^ 1)
        || world.links.was_mute(slot)
        || end.broken_since.is_some()
        || end.last_broken.is_some_and(|at| began < at + RESTORED_WITHIN)
}

/// Whether links that nothing has disturbed lead up from `src`, between cores and down to `dst`.
fn has_way(world: &World, [src, dst]: [IsdAs; 2], began: Duration) -> bool {
    let topology = &world.blueprint.topology;
    let is_sound = |at: usize| !(2 * at..2 * at + 2).any(|slot| is_disturbed(world, slot, began));
    let sound = Vec::from_iter((0..).zip(&topology.links).filter(|&(at, _)| is_sound(at)));
    // Each with the domains on the way there, since no path enters one twice.
    let reach = |from: IsdAs, across: bool| {
        let mut open = vec![(from, vec![from.isd()])];
        let mut seen = BTreeSet::new();
        while let Some((here, domains)) = open.pop() {
            for (_, link) in &sound {
                let next = match link.kind {
                    LinkTo::Child if link.b.isd_as == here => link.a.isd_as,
                    LinkTo::Core if across && link.b.isd_as == here => link.a.isd_as,
                    LinkTo::Core if across && link.a.isd_as == here => link.b.isd_as,
                    _ => continue,
                };
                let mut domains = domains.clone();
                domains.extend((next.isd() != here.isd()).then_some(next.isd()));
                let returns = domains[..domains.len() - 1].contains(&next.isd());
                if !returns && seen.insert((next, domains.clone())) {
                    open.push((next, domains));
                }
            }
        }
        let reached = seen.into_iter().map(|(member, _)| member).chain([from]);
        BTreeSet::from_iter(reached.filter(|&it| topology.network(it).is_some_and(|it| it.core)))
    };
    !reach(src, true).is_disjoint(&reach(dst, false))
}

/// Whether an answer's segments lead from `src` to `dst`.
fn joins(answer: &Attempt, [src, dst]: [IsdAs; 2]) -> bool {
    let above = |members: BTreeSet<IsdAs>| -> BTreeSet<IsdAs> {
        let segments = answer.segments().filter(|segment| members.contains(&segment.last()));
        segments.map(|segment| segment.first()).chain(members.iter().copied()).collect()
    };
    !above(above([src].into())).is_disjoint(&above([dst].into()))
}

/// One end of each link that a segment crosses.
fn slots<'a>(world: &'a World, segment: &'a Segment) -> impl Iterator<Item = usize> + 'a {
    segment.hops().iter().filter_map(|hop| world.blueprint.slot(hop.isd_as, hop.ingress))
}

/// The newest version of each segment in a log, read from the documented format alone.
fn versions_on(log: &[u8]) -> BTreeMap<(Shelf, SegmentId), Version> {
    const SHELVES: [Shelf; 4] = [Shelf::Beacon, Shelf::Up, Shelf::Core, Shelf::Down];
    let (mut versions, mut rest) = (BTreeMap::new(), log.get(20..).unwrap_or_default());
    while let Some((frame, after)) = rest
        .first_chunk()
        .and_then(|&length| rest.split_at_checked(12 + u32::from_be_bytes(length) as usize))
    {
        // After the frame's header come the tag and length of the entry's head, and then its kind.
        if let Some(&shelf) =
            frame.get(14).and_then(|kind| SHELVES.get(usize::from(kind.checked_sub(3)?)))
            && let Some((&id, version)) = frame.get(23..59).and_then(<[u8]>::split_first_chunk)
            && let Ok(version) = version.try_into()
        {
            versions.insert((shelf, SegmentId(id)), Version::from_bytes(version));
        }
        rest = after;
    }
    versions
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Promise::SavedSegmentsStay => "saved_segments_stay",
            Promise::OnlyValidSegments => "only_valid_segments",
            Promise::RevokedExcluded5s => "revoked_excluded_5s",
            Promise::BusyWhenOverloaded => "busy_when_overloaded",
            Promise::Failover1s => "failover_1s",
            Promise::BeaconingRecovers => "beaconing_recovers",
        })
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} broke at {:.3?}: {}", self.promise, self.at, self.what)
    }
}

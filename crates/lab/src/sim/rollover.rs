//! A rollover in virtual time: how soon paths follow it, and what it costs.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tessa_endpoint::directory::RouteId;
use tessa_path::{Path, Policy, all_fall_to};
use tessa_trust::TrcId;
use tessa_wire::{Isd, IsdAs};

use super::{NodeId, World};

const STEP: Duration = Duration::from_millis(50);
const FIRST: Duration = Duration::from_secs(5);
const WATCH: Duration = Duration::from_secs(12);

/// Hosts and the routes that they keep.
pub struct Routes(Vec<(NodeId, RouteId)>);

/// What happened in the 12 s after a rollover.
#[derive(Debug, Default)]
pub struct Aftermath {
    /// Until every route had a path under the new TRC.
    pub recovered: Option<Duration>,
    /// The most routes that had no trusted path at one time.
    pub most_untrusted: usize,
    /// The most routes that had no path at all to send on.
    pub most_stranded: usize,
    /// Routes that one cut link would leave without a path 5 s after it, and would not have before.
    pub fragile: usize,
    /// Lookups that hosts made in those 5 s.
    pub lookups: u64,
    /// Signatures that hosts checked in those 5 s.
    pub checked_by_hosts: u64,
    /// Signatures that replicas made in those 5 s.
    pub signed_first: u64,
    /// Signatures that replicas made on segments and withdrawals.
    pub signatures_made: u64,
    /// Signatures that replicas checked.
    pub signatures_checked: u64,
    /// Certificates that CAs issued to members.
    pub certificates: u64,
}

impl World {
    /// Gives each member a host with routes to so many random others, and waits for their paths.
    pub fn keep_routes(&mut self, peers: usize) -> Routes {
        let members: Vec<IsdAs> =
            self.blueprint.members.iter().map(|m| m.topology.isd_as).collect();
        let mut routes = Vec::new();
        for &member in &members {
            let others = members.iter().copied().filter(|&other| other != member);
            let (chosen, host) = (self.rng.choose_multiple(others, peers), self.add_host(member));
            let (directory, now) = self.directory(host);
            routes.extend(
                chosen.into_iter().map(|to| (host, directory.want(to, &Policy::default(), now))),
            );
        }
        self.run_for(Duration::from_secs(10));
        routes.retain(|&(host, route)| !self.directory(host).0.paths(route).is_empty());
        Routes(routes)
    }

    /// Replaces a domain's roots with no grace, as the lab does: only its issuing members are told.
    pub fn roll_over(&mut self, isd: Isd, new_keys: bool) -> TrcId {
        self.roll_over_within(Duration::ZERO, isd, new_keys)
    }

    /// The same with a grace period.
    pub fn roll_over_within(&mut self, grace: Duration, isd: Isd, new_keys: bool) -> TrcId {
        let now = self.wall();
        let domain = self.rolled.entry(isd).or_insert_with(|| self.blueprint.domains[&isd].clone());
        let new_key =
            &mut super::keys::maker(self.blueprint.seed.map(|seed| (seed, domain.trc().id())));
        domain.roll_over_with(grace, new_keys, new_key, now).expect("next keys are enrolled");
        self.reload_issuers(isd)
    }

    /// Moves all of a domain's members on to their next keys, as `tessa pki retire --all` does.
    pub fn retire_keys(&mut self, isd: Isd) {
        let domain = self.rolled.entry(isd).or_insert_with(|| self.blueprint.domains[&isd].clone());
        domain.retire_keys().expect("next keys are enrolled");
        self.reload_issuers(isd);
    }

    /// Has a changed domain's issuing members read their folders, and returns its TRC.
    fn reload_issuers(&mut self, isd: Isd) -> TrcId {
        let domain = &self.rolled[&isd];
        let (trc, members) = (domain.trc().id(), domain.chains().map(|chain| chain.isd_as()));
        let issuers: Vec<IsdAs> = members.filter(|&ia| domain.authority(ia).is_some()).collect();
        issuers.into_iter().for_each(|issuer| self.reload(issuer, |_| {}));
        trc
    }

    /// Rolls a domain over, and watches what becomes of `routes`.
    pub fn watch_rollover(&mut self, isd: Isd, new_keys: bool, routes: &Routes) -> Aftermath {
        let signatures = |world: &mut World| {
            ["made", "checked"]
                .map(|what| world.metric_sum(&format!("tessa_signatures_{what}_total")) as u64)
        };
        let (before, start) = (signatures(self), self.elapsed());
        let (was_fragile, asked) = (self.fragile(routes), self.hosts_work(routes));
        let (trc, mut aftermath) = (self.roll_over(isd, new_keys), Aftermath::default());
        while self.elapsed() - start < WATCH {
            self.run_for(STEP);
            if self.elapsed() - start == FIRST {
                let work = self.hosts_work(routes);
                (aftermath.lookups, aftermath.checked_by_hosts) =
                    (work.0 - asked.0, work.1 - asked.1);
                aftermath.fragile = self.fragile(routes).difference(&was_fragile).count();
                aftermath.signed_first = signatures(self)[0] - before[0];
            }
            let (mut behind, mut untrusted, mut stranded) = (0, 0, 0);
            for &(host, route) in &routes.0 {
                let (directory, now) = self.directory(host);
                let (paths, trust) = (directory.paths(route), directory.trust());
                let under = |serial| {
                    let vouched = |member: IsdAs, key_id: &[u8]| {
                        let vouching = trust.vouching_trc(member, key_id, now.wall);
                        member.isd() != isd || vouching.is_some_and(|by| by.serial >= serial)
                    };
                    paths.iter().any(|path| all_signers(path, vouched))
                };
                let renewed = under(trc.serial);
                behind += usize::from(!renewed);
                untrusted += usize::from(!renewed && !under(0));
                stranded += usize::from(paths.is_empty());
            }
            if behind == 0 {
                aftermath.recovered.get_or_insert(self.elapsed() - start);
            }
            aftermath.most_untrusted = aftermath.most_untrusted.max(untrusted);
            aftermath.most_stranded = aftermath.most_stranded.max(stranded);
        }
        let after = signatures(self);
        Aftermath {
            signatures_made: after[0] - before[0],
            signatures_checked: after[1] - before[1],
            certificates: self.certificates_under(trc),
            ..aftermath
        }
    }

    /// The routes that one cut link would leave without a path.
    fn fragile(&mut self, routes: &Routes) -> BTreeSet<(NodeId, RouteId)> {
        let is_fragile = |&(host, route): &(NodeId, RouteId)| {
            all_fall_to(&self.directory(host).0.paths(route), 1, &|_| true)
        };
        routes.0.iter().copied().filter(is_fragile).collect()
    }

    /// The lookups that the routes' hosts have made, and the signatures that they have checked.
    pub fn hosts_work(&mut self, routes: &Routes) -> (u64, u64) {
        let hosts: BTreeSet<NodeId> = routes.0.iter().map(|&(host, _)| host).collect();
        hosts.into_iter().map(|host| self.directory(host).0.stats()).fold((0, 0), |sum, stats| {
            (sum.0 + stats.route_lookups, sum.1 + stats.signatures_checked)
        })
    }

    /// How many member certificates under `trc` the first replica holds.
    fn certificates_under(&self, trc: TrcId) -> u64 {
        let Some(trust) = self.replica(0).map(|replica| replica.trust()) else { return 0 };
        let chains = trust.members(trc.isd).flat_map(|member| trust.chains(member));
        chains.filter(|chain| trust.standing(chain, self.wall()) == Ok(trc)).count() as u64
    }
}

impl Routes {
    /// How many there are.
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// The present paths of each.
    pub fn paths(&self, world: &mut World) -> Vec<Arc<[Path]>> {
        self.0.iter().map(|&(host, route)| world.directory(host).0.paths(route)).collect()
    }
}

fn all_signers(path: &Path, test: impl Fn(IsdAs, &[u8]) -> bool) -> bool {
    path.segments().all(|segment| {
        segment.hops().iter().enumerate().all(|(at, hop)| test(hop.isd_as, segment.key_id(at)))
    })
}

#[cfg(test)]
mod tests {
    use tessa_endpoint::directory::{Event, Lookup, Outcome};
    use tessa_path::set::Standing;
    use tessa_store::Shelf;

    use super::*;
    use crate::sim::{Blueprint, Census, Exposure, Fault, Observation, Weakened};
    use crate::topology::Shape;

    /// Two domains, where every member has routes to all others.
    fn settled(shape: Shape) -> (World, Routes) {
        let networks = shape.networks;
        let topology = shape.generate().unwrap();
        let mut world =
            World::new(&Blueprint::new(topology, Duration::from_secs(21_600)).unwrap(), 1);
        world.run_for(Duration::from_secs(60));
        let routes = world.keep_routes(networks - 1);
        assert_eq!(routes.count(), networks * (networks - 1));
        (world, routes)
    }

    fn path_counts(world: &mut World, routes: &Routes) -> Vec<usize> {
        routes.0.iter().map(|&(host, route)| world.directory(host).0.paths(route).len()).collect()
    }

    fn in_time(aftermath: &Aftermath, seconds: f64) -> bool {
        aftermath.recovered.is_some_and(|after| after.as_secs_f64() <= seconds)
    }

    #[test]
    fn paths_follow_a_rollover_in_time_and_kept_keys_sign_nothing_again() {
        let (mut world, routes) = settled(Shape::new(18, 2, 5));
        let networks = &world.blueprint.topology.networks;
        let members = networks.iter().filter(|net| net.isd_as.isd() == 1).count() as u64;

        let kept = world.watch_rollover(1, false, &routes);
        assert!(in_time(&kept, 2.0), "{kept:?}");
        assert_eq!((kept.signatures_made, kept.certificates, kept.most_untrusted), (0, members, 0));

        let replaced = world.watch_rollover(1, true, &routes);
        assert!(in_time(&replaced, 5.0), "{replaced:?}");
        assert_eq!((replaced.certificates, replaced.most_stranded), (members, 0));
    }

    #[test]
    fn a_rollover_has_each_key_announced_once_and_not_while_paths_are_replaced() {
        let (mut world, _) = settled(Shape::new(18, 2, 5));
        let mut announced_in = |new_keys: Option<bool>, seconds| {
            world.effort = Default::default();
            new_keys.map(|new_keys| world.roll_over(1, new_keys));
            world.run_for(Duration::from_secs(seconds));
            world.effort.sent(&["announcements"])
        };
        for new_keys in [false, true] {
            assert_eq!(announced_in(Some(new_keys), 30), 0);
            assert!(announced_in(None, 160) > 0);
            assert_eq!(announced_in(None, 120), 0);
        }
    }

    #[test]
    fn new_keys_leave_no_route_fragile_and_all_paths_return() {
        let (mut world, routes) = settled(Shape { link_factor: 2, ..Shape::new(30, 2, 8) });
        let before = path_counts(&mut world, &routes);

        let first = world.watch_rollover(1, true, &routes);
        assert!(in_time(&first, 5.0) && first.fragile == 0, "{first:?}");
        assert!(first.lookups < 2 * routes.count() as u64, "{first:?}");

        world.run_for(Duration::from_secs(10));
        let after = path_counts(&mut world, &routes);
        let short = before.iter().zip(after).filter(|&(&before, after)| after < before.min(20));
        assert_eq!(short.collect::<Vec<_>>(), []);
        let topology = &world.blueprint.topology;
        assert_eq!(Census::of(&world).flaws(topology, &topology.graph()), Vec::<String>::new());
    }

    /// With so many cores, the refill takes most of a minute.
    #[test]
    fn segments_that_a_cut_takes_before_the_refill_are_made_up_for() {
        let topology = Shape { cores: Some(36), ..Shape::new(36, 3, 8) }.generate().unwrap();
        let blueprint = Blueprint::new(topology, Duration::from_secs(21_600)).unwrap();
        let [from, to] = ["1-ff00:1:2", "3-ff00:3:a"].map(|core| core.parse().unwrap());
        let mut world = World::new(&blueprint, 1);
        world.run_for(Duration::from_secs(20));
        let host = world.add_host(from);
        let (directory, now) = world.directory(host);
        let route = directory.want(to, &Policy::default(), now);
        world.run_for(Duration::from_secs(2));
        world.roll_over(1, true);
        world.run_for(Duration::from_secs(5));
        world.begin(Fault::Cut(blueprint.slot(to, 7).unwrap()));
        world.run_for(Duration::from_secs(15));
        let count = world.directory(host).0.paths(route).len();
        assert!(count >= 20, "{count}");
    }

    #[test]
    fn at_no_time_after_new_keys_does_one_router_take_all_of_a_routes_paths() {
        let topology = Shape::new(100, 3, 12).generate().unwrap();
        let mut world =
            World::new(&Blueprint::new(topology, Duration::from_secs(21_600)).unwrap(), 1);
        world.run_for(Duration::from_secs(20));
        let routes = world.keep_routes(3);
        let before = Exposure::of(&mut world, &routes);
        world.roll_over(1, true);
        for second in 1..=12 {
            world.run_for(Duration::from_secs(1));
            let weakened = Exposure::of(&mut world, &routes).weakened_since(&before);
            assert_eq!(weakened, Weakened::default(), "after {second} s");
        }
    }

    #[test]
    fn a_cores_first_new_paths_leave_by_more_than_one_router() {
        let (mut world, mut routes) = settled(Shape { link_factor: 2, ..Shape::new(36, 2, 8) });
        let blueprint = Arc::clone(&world.blueprint);
        let routers_used = |world: &mut World, (host, route)| {
            let topology = &blueprint.members[blueprint.member_index(world.isd_as(host))].topology;
            let paths = world.directory(host).0.paths(route);
            let (directory, now) = world.directory(host);
            let is_good = |s| Standing::of(s, directory.trust(), now.wall) == Standing::Good;
            let good = paths.iter().filter(|path| path.segments().all(is_good));
            let routers = good.filter_map(|path| topology.router_of(path.first_egress()));
            let abroad = paths[0].hops().last().unwrap().isd_as.isd() != topology.isd_as.isd();
            let used = routers.map(|router| router.internal_addr).collect::<BTreeSet<_>>().len();
            if topology.core && abroad { used } else { 0 }
        };
        routes.0.retain(|&route| routers_used(&mut world, route) > 1);
        assert!(routes.count() > 50);
        world.roll_over(1, true);
        world.run_for(Duration::from_millis(500));
        for _ in 0..45 {
            world.run_for(Duration::from_millis(100));
            routes.0.retain(|&route| {
                let used = routers_used(&mut world, route);
                assert_ne!(used, 1, "after {:?}", world.elapsed());
                used == 0
            });
        }
        assert_eq!(routes.count(), 0);
    }

    #[test]
    fn while_keys_change_lookups_get_the_few_segments_and_are_told_so() {
        let (mut world, routes) = settled(Shape { link_factor: 2, ..Shape::new(12, 2, 5) });
        let (host, dst) = (routes.0[routes.count() - 1].0, world.isd_as(routes.0[4 * 11].0));
        let ask = |world: &mut World, after| {
            world.run_for(Duration::from_millis(after));
            let (directory, now) = world.directory(host);
            directory.lookup(Lookup { dst, fresh: true, ..Lookup::default() }, now);
            let until = world.elapsed() + Duration::from_secs(2);
            let mut news = std::iter::from_fn(|| world.next_observation(until));
            let answer = news.find_map(|news| match news {
                Observation::Directory(_, Event::Lookup(attempt)) if attempt.last => Some(attempt),
                _ => None,
            });
            answer.map(|attempt| (attempt.segments().count(), attempt.outcome)).unwrap()
        };
        world.roll_over(1, true);
        let (few, during) = ask(&mut world, 150);
        let (all, after) = ask(&mut world, 20_000);
        assert_eq!([during, after], [true, false].map(|partial| Outcome::Answered { partial }));
        assert!(0 < few && few < all, "{few} of {all}");
    }

    #[test]
    fn a_sender_whose_nearest_cores_hang_gets_new_paths_from_another() {
        let shape = Shape { link_factor: 2, ..Shape::new(36, 2, 8) };
        let (mut world, mut routes) = settled(shape);
        let nearest_first = |member| {
            let replica = world.replica(world.replicas_of(member).start).unwrap();
            let mut ups = Vec::from_iter(replica.store().segments(Shelf::Up));
            ups.sort_by_key(|up| up.latency_us());
            let mut seen = BTreeSet::new();
            (member, Vec::from_iter(ups.iter().map(|up| up.first()).filter(|&c| seen.insert(c))))
        };
        let members = world.blueprint.topology.networks.iter().map(|net| net.isd_as);
        let mut members = members.filter(|member| member.isd() == 2).map(nearest_first);
        let borders = |core| {
            let replica = world.replica(world.replicas_of(core).start).unwrap();
            replica.member().topology.interfaces().any(|link| link.isd_as.isd() == 1)
        };
        let (sender, cores) = members.find(|(_, c)| c.len() == 3 && borders(c[2])).unwrap();
        routes.0.retain(|&(host, route)| {
            let paths = world.directory(host).0.paths(route);
            world.isd_as(host) == sender && paths[0].hops().last().unwrap().isd_as.isd() == 1
        });
        for node in cores[..2].iter().flat_map(|&core| world.replicas_of(core)).collect::<Vec<_>>()
        {
            world.begin(Fault::Pause(node));
        }
        let aftermath = world.watch_rollover(1, true, &routes);
        assert!(in_time(&aftermath, 9.0) && aftermath.most_stranded == 0, "{aftermath:?}");
    }

    #[test]
    fn a_sender_without_a_majority_at_home_follows_new_keys_elsewhere() {
        for running in 0..3 {
            let (mut world, mut routes) = settled(Shape::new(12, 2, 5));
            let networks = &world.blueprint.topology.networks;
            let sender = networks.iter().rfind(|net| net.isd_as.isd() == 2).unwrap().isd_as;
            routes.0.retain(|&(host, _)| world.isd_as(host) == sender);
            for (_, node) in (0..).zip(world.replicas_of(sender)).filter(|&(at, _)| at != running) {
                world.begin(Fault::Pause(node));
            }
            let aftermath = world.watch_rollover(1, true, &routes);
            assert!(in_time(&aftermath, 9.0), "{running}: {aftermath:?}");
            assert_eq!(aftermath.most_stranded, 0, "{running}: {aftermath:?}");
        }
    }
}

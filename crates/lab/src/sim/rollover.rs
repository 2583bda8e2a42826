//! A rollover in virtual time: how soon paths follow it, and what it costs.

use std::time::Duration;

use tessa_endpoint::directory::RouteId;
use tessa_path::{Path, Policy};
use tessa_trust::TrcId;
use tessa_wire::{Isd, IsdAs};

use super::{NodeId, World};

const STEP: Duration = Duration::from_millis(50);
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
        let now = self.wall();
        let domain = self.rolled.entry(isd).or_insert_with(|| self.blueprint.domains[&isd].clone());
        domain.roll_over(Duration::ZERO, new_keys, now).expect("next keys are enrolled");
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
        let (trc, mut aftermath) = (self.roll_over(isd, new_keys), Aftermath::default());
        while self.elapsed() - start < WATCH {
            self.run_for(STEP);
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
}

fn all_signers(path: &Path, test: impl Fn(IsdAs, &[u8]) -> bool) -> bool {
    path.segments().all(|segment| {
        segment.hops().iter().enumerate().all(|(at, hop)| test(hop.isd_as, segment.key_id(at)))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sim::Blueprint;
    use crate::topology::Shape;

    #[test]
    fn paths_follow_a_rollover_in_time_and_kept_keys_sign_nothing_again() {
        let topology = Shape::new(18, 2, 5).generate().unwrap();
        let members = topology.networks.iter().filter(|net| net.isd_as.isd() == 1).count() as u64;
        let mut world =
            World::new(&Blueprint::new(topology, Duration::from_secs(21_600)).unwrap(), 1);
        world.run_for(Duration::from_secs(60));
        let routes = world.keep_routes(17);
        assert_eq!(routes.count(), 18 * 17);

        let kept = world.watch_rollover(1, false, &routes);
        assert!(kept.recovered.is_some_and(|after| after.as_secs_f64() <= 2.0), "{kept:?}");
        assert_eq!((kept.signatures_made, kept.certificates, kept.most_untrusted), (0, members, 0));

        let replaced = world.watch_rollover(1, true, &routes);
        assert!(replaced.recovered.is_some_and(|after| after.as_secs_f64() <= 5.0), "{replaced:?}");
        assert_eq!((replaced.certificates, replaced.most_stranded), (members, 0));
    }
}

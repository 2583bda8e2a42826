//! Ways that no member keeps: found on the map, and signed on request.

use tessa_endpoint::directory::{NoPaths, RouteId};
use tessa_path::map::{Way, WayRequest};
use tessa_path::{Path, PathHop, Policy};
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::map::map_message::Kind;
use tessa_proto::tessa::map::{Asker, MapMessage, Walk};
use tessa_rpc::Peer;
use tessa_store::Shelf;

use super::*;
use crate::sim::{DiskAfter, Fault};

const SECOND: Duration = Duration::from_secs(1);
/// X's grandchild.
const Z: &str = "2-ff00:0:3";

impl Script {
    /// The line E, D, C, A, B, X, Y, Z, with the three cores in its middle. Eight links join each two,
    /// with the same numbers at both ends: 11 to 18 from E, 21 to 28 from D, and so on. The last are
    /// the slowest. The first link, 1, is between the `peers`.
    fn line(lifetime_s: u64, peers: Option<[&str; 2]>) -> Script {
        let line = [E, D, C, A, B, X, Y, Z];
        let members = line.map(|it| format!(r#""{it}": {{core: {}}}"#, [A, B, X].contains(&it)));
        let link = |[a, b]: [&str; 2], id, kind| {
            format!(
                r#"{{a: "{a}#{id}", b: "{b}#{id}", linkAtoB: {kind}, latency_ms: {}}}"#,
                id % 10
            )
        };
        let mut links = Vec::from_iter(peers.map(|ends| link(ends, 1, "PEER")));
        for (tens, &[near, far]) in (1..).zip(line.array_windows()) {
            let ends = if tens <= 3 { [far, near] } else { [near, far] };
            let kind = if [4, 5].contains(&tens) { "CORE" } else { "CHILD" };
            links.extend((1..=8).map(|id| link(ends, 10 * tens + id, kind)));
        }
        let text = format!("{{ASes: {{{}}}, links: [{}]}}", members.join(", "), links.join(", "));
        let mut script = Script::of(&text, lifetime_s);
        script.run_ms(65_000);
        script
    }

    /// From E to Z, crossing each of these members only by these interfaces.
    fn want_only(&mut self, allowed: &[(&str, &[IfId])]) -> RouteId {
        let mut acl = Vec::new();
        for (member, ids) in allowed {
            acl.extend(ids.iter().map(|id| format!("+ {member}#{id}")));
            acl.push(format!("- {member}"));
        }
        acl.push("+".into());
        let (directory, now) = self.world.directory(self.host(E));
        directory.want(ia(Z), &Policy::new(&acl, None).unwrap(), now)
    }

    /// No member keeps any of the three segments that this takes.
    fn want_the_slowest(&mut self) -> RouteId {
        self.want_only(&[(D, &[18, 28]), (C, &[28, 37, 38]), (B, &[48, 57]), (Y, &[68, 77])])
    }

    /// The route's paths that E's host may use now.
    fn usable(&mut self, route: RouteId) -> Vec<Path> {
        let (directory, now) = self.world.directory(self.host(E));
        let is_usable = |path: &&Path| {
            path.segments().all(|it| it.still_trusted(directory.trust(), now.wall).is_ok())
                && path.links().flat_map(|it| it.0).all(|end| !directory.is_down(end.0, end.1))
        };
        directory.paths(route).iter().filter(is_usable).cloned().collect()
    }

    fn requests(&mut self) -> u64 {
        self.world.directory(self.host(E)).0.stats().way_requests
    }

    fn map_messages_in(&mut self, millis: u64) -> u64 {
        self.world.measure_traffic();
        self.run_ms(millis);
        self.world.traffic.take().unwrap().get("map").map_or(0, |it| it.0)
    }

    fn walks(&mut self, outcome: &str) -> f64 {
        let text = self.world.snapshot(self.replica(D, 0)).unwrap().metrics_text();
        let line = text.lines().find(|it| it.contains("_way_requests_") && it.contains(outcome));
        line.unwrap().rsplit(' ').next().unwrap().parse().unwrap()
    }

    /// Hands D's speaker, as from E, a request that E has signed and `change` has had.
    fn walk_in(&mut self, hops: &[(&str, IfId, IfId)], tag: u32, change: fn(&mut Vec<u8>)) {
        let (node, credentials) = (self.replica(D, 0), self.world.blueprint.credentials(ia(E)));
        let hops =
            hops.iter().map(|&(it, ingress, egress)| PathHop { isd_as: ia(it), ingress, egress });
        let (way, now) = (Way::new(hops.collect()).unwrap(), self.world.now(node));
        let replica = self.world.replica_mut(node).unwrap();
        let signer = credentials.signer(replica.trust(), now.wall);
        let request = WayRequest::sign(&signer, &way, Asker { tag, ..Asker::default() }, now.wall);
        let mut request = request.unwrap().bytes().to_vec();
        change(&mut request);
        let (request, segments) = (request.into(), vec![Default::default(); 3]);
        let kind = Some(Kind::Walk(Walk { request, segments, ..Walk::default() }));
        replica.on_message(Peer::Neighbour(11), Body::Map(MapMessage { kind }), now);
    }
}

#[test]
fn the_map_costs_nothing_until_a_route_needs_it_and_nothing_afterwards() {
    let mut script = Script::line(21_600, None);
    let easy = [script.want(E, Z), script.want_only(&[(D, &[11, 12, 21, 22])])];
    assert_eq!(script.map_messages_in(30_000), 0);
    assert!(easy.iter().all(|&route| script.paths(E, route) > 0));
    let route = script.want_the_slowest();
    script.run_ms(1_000);
    assert_eq!(script.usable(route).len(), 2);
    assert!(script.map_messages_in(60_000) < 500);
    assert_eq!(script.requests(), 2);
    script.world.directory(script.host(E)).0.release(route);
    script.run_ms(300_000);
    assert_eq!(script.map_messages_in(60_000), 0);
    assert_eq!(script.world.metric_sum("tessa_map_followers"), 0.0);
}

#[test]
fn a_way_is_signed_if_the_only_kept_one_carries_nothing() {
    let mut script = Script::line(60, None);
    let want = |script: &mut Script, [a, b]: [IfId; 2]| {
        script.want_only(&[(D, &[11, a, b]), (C, &[a, b, 31]), (B, &[41, 51]), (Y, &[61, 71])])
    };
    let mut is_kept = |id| {
        let route = want(&mut script, [21, id]);
        script.run_ms(1_000);
        let is_kept = script.usable(route).len() == 2;
        script.world.directory(script.host(E)).0.release(route);
        is_kept
    };
    let spare = (22..=28).find(|&id| !is_kept(id)).unwrap();
    for suspects in [vec![(ia(D), 21)], Vec::new()] {
        let route = want(&mut script, [21, spare]);
        script.run_ms(1_000);
        assert_eq!(script.usable(route).len(), 1);
        for _ in 0..6 {
            let (directory, now) = script.world.directory(script.host(E));
            directory.more(route, suspects.clone(), now);
            script.run_ms(250);
        }
        assert_eq!(script.usable(route).len(), 2, "with {suspects:?}");
        script.run_ms(120_000);
        assert_eq!(script.usable(route).len(), 2, "and it is renewed");
        script.world.directory(script.host(E)).0.release(route);
    }
}

#[test]
fn a_way_is_signed_if_many_kept_ones_cross_one_link_that_carries_nothing() {
    let mut script = Script::line(60, None);
    let want = |script: &mut Script, [a, b]: [IfId; 2]| {
        let route = script.want_only(&[(D, &[11, a, b]), (C, &[a, b, 31])]);
        script.run_ms(1_000);
        route
    };
    let avoids = |path: &Path| path.hops().iter().all(|hop| hop.egress != 21);
    let mut routes = (22..=28).filter_map(|spare| {
        let route = want(&mut script, [21, spare]);
        (!script.usable(route).iter().any(avoids)).then_some(route)
    });
    let route = routes.next_back().unwrap();
    assert!(script.usable(route).len() >= 20);
    for _ in 0..6 {
        let (directory, now) = script.world.directory(script.host(E));
        directory.more(route, Vec::new(), now);
        script.run_ms(250);
    }
    assert!(script.usable(route).iter().any(avoids));
    script.run_ms(120_000);
    assert!(script.usable(route).iter().any(avoids), "and it is renewed");
}

#[test]
fn a_way_over_a_peering_link_is_signed_wherever_that_lies() {
    for peers @ [near, _] in [[C, Y], [C, Z], [A, Y], [A, Z]] {
        let mut script = Script::line(21_600, Some(peers));
        let route = script.want_only(&[(D, &[18, 27]), (C, &[1, 27, 38]), (B, &[])]);
        script.run_ms(1_000);
        let paths = script.usable(route);
        assert!(!paths.is_empty() && script.requests() > 0, "{peers:?}");
        assert!(paths[0].hops().iter().any(|hop| (hop.isd_as, hop.egress) == (ia(near), 1)));
    }
}

#[test]
fn requested_paths_are_renewed_while_replicas_restart() {
    let mut script = Script::line(60, None);
    let route = script.want_the_slowest();
    script.run_ms(1_000);
    for node in script.world.replicas() {
        let kill = Fault::Kill(node, DiskAfter::Synced);
        script.world.begin(kill);
        for second in 0..10 {
            script.run_ms(1_000);
            assert!(!script.usable(route).is_empty(), "{second} s after the death of {node}");
            if second == 4 {
                script.world.end(kill);
            }
        }
    }
    assert!((8..40).contains(&script.requests()), "{}", script.requests());
}

#[test]
fn a_replica_that_hangs_holds_up_no_renewal() {
    for place in 0..3 {
        let mut script = Script::line(60, None);
        let route = script.want_the_slowest();
        script.run_ms(41_000);
        for member in [E, B, Z] {
            script.world.begin(Fault::Pause(script.replica(member, place)));
        }
        for second in 0..20 {
            script.run_ms(1_000);
            assert!(!script.usable(route).is_empty(), "replica {place}, after {second} s");
        }
    }
}

#[test]
fn a_route_whose_only_kept_way_is_cut_has_another_signed() {
    let mut script = Script::line(21_600, None);
    let store = script.world.replica(script.replica(E, 0)).unwrap().store();
    let ups = store.segments(Shelf::Up).map(|up| (up.hops()[2].egress, up.hops()[1].clone()));
    let kept = Vec::from_iter(ups.map(|(first, at_c)| [first, at_c.egress, at_c.ingress]));
    let [first, second, third] = kept[0];
    let spare = (31..=38).find(|&id| !kept.contains(&[first, second, id])).unwrap();
    let route = script.want_only(&[(D, &[first, second]), (C, &[second, third, spare])]);
    script.run_ms(10_000);
    assert!(script.paths(E, route) > 0 && script.requests() == 0);
    script.world.begin(Fault::Cut(script.slot(C, third)));
    script.assert_nothing_is_final(route, 25);
    assert!(!script.usable(route).is_empty() && script.requests() > 0);
}

#[test]
fn a_cut_of_every_requested_path_is_gone_round_until_the_map_shows_no_way() {
    let mut script = Script::line(21_600, None);
    let route = script.want_only(&[(D, &[18, 27]), (Y, &[68, 77])]);
    script.run_ms(1_000);
    let mut cuts = Vec::new();
    for _ in 0..2 {
        let paths = script.usable(route);
        assert_eq!(paths.len(), 4);
        cuts.extend(paths.iter().map(|it| Fault::Cut(script.slot(C, it.hops()[2].egress))));
        // One is left, by which the map can come.
        cuts.iter().take(7).for_each(|&cut| script.world.begin(cut));
        script.assert_nothing_is_final(route, 40);
    }
    assert_eq!(script.usable(route).len(), 4);
    let cut = Fault::Cut(script.slot(Y, 77));
    script.world.begin(cut);
    let told = script.refusals_in(15 * SECOND).remove(&route);
    assert!(script.usable(route).is_empty(), "{told:?}");
    script.world.end(cut);
    script.run_ms(5_000);
    assert_eq!(script.usable(route).len(), 4);
}

#[test]
fn requested_paths_are_replaced_under_new_keys_before_the_old_ones_end() {
    for isd in [1, 2] {
        let mut script = Script::line(21_600, None);
        let route = script.want_the_slowest();
        script.run_ms(5_000);
        script.checker.rolled_over = true;
        script.world.roll_over(isd, true);
        for tenth in 0..120 {
            script.run_ms(100);
            assert!(script.paths(E, route) > 0, "domain {isd}, after {tenth} tenths of a second");
        }
        assert_eq!(script.usable(route).len(), 2);
    }
}

#[test]
fn a_member_without_the_map_is_named_and_waited_for_only_if_a_way_could_cross_it() {
    let mut script = Script::line(21_600, None);
    let old = script.each_replica(Y, Fault::SkipMap);
    let route = script.want_the_slowest();
    script.assert_nothing_is_final(route, 19);
    let told = script.refusals_in(SECOND).remove(&route);
    assert!(matches!(told, Some(NoPaths::Unlisted(member, _)) if member == ia(Y)), "{told:?}");
    assert!(told.unwrap().is_transient());
    let no_way_up = script.want_only(&[(D, &[17, 18])]);
    let told = script.refusals_in(3 * SECOND).remove(&no_way_up);
    assert!(matches!(told, Some(NoPaths::NoneAllowed(_))), "{told:?}");
    old.into_iter().for_each(|fault| script.world.end(fault));
    script.assert_nothing_is_final(route, 100);
    assert_eq!(script.usable(route).len(), 2);
}

#[test]
fn a_way_through_a_member_that_does_not_sign_is_waited_for() {
    let mut script = Script::line(21_600, None);
    script.want_only(&[(D, &[17, 18])]);
    script.run_ms(2_000);
    let deaf = script.each_replica(Y, Fault::SkipMap);
    let route = script.want_the_slowest();
    let told = script.refusals_in(30 * SECOND).remove(&route);
    assert!(matches!(told, Some(NoPaths::Unsigned(_))), "{told:?}");
    assert!(script.requests() <= 20, "{}", script.requests());
    deaf.into_iter().for_each(|fault| script.world.end(fault));
    script.run_ms(5_000);
    assert_eq!(script.usable(route).len(), 2);
}

#[test]
fn a_request_is_signed_once_if_it_is_genuine_well_formed_and_within_its_members_share() {
    let mut script = Script::line(21_600, None);
    let up = [(E, 0, 11), (D, 11, 21), (C, 21, 0)];
    script.walk_in(&up, 0, |_| ());
    script.walk_in(&up, 0, |_| ());
    script.walk_in(&up, 1, |bytes| *bytes.last_mut().unwrap() ^= 1);
    script.walk_in(&up, 1, |bytes| bytes.truncate(9));
    script.walk_in(&[(E, 0, 12), (D, 12, 21), (C, 21, 0)], 0, |_| ());
    script.walk_in(&[(E, 0, 11), (D, 11, 21), (A, 21, 0)], 0, |_| ());
    let outcomes = ["passed", "repeated", "unverifiable", "malformed", "no_link"];
    assert_eq!(outcomes.map(|it| script.walks(it)), [1.0, 1.0, 1.0, 2.0, 1.0]);
    (1..=1_000).for_each(|tag| script.walk_in(&[(E, 0, 11), (D, 11, 0)], tag, |_| ()));
    assert_eq!(script.walks("over_share"), 202.0);
    let policy = [format!("+ {D}#18"), format!("+ {D}#27"), format!("- {D}"), "+".into()];
    let (directory, now) = script.world.directory(script.host(Z));
    let route = directory.want(ia(E), &Policy::new(&policy, None).unwrap(), now);
    script.run_ms(900);
    assert!(script.paths(Z, route) > 0);
}

/// Members keep the fastest way, and not the one that differs from it in the first link alone.
#[test]
#[should_panic(expected = "it has no spare")]
fn known_issue_a_route_with_a_kept_path_gets_the_spare_that_the_map_shows() {
    let mut script = Script::line(21_600, None);
    let route = script.want_only(&[(D, &[11, 18, 21]), (C, &[21, 31])]);
    script.run_ms(10_000);
    let exits = BTreeSet::from_iter(script.usable(route).iter().map(|it| it.hops()[0].egress));
    assert!(exits.contains(&11));
    assert!(exits.contains(&18), "it has no spare");
}

/// What is left of STO-79.
#[test]
#[should_panic(expected = "it cannot pay")]
fn known_issue_a_way_that_nobody_keeps_leads_through_a_member_without_replicas() {
    let mut script = Script::line(21_600, None);
    script.each_replica(Y, |replica| Fault::Kill(replica, DiskAfter::Kept));
    let route = script.want_the_slowest();
    script.assert_nothing_is_final(route, 200);
    assert!(!script.usable(route).is_empty(), "it cannot pay");
}

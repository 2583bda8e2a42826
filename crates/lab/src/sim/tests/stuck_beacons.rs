//! No refusal is final while a beacon may be stuck on its way, and others still are.

use tessa_endpoint::directory::{NoPaths, RouteId};
use tessa_path::Policy;

use super::*;
use crate::sim::{DiskAfter, Fault};

type Link = (&'static str, IfId, &'static str, IfId);

/// Two cores of a third domain, and a member below all others.
const NEAR: &str = "3-ff00:0:1";
const FAR: &str = "3-ff00:0:2";
const F: &str = "1-ff00:0:f";

const THROUGH_B: [Link; 2] = [(A, 1, B, 1), (B, 2, D, 1)];

/// Ways in which all three replicas of a member stop passing on beacons.
const PAUSED: fn(NodeId) -> Fault = Fault::Pause;
const CLOCKS_AHEAD: fn(NodeId) -> Fault = |node| Fault::Skew(node, 60_000);
const CLOCKS_BEHIND: fn(NodeId) -> Fault = |node| Fault::Skew(node, -60_000);

impl Script {
    /// A network of these core links and child links, at its start.
    fn linked(core_links: &[Link], child_links: &[Link]) -> Script {
        let cores = Vec::from_iter(core_links.iter().flat_map(|it| [it.0, it.2]).chain([A]));
        let links =
            [(core_links, "CORE"), (child_links, "CHILD")].into_iter().flat_map(|(links, kind)| {
                links.iter().map(move |&(a, a_id, b, b_id)| (a, a_id, b, b_id, kind))
            });
        Script::small_and_cold(&cores, &Vec::from_iter(links))
    }

    /// New keys come while `stalled` has no running replica, so the way through it is not beaconed under them.
    fn roll_over_without(&mut self, stalled: &str) -> Vec<Fault> {
        let pauses = self.each_replica(stalled, PAUSED);
        self.checker.rolled_over = true;
        self.world.roll_over(1, true);
        self.run_ms(200_000);
        pauses
    }

    /// A link comes up for the first time, so long after the faults have begun.
    fn bring_up_after(
        &mut self,
        (member, interface): (&str, IfId),
        wait_ms: u64,
        begin: impl FnOnce(&mut Script) -> Vec<Fault>,
    ) -> Vec<Fault> {
        let cut = Fault::Cut(self.slot(member, interface));
        self.world.begin(cut);
        self.run_ms(70_000);
        let faults = begin(self);
        self.run_ms(wait_ms);
        self.world.end(cut);
        self.run_ms(20_000);
        faults
    }

    /// The route waits while the faults last, and has a path after them.
    fn assert_it_waits(&mut self, from: &str, route: RouteId, faults: Vec<Fault>) {
        self.assert_nothing_is_final(route, 100);
        faults.into_iter().for_each(|fault| self.world.end(fault));
        self.assert_nothing_is_final(route, 300);
        assert!(self.paths(from, route) > 0);
    }

    fn assert_policy_refuses(&mut self, route: RouteId) {
        let told = self.refusals_in(Duration::from_secs(3)).remove(&route);
        assert!(matches!(told, Some(NoPaths::NoneAllowed(_))), "{told:?}");
    }
}

/// Each core of a long chain is fed by one that the policy forbids. The chain's first link comes up for
/// the first time, and the beacon from its head takes some 9 s to reach the end.
#[test]
fn no_refusal_is_final_while_a_beacon_is_on_a_long_way() {
    let cores = Vec::from_iter((1..=13).map(|it| format!(r#""1-{it}": {{core: true}}"#)));
    let link = |a, a_id, b, b_id, ms| {
        format!(r#"{{a: "1-{a}#{a_id}", b: "1-{b}#{b_id}", linkAtoB: CORE, latency_ms: {ms}}}"#)
    };
    let spokes = (2..=13).map(|it| link(1, it, it, 1, 1));
    let links = Vec::from_iter(spokes.chain((2..13).map(|it| link(it, 2, it + 1, 3, 250))));
    let [cores, links] = [cores, links].map(|it| it.join(", "));
    let mut script = Script::of(&format!("{{ASes: {{{cores}}}, links: [{links}]}}"), 21_600);
    let cut = Fault::Cut(script.slot("1-2", 2));
    script.world.begin(cut);
    script.run_ms(70_000);
    script.world.end(cut);
    script.run_ms(3_000);
    let route = script.want_without("1-13", "1-2", "1-1");
    script.assert_nothing_is_final(route, 120);
    assert!(script.paths("1-13", route) > 0);
}

/// Eight links lead into the middle core and eight out. That makes 64 ways, of which a core keeps 50.
#[test]
fn a_way_over_known_links_that_is_not_kept_is_signed_on_request() {
    let cores @ [first, middle, last] = ["1-1", "1-2", "1-3"];
    let links = (1..=8)
        .flat_map(|id| [(first, id, middle, id, "CORE"), (middle, id + 8, last, id, "CORE")]);
    let mut script = Script::small(&cores, &Vec::from_iter(links));
    script.run_ms(65_000);
    let want = |script: &mut Script, ids: [IfId; 2]| {
        let [one, other] = ids.map(|id| format!("+ {middle}#{id}"));
        let policy = Policy::new(&[one, other, format!("- {middle}"), "+".into()], None).unwrap();
        let (directory, now) = script.world.directory(script.host(first));
        directory.want(ia(last), &policy, now)
    };
    for ids in (1..=8).flat_map(|into| (9..=16).map(move |out| [into, out])) {
        let route = want(&mut script, ids);
        script.assert_nothing_is_final(route, 10);
        assert_eq!(script.paths(first, route), 1, "{ids:?}");
    }
    assert!(script.world.directory(script.host(first)).0.stats().way_requests >= 64 - 50);
    let no_way_out = want(&mut script, [1, 2]);
    script.assert_policy_refuses(no_way_out);
}

/// Three stages of five cores lie between the ends, and each is linked to all of the next. That makes
/// 125 ways, of which a core keeps 50. Each policy allows just one, over a link that is on none of those.
#[test]
fn a_way_that_no_core_keeps_is_found_on_the_map() {
    let names = Vec::from_iter((1..=17).map(|it| format!("1-{it}")));
    let cores = Vec::from_iter(names.iter().map(String::as_str));
    let stages = [0..1, 1..6, 6..11, 11..16, 16..17];
    let pairs = stages
        .array_windows()
        .flat_map(|[from, to]| from.clone().flat_map(move |a| to.clone().map(move |b| (a, b))));
    let links = pairs.map(|(a, b)| (cores[a], b as IfId + 1, cores[b], a as IfId + 1, "CORE"));
    let mut script = Script::small(&cores, &Vec::from_iter(links));
    script.run_ms(65_000);
    for last in 11..16 {
        let mut rules = Vec::from_iter([0, 5, 10, last, 16].map(|at| format!("+ {}", cores[at])));
        rules.push("-".into());
        let policy = Policy::new(&Vec::from_iter(rules.iter().map(String::as_str)), None).unwrap();
        let (directory, now) = script.world.directory(script.host(cores[0]));
        let route = directory.want(ia(cores[16]), &policy, now);
        script.assert_nothing_is_final(route, 20);
        assert_eq!(script.paths(cores[0], route), 1, "{last}");
    }
    assert!(script.world.directory(script.host(cores[0])).0.stats().way_requests > 0);
}

/// The member stalls at the network's start, or once that has settled.
fn assert_a_stuck_beacon_is_waited_for(links: [&[Link]; 2], stalled: &str, ends: [&str; 2]) {
    // Only one route is watched at a time, so each is first in its turn.
    for (after_ms, first) in [(0, 0), (0, 1), (5_000, 0), (5_000, 1)] {
        let mut script = Script::linked(links[0], links[1]);
        script.run_ms(after_ms);
        let pauses = script.roll_over_without(stalled);
        let [there, back] = [0, 1].map(|at| script.want_without(ends[at], ends[1 - at], B));
        for at in [first, 1 - first] {
            script.assert_nothing_is_final([there, back][at], 50);
        }
        script.assert_it_waits(ends[0], there, pauses);
        assert!(script.paths(ends[1], back) > 0);
    }
}

#[test]
fn no_refusal_is_final_while_a_member_on_no_segment_has_no_replica_to_take_a_beacon() {
    let links = [THROUGH_B, [(A, 2, C, 1), (C, 2, D, 2)]].concat();
    assert_a_stuck_beacon_is_waited_for([&[], &links], C, [A, D]);
}

#[test]
fn no_refusal_is_final_while_a_beacon_is_stuck_far_above_the_destination() {
    let links = [&THROUGH_B[..], &[(A, 2, C, 1), (C, 2, E, 1), (E, 2, D, 2), (D, 3, F, 1)]];
    assert_a_stuck_beacon_is_waited_for([&[], &links.concat()], C, [A, F]);
}

#[test]
fn no_refusal_is_final_while_a_beacon_is_stuck_at_a_core() {
    let ring = [THROUGH_B, [(A, 2, C, 1), (C, 2, D, 2)]].concat();
    assert_a_stuck_beacon_is_waited_for([&ring, &[]], C, [A, D]);
}

#[test]
fn no_refusal_is_final_while_a_beacon_is_stuck_at_a_core_between_two_other_domains() {
    let ring = [(A, 1, B, 1), (B, 2, X, 1), (A, 2, NEAR, 1), (NEAR, 2, X, 2)];
    assert_a_stuck_beacon_is_waited_for([&ring, &[]], NEAR, [A, X]);
}

#[test]
fn a_member_without_replicas_delays_no_refusal_that_it_has_no_part_in() {
    let aside = [(A, 2, C, 1), (C, 2, E, 1), (A, 3, E, 2)];
    let mut script = Script::linked(&[], &[&THROUGH_B[..], &aside].concat());
    script.run_ms(5_000);
    script.roll_over_without(C);
    let route = script.want_without(A, D, B);
    script.assert_policy_refuses(route);
}

/// From A, one way leads to X through B, and one through the third domain.
fn with_a_transit_domain() -> Script {
    let ring = [(A, 1, B, 1), (B, 2, X, 1), (A, 2, NEAR, 1), (NEAR, 2, FAR, 1), (FAR, 2, X, 2)];
    Script::linked(&ring, &[(A, 3, C, 1), (C, 2, D, 1)])
}

fn assert_a_transit_core_is_waited_for(fault: fn(NodeId) -> Fault) {
    for wait_ms in [0, 5_000] {
        let mut script = with_a_transit_domain();
        let faults = script.bring_up_after((FAR, 2), wait_ms, |it| it.each_replica(NEAR, fault));
        let route = script.want_without(C, X, B);
        script.assert_it_waits(C, route, faults);
    }
}

#[test]
fn no_refusal_is_final_while_a_beacon_is_stuck_at_a_core_of_a_transit_domain() {
    assert_a_transit_core_is_waited_for(PAUSED);
}

#[test]
fn no_refusal_is_final_while_the_clocks_of_a_transit_core_are_wrong() {
    [CLOCKS_AHEAD, CLOCKS_BEHIND].into_iter().for_each(assert_a_transit_core_is_waited_for);
}

#[test]
fn no_refusal_is_final_while_a_transit_core_has_no_majority() {
    for restarts in [false, true] {
        let mut script = with_a_transit_domain();
        let faults = script.bring_up_after((FAR, 2), 5_000, |script| {
            let kills = [0, 1, 2].map(|at| Fault::Kill(script.replica(NEAR, at), DiskAfter::Kept));
            kills[usize::from(!restarts)..].iter().for_each(|&kill| script.world.begin(kill));
            script.world.end(kills[0]);
            kills.into()
        });
        let route = script.want_without(C, X, B);
        script.assert_it_waits(C, route, faults);
    }
}

#[test]
fn a_core_without_replicas_delays_no_refusal_that_lies_below_the_cores() {
    let mut script = with_a_transit_domain();
    script.run_ms(70_000);
    script.each_replica(NEAR, PAUSED);
    script.run_ms(10_000);
    for (from, to) in [(D, X), (X, D)] {
        let route = script.want_without(from, to, C);
        script.assert_policy_refuses(route);
        script.world.directory(script.host(from)).0.release(route);
    }
}

/// D and F below it lose the way through B. The link to D from C has never been up. The core E is
/// above neither.
fn with_a_new_link_only(fault: fn(NodeId) -> Fault) -> (Script, Vec<Fault>) {
    let links = [&THROUGH_B[..], &[(A, 2, C, 1), (C, 2, D, 2), (D, 3, F, 1)]].concat();
    let mut script = Script::linked(&[(A, 3, E, 1), (E, 2, X, 1)], &links);
    let faults = script.bring_up_after((C, 2), 5_000, |script| {
        script.world.begin(Fault::Cut(script.slot(B, 2)));
        script.each_replica(D, fault)
    });
    (script, faults)
}

#[test]
fn no_refusal_is_final_while_a_destination_cannot_take_the_first_beacon_over_its_only_link() {
    for fault in [PAUSED, CLOCKS_AHEAD] {
        for (from, to) in [(B, D), (X, D), (X, F)] {
            let (mut script, faults) = with_a_new_link_only(fault);
            let route = script.want(from, to);
            script.assert_it_waits(from, route, faults);
        }
    }
}

#[test]
fn a_destination_whose_links_are_all_down_is_refused_for_good_with_or_without_replicas() {
    let (mut script, _) = with_a_new_link_only(PAUSED);
    script.world.begin(Fault::Cut(script.slot(C, 2)));
    script.run_ms(12_000);
    let route = script.want(X, F);
    let told = script.refusals_in(Duration::from_secs(3)).remove(&route);
    assert!(matches!(told, Some(NoPaths::NoneExists(_))), "{told:?}");
}

#[test]
fn no_refusal_is_final_while_a_core_cannot_save_the_destinations_segment() {
    let links = [&THROUGH_B[..], &[(E, 2, D, 2), (D, 3, F, 1), (A, 2, C, 1)]].concat();
    let mut script = Script::linked(&[(A, 3, E, 1), (A, 4, X, 1)], &links);
    let faults =
        script.bring_up_after((E, 2), 5_000, |script| script.each_replica(E, Fault::FullDisk));
    let route = script.want_without(C, F, B);
    script.assert_it_waits(C, route, faults);
}

//! "No path" just after links have failed, while a way is left that no server has offered yet.

use std::fmt::Write;

use tessa_endpoint::directory::{Event, NoPaths};
use tessa_path::Policy;
use tessa_store::Shelf;

use super::*;
use crate::sim::{Fault, Observation};

const LINKS: IfId = 7;

impl Script {
    /// Cores A, B and X, and the line A, C, D of parents. Between A and X, A and C, and C and D are
    /// seven links each, from interfaces 10, 20 and 30 of the first. B has one link to A, and one to X.
    fn with_many_links() -> Script {
        let mut text = String::from("ASes:\n");
        for core in [A, B, X] {
            writeln!(text, "  \"{core}\": {{core: true}}").unwrap();
        }
        for child in [C, D] {
            writeln!(text, "  \"{child}\": {{cert_issuer: \"{A}\"}}").unwrap();
        }
        text += "links:\n";
        let many = [(A, X, "CORE", 10), (A, C, "CHILD", 20), (C, D, "CHILD", 30)];
        let many = many
            .into_iter()
            .flat_map(|(a, b, kind, first)| (first..first + LINKS).map(move |id| (a, b, kind, id)));
        for (a, b, kind, id) in many.chain([(A, B, "CORE", 1), (B, X, "CORE", 2)]) {
            let ends = format!("a: \"{a}-A#{id}\", b: \"{b}-A#{id}\"");
            writeln!(text, "  - {{{ends}, linkAtoB: {kind}, latency_ms: 5}}").unwrap();
        }
        let mut script = Script::of(&text, 21_600);
        script.run_ms(70_000);
        script
    }

    fn cut(&mut self, member: &str, interfaces: impl IntoIterator<Item = IfId>) {
        for id in interfaces {
            self.world.begin(Fault::Cut(self.slot(member, id)));
        }
    }

    /// For 12 s, new senders look for paths between the two. The checker judges what they are told.
    fn keep_finding(&mut self, pairs: &[(&str, &str)]) {
        for _ in 0..120 {
            for &(from, to) in pairs {
                let host = self.host(from);
                self.checker.find(&mut self.world, host, ia(to));
            }
            self.run_ms(100);
        }
    }

    /// Cuts all of D's ways up, but for one of those that it has not kept.
    fn leave_a_way_without_a_segment(&mut self) {
        let store = self.world.replica(self.replica(D, 0)).unwrap().store();
        let held = store.segments(Shelf::Up).map(|up| (up.hops()[0].egress, up.hops()[1].egress));
        let held = BTreeSet::from_iter(held);
        let mut ways = (20..20 + LINKS).flat_map(|a| (30..30 + LINKS).map(move |c| (a, c)));
        let way = ways.find(|way| !held.contains(way)).unwrap();
        self.cut(A, (20..20 + LINKS).filter(|&id| id != way.0));
        self.cut(C, (30..30 + LINKS).filter(|&id| id != way.1));
    }
}

#[test]
fn no_path_is_not_said_while_the_detour_has_yet_to_be_beaconed() {
    let mut script = Script::with_many_links();
    script.leave_a_way_without_a_segment();
    script.keep_finding(&[(D, X), (X, D), (B, D)]);
    assert!(is_complete(&script.look_up(X, None, D).unwrap()));
}

#[test]
fn no_path_is_not_said_because_a_cache_holds_only_segments_that_were_cut_since() {
    let mut script = Script::with_many_links();
    let host = script.host(C);
    script.checker.look_up_cached(&mut script.world, host, ia(X));
    script.run_ms(2_000);
    let cached = script.answers().pop().unwrap();
    script.cut(A, (10..10 + LINKS).filter(|&id| crosses(&cached, A, id)).chain([1]));
    script.run_ms(20_000);
    script.keep_finding(&[(C, X)]);
}

#[test]
fn no_refusal_is_final_while_new_keys_are_being_beaconed() {
    let mut script = Script::with_many_links();
    let host = script.host(C);
    script.world.roll_over(2, true);
    script.run_ms(4_000);
    let policy = Policy::new(&[&format!("- {A}"), "+"], None).unwrap();
    let (directory, now) = script.world.directory(host);
    let route = directory.want(ia(X), &policy, now);
    let mut told_in = |seconds| script.refusals_in(Duration::from_secs(seconds)).remove(&route);
    assert!(matches!(told_in(1), Some(NoPaths::PolicyForNow(_))));
    assert!(matches!(told_in(9), Some(NoPaths::NoneAllowed(_))));
}

#[test]
fn a_refusal_becomes_final_once_no_detour_has_come() {
    let mut script = Script::with_many_links();
    script.cut(A, 10..10 + LINKS);
    script.cut(C, 30..30 + LINKS);
    script.run_ms(3_000);
    let policy = Policy::new(&[&format!("- {B}"), "+"], None).unwrap();
    let (directory, now) = script.world.directory(script.host(C));
    let routes =
        [directory.want(ia(D), &Policy::default(), now), directory.want(ia(X), &policy, now)];
    let (until, mut told) = (script.world.elapsed() + Duration::from_secs(9), [vec![], vec![]]);
    while let Some(observation) = script.world.next_observation(until) {
        if let Observation::Directory(_, Event::NoPaths { route, why }) = observation {
            told[usize::from(route == routes[1])].push(why);
        }
    }
    assert_eq!(told[0], [NoPaths::NoneForNow(ia(D)), NoPaths::NoneExists(ia(D))]);
    assert!(
        matches!(
            told[1][..],
            [NoPaths::PolicyForNow(_), NoPaths::NoneForNow(_), NoPaths::AllowedAreDown(_)]
        ),
        "{told:?}"
    );
}

#[test]
fn a_member_is_found_through_the_further_core_when_its_domains_cores_are_parted() {
    for from in [X, Y] {
        let mut script = Script::new();
        script.run_ms(60_000);
        // X asks A, which is nearer. Only B still has a way to E, and A has none to B.
        script.cut(A, [1]);
        script.cut(C, [3]);
        script.cut(E, [3]);
        script.run_ms(4_000);
        let route = script.want(from, E);
        script.checker.run_for(&mut script.world, tessa_endpoint::DEFAULT_TIMEOUT);
        assert!(script.paths(from, route) > 0, "{from}");
    }
}

//! Lookups through every cache level, while destinations and servers come and go.

use tessa_endpoint::directory::RouteId;
use tessa_path::Policy;

use super::*;
use crate::sim::Fault;

impl Script {
    fn want(&mut self, from: &str, to: &str) -> RouteId {
        let (directory, now) = self.world.directory(self.host(from));
        directory.want(ia(to), &Policy::default(), now)
    }

    fn paths(&mut self, from: &str, route: RouteId) -> usize {
        self.world.directory(self.host(from)).0.paths(route).len()
    }

    fn questions_between_members(&mut self) -> f64 {
        self.world.metric_sum("tessa_lookup_questions_sent_total")
    }
}

#[test]
fn lookups_for_a_detached_member_are_merged_and_it_is_found_as_soon_as_it_returns() {
    let mut script = Script::new();
    let cuts = [Fault::Cut(script.slot(Y, 1)), Fault::Cut(script.slot(Y, 2))];
    cuts.iter().for_each(|&cut| script.world.begin(cut));
    script.run_ms(4_000);
    let route = script.want(D, Y);
    for _ in 0..8 {
        (0..1_000).for_each(|_| script.ask(D, None, Y));
        script.run_ms(500);
    }
    assert!(script.look_up(D, None, X).as_ref().is_some_and(is_complete));
    assert!(script.questions_between_members() < 80.0, "{}", script.questions_between_members());
    assert_eq!(script.paths(D, route), 0);
    let tries = script.world.directory(script.host(D)).0.stats();
    assert!(tries.route_lookups <= 6 && tries.uncached_lookups < 9_000, "{tries:?}");

    cuts.iter().for_each(|&cut| script.world.end(cut));
    script.run_ms(3_000);
    assert_eq!(script.paths(D, route), 2);
}

#[test]
fn a_slow_source_makes_the_answer_busy_and_never_empty() {
    let mut script = Script::new();
    let pauses: Vec<_> = script.world.replicas_of(ia(X)).map(Fault::Pause).collect();
    pauses.iter().for_each(|&pause| script.world.begin(pause));
    script.ask(D, None, Y);
    script.run_ms(4_000);
    assert_eq!(script.answers().len(), 0);
    assert!(script.world.metric_sum("tessa_lookup_replies_total{outcome=\"busy_fetching\"}") > 0.0);

    pauses.iter().for_each(|&pause| script.world.end(pause));
    script.run_ms(3_000);
    let [answer] = &script.answers()[..] else { panic!("the lookup was not answered once") };
    assert!(answer.segments().any(|segment| segment.last() == ia(Y)));
}

#[test]
fn a_sender_finds_a_segment_registered_after_its_lookup_without_waiting_for_a_cache() {
    let topology = Topology::parse("test", TOPOLOGY).unwrap();
    let mut world = World::new(&Blueprint::new(topology, Duration::from_secs(21_600)).unwrap(), 1);
    let hosts = [A, B, C, D, E, X, Y].map(|member| world.add_host(ia(member))).to_vec();
    let mut script = Script { world, checker: Checker::default(), hosts };
    let second = Fault::Cut(script.slot(B, 2));
    script.world.begin(second);
    script.run_ms(8_000);
    let route = script.want(D, Y);
    script.run_ms(40_000);
    assert_eq!(script.paths(D, route), 1);

    script.world.end(second);
    script.run_ms(5_000);
    assert_eq!(script.paths(D, route), 1);
    script.world.begin(Fault::Cut(script.slot(A, 2)));
    let (directory, now) = script.world.directory(script.host(D));
    directory.more(route, now);
    script.run_ms(3_000);
    assert_eq!(script.paths(D, route), 2);
}

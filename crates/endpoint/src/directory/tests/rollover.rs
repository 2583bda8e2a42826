//! The destination's domain replaces its roots.

use super::*;

impl Bench {
    fn roll_over(&mut self, new_keys: bool) {
        self.net.now = self.now.wall;
        let domain = self.net.domains.get_mut(&2).unwrap();
        domain.roll_over(Duration::ZERO, new_keys, self.now.wall).unwrap();
        domain.add_to(&mut self.directory.host.trust, self.now.wall).unwrap();
    }

    /// A route that has just got its first paths under new keys, and how many it had before.
    fn with_first_new_paths() -> (Bench, RouteId, usize) {
        let mut bench = Bench::new(6);
        let route = bench.want();
        bench.run(SECOND * 20);
        let before = bench.directory.paths(route).len();
        bench.roll_over(true);
        bench.net.renew_signers();
        bench.beacon();
        bench.run(SECOND);
        assert_eq!(bench.old_and_new(route), (before - recovery::PATHS, recovery::PATHS));
        (bench, route, before)
    }

    fn old_and_new(&mut self, route: RouteId) -> (usize, usize) {
        let (paths, host) = (self.directory.paths(route), &mut self.directory.host);
        let verdicts = paths.iter().map(|p| host.verdicts.of_path(p, &host.trust, self.now.wall));
        let new = verdicts.filter(|&verdict| verdict == verdicts::Verdict::Good).count();
        (paths.len() - new, new)
    }
}

#[test]
fn paths_survive_a_rollover_and_with_new_keys_ten_seconds_at_most() {
    for new_keys in [true, false] {
        let mut bench = Bench::new(1);
        let route = bench.want();
        bench.run(SECOND);
        bench.roll_over(new_keys);
        bench.run(SECOND * 6);
        assert!(!bench.directory.paths(route).is_empty());
        bench.run(SECOND * 4);
        assert_eq!(bench.directory.paths(route).is_empty(), new_keys);
    }
}

#[test]
fn old_paths_stay_beside_the_first_new_ones_and_a_full_set_follows() {
    let (mut bench, route, before) = Bench::with_first_new_paths();
    bench.run(SECOND * 6);
    assert_eq!(bench.old_and_new(route), (0, before));
}

#[test]
fn while_the_full_set_is_late_old_paths_stay_for_as_long_as_they_may() {
    let (mut bench, route, before) = Bench::with_first_new_paths();
    bench.manners = [Manner::Busy; 3];
    bench.run(SECOND * 7);
    assert_eq!(bench.old_and_new(route), (before - recovery::PATHS, recovery::PATHS));
    bench.run(SECOND * 2);
    assert_eq!(bench.old_and_new(route), (0, recovery::PATHS));
}

#[test]
fn a_stranded_sender_does_not_wait_for_its_turn_and_asks_for_no_more_than_usual() {
    let (mut bench, route, _) = Bench::with_first_new_paths();
    bench.directory.wider(route, bench.now);
    let route = bench.directory.routes.get(route).unwrap();
    assert_eq!((route.due, route.breadth), (bench.now.mono, Breadth::Usual));
}

#[test]
fn a_set_that_lapses_while_it_waits_for_the_others_is_not_passed_on() {
    let mut bench = Bench::new(1);
    bench.roll_over(true);
    bench.run(SECOND * 5 / 2);
    bench.directory.lookup(Lookup { dst: ia(BOB), ..Lookup::default() }, bench.now);
    bench.directory.poll(bench.now);
    let asked = std::iter::from_fn(|| bench.directory.next_output()).find_map(|out| match out {
        Output::Send(replica, Body::Lookup(message)) => Some((replica, message.questions)),
        _ => None,
    });
    let (replica, questions) = asked.unwrap();
    for (questions, then) in [(&questions[1..], SECOND * 3 / 2), (&questions[..1], SECOND / 10)] {
        let answers = questions.iter().map(|q| bench.answer(q, Manner::Honest)).collect();
        let message = pb::LookupMessage { answers, ..Default::default() };
        bench.directory.on_message(replica, Body::Lookup(message), bench.now);
        bench.run(then);
    }
    let Some(Event::Lookup(attempt)) = bench.events.last() else { panic!("{:?}", bench.events) };
    assert_eq!(attempt.outcome, Outcome::Answered { partial: true });
    assert!(attempt.segments().all(|segment| segment.last() == ia(ALICE)));
}

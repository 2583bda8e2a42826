//! How much a host asks for at once, and what it waits for.

use super::*;

impl Bench {
    /// A host with a settled route to each of a hundred members, whose domain then replaces its keys.
    fn rekeyed_among_many() -> (Bench, Vec<RouteId>) {
        let mut bench = Bench::among(1, 100);
        let members = Vec::from_iter((100..200).map(|n| ia(&format!("2-{n}"))));
        let beacon = |bench: &mut Bench| {
            bench.beacon();
            bench.shelf.extend(members.iter().flat_map(|&member| bench.net.segments(member)));
        };
        beacon(&mut bench);
        let want = |&dst| bench.directory.want(dst, &Policy::default(), bench.now);
        let routes = Vec::from_iter(members.iter().map(want));
        bench.run(SECOND * 20);
        bench.roll_over(true);
        bench.net.renew_signers();
        beacon(&mut bench);
        bench.asked.clear();
        (bench, routes)
    }

    /// A host whose application asks for so many lookups, while all replicas are busy.
    fn with_busy_lookups(count: usize) -> Bench {
        let mut bench = Bench::new(1);
        bench.manners = [Manner::Busy; 3];
        for _ in 0..count {
            bench.directory.lookup(Lookup { dst: ia(BOB), ..Lookup::default() }, bench.now);
        }
        bench
    }
}

#[test]
fn after_new_keys_each_route_asks_once_and_lets_its_replica_keep_the_question() {
    let (mut bench, routes) = Bench::rekeyed_among_many();
    bench.run(SECOND);
    assert!(routes.iter().all(|&route| bench.old_and_new(route).1 > 0));
    let first = bench.asked.iter().filter(|it| it.need == Need::NoPath as u32);
    let downs = Vec::from_iter(first.filter(|it| it.kind() == pb::Kind::Down));
    assert_eq!(downs.len(), BTreeSet::from_iter(downs.iter().map(|it| it.network)).len());
    assert!(downs.iter().all(|it| it.park && it.held == 0));
}

#[test]
fn after_new_keys_all_routes_have_paths_soon_after_busy_or_hung_replicas_answer() {
    for (manner, lasts_s, within_s) in [(Manner::Busy, 8, 2), (Manner::Hangs, 2, 7)] {
        let (mut bench, routes) = Bench::rekeyed_among_many();
        bench.manners = [manner; 3];
        bench.run(SECOND * lasts_s);
        bench.manners = [Manner::Honest; 3];
        bench.run(SECOND * within_s);
        assert!(routes.iter().all(|&route| bench.old_and_new(route).1 > 0), "after {lasts_s} s");
    }
}

#[test]
fn after_new_keys_replicas_that_hang_are_asked_for_few_routes() {
    let (mut bench, routes) = Bench::rekeyed_among_many();
    bench.manners = [Manner::Hangs; 3];
    let before = bench.lookups();
    bench.run(SECOND * 2);
    assert!((5..=14).contains(&(bench.lookups() - before)), "{}", bench.lookups() - before);
    bench.manners = [Manner::Honest; 3];
    bench.run(SECOND * 8);
    assert!(routes.iter().all(|&route| !bench.directory.paths(route).is_empty()));
}

#[test]
fn after_new_keys_a_hundred_routes_have_new_paths_before_the_old_end_though_answers_are_slow() {
    let (mut bench, routes) = Bench::rekeyed_among_many();
    bench.round_trip = SECOND * 7 / 10;
    bench.run(SECOND * 6);
    let renewed = routes.iter().filter(|&&route| bench.old_and_new(route).1 > 0);
    assert_eq!(renewed.count(), routes.len());
}

#[test]
fn the_next_new_keys_begin_with_few_questions_again() {
    let (mut bench, _) = Bench::rekeyed_among_many();
    bench.run(SECOND * 30);
    bench.roll_over(true);
    bench.manners = [Manner::Hangs; 3];
    let before = bench.lookups();
    bench.run(SECOND * 2);
    assert!((5..=14).contains(&(bench.lookups() - before)), "{}", bench.lookups() - before);
}

#[test]
fn a_route_that_was_told_busy_lets_its_replica_keep_the_next_question() {
    let mut bench = Bench::new(1);
    bench.manners = [Manner::Busy; 3];
    bench.want();
    bench.run(SECOND / 2);
    let parked = Vec::from_iter(bench.asked.iter().map(|it| it.park));
    assert_eq!(parked, [[false; 3], [true; 3]].concat());
}

#[test]
fn first_new_paths_go_to_the_routes_in_use_and_share_one_set_of_core_segments() {
    let (mut bench, routes) = Bench::rekeyed_among_many();
    for (place, idle) in [(17, 3), (23, 1), (5, 2)] {
        bench.directory.on_used(routes[place], bench.now.mono - SECOND * idle, bench.now);
    }
    // As while beaconing is at work, no answer is whole.
    bench.manners = [Manner::Reduces; 3];
    bench.run(SECOND);
    assert!(routes.iter().all(|&route| bench.old_and_new(route).1 > 0));
    let first = bench.asked.iter().filter(|it| it.need == Need::NoPath as u32);
    let of = |kind| first.clone().filter(move |it| it.kind() == kind).map(|it| IsdAs(it.network));
    assert_eq!(Vec::from_iter(of(pb::Kind::Down).take(3)), ["2-123", "2-105", "2-117"].map(ia));
    assert_eq!(of(pb::Kind::Core).count(), 1);
}

#[test]
fn after_new_keys_routes_that_are_short_of_paths_are_refilled_before_those_that_lack_none() {
    // Domain 3 is reached by 24 ways of its own, one through domain 4, and 4 through domain 2.
    let far = Vec::from_iter((100..110).map(|n| ia(&format!("3-{n}"))));
    let mut links = vec![Link::child(ia("1-1"), ia(ALICE)), Link::child(ia("2-1"), ia(BOB))];
    for (from, to, width) in [("1-1", "3-1", 24), ("1-1", "2-1", 4), ("2-1", "3-1", 1)] {
        links.extend(vec![Link::core(ia(from), ia(to)); width]);
    }
    links.extend(["1-2", "4-1"].map(|core| Link::core(ia("1-1"), ia(core))));
    links.push(Link::core(ia("4-1"), ia("3-1")));
    links.extend(far.iter().map(|&member| Link::child(ia("3-1"), member)));
    let mut bench = Bench::of(&links);
    let beacon = |bench: &mut Bench| {
        bench.beacon();
        bench.shelf.extend(far.iter().flat_map(|&member| bench.net.segments(member)));
    };
    beacon(&mut bench);
    far.iter().for_each(|&dst| _ = bench.directory.want(dst, &Policy::default(), bench.now));
    bench.want();
    bench.run(SECOND * 20);
    bench.roll_over(true);
    bench.net.renew_signers();
    beacon(&mut bench);
    bench.asked.clear();
    bench.run(SECOND * 10);
    let refreshes = bench.asked.iter().filter(|it| it.need != Need::NoPath as u32);
    let mut domains = Vec::from_iter(refreshes.map(|it| IsdAs(it.network).isd()));
    domains.retain(|&isd| isd != 0);
    domains.dedup();
    assert_eq!(domains, [2, 3]);
}

#[test]
fn a_route_that_a_cut_has_hit_gets_its_wider_sets_back_after_new_keys() {
    let mut bench = Bench::new(40);
    let policy = Policy::new(&["- 1-2", "- 2-2", "+"], None).unwrap();
    let route = bench.directory.want(ia(BOB), &policy, bench.now);
    bench.run(SECOND);
    let used = bench.directory.paths(route)[0].hops()[1].egress;
    bench.link_state("1-1", 1, &[used]);
    // Every answer has the up segment over this one.
    bench.link_state(ALICE, 1, &[2]);
    bench.run(SECOND);
    bench.roll_over(true);
    bench.net.renew_signers();
    bench.beacon();
    bench.run(SECOND * 20);
    assert!(bench.directory.paths(route).len() >= 20, "{}", bench.directory.paths(route).len());
}

#[test]
fn while_first_new_paths_are_awaited_senders_cause_no_lookup() {
    let (mut bench, routes) = Bench::rekeyed_among_many();
    bench.manners = [Manner::Busy; 3];
    bench.run(SECOND);
    for &route in &routes {
        let last_hop =
            bench.directory.paths(route)[0].hops().last().map(|it| (it.isd_as, it.ingress));
        bench.directory.more(route, Vec::from_iter(last_hop), bench.now);
    }
    bench.run(SECOND);
    assert!(!bench.asked.is_empty() && bench.asked.iter().all(|it| it.avoid.is_empty()));
}

#[test]
fn a_route_that_is_about_to_park_takes_the_news_that_another_has_fetched() {
    let mut bench = Bench::new(1);
    bench.shelf.retain(|segment| segment.last() != ia(BOB));
    let route = bench.want();
    bench.run(SECOND / 20);
    bench.beacon();
    bench.directory.lookup(Lookup { dst: ia(BOB), ..Lookup::default() }, bench.now);
    bench.run(SECOND / 4);
    assert!(!bench.directory.paths(route).is_empty());
}

#[test]
fn a_route_that_a_partial_answer_leaves_short_waits_for_the_rest() {
    let mut bench = Bench::new(6);
    bench.shelf.retain(|segment| segment.last() == ia(BOB) || segment.hops().len() == 2);
    let mut seen = BTreeSet::new();
    bench.shelf.retain(|segment| seen.insert((segment.first(), segment.last())));
    bench.manners = [Manner::CutOff; 3];
    let route = bench.want();
    bench.run(SECOND * 2);
    assert_eq!((bench.directory.paths(route).len(), bench.directory.unsettled()), (4, 1));
    bench.manners = [Manner::Honest; 3];
    bench.beacon();
    bench.run(SECOND * 3 / 2);
    assert_eq!((bench.directory.paths(route).len(), bench.directory.unsettled()), (24, 0));
}

#[test]
fn a_starved_host_says_busy_rather_than_verify_an_answer_too_late() {
    let mut bench = Bench::new(20);
    let (replica, questions) = bench.ask();
    let answers = questions.iter().map(|it| bench.answer(it, Manner::Honest)).collect();
    let message = pb::LookupMessage { answers, ..Default::default() };
    bench.directory.on_message(replica, Body::Lookup(message), bench.now);
    for _ in 0..2 {
        bench.now = bench.now + SECOND * 7 / 10;
        bench.directory.poll(bench.now);
    }
    bench.events.extend(std::iter::from_fn(|| bench.directory.next_event()));
    assert!(matches!(bench.attempts()[0].outcome, Outcome::Busy { .. }), "{:?}", bench.events);
    bench.run(SECOND / 10);
    assert!(bench.attempts()[1].segments().count() > 64);
}

#[test]
fn a_route_without_a_path_has_one_soon_after_its_replicas_stop_lying() {
    for lying_s in [3, 5, 9] {
        let mut bench = Bench::new(1);
        bench.manners = [Manner::Tampers; 3];
        let route = bench.want();
        bench.run(SECOND * lying_s);
        bench.manners = [Manner::Honest; 3];
        bench.run(SECOND * 2);
        assert!(!bench.directory.paths(route).is_empty(), "after {lying_s} s");
    }
}

#[test]
fn a_refusal_by_policy_ends_soon_after_a_permitted_path_has_come() {
    for is_ban in [true, false] {
        let mut bench = Bench::new(1);
        if is_ban {
            bench.decide(ia("2-2"), false);
        }
        bench.shelf.retain(|it| it.hops().iter().all(|hop| hop.isd_as != ia("2-2")));
        let policy = Policy::new(&["- 2-1", "+"], None).unwrap();
        let route = bench.directory.want(ia(BOB), &policy, bench.now);
        bench.run(SECOND * 200);
        // Without the ban the map shows a way, which this replica never has signed.
        match bench.last_refusal() {
            Some(NoPaths::NoneAllowed(_)) => assert!(is_ban),
            other => assert!(!is_ban && matches!(other, Some(NoPaths::Unsigned(_))), "{other:?}"),
        }
        if is_ban {
            bench.decide(ia("2-2"), true);
        }
        bench.beacon();
        bench.run(if is_ban { SECOND / 2 } else { SECOND * 13 });
        assert!(!bench.directory.paths(route).is_empty(), "{is_ban}");
    }
}

#[test]
fn a_route_whose_paths_expire_while_it_is_told_busy_asks_as_one_without_a_path() {
    let mut bench = Bench::new(1);
    let route = bench.want();
    bench.run(SECOND);
    let expiry = bench.directory.paths(route).iter().map(Path::expiry).max().unwrap();
    bench.run(expiry - bench.now.wall - SECOND * 60);
    bench.manners = [Manner::Busy; 3];
    bench.run(SECOND * 65);
    assert!(bench.directory.paths(route).is_empty());
    assert_eq!(bench.asked.last().unwrap().need, Need::NoPath as u32);
}

#[test]
fn while_the_cores_refill_a_route_makes_up_its_paths_and_asks_for_no_more_until_they_are_done() {
    let mut links = Vec::new();
    for (near, far) in [("1-1", "2-1"), ("1-2", "2-2")] {
        links.extend(vec![Link::child(ia(near), ia(ALICE)); 6]);
        links.extend(vec![Link::child(ia(far), ia(BOB)); 2]);
        links.extend(["2-1", "2-2"].map(|far| Link::core(ia(near), ia(far))));
    }
    let mut bench = Bench::of(&links);
    let route = bench.want();
    bench.run(SECOND * 20);
    bench.roll_over(true);
    bench.net.renew_signers();
    bench.beacon();
    bench.manners = [Manner::Refills; 3];
    bench.run(SECOND);
    bench.asked.clear();
    bench.run(SECOND * 15);
    let (old, new) = bench.old_and_new(route);
    assert!(old == 0 && new >= 20, "{old} {new}");
    bench.run(SECOND * 30);
    let has_asked = |bench: &Bench| bench.asked.iter().any(|it| it.breadth > 0 && it.network != 0);
    assert!(!has_asked(&bench) && bench.asked.len() < 40, "{:?}", bench.asked);
    bench.manners = [Manner::Honest; 3];
    bench.run(SECOND * 15);
    assert!(has_asked(&bench));
}

#[test]
fn a_route_that_a_cut_has_left_short_of_paths_makes_do_for_a_minute_at_most() {
    let mut bench = Bench::new(40);
    let policy = Policy::new(&["- 1-2", "- 2-2", "+"], None).unwrap();
    let route = bench.directory.want(ia(BOB), &policy, bench.now);
    bench.run(SECOND * 20);
    let paths = bench.directory.paths(route);
    let cut = Vec::from_iter(paths.iter().take(paths.len() - 15).map(|it| it.hops()[1].egress));
    bench.link_state("1-1", 1, &cut);
    bench.shelf.retain(|it| !it.crosses(&Vec::from_iter(cut.iter().map(|&id| (ia("1-1"), id)))));
    let lookups = bench.lookups();
    bench.run(SECOND * 9);
    assert_eq!(bench.lookups(), lookups);
    bench.run(SECOND * 55);
    let paths = bench.directory.paths(route);
    let usable = paths.iter().filter(|path| bench.directory.host.is_up(path)).count();
    assert!(usable >= 20, "{usable}");
}

/// WL-2.
#[test]
fn lookups_that_are_told_busy_are_retried_a_few_at_a_time_and_ever_less_often() {
    for count in [4, 100, 1_000] {
        let mut bench = Bench::with_busy_lookups(count);
        let mut tries_in = |time| {
            bench.events.clear();
            bench.run(time);
            bench.attempts().len()
        };
        assert_eq!(tries_in(SECOND / 10), count);
        let [early, late] = [SECOND * 4; 2].map(&mut tries_in);
        assert!(late < early && early <= 50, "{early}, then {late} of {count}");
        bench.manners = [Manner::Honest; 3];
        bench.run(SECOND);
        let answered = bench.attempts().into_iter().filter(|it| it.segments().count() > 0);
        assert_eq!(answered.count(), count);
    }
}

#[test]
fn a_lookup_that_waits_for_its_turn_to_be_retried_still_ends_after_30_s() {
    let mut bench = Bench::with_busy_lookups(1_000);
    let ended = |bench: &Bench| bench.attempts().iter().filter(|it| it.last).count();
    bench.run(SECOND * 29);
    assert_eq!(ended(&bench), 0);
    bench.run(SECOND * 2);
    assert_eq!(ended(&bench), 1_000);
}

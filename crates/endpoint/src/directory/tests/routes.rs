//! What routes and lookups make of answers, failures and time.

use super::*;

#[test]
fn an_answer_has_a_fixed_size_and_one_lookup_is_enough() {
    let sent = [20, 40].map(|width| {
        let mut bench = Bench::new(width);
        let route = bench.want();
        bench.run(SECOND * 600);
        assert_eq!((bench.directory.paths(route).len(), bench.lookups()), (32, 1));
        assert_eq!((bench.want(), bench.directory.unsettled()), (route, 0));
        bench.segments_sent
    });
    assert_eq!(sent, [2 + 64 + 2; 2]);
}

#[test]
fn an_answer_is_widened_until_the_policy_leaves_enough_paths_and_no_further() {
    let mut bench = Bench::new(40);
    let policy = Policy::new(&["- 1-2", "- 2-2", "+"], None).unwrap();
    let route = bench.directory.want(ia(BOB), &policy, bench.now);
    bench.run(SECOND);
    let settled = bench.events.iter().filter_map(|event| match event {
        Event::Paths { paths, settled, .. } => Some((paths.len() >= 20, *settled)),
        _ => None,
    });
    let settled = Vec::from_iter(settled);
    assert_eq!((settled[0], settled[settled.len() - 1]), ((false, false), (true, true)));
    let lookups = bench.lookups();
    bench.run(SECOND * 600);
    assert_eq!((bench.directory.paths(route).len(), bench.lookups()), (32, lookups));
}

/// The paths under a policy that allows one link that the host has a segment for between each of these
/// pairs of cores, and one other between the first.
fn paths_over_held_links_and_one_other(cores: &[[&str; 2]]) -> usize {
    let mut bench = Bench::new(40);
    bench.directory.host.options.enough = 1;
    bench.want();
    bench.run(SECOND);
    let mut ways = Vec::new();
    for &[near, far] in cores {
        let held = bench.directory.fetcher.sets.of_kind(tessa_path::set::SetKind::Core(2));
        let link = |s: &tessa_path::Verified<tessa_path::Segment>| {
            ((s.first(), s.last(), s.hops().len()) == (ia(far), ia(near), 2))
                .then(|| s.last_hop().ingress)
        };
        let held = Vec::from_iter(held.filter_map(link));
        let other = bench.shelf.iter().filter_map(link).rfind(|id| !held.contains(id)).unwrap();
        let ids = [held[0]].into_iter().chain(ways.is_empty().then_some(other));
        ways.extend(ids.map(|id| format!("({near}#0,{id} {far})")));
    }
    let sequence = format!("0 ({}) 0", ways.join(" | "));
    let policy = Policy::new::<&str>(&[], Some(&sequence)).unwrap();
    let route = bench.directory.want(ia(BOB), &policy, bench.now);
    bench.run(SECOND * 2);
    bench.directory.paths(route).len()
}

#[test]
fn an_answer_is_widened_if_the_policy_leaves_it_no_spare() {
    assert_eq!(paths_over_held_links_and_one_other(&[["1-1", "2-1"]]), 2);
}

#[test]
fn an_answer_is_widened_if_two_core_links_carry_all_that_the_policy_leaves() {
    let paths = paths_over_held_links_and_one_other(&[["1-1", "2-1"], ["1-2", "2-2"]]);
    assert!(paths >= 2);
    assert_eq!(paths, 3, "it was not widened");
}

#[test]
fn a_new_sender_does_not_wait_for_a_replica_whose_machine_is_dead() {
    let mut bench = Bench::new(1);
    bench.manners[0] = Manner::Hangs;
    let route = bench.want();
    bench.run(SECOND / 10);
    assert!(!bench.directory.paths(route).is_empty());
    assert_eq!(bench.asked.len(), 3, "nothing is asked twice");

    // The same when it dies later, and the connection stays open.
    bench.manners = [Manner::Honest, Manner::Hangs, Manner::Honest];
    bench.run(SECOND * 5);
    let route = bench.directory.want(ia("2-1"), &Policy::default(), bench.now);
    bench.run(SECOND / 10);
    assert!(!bench.directory.paths(route).is_empty());
}

#[test]
fn a_lookup_that_finds_nothing_is_parked_and_hears_of_the_first_segment_at_once() {
    let mut bench = Bench::new(1);
    bench.shelf.retain(|segment| segment.last() != ia(BOB));
    let route = bench.want();
    bench.run(SECOND * 31);
    assert!(bench.asked[3..6].iter().all(|question| question.confirm && question.max_age_ms == 0));
    assert!(bench.asked[6..].iter().all(|question| question.park));
    assert!(bench.lookups() <= 12, "{}", bench.lookups());
    bench.beacon();
    bench.run(SECOND / 5);
    assert!(!bench.directory.paths(route).is_empty());
}

#[test]
fn the_third_replica_answers_when_the_first_two_fail() {
    use Manner::*;
    for (manners, within) in [
        ([Hangs, Refuses, Honest], 200),
        ([Dead, Dead, Honest], 100),
        ([Tampers, Dead, Honest], 500),
    ] {
        let mut bench = Bench::new(1);
        bench.manners = manners;
        let route = bench.want();
        bench.run(Duration::from_millis(within));
        assert!(bench.directory.paths(route).len() >= 4);
    }
}

#[test]
fn busy_silence_lies_and_no_path_are_told_apart_and_none_is_final() {
    for (manner, why) in [
        (Manner::Busy, NoPaths::Busy),
        (Manner::Hangs, NoPaths::NoReply),
        (Manner::Refuses, NoPaths::Refused("no".into())),
        (Manner::Tampers, NoPaths::Unverified(ia(BOB))),
        (Manner::Honest, NoPaths::NoneExists(ia(BOB))),
    ] {
        let mut bench = Bench::new(1);
        bench.manners = [manner; 3];
        bench.shelf.retain(|segment| manner != Manner::Honest || segment.last() != ia(BOB));
        let route = bench.want();
        bench.run(SECOND * 10);
        assert_eq!(bench.last_refusal(), Some(&why));
        assert!(bench.directory.paths(route).is_empty() && bench.lookups() <= 26);
        bench.manners = [Manner::Honest; 3];
        bench.beacon();
        bench.run(SECOND * 13);
        assert!(!bench.directory.paths(route).is_empty(), "after {why}");
    }
}

#[test]
fn a_policy_that_allows_no_known_path_says_which_entry_denies_one() {
    let mut bench = Bench::new(1);
    let policy = Policy::new(&["- 2-1", "- 2-2", "+"], None).unwrap();
    bench.directory.want(ia(BOB), &policy, bench.now);
    bench.run(SECOND);
    assert!(bench.last_refusal().unwrap().to_string().contains("acl entry \"- 2-"));
}

#[test]
fn paths_outlive_every_server_but_not_their_segments() {
    let mut bench = Bench::new(1);
    bench.net.lifetime = SECOND * 60;
    bench.beacon();
    let route = bench.want();
    bench.run(SECOND);
    bench.manners = [Manner::Dead; 3];
    bench.run(SECOND * 50);
    assert!(!bench.directory.paths(route).is_empty());
    bench.run(SECOND * 3);
    assert!(bench.directory.paths(route).is_empty());
    assert_eq!(bench.last_refusal(), Some(&NoPaths::NoReply));
}

#[test]
fn three_lifetimes_pass_with_no_gap_and_few_lookups() {
    let mut bench = Bench::new(6);
    bench.net.lifetime = SECOND * 600;
    bench.beacon();
    let route = bench.want();
    for tick in 1..=180 {
        bench.run(SECOND * 10);
        assert!(bench.directory.paths(route).len() >= 20);
        if tick % 41 == 0 {
            bench.net.now = bench.now.wall;
            bench.beacon();
        }
    }
    assert!(bench.lookups() <= 7, "{}", bench.lookups());
}

#[test]
fn a_cut_causes_a_prompt_lookup_only_when_no_path_is_left() {
    let mut bench = Bench::new(6);
    bench.want();
    bench.run(SECOND);
    let before = bench.lookups();
    bench.link_state(ALICE, 1, &[1]);
    bench.run(SECOND * 5);
    assert_eq!(bench.lookups(), before);
    bench.link_state(ALICE, 2, &[1, 2]);
    bench.run(SECOND);
    assert!(bench.lookups() > before);
}

#[test]
fn a_link_that_returns_while_a_lookup_is_under_way_is_looked_for_again() {
    let mut bench = Bench::new(7);
    let (link, is_used) = ((ia("1-1"), 2), |bench: &Bench, route| {
        let paths = bench.directory.paths(route);
        paths.iter().flat_map(Path::links).any(|link| link.0.contains(&(ia("1-1"), 2)))
    });
    bench.shelf.retain(|segment| !segment.crosses(&[link]));
    bench.link_state("1-1", 1, &[link.1]);
    bench.run(SECOND * 60);
    bench.manners = [Manner::Hangs; 3];
    let route = bench.want();
    bench.run(SECOND / 2);
    assert_eq!(bench.lookups(), 1);
    bench.link_state("1-1", 2, &[]);
    bench.run(SECOND / 4);
    bench.manners = [Manner::Reduces; 3];
    bench.run(SECOND * 4);
    assert!(bench.directory.paths(route).len() >= 20);
    assert!(!is_used(&bench, route));
    bench.manners = [Manner::Honest; 3];
    bench.beacon();
    bench.run(SECOND * 30);
    assert!(is_used(&bench, route));
}

#[test]
fn an_interface_that_the_host_has_yet_to_be_told_of_makes_no_refusal_final() {
    let mut bench = Bench::new(1);
    let (whole, mut older) = (topology(&bench.net), topology(&bench.net));
    older.routers[0].interfaces.clear();
    bench.directory.on_topology(&older, bench.now);
    let route = bench.want();
    bench.run(SECOND * 10);
    assert_eq!(bench.last_refusal(), Some(&NoPaths::Partial(ia(BOB))));
    bench.directory.on_topology(&whole, bench.now);
    bench.run(SECOND / 2);
    assert!(!bench.directory.paths(route).is_empty());
}

#[test]
fn an_old_link_state_changes_nothing() {
    let mut bench = Bench::new(1);
    for (number, down) in [(1, &[1][..]), (2, &[]), (1, &[1])] {
        bench.link_state("1-1", number, down);
    }
    bench.run(SECOND);
    let news = bench.events.iter().filter_map(|event| match event {
        Event::Link { ifid, down, .. } => Some((*ifid, *down)),
        _ => None,
    });
    assert_eq!(news.collect::<Vec<_>>(), [(1, true), (1, false)]);
    assert!(!bench.directory.is_down(ia("1-1"), 1));
}

#[test]
fn uncached_lookups_are_each_answered_but_a_held_set_is_not_sent_again() {
    let mut bench = Bench::new(1);
    bench.want();
    bench.run(SECOND);
    let sent = bench.segments_sent;
    bench.manners = [Manner::Busy; 3];
    for _ in 0..100 {
        bench.directory.lookup(Lookup { dst: ia(BOB), ..Lookup::default() }, bench.now);
    }
    bench.run(SECOND / 10);
    bench.manners = [Manner::Honest; 3];
    bench.run(SECOND);
    let mut attempts = BTreeMap::<_, Vec<_>>::new();
    for event in &bench.events {
        if let Event::Lookup(attempt) = event {
            attempts.entry(attempt.id).or_default().push(attempt);
        }
    }
    assert_eq!(attempts.len(), 100);
    for tries in attempts.values() {
        let [busy, answered] = tries[..] else { panic!("{tries:?}") };
        assert!(answered.started.mono - busy.started.mono >= Duration::from_millis(400));
        assert!(!busy.last && answered.last && answered.segments().count() > 4);
    }
    assert_eq!(bench.segments_sent, sent);
}

#[test]
fn a_stale_replica_is_left_only_for_one_that_answers() {
    use Manner::*;
    for (manners, leaves) in [
        ([Stale, Stale, Stale], false),
        ([Stale, Stale, Honest], true),
        ([Manner::Alone, Stale, Honest], true),
    ] {
        let mut bench = Bench::new(1);
        bench.want();
        bench.run(SECOND / 4);
        bench.manners = manners;
        bench.directory.lookup(Lookup { dst: ia(BOB), ..Lookup::default() }, bench.now);
        bench.run(SECOND * 2);
        bench.manners[0] = Honest;
        bench.run(SECOND);
        let answered = bench.events.iter().find_map(|event| match event {
            Event::Lookup(attempt) if attempt.last => Some(attempt.replica),
            _ => None,
        });
        assert_eq!(answered, Some((bench.first + if leaves { 2 } else { 0 }) % 3));
    }
}

#[test]
fn senders_that_keep_asking_for_more_than_plenty_cause_few_lookups() {
    let mut bench = Bench::among(20, 40);
    let policy = |n| Policy::new(&[&format!("- 2-{}", 100 + n), "+"], None).unwrap();
    let routes =
        Vec::from_iter((0..40).map(|n| bench.directory.want(ia(BOB), &policy(n), bench.now)));
    bench.run(SECOND * 5);
    let (lookups, sent) = (bench.lookups(), bench.segments_sent);
    for _ in 0..100 {
        routes.iter().for_each(|&route| bench.directory.more(route, Vec::new(), bench.now));
        bench.run(SECOND / 10);
    }
    assert!(bench.lookups() - lookups <= 13, "{}", bench.lookups() - lookups);
    assert_eq!(bench.segments_sent, sent);
    assert!(bench.directory.paths(routes[0]).len() > 50);
}

#[test]
fn a_cold_host_has_all_its_paths_soon_after_its_replicas_answer_again() {
    let mut bench = Bench::new(1);
    bench.manners = [Manner::Hangs; 3];
    let want = |dst| bench.directory.want(ia(dst), &Policy::default(), bench.now);
    let routes = [BOB, "1-1", "1-2", "2-1", "2-2"].map(want);
    bench.run(SECOND * 21);
    bench.manners = [Manner::Honest; 3];
    bench.run(SECOND * 4);
    assert!(routes.iter().all(|&route| !bench.directory.paths(route).is_empty()));
}

#[test]
fn paths_are_renewed_by_the_wall_clock_when_that_is_set_forward() {
    // To a minute before their end, and past it.
    for (left, past) in [(60 * SECOND, Duration::ZERO), (Duration::ZERO, 60 * SECOND)] {
        let mut bench = Bench::new(4);
        let route = bench.want();
        bench.run(SECOND * 5);
        let end = bench.directory.paths(route)[0].expiry();
        bench.now.wall = end - left + past;
        bench.net.now = bench.now.wall - SECOND * 5;
        bench.beacon();
        bench.run(SECOND);
        let paths = bench.directory.paths(route);
        assert!(!paths.is_empty() && paths.iter().all(|path| path.expiry() > end + SECOND * 120));
        assert!(!matches!(bench.last_refusal(), Some(NoPaths::Unverified(_))));
    }
}

impl Bench {
    /// The number of paths each time that a route has settled.
    fn settlements(&self) -> Vec<usize> {
        let count = |event: &Event| match event {
            Event::Paths { paths, settled: true, .. } => Some(paths.len()),
            _ => None,
        };
        self.events.iter().filter_map(count).collect()
    }
}

#[test]
fn a_fresh_lookup_waits_a_little_for_more_than_a_cache_and_else_is_marked_partial() {
    for recovers in [true, false] {
        let mut bench = Bench::new(1);
        bench.directory.host.options.fresh = true;
        bench.manners = [Manner::CutOff; 3];
        bench.shelf.retain(|it| it.hops().iter().all(|hop| hop.isd_as != ia("2-2")));
        let route = bench.want();
        bench.run(SECOND);
        assert!(bench.settlements().is_empty());
        if recovers {
            bench.manners = [Manner::Honest; 3];
            bench.beacon();
        }
        bench.run(SECOND * 2);
        assert_eq!(bench.settlements()[0] > 2, recovers);
        assert_eq!(bench.directory.is_partial(route), !recovers);
        // What was read since the lookup began serves each retry, and nothing older does.
        assert!(bench.asked.iter().all(|it| it.park || it.max_age_ms <= 2_500));
    }
}

#[test]
fn two_ends_below_one_member_fetch_no_core_segments_for_the_paths_that_they_lack() {
    let mut links = vec![Link::core(ia("1-1"), ia("1-2")); 100];
    let below = [("1-1", "1-5"), ("1-2", "1-5"), ("1-5", ALICE), ("1-5", "1-8")];
    links.extend(below.map(|(parent, child)| Link::child(ia(parent), ia(child))));
    links.extend([Link::core(ia("1-1"), ia("2-1")), Link::child(ia("2-1"), ia(BOB))]);
    let mut bench = Bench::of(&links);
    bench.shelf.extend(bench.net.segments(ia("1-8")));
    let route = bench.directory.want(ia("1-8"), &Policy::default(), bench.now);
    bench.run(SECOND);
    assert_eq!((bench.directory.paths(route).len(), bench.directory.unsettled()), (1, 0));
    assert!(bench.lookups() <= 2, "the second is for all down segments");
}

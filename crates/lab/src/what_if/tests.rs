use tessa_check::World;

use super::*;
use crate::scenario::PolicyRule;
use crate::topology::Shape;

fn scenario(seed: u64) -> Scenario {
    let topology = Shape { seed, ..Shape::new(18, 3, 4) }.generate().unwrap();
    let core = topology.networks.iter().find(|it| it.core).unwrap().isd_as;
    let rule = |networks: &str, acl: &[&str], sequence: Option<&str>| PolicyRule {
        networks: vec![networks.parse().unwrap()],
        acl: acl.iter().map(|it| it.to_string()).collect(),
        sequence: sequence.map(str::to_owned),
    };
    let policies =
        vec![rule("1-0", &["- 3", "+"], None), rule("2-0", &[], Some(&format!("0* {core} 0*")))];
    Scenario { policies, ..Scenario::idle(topology) }
}

/// The pairs that the promises' checker, which shares no code with the product, finds a path for.
fn reachable(scenario: &Scenario, failed: &[Part]) -> BTreeSet<(IsdAs, IsdAs)> {
    let (topology, parts) = (&scenario.topology, Parts::of(&scenario.topology));
    let is_out = |end: &crate::topology::End| {
        parts.at(end.isd_as, end.id).iter().any(|it| failed.contains(it))
    };
    let down = Vec::from_iter(topology.ends().filter(|it| is_out(it.1)).map(|it| it.0 / 2));
    let world = World::new(&crate::traffic::setup(scenario)).unwrap();
    let (mut reach, count) = (world.reach(&down), topology.networks.len());
    let all = (0..count).flat_map(|from| (0..count).map(move |to| (from, to)));
    let name = |at: usize| topology.networks[at].isd_as;
    all.filter(|&(from, to)| from != to && reach.has_path(from, to))
        .map(|(from, to)| (name(from), name(to)))
        .collect()
}

fn set(pairs: &Pairs) -> BTreeSet<(IsdAs, IsdAs)> {
    let set = BTreeSet::from_iter(pairs.each());
    assert_eq!([set.len(), pairs.each().count()], [pairs.count; 2]);
    set
}

#[test]
fn a_policys_names_that_match_nothing_are_pointed_out() {
    let policy = Policy::new(&["- 3", "- 1-ff00:1:99", "+"], Some("0* 9? 0*")).ok();
    let answer = answer(&scenario(1), &Question { policy, ..Question::default() }).unwrap();
    let unknown = Vec::from_iter(answer.unknown_in_policies.iter().map(IsdAs::to_string));
    assert_eq!(unknown, ["1-ff00:1:99", "9-0"]);
    assert!(answer.to_string().contains("A policy names 9-0, which is not in the topology"));
}

#[test]
fn each_single_failure_cuts_off_those_that_the_checker_finds_no_path_for() {
    let mut cuts = 0;
    for seed in 1..=3 {
        let scenario = scenario(seed);
        let (parts, before) = (Parts::of(&scenario.topology), reachable(&scenario, &[]));
        let overview = answer(&scenario, &Question { top: 999, ..Question::default() }).unwrap();
        assert_eq!(overview.pairs - overview.unreachable.count, before.len());
        assert!(overview.worst.is_sorted_by_key(|it| Reverse(it.cut_off.count)));
        let ends = scenario.topology.ends().flat_map(|(_, end)| parts.at(end.isd_as, end.id));
        let mut no_spare = BTreeMap::<_, BTreeSet<_>>::new();
        for part in BTreeSet::from_iter(ends) {
            let name = parts.name(part);
            let mut lost = &before - &reachable(&scenario, &[part]);
            lost.retain(|pair| ![pair.0, pair.1].iter().any(|it| it.to_string() == name));
            let question = Question { fail: vec![name.clone()], ..Question::default() };
            assert_eq!(set(&answer(&scenario, &question).unwrap().cut_off), lost, "{name}");
            let harm = overview.worst.iter().find(|it| it.failure.name == name);
            assert_eq!(harm.map(|it| set(&it.cut_off)).unwrap_or_default(), lost, "{name}");
            cuts += usize::from(!lost.is_empty());
            no_spare.entry(part.0).or_default().extend(lost);
        }
        assert!(overview.no_spare.iter().all(|(kind, pairs)| set(pairs) == no_spare[kind]));
    }
    assert!(cuts > 15, "{cuts}");
}

#[test]
fn a_name_that_matches_nothing_is_refused_with_the_likely_fix() {
    let text = "ASes: {1-10: {core: true}, 1-20: {}}\nlinks: [{a: 1-10-A#1, b: 1-20-A#7, linkAtoB: CHILD}]";
    let scenario = Scenario::idle(crate::Topology::parse("test", text).unwrap());
    let cases = [
        ("1-200", "no member 1-200; did you mean `1-20`?"),
        ("2-0", "no member 2-0"),
        ("1-20#1", "1-20 has no interface 1; it has [7]"),
        ("1-20/router-B", "did you mean `1-20/router-A`?"),
        ("1-20/control-1", "no router is named"),
        ("carrier", "is no member (1-ff00:0:110), domain"),
        ("", "is no member"),
    ];
    for (word, words) in cases {
        let question = Question { fail: vec![word.into()], ..Question::default() };
        let error = format!("{:#}", answer(&scenario, &question).unwrap_err());
        assert!(error.starts_with("--fail: ") && error.contains(words), "{error}");
    }
}

#[test]
fn members_that_all_lose_each_other_are_one_group() {
    let members = [1, 2, 3].map(|asn| IsdAs::new(1, asn));
    let all = Group { from: members.into(), to: members.into() };
    assert_eq!(Pairs::from_iter(all.each()), Pairs { count: 6, groups: vec![all] });
}

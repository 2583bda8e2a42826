//! What it costs to spread link states and reports, and that the savings leave no gap.

use std::fmt::Write;
use std::time::Duration;

use tessa_path::testing::ia;
use tessa_wire::IsdAs;

use super::{crosses, is_complete};
use crate::Topology;
use crate::sim::{Blueprint, Checker, Effort, Fault, NodeId, World};

const DOMAINS: usize = 3;
const CORES: usize = 4;
const BANKS: usize = 3;

/// In each domain, a mesh of cores, and banks that are children of all of them. Cores with the
/// same number are linked across domains. Every interface has its own router, and a bank's
/// interface leads to the core of that number.
struct Network {
    world: World,
    checker: Checker,
    banks: Vec<IsdAs>,
    hosts: Vec<NodeId>,
}

fn core(domain: usize, core: usize) -> String {
    format!("{domain}-ff00:0:{core}")
}

fn bank(domain: usize, bank: usize) -> String {
    format!("{domain}-ff00:1:{bank}")
}

fn topology() -> Topology {
    let (mut members, mut links) = (String::new(), String::new());
    let mut link = |a: (String, usize), b: (String, usize), kind: &str, ms: u32| {
        let ends = format!(r#"a: "{}#{}", b: "{}#{}""#, a.0, a.1, b.0, b.1);
        writeln!(links, "  - {{{ends}, linkAtoB: {kind}, latency_ms: {ms}}}").unwrap();
    };
    for d in 1..=DOMAINS {
        for c in 1..=CORES {
            let roles = "core: true, voting: true, authoritative: true, issuing: true";
            writeln!(members, r#"  "{}": {{{roles}}}"#, core(d, c)).unwrap();
            (1..c).for_each(|o| link((core(d, c), o), (core(d, o), c), "CORE", 5));
            (1..d).for_each(|o| link((core(d, c), 10 + o), (core(o, c), 10 + d), "CORE", 40));
            (1..=BANKS).for_each(|b| link((core(d, c), 20 + b), (bank(d, b), c), "CHILD", 3));
        }
        for b in 1..=BANKS {
            writeln!(members, r#"  "{}": {{cert_issuer: "{}"}}"#, bank(d, b), core(d, 1)).unwrap();
        }
    }
    Topology::parse("test", &format!("ASes:\n{members}links:\n{links}")).unwrap()
}

impl Network {
    fn new() -> Network {
        let blueprint = Blueprint::new(topology(), Duration::from_secs(21_600)).unwrap();
        Network::of(World::new(&blueprint, 1))
    }

    fn of(mut world: World) -> Network {
        let banks = (1..=DOMAINS).flat_map(|d| (1..=BANKS).map(move |b| ia(&bank(d, b))));
        let banks: Vec<_> = banks.collect();
        let hosts = banks.iter().map(|&bank| world.add_host(bank)).collect();
        let mut network = Network { world, checker: Checker::default(), banks, hosts };
        network.run_ms(8_000);
        network
    }

    /// Returns the messages about links that members sent each other meanwhile.
    fn run_ms(&mut self, millis: u64) -> u64 {
        self.world.measure_traffic();
        self.checker.run_for(&mut self.world, Duration::from_millis(millis));
        assert!(self.checker.violations.is_empty(), "{:#?}", self.checker.violations);
        self.world.traffic.as_ref().and_then(|all| all.get("links")).map_or(0, |sent| sent.0)
    }

    /// Five lookups a second at each of `hosts`.
    fn look_up_for(&mut self, hosts: &[NodeId], seconds: usize) {
        for _ in 0..5 * seconds {
            for &host in hosts {
                let abroad = |bank: &&IsdAs| bank.isd() != self.world.isd_as(host).isd();
                let to = *self.banks.iter().find(abroad).unwrap();
                self.checker.look_up_cached(&mut self.world, host, to);
            }
            self.run_ms(200);
        }
    }

    /// How many questions replicas ask each other for those.
    fn questions_for(&mut self, hosts: &[NodeId], seconds: usize) -> f64 {
        let before = self.world.metric_sum("tessa_lookup_questions_sent_total");
        self.look_up_for(hosts, seconds);
        self.world.metric_sum("tessa_lookup_questions_sent_total") - before
    }

    /// What the replicas do in ten ticks, once each host has for a while made so many lookups in each.
    fn effort_under(&mut self, lookups: u64) -> Effort {
        for _ in 0..2 {
            self.world.effort = Effort::default();
            for _ in 0..10 * lookups {
                for (place, &host) in self.hosts.iter().enumerate() {
                    let to = self.banks[(place + BANKS) % self.banks.len()];
                    self.checker.look_up_cached(&mut self.world, host, to);
                }
                self.run_ms(855 / lookups);
            }
        }
        std::mem::take(&mut self.world.effort)
    }

    fn cut(&mut self, member: &str, interface: u16) {
        self.world.begin(Fault::Cut(self.world.blueprint.slot(ia(member), interface).unwrap()));
    }

    fn hosts_that_ban(&mut self, member: &str, interface: u16) -> usize {
        let bans = |&&host: &&NodeId| self.world.directory(host).0.is_down(ia(member), interface);
        self.hosts.iter().filter(bans).count()
    }

    fn pause(&mut self, member: &str) {
        self.world.replicas_of(ia(member)).for_each(|node| self.world.begin(Fault::Pause(node)));
    }
}

#[test]
fn a_bank_reports_once_a_round_and_an_idle_core_asks_nobody() {
    let mut network = Network::new();
    let rounds = (0..10).map(|_| network.run_ms(855));
    // The least, since digests and clocks are compared now and then.
    assert_eq!(rounds.min(), Some((DOMAINS * BANKS) as u64));
}

#[test]
fn a_banks_revocation_reaches_every_host_without_any_lookup() {
    let mut network = Network::new();
    network.cut(&bank(1, 1), 1);
    network.run_ms(2_500);
    assert_eq!(network.hosts_that_ban(&bank(1, 1), 1), DOMAINS * BANKS);
    assert_eq!(network.hosts_that_ban(&core(1, 1), 21), DOMAINS * BANKS);
}

#[test]
fn a_member_whose_first_core_passes_nothing_on_hears_from_its_spare() {
    let mut network = Network::new();
    let deaf = network.world.replicas_of(ia(&core(2, 1)));
    for from in network.world.replicas().filter(|node| !deaf.contains(node)) {
        if !network.banks.contains(&network.world.isd_as(from)) {
            deaf.clone().for_each(|to| network.world.begin(Fault::Block(from, to)));
        }
    }
    network.cut(&core(1, 3), 4);
    network.run_ms(4_500);
    assert_eq!(network.hosts_that_ban(&core(1, 3), 4), DOMAINS * BANKS);
}

#[test]
fn a_member_whose_core_is_frozen_hears_from_another() {
    let mut network = Network::new();
    network.pause(&core(2, 1));
    network.pause(&core(3, 2));
    network.cut(&core(1, 3), 4);
    network.run_ms(4_500);
    assert_eq!(network.hosts_that_ban(&core(1, 3), 4), DOMAINS * BANKS);
}

#[test]
fn a_lookup_that_comes_before_the_members_turn_fetches_the_record_at_once() {
    let mut network = Network::new();
    let (asker, other) = (network.hosts[0], network.hosts[1]);
    network.look_up_for(&[asker, other], 3);
    // The core goes on gathering reports, and the asker's replica stops.
    network.look_up_for(&[other], 6);
    network.world.reload(ia(&core(1, 1)), |member| member.settings.drained = [2].into());
    network.run_ms(2);
    network.checker.slowest = Duration::ZERO;
    network.checker.look_up_cached(&mut network.world, asker, network.banks[BANKS]);
    network.run_ms(17);
    let holds = |node| {
        let store = network.world.replica(node).unwrap().store();
        store.link_states().is_down(ia(&core(1, 1)), 2)
    };
    let holders = network.world.replicas_of(network.banks[0]).filter(|&node| holds(node));
    assert_eq!(holders.count(), 1, "its siblings wait for the member's turn");
    network.run_ms(1_000);
    assert!(
        (1..100).contains(&network.checker.slowest.as_millis()),
        "{:?}",
        network.checker.slowest
    );
}

#[test]
fn no_report_grows_old_while_clocks_disagree_or_a_core_freezes() {
    let (mut network, mut rng) = (Network::new(), fastrand::Rng::with_seed(1));
    for node in network.world.replicas() {
        network.world.begin(Fault::Skew(node, rng.i64(-900..900)));
    }
    let hosts = network.hosts.clone();
    network.look_up_for(&hosts, 20);
    assert!(network.checker.ended.iter().all(|(_, answer)| is_complete(answer)));
    network.pause(&core(2, 4));
    network.look_up_for(&hosts, 10);
    assert_eq!(network.world.metric_sum("tessa_links_unvouched_total"), 0.0);
}

#[test]
fn no_report_grows_old_when_the_other_domains_gather_none() {
    let mut network = Network::new();
    network.look_up_for(&[network.hosts[0]], 15);
    assert!(network.checker.ended.len() > 70);
    assert_eq!(network.world.metric_sum("tessa_links_unvouched_total"), 0.0);
}

#[test]
fn busy_cores_ask_one_core_of_each_domain_and_only_delegates_ask_more() {
    let mut network = Network::new();
    let cores = (1..=DOMAINS).flat_map(|d| (1..=CORES).map(move |c| ia(&core(d, c))));
    let hosts: Vec<_> = cores.map(|core| network.world.add_host(core)).collect();
    network.look_up_for(&hosts, 4);
    let before = network.world.metric_sum("tessa_cores_asked_total");
    network.look_up_for(&hosts, 6);
    let asked = network.world.metric_sum("tessa_cores_asked_total") - before;
    let each_round = asked / (6.0 / 0.855) / hosts.len() as f64;
    assert!((3.5..4.5).contains(&each_round), "{each_round} of 11 other cores");
}

#[test]
fn heartbeats_and_reports_leave_an_idle_standbys_worker_asleep() {
    let mut network = Network::new();
    network.run_ms(60_000);
    let standby = network.world.replicas_of(network.banks[0]).end - 1;
    let before = network.world.nodes[standby].worker_turns;
    network.run_ms(60_000);
    let turns = network.world.nodes[standby].worker_turns - before;
    assert!(turns < 45, "{turns} turns in 70 heartbeats");
}

#[test]
fn more_lookups_ask_nothing_more_of_cores_and_judge_no_set_again() {
    let mut network = Network::new();
    network.run_ms(60_000);
    let hosts = network.hosts.len() as u64;
    for lookups in [1, 5] {
        let effort = network.effort_under(lookups);
        // A question and an answer a tick. The same with one sibling for a lookup, and the stores' comparison now and then.
        assert!(effort.sent(&["freshness"]) <= 21 * hosts, "{lookups}: {effort:?}");
        assert!(
            effort.sent(&["store"]) <= (20 + 10 * 2 * lookups) * hosts,
            "{lookups}: {effort:?}"
        );
    }
    let judged = network.world.metric_sum("tessa_lookup_sets_judged_total");
    network.effort_under(1);
    let again = network.world.metric_sum("tessa_lookup_sets_judged_total") - judged;
    assert!(again <= 3.0 * hosts as f64, "{again} in {} lookups", 20 * hosts);
    assert!(network.checker.ended.iter().all(|(_, answer)| is_complete(answer)));
}

#[test]
fn a_siblings_lookups_leave_the_speakers_worker_asleep() {
    let mut network = Network::new();
    network.run_ms(60_000);
    let speaker = network.world.replicas_of(network.banks[0]).start;
    let before = network.world.nodes[speaker].worker_turns;
    network.look_up_for(&[network.hosts[0]], 20);
    let turns = network.world.nodes[speaker].worker_turns - before;
    assert!(turns < 30, "{turns} turns for 100 lookups");
}

#[test]
fn a_calm_network_compares_no_cached_set_with_its_source() {
    let mut network = Network::new();
    let hosts = network.hosts.clone();
    network.run_ms(60_000);
    assert!(network.questions_for(&hosts, 1) > 0.0);
    for pause_s in [31, 100] {
        network.run_ms(pause_s * 1_000);
        assert_eq!(network.questions_for(&hosts, 2), 0.0);
    }
    network.run_ms(1_800_000);
    assert!(network.questions_for(&hosts[..1], 1) > 0.0, "before it is too old to be served");
}

#[test]
fn a_cut_that_leaves_a_cached_set_its_spares_costs_no_question() {
    let mut network = Network::new();
    let asker = [network.hosts[0]];
    network.run_ms(60_000);
    network.questions_for(&asker, 1);
    let is_offered = |it: &Network| crosses(&it.checker.ended.last().unwrap().1, &core(2, 3), 4);
    assert!(is_offered(&network));
    network.cut(&core(2, 3), 4);
    assert_eq!(network.questions_for(&asker, 10), 0.0);
    assert!(!is_offered(&network));
}

#[test]
fn a_new_link_reaches_a_cache_that_did_not_listen_when_it_came() {
    for (member, interface) in [(bank(2, 1), 3), (core(1, 1), 12)] {
        let blueprint = Blueprint::new(topology(), Duration::from_secs(21_600)).unwrap();
        let cut = Fault::Cut(blueprint.slot(ia(&member), interface).unwrap());
        let mut world = World::new(&blueprint, 1);
        world.begin(cut);
        let mut network = Network::of(world);
        let offers = |network: &mut Network| {
            network.look_up_for(&[network.hosts[0]], 1);
            crosses(&network.checker.ended.last().unwrap().1, &member, interface)
        };
        network.run_ms(60_000);
        assert!(!offers(&mut network));
        network.world.end(cut);
        network.run_ms(60_000);
        assert!(offers(&mut network), "{member}");
    }
}

#[test]
fn domains_take_turns_with_their_regular_work() {
    let mut network = Network::new();
    network.run_ms(60_000);
    network.world.effort = Effort::default();
    network.run_ms(30_000);
    let turns = network.world.effort.turns;
    let most = (0..10).map(|tenth| turns[tenth] + turns[(tenth + 1) % 10]).max().unwrap();
    assert!(2 * most < turns.iter().sum(), "{turns:?}");
}

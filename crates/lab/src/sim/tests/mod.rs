//! Random runs, and one small network for the scripted ones.

mod alarms;
mod clocks;
mod detours;
mod elsewhere;
mod expiry;
mod grace;
mod known_seeds;
mod lifts;
mod lone;
mod lookups;
mod news;
mod no_path;
mod notice;
mod on_request;
mod partitions;
mod peering;
mod replicas;
mod restarts;
mod revocation;
mod speakers;
mod spreading;
mod starvation;
mod stock_chains;
mod stops;
mod stuck_beacons;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tessa_endpoint::directory::{Attempt, Outcome};
use tessa_path::testing::ia;
use tessa_wire::IfId;

use super::{Blueprint, Checker, NodeId, Promise, Run, World, run_batch, run_seed};
use crate::Topology;

/// So many notice a failure in one seed of 200, nineteen times in twenty.
#[test]
fn a_quick_batch_of_seeds_keeps_every_promise() {
    let threads = std::thread::available_parallelism().map_or(2, |cores| cores.get().min(8));
    let batch = run_batch(0..600, threads, |_, _| ());
    assert!(batch.failures.is_empty(), "{:#?}", batch.failures);
    assert!(
        batch.checked[&Promise::RevokedExcluded5s] > 0
            && batch.checked[&Promise::SavedSegmentsStay] > 1_000
    );
}

/// In these, a cut leaves a core set with segments from one core of a domain and none from the other.
#[test]
fn an_answer_that_lacks_only_the_destinations_core_is_partial() {
    for seed in [9_010_170, 9_018_775, 9_051_552] {
        let Run { violations, .. } = run_seed(seed);
        assert!(violations.is_empty(), "seed {seed}: {violations:#?}");
    }
}

#[test]
fn a_seed_reproduces_its_run() {
    let run = |seed| {
        let Run { trace, story, checked, .. } = run_seed(seed);
        (trace, story, checked)
    };
    let first: Vec<_> = (0..8).map(run).collect();
    assert_eq!(first.iter().map(|run| run.0).collect::<BTreeSet<_>>().len(), 8);
    // On another thread and in another order, so that nothing can carry over from run to run.
    let again = std::thread::spawn(move || (0..8).rev().map(run).collect::<Vec<_>>());
    assert!(again.join().unwrap().iter().rev().eq(&first));
}

#[test]
fn a_network_has_the_same_keys_whenever_it_is_built() {
    let trc = || Script::cold(15).world.blueprint.credentials(ia(A)).trcs[0].raw().clone();
    assert_eq!(trc(), trc());
}

/// Cores A, B and X. C is A's child and has the children D and E; E is also B's child, and peers
/// with Y, which is X's child.
const TOPOLOGY: &str = r#"
ASes:
  "1-ff00:0:a": {core: true, voting: true, authoritative: true, issuing: true}
  "1-ff00:0:b": {core: true, voting: true, authoritative: true, issuing: true}
  "1-ff00:0:c": {cert_issuer: "1-ff00:0:a"}
  "1-ff00:0:d": {cert_issuer: "1-ff00:0:a"}
  "1-ff00:0:e": {cert_issuer: "1-ff00:0:a"}
  "2-ff00:0:1": {core: true, voting: true, authoritative: true, issuing: true}
  "2-ff00:0:2": {cert_issuer: "2-ff00:0:1"}
links:
  - {a: "1-ff00:0:a-A#1", b: "1-ff00:0:b-A#1", linkAtoB: CORE, latency_ms: 5}
  - {a: "1-ff00:0:a-B#2", b: "2-ff00:0:1-A#1", linkAtoB: CORE, latency_ms: 80}
  - {a: "1-ff00:0:b-B#2", b: "2-ff00:0:1-B#2", linkAtoB: CORE, latency_ms: 90}
  - {a: "1-ff00:0:a-A#3", b: "1-ff00:0:c-A#1", linkAtoB: CHILD, latency_ms: 3}
  - {a: "1-ff00:0:c-B#2", b: "1-ff00:0:d-A#1", linkAtoB: CHILD, latency_ms: 3}
  - {a: "1-ff00:0:c-B#3", b: "1-ff00:0:e-A#1", linkAtoB: CHILD, latency_ms: 3}
  - {a: "1-ff00:0:b-A#3", b: "1-ff00:0:e-B#2", linkAtoB: CHILD, latency_ms: 3}
  - {a: "2-ff00:0:1-A#3", b: "2-ff00:0:2-A#1", linkAtoB: CHILD, latency_ms: 3}
  - {a: "1-ff00:0:e-B#3", b: "2-ff00:0:2-B#2", linkAtoB: PEER, latency_ms: 40}
"#;
const A: &str = "1-ff00:0:a";
const B: &str = "1-ff00:0:b";
const C: &str = "1-ff00:0:c";
const D: &str = "1-ff00:0:d";
const E: &str = "1-ff00:0:e";
const X: &str = "2-ff00:0:1";
const Y: &str = "2-ff00:0:2";

/// That network, settled, with a host in each member. Dropping it asserts that no promise broke.
struct Script {
    world: World,
    checker: Checker,
    hosts: Vec<NodeId>,
}

impl Script {
    fn new() -> Script {
        let mut script = Script::cold(21_600);
        script.run_ms(5_000);
        script
    }

    /// The moment at which it starts, with segments that live so long.
    fn cold(lifetime_s: u64) -> Script {
        Script::of(TOPOLOGY, lifetime_s)
    }

    /// The same for another network.
    fn of(topology: &str, lifetime_s: u64) -> Script {
        let topology = Topology::parse("test", topology).unwrap();
        let mut world = World::new(
            &Blueprint::with_keys(topology, Duration::from_secs(lifetime_s), Some(0)).unwrap(),
            1,
        );
        let blueprint = Arc::clone(&world.blueprint);
        let hosts = blueprint.members.iter().map(|it| world.add_host(it.topology.isd_as)).collect();
        Script { world, checker: Checker::default(), hosts }
    }

    /// A settled network of one domain, by its cores and its links. Each link is a millisecond slower
    /// than the one before.
    fn small(cores: &[&str], links: &[(&str, IfId, &str, IfId, &str)]) -> Script {
        let mut script = Script::small_and_cold(cores, links);
        script.run_ms(5_000);
        script
    }

    /// The moment at which that starts.
    fn small_and_cold(cores: &[&str], links: &[(&str, IfId, &str, IfId, &str)]) -> Script {
        let members = BTreeSet::from_iter(links.iter().flat_map(|link| [link.0, link.2]));
        let members =
            members.iter().map(|it| format!(r#""{it}": {{core: {}}}"#, cores.contains(it)));
        let links = (1..).zip(links).map(|(ms, (a, a_id, b, b_id, kind))| {
            format!(r#"{{a: "{a}#{a_id}", b: "{b}#{b_id}", linkAtoB: {kind}, latency_ms: {ms}}}"#)
        });
        let [members, links] = [Vec::from_iter(members), links.collect()].map(|it| it.join(", "));
        Script::of(&format!("{{ASes: {{{members}}}, links: [{links}]}}"), 21_600)
    }

    fn run_ms(&mut self, millis: u64) {
        self.checker.run_for(&mut self.world, Duration::from_millis(millis));
    }

    fn slot(&self, member: &str, interface: IfId) -> usize {
        self.world.blueprint.slot(ia(member), interface).unwrap()
    }

    fn replica(&self, member: &str, index: usize) -> NodeId {
        self.world.replicas_of(ia(member)).start + index
    }

    fn host(&self, member: &str) -> NodeId {
        self.hosts[self.world.blueprint.member_index(ia(member))]
    }

    /// Starts a lookup, at one replica or at whichever works.
    fn ask(&mut self, from: &str, replica: Option<usize>, to: &str) {
        let host = self.host(from);
        self.checker.look_up(&mut self.world, host, ia(to), replica);
    }

    /// The lookups that have ended since the last call.
    fn answers(&mut self) -> Vec<Attempt> {
        self.checker.ended.drain(..).map(|(_, attempt)| attempt).collect()
    }

    /// The answer to one lookup, if it comes within 2 s.
    fn look_up(&mut self, from: &str, replica: Option<usize>, to: &str) -> Option<Attempt> {
        self.answers();
        let began = self.world.now(self.host(from)).mono;
        self.ask(from, replica, to);
        self.run_ms(2_000);
        self.answers().into_iter().find(|answer| answer.started.mono >= began)
    }

    fn alarms(&mut self, node: NodeId) -> String {
        self.world.snapshot(node).unwrap().alarms().join("\n")
    }
}

impl Drop for Script {
    fn drop(&mut self) {
        assert!(
            std::thread::panicking() || self.checker.violations.is_empty(),
            "{:#?}",
            self.checker.violations
        );
    }
}

fn is_complete(answer: &Attempt) -> bool {
    answer.outcome == Outcome::Answered { partial: false }
}

fn crosses(answer: &Attempt, member: &str, interface: IfId) -> bool {
    let mut hops = answer.segments().flat_map(|segment| segment.hops());
    hops.any(|hop| hop.isd_as == ia(member) && [hop.ingress, hop.egress].contains(&interface))
}

//! Beaconing and registration, as a running network's users see them.

use std::collections::BTreeSet;

use serde_json::{Value, json};
use tessa_config::{Member, Secret};

use crate::harness::{ALICE, BOB, Lab, SMALL, assert_all_delivered, eventually, play};

const CORE: &str = "1-ff00:0:110";
const LOAD: &str = "load: {messages_per_s: 300, peers_per_endpoint: 4, sizes: {256: 1}}";

/// Bob's paths to Alice, past every cache. A cache may go on serving segments that are still good.
fn newest_paths(lab: &Lab) -> Vec<Value> {
    let output = lab.at(BOB, &["paths", ALICE, "--json", "--fresh"]).output().unwrap();
    let json: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
    json["paths"].as_array().cloned().unwrap_or_default()
}

/// The interfaces by which paths enter their last network.
fn ways_in(paths: &[Value]) -> BTreeSet<u64> {
    let ingress = |path: &Value| path["hops"].as_array()?.last()?["ingress"].as_u64();
    paths.iter().filter_map(ingress).collect()
}

fn change(lab: &Lab, network: &str, edit: impl FnOnce(&mut Member)) {
    let mut member = Member::load(lab.net(network)).unwrap();
    edit(&mut member);
    member.save().unwrap();
    lab.reload(network);
}

#[test]
fn messages_flow_without_a_gap_through_four_lifetimes_of_their_segments() {
    let report = play(SMALL, &format!("duration_s: 60\nsegment_lifetime_s: 15\n{LOAD}"));
    assert!(report["delay_ms"]["max"].as_f64().unwrap() <= 1000.0, "{}", report["delay_ms"]);
    assert_all_delivered(&report);
}

#[test]
fn a_link_is_drained_removed_and_added_and_a_key_rotated_under_load() {
    let lab = Lab::up(SMALL);
    let ends = [(CORE, 3), (ALICE, 1)];
    let before = ends.map(|(network, _)| Member::load(lab.net(network)).unwrap().topology);
    let raw_paths = || -> BTreeSet<String> {
        newest_paths(&lab).iter().map(|path| path["raw"].to_string()).collect()
    };
    // Two ways out of one bank, two into the other, and two between each pair of their parents.
    const ALL: usize = 8;
    let report = lab.play_while(&format!("duration_s: 7\n{LOAD}"), || {
        change(&lab, ALICE, |member| member.settings.drained = [1].into());
        eventually(5, "the drained link is left out", || {
            ways_in(&lab.paths(BOB, ALICE)) == [2].into()
        });

        for (network, id) in ends {
            change(&lab, network, |member| {
                member.settings.drained.clear();
                member.settings.latency_ms.remove(&id);
                member
                    .topology
                    .routers
                    .iter_mut()
                    .for_each(|r| r.interfaces.retain(|i| i.id != id));
            });
        }
        let withdrawn =
            || lab.metric(&format!("{ALICE}/control-1"), "tessa_segments_withdrawn_total");
        eventually(5, "its segment is withdrawn", || withdrawn() == 1.0);
        assert_eq!(ways_in(&lab.paths(BOB, ALICE)), [2].into());

        for ((network, _), topology) in ends.into_iter().zip(before) {
            change(&lab, network, |member| member.topology = topology);
        }
        let mut old_paths = BTreeSet::new();
        eventually(10, "the added link carries all its paths", || {
            old_paths = raw_paths();
            old_paths.len() == ALL && ways_in(&newest_paths(&lab)) == [1, 2].into()
        });

        // The routers learn the new key first, and accept the old one for as long as it is kept.
        let dir = Member::load(lab.net(ALICE)).unwrap().dir;
        let (old, new) = (dir.master0().unwrap(), Secret::generate());
        for (current, other) in [(&old, &new), (&new, &old)] {
            current.write(&dir.master0_path()).unwrap();
            other.write(&dir.master1_path()).unwrap();
            lab.reload(ALICE);
        }
        eventually(10, "all paths use the new key", || {
            let paths = raw_paths();
            paths.len() == ALL && paths.is_disjoint(&old_paths)
        });
    });
    assert_all_delivered(&report);
    lab.send(BOB, &lab.receiver(ALICE), b"under the new key");
}

#[test]
fn both_ends_name_a_link_type_mismatch() {
    let lab = Lab::up(SMALL);
    lab.edit(ALICE, "topology.json", |topology| {
        topology["border_routers"]["router-A"]["interfaces"]["1"]["link_to"] = json!("child");
    });
    lab.reload(ALICE);
    for network in [ALICE, CORE] {
        eventually(5, "the mismatch is reported", || {
            let status = lab.page(&format!("{network}/control-1"), "/status").unwrap_or_default();
            status.contains("link type mismatch on interface")
        });
    }
}

#[test]
fn a_flood_arrives_and_changes_no_path() {
    let lab = Lab::up(SMALL);
    let hops = || -> BTreeSet<String> {
        lab.paths(BOB, ALICE).iter().map(|path| path["hops"].to_string()).collect()
    };
    let before = hops();
    let flood = |at_s, from, kind| {
        format!(
            "{{at_s: {at_s}, do: flood, from: \"{from}\", segments_per_s: 1000, kind: {kind}, for_s: 1}}"
        )
    };
    let events = [
        flood(0, ALICE, "valid"),
        flood(0, CORE, "expired"),
        flood(1, BOB, "forged"),
        flood(2, ALICE, "tampered"),
    ];
    let report = lab.play(&format!("duration_s: 4\n{LOAD}\nevents: [{}]", events.join(", ")));
    assert_all_delivered(&report);
    for event in report["events"].as_array().unwrap() {
        assert!(event["achieved_per_s"].as_f64() > Some(900.0), "{event}");
    }
    let at_core =
        |series| (1..=3).map(|n| lab.metric(&format!("{CORE}/control-{n}"), series)).sum::<f64>();
    assert!(at_core("tessa_registrations_total{outcome=\"refused\"}") > 0.0);
    assert_eq!(hops(), before);
}

#[test]
fn a_flood_by_a_member_without_replicas_achieves_nothing_and_the_run_is_still_reported() {
    let events = format!(
        "[{{at_s: 0, do: kill, nodes: [\"{ALICE}/control-*\"]}}, \
         {{at_s: 0.5, do: flood, from: \"{ALICE}\", segments_per_s: 100, kind: valid, for_s: 1}}]"
    );
    let report = Lab::up(SMALL).play(&format!("duration_s: 2\n{LOAD}\nevents: {events}"));
    assert_eq!(report["events"][1]["achieved_per_s"], 0.0);
}

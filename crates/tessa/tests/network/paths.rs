//! Lookups and `tessa paths`.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;
use std::time::Duration;

use nix::sys::signal::Signal;
use serde_json::Value;
use tessa_path::set::{SetName, each_answer};
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::lookup::LookupMessage;
use tessa_proto::tessa::lookup::answer::Outcome;
use tessa_rpc::HostLink;

use crate::harness::{ALICE, BOB, Lab, PAIR, Run, SMALL, eventually, exits, folder_from};

#[test]
fn paths_obeys_a_policy_and_names_each_cause_of_having_none() {
    let lab = Lab::up(SMALL);
    let with = |policy: &str, more: &[&str]| {
        let mut command = lab.at(ALICE, &[&["paths", BOB], more].concat());
        command.arg("--policy").arg(lab.file("policy.yaml", policy));
        command
    };
    let around = "\u{feff}# Not through 110\r\nacl: ['- 1-ff00:0:110', '+']\r\n";
    let listing: Value = serde_json::from_str(&with(around, &["--json"]).succeeds()).unwrap();
    let (allowed, rejected) =
        (listing["paths"].as_array().unwrap(), listing["rejected"].as_array().unwrap());
    assert_eq!((allowed.len(), allowed.len() + rejected.len()), (2, lab.paths(ALICE, BOB).len()));
    assert!(!listing["paths"].to_string().contains("1-ff00:0:110"));
    assert!(with(around, &[]).succeeds().contains("acl entry \"- 1-ff00:0:110\" denies"));

    assert!(with("acl: ['- 2', '+']", &[]).fails(1).contains("the policy forbids every path"));
    let no_cores = with("acl: ['- 1-ff00:0:110', '- 1-ff00:0:120', '+']", &[]).fails(1);
    assert!(no_cores.contains("no allowed path is known"), "{no_cores}");
    assert!(with("acl: ['- 2']", &[]).fails(2).contains("no default"));
    let mistyped = with("acl: ['+']\nsequenze: '0*'", &[]).fails(2);
    assert!(mistyped.contains("policy.yaml") && mistyped.contains("line 2"), "{mistyped}");
    // Servers that have only just started cannot tell these from members that are still to come.
    for nobody in ["2-ff00:0:999", "9-1"] {
        let why = lab.at(ALICE, &["paths", nobody, "--timeout", "1"]).fails(1);
        assert!(why.contains("is known yet") && why.contains("check the ISD-AS"), "{why}");
    }

    // With the only permitted way cut, nothing else is offered in its place. The cut outlasts the
    // last try, which may wait 3 s for a detour and would rightly list a link that returned meanwhile.
    lab.fault("{do: cut, link: '1-ff00:0:120#1', for_s: 8}");
    let permitted = || with(around, &[]).output().unwrap().status.success();
    eventually(4, "no path is permitted", || !permitted());
    eventually(15, "the link's segments are served again", permitted);

    lab.fault("{do: kill, nodes: ['1-ff00:0:111/control-*']}");
    assert!(
        lab.at(ALICE, &["paths", BOB, "--timeout", "1"])
            .fails(1)
            .contains("no path server replies")
    );
}

#[test]
fn lookups_pass_lying_frozen_and_dead_servers() {
    let lab = Lab::up(SMALL);
    let all = || {
        lab.paths(ALICE, BOB).iter().map(|path| path["raw"].to_string()).collect::<BTreeSet<_>>()
    };
    let honest = all();
    assert_eq!(honest.len(), 8);
    lab.fault("{do: lie, nodes: ['1-ff00:0:111/control-*'], for_s: 1}");
    assert_eq!(all(), honest);

    for frozen in ["1-ff00:0:111/control-2", "1-ff00:0:111/control-3"] {
        lab.signal(frozen, Signal::SIGSTOP);
        assert_eq!(all(), honest);
        lab.signal(frozen, Signal::SIGCONT);
    }

    // The near core is gone, and so are the segments registered with it; the other core serves.
    lab.fault("{do: kill, nodes: ['2-ff00:0:210/control-*']}");
    let fresh = lab.at(ALICE, &["paths", BOB, "--fresh"]).succeeds();
    assert!(fresh.contains("2-ff00:0:220 3>2 2-ff00:0:211"), "{fresh}");
    assert!(fresh.contains("Partial:"), "{fresh}");
    let fresh = lab.at(ALICE, &["paths", BOB, "--fresh", "--json"]).succeeds();
    assert_eq!(serde_json::from_str::<Value>(&fresh).unwrap()["partial"], true, "{fresh}");
}

#[test]
fn stock_showpaths_verifies_and_probes_our_paths() {
    let Some(stock) = folder_from("TESSA_SCION_BIN") else { return };
    let lab = Lab::up(SMALL);
    for (from, to) in [(ALICE, BOB), (ALICE, "1-ff00:0:120"), ("1-ff00:0:110", BOB)] {
        let mut showpaths = Command::new(stock.join("scion"));
        showpaths
            .args(["showpaths", to, "-m", "50", "--format", "json", "--config-dir"])
            .arg(lab.net(from));
        let listing: Value = serde_json::from_str(&showpaths.succeeds()).unwrap();
        let theirs = listing["paths"].as_array().unwrap();
        assert!(theirs.iter().all(|path| path["status"] == "alive"), "{listing}");
        let exits_of = |path: &Value| {
            let exits = path["hops"].as_array().unwrap().iter().step_by(2);
            exits
                .map(|hop| format!("{}#{}", hop["isd_as"].as_str().unwrap(), hop["interface"]))
                .collect()
        };
        let ours: BTreeSet<_> = lab.paths(from, to).iter().map(exits).collect();
        assert_eq!(theirs.iter().map(exits_of).collect::<BTreeSet<Vec<_>>>(), ours);
    }
}

#[test]
fn many_long_segments_arrive_whole_over_narrow_lossy_links() {
    // A chain of seven with doubled links, and a second child of the core that asks about its foot.
    let mut topology = "ASes:\n  '1-1': {core: true, replicas: 1}\n".to_owned();
    (2..=8).for_each(|n| topology += &format!("  '1-{n}': {{replicas: 1}}\n"));
    topology += "links:\n  - {a: '1-1-A#9', b: '1-8-A#1', linkAtoB: CHILD, mtu: 1280}\n";
    for (n, id) in (1..=6).flat_map(|n| [(n, 1), (n, 2)]) {
        let ends = format!("a: '1-{n}-A#{}', b: '1-{}-A#{id}'", id + 2, n + 1);
        topology += &format!("  - {{{ends}, linkAtoB: CHILD, mtu: 1280}}\n");
    }
    let lab = Lab::up(&topology);
    let registered = lab.paths("1-1", "1-7").len();
    assert!(registered >= 32);
    lab.fault("{do: degrade, link: '1-1#9', loss: 0.01, mtu: 1280}");
    assert_eq!(lab.paths("1-8", "1-7").len(), registered);
}

#[test]
fn past_its_share_a_client_is_told_busy_and_every_question_has_one_reply() {
    let lab = Lab::up(PAIR);
    let mut link = HostLink::connect(lab.node("1-2/control-1", "grpc").parse().unwrap()).unwrap();
    let mut questions: Vec<_> =
        (0..10_000).map(|id| SetName::UP.question(id, 0, Duration::MAX)).collect();
    questions[0].kind = 99;
    link.send(Body::Lookup(LookupMessage { questions, answers: Vec::new() }));
    let mut replies = BTreeMap::new();
    eventually(5, "every question has its reply", || {
        link.flush().unwrap();
        while let Some(Body::Lookup(message)) = link.receive().unwrap() {
            for answer in each_answer(message.answers) {
                assert!(replies.insert(answer.id, answer.outcome.unwrap()).is_none());
            }
        }
        replies.len() == 10_000
    });
    let count = |is: fn(&Outcome) -> bool| replies.values().filter(|reply| is(reply)).count();
    assert!(matches!(replies[&0], Outcome::Refused(_)));
    assert_eq!(
        count(|reply| matches!(reply, Outcome::Segments(set) if set.segments.len() == 1)),
        2_048
    );
    assert_eq!(count(|reply| matches!(reply, Outcome::Busy(busy) if busy.retry_ms > 0)), 7_951);
}

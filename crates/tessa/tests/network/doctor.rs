//! `tessa doctor` names each cause on a running network.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tessa_config::Secret;

use crate::harness::{ALICE, BOB, Background, Lab, PAIR, Run, SMALL, eventually, tessa};
use crate::trust::{lists, status};

/// Waits until the doctor's findings for `folder` are `wanted`. Each is given as one line of its
/// cause, detail and fix.
#[track_caller]
fn finds(folder: &Path, wanted: impl Fn(&[String]) -> bool) {
    // How the machine that runs the tests is set up is not their business.
    let has_small_buffers = fs::read_to_string("/proc/sys/net/core/rmem_max")
        .is_ok_and(|limit| limit.trim().parse::<usize>().unwrap() < tessa_underlay::BUFFER_BYTES);
    let deadline = Instant::now() + Duration::from_secs(15);
    loop {
        let output = tessa(&["doctor", "--json", "--net"]).arg(folder).output().unwrap();
        let json: Value = serde_json::from_slice(&output.stdout).unwrap();
        let line =
            |it: &Value| ["cause", "detail", "fix"].map(|key| it[key].as_str().unwrap()).join(": ");
        let mut lines: Vec<_> = json["findings"].as_array().unwrap().iter().map(line).collect();
        assert_eq!(output.status.code(), Some(i32::from(!are_notes(&lines))), "{lines:#?}");
        lines.retain(|it| {
            !(has_small_buffers && it.starts_with("small_buffers") && !it.contains(" is 1000,"))
        });
        if wanted(&lines) {
            return;
        }
        assert!(Instant::now() < deadline, "{lines:#?}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

fn are_notes(lines: &[String]) -> bool {
    lines.iter().all(|line| line.starts_with("note: "))
}

fn has(lines: &[String], cause: &str, words: &str) -> bool {
    lines.iter().any(|line| line.starts_with(&format!("{cause}: ")) && line.contains(words))
}

/// Waits until the doctor at `network` names `cause` with `words`.
#[track_caller]
fn diagnoses(lab: &Lab, network: &str, cause: &str, words: &str) {
    finds(&lab.net(network), |lines| has(lines, cause, words));
}

/// The same, and until it names no other cause.
#[track_caller]
fn only_diagnoses(folder: &Path, cause: &str, words: &str) {
    finds(folder, |lines| has(lines, cause, words) && lines.iter().all(|it| it.starts_with(cause)));
}

/// Changes interface 1 of router-A in a member's `topology.json`, and restarts the member.
fn misconfigure(lab: &Lab, network: &str, change: impl FnOnce(&mut Value)) {
    lab.edit(network, "topology.json", |json| {
        change(&mut json["border_routers"]["router-A"]["interfaces"]["1"])
    });
    lab.fault(&format!("{{do: kill, nodes: ['{network}/*'], for_s: 0.01}}"));
}

#[test]
fn each_fault_is_named() {
    let lab = Lab::up(SMALL);
    finds(&lab.net(ALICE), <[String]>::is_empty);

    lab.fault("{do: cut, link: '1-ff00:0:120#1'}");
    lab.signal("2-ff00:0:220/control-3", Signal::SIGKILL);
    lab.signal("1-ff00:0:120/router-B", Signal::SIGKILL);
    lab.fault("{do: skew_clock, nodes: [1-ff00:0:110/control-2], offset_s: 30}");
    diagnoses(&lab, "1-ff00:0:120", "dead_link", "interface 1 to 2-ff00:0:220");
    diagnoses(&lab, "1-ff00:0:120", "missing_router", "router-B");
    diagnoses(&lab, "2-ff00:0:220", "missing_replica", "control-3");
    diagnoses(&lab, "1-ff00:0:110", "clock_skew", "control-2 is 30.0 s ahead");

    misconfigure(&lab, ALICE, |link| link["isd_as"] = json!("1-ff00:0:999"));
    misconfigure(&lab, BOB, |link| {
        link["link_to"] = json!("peer");
        link["remote_interface_id"] = json!(3);
    });
    misconfigure(&lab, "1-ff00:0:110", |link| {
        let mut remote: std::net::SocketAddr =
            link["underlay"]["remote"].as_str().unwrap().parse().unwrap();
        remote.set_port(9999);
        link["underlay"]["remote"] = json!(remote);
    });
    diagnoses(&lab, ALICE, "wrong_neighbour", "is 1-ff00:0:110");
    diagnoses(&lab, "1-ff00:0:110", "wrong_port", ":9999");
    diagnoses(&lab, "2-ff00:0:210", "link_type_mismatch", "interface 3 to 2-ff00:0:211");
}

#[test]
fn a_certificate_near_or_past_its_end_is_named() {
    let lab = Lab::up(PAIR);
    // Certificates last three days, and the only CA is gone.
    lab.fault("{do: kill, nodes: [1-1/control-1]}");
    lab.fault("{do: skew_clock, nodes: [1-2/control-1], offset_s: 250000}");
    diagnoses(&lab, "1-2", "expiring_certificate", "1-2/control-1 expires at");
    lab.fault("{do: skew_clock, nodes: [1-2/control-1], offset_s: 300000}");
    diagnoses(&lab, "1-2", "bad_certificate", "1-2");
}

#[test]
fn a_drained_link_is_no_fault_at_either_end() {
    let lab = Lab::up(SMALL);
    // One is drained by the parent, and one by the child.
    for (network, id) in [("1-ff00:0:110", 3), (BOB, 1)] {
        lab.edit(network, "tessa.json", |settings| settings["drained"] = json!([id]));
        lab.reload(network);
        // Its connection over the link ends too, as it does in time.
        lab.fault(&format!("{{do: kill, nodes: ['{network}/control-*'], for_s: 0.01}}"));
    }
    std::thread::sleep(Duration::from_secs(5));
    for network in ["1-ff00:0:110", ALICE, "2-ff00:0:210", BOB] {
        finds(&lab.net(network), are_notes);
    }
    lab.fault("{do: cut, link: '1-ff00:0:110#3'}");
    only_diagnoses(&lab.net("1-ff00:0:110"), "note", "interface 3 to 1-ff00:0:111 is down");
}

/// Starts a router that, like a stock one, has no pages and no internal key.
fn stock_router(lab: &Lab, network: &str, router: &str, change: impl Fn(&Path)) -> Background {
    let folder = lab.scratch("stock");
    fs::create_dir_all(folder.join("keys")).unwrap();
    for file in ["topology.json", "keys/master0.key"] {
        fs::copy(lab.net(network).join(file), folder.join(file)).unwrap();
    }
    change(&folder);
    tessa(&["router", router, "--net"]).arg(&folder).background()
}

#[test]
fn a_stock_router_with_another_forwarding_key_is_named_for_that() {
    let lab = Lab::up(PAIR);
    lab.signal("1-2/router-1", Signal::SIGKILL);
    diagnoses(&lab, "1-2", "missing_router", "router-1");
    let _stock = stock_router(&lab, "1-2", "router-1", |folder| {
        Secret::generate().write(&folder.join("keys/master0.key")).unwrap();
    });
    finds(&lab.net("1-2"), |lines| {
        has(lines, "other_forwarding_key", "router-1") && !has(lines, "missing_router", "")
    });
}

#[test]
fn a_stock_router_without_bfd_is_not_missing_when_its_link_is_dead() {
    let lab = Lab::up(PAIR);
    lab.fault("{do: kill, nodes: ['1-*/router-1']}");
    lab.edit("1-2", "topology.json", |json| {
        json["border_routers"]["router-1"]["interfaces"]["1"]["bfd"] = json!({"disable": true});
    });
    diagnoses(&lab, "1-2", "missing_router", "router-1");
    let _stock = stock_router(&lab, "1-2", "router-1", |_| {});
    finds(&lab.net("1-2"), |lines| {
        has(lines, "dead_link", "interface 1") && !has(lines, "missing_router", "")
    });
}

#[test]
fn a_router_that_forwards_and_answers_no_question_is_not_missing() {
    for (topology, network, router) in [(SMALL, ALICE, "router-A"), (PAIR, "1-2", "router-1")] {
        let lab = Lab::up(topology);
        let ours = lab.net(network);
        lab.signal(&format!("{network}/{router}"), Signal::SIGKILL);
        diagnoses(&lab, network, "missing_router", router);
        let stock = stock_router(&lab, network, router, |_| {});
        only_diagnoses(&ours, "note", "stock SCION router");
        if topology == PAIR {
            for drained in [&[1][..], &[]] {
                lab.edit(network, "tessa.json", |json| json["drained"] = drained.into());
                lab.signal("1-2/control-1", Signal::SIGHUP);
                eventually(10, "the link state follows", || {
                    status(&lab, "1-2/control-1")["links_down"] == json!(drained)
                });
                finds(&ours, |lines| {
                    has(lines, "note", "stock SCION router") && !has(lines, "missing_router", "")
                });
            }
            lab.signal("1-1/control-1", Signal::SIGKILL);
            eventually(35, "the doctor names the silent neighbour", || {
                let output = lab.at(network, &["doctor"]).output().unwrap();
                String::from_utf8_lossy(&output.stdout).contains("silent neighbour")
            });
            lab.signal("1-1/router-1", Signal::SIGKILL);
            finds(&ours, |lines| {
                has(lines, "dead_link", "interface 1") && !has(lines, "missing_router", "")
            });
        }
        drop(stock);
        diagnoses(&lab, network, "missing_router", router);
    }
}

#[test]
fn each_folder_is_asked_only_for_what_runs_from_it() {
    let lab = Lab::up(PAIR);
    for role in ["router", "replica"] {
        lab.at("1-2", &["pki", "export", role]).arg("--out").arg(lab.scratch(role)).succeeds();
        finds(&lab.scratch(role), <[String]>::is_empty);
        fs::remove_file(lab.scratch(role).join("keys/master0.key")).unwrap();
        only_diagnoses(&lab.scratch(role), "bad_folder", "master0.key");
    }
    let (host, key) = (lab.scratch("teller"), lab.scratch("teller.pub"));
    let ip = tessa_config::Member::load(lab.net("1-2")).unwrap().settings.host_ip.unwrap();
    tessa(&["pki", "host", "key", "--out", key.to_str().unwrap(), "--net"]).arg(&host).succeeds();
    let grant = |lifetime| {
        let args = ["pki", "host", "grant", "--ip", &ip.to_string(), "--lifetime", lifetime];
        lab.at("1-2", &args).arg(&key).arg("--out").arg(&host).succeeds();
    };
    grant("1s");
    only_diagnoses(&host, "bad_grant", "ended");
    grant("30d");
    finds(&host, <[String]>::is_empty);
}

#[test]
fn a_ban_is_named_on_both_sides_and_nothing_else_is_blamed() {
    let lab = Lab::up(SMALL);
    lab.at("1-ff00:0:110", &["pki", "ban", ALICE]).succeeds();
    only_diagnoses(&lab.net(ALICE), "banned", "--lift");
    only_diagnoses(&lab.net("1-ff00:0:120"), "banned_neighbour", ALICE);
}

#[test]
fn a_certificate_too_short_for_segments_is_named() {
    let lab = Lab::up(PAIR);
    let file = "crypto/ca/register.json";
    lab.edit("1-1", file, |register| register["members"]["1-2"]["lifetime_s"] = 60.into());
    lab.reload("1-1");
    // This ends its long certificate.
    lab.fault("{do: rollover, isd: 1, grace_s: 0}");
    diagnoses(&lab, "1-2", "short_certificate", "--lifetime");
}

#[test]
fn a_narrow_line_and_small_buffers_are_named() {
    let lab = Lab::up(PAIR);
    lab.fault("{do: degrade, link: '1-1#1', datagram_mtu: 1400}");
    lab.send("1-2", &lab.receiver("1-1"), &[7; 100_000]);
    diagnoses(&lab, "1-2", "narrow_line", "mend the line");

    // The limit is the whole machine's, so this stands in for a router on another.
    let pages = tessa_ops::serve("127.0.0.1:0".parse().unwrap(), || {
        let mut snapshot = tessa_ops::Snapshot::default();
        snapshot.gauge("tessa_receive_buffer_bytes", &[], 2000.0);
        snapshot
    });
    let pages = json!(pages.unwrap());
    lab.edit("1-2", "tessa.json", |settings| settings["nodes"]["router-1"]["metrics"] = pages);
    diagnoses(&lab, "1-2", "small_buffers", "router-1, net.core.rmem_max is 1000,");
    diagnoses(&lab, "1-2", "note", "the builds differ");
}

#[test]
fn a_member_whose_only_core_cannot_sign_is_told_that_it_has_no_segments() {
    let lab = Lab::up(PAIR);
    let file = "crypto/ca/register.json";
    lab.edit("1-1", file, |register| register["members"]["1-1"]["lifetime_s"] = 60.into());
    lab.reload("1-1");
    lab.fault("{do: rollover, isd: 1, grace_s: 0}");
    diagnoses(&lab, "1-1", "short_certificate", "1-1");
    diagnoses(&lab, "1-2", "no_segments", "at its parents");
}

#[test]
fn a_router_with_another_forwarding_key_and_an_exposed_key_are_named() {
    let lab = Lab::up(PAIR);
    let key = lab.net("1-2").join("keys/master0.key");
    tessa_config::Secret::generate().write(&key).unwrap();
    lab.signal("1-2/router-1", Signal::SIGHUP);
    diagnoses(&lab, "1-2", "other_forwarding_key", "router-1 does not accept");
    fs::set_permissions(&key, fs::Permissions::from_mode(0o644)).unwrap();
    // The folders above it let everybody in, too.
    for folder in key.ancestors().skip(1).take_while(|it| it.starts_with(lab.scratch(""))) {
        fs::set_permissions(folder, fs::Permissions::from_mode(0o755)).unwrap();
    }
    diagnoses(&lab, "1-2", "bad_folder", "everybody can read");
}

#[test]
fn a_neighbour_whose_replicas_are_dead_is_named() {
    let lab = Lab::up(PAIR);
    lab.signal("1-2/control-1", Signal::SIGKILL);
    let is_named = || {
        let output = lab.at("1-1", &["doctor"]).output().unwrap();
        String::from_utf8_lossy(&output.stdout).contains("silent neighbour")
    };
    eventually(35, "the doctor names it", is_named);
    diagnoses(&lab, "1-1", "silent_neighbour", "no replica of 1-2 answers");
}

#[test]
fn a_dead_replicas_old_key_is_not_held_against_its_member() {
    let lab = Lab::up(SMALL);
    lab.signal("2-ff00:0:210/control-1", Signal::SIGKILL);
    lab.fault("{do: rollover, isd: 2, grace_s: 0, new_keys: true}");
    // Its connections stay open for half a minute.
    eventually(15, "their key has lost its trust", || {
        (1..=3).any(|number| {
            let status = status(&lab, &format!("1-ff00:0:110/control-{number}"));
            lists(&status, "untrusted_peers", "2-ff00:0:210")
        })
    });
    finds(&lab.net("1-ff00:0:110"), <[String]>::is_empty);
}

#[test]
fn a_neighbour_that_has_only_an_old_key_is_named() {
    let lab = Lab::up(PAIR);
    lab.edit("1-1", "crypto/ca/register.json", |register| {
        register["members"].as_object_mut().unwrap().remove("1-2");
    });
    lab.reload("1-1");
    lab.fault("{do: rollover, isd: 1, grace_s: 0}");
    diagnoses(&lab, "1-1", "bad_certificate", "the neighbour 1-2 shows no certificate");
}

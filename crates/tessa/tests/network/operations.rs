//! The steps of docs/operate/running.md, each taken under load with no message lost.

use std::fs;
use std::net::{SocketAddr, UdpSocket};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tessa_config::Secret;
use tessa_endpoint::Host;

use crate::harness::{ALICE, BOB, Lab, SMALL, assert_all_delivered, eventually};

const CORE: &str = "1-ff00:0:110";

fn load(seconds: u32) -> String {
    format!(
        "duration_s: {seconds}\nload: {{messages_per_s: 400, peers_per_endpoint: 4, sizes: {{256: 0.9, 2425: 0.1}}}}"
    )
}

/// The interfaces by which Alice's paths to Bob leave her network.
fn exits(lab: &Lab) -> Vec<u64> {
    let mut exits: Vec<_> = lab
        .paths(ALICE, BOB)
        .iter()
        .map(|path| path["hops"][0]["egress"].as_u64().unwrap())
        .collect();
    exits.sort_unstable();
    exits.dedup();
    exits
}

/// A free port on the address of one of the network's routers.
fn free_addr(lab: &Lab, network: &str) -> SocketAddr {
    let router: SocketAddr = lab.node(&format!("{network}/router-A"), "addr").parse().unwrap();
    UdpSocket::bind((router.ip(), 0)).unwrap().local_addr().unwrap()
}

fn interfaces<'a>(topology: &'a mut Value, router: &str) -> &'a mut serde_json::Map<String, Value> {
    topology["border_routers"][router]["interfaces"].as_object_mut().unwrap()
}

/// Has Alice pay Bob all through `meanwhile`. A scenario would not do: its checker refuses paths
/// over a link that the lab's topology does not have.
fn paying(lab: &Lab, meanwhile: impl FnOnce()) {
    let (alice, bob, over) = (lab.net(ALICE), lab.net(BOB), AtomicBool::new(false));
    let pay = async {
        let open = async |dir| Host::open(dir).unwrap().endpoint(Default::default()).await.unwrap();
        let (alice, bob) = (open(alice).await, open(bob).await);
        for number in (0u32..).take_while(|_| !over.load(Relaxed)) {
            let (body, began) = (number.to_be_bytes().to_vec(), Instant::now());
            let received = async {
                bob.recv().await.map(|it| it.acknowledge()).map_err(|error| error.to_string())
            };
            let sent =
                async { alice.send(bob.address(), body.clone()).await.map_err(|e| e.to_string()) };
            assert_eq!(tokio::try_join!(received, sent).unwrap().0.body, body);
            let took = began.elapsed();
            assert!(took < Duration::from_secs(1), "payment {number} took {took:?}");
        }
    };
    std::thread::scope(|scope| {
        scope.spawn(|| {
            tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .build()
                .unwrap()
                .block_on(pay)
        });
        let outcome = catch_unwind(AssertUnwindSafe(meanwhile));
        over.store(true, Relaxed);
        outcome.unwrap();
    });
}

#[test]
fn links_are_added_drained_and_removed() {
    let lab = Lab::up(SMALL);
    paying(&lab, || {
        let (near, far) = (free_addr(&lab, ALICE), free_addr(&lab, CORE));
        let ends = [(ALICE, near, far, CORE, "parent"), (CORE, far, near, ALICE, "child")];
        for (network, local, remote, isd_as, link_to) in ends {
            let end = json!({"underlay": {"local": local, "remote": remote}, "isd_as": isd_as, "link_to": link_to, "mtu": 1472});
            lab.edit(network, "topology.json", |json| {
                drop(interfaces(json, "router-B").insert("9".into(), end))
            });
            lab.reload(network);
        }
        eventually(10, "the new link has paths", || exits(&lab) == [1, 2, 9]);

        lab.edit(ALICE, "tessa.json", |json| json["drained"] = json!([1]));
        lab.reload(ALICE);
        eventually(5, "the drained link has no paths", || exits(&lab) == [2, 9]);
        let sent =
            || lab.metric(&format!("{ALICE}/router-A"), "tessa_link_packets_out_total{link=\"1\"}");
        eventually(5, "the drained link carries only keepalives", || {
            let before = sent();
            sleep(Duration::from_millis(500));
            sent() - before < 15.0
        });

        for (network, router, id) in [(ALICE, "router-A", "1"), (CORE, "router-B", "3")] {
            lab.edit(network, "topology.json", |json| drop(interfaces(json, router).remove(id)));
            lab.edit(network, "tessa.json", |json| {
                json["drained"] = json!([]);
                json["latency_ms"].as_object_mut().unwrap().remove(id);
            });
            lab.reload(network);
        }
        sleep(Duration::from_secs(1));
        assert_eq!(exits(&lab), [2, 9]);
    });
}

#[test]
fn the_forwarding_key_is_rotated_and_old_paths_work_until_they_expire() {
    let lab = Lab::up_with(SMALL, "duration_s: 1\nsegment_lifetime_s: 10");
    let keys = lab.net(ALICE).join("keys");
    let (current, other) = (keys.join("master0.key"), keys.join("master1.key"));
    let refused = || {
        let drops = |router| {
            lab.metric(
                &format!("{ALICE}/{router}"),
                "tessa_packets_dropped_total{reason=\"bad_mac\"}",
            )
        };
        drops("router-A") + drops("router-B")
    };
    let report = lab.play_while(&format!("segment_lifetime_s: 10\n{}", load(14)), || {
        Secret::generate().write(&other).unwrap();
        lab.reload(ALICE);
        sleep(Duration::from_millis(300));
        let spare = keys.join("spare");
        for (from, to) in [(&current, &spare), (&other, &current), (&spare, &other)] {
            fs::rename(from, to).unwrap();
        }
        lab.reload(ALICE);
        sleep(Duration::from_millis(10_500));
        assert_eq!(refused(), 0.0);
        fs::remove_file(&other).unwrap();
        lab.reload(ALICE);
    });
    assert_all_delivered(&report);
}

#[test]
fn a_member_is_restarted_one_process_at_a_time() {
    let lab = Lab::up(SMALL);
    let report = lab.play_while(&load(8), || {
        for node in ["control-1", "router-A", "control-2", "router-B", "control-3"] {
            let name = format!("{ALICE}/{node}");
            lab.signal(&name, Signal::SIGTERM);
            eventually(5, "it stops", || lab.page(&name, "/health").is_none());
            lab.start(&name);
            eventually(10, "it is healthy", || {
                lab.page(&name, "/health").as_deref() == Some("ok\n")
            });
            eventually(10, "both links have paths", || exits(&lab) == [1, 2]);
        }
    });
    assert_all_delivered(&report);
    assert!(report["delay_ms"]["max"].as_f64() < Some(1000.0), "{}", report["delay_ms"]);
}

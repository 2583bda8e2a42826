//! What one party's mistake or loss of trust does to payments, with real processes.

use std::net::SocketAddr;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde_json::json;
use tessa_endpoint::{Host, MAX_MESSAGE};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::harness::{ALICE, BOB, Lab, PAIR, Run, SMALL, assert_all_delivered, eventually};
use crate::outside_faults::in_own_network;

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn a_link_whose_ends_disagree_on_its_type_gives_no_path() {
    let lab = Lab::up(PAIR);
    assert_eq!(lab.paths("1-2", "1-1").len(), 1);
    lab.edit("1-1", "topology.json", |json| {
        json["border_routers"]["router-1"]["interfaces"]["1"]["link_to"] = json!("core");
    });
    lab.reload("1-1");
    eventually(10, "it gives no path", || lab.paths("1-2", "1-1").is_empty());
}

#[test]
fn a_line_that_drops_what_is_over_its_mtu_loses_no_payment() {
    in_own_network(|| {
        let nft = |command: String| Command::new("nft").arg(command).succeeds();
        nft("add chain inet cut in { type filter hook input priority 0; }".into());
        // The filter must see datagrams as a wire would.
        Command::new("ip").args(["link", "set", "lo", "gso_max_segs", "1"]).succeeds();
        let lab = Lab::up(&PAIR.replace("CHILD", "CHILD, mtu: 1280"));
        for end in ["a_addr", "b_addr"] {
            let addr: SocketAddr = lab.manifest["links"][0][end].as_str().unwrap().parse().unwrap();
            let (ip, port) = (addr.ip(), addr.port());
            nft(format!(
                "add rule inet cut in ip daddr {ip} udp dport {port} ip length > 1400 drop"
            ));
        }
        assert_all_delivered(&lab.play(
            "duration_s: 3\nload: {messages_per_s: 1000, peers_per_endpoint: 1, sizes: {2425: 1}}",
        ));
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replaced_key_pays_no_more_in_its_open_session_once_its_trust_has_ended() {
    let lab = Lab::up(SMALL);
    let (bob, old_key) = (lab.receiver(BOB), lab.scratch("old"));
    lab.at(ALICE, &["pki", "export", "replica"]).arg("--out").arg(&old_key).succeeds();
    let open = async |dir| Host::open(dir).unwrap().endpoint(Default::default()).await.unwrap();
    let (thief, honest) = (open(old_key).await, open(lab.net(ALICE)).await);
    let to = bob.address.parse().unwrap();
    thief.send(to, "early").await.unwrap();
    honest.send(to, "early").await.unwrap();

    lab.fault("{do: rollover, isd: 1, grace_s: 0, new_keys: true}");
    sleep(tessa_trust::CHANGEOVER + SECOND / 2).await;
    let (stolen, own) =
        tokio::join!(thief.send_within(to, "stolen", SECOND), honest.send(to, "own"));
    assert!(stolen.is_err() && own.is_ok(), "{stolen:?}, {own:?}");
    assert_eq!(bob.messages(), [&b"early"[..], b"early", b"own"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn neither_abandoned_messages_nor_an_unanswered_one_hold_up_payments() {
    let lab = Lab::up(SMALL);
    let open = async |member| {
        Arc::new(Host::open(lab.net(member)).unwrap().endpoint(Default::default()).await.unwrap())
    };
    let (alice, bob) = (open(ALICE).await, open(BOB).await);
    let to = bob.address();
    tokio::spawn({
        let alice = Arc::clone(&alice);
        async move { alice.send_within(to, "kept", 120 * SECOND).await }
    });
    let _kept = bob.recv().await.unwrap();
    tokio::spawn(async move {
        while let Ok(pending) = bob.recv().await {
            pending.acknowledge();
        }
    });

    // Another member's senders are killed, each amid its message.
    let (long, mut senders) = (lab.file("long", vec![7; MAX_MESSAGE]), Vec::new());
    lab.fault(r#"{do: degrade, link: "2-ff00:0:220#3", bandwidth_mbit: 20}"#);
    let slow_way = lab.file("policy", r#"acl: ["- 2-ff00:0:210", "+"]"#);
    for _ in 0..4 {
        let mut send = lab.at("2-ff00:0:220", &["send", &to.to_string(), "--timeout", "60"]);
        senders.push(send.arg(&long).arg("--policy").arg(&slow_way).background());
    }
    sleep(2 * SECOND).await;
    drop(senders);

    // More than a session once let past its oldest open message.
    let (began, mut payers) = (Instant::now(), JoinSet::new());
    for _ in 0..200 {
        let alice = Arc::clone(&alice);
        payers.spawn(async move {
            for _ in 0..100 {
                alice.send(to, vec![1; 256]).await.unwrap();
            }
        });
    }
    payers.join_all().await;
    assert!(began.elapsed() < 30 * SECOND);
}

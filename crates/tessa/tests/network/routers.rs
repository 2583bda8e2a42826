//! Routers as processes: ping, traceroute, bad packets, starvation and reloading.

use std::fs;
use std::net::UdpSocket;
use std::thread::sleep;
use std::time::Duration;

use nix::sys::signal::Signal;
use tessa_config::Member;

use crate::harness::{ALICE, BOB, Lab, Run, SMALL, assert_all_delivered, eventually};

const CORE: &str = "1-ff00:0:110";
const CORE_ROUTER: &str = "1-ff00:0:110/router-A";
const DROPPED: &str = "tessa_packets_dropped_total";

#[test]
fn ping_and_traceroute_follow_the_path_and_bad_packets_are_only_counted() {
    let lab = Lab::up(SMALL);
    let router = Member::load(lab.net(ALICE)).unwrap().topology.routers[0].internal_addr;
    let socket = UdpSocket::bind((router.ip(), 0)).unwrap();
    let bad: [&[u8]; 4] = [b"\0", &[0xff; 2000], &[0xa1; 26], b"\xb1\0\0\0\x01\0short"];
    for datagram in bad {
        socket.send_to(datagram, router).unwrap();
    }
    eventually(5, "each is counted", || lab.metric(&format!("{ALICE}/router-A"), DROPPED) == 4.0);

    let ping = lab.at(ALICE, &["ping", BOB, "-c", "3", "--interval", "10ms"]).succeeds();
    assert!(ping.contains("3 of 3 answered"), "{ping}");
    let least: f64 =
        ping.split("least ").nth(1).unwrap().split("ms").next().unwrap().parse().unwrap();
    assert!(least >= 14.0, "the links really delay: {ping}");

    let trace = lab.at(ALICE, &["traceroute", BOB]).succeeds();
    let interfaces: Vec<_> =
        trace.lines().skip(1).filter_map(|l| l.split_whitespace().nth(1)).collect();
    let expected =
        "1-ff00:0:111#1 1-ff00:0:110#3 1-ff00:0:110#1 2-ff00:0:210#1 2-ff00:0:210#3 2-ff00:0:211#1";
    assert_eq!(interfaces.join(" "), expected);

    let big = lab.at(ALICE, &["ping", BOB, "-c", "1", "--size", "2000"]).fails(1);
    assert!(big.contains("the next link carries 1472 bytes"), "{big}");
}

#[test]
fn a_starved_and_flooded_router_loses_no_link_until_it_is_really_cut() {
    let lab = Lab::up(SMALL);
    let topology = Member::load(lab.net(CORE)).unwrap().topology;
    let router = topology.router("router-A").unwrap().internal_addr;
    let socket = UdpSocket::bind((router.ip(), 0)).unwrap();
    let failures = || {
        let watchers = [CORE_ROUTER, "1-ff00:0:110/router-B", "2-ff00:0:210/router-A"];
        watchers.map(|name| lab.metric(name, "tessa_link_failures_total")).iter().sum::<f64>()
    };
    let scenario = format!(
        "duration_s: 5
events: [{{at_s: 4, do: cut, link: \"{CORE}#1\"}}]
load: {{messages_per_s: 0, flows: [{{from: {ALICE}, to: {BOB}, messages_per_s: 500}}]}}"
    );
    let report = lab.play_while(&scenario, || {
        // It runs for a tenth of the time, and its socket overflows whenever it does not.
        for _ in 0..8 {
            lab.signal(CORE_ROUTER, Signal::SIGSTOP);
            (0..200).for_each(|_| _ = socket.send_to(&[0xff; 60_000], router));
            sleep(Duration::from_millis(270));
            lab.signal(CORE_ROUTER, Signal::SIGCONT);
            sleep(Duration::from_millis(30));
        }
        assert_eq!(failures(), 0.0);
    });
    assert_all_delivered(&report);

    // The run has mended its cut. One that lasts must take the link down, and say why.
    let both_ends_say = |text: &str| {
        let says = |name| lab.page(name, "/status").unwrap().contains(text);
        says(CORE_ROUTER) && says("2-ff00:0:210/router-A")
    };
    eventually(3, "the link is back", || both_ends_say("\"alarms\":[]"));
    lab.fault(&format!("{{do: cut, link: \"{CORE}#1\"}}"));
    eventually(4, "both ends see the real cut", || both_ends_say("has fallen silent"));
}

#[test]
fn reloading_loses_no_packet_and_a_broken_file_changes_nothing() {
    let lab = Lab::up(SMALL);
    let mut ping = lab.at(ALICE, &["ping", BOB, "-c", "60", "--interval", "1ms"]).background();
    ping.line();
    for count in 1..=10 {
        lab.signal(CORE_ROUTER, Signal::SIGHUP);
        eventually(5, "it reloads", || {
            lab.metric(CORE_ROUTER, "tessa_reloads_total") == f64::from(count)
        });
    }
    fs::write(lab.net(CORE).join("topology.json"), "{").unwrap();
    lab.signal(CORE_ROUTER, Signal::SIGHUP);
    eventually(5, "an alarm names the file", || {
        lab.page(CORE_ROUTER, "/status").unwrap().contains("topology.json")
    });
    let (_, output) = ping.finish();
    assert!(output.contains("60 of 60 answered"), "{output}");
    lab.at(ALICE, &["ping", BOB, "-c", "1"]).succeeds();
    assert_eq!(lab.metric(CORE_ROUTER, "tessa_link_failures_total"), 0.0);
}

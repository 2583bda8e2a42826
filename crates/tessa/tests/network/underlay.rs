//! Lines that are not as declared: narrow, without their address, or with a slow neighbour.

use std::net::{SocketAddr, UdpSocket};
use std::thread::sleep;
use std::time::Duration;

use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tessa_config::Member;
use tessa_underlay::{Bundling, HostSocket};
use tessa_wire::{Header, HopKey, RawPath, ScionAddr, bfd, protocol};

use crate::harness::{Lab, PAIR, Run, assert_all_delivered, eventually, skipped};
use crate::outside_faults::{in_own_network, works};

const PAYMENTS: &str = "duration_s: 3
load: {messages_per_s: 0, flows: [{from: 1-2, to: 1-1, messages_per_s: 1000, bytes: 2425}]}";
const CORE: &str = "1-1/router-1";
const BANK: &str = "1-2/router-1";

fn status(lab: &Lab, router: &str) -> Value {
    serde_json::from_str(&lab.page(router, "/status").unwrap_or_default()).unwrap_or_default()
}

fn has_alarm(lab: &Lab, router: &str, text: &str) -> bool {
    status(lab, router)["alarms"].to_string().contains(text)
}

fn ip(args: &str) -> bool {
    works("ip", args)
}

#[test]
fn a_line_that_turns_narrow_loses_no_payment_and_raises_an_alarm_while_it_lasts() {
    let lab = Lab::up(PAIR);
    let report = lab.play_while(PAYMENTS, || {
        sleep(Duration::from_millis(500));
        lab.fault("{do: degrade, link: '1-1#1', datagram_mtu: 1400, for_s: 8}");
    });
    assert_all_delivered(&report);
    let alarm = "interface 1 to 1-1 is narrower than declared: its line drops IP packets over 1400";
    eventually(3, "the alarm gives the size", || has_alarm(&lab, BANK, alarm));
    let findings = lab.at("1-2", &["doctor"]).output().unwrap();
    assert!(String::from_utf8_lossy(&findings.stdout).contains(alarm), "{findings:?}");
    eventually(12, "the alarm ends with the fault", || !has_alarm(&lab, BANK, "narrower"));
}

#[test]
fn datagrams_stay_within_a_links_mtu_and_its_bytes_and_drops_are_counted() {
    let lab = Lab::up(&PAIR.replace("CHILD", "CHILD, mtu: 1280"));
    lab.fault("{do: degrade, link: '1-1#1', datagram_mtu: 1308}");
    assert_all_delivered(&lab.play(PAYMENTS));
    assert_eq!(status(&lab, BANK)["alarms"], json!([]));
    assert_eq!(lab.metric(BANK, "tessa_link_datagram_bytes"), 1280.0);

    let sent = lab.metric(BANK, "tessa_link_bytes_out_total");
    assert!(sent > 2500.0 * 2425.0, "{sent}");
    assert!((lab.metric(CORE, "tessa_link_bytes_in_total") / sent - 1.0).abs() < 0.01);
    assert_eq!(lab.metric(BANK, "tessa_link_packets_dropped_total"), 0.0);
    lab.at("1-2", &["ping", "1-1", "-c", "1", "--size", "1400"]).fails(1);
    let dropped = r#"tessa_link_packets_dropped_total{link="1",reason="too_big"} 1"#;
    eventually(2, dropped, || lab.page(BANK, "/metrics").unwrap().contains(dropped));
}

#[test]
fn a_route_that_is_narrow_for_a_while_does_not_end_segmentation() {
    in_own_network(|| {
        let bundling = Bundling { enabled: false, mtu: 1500 };
        let [mut a, mut b] =
            [(); 2].map(|()| HostSocket::bind(([127, 0, 0, 1], 0).into(), bundling).unwrap());
        let mut trains = || {
            (0..10).for_each(|_| a.queue(b.local_addr(), |out| out.extend([0; 1400])));
            a.flush();
            let mut trains = Vec::new();
            eventually(2, "all arrive", || {
                b.receive_together(|_, packets| trains.push(packets.len())).unwrap();
                trains.iter().sum::<usize>() == 10
            });
            trains.len()
        };
        if trains() > 1 {
            return skipped("this kernel has no UDP offload");
        }
        assert!(ip("link set lo mtu 1300"));
        assert_eq!(trains(), 10);
        assert!(ip("link set lo mtu 1500"));
        assert_eq!(trains(), 1);
    });
}

#[test]
fn a_route_that_the_kernel_knows_to_be_narrow_raises_the_alarm_too() {
    in_own_network(|| {
        let lab = Lab::up(PAIR);
        assert!(ip("link set lo mtu 1400"));
        assert_all_delivered(&lab.play(PAYMENTS));
        assert!(has_alarm(&lab, BANK, "drops IP packets over 1400"), "{}", status(&lab, BANK));
        assert!(ip("link set lo mtu 1500"));
        eventually(5, "the alarm ends", || !has_alarm(&lab, BANK, "narrower"));
    });
}

/// A core whose one router has two children.
const FORK: &str = "ASes: {1-1: {core: true, replicas: 1}, 1-2: {replicas: 1}, 1-3: {replicas: 1}}
links: [{a: 1-1-A#1, b: 1-2#1, linkAtoB: CHILD}, {a: 1-1-A#2, b: 1-3#1, linkAtoB: CHILD}]";

/// Restarts the core's router while `take` has its end of the link to 1-3, until `give_back`.
fn starts_without_an_address<T>(take: impl Fn(&Lab, SocketAddr) -> T, give_back: impl Fn(T)) {
    let (lab, router) = (Lab::up(FORK), "1-1/router-A");
    let local = Member::load(lab.net("1-1")).unwrap().topology.interface(2).unwrap().local;
    lab.signal(router, Signal::SIGKILL);
    eventually(5, "it lets go of its address", || UdpSocket::bind(local).is_ok());
    let taken = take(&lab, local);
    lab.start(router);
    let up = || lab.metric(router, "tessa_interfaces_up");
    eventually(10, "the other link works", || up() == 1.0 && !lab.paths("1-2", "1-1").is_empty());
    lab.send("1-2", &lab.receiver("1-1"), b"pay");
    assert!(has_alarm(&lab, router, "interface 2 to 1-3 is down: cannot use its local address"));
    give_back(taken);
    eventually(10, "the link joins", || up() == 2.0 && !lab.paths("1-3", "1-2").is_empty());
    lab.send("1-3", &lab.receiver("1-2"), b"pay");
}

#[test]
fn a_link_whose_port_is_taken_stops_no_other_and_joins_when_it_is_free() {
    starts_without_an_address(|_, local| UdpSocket::bind(local).unwrap(), drop);
}

#[test]
fn a_link_whose_address_is_absent_stops_no_other_and_joins_when_it_appears() {
    fn move_away(lab: &Lab, local: SocketAddr) {
        let absent = format!("192.0.2.1:{}", local.port());
        let ends = [("1-1", "router-A", "2", "local"), ("1-3", "router-1", "1", "remote")];
        for (network, router, id, end) in ends {
            lab.edit(network, "topology.json", |json| {
                json["border_routers"][router]["interfaces"][id]["underlay"][end] = json!(absent);
            });
        }
        lab.reload("1-3");
    }
    in_own_network(|| {
        starts_without_an_address(move_away, |()| assert!(ip("address add 192.0.2.1/32 dev lo")));
    });
}

#[test]
fn a_cut_link_is_withdrawn_in_time_whatever_one_ends_bfd_intervals() {
    let lab = Lab::up(PAIR);
    lab.edit("1-2", "topology.json", |json| {
        json["border_routers"]["router-1"]["interfaces"]["1"]["bfd"] =
            json!({"desired_min_tx_interval": "60s", "required_min_rx_interval": "60s"});
    });
    lab.reload("1-2");
    sleep(Duration::from_secs(3));
    assert_eq!(lab.metric(CORE, "tessa_link_failures_total"), 0.0);
    assert!(!lab.paths("1-1", "1-2").is_empty());
    lab.fault("{do: cut, link: '1-1#1'}");
    eventually(3, "the quicker end calls it down, and an alarm says why", || {
        lab.metric(CORE, "tessa_interfaces_up") == 0.0 && has_alarm(&lab, CORE, "has fallen silent")
    });
    eventually(5, "no path has it", || lab.paths("1-1", "1-2").is_empty());
}

#[test]
fn a_slow_neighbour_that_answers_no_poll_is_named() {
    let lab = Lab::up(PAIR);
    lab.signal(BANK, Signal::SIGKILL);
    let [core, bank] = [("1-1", "a_addr"), ("1-2", "b_addr")].map(|(network, end)| {
        let addr: SocketAddr = lab.manifest["links"][0][end].as_str().unwrap().parse().unwrap();
        (ScionAddr::new(network.parse().unwrap(), addr), addr)
    });
    let control = bfd::Control {
        diagnostic: 0,
        state: bfd::State::Init,
        poll: false,
        is_final: false,
        detect_mult: 3,
        my_discriminator: 1,
        your_discriminator: 1,
        desired_min_tx_us: 60_000_000,
        required_min_rx_us: 60_000_000,
    };
    let (path, mut keepalive) = (RawPath::one_hop(&HopKey::new([0; 16]), 1, 0, 0), Vec::new());
    Header::new(bank.0, core.0, &path).write(&mut keepalive, protocol::BFD, |it| control.write(it));
    eventually(20, "the link is down", || has_alarm(&lab, CORE, "is down"));
    let socket = UdpSocket::bind(bank.1).unwrap();
    eventually(20, "an alarm", || {
        socket.send_to(&keepalive, core.1).unwrap();
        has_alarm(&lab, CORE, "keepalives only every 60s and answers no BFD poll")
    });
}

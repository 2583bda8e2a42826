//! An operator finds a link that loses packets.

use std::fs::{self, File};
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::harness::http::{Application, Gateway};
use crate::harness::{CARRIERS, Lab, Run, eventually};

/// The details of the doctor's findings at `network` that have this cause.
fn findings(lab: &Lab, network: &str, cause: &str) -> Vec<String> {
    let output = lab.at(network, &["doctor", "--json"]).output().unwrap();
    let json: Value = serde_json::from_slice(&output.stdout).unwrap();
    let all = json["findings"].as_array().unwrap().iter().filter(|it| it["cause"] == cause);
    all.map(|it| it["detail"].as_str().unwrap().to_owned()).collect()
}

/// What came of probing the path from `1-10` to `1-11` that crosses only this carrier.
fn probed(listing: &str, carrier: &str) -> Value {
    let json: Value = serde_json::from_str(listing).unwrap();
    let mut paths = json["paths"].as_array().unwrap().iter();
    let is_it = |it: &&Value| it["hops"][1]["isd_as"] == carrier && it["hops"][3].is_null();
    paths.find(is_it).unwrap()["probe"].clone()
}

#[test]
fn the_doctor_at_each_end_names_the_link_and_the_direction_that_lose_one_packet_in_fifty() {
    let lab = Lab::up(CARRIERS);
    lab.fault("{do: degrade, link: '1-10#2', one_way: true, loss: 0.02}");
    eventually(60, "both ends name it", || {
        lab.at("1-10", &["paths", "1-11", "--probe=25"]).succeeds();
        ["1-10", "1-2"].iter().all(|it| !findings(&lab, it, "lossy_link").is_empty())
    });
    for (network, words) in [("1-10", "(outgoing)"), ("1-2", "(incoming)")] {
        let [named] = &findings(&lab, network, "lossy_link")[..] else { panic!("more than one") };
        assert!(named.contains(&format!("% from 1-10#2 to 1-2#1 {words}")), "{named}");
        assert_eq!(findings(&lab, network, "alarm"), [""; 0]);
    }
    assert_eq!(findings(&lab, "1-11", "lossy_link"), [""; 0]);

    let metric = |series: &str| lab.metric("1-10/router-A", &format!("tessa_link_{series}"));
    assert_eq!(metric("lossy"), 1.0);
    assert!((0.005..0.08).contains(&metric("loss_ratio{link=\"2\",direction=\"out\"}")));
    assert_eq!(metric("loss_ratio{link=\"2\",direction=\"in\"}"), 0.0);
    assert!(metric("round_trip_seconds{link=\"4\"}") >= 0.02);
}

#[test]
fn a_line_that_drops_packets_because_it_is_full_is_not_called_lossy() {
    let lab = Lab::up(CARRIERS);
    std::thread::sleep(Duration::from_secs(5));
    lab.fault("{do: degrade, link: '1-10#1', one_way: true, bandwidth_mbit: 0.25, queue_ms: 100}");
    let _probes = [(); 8]
        .map(|()| lab.at("1-10", &["paths", "1-11", "--probe=3000", "--max=1"]).background());
    let began = Instant::now();
    eventually(60, "the line has been full for long enough to be misjudged", || {
        assert_eq!(findings(&lab, "1-10", "lossy_link"), [""; 0]);
        let is_noted = |it: &String| it.contains("is full from 1-10#1 to 1-1#1");
        findings(&lab, "1-10", "note").iter().any(is_noted) && began.elapsed().as_secs() >= 12
    });
}

#[test]
fn probes_give_each_paths_state_round_trip_and_loss() {
    let lab = Lab::up(CARRIERS);
    lab.fault("{do: degrade, link: '1-11#2', one_way: true, loss: 0.25}");
    let listing = lab.at("1-10", &["paths", "1-11", "--probe", "--json"]).succeeds();
    let (sound, lossy) = (probed(&listing, "1-4"), probed(&listing, "1-2"));
    assert_eq!((&sound["state"], &sound["answered"]), (&"up".into(), &100.into()));
    assert!(sound["round_trip_ms"].as_f64().unwrap() >= 40.0, "{sound}");
    assert!(lossy["state"] == "lossy" && lossy["loss"].as_f64().unwrap() > 0.03, "{lossy}");

    assert!(lab.at("1-10", &["paths", "1-10", "--probe"]).fails(2).contains("is this network"));
    assert!(lab.at("1-10", &["paths", "1-11", "--probe=0"]).fails(2).contains("1..=10000"));
}

#[test]
fn a_hosts_log_says_when_traffic_left_a_link_and_when_it_could_return() {
    let (lab, application) = (Lab::up(CARRIERS), Application::willing());
    let bob = Gateway::start(&lab, "1-11", &["--deliver-to", &application.url]);
    let (mut gateway, log) = (lab.at("1-10", &["gateway"]), lab.scratch("log"));
    gateway.args(["--listen", "127.0.0.1:0"]).stderr(File::create(&log).unwrap());
    let alice = Gateway::of(gateway.background());
    let pay_until = |last_words: Option<&str>| {
        eventually(60, last_words.unwrap_or("a payment"), || {
            assert_eq!(alice.post(&format!("to={}", bob.address), &[], b"pay").0, 200);
            let log = fs::read_to_string(&log).unwrap();
            let last = log.lines().rfind(|it| it.contains("1-1#1 to 1-10#1"));
            last_words.is_none_or(|words| last.is_some_and(|it| it.contains(words)))
        })
    };
    pay_until(None);
    lab.fault("{do: cut, link: '1-10#1', for_s: 5}");
    pay_until(Some("traffic has left a link"));
    pay_until(Some("traffic may use a link again"));
}

//! Rollovers, renewals and bans on a running network.

use std::time::{Duration, Instant};

use serde_json::Value;

use crate::harness::{ALICE, BOB, Lab, Run, SMALL, assert_all_delivered, eventually, play};

pub const FIRST_CA: &str = "1-ff00:0:110";
pub const SECOND_CA: &str = "1-ff00:0:120";

pub fn status(lab: &Lab, replica: &str) -> Value {
    serde_json::from_str(&lab.page(replica, "/status").unwrap_or_default()).unwrap_or_default()
}

/// Whether every replica's status passes `test`.
pub fn everywhere(lab: &Lab, test: impl Fn(&Value) -> bool) -> bool {
    let nodes = lab.manifest["nodes"].as_array().unwrap().iter();
    let mut replicas = nodes.filter(|node| node["role"] == "control");
    replicas.all(|node| test(&status(lab, node["name"].as_str().unwrap())))
}

pub fn lists(status: &Value, key: &str, item: &str) -> bool {
    status[key].as_array().is_some_and(|list| list.contains(&item.into()))
}

pub fn start_replicas(lab: &Lab, network: &str) {
    (1..=3).for_each(|number| lab.start(&format!("{network}/control-{number}")));
}

#[test]
fn messages_flow_through_rollovers_and_a_restart_in_the_grace_period() {
    let report = play(
        SMALL,
        r#"
        duration_s: 12
        load: {messages_per_s: 500, peers_per_endpoint: 4, sizes: {256: 1}, lookups_per_s: 20}
        events:
          - {at_s: 0.5, do: rollover, isd: 2, grace_s: 0, new_keys: false}
          - {at_s: 6, do: rollover, isd: 1, grace_s: 4, new_keys: true}
          - {at_s: 7, do: kill, nodes: ["1-*/control-1"], for_s: 1}
        "#,
    );
    assert_all_delivered(&report);
    let [keys_kept, keys_replaced] = [&report["events"][0], &report["events"][1]];
    assert!(keys_kept["recovered_ms"].as_f64().unwrap() <= 2000.0, "{keys_kept}");
    assert!(keys_replaced["recovered_ms"].as_f64().unwrap() <= 5000.0, "{keys_replaced}");
    assert!(report["delay_ms"]["max"].as_f64().unwrap() <= 1000.0, "{}", report["delay_ms"]);
}

#[test]
fn a_member_that_missed_two_rollovers_rejoins_unaided() {
    let lab = Lab::up(SMALL);
    let kill_alice = format!("{{do: kill, nodes: [\"{ALICE}/control-*\"]}}");
    lab.fault(&kill_alice);
    for _ in 0..2 {
        lab.fault("{do: rollover, isd: 1, grace_s: 0, new_keys: true}");
    }
    // No message passes between the domains, and still the other one hears of it.
    let far = format!("{BOB}/control-3");
    eventually(5, "the other domain has the TRC", || {
        lists(&status(&lab, &far), "trcs", "ISD1-B1-S3")
    });
    std::thread::sleep(tessa_trust::CHANGEOVER);

    start_replicas(&lab, ALICE);
    eventually(10, "every replica is trusted under the new TRC", || {
        everywhere(&lab, |s| lists(s, "trcs", "ISD1-B1-S3") && s["certificate_trusted"] == true)
    });
    eventually(10, "paths lead to her again", || !lab.paths(BOB, ALICE).is_empty());
    lab.send(BOB, &lab.receiver(ALICE), b"welcome back");
    let old_chain = lab.net(ALICE).join("crypto/as/ISD1-ASff00_0_111.pem");
    assert!(lab.at(ALICE, &["pki", "accept"]).arg(old_chain).fails(2).contains("no active TRC"));
}

#[test]
fn a_second_ca_steps_in_and_an_alarm_precedes_expiry() {
    let lab = Lab::up(SMALL);
    let alice = format!("{ALICE}/control-1");
    let left = || lab.metric(&alice, "tessa_certificate_seconds_left");
    let alarms = || lab.page(&alice, "/status").unwrap_or_default();
    for ca in [FIRST_CA, SECOND_CA] {
        let file = "crypto/ca/register.json";
        lab.edit(ca, file, |register| register["members"][ALICE]["lifetime_s"] = 5.into());
    }
    lab.fault(&format!("{{do: kill, nodes: [\"{FIRST_CA}/control-*\"]}}"));
    // This ends her long certificate.
    lab.fault("{do: rollover, isd: 1, grace_s: 0}");
    eventually(5, "the second CA gives her a short certificate", || (0.1..=5.0).contains(&left()));

    lab.fault(&format!("{{do: kill, nodes: [\"{SECOND_CA}/control-*\"]}}"));
    let warning = format!("the certificate of {alice} expires");
    eventually(6, "an alarm comes before it expires", || alarms().contains(&warning));
    eventually(3, "it expires", || alarms().contains("has no trusted certificate"));

    start_replicas(&lab, FIRST_CA);
    eventually(15, "she gets a new one", || status(&lab, &alice)["certificate_trusted"] == true);
    let until = status(&lab, &alice)["certificate_until"].clone();
    eventually(5, "and that is renewed in time", || {
        let now = status(&lab, &alice);
        assert_eq!(now["certificate_trusted"], true);
        now["certificate_until"] != until
    });
}

#[test]
fn a_ban_takes_a_member_out_of_every_lookup_until_it_is_lifted() {
    let lab = Lab::up(SMALL);
    let crosses = |from, to, member: &str| {
        let paths = lab.paths(from, to);
        let mut hops = paths.iter().flat_map(|path| path["hops"].as_array().unwrap());
        (!paths.is_empty()).then(|| hops.any(|hop| hop["isd_as"] == member))
    };
    let both_ways = |expected| {
        crosses(BOB, ALICE, SECOND_CA) == Some(expected)
            && crosses(ALICE, BOB, SECOND_CA) == Some(expected)
    };
    assert!(both_ways(true));
    let start = Instant::now();
    lab.at(FIRST_CA, &["pki", "ban", SECOND_CA]).succeeds();
    eventually(5, "paths avoid it", || both_ways(false));
    eventually(5, "every replica knows", || everywhere(&lab, |s| lists(s, "banned", SECOND_CA)));
    assert!(start.elapsed() < Duration::from_secs(5));

    // Every replica's cache now gets sets that lack the banned member.
    for _ in 0..12 {
        lab.at(BOB, &["paths", ALICE, "--fresh"]).succeeds();
    }
    lab.at(FIRST_CA, &["pki", "ban", SECOND_CA, "--lift"]).succeeds();
    let has_all = || lab.paths(BOB, ALICE).len() == 8;
    eventually(10, "paths cross it again", || both_ways(true) && has_all());
}

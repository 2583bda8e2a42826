//! Help texts, and the alert rules and the dashboard in `deploy/monitoring`.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::{Value, json};

use crate::harness::http::{Application, Gateway};
use crate::harness::{ALICE, BOB, Lab, Run, SMALL, eventually, own_address, skipped};

fn repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

fn read(path: &str) -> String {
    fs::read_to_string(repository(path)).unwrap()
}

fn is_in_name(letter: char) -> bool {
    letter.is_ascii_lowercase() || letter == '_'
}

/// The strings in the sources below `path` that look like a metric's name.
fn metrics_in(path: &Path) -> BTreeSet<String> {
    if path.is_dir() {
        let entries = fs::read_dir(path).unwrap();
        return entries.flat_map(|entry| metrics_in(&entry.unwrap().path())).collect();
    }
    let source = fs::read_to_string(path).unwrap_or_default();
    let names =
        source.split('"').filter(|it| it.starts_with("tessa_") && it.chars().all(is_in_name));
    names.map(str::to_owned).collect()
}

#[test]
fn every_metric_has_a_help_text_and_the_alerts_name_no_other() {
    let served: BTreeSet<_> = (["control", "gateway", "ops", "router"].iter())
        .flat_map(|name| metrics_in(&repository(&format!("crates/{name}/src"))))
        .collect();
    let helped: BTreeSet<_> = (read("crates/ops/src/metrics.txt").lines())
        .map(|line| line.split_once(' ').unwrap().0.to_owned())
        .collect();
    assert_eq!(&served ^ &helped, BTreeSet::new(), "crates/ops/src/metrics.txt differs in these");
    let alerts = read("deploy/monitoring/alerts.yml");
    for name in alerts.split(|it| !is_in_name(it)).filter(|it| it.starts_with("tessa_")) {
        assert!(served.contains(name), "{name}");
    }
}

#[test]
fn the_manual_says_what_to_do_for_each_alert() {
    let (rules, page) = (read("deploy/monitoring/alerts.yml"), read("docs/operate/alerts.md"));
    let alerts = rules.lines().filter_map(|line| line.trim().strip_prefix("- alert: "));
    let rows = page.lines().filter_map(|line| line.strip_prefix("| `")?.split('`').next());
    assert_eq!(BTreeSet::from_iter(alerts), BTreeSet::from_iter(rows));
}

#[test]
fn prometheus_takes_the_alerts_and_has_data_for_every_query_of_the_dashboard() {
    if Command::new("promtool").arg("--version").output().is_err() {
        return skipped("Prometheus is missing");
    }
    let cases = repository("deploy/monitoring/alerts.test.yml");
    Command::new("promtool").args(["test", "rules"]).arg(cases).succeeds();

    let lab = Lab::up(SMALL);
    let application =
        Application::start(
            "127.0.0.1:0",
            |request| if request.body == b"fail" { 500 } else { 204 },
        );
    let bob = Gateway::start(&lab, BOB, &["--deliver-to", &application.url]);
    let alice = Gateway::start(&lab, ALICE, &[]);
    let nodes = ["router-A", "control-1", "control-2", "control-3"]
        .map(|name| lab.node(&format!("{ALICE}/{name}"), "metrics").parse().unwrap());
    let scraped = [&[alice.listen, bob.listen][..], &nodes].concat();
    let config = json!({
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [repository("deploy/monitoring/alerts.yml")],
        "scrape_configs": [{
            "job_name": "tessa",
            "static_configs": [{"targets": scraped}],
        }],
    });
    let place = format!("{}:9090", own_address(90));
    let _prometheus =
        (Command::new("prometheus").args(["--log.level=warn", "--web.listen-address", &place]))
            .arg("--config.file")
            .arg(lab.file("prometheus.yml", config.to_string()))
            .arg("--storage.tsdb.path")
            .arg(lab.scratch("series"))
            .background();

    let to = format!("to={}", bob.address);
    assert_eq!(alice.pay("fail", &format!("{to}&timeout=2")).0, 504);
    let dashboard: Value = serde_json::from_str(&read("deploy/monitoring/dashboard.json")).unwrap();
    let panels = dashboard["panels"].as_array().unwrap().iter();
    let targets = panels.flat_map(|panel| panel["targets"].as_array().unwrap());
    let expected = [
        format!("ALERTS{{alertname='TessaSentKeysUnsettled', member='{BOB}'}}"),
        format!("tessa_gateway_member_open_keys{{direction='received', member='{ALICE}'}} == 1"),
        format!(
            "tessa_gateway_oldest_open_key_seconds{{direction='received', member='{ALICE}'}} > 2"
        ),
    ];
    let queries = targets.map(|target| target["expr"].as_str().unwrap().to_owned());
    for query in queries.chain(expected) {
        let query = query.replace("$instance", ".*").replace("$__rate_interval", "1m");
        let encoded: String = query.bytes().map(|byte| format!("%{byte:02x}")).collect();
        eventually(60, &query, || {
            assert_eq!(alice.post(&to, &[], b"pay").0, 200);
            let found =
                tessa_ops::get(place.parse().unwrap(), &format!("/api/v1/query?query={encoded}"));
            found.is_ok_and(|text| text.contains("\"value\"") && !text.contains("NaN"))
        });
    }
}

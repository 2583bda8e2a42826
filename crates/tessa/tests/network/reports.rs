//! What `tessa lab run` reports, and that its history and its page say the same.

use std::fs;

use serde_json::Value;

use crate::harness::{Lab, Run, SMALL, tessa};

#[test]
fn a_run_accounts_for_every_message_of_killed_and_paused_hosts() {
    let lab = Lab::up(SMALL);
    let scenario = format!(
        r#"
topology: {topology:?}
duration_s: 4
load: {{messages_per_s: 400, peers_per_endpoint: 2, sizes: {{0: 0.2, 5: 0.2, 12: 0.2, 3000: 0.4}}, lookups_per_s: 20}}
events:
  - {{at_s: 0.5, do: degrade, link: busiest, bad_hop: 0.5, hostile: true, for_s: 1}}
  - {{at_s: 1.5, do: stampede, endpoints: 3}}
  - {{at_s: 2, do: kill, nodes: ["1-ff00:0:111/host-1"], for_s: 0.5}}
  - {{at_s: 2, do: pause, nodes: ["2-ff00:0:211/host-1"], for_s: 0.5}}
"#,
        topology = lab.file("small.topo", SMALL),
    );
    let scenario = lab.file("scenario.yaml", scenario);
    let [report, history, page] =
        ["report.json", "history", "page.html"].map(|name| lab.scratch(name));
    let mut run = lab.command(&["run"]);
    run.arg(scenario)
        .arg("--report")
        .arg(&report)
        .arg("--history")
        .arg(&history)
        .arg("--html")
        .arg(&page);
    let summary = run.succeeds();

    let report: Value = serde_json::from_slice(&fs::read(report).unwrap()).unwrap();
    let count = |key: &str| report["messages"][key].as_u64().unwrap();
    assert!((1400..1800).contains(&count("offered")) && count("unknown") > 0, "{report}");
    assert!(count("delivered") + count("refused") + count("unknown") >= count("offered"));
    assert_eq!([count("lost"), count("duplicated"), count("corrupted")], [0; 3]);
    assert!(report["delay_ms"]["max"].as_f64().unwrap() > 300.0, "the pause counts as delay");
    assert!(report["events"][1]["recovered_ms"].as_f64().unwrap() < 5000.0);
    assert!(report["events"][1]["moved_off_ms"].is_null());

    let checked = tessa(&["lab", "check"]).arg(&history).succeeds();
    assert!(checked.contains("Every promise held") && summary.ends_with(&checked), "{checked}");
    let lines = fs::read_to_string(&history).unwrap();
    let delivery = lines.lines().find(|line| line.contains(r#""type":"deliver""#)).unwrap();
    fs::write(&history, lines.replacen(delivery, &[delivery; 2].join("\n"), 1)).unwrap();
    tessa(&["lab", "check"]).arg(&history).fails(1);

    let page = fs::read_to_string(page).unwrap();
    assert!(page.contains("Every promise held") && page.matches("<svg viewBox").count() == 2);
}

#[test]
fn compare_marks_what_is_worse_in_a_set_of_real_reports_and_refuses_others() {
    let scenario = "duration_s: 1\nload: {messages_per_s: 100, peers_per_endpoint: 1}";
    let (report, folder) = (crate::harness::play(SMALL, scenario), tempfile::tempdir().unwrap());
    let write = |set: &str, change: &dyn Fn(&mut Value)| {
        fs::create_dir(folder.path().join(set)).unwrap();
        let mut report = report.clone();
        change(&mut report);
        for run in 1..=3 {
            fs::write(folder.path().join(format!("{set}/{run}.json")), report.to_string()).unwrap();
        }
    };
    write("usual", &|_| {});
    write("slow", &|it| (it["delay_ms"]["p99"], it["messages"]["lost"]) = (9000.into(), 1.into()));
    write("longer", &|it| it["duration_s"] = 2.into());
    write("other", &|it| *it = "text".into());
    let compare = |b| {
        let mut command = tessa(&["lab", "compare", "usual", b]);
        command.current_dir(folder.path());
        command
    };
    let marked = |text: String| {
        let lines = text.lines().filter(|it| it.ends_with("WORSE"));
        Vec::from_iter(lines.map(|it| it.split(' ').next().unwrap())).join(" ")
    };
    assert!(compare("usual").succeeds().ends_with("0 worse and 0 better.\n"));
    assert_eq!(marked(compare("slow").fails(1)), "messages.lost delay_ms.p99");
    assert_eq!(marked(compare("slow/1.json").fails(1)), "messages.lost");
    for (b, words) in [
        ("longer", "different scenarios: duration_s"),
        ("other", "other/1.json is no report"),
        (".", "has no report"),
        ("absent", "absent: No such file"),
    ] {
        let said = compare(b).fails(2);
        assert!(said.contains(words), "{said}");
    }
}

//! Real replicas with damaged, empty and old disks, and with wrong clocks.

use std::fs;
use std::path::Path;

use nix::sys::signal::Signal;

use crate::harness::{ALICE, BOB, Lab, SMALL, eventually};

/// A core of Bob's, which holds his down segments.
const CORE: &str = "2-ff00:0:210";

#[test]
fn a_replica_catches_up_from_a_damaged_empty_or_old_disk() {
    let lab = Lab::up(SMALL);
    let [first, second] = [1, 2].map(|number| format!("{CORE}/control-{number}"));
    let stored = lab.metric(&first, "tessa_segments_stored");
    let has_caught_up = |name: &str| {
        lab.metric(name, "tessa_store_ready") == 1.0
            && lab.metric(name, "tessa_store_partial") == 0.0
            && lab.metric(name, "tessa_segments_stored") >= stored
    };
    assert!(stored > 0.0);

    lab.signal(&first, Signal::SIGKILL);
    eventually(5, "the replica is dead", || lab.page(&first, "/metrics").is_none());
    eventually(5, "a sibling names it", || {
        lab.page(&second, "/status").is_some_and(|page| page.contains("replica control-1 at"))
    });
    let data = Path::new(lab.node(&first, "data_dir"));
    let mut log = fs::read(data.join("store.log")).unwrap();
    log[40] ^= 0xff;
    fs::write(data.join("store.log"), &log).unwrap();
    lab.start(&first);
    eventually(10, "it has caught up", || has_caught_up(&first));
    assert_eq!(fs::read(data.join("store.damaged")).unwrap(), log);

    for disk in ["empty", "old"] {
        lab.fault(&format!("{{do: kill, nodes: ['{second}'], disk: {disk}, for_s: 0.3}}"));
        eventually(10, "it has caught up", || has_caught_up(&second));
    }
    assert_eq!(lab.paths(ALICE, BOB).len(), 8);
}

#[test]
fn a_replica_with_a_wrong_clock_raises_an_alarm_and_keeps_its_segments() {
    let lab = Lab::up(SMALL);
    let name = format!("{ALICE}/control-1");
    let stored = lab.metric(&name, "tessa_segments_stored");
    let has_alarm =
        || lab.page(&name, "/status").is_some_and(|page| page.contains("the clock is more than"));
    lab.fault(&format!("{{do: skew_clock, nodes: ['{name}'], offset_s: 86400, for_s: 3}}"));
    eventually(2, "the alarm is raised", has_alarm);
    assert_eq!(lab.paths(ALICE, BOB).len(), 8);
    eventually(6, "the alarm ends", || !has_alarm());
    assert_eq!(lab.metric(&name, "tessa_segments_stored"), stored);
}

#[test]
fn a_refused_reload_raises_an_alarm_until_one_succeeds() {
    let lab = Lab::up(SMALL);
    let (name, file) = (format!("{ALICE}/control-2"), lab.net(ALICE).join("topology.json"));
    let (good, health) = (fs::read(&file).unwrap(), || lab.page(&name, "/health").unwrap());
    fs::write(&file, "{").unwrap();
    lab.signal(&name, Signal::SIGHUP);
    eventually(5, "an alarm names the file", || {
        health().contains("the last reload was refused") && health().contains("topology.json")
    });
    fs::write(&file, good).unwrap();
    lab.signal(&name, Signal::SIGHUP);
    eventually(5, "the alarm ends", || !health().contains("reload"));
    assert_eq!(lab.metric(&name, "tessa_reloads_total"), 1.0);
}

#[test]
fn after_a_restart_of_all_a_lookup_checks_no_known_signature_again() {
    let lab =
        Lab::up(&SMALL.replace(&format!("{BOB}\": {{"), &format!("{BOB}\": {{replicas: 1, ")));
    let name = format!("{BOB}/control-1");
    let checked = || {
        lab.metric(&name, "tessa_signatures_checked_total")
            - lab.metric(&name, "tessa_trust_signatures_checked_total")
    };
    let memo = Path::new(lab.node(&name, "data_dir")).join("signatures.memo");
    let memo_bytes = || fs::metadata(&memo).map_or(0, |file| file.len()) as f64;

    let before = checked();
    assert_eq!(lab.paths(BOB, ALICE).len(), 8);
    assert!(checked() > before);
    eventually(10, "they are in the memo", || memo_bytes() >= 20.0 * checked());
    let lasting_checks = || lab.metric(&name, "tessa_trust_lasting_checks_total");
    assert!(lasting_checks() > 0.0);
    let trust_memo_bytes =
        || fs::metadata(memo.with_file_name("trust.memo")).map_or(0, |it| it.len());
    eventually(15, "so is trust material", || trust_memo_bytes() as f64 >= 32.0 * lasting_checks());

    let dead = || lab.page(&name, "/metrics").is_none();
    lab.fault("{do: kill, nodes: ['*/control-*'], for_s: 1}");
    eventually(5, "the replica is dead", dead);
    eventually(10, "it is back", || !dead() && lab.metric(&name, "tessa_store_ready") == 1.0);
    let before = checked();
    eventually(5, "all paths are back", || lab.paths(BOB, ALICE).len() == 8);
    assert_eq!(checked(), before);
    assert_eq!(lasting_checks(), 0.0);
}

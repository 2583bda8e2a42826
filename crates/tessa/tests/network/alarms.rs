//! The alarms that only real processes raise, and that no other test comes by.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::Duration;

use nix::sys::signal::Signal;
use serde_json::json;
use tessa_clock::Clock;
use tessa_endpoint::{Host, HostOptions};

use crate::harness::{Lab, PAIR, Run, SMALL, eventually, own_address};
use crate::revocations::new_host;

const REPLICA: &str = "1-2/control-1";

fn says(lab: &Lab, node: &str, words: &str) -> bool {
    lab.page(node, "/health").is_some_and(|page| page.contains(words))
}

/// Starts a host. The result gives its alarms.
fn watch(folder: &Path) -> impl Fn() -> String + use<> {
    watch_with(folder, HostOptions::default())
}

fn watch_with(folder: &Path, options: HostOptions) -> impl Fn() -> String + use<> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let host = Host::open_with(folder, options).unwrap();
    move || runtime.block_on(host.status()).unwrap().alarms.join("\n")
}

#[test]
fn a_host_says_when_its_own_clock_is_wrong_and_not_when_a_replicas_is() {
    let (lab, offset_s) = (Lab::up(SMALL), Arc::new(AtomicI64::new(-10)));
    lab.fault("{do: skew_clock, nodes: ['1-ff00:0:111/control-2'], offset_s: -10}");
    eventually(10, "the replica knows", || says(&lab, "1-ff00:0:111/control-2", "clock"));
    let offset = offset_s.clone();
    let clock = Clock::skewed(move || offset.load(Relaxed) * 1_000_000_000);
    let alarms = watch_with(&lab.net("1-ff00:0:111"), HostOptions { clock, ..Default::default() });
    eventually(10, "the host knows", || alarms().contains("s behind its replicas'"));
    offset_s.store(0, Relaxed);
    assert_eq!(alarms(), "");
    offset_s.store(5, Relaxed);
    assert!(alarms().contains("s ahead of its replicas'"));
}

#[test]
fn each_setting_that_needs_a_restart_is_named_while_it_differs() {
    let lab = Lab::up(PAIR);
    let file = lab.net("1-2").join("tessa.json");
    let before = fs::read(&file).unwrap();
    lab.edit("1-2", "tessa.json", |settings| {
        settings["nodes"]["control-1"]["metrics"] = json!(format!("{}:9101", own_address(97)));
        settings["nodes"]["control-1"]["data_dir"] = json!(lab.scratch("data"));
        settings["bundles"] = json!(settings["bundles"] == false);
        settings["underlay_mtu"] = json!(4321);
    });
    lab.signal(REPLICA, Signal::SIGHUP);
    for key in ["metrics", "data_dir", "bundles", "underlay_mtu"] {
        let alarm = format!("{key} has changed, which needs a restart");
        eventually(10, &alarm, || says(&lab, REPLICA, &alarm));
    }
    fs::write(file, before).unwrap();
    lab.signal(REPLICA, Signal::SIGHUP);
    eventually(10, "the alarms end", || says(&lab, REPLICA, "ok\n"));
}

#[test]
fn a_router_names_a_link_that_it_has_not_seen_up_since_its_start() {
    let lab = Lab::up(PAIR);
    lab.fault("{do: kill, nodes: ['1-*/router-1']}");
    lab.start("1-2/router-1");
    let alarm = "interface 1 to 1-1 is down";
    eventually(10, "it answers", || lab.page("1-2/router-1", "/health").is_some());
    assert!(says(&lab, "1-2/router-1", alarm));
    lab.start("1-1/router-1");
    eventually(10, "the alarm ends", || says(&lab, "1-2/router-1", "ok\n"));
}

#[test]
fn a_router_that_has_stalled_calls_a_silent_link_overdue() {
    let lab = Lab::up(PAIR);
    let [near, far] = ["1-2/router-1", "1-1/router-1"];
    // The alarm gives way to "down" within seconds, which a starved test can miss.
    eventually(60, "an alarm", || {
        eventually(30, "the link is up", || says(&lab, near, "ok\n"));
        [near, far].iter().for_each(|router| lab.signal(router, Signal::SIGSTOP));
        sleep(Duration::from_secs(2));
        lab.signal(near, Signal::SIGCONT);
        let mut health = String::new();
        eventually(30, "the silence is noticed", || {
            health = lab.page(near, "/health").unwrap_or_default();
            health.contains("interface 1")
        });
        lab.signal(far, Signal::SIGCONT);
        health.contains("interface 1 to 1-1 is overdue")
    });
}

#[test]
fn a_host_says_so_while_it_hears_no_replica() {
    let lab = Lab::up(PAIR);
    let alarms = watch(&lab.net("1-2"));
    assert_eq!(alarms(), "");
    lab.signal(REPLICA, Signal::SIGKILL);
    eventually(20, "an alarm", || alarms().contains("no replica has been heard"));
    lab.start(REPLICA);
    eventually(20, "it ends", || alarms().is_empty());
}

#[test]
fn a_host_names_a_wrong_file_in_its_folder_until_that_is_mended() {
    let lab = Lab::up(SMALL);
    let file = new_host(&lab, "teller").join("topology.json");
    let (good, alarms) = (fs::read(&file).unwrap(), watch(&lab.scratch("teller")));
    fs::write(&file, "{").unwrap();
    eventually(30, "an alarm", || alarms().contains("the old configuration stays"));
    assert!(alarms().contains("topology.json"));
    fs::write(&file, good).unwrap();
    eventually(30, "it ends", || alarms().is_empty());
}

#[test]
fn a_host_says_so_while_it_cannot_save_a_ban() {
    let lab = Lab::up(SMALL);
    let folder = new_host(&lab, "teller");
    // Unlike a mode, a folder in the file's place stops root too.
    let obstacle = folder.join("certs/ISD1-ASff00_0_120.ban");
    let alarms = watch(&folder);
    fs::create_dir(&obstacle).unwrap();
    lab.at("1-ff00:0:110", &["pki", "ban", "1-ff00:0:120"]).succeeds();
    eventually(30, "an alarm", || alarms().contains("this host cannot save"));
    fs::remove_dir(&obstacle).unwrap();
    eventually(30, "it is saved", || obstacle.is_file() && alarms().is_empty());
}

/// TR-35.
#[test]
fn a_host_says_so_while_saving_a_ban_hangs_and_can_still_be_closed() {
    let lab = Lab::up(SMALL);
    let folder = new_host(&lab, "teller");
    let (alarms, lock) = (watch(&folder), fs::File::open(&folder).unwrap());
    lock.lock().unwrap();
    lab.at("1-ff00:0:110", &["pki", "ban", "1-ff00:0:120"]).succeeds();
    eventually(40, "an alarm", || alarms().contains("this host cannot save"));
    drop(alarms);
}

//! Hosts that hold none of the member's keys.

use std::thread::sleep;
use std::time::Duration;

use crate::harness::{Lab, PAIR, Run, eventually, tessa};

#[test]
fn a_host_is_refused_once_its_grant_ends_and_takes_up_a_new_one_while_it_runs() {
    let lab = Lab::up(PAIR);
    let (folder, key) = (lab.scratch("teller"), lab.scratch("teller.pub"));
    let ip = tessa_config::Member::load(lab.net("1-2")).unwrap().settings.host_ip.unwrap();
    let on_host = |args: &[&str]| {
        let mut command = tessa(args);
        command.arg("--net").arg(&folder);
        command
    };
    let grant = |lifetime: &str| {
        let args = ["pki", "host", "grant", "--ip", &ip.to_string(), "--lifetime", lifetime];
        lab.at("1-2", &args).arg(&key).arg("--out").arg(&folder).succeeds();
    };
    on_host(&["pki", "host", "key", "--out", key.to_str().unwrap()]).succeeds();
    grant("3s");
    let mut receiver = on_host(&["recv"]).background();
    let (address, payment) = (receiver.line(), lab.file("payment", "pay 100"));
    let send = || {
        let mut command = lab.at("1-1", &["send", &address]);
        command.arg(&payment);
        command
    };

    sleep(Duration::from_secs(3));
    for refusal in [send().fails(1), on_host(&["recv"]).fails(2)] {
        assert!(refusal.contains(&format!("the grant of the host at {ip} ended")), "{refusal}");
    }
    grant("1h");
    eventually(10, "the new grant is in use", || send().output().unwrap().status.success());
}

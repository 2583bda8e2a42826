//! Hosts that are granted as behind NAT. An alias works without one too; the system tests have the kernel's NAT.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use nix::sys::signal::Signal;
use tessa_endpoint::{Endpoint, Host, HostOptions};

use crate::harness::{ALICE, BOB, Lab, PAIR, Run, SMALL, tessa};

fn host_behind_nat(lab: &Lab, member: &str) -> PathBuf {
    let (folder, key) = (lab.scratch("teller"), lab.scratch("teller.pub"));
    tessa(&["pki", "host", "key", "--net"]).arg(&folder).arg("--out").arg(&key).succeeds();
    let mut grant = lab.at(member, &["pki", "host", "grant", "--behind-nat"]);
    grant.arg(&key).arg("--out").arg(&folder).succeeds();
    folder
}

async fn pay(from: &Endpoint, to: &Endpoint) {
    let send =
        async { from.send_within(to.address(), "pay", Duration::from_secs(20)).await.unwrap() };
    let (_, message) = tokio::join!(send, async { to.recv().await.unwrap().acknowledge() });
    assert_eq!(message.from, from.address());
}

#[tokio::test]
async fn a_host_with_threads_pays_and_is_paid_under_its_alias() {
    let lab = Lab::up(SMALL);
    let options = HostOptions { threads: NonZeroUsize::new(4), ..Default::default() };
    let host = Host::open_with(host_behind_nat(&lab, BOB), options).unwrap();
    host.spread().await.unwrap();
    let teller = host.endpoint(Default::default()).await.unwrap();
    assert!(teller.address().to_string().contains(",[fc54:6573:"));
    for member in [BOB, ALICE, "1-ff00:0:110", "2-ff00:0:210", "2-ff00:0:220"] {
        let peer = Host::open(lab.net(member)).unwrap().endpoint(Default::default()).await.unwrap();
        pay(&teller, &peer).await;
        pay(&peer, &teller).await;
    }
    let status = host.status().await.unwrap();
    assert_eq!((status.threads, status.stats.rejected), (4, 0));
}

#[test]
fn the_tools_work_under_an_alias_and_say_when_no_router_delivers() {
    let lab = Lab::up(PAIR);
    let (folder, payment) = (host_behind_nat(&lab, "1-2"), lab.file("payment", "pay 100"));
    let on_host = |args: &[&str]| {
        let mut command = tessa(args);
        command.arg("--net").arg(&folder);
        command
    };
    let [mut near, mut far] =
        [on_host(&["recv"]), lab.at("1-1", &["recv"])].map(|mut it| it.background());
    let (near_at, far_at) = (near.line(), far.line());
    on_host(&["send", &far_at]).arg(&payment).succeeds();
    for any in ["0.0.0.0:0", "[::]:0"] {
        on_host(&["send", &far_at, "--bind", any]).arg(&payment).succeeds();
    }
    on_host(&["ping", "1-1", "--count", "1"]).succeeds();

    lab.at("1-2", &["send", &near_at]).arg(&payment).succeeds();
    on_host(&["send", &near_at]).arg(&payment).succeeds();
    lab.signal("1-2/router-1", Signal::SIGKILL);
    let refusal = on_host(&["send", &far_at, "--timeout", "3"]).arg(&payment).fails(1);
    assert!(refusal.contains("no router can deliver to this host behind NAT"), "{refusal}");
}

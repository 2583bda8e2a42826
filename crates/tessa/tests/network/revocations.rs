//! Revoked keys and hosts, and admitted domains, on a running network.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use tessa_endpoint::Host;

use crate::harness::http::Gateway;
use crate::harness::{ALICE, BOB, Lab, Run, SMALL, eventually, tessa};
use crate::trust::{FIRST_CA, SECOND_CA, everywhere, lists, start_replicas, status};

fn from(folder: &Path, args: &[&str]) -> Command {
    let mut command = tessa(args);
    command.arg("--net").arg(folder);
    command
}

/// A lab whose replicas have called each other. That takes a first lookup 0.5 s, and on a busy machine all
/// the time that a payment has here.
fn warm_lab() -> Lab {
    let lab = Lab::up_in_memory(SMALL);
    eventually(20, "a first lookup is answered", || !lab.paths(ALICE, BOB).is_empty());
    lab
}

fn first_digest(folder: &Path) -> String {
    from(folder, &["pki", "digests"]).succeeds().split(' ').next().unwrap().to_owned()
}

fn grant(lab: &Lab, host: &Path) -> Command {
    let ip = tessa_config::Member::load(lab.net(ALICE)).unwrap().settings.host_ip.unwrap();
    let mut grant = lab.at(ALICE, &["pki", "host", "grant", "--ip", &ip.to_string()]);
    grant.arg(host.with_extension("pub")).arg("--out").arg(host);
    grant
}

/// The folder of a new host of Alice's. Its public key lies beside it.
pub fn new_host(lab: &Lab, name: &str) -> PathBuf {
    let host = lab.scratch(name);
    from(&host, &["pki", "host", "key"]).arg("--out").arg(host.with_extension("pub")).succeeds();
    grant(lab, &host).succeeds();
    host
}

/// Stops the members' replicas, calls `meanwhile`, and starts them with empty disks.
fn with_empty_disks(lab: &Lab, members: &[&str], meanwhile: impl FnOnce()) {
    for member in members {
        lab.fault(&format!("{{do: kill, nodes: [\"{member}/control-*\"]}}"));
        for number in 1..=3 {
            let data = lab.node(&format!("{member}/control-{number}"), "data_dir");
            fs::remove_dir_all(data).unwrap();
        }
    }
    meanwhile();
    members.iter().for_each(|member| start_replicas(lab, member));
}

/// Whether a payment sent from `folder` is acknowledged.
fn pays(lab: &Lab, folder: &Path, address: &str) -> bool {
    let mut send = from(folder, &["send", address, "--timeout", "2"]);
    send.arg(lab.file("payment", "pay 100")).output().unwrap().status.success()
}

#[test]
fn a_revoked_key_is_refused_everywhere_in_time_and_no_backup_brings_it_back() {
    let lab = warm_lab();
    let (stolen, bob) = (lab.scratch("stolen"), lab.receiver(BOB));
    lab.at(ALICE, &["pki", "export", "replica"]).arg("--out").arg(&stolen).succeeds();
    let (digest, register) =
        (first_digest(&stolen), lab.net(FIRST_CA).join("crypto/ca/register.json"));
    let backup = fs::read(&register).unwrap();
    assert!(pays(&lab, &stolen, &bob.address));

    let start = Instant::now();
    lab.at(FIRST_CA, &["pki", "revoke", ALICE, &digest]).succeeds();
    let all_know = || {
        everywhere(&lab, |s| lists(s, "revoked_keys", &digest) && s["certificate_trusted"] == true)
    };
    eventually(5, "every replica knows", all_know);
    let known = start.elapsed();
    eventually(5, "her next key gives paths", || {
        !lab.paths(BOB, ALICE).is_empty() && pays(&lab, &lab.net(ALICE), &bob.address)
    });
    assert!(
        start.elapsed().as_secs() < 5,
        "{:?}; known everywhere after {known:?}",
        start.elapsed()
    );
    assert!(!pays(&lab, &stolen, &bob.address));

    with_empty_disks(&lab, &[FIRST_CA, SECOND_CA], || {
        fs::write(&register, backup).unwrap();
        fs::remove_file(lab.net(FIRST_CA).join(format!("certs/key-{digest}.decision"))).unwrap();
    });
    eventually(15, "the CAs have heard of it again", all_know);
    lab.fault("{do: rollover, isd: 1, grace_s: 0}");
    std::thread::sleep(tessa_trust::CHANGEOVER);
    eventually(20, "she pays", || pays(&lab, &lab.net(ALICE), &bob.address));
    assert!(all_know() && !pays(&lab, &stolen, &bob.address));
    assert_eq!(bob.messages().len(), 3);
}

#[test]
fn an_export_replaces_no_good_key_with_a_damaged_one() {
    let lab = Lab::up(crate::harness::PAIR);
    let (member, router) = (lab.net("1-2"), lab.scratch("router"));
    let mut export = lab.at("1-2", &["pki", "export", "router"]);
    export.arg("--out").arg(&router).succeeds();
    for key in ["keys/master0.key", "keys/master1.key", "keys/internal.key"] {
        let good = fs::read(member.join(key)).unwrap();
        fs::write(member.join(key), "").unwrap();
        assert!(export.fails(2).contains(&format!("{key}: holds 0 bytes")));
        assert_eq!(fs::read(router.join(key)).unwrap(), good);
        fs::write(member.join(key), good).unwrap();
    }
}

#[test]
fn a_rollover_with_new_keys_also_replaces_the_key_that_followed_a_revoked_one() {
    let lab = warm_lab();
    let (second, bob) = (lab.scratch("second"), lab.receiver(BOB));
    lab.at(SECOND_CA, &["pki", "revoke", ALICE, &first_digest(&lab.net(ALICE))]).succeeds();
    eventually(10, "her second key is in use", || pays(&lab, &lab.net(ALICE), &bob.address));
    lab.at(ALICE, &["pki", "export", "replica"]).arg("--out").arg(&second).succeeds();
    assert!(pays(&lab, &second, &bob.address));
    lab.fault("{do: rollover, isd: 1, grace_s: 0, new_keys: true}");
    std::thread::sleep(tessa_trust::CHANGEOVER);
    eventually(15, "her third key is in use", || pays(&lab, &lab.net(ALICE), &bob.address));
    assert!(!pays(&lab, &second, &bob.address));
}

#[test]
fn a_gateway_whose_grant_has_ended_or_is_revoked_says_so() {
    let lab = warm_lab();
    let hosts = ["ended", "revoked"].map(|name| new_host(&lab, name));
    let start =
        |host| Gateway::of(from(host, &["gateway", "--listen", "127.0.0.1:0"]).background());
    let [ended, revoked] = hosts.each_ref().map(|host| start(host));
    let alarms = |it: &Gateway| it.page("/health").1.contains("nobody trusts this host");
    eventually(10, "both are well", || {
        [&ended, &revoked].iter().all(|it| it.page("/health").0 == 200)
    });

    grant(&lab, &hosts[0]).args(["--lifetime", "3s"]).succeeds();
    lab.at(ALICE, &["pki", "host", "revoke"]).arg(hosts[1].with_extension("pub")).succeeds();
    eventually(20, "both raise the alarm", || alarms(&ended) && alarms(&revoked));
    grant(&lab, &hosts[0]).succeeds();
    eventually(10, "a new grant ends it", || ended.page("/health").0 == 200);
}

#[test]
fn a_revoked_host_stays_out_when_its_member_moves_to_the_next_key() {
    let lab = warm_lab();
    let [stolen, other] = ["stolen", "other"].map(|name| new_host(&lab, name));
    let (bob, digest) = (lab.receiver(BOB), first_digest(&stolen));
    assert!(pays(&lab, &stolen, &bob.address));

    lab.at(ALICE, &["pki", "host", "revoke"]).arg(stolen.with_extension("pub")).succeeds();
    eventually(5, "every replica knows", || {
        everywhere(&lab, |s| lists(s, "revoked_keys", &digest))
    });
    assert!(!pays(&lab, &stolen, &bob.address) && pays(&lab, &other, &bob.address));
    assert!(grant(&lab, &stolen).fails(2).contains("is revoked"));

    lab.fault("{do: rollover, isd: 1, grace_s: 0, new_keys: true}");
    std::thread::sleep(tessa_trust::CHANGEOVER);
    // A receiver that starts now has never trusted the key that signed the revocation.
    let bob = lab.receiver(BOB);
    eventually(15, "the other host pays", || pays(&lab, &other, &bob.address));
    assert!(!pays(&lab, &stolen, &bob.address));
}

#[test]
fn no_core_makes_others_trust_a_domain_and_an_admission_can_be_withdrawn() {
    let lab = warm_lab();
    let junk = tessa_trust::Domain::with_members(
        &["9-1".parse().unwrap()],
        &[],
        tessa_clock::Clock::system().now().wall,
    );
    let junk = tessa_trust::folder::Folder::new(&lab.scratch("junk")).save_trc(junk.trc()).unwrap();
    let knows =
        |member: &str, trc| lists(&status(&lab, &format!("{member}/control-1")), "trcs", trc);
    lab.at(SECOND_CA, &["pki", "trc", "publish"]).arg(&junk).succeeds();
    lab.reload(SECOND_CA);
    eventually(5, "its operator's word counts there", || knows(SECOND_CA, "ISD9-B1-S1"));
    std::thread::sleep(Duration::from_secs(3));
    assert!([FIRST_CA, ALICE, BOB, "2-ff00:0:220"].iter().all(|it| !knows(it, "ISD9-B1-S1")));
    lab.at(FIRST_CA, &["pki", "admit"]).arg(&junk).succeeds();
    eventually(5, "the own domain follows", || knows(ALICE, "ISD9-B1-S1"));
    assert!(!knows(BOB, "ISD9-B1-S1") && !knows("2-ff00:0:220", "ISD9-B1-S1"));

    let (bob, saved) = (lab.receiver(BOB), lab.net(ALICE).join("certs/ISD2-B1-S1.trc"));
    let alice = lab.receiver(ALICE);
    assert!(pays(&lab, &lab.net(BOB), &alice.address));
    lab.at(FIRST_CA, &["pki", "withdraw", "2"]).succeeds();
    let is_out = || {
        [ALICE, FIRST_CA, SECOND_CA]
            .iter()
            .all(|it| knows(it, "ISD1-B1-S1") && !knows(it, "ISD2-B1-S1"))
    };
    eventually(5, "nobody in the domain trusts it", is_out);
    assert!(lab.paths(ALICE, BOB).is_empty() && !pays(&lab, &lab.net(BOB), &alice.address));
    with_empty_disks(&lab, &[ALICE], || assert!(saved.exists()));
    eventually(10, "nor does a member that has its TRC saved", is_out);

    lab.at(FIRST_CA, &["pki", "admit"]).arg(&saved).succeeds();
    eventually(10, "payments flow again", || pays(&lab, &lab.net(ALICE), &bob.address));
}

#[tokio::test(flavor = "multi_thread")]
async fn open_sessions_end_with_the_grant_or_key_and_honest_ones_carry_on() {
    let lab = warm_lab();
    let (teller, replica) = (new_host(&lab, "teller"), lab.scratch("replica"));
    lab.at(ALICE, &["pki", "export", "replica"]).arg("--out").arg(&replica).succeeds();
    let bob = lab.receiver(BOB);
    let mut senders = Vec::new();
    for folder in [&teller, &replica, &new_host(&lab, "honest")] {
        senders.push(Host::open(folder).unwrap().endpoint(Default::default()).await.unwrap());
    }
    let who_pays = async || {
        let mut paid = Vec::new();
        for sender in &senders {
            let sent =
                sender.send_within(bob.address.parse().unwrap(), "pay", Duration::from_secs(2));
            paid.push(sent.await.is_ok());
        }
        paid
    };
    assert_eq!(who_pays().await, [true, true, true]);

    lab.at(ALICE, &["pki", "host", "revoke"]).arg(teller.with_extension("pub")).succeeds();
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert_eq!(who_pays().await, [false, true, true]);

    lab.at(FIRST_CA, &["pki", "revoke", ALICE, &first_digest(&replica)]).succeeds();
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert_eq!(who_pays().await, [false, false, true]);
    assert_eq!(bob.messages().len(), 6);
}

#[test]
fn a_host_knows_of_a_revocation_at_a_start_with_no_replica_up() {
    let lab = warm_lab();
    let (stolen, told) = (new_host(&lab, "stolen"), new_host(&lab, "told"));
    let mut receivers = [&stolen, &told].map(|host| from(host, &["recv"]).background());
    let [thief, honest] = receivers.each_mut().map(|receiver| receiver.line());
    assert!(pays(&lab, &told, &thief));
    let revoked =
        lab.at(ALICE, &["pki", "host", "revoke"]).arg(stolen.with_extension("pub")).succeeds();
    let file = Path::new(revoked.lines().next().unwrap()).file_name().unwrap();
    eventually(5, "the running host saves it", || told.join("certs").join(file).exists());
    let granted_since = new_host(&lab, "later");

    lab.fault(&format!("{{do: kill, nodes: [\"{ALICE}/control-*\"]}}"));
    for host in [&told, &granted_since] {
        assert_eq!([&thief, &honest].map(|to| pays(&lab, host, to)), [false, true]);
    }
}

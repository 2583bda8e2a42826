//! `tessa name` on a running network.

use std::fs;
use std::process::Command;

use crate::harness::{ALICE, BOB, Lab, PAIR, Run, SMALL, eventually, tessa};
use crate::trust::{FIRST_CA, start_replicas};

pub const NAME: &str = "pay@BANKDEFF";
pub const BIC: &str = "BANKDEFF";
/// A holder of a root in Bob's domain.
pub const BOBS_ROOT: &str = "2-ff00:0:210";

pub fn name(lab: &Lab, member: &str, args: &[&str]) -> Command {
    lab.at(member, &[&["name"], args].concat())
}

/// Waits until what `member` is shown of `asked` has these `words`.
#[track_caller]
pub fn await_shown(lab: &Lab, member: &str, asked: &str, words: &str) {
    eventually(30, &format!("{member} is shown {words}"), || {
        let shown = name(lab, member, &["show", asked]).output().unwrap().stdout;
        String::from_utf8(shown).unwrap().contains(words)
    });
}

pub fn kill_replicas(lab: &Lab, member: &str) {
    lab.fault(&format!("{{do: kill, nodes: [\"{member}/control-*\"]}}"));
}

#[test]
fn only_a_bics_owner_is_found_under_it_and_two_owners_need_a_pin() {
    let lab = Lab::up(SMALL);
    let (bob, rival) = (lab.receiver(BOB), lab.receiver(FIRST_CA));
    let (file, dead) = (lab.file("payment", "100"), format!("{BOB},127.0.0.1:31999/7"));
    let send = || lab.at(ALICE, &["send", NAME, file.to_str().unwrap(), "--timeout", "30"]);
    // `show` hears all her replicas, and `send` any one of them.
    let await_entries = |count| {
        let held = |it| lab.metric(&format!("{ALICE}/control-{it}"), "tessa_names_entries");
        eventually(30, "each replica has them", || (1..=3).all(|it| held(it) == count));
    };
    assert!(send().fails(1).contains("no member is known to have the BIC"));
    assert!(name(&lab, BOB, &["give", BIC, BOB]).fails(2).contains("no CA"));
    name(&lab, FIRST_CA, &["give", BIC, BOB]).fails(2);
    name(&lab, BOBS_ROOT, &["give", BIC, BOB]).succeeds();
    await_shown(&lab, BOB, BIC, BOB);
    assert!(
        name(&lab, FIRST_CA, &["publish", NAME, &rival.address]).fails(2).contains("not given")
    );
    name(&lab, FIRST_CA, &["publish", NAME, &rival.address, "--ahead"]).succeeds();
    assert!(
        name(&lab, BOB, &["publish", NAME, &rival.address]).fails(2).contains("not an address")
    );
    for host in ["0.0.0.0:31000", "127.0.0.1:0", "224.0.0.1:31000", "255.255.255.255:31000"] {
        let said = name(&lab, BOB, &["publish", NAME, &format!("{BOB},{host}/0")]).fails(2);
        assert!(said.contains("that a host can have"), "{said}");
    }
    name(&lab, BOB, &["publish", NAME, &dead, &format!("{}=0", bob.address)]).succeeds();
    await_shown(&lab, ALICE, NAME, &bob.address);
    await_entries(3.0);
    assert!(send().succeeds().contains(&bob.address));

    await_shown(&lab, FIRST_CA, NAME, &bob.address);
    assert!(name(&lab, FIRST_CA, &["give", BIC, FIRST_CA]).fails(2).contains("--move"));
    name(&lab, FIRST_CA, &["give", BIC, FIRST_CA, "--move"]).succeeds();
    await_shown(&lab, ALICE, NAME, "given to both");
    eventually(30, "Bob's replicas say so", || {
        lab.page(&format!("{BOB}/control-2"), "/status").unwrap().contains("given to both")
    });
    await_entries(4.0);
    assert!(send().fails(1).contains("given to both"));
    lab.edit(ALICE, "tessa.json", |it| it["pinned_bics"] = serde_json::json!({"bankdeffxxx": 2}));
    send().succeeds();
    assert_eq!((bob.messages().len(), rival.messages().len()), (2, 0));
}

#[test]
fn names_outlast_a_restored_folder_new_keys_and_a_restart_of_every_replica() {
    let lab = Lab::up(SMALL);
    let [first, second, third] = [1, 2, 3].map(|it| format!("{BOB},10.0.0.{it}:31000/0"));
    let list = lab.net(BOB).join("names/own-services.pem");
    name(&lab, BOBS_ROOT, &["give", BIC, BOB]).succeeds();
    await_shown(&lab, BOB, BIC, BOB);
    name(&lab, BOB, &["publish", NAME, &first]).succeeds();
    let backup = fs::read(&list).unwrap();
    name(&lab, BOB, &["publish", NAME, &second]).succeeds();
    fs::write(&list, backup).unwrap();
    kill_replicas(&lab, BOB);
    let mut publish = name(&lab, BOB, &["publish", "other@BANKDEFF", &third]);
    assert!(publish.fails(2).contains("nothing was changed"));
    start_replicas(&lab, BOB);
    eventually(30, "the replicas are back", || publish.output().unwrap().status.success());
    let all = format!("other@BANKDEFF {third}=1\n{NAME} {second}=1\n");
    await_shown(&lab, ALICE, BIC, &all);

    [BOB, BOBS_ROOT].iter().for_each(|it| fs::remove_dir_all(lab.net(it).join("names")).unwrap());
    kill_replicas(&lab, BOB);
    lab.fault("{do: rollover, isd: 2, grace_s: 0, new_keys: true}");
    std::thread::sleep(tessa_trust::CHANGEOVER + tessa_clock::MAX_SKEW);
    await_shown(&lab, ALICE, NAME, "is not known to publish");
    lab.fault("{do: kill, nodes: [\"1-*/control-*\", \"2-*0/control-*\"]}");
    [ALICE, FIRST_CA, BOBS_ROOT, BOB].iter().for_each(|member| start_replicas(&lab, member));
    await_shown(&lab, ALICE, BIC, &all);
}

#[test]
fn a_new_grant_does_not_undo_a_hosts_pin() {
    let lab = Lab::up(PAIR);
    let (folder, key) = (lab.scratch("host"), lab.scratch("host.pub"));
    tessa(&["pki", "host", "key", "--net"]).arg(&folder).arg("--out").arg(&key).succeeds();
    let mut grant = lab.at("1-2", &["pki", "host", "grant", "--ip", "127.0.0.1"]);
    grant.arg(&key).arg("--out").arg(&folder);
    lab.edit("1-2", "tessa.json", |it| it["pinned_bics"] = serde_json::json!({BIC: 1}));
    grant.succeeds();
    grant.succeeds();
    lab.edit("1-2", "tessa.json", |it| it["pinned_bics"] = serde_json::json!({}));
    assert!(grant.fails(2).contains("pins BANKDEFF"));
}

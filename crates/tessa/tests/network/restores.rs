//! A member's folder from a backup, against folders that were exported later. Nothing runs.

use std::fs;
use std::process::Command;

use tessa_trust::Enrolment;
use tessa_trust::folder::Folder;

use crate::ceremony::Desk;
use crate::harness::{Run, own_address, tessa};

const WRITTEN_BY_0_3: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/written-by-0.3");
const CATCH_UP: &str = "pki catch-up";

impl Desk {
    /// The CA `a` as a member too, with `m` enrolled, the exports `router` and `ca`, and a `backup`.
    fn exported() -> Desk {
        let desk = Desk::founded();
        desk.all(
            "keys --net a
             request 7-1 --net a --out a.csr
             approve a.csr --net a --out a.pem
             accept a.pem --net a
             approve m.csr --net a --out m.pem",
        );
        desk.shell(&format!("cp {WRITTEN_BY_0_3}/a/topology.json a"));
        desk.use_own_address();
        desk.export();
        desk.shell("cp -r a backup");
        desk
    }

    fn shell(&self, line: &str) {
        Command::new("sh").args(["-ec", line]).current_dir(&self.0).succeeds();
    }

    /// No replica listens there.
    fn use_own_address(&self) {
        self.shell(&format!("sed -i s/127.0.0.1/{}/ */topology.json", own_address(91)));
    }

    fn export(&self) {
        self.all("export router --net a --out router\n export ca --net a --out ca");
    }

    /// The exports move too, so only the commands that name them see them.
    fn restore_elsewhere(&self) {
        self.shell("rm -r a; cp -r backup a; mv router router-1; mv ca ca-1");
    }

    fn entry(&self) -> Enrolment {
        let ca = Folder::new(&self.0.path().join("a")).authority().unwrap().unwrap();
        ca.register[&"7-20".parse().unwrap()].clone()
    }

    /// Nothing runs, so it always finds a fault.
    fn doctor(&self, folder: &str) -> String {
        tessa(&["doctor", "--net", folder]).current_dir(&self.0).fails(1)
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.0.path().join(name)).unwrap_or_default()
    }
}

#[test]
fn no_export_undoes_an_act_and_catching_up_takes_up_each() {
    let acts = [
        ("keys --replace forwarding --net a", "keys/master0.key"),
        ("keys --replace internal --net a", "keys/internal.key"),
        ("keys --replace ca --net a", "crypto/ca/cp-ca.key"),
        ("unenrol 7-20 --net a", "crypto/ca/register.json"),
        ("retire 7-20 --net a", "crypto/ca/register.json"),
        (
            "trc build a.crt --cores 7-1 --base 2 --out 2.pld
             trc sign 2.pld --net a --out 2.trc
             trc publish 2.trc --reset --net a",
            "certs/ISD7-B2-S2.trc",
        ),
    ];
    for (act, file) in acts {
        let desk = Desk::exported();
        desk.all(act);
        desk.export();
        let since = desk.read(&format!("ca/{file}"));
        desk.restore_elsewhere();
        assert_ne!(desk.read(&format!("a/{file}")), since, "{act}");
        desk.refuses("export ca --net a --out ca-1", "pki catch-up ca-1 --net a");
        desk.refuses("export router --net a --out router-1", "pki catch-up router-1 --net a");
        desk.all("catch-up ca-1 router-1 --net a\n export ca --net a --out ca-1");
        for folder in ["a", "ca-1"] {
            assert_eq!(desk.read(&format!("{folder}/{file}")), since, "{act}");
        }
    }
}

#[test]
fn a_restore_brings_back_no_older_configuration_even_if_that_is_edited_later() {
    let edit = |desk: &Desk, mtu: u16| {
        desk.shell(&format!("sed -i -E 's/(\"mtu\": *)[0-9]+/\\1{mtu}/' a/topology.json"))
    };
    for is_edited in [false, true] {
        let desk = Desk::exported();
        edit(&desk, 1401);
        desk.shell("echo '{\"bundles\": false}' > a/tessa.json");
        desk.export();
        desk.restore_elsewhere();
        is_edited.then(|| edit(&desk, 1402));
        desk.refuses("export router --net a --out router-1", "json is changed");
        let said = desk.pki("catch-up router-1 --net a").succeeds();
        assert_eq!(said.contains("this folder's own act changes nothing"), is_edited, "{said}");
        desk.all("export router --net a --out router-1");
        assert!(desk.read("router-1/topology.json").contains("1401"));
        assert!(desk.read("router-1/tessa.json").contains("bundles"));

        // An edit may be taken back.
        for mtu in [1403, 1401] {
            edit(&desk, mtu);
            let said = desk.pki("export router --net a --out router-1").succeeds();
            assert_eq!(said.contains("topology.json is back to"), mtu == 1401, "{said}");
        }
        desk.shell("rm -r a; cp -r backup a; mkdir saved; cp router-1/certs/acts.txt saved");
        assert!(desk.pki("catch-up saved --net a").succeeds().contains("the last topology.json"));
    }
}

#[test]
fn a_forwarding_key_that_was_dropped_stays_dropped() {
    let desk = Desk::exported();
    desk.shell("rm a/keys/master1.key");
    desk.export();
    desk.shell("rm -r a; cp -r backup a");
    desk.refuses("export router --net a --out router", CATCH_UP);
    desk.all("catch-up --net a");
    desk.export();
    assert_eq!(desk.read("router/keys/master1.key"), "");
}

#[test]
fn a_secret_that_no_machine_has_any_more_is_made_anew_and_the_stolen_one_is_not_kept() {
    let desk = Desk::exported();
    let stolen = desk.read("a/keys/master0.key");
    desk.all("keys --replace forwarding --net a");
    desk.shell("rm a/keys/master1.key");
    desk.export();
    desk.shell("mkdir saved; cp ca/certs/acts.txt saved; rm -r a ca router; cp -r backup a");
    desk.refuses("catch-up saved --net a", "keys --replace forwarding");
    desk.refuses("export router --net a --out router", "keys --replace forwarding");
    desk.all("keys --replace forwarding --net a");
    desk.export();
    assert!(["0", "1"].iter().all(|n| desk.read(&format!("router/keys/master{n}.key")) != stolen));
}

#[test]
fn retire_is_refused_in_a_folder_that_is_behind_its_exports_or_else_called_void() {
    let desk = Desk::exported();
    let digests = desk.pki("digests --net m").succeeds();
    let last_key = &digests.lines().nth(2).unwrap()[..64];
    desk.all("retire 7-20 --net a");
    desk.export();
    desk.shell("rm -r a; cp -r backup a");
    desk.refuses("retire 7-20 --net a", CATCH_UP);

    desk.restore_elsewhere();
    desk.all("retire 7-20 --net a");
    desk.refuses("export ca --net a --out ca-1", CATCH_UP);
    let said = desk.pki("catch-up ca-1 --net a").succeeds();
    assert!(said.contains("this folder's own act changes nothing"), "{said}");
    assert!(desk.pki("retire 7-20 --net a").succeeds().contains(last_key));
}

#[test]
fn what_a_restored_folder_does_before_it_is_noticed_undoes_no_act_and_is_kept_if_it_can_be() {
    let desk = Desk::exported();
    desk.all("unenrol 7-20 --net a\n keys --replace forwarding --net a");
    desk.export();
    let in_use = desk.read("router/keys/master0.key");
    desk.restore_elsewhere();
    desk.all(
        "retire 7-20 --net a
         keys --replace forwarding --net a
         keys --net n
         request 7-30 --net n --out n.csr
         approve n.csr --net a --out n.pem",
    );
    let newest = desk.read("a/keys/master0.key");
    desk.all(
        "catch-up router-1 --net a
         export ca --net a --out ca-1
         export router --net a --out router-1",
    );
    let register = desk.read("ca-1/crypto/ca/register.json");
    assert!(register.contains("\"7-30\"") && !register.contains("\"7-20\""), "{register}");
    let keys = ["0", "1"].map(|n| desk.read(&format!("router-1/keys/master{n}.key")));
    assert_eq!(keys, [newest, in_use]);
}

#[test]
fn a_backup_that_is_unpacked_over_the_folder_is_noticed() {
    let desk = Desk::exported();
    desk.all("unenrol 7-20 --net a");
    desk.shell("rm backup/certs/acts.txt; cp -r backup/. a");
    desk.refuses("export ca --net a --out new", "7-20 is unenrolled");
    desk.all("catch-up --net a\n export ca --net a --out new");
    assert!(!desk.read("new/crypto/ca/register.json").contains("\"7-20\""));
}

#[test]
fn a_replacement_that_looked_failed_can_be_repeated_and_routers_keep_the_key_in_use() {
    let desk = Desk::exported();
    let in_use = desk.read("router/keys/master0.key");
    desk.all("keys --replace forwarding --net a\n keys --replace forwarding --net a");
    desk.export();
    assert_eq!(desk.read("router/keys/master1.key"), in_use);
    let in_use = desk.read("router/keys/master0.key");
    desk.all("keys --replace forwarding --net a");
    assert_eq!(desk.read("a/keys/master1.key"), in_use);
}

#[test]
fn a_chain_that_was_edited_is_refused_and_one_with_other_line_ends_is_not() {
    let desk = Desk::exported();
    let whole = desk.read("a/certs/acts.txt");
    let write = |text: &str| fs::write(desk.0.path().join("a/certs/acts.txt"), text).unwrap();
    write(&whole.replacen("7-20", "7-21", 1));
    desk.refuses("export ca --net a --out ca", "does not match its hash");
    write(whole.split_once('\n').unwrap().1);
    desk.refuses("unenrol 7-20 --net a", "line 1 follows an act that is missing");
    write(&format!("\u{feff}{}\r\n", whole.replace('\n', "\r\n")));
    desk.export();
}

#[test]
fn an_export_mends_a_machines_chain_that_is_cut_short() {
    let desk = Desk::exported();
    desk.shell("truncate -s -9 ca/certs/acts.txt");
    desk.export();
    assert_eq!(desk.read("ca/certs/acts.txt"), desk.read("a/certs/acts.txt"));
}

#[test]
fn a_folder_that_replicas_run_from_is_behind_what_they_have_kept_in_it() {
    let desk = Desk::exported();
    desk.all("unenrol 7-20 --net a");
    desk.shell("mkdir -p a/data/control-1; cp a/certs/acts.txt a/data/control-1; cp -r backup/. a");
    desk.refuses("retire 7-20 --net a", "7-20 is unenrolled");
    desk.all("catch-up --net a");
    desk.refuses("retire 7-20 --net a", "not in this CA's register");
}

#[test]
fn no_command_touches_or_copies_what_processes_keep_in_data() {
    let desk = Desk::exported();
    desk.shell("for it in a ca router; do mkdir -p $it/data/payments/0; echo $it > $it/data/payments/0/log; done");
    desk.all("keys --replace internal --net a");
    desk.export();
    desk.all(
        "catch-up --net a
         export ca --net a --out new
         host key --net router --out h.pub
         host grant h.pub --ip 127.0.0.1 --net a --out router",
    );
    let logs = ["a", "ca", "router"].map(|it| desk.read(&format!("{it}/data/payments/0/log")));
    assert_eq!(logs, ["a\n", "ca\n", "router\n"]);
    assert!(!desk.0.path().join("new/data").exists());
}

/// Release 0.3 wrote `backup`, then replaced the secrets and unenrolled `7-20` in `a`, and exported that.
fn written_by_0_3() -> Desk {
    let desk = Desk(tempfile::tempdir().unwrap());
    desk.shell(&format!("cp -r {WRITTEN_BY_0_3}/. ."));
    desk.use_own_address();
    desk
}

#[test]
fn folders_of_release_0_3_open_unchanged_and_their_first_export_guards_against_its_backups() {
    let desk = written_by_0_3();
    let files = ["router/keys/master0.key", "ca/crypto/ca/cp-ca.key", "ca/crypto/ca/register.json"];
    let before = files.map(|it| desk.read(it));
    desk.export();
    assert_eq!(files.map(|it| desk.read(it)), before);
    desk.shell("rm -r a; cp -r backup a");
    desk.refuses("export router --net a --out router", CATCH_UP);
    desk.all("catch-up router ca --net a");
    desk.export();
    assert_eq!(files.map(|it| desk.read(it)), before);
}

#[test]
fn a_backup_of_release_0_3_catches_up_with_machines_that_it_exported() {
    let desk = written_by_0_3();
    let files = ["router/keys/master0.key", "ca/crypto/ca/cp-ca.key", "ca/crypto/ca/register.json"];
    let before = files.map(|it| desk.read(it));
    desk.shell("rm -r a; cp -r backup a");
    desk.refuses("export ca --net a --out ca", CATCH_UP);
    desk.all("catch-up router ca --net a");
    desk.export();
    assert_eq!(files.map(|it| desk.read(it)), before);
}

#[test]
fn a_backup_of_release_0_3_is_not_exported_over_secrets_that_it_does_not_know() {
    let desk = written_by_0_3();
    desk.shell("rm -r a; cp -r backup a");
    desk.refuses("export router --net a --out router", "pki catch-up router --net a");
    desk.shell("cp backup/keys/* ca/keys; rm ca/crypto/ca/cp-ca.key");
    desk.refuses("export ca --net a --out ca", "7-20 is unenrolled");
}

#[test]
fn a_spare_machine_of_release_0_3_brings_no_replaced_secret_back() {
    let desk = written_by_0_3();
    let in_use = desk.read("a/keys/internal.key");
    desk.shell("mkdir spare; cp -r backup/keys backup/topology.json spare");
    desk.all("catch-up spare --net a");
    desk.shell("rm a/keys/master1.key router/keys/master1.key");
    desk.refuses("catch-up router spare --net a", "out of date");
    desk.export();
    desk.refuses("catch-up spare --net a", "out of date");
    assert_eq!(desk.read("a/keys/internal.key"), in_use);
}

#[test]
fn a_backup_of_release_0_3_may_catch_up_with_one_machine_after_the_other() {
    let desk = written_by_0_3();
    let files = ["ca/crypto/ca/cp-ca.key", "ca/crypto/ca/register.json"];
    let before = files.map(|it| desk.read(it));
    desk.shell("rm -r a; cp -r backup a");
    desk.all("catch-up router --net a\n export router --net a --out router\n catch-up ca --net a");
    desk.export();
    assert_eq!(files.map(|it| desk.read(it)), before);
}

#[test]
fn new_secrets_go_to_a_replicas_folder_of_release_0_3_that_has_been_stripped_of_its_keys() {
    let desk = written_by_0_3();
    desk.shell("rm -r ca/crypto");
    desk.all("keys --replace forwarding --net a\n keys --replace forwarding --net a");
    desk.export();
}

#[test]
fn a_fresh_folder_that_catches_up_keeps_no_stolen_forwarding_key() {
    let desk = Desk::exported();
    desk.all("keys --replace forwarding --net a");
    desk.export();
    desk.shell("mkdir fresh; cp -r backup/topology.json backup/certs fresh");
    desk.all("keys --net fresh");
    let keys = || ["0", "1"].map(|n| desk.read(&format!("fresh/keys/master{n}.key")));
    let own = keys();
    // It has no chain of certificates yet, which only the last step needs.
    desk.pki("catch-up router --net fresh").output().unwrap();
    assert!(
        desk.read("fresh/certs/acts.txt")
            .contains(&desk.read("router/certs/acts.txt").lines().last().unwrap()[..32])
    );
    assert_eq!(keys(), own);
}

#[test]
fn the_later_of_two_copies_ca_keys_can_be_exported() {
    let desk = Desk::exported();
    desk.all("keys --replace ca --net a");
    desk.export();
    desk.restore_elsewhere();
    desk.all("keys --replace ca --net a\n catch-up ca-1 --net a\n export ca --net a --out ca-1");
    assert_eq!(desk.read("ca-1/crypto/ca/cp-ca.key"), desk.read("a/crypto/ca/cp-ca.key"));
}

#[test]
fn a_base_trc_that_was_away_for_a_moment_is_no_trust_reset() {
    let desk = Desk::exported();
    desk.all("trc build --after 1.trc --grace 1h --out 2.pld");
    desk.sign(2);
    desk.refuses("trc publish 2.trc --net a", "no replica took it");
    desk.shell("mv a/certs/ISD7-B1-S1.trc away");
    desk.export();
    desk.shell("mv away a/certs/ISD7-B1-S1.trc");
    desk.export();
}

const GRANT: &str = "host grant h.pub --ip 10.0.0.7 --net a --out h";

#[test]
fn no_grant_undoes_an_edit_whether_or_not_that_was_exported() {
    for is_exported in [true, false] {
        let desk = Desk::exported();
        let pin = |isd| {
            desk.shell(&format!(
                r#"echo '{{"pinned_bics": {{"BANKDEFF": {isd}}}}}' > a/tessa.json"#
            ))
        };
        pin(7);
        desk.all(&format!("host key --net h --out h.pub\n{GRANT}"));
        desk.shell("rm -r backup; cp -r a backup");
        pin(8);
        is_exported.then(|| desk.export());
        desk.all(GRANT);
        let since = desk.read("h/tessa.json");
        desk.shell("rm -r a; cp -r backup a");
        desk.refuses(GRANT, "as after a restore");
        if is_exported {
            desk.refuses(&format!("{GRANT}-parcel"), CATCH_UP);
            // A `catch-up` that is cut short has taken only the chain.
            desk.shell("cp ca/certs/acts.txt a/certs");
            desk.refuses(GRANT, "is back to what it was");
            desk.all("catch-up --net a");
        } else {
            pin(8);
        }
        desk.all(GRANT);
        assert_eq!(desk.read("h/tessa.json"), since);
    }
}

#[test]
fn no_grant_is_written_that_cannot_count() {
    let desk = Desk::exported();
    desk.all(&format!("host key --net h --out h.pub\n host key --net h2 --out h2.pub\n{GRANT}"));
    let good = desk.read("h/crypto/host/grants.pem");
    desk.refuses(&format!("{GRANT}2"), "a host with another key");
    desk.refuses(&format!("{GRANT} --lifetime 0s"), "--lifetime");
    // Certificates are dated in whole seconds.
    std::thread::sleep(std::time::Duration::from_secs(1));
    desk.all(
        "keys --net later
         request 7-1 --net later --out later.csr
         approve later.csr --replace --net a --out later.pem",
    );
    desk.refuses(GRANT, "lacks the signing key");
    assert_eq!(desk.read("h/crypto/host/grants.pem"), good);
}

#[test]
fn only_a_granted_key_is_revoked_and_a_restore_brings_back_the_record() {
    let desk = Desk::exported();
    desk.all("host key --net h --out h.pub");
    desk.refuses("host revoke h.pub --net a", "no record of a grant");
    desk.all(GRANT);
    desk.export();
    desk.shell("rm -r a; cp -r backup a");
    desk.all("catch-up --net a");
    desk.shell("cmp h.pub a/crypto/granted/10.0.0.7-*.pub");
    desk.refuses("host revoke h.pub --net a", "no replica took it");
}

#[test]
fn an_update_that_no_replica_has_taken_is_not_published() {
    let desk = Desk::exported();
    desk.all(
        "cert 7-1 root --net a --out root.crt
         trc build root.crt --after 1.trc --grace 0s --out 2.pld",
    );
    desk.sign(2);
    for trcs in ["2.trc", "1.trc 2.trc"] {
        desk.refuses(&format!("trc publish {trcs} --net a"), "export");
    }
    desk.export();
    assert_eq!(desk.read("ca/certs/ISD7-B1-S2.trc"), desk.read("2.trc"));
}

#[test]
fn a_root_revokes_a_key_that_it_has_never_seen_but_not_in_anothers_name() {
    let desk = Desk::exported();
    desk.all("keys --next 3 --net m");
    let listed = desk.pki("digests --whole --net m").succeeds();
    let (key, _) = listed.lines().last().unwrap().split_once(' ').unwrap();
    desk.refuses(&format!("revoke 7-21 {key} --net a"), "is not enrolled");
    desk.refuses(&format!("revoke 7-20 {key} --net a"), "no replica took it");
    desk.shell("ls a/certs/key-*.decision");
    desk.refuses(&format!("revoke 7-1 {key} --net a"), "a key of 7-20");
}

#[test]
fn no_request_enrols_a_retired_key_again() {
    let desk = Desk::exported();
    desk.all("keys --next 3 --net m\n request 7-20 --net m --out later.csr");
    desk.all("approve later.csr --replace --net a --out m.pem");
    for _ in 0..3 {
        desk.all("retire 7-20 --net a");
        desk.export();
    }
    desk.refuses("approve m.csr --replace --net a --out m.pem", "is retired");
    desk.all("unenrol 7-20 --net a");
    desk.refuses("approve m.csr --net a --out m.pem", "is retired");
    desk.shell("mv m/crypto/as/cp-as.key m/crypto/as/next-004.key");
    desk.all("request 7-20 --net m --out last.csr\n approve last.csr --net a --out m.pem");
    assert_eq!(desk.entry().keys.len(), 1);
}

#[test]
fn a_member_accepts_no_chain_for_a_key_that_it_has_passed() {
    let desk = Desk::exported();
    desk.all(
        "retire 7-20 --net a\n approve m.csr --net a --out next.pem\n accept next.pem --net m",
    );
    desk.refuses("accept m.pem --net m", "has retired");
}

#[test]
fn catching_up_keeps_signing_keys_in_their_order() {
    let desk = Desk::exported();
    desk.all("keys --next 4 --net a");
    let keys = desk.pki("digests --net a").succeeds();
    desk.shell(
        "for n in 3 4; do cp -r ca ca-$n; cp a/crypto/as/next-00$n.key ca-$n/crypto/as; done",
    );
    desk.shell("rm -r a; cp -r backup a");
    desk.all("catch-up ca-4 ca-3 --net a");
    assert_eq!(desk.pki("digests --net a").succeeds(), keys);
}

#[test]
fn further_keys_leave_rank_and_lifetime_as_they_are() {
    let desk = Desk::exported();
    desk.all(
        "approve m.csr --rank 1 --lifetime 1h --net a --out m.pem
         keys --next 4 --net m
         request 7-20 --net m --out m.csr
         approve m.csr --replace --net a --out m.pem",
    );
    let entry = desk.entry();
    assert_eq!((entry.keys.len(), entry.rank, entry.lifetime_s), (5, 1, 3600));
}

#[test]
fn retiring_again_before_an_export_skips_no_key() {
    let desk = Desk::exported();
    desk.all("retire 7-20 --net a\n retire 7-20 --net a");
    assert_eq!(desk.entry().keys.len(), 2);
    desk.export();
    desk.all("retire 7-20 --net a");
    assert_eq!(desk.entry().keys.len(), 1);
}

#[test]
fn the_forwarding_key_that_was_last_exported_is_kept_whichever_exports_are_at_hand() {
    for left_lying in ["", "rm -r router ca"] {
        let desk = Desk::exported();
        desk.all("keys --replace forwarding --net a\n export router --net a --out parcel");
        let in_use = desk.read("parcel/keys/master0.key");
        desk.shell(&format!("rm -r parcel; {left_lying}"));
        for _ in 0..2 {
            desk.all("keys --replace forwarding --net a");
            assert_eq!(desk.read("a/keys/master1.key"), in_use, "{left_lying}");
        }
    }
}

#[test]
fn catching_up_brings_back_a_domain_that_the_operator_had_installed() {
    let desk = Desk::exported();
    desk.all(
        "cert 8-1 sensitive regular root --net abroad --out abroad.crt
         trc build abroad.crt --cores 8-1 --out abroad.pld
         trc sign abroad.pld --net abroad --out abroad.trc
         trc publish abroad.trc --net a",
    );
    desk.export();
    desk.shell("rm -r a; cp -r backup a");
    desk.all("catch-up --net a");
    assert_eq!(desk.read("a/certs/ISD8-B1-S1.trc"), desk.read("abroad.trc"));
}

#[test]
fn hosts_that_a_further_key_would_cut_off_are_named_until_they_are_granted_again() {
    let desk = Desk::exported();
    desk.all(&format!("host key --net h --out h.pub\n{GRANT}"));
    assert!(desk.pki("keys --next 3 --net a").succeeds().contains("hosts at 10.0.0.7"));
    assert!(desk.doctor("a").contains("hosts at 10.0.0.7"));
    desk.all(GRANT);
    assert!(!desk.doctor("a").contains("bad file"));
}

#[test]
fn doctor_names_a_ca_key_that_was_replaced_and_not_revoked_but_for_a_new_root() {
    let desk = Desk::exported();
    desk.all("cert 7-1 root --net a --out root.crt");
    desk.export();
    assert!(!desk.doctor("a").contains("bad file"));
    desk.all("keys --replace ca --net a");
    let said = desk.doctor("a");
    let (_, step) = said.split_once("`tessa pki revoke").expect(&said);
    desk.refuses(&format!("revoke {} --net a", step.split('`').next().unwrap()), "no replica took");
    assert!(!desk.doctor("a").contains("bad file"));
    desk.export();
    assert!(desk.doctor("backup").contains("as after a restore"));
}

#[test]
fn keys_with_other_line_ends_are_the_same_keys() {
    let desk = Desk::exported();
    desk.shell("sed -i 's/$/\\r/' a/crypto/as/*.key");
    desk.export();
    assert!(desk.read("ca/crypto/as/cp-as.key").contains('\r'));
}

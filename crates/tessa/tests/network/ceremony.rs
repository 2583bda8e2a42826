//! `tessa pki` without a network: what it refuses, and that SCION's `scion-pki` agrees with it.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, SystemTime};

use tempfile::TempDir;

use crate::harness::{Run, folder_from, tessa};

/// A folder in which commands run.
pub struct Desk(pub TempDir);

impl Desk {
    /// Domain 7 with the voters `a` (also the CA) and `b`, and the request of a member `m`.
    pub fn founded() -> Desk {
        let desk = Desk(tempfile::tempdir().unwrap());
        desk.all(
            "cert 7-1 sensitive regular root --net a --out a.crt
             cert 7-2 sensitive regular --net b --out b.crt
             trc build a.crt b.crt --cores 7-1 --out 1.pld",
        );
        desk.vote(1);
        desk.all("keys --net m\n request 7-20 --net m --out m.csr");
        desk
    }

    /// Has both voters sign `SERIAL.pld`.
    pub fn sign(&self, serial: u8) {
        let steps = "trc sign N.pld --net a --out N.a
                     trc sign N.pld --net b --out N.b
                     trc combine N.a N.b --out N.trc";
        self.all(&steps.replace('N', &serial.to_string()));
    }

    /// The same, and everybody installs the result.
    pub fn vote(&self, serial: u8) {
        self.sign(serial);
        for name in ["a", "b", "m"] {
            self.all(&format!("trc publish {serial}.trc --net {name}"));
        }
    }

    fn within(&self, mut program: Command, line: &str) -> Command {
        program.args(line.split_whitespace()).current_dir(self.0.path());
        program
    }

    pub fn pki(&self, line: &str) -> Command {
        self.within(tessa(&["pki"]), line)
    }

    fn stock(&self, programs: &Path, line: &str) -> String {
        self.within(Command::new(programs.join("scion-pki")), line).succeeds()
    }

    #[track_caller]
    pub fn all(&self, lines: &str) {
        lines.lines().for_each(|line| drop(self.pki(line).succeeds()));
    }

    #[track_caller]
    pub fn refuses(&self, line: &str, cause: &str) {
        let said = self.pki(line).fails(2);
        assert!(said.contains(cause), "{line}: {said}");
    }
}

#[test]
fn an_update_needs_a_grace_period_and_every_vote() {
    let desk = Desk::founded();
    desk.refuses("trc build --after 1.trc --out 2.pld", "needs --grace");
    desk.refuses("trc build --after 1.trc --grace 1h --voters 7-1 --out 2.pld", "quorum is 2");
    desk.all("trc build --after 1.trc --grace 1h --out 2.pld\n trc sign 2.pld --net a --out 2.a");
    desk.refuses("trc verify 1.trc 2.a", "lacks the signature of: regular-voting \"7-2");
    desk.refuses("trc publish 2.a --net m", "lacks the signature");
    assert!(!desk.0.path().join("m/certs/ISD7-B1-S2.trc").exists());
    desk.refuses("trc sign 2.pld --net b --out 2.b --digest 00", "the digest is");
    desk.refuses("trc sign 2.pld --net m --out 2.m", "needs no key");
    desk.refuses("trc combine 2.a 1.b --out 2.trc", "payloads differ");
    desk.vote(2);
    desk.refuses("trc verify 2.trc", "predecessor ISD7-B1-S1");
}

#[test]
fn a_new_base_needs_the_operators_word() {
    let desk = Desk::founded();
    desk.all(
        "cert 7-3 sensitive regular root --net c --out c.crt
         trc build c.crt --cores 7-3 --base 2 --out 2.pld
         trc sign 2.pld --net c --out 2.trc",
    );
    desk.refuses("trc publish 2.trc --net m", "conflicts");
    desk.all(
        "trc publish 2.trc --net m --reset
         trc publish 2.trc --net c
         approve m.csr --net a --out old.pem
         approve m.csr --net c --out new.pem
         accept new.pem --net m",
    );
    desk.refuses("accept old.pem --net m", "is not trusted");
    desk.refuses("trc publish 1.trc --net m --reset", "is older than");

    // Another base under the same number, as a lying neighbour might have sent.
    desk.all("trc build c.crt --cores 7-3 --out 1.pld\n trc sign 1.pld --net c --out other.trc");
    desk.refuses("trc publish other.trc --net b", "conflicts");
    desk.all("trc publish other.trc --net b --reset");
    desk.refuses("trc publish 1.trc --net b", "conflicts");
}

#[test]
fn a_ca_does_not_hand_a_members_name_to_other_keys() {
    let desk = Desk::founded();
    desk.refuses("approve m.csr --net b --out m.pem", "has no CA");
    desk.refuses("approve m.csr --net a --out m.pem --digest 00", "the digest is");
    desk.refuses("approve a.crt --net a --out m.pem", "holds no CERTIFICATE REQUEST");
    desk.all(
        "approve m.csr --net a --out m.pem
         keys --net x --next 0
         request 7-20 --net x --out x.csr
         request 8-20 --net x --out abroad.csr",
    );
    desk.refuses("approve x.csr --net a --out x.pem", "enrolled with other keys");
    desk.refuses("approve abroad.csr --net a --out x.pem", "not in domain 7");
    desk.refuses("accept m.pem --net x", "that is not in x");
    desk.all("retire 7-20 --net a\n retire --all --net a");
    desk.refuses("retire 7-20 --net a", "no next key");
    desk.refuses("ban 7-20 --net a", "no replica took it");
}

#[test]
fn a_mistyped_name_is_not_banned_revoked_or_withdrawn() {
    let desk = Desk::founded();
    desk.all("approve m.csr --net a --out m.pem");
    let files = || fs::read_dir(desk.0.path().join("a/certs")).unwrap().count();
    let before = files();
    desk.refuses("ban 7-21 --net a", "7-21 is not enrolled");
    desk.refuses("ban 7-20 --lift --net a", "7-20 is not banned");
    desk.refuses("revoke 7-20 00ff --net a", "no key of 7-20 has the digest 00ff");
    desk.refuses("withdraw 8 --net a", "domain 8 is not trusted");
    desk.refuses("admit 1.trc --net a", "only another domain");
    assert_eq!(files(), before);
    desk.refuses("ban 7-21 --force --net a", "no replica took it");
}

#[test]
fn a_revoked_key_is_not_enrolled_again() {
    let desk = Desk::founded();
    desk.all("approve m.csr --net a --out m.pem");
    let digests = desk.pki("digests --net m").succeeds();
    let first = digests.split_whitespace().next().unwrap();
    desk.refuses(&format!("revoke 7-20 {first} --net a"), "no replica took it");
    desk.all("unenrol 7-20 --net a\n approve m.csr --net a --out next.pem");
    let chain = tessa_trust::folder::read_chain(&desk.0.path().join("next.pem")).unwrap();
    assert!(digests.lines().nth(1).unwrap().starts_with(&chain.key().digest()), "{digests}");
}

#[test]
fn a_retired_key_is_not_enrolled_again() {
    let desk = Desk::founded();
    desk.all("approve m.csr --net a --out m.pem\n retire 7-20 --net a\n unenrol 7-20 --net a");
    desk.all("approve m.csr --net a --out next.pem");
    let digests = desk.pki("digests --net m").succeeds();
    let chain = tessa_trust::folder::read_chain(&desk.0.path().join("next.pem")).unwrap();
    assert!(digests.lines().nth(1).unwrap().starts_with(&chain.key().digest()), "{digests}");
}

#[test]
fn retiring_after_a_revocation_replaces_the_key_in_use() {
    let desk = Desk::founded();
    desk.all("approve m.csr --net a --out m.pem");
    let digests = desk.pki("digests --net m").succeeds();
    let first = digests.split_whitespace().next().unwrap();
    desk.refuses(&format!("revoke 7-20 {first} --net a"), "no replica took it");
    desk.all("retire 7-20 --net a\n approve m.csr --net a --out next.pem");
    let chain = tessa_trust::folder::read_chain(&desk.0.path().join("next.pem")).unwrap();
    assert!(digests.lines().nth(2).unwrap().starts_with(&chain.key().digest()), "{digests}");
}

#[test]
fn retiring_after_a_restore_replaces_the_key_in_use() {
    let desk = Desk::founded();
    desk.all("approve m.csr --net a --out m.pem");
    let digests = desk.pki("digests --net m").succeeds();
    // No later act is left anywhere, but the next key's chain is known.
    let files = ["a/crypto/ca/register.json", "a/certs/acts.txt"].map(|it| desk.0.path().join(it));
    let backup = files.map(|path| (fs::read(&path).unwrap(), path));
    desk.all("retire 7-20 --net a\n approve m.csr --net a --out next.pem");
    backup.iter().for_each(|(text, path)| fs::write(path, text).unwrap());
    desk.all("retire 7-20 --net a\n approve m.csr --net a --out last.pem");
    let chain = tessa_trust::folder::read_chain(&desk.0.path().join("last.pem")).unwrap();
    assert!(digests.lines().nth(2).unwrap().starts_with(&chain.key().digest()), "{digests}");
}

#[test]
fn ten_trcs_may_be_given_as_a_shell_sorts_them() {
    let desk = Desk::founded();
    for serial in 2..=11 {
        desk.all(&format!("trc build --after {}.trc --grace 1h --out {serial}.pld", serial - 1));
        desk.vote(serial);
    }
    let mut names: Vec<_> =
        (1..=11).map(|serial| format!("a/certs/ISD7-B1-S{serial}.trc")).collect();
    names.sort();
    let verified = desk.pki(&format!("trc verify {}", names.join(" "))).succeeds();
    assert_eq!(verified.matches("is a valid").count(), 11, "{verified}");
    desk.all(&format!("trc publish {} --net new", names.join(" ")));
    assert_eq!(fs::read_dir(desk.0.path().join("new/certs")).unwrap().count(), 11);
}

#[test]
fn a_file_that_is_cut_short_is_refused_although_its_first_blocks_are_whole() {
    let desk = Desk::founded();
    for name in ["b.crt", "m.csr"] {
        let whole = fs::read(desk.0.path().join(name)).unwrap();
        fs::write(desk.0.path().join(name), &whole[..whole.len() - 100]).unwrap();
    }
    desk.refuses("trc build a.crt b.crt --cores 7-1 --out 1.pld", "b.crt: is cut short");
    desk.refuses("approve m.csr --net a --out m.pem", "m.csr: is cut short");
}

#[test]
fn a_step_is_finished_although_nobody_reads_what_it_prints() {
    let desk = Desk::founded();
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    desk.pki("cert 7-1 regular root --net a --out new.crt").stdout(writer).succeeds();
    desk.all("trc build new.crt --after 1.trc --grace 1h --out 2.pld");
}

#[test]
fn scion_pki_verifies_our_trcs_and_chains() {
    let Some(programs) = folder_from("TESSA_SCION_BIN") else { return };
    let desk = Desk::founded();
    desk.all("approve m.csr --net a --out m.pem");
    desk.stock(&programs, "certificate verify --trc 1.trc m.pem");
    desk.all("cert 7-1 root regular --net a --out a.crt");
    assert!(
        desk.pki("trc build a.crt --after 1.trc --grace 0s --out 2.pld")
            .succeeds()
            .contains("must sign      cp-root")
    );
    desk.vote(2);
    desk.all("trc build --after 2.trc --grace 1h --quorum 1 --out 3.pld");
    desk.vote(3);
    desk.all("approve m.csr --net a --out m.pem");
    let ours = desk.pki("trc verify 1.trc 2.trc 3.trc").succeeds();
    assert!(ours.contains("S2 is a valid regular") && ours.contains("S3 is a valid sensitive"));
    desk.stock(&programs, "trc verify --anchor 1.trc 2.trc 3.trc");
    desk.stock(&programs, "certificate verify --trc 3.trc m.pem");
}

#[test]
fn we_accept_what_scion_pki_makes() {
    let Some(programs) = folder_from("TESSA_SCION_BIN") else { return };
    let desk = Desk::founded();
    let write = |name: &str, text: &str| fs::write(desk.0.path().join(name), text).unwrap();
    write(
        "net.topo",
        r#"ASes:
  "1-ff00:0:110": {core: true, voting: true, authoritative: true, issuing: true}
  "1-ff00:0:111": {cert_issuer: "1-ff00:0:110"}
"#,
    );
    desk.stock(&programs, "testcrypto -t net.topo -o gen");
    desk.stock(&programs, "testcrypto update -o gen --scenario extend");
    desk.all(
        "trc verify gen/trcs/ISD1-B1-S1.trc gen/trcs/ISD1-B1-S2.trc --chain gen/certs/ISD1-ASff00_0_111.pem
         trc publish gen/trcs/ISD1-B1-S1.trc gen/trcs/ISD1-B1-S2.trc --net gen/ASff00_0_111
         accept gen/certs/ISD1-ASff00_0_111.pem --net gen/ASff00_0_111",
    );

    // Its request on another curve, and its signature in our ceremony.
    write("subject.json", r#"{"common_name": "stock", "isd_as": "7-30"}"#);
    desk.stock(&programs, "certificate create --csr --curve P-384 subject.json s.csr s.key");
    desk.all("approve s.csr --net a --out s.pem");
    desk.stock(&programs, "certificate verify --trc 1.trc s.pem");
    let voter = "--profile regular-voting --curve P-521 --not-before -1m --not-after 400d";
    desk.stock(&programs, &format!("certificate create {voter} subject.json v.crt v.key"));
    desk.all(
        "trc build v.crt --after 1.trc --grace 1h --out 2.pld
         trc sign 2.pld --net a --out 2.a
         trc sign 2.pld --net b --out 2.b",
    );
    desk.stock(&programs, "trc sign 2.pld v.crt v.key --out 2.v");
    desk.all("trc combine 2.a 2.b 2.v --out 2.trc\n trc verify 1.trc 2.trc");
}

#[test]
fn approvals_side_by_side_all_reach_the_register() {
    let (desk, members) = (Desk::founded(), 30..46);
    for n in members.clone() {
        desk.all(&format!("keys --net {n}\n request 7-{n} --net {n} --out {n}.csr"));
    }
    let approve = |n| desk.pki(&format!("approve {n}.csr --net a --out {n}.pem")).background();
    for mut approval in Vec::from_iter(members.clone().map(approve)) {
        assert!(approval.finish().0.success());
    }
    let ca = tessa_trust::folder::Folder::new(&desk.0.path().join("a")).authority();
    assert_eq!(ca.unwrap().unwrap().register.len(), members.len());
}

#[test]
fn out_replaces_no_secret_and_no_link() {
    let desk = Desk::founded();
    let ca_key = || fs::read(desk.0.path().join("a/crypto/ca/cp-ca.key")).unwrap();
    let before = ca_key();
    desk.refuses("request 7-20 --net m --out m/crypto/as/cp-as.key", "secret key");
    desk.refuses("request 7-20 --net m --out m/keys/master0.key", "secret key");
    desk.refuses("cert 7-1 root --net a --out m", "it is a folder");
    assert_eq!(ca_key(), before);
    std::os::unix::fs::symlink("/proc/self/fd/1", desk.0.path().join("shown")).unwrap();
    assert!(desk.pki("request 7-20 --net m --out shown").succeeds().contains("-----BEGIN"));
}

#[test]
fn digests_that_cannot_be_written_are_an_error() {
    let desk = Desk::founded();
    for line in ["digests --net m", "trc digest 1.trc"] {
        let full = fs::File::options().write(true).open("/dev/full").unwrap();
        assert!(desk.pki(line).stdout(full).fails(2).contains("No space"), "{line}");
    }
}

#[test]
fn slips_that_would_leave_the_network_as_it_was_are_refused() {
    let desk = Desk::founded();
    desk.refuses("keys --replace internal --net mistyped", "to replace");
    desk.all(
        "approve m.csr --net a --out m.pem\n accept m.pem --net m\n host key --net h --out h.pub",
    );
    desk.all("host key --net own --out m/crypto/granted/127.0.0.1-01234567.pub");
    desk.refuses("host revoke h.pub --net m", "no record of a grant");
    desk.refuses("host revoke h.pub --force --net m", "no replica took it");
    desk.all("trc build a.crt b.crt --cores 7-1 --lasts 1h --out short.pld");
    desk.all("trc sign short.pld --net a --out short.trc");
    let later = humantime::format_rfc3339_seconds(SystemTime::now() + Duration::from_secs(7200));
    desk.refuses(
        &format!("trc build --after short.trc --grace 1h --starts {later} --out 2.pld"),
        "no TRC",
    );
}

#[test]
fn a_replacement_of_keys_that_has_failed_can_be_repeated_without_losing_the_forwarding_key() {
    let desk = Desk::founded();
    let key = |name: &str| desk.0.path().join("m/keys").join(name);
    let in_use = fs::read(key("master0.key")).unwrap();
    fs::remove_file(key("internal.key"))
        .and_then(|()| fs::create_dir(key("internal.key")))
        .unwrap();
    desk.refuses("keys --replace forwarding,internal --net m", "internal.key");
    fs::remove_dir(key("internal.key")).and_then(|()| fs::write(key("internal.key"), "")).unwrap();
    desk.all("keys --replace forwarding,internal --net m");
    assert_eq!(fs::read(key("master1.key")).unwrap(), in_use);
    assert_ne!(fs::read(key("master0.key")).unwrap(), in_use);
}

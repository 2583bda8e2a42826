//! What `export` removes from a machine's folder, and what it must not.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;

use tessa_config::{NetDir, Secret};
use tessa_trust::folder::{Folder, FolderError, Roles};
use tessa_trust::{Authority, Draft, Identity, Kind, PrivateKey, Trc, TrustStore};

use crate::{CORES, NOW, founded};

const ROUTER: Roles = Roles { router: true, replica: false, next_key: false, ca: false };
const CA: Roles = Roles { router: false, replica: true, next_key: false, ca: true };

/// A CA's own folder, and a machine's that is empty.
struct Folders {
    own: PathBuf,
    out: PathBuf,
    trust: TrustStore,
    _dir: tempfile::TempDir,
}

impl Folders {
    fn new() -> Folders {
        let ((domain, trust), dir) = (founded(), tempfile::tempdir().unwrap());
        let [own, out] = ["own", "out"].map(|name| dir.path().join(name));
        domain.write(CORES[0], &own).unwrap();
        for path in [NetDir::new(&own).master0_path(), NetDir::new(&own).internal_key_path()] {
            Secret::generate().write_scratch(&path).unwrap();
        }
        fs::create_dir(&out).unwrap();
        Folders { own, out, trust, _dir: dir }
    }

    fn export(&self, roles: Roles) -> Result<Vec<String>, FolderError> {
        Folder::scratch(&self.own).export(roles, &Folder::scratch(&self.out), &self.trust, NOW)
    }

    fn left_in(&self, place: &str) -> usize {
        let entries = fs::read_dir(self.out.join(place)).unwrap();
        entries.filter(|entry| entry.as_ref().unwrap().path().is_file()).count()
    }
}

#[test]
fn a_file_that_both_folders_share_is_no_second_copy() {
    let cases = [
        ("crypto", false, "crypto/as/cp-as.key"),
        ("crypto/ca", true, "crypto/ca/cp-ca.key"),
        ("crypto/as/next-001.key", true, "crypto/as/next-001.key"),
        ("crypto/ca/register.json", true, "crypto/ca/register.json"),
    ];
    for (linked, is_moved, precious) in cases {
        let folders = Folders::new();
        let (own, out) = (folders.own.join(linked), folders.out.join(linked));
        fs::create_dir_all(out.parent().unwrap()).unwrap();
        if is_moved {
            fs::rename(&own, &out).and_then(|()| symlink(&out, &own)).unwrap();
        } else {
            symlink(&own, &out).unwrap();
        }
        assert!(folders.export(ROUTER).is_err(), "{linked}");
        assert!(folders.own.join(precious).exists(), "{linked}");
    }
}

#[test]
fn a_key_that_is_nowhere_else_stays_whatever_its_place_and_name() {
    for name in ["keys/backup.key", "crypto/as/cp-as.key.bak", "crypto/voting/x.key.7.tmp"] {
        let folders = Folders::new();
        let path = Folder::scratch(&folders.out).write(name, "the only copy").unwrap();
        let refusal = folders.export(ROUTER).unwrap_err().to_string();
        assert!(refusal.contains(name) && path.exists(), "{refusal}");
    }
}

#[test]
fn a_routers_folder_keeps_no_draft_chain_or_setting_of_an_earlier_export() {
    let folders = Folders::new();
    fs::write(folders.own.join("tessa.json"), "{}").unwrap();
    folders.export(CA).unwrap();
    let key = fs::read(folders.out.join("crypto/as/cp-as.key")).unwrap();
    fs::write(folders.out.join("crypto/as/cp-as.key.77"), &key).unwrap();
    fs::write(folders.out.join("crypto/as/cp-as.key.x1Yz.tmp"), &key[..100]).unwrap();
    fs::write(folders.out.join("keys/master0.key.77.tmp"), "a former one").unwrap();
    fs::remove_file(folders.own.join("tessa.json")).unwrap();
    assert_eq!(folders.export(ROUTER).unwrap(), ["keys/internal.key", "keys/master0.key"]);
    assert_eq!(["crypto/as", "keys", "."].map(|place| folders.left_in(place)), [0, 2, 0]);
}

#[test]
fn a_host_in_a_routers_folder_keeps_its_chain() {
    let (folders, (domain, _)) = (Folders::new(), founded());
    let out = Folder::scratch(&folders.out);
    out.keep_host_key().unwrap();
    let chain = out.save_chain(domain.signer(CORES[0]).chain()).unwrap();
    assert!(folders.export(ROUTER).unwrap().contains(&"crypto/host/host.key".to_owned()));
    assert!(chain.exists());
}

#[test]
fn a_cas_key_gives_way_to_its_successor_but_not_to_one_from_a_backup() {
    let folders = Folders::new();
    let (own, out) = (Folder::scratch(&folders.own), Folder::scratch(&folders.out));
    folders.export(CA).unwrap();
    let files =
        || fs::read_dir(folders.own.join("crypto/ca")).unwrap().flatten().map(|it| it.path());
    let (backup, backed_up) = (own.authority().unwrap().unwrap(), Vec::from_iter(files()));
    let key = PrivateKey::generate();
    own.save_authority(&Authority { key: key.clone(), ..backup.clone() }).unwrap();
    folders.export(CA).unwrap();

    files().filter(|it| !backed_up.contains(it)).for_each(|it| fs::remove_file(it).unwrap());
    own.save_authority(&backup).unwrap();
    // As release 0.3 leaves them.
    for folder in [&folders.own, &folders.out] {
        fs::remove_file(folder.join("certs/acts.txt")).unwrap();
    }
    let refusal = folders.export(CA).unwrap_err().to_string();
    assert!(refusal.contains("cp-ca.key"), "{refusal}");
    assert_eq!(out.authority().unwrap().unwrap().key.public(), key.public());

    fs::copy(out.ca_key_path(), own.ca_key_path()).unwrap();
    folders.export(CA).unwrap();
}

/// OP-49.
#[test]
fn a_folder_from_before_a_trust_reset_is_not_exported_over_one_from_after() {
    let mut folders = Folders::new();
    folders.export(CA).unwrap();
    let kinds = [Kind::Sensitive, Kind::Regular, Kind::Root];
    let signers = kinds.map(|kind| Identity::standard(kind, CORES[0], NOW).unwrap());
    let certificates = signers.iter().map(|it| it.cert.clone()).collect();
    let draft = Draft { certificates, cores: CORES.into(), ..Draft::default() };
    let unsigned = Trc::unsigned(&draft.base(2, NOW).unwrap().encode().unwrap()).unwrap();
    let base = unsigned.signed_as_needed(None, &signers, NOW).unwrap();
    let path = Folder::scratch(&folders.out).save_trc(&base).unwrap();

    let refusal = folders.export(Roles { ca: false, ..CA }).unwrap_err().to_string();
    assert!(refusal.contains("B2-S2.trc") && path.exists(), "{refusal}");
    folders.trust.pin(base, NOW).unwrap();
    folders.export(Roles { ca: false, ..CA }).unwrap();
    assert!(path.exists());
}

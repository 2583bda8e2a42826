//! A member's folder.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use tessa_trust::Credentials;
use tessa_trust::folder::Folder;

use crate::{CORES, LEAF, NOW, founded};

fn files(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    entries.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

#[test]
fn a_folder_reads_back_also_when_saved_on_windows() {
    let ((domain, _), dir) = (founded(), tempfile::tempdir().unwrap());
    domain.write(CORES[0], dir.path()).unwrap();
    for path in files(dir.path()) {
        let private = fs::metadata(&path).unwrap().permissions().mode() & 0o077 == 0;
        let text = fs::read_to_string(&path).unwrap();
        assert!(private || !text.contains("PRIVATE"), "{}", path.display());
        let comment = if text.starts_with('{') { "" } else { "# a comment\n" };
        fs::write(&path, format!("\u{feff}{comment}{text}").replace('\n', "\r\n")).unwrap();
    }
    let own = Credentials::load(dir.path()).unwrap();
    let mut store = own.trust_store(NOW).unwrap();
    store.add_saved(&own.issued, &[], NOW).unwrap();
    assert_eq!(own.signer(&store, NOW), domain.signer(CORES[0]));
    assert!(store.vouches_for(domain.signer(LEAF).chain(), NOW));
    let mut ca = Folder::new(dir.path()).authority().unwrap().unwrap();
    assert_eq!(ca.register, domain.authority(CORES[0]).unwrap().register);
    assert_eq!(store.verify_chain(&ca.issue(LEAF, domain.trc(), NOW).unwrap(), NOW), Ok(()));
}

#[test]
fn what_is_missing_or_damaged_is_named() {
    let ((domain, _), dir) = (founded(), tempfile::tempdir().unwrap());
    let problem = || Credentials::load(dir.path()).unwrap_err().to_string();
    assert!(problem().contains("crypto/as: holds no certificate chain"), "{}", problem());
    domain.write(LEAF, dir.path()).unwrap();
    let trc = dir.path().join("certs/ISD1-B1-S1.trc");
    fs::write(&trc, "").unwrap();
    assert!(problem().contains("ISD1-B1-S1.trc: holds no TRC"), "{}", problem());
    fs::remove_file(&trc).unwrap();
    assert!(problem().contains("certs: holds no TRC"), "{}", problem());
}

#[test]
fn another_members_keys_are_refused() {
    let ((domain, _), dir) = (founded(), tempfile::tempdir().unwrap());
    domain.write(LEAF, dir.path()).unwrap();
    let topology = r#"{"isd_as": "1-1", "mtu": 1472, "dispatched_ports": "1024-65535",
        "control_service": {"control-1": {"addr": "127.0.0.1:30252"}}, "border_routers": {}}"#;
    fs::write(dir.path().join("topology.json"), topology).unwrap();
    let member = tessa_config::Member::load(dir.path()).unwrap();
    let problem = Credentials::of(&member).unwrap_err().to_string();
    assert!(problem.contains("but topology.json is for 1-1"), "{problem}");
}

#[test]
fn a_stamp_names_the_added_trcs_only_if_nothing_else_has_changed() {
    let ((mut domain, _), dir) = (crate::founded(), tempfile::tempdir().unwrap());
    domain.write(crate::CORES[0], dir.path()).unwrap();
    let folder = tessa_trust::folder::Folder::scratch(dir.path());
    let (first, before) = (domain.trc().clone(), folder.stamp());
    domain.roll_over(std::time::Duration::ZERO, false, crate::NOW).unwrap();
    let path = folder.save_trc(domain.trc()).unwrap();
    let after = folder.stamp();
    assert_eq!(after.added_trcs(&before, &[]), Some(vec![domain.trc().clone()]));

    let other = path.with_extension("ban");
    std::fs::copy(&path, &other).unwrap();
    assert_eq!(folder.stamp().added_trcs(&before, &[]), None);
    std::fs::remove_file(other).unwrap();
    std::fs::remove_file(folder.save_trc(&first).unwrap()).unwrap();
    assert_eq!(folder.stamp().added_trcs(&after, &[]), None);
}

/// Each of a member's replicas saves a new TRC, and a host may look at any moment.
#[test]
fn a_trc_that_is_being_saved_again_is_no_change() {
    let ((mut domain, _), dir) = (crate::founded(), tempfile::tempdir().unwrap());
    domain.write(crate::CORES[0], dir.path()).unwrap();
    let (folder, first) = (tessa_trust::folder::Folder::scratch(dir.path()), domain.trc().clone());
    domain.roll_over(std::time::Duration::ZERO, false, crate::NOW).unwrap();
    let path = folder.save_trc(domain.trc()).unwrap();
    let (before, read) = (folder.stamp(), folder.trcs().unwrap());
    std::fs::write(path.with_added_extension("draft.tmp"), "").unwrap();
    folder.save_trc(domain.trc()).unwrap();
    assert_eq!(folder.stamp().added_trcs(&before, &read), Some(Vec::new()));

    std::fs::rename(folder.save_trc(&first).unwrap(), &path).unwrap();
    folder.save_trc(&first).unwrap();
    assert_eq!(folder.stamp().added_trcs(&before, &read), None);
}

#[test]
fn a_new_trc_is_kept_without_reading_those_of_other_domains() {
    let ((mut domain, _), dir) = (crate::founded(), tempfile::tempdir().unwrap());
    domain.write(crate::CORES[0], dir.path()).unwrap();
    let (folder, first) = (tessa_trust::folder::Folder::scratch(dir.path()), domain.trc().clone());
    domain.roll_over(std::time::Duration::ZERO, false, crate::NOW).unwrap();
    let (line, other) = ([first, domain.trc().clone()], dir.path().join("certs/ISD99-B1-S1.trc"));
    std::fs::write(&other, "unreadable").unwrap();
    folder.keep_trcs(&line, false).unwrap();
    std::fs::remove_file(other).unwrap();
    assert_eq!(folder.trcs().unwrap(), line);
}

//! The files that a folder needs for what runs from it.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use tessa_config::Member;
use tessa_trust::Credentials;
use tessa_trust::folder::Folder;

use crate::{Cause, Evidence, Finding};

/// What can run from a folder, going by the keys that it was given.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Host,
    Router,
    /// A replica, and so any of the others.
    Replica,
}

/// Also returns the folder's credentials, if it has any that can be read.
pub(crate) fn check(member: &Member, evidence: &Evidence) -> (Vec<Finding>, Option<Credentials>) {
    let (dir, root) = (&member.dir, member.dir.root());
    let has = |folder, extension| files(root, folder, extension).next().is_some();
    let has_chain_or_ca = has("crypto/as", "pem") || has("crypto/ca", "key");
    let role = match (has("crypto/as", "key"), has("crypto/host", "key")) {
        (false, true) => Role::Host,
        (false, false) if !has_chain_or_ca => Role::Router,
        _ => Role::Replica,
    };
    let mut findings = Vec::new();
    if role != Role::Host {
        let unreadable = [dir.master0().err(), dir.master1().err(), dir.internal_key().err()];
        let fix = "copy it from the member's folder; a new one is 16 random bytes in base64";
        let unreadable = unreadable.into_iter().flatten();
        findings.extend(unreadable.map(|error| Cause::BadFolder.finding(error.to_string(), fix)));
    }
    findings.extend(exposed_keys(root).map(|path| {
        Cause::BadFolder.finding(format!("everybody can read {}", path.display()), "chmod 600 it")
    }));
    if role == Role::Router {
        findings.extend(evidence.replicas().next().is_none().then(|| {
            Cause::Note.finding(
                format!("{} has no certificate, so only routers can run from it", root.display()),
                "if a replica should, see docs/operate/joining.md",
            )
        }));
        return (findings, None);
    }
    if let Err(error) = Folder::new(root).check_governing_keys() {
        findings.push(Cause::BadFolder.finding(error.to_string(), "restore it from a backup"));
    }
    let credentials = Credentials::of(member).inspect_err(|error| {
        findings.push(Cause::BadFolder.finding(error.to_string(), "see docs/operate/joining.md"));
    });
    (findings, credentials.ok())
}

fn files(
    root: &Path,
    folder: &str,
    extension: &'static str,
) -> impl Iterator<Item = PathBuf> + use<> {
    let files = fs::read_dir(root.join(folder)).into_iter().flatten().flatten();
    files
        .map(|entry| entry.path())
        .filter(move |path| path.extension().is_some_and(|it| it == extension))
}

fn exposed_keys(root: &Path) -> impl Iterator<Item = PathBuf> {
    let folders = ["keys", "crypto/as", "crypto/ca", "crypto/host", "crypto/voting"];
    (folders.into_iter().flat_map(|folder| files(root, folder, "key")))
        .filter(|path| fs::metadata(path).is_ok_and(|file| file.permissions().mode() & 0o004 != 0))
}

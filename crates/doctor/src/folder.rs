//! Keys and certificates.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use tessa_clock::Wall;
use tessa_config::Member;
use tessa_trust::Credentials;

use crate::{Cause, Evidence, Finding};

const ENROL: &str =
    "bring a link up so that a CA can renew it, or enrol again with `tessa pki request`";

pub(crate) fn check(member: &Member, evidence: &Evidence, now: Wall) -> Vec<Finding> {
    let dir = &member.dir;
    let unreadable = [dir.master0().err(), dir.master1().err(), dir.internal_key().err()];
    let mut findings: Vec<_> = (unreadable.into_iter().flatten())
        .map(|error| {
            Cause::BadFolder
                .finding(error.to_string(), "put 16 or more random bytes there, in base64")
        })
        .collect();
    findings.extend(exposed_keys(dir.root()).iter().map(|path| {
        Cause::BadFolder.finding(format!("everybody can read {}", path.display()), "chmod 600 it")
    }));

    // Renewed certificates are kept by the replicas, so they know better than the folder.
    let mut verdicts = evidence.0.values().filter_map(|status| status.certificate_trusted);
    let asked = verdicts.clone().next().is_some();
    match Credentials::load(dir.root()) {
        Err(error) => {
            findings.push(Cause::BadFolder.finding(error.to_string(), "see docs/joining.md"))
        }
        Ok(_) if verdicts.any(|trusted| trusted) => {}
        Ok(credentials) => findings.extend(certificate(&credentials, asked, now)),
    }
    let alarms = evidence.0.values().flat_map(|status| &status.alarms);
    let expiring = alarms.filter(|alarm| alarm.starts_with("the certificate of"));
    findings.extend(expiring.map(|alarm| {
        Cause::ExpiringCertificate
            .finding(alarm, "see that one of the domain's CAs runs and can be reached")
    }));
    findings
}

/// What is wrong with the chain in the folder. `refused`: the replicas do not trust theirs.
fn certificate(credentials: &Credentials, refused: bool, now: Wall) -> Option<Finding> {
    let chain = credentials.installed_signer().chain();
    let until = chain.validity().until;
    let verdict =
        credentials.trust_store(now).and_then(|store| store.verify_chain(chain, now).map(drop));
    let detail = match verdict {
        _ if until < now => format!("the certificate of {} expired at {until}", chain.isd_as()),
        Err(error) => format!("the certificate of {} is not trusted: {error}", chain.isd_as()),
        Ok(()) if refused => {
            format!("the replicas of {} no longer trust its certificate", chain.isd_as())
        }
        Ok(()) => return None,
    };
    Some(Cause::BadCertificate.finding(detail, ENROL))
}

fn exposed_keys(root: &Path) -> Vec<PathBuf> {
    let folders = ["keys", "crypto/as", "crypto/ca", "crypto/voting"].map(|name| root.join(name));
    let files = folders.iter().flat_map(fs::read_dir).flatten().flatten().map(|entry| entry.path());
    files
        .filter(|path| path.extension().is_some_and(|extension| extension == "key"))
        .filter(|path| fs::metadata(path).is_ok_and(|file| file.permissions().mode() & 0o004 != 0))
        .collect()
}

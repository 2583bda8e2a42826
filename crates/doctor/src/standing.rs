//! Whether others trust this member, and this host.

use std::time::Duration;

use tessa_clock::Wall;
use tessa_config::Member;
use tessa_path::EXP_TIME_UNIT;
use tessa_trust::{Credentials, Grant, TrustError};

use crate::{Cause, Evidence, Finding};

const ENROL: &str =
    "bring a link up so that a CA can renew it, or enrol again with `tessa pki request`";
const REPLACE_KEY: &str = "move to a new key, as docs/operate/runbooks.md says for a stolen one";
/// As long before the end of a grant as its host logs a warning.
const GRANT_NOTICE: Duration = Duration::from_secs(48 * 3600);

pub(crate) fn check(
    member: &Member,
    credentials: Option<&Credentials>,
    evidence: &Evidence,
    now: Wall,
) -> Vec<Finding> {
    let grant = credentials.and_then(|it| it.installed_signer().grant());
    let host = grant.and_then(|grant| host(member, grant, evidence, now));
    let member = certificate(member, credentials, evidence, now);
    host.into_iter().chain(member).collect()
}

fn host(member: &Member, grant: &Grant, evidence: &Evidence, now: Wall) -> Option<Finding> {
    let renew = "have the member run `tessa pki host grant` for this host";
    let mut addresses = evidence.replicas().flat_map(|status| &status.revoked_addresses);
    if addresses.any(|&(ip, at)| ip == grant.ip && grant.succeeds < Wall(at)) {
        let fix = format!(
            "make a new key in a new folder with `tessa pki host key`, and {renew}, with --successor"
        );
        return Some(
            Cause::BadGrant
                .finding("this host's key is revoked, with all that its address has had", fix),
        );
    }
    if evidence.replicas().any(|status| status.revoked_keys.contains(&grant.key.digest())) {
        let fix = format!("make a new key in a new folder with `tessa pki host key`, and {renew}");
        return Some(Cause::BadGrant.finding("this host's key is revoked", fix));
    }
    if evidence.replicas().any(|status| Some(grant.signed_at().0) <= status.grants_end_up_to) {
        let what = "this host's grant is older than the revocations that the network keeps";
        return Some(Cause::BadGrant.finding(what, format!("{renew}, with --successor")));
    }
    match grant.covers(member.settings.host_ip.unwrap_or(grant.ip), now) {
        Err(error) => Some(Cause::BadGrant.finding(error.to_string(), renew)),
        Ok(()) => (grant.until < now + GRANT_NOTICE).then(|| {
            Cause::Note.finding(format!("this host's grant ends at {}", grant.until), renew)
        }),
    }
}

fn certificate(
    member: &Member,
    credentials: Option<&Credentials>,
    evidence: &Evidence,
    now: Wall,
) -> Vec<Finding> {
    let me = member.topology.isd_as;
    let verify = |it: &Credentials| {
        it.trust_store(now)?.verify_chain(it.installed_signer().chain(), now).map(drop)
    };
    let in_folder = credentials.and_then(|credentials| verify(credentials).err());
    // Renewed certificates and lifted bans reach the replicas, so they know better than the folder.
    let is_asked = evidence.replicas().next().is_some();
    if evidence.is_banned(me) || !is_asked && matches!(in_folder, Some(TrustError::Banned(_))) {
        return vec![Cause::Banned.finding(
            format!("{me} is banned by its domain, so no member talks to it"),
            "nothing here helps; one of the domain's CAs can run `tessa pki ban --lift`",
        )];
    }
    if !is_asked {
        let may_be_renewed = !evidence.listening.is_empty();
        return Vec::from_iter(in_folder.map(|error| match may_be_renewed {
            true => Cause::Note.finding(
                format!("the replicas may have a newer certificate than this folder: {error}"),
                "run `tessa doctor` on a replica's machine",
            ),
            false => untrusted(error.to_string()),
        }));
    }
    let mut findings = Vec::new();
    for status in evidence.replicas() {
        for alarm in &status.alarms {
            if let Some((node, why)) = alarm.split_once(" has no trusted certificate: ") {
                let why = why.split(". ").next().unwrap_or(why);
                findings.push(untrusted(format!("{node} has no trusted certificate: {why}")));
            } else if alarm.starts_with("the certificate of") {
                let fix = "see that one of the domain's CAs runs and can be reached";
                findings.push(Cause::ExpiringCertificate.finding(alarm, fix));
            }
        }
    }
    findings.extend(findings.is_empty().then(|| too_short(member, evidence)).flatten());
    findings
}

fn untrusted(detail: String) -> Finding {
    let fix = if detail.contains("revoked") { REPLACE_KEY } else { ENROL };
    Cause::BadCertificate.finding(detail, fix)
}

/// A member can sign only hops that end before its certificate does. A segment that is meant to
/// live less than the shortest hop is backdated, and then needs only its own lifetime.
fn too_short(member: &Member, evidence: &Evidence) -> Option<Finding> {
    let left_s = evidence.replicas().map(|status| status.certificate_left_s).reduce(f64::max)?;
    let needed = match evidence.has_no_segments() {
        true => EXP_TIME_UNIT,
        false => EXP_TIME_UNIT.min(member.settings.segment_lifetime()),
    };
    (left_s < needed.as_secs_f64()).then(|| {
        Cause::ShortCertificate.finding(
            format!(
                "the certificate of {} ends in {left_s:.0} s, and a hop lives {} s at least, so it \
                 cannot sign new segments",
                member.topology.isd_as,
                EXP_TIME_UNIT.as_secs_f64()
            ),
            "have each CA run `tessa pki approve` for it again, with a longer --lifetime (default: 3d)",
        )
    })
}

//! Warns while there is still time to renew a certificate or a TRC.

use std::collections::BTreeSet;
use std::time::Duration;

use tessa_clock::MAX_SKEW;
use tessa_ops::Snapshot;
use tessa_trust::{BACKDATE, CHANGEOVER, Credentials, Decision, PublicKey, Subject, Trc, Validity};

use crate::context::Cx;

/// The longest notice that an expiring TRC or CA certificate gets.
pub const NOTICE: Duration = Duration::from_secs(30 * 86_400);

pub fn report(cx: &Cx, own: &Credentials, snapshot: &mut Snapshot) {
    let (now, me, chain) = (cx.now.wall, cx.me, cx.signer.chain());
    let until = cx.trust.trusted_until(chain).max(now).min(chain.validity().until);
    // No CA issues under a TRC before its start.
    let mut starts = cx.trust.trcs(me.isd()).iter().map(|trc| trc.payload().validity.from);
    let awaits_trc = starts.any(|from| now < from && from <= until);
    let until = if awaits_trc { chain.validity().until } else { until };
    snapshot.status("certificate_until", until.to_string());
    snapshot.gauge("tessa_certificate_seconds_left", &[], (until - now).as_secs_f64());
    let replica = cx.member.topology.replicas.get(usize::from(cx.index));
    let node = format!("{me}/{}", replica.map_or("", |replica| &replica.name));
    let untrusted = cx.trust.verify_chain(chain, now).err();
    snapshot.status("certificate_trusted", untrusted.is_none());
    if cx.trust.is_banned(me) {
        snapshot.alarm(format!("{me} is banned, until a CA of its domain lifts the ban"));
    } else if let Some(error) = untrusted {
        snapshot.alarm(format!(
            "{node} has no trusted certificate: {error}. If none arrives once its links are up, \
             it must enrol again with `tessa pki request`"
        ));
    } else if until - now < notice(chain.validity()) {
        snapshot.alarm(format!(
            "the certificate of {node} expires at {until}, and no CA has renewed it"
        ));
    }
    let newest = cx.trust.chains(me).iter().filter(|chain| cx.trust.standing(chain, now).is_ok());
    if let Some(newest) = newest.max_by_key(|chain| chain.validity().from)
        && own.keys().iter().all(|key| key.public() != newest.key())
        && (newest.validity().from > chain.validity().from || cx.trust.rests_on_revoked(chain))
    {
        snapshot.alarm(format!(
            "a CA has certified key {} of {me}, which {node} lacks; see `tessa pki export`",
            newest.key().digest()
        ));
    }

    let latest = cx.trust.domains().filter_map(|isd| cx.trust.latest(isd, now));
    snapshot.status("trcs", latest.map(|trc| trc.id().to_string()).collect::<Vec<_>>());
    if let Some(trc) = cx.trust.trcs(me.isd()).last() {
        let valid = trc.payload().validity;
        snapshot.gauge("tessa_trc_serial", &[], trc.id().serial as f64);
        snapshot.gauge("tessa_trc_seconds_left", &[], (valid.until - now).as_secs_f64());
        if valid.until - now < ((valid.until - valid.from) / 4).min(NOTICE) {
            snapshot.alarm(format!("TRC {} expires at {}, with no update", trc.id(), valid.until));
        }
    }
    let members = cx.trust.domains().flat_map(|isd| cx.trust.members(isd));
    let banned = members.filter(|&member| cx.trust.is_banned(member));
    snapshot.status("banned", banned.map(|member| member.to_string()).collect::<Vec<_>>());
    report_decisions(cx, snapshot);
    report_unheeded(cx, own, &node, snapshot);
    snapshot.gauge("tessa_trust_pieces", &[], cx.trust.since(0).count() as f64);
    snapshot.counter("tessa_trust_lasting_checks_total", &[], tessa_trust::lasting::checked());
    snapshot.counter("tessa_trust_signatures_checked_total", &[], cx.trust.signatures_checked());
}

fn report_decisions(cx: &Cx, snapshot: &mut Snapshot) {
    let members = cx.trust.domains().flat_map(|isd| cx.trust.members(isd));
    let hosts = members
        .flat_map(|it| cx.trust.revoked_hosts(it))
        .chain(cx.trust.lasting_revocations(cx.me));
    let decisions = cx.trust.domains().flat_map(|isd| cx.trust.decisions(isd)).chain(hosts);
    let revoked = Vec::from_iter(decisions.filter_map(|it| match &it.subject {
        Subject::Key(_, key) | Subject::Host(_, key) => Some(key.clone()),
        _ => None,
    }));
    snapshot.status_later("revoked_keys", move || {
        BTreeSet::from_iter(revoked.iter().map(PublicKey::digest)).into_iter().collect()
    });
    let own = cx.trust.lasting_revocations(cx.me);
    let addresses = own.filter_map(|it| Some(serde_json::json!([it.address?, it.decided_at.0])));
    snapshot.status("revoked_addresses", Vec::from_iter(addresses));
    if let Some(floor) = cx.trust.grants_end_up_to(cx.me) {
        snapshot.status("grants_end_up_to", floor.0);
    }
    let (isd, now) = (cx.me.isd(), cx.now.wall);
    let Some(trc) = cx.trust.latest(isd, now).map(Trc::payload) else { return };
    if trc.validity.from + CHANGEOVER < now
        && let Some(lapsed) = cx.trust.unprovable(isd, now)
    {
        snapshot.alarm(format!(
            "{} rests on a root that TRC {} has replaced, so processes that start will not heed \
             it; run `tessa pki trc publish` with that TRC in a folder that has a root's key",
            lapsed.subject, trc.id
        ));
    }
    for link in cx.member.topology.interfaces() {
        let other = link.isd_as.isd();
        if cx.trust.trcs(other).is_empty()
            && cx.trust.decision(isd, &Subject::Domain(other, [0; 32])).is_none()
        {
            snapshot.alarm(format!(
                "interface {} leads to domain {other}, which is not admitted; see `tessa pki admit`",
                link.id
            ));
        }
    }
}

/// Names the decisions in the folder that are not in force, unless a later one is.
fn report_unheeded(cx: &Cx, own: &Credentials, node: &str, snapshot: &mut Snapshot) {
    for saved in &own.decisions {
        let why = match cx.trust.decision(saved.signed_by().isd(), &saved.subject) {
            Some(held) if held.is_by_root() && !saved.overrides(held) => {
                let is_ahead = cx.now.wall + MAX_SKEW < held.decided_at;
                if !(is_ahead && saved.restricts() && !held.restricts()) {
                    continue;
                }
                "one that is dated in the future overrides it; decide again with the replicas in reach"
            }
            Some(held) if !held.is_by_root() => match binds_others(cx, held) {
                true => continue,
                false => {
                    "others cannot verify it, and no key here can sign it again; see `tessa pki export`"
                }
            },
            _ => "it does not verify with any known root; see `tessa pki pull`",
        };
        snapshot.alarm(format!("{node} does not heed {} in its certs/: {why}", saved.subject));
    }
}

/// A host's revocation in the folder counts here whatever has signed it. Others go by those that verify.
fn binds_others(cx: &Cx, revocation: &Decision) -> bool {
    let Subject::Host(member, host) = &revocation.subject else { return true };
    *member != cx.me
        || cx.trust.revocation_of(*member, host).is_some()
        || Some(revocation.decided_at) <= cx.trust.grants_end_up_to(*member)
}

/// A quarter of the life that was ahead of a certificate when it was issued. Every CA in line has had its
/// turn by then.
fn notice(valid: Validity) -> Duration {
    let whole = valid.until - valid.from;
    whole.checked_sub(BACKDATE).unwrap_or(whole) / 4
}

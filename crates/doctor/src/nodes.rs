//! Missing processes, their clocks, and their alarms.

use tessa_clock::MAX_SKEW;
use tessa_config::Member;

use crate::{Cause, Evidence, Finding};

pub(crate) fn check(member: &Member, evidence: &Evidence) -> Vec<Finding> {
    let mut findings = Vec::new();
    for replica in &member.topology.replicas {
        let views = evidence.0.values().flat_map(|status| &status.siblings);
        let seen =
            views.filter(|view| view.name == replica.name).filter_map(|view| view.connected).max();
        let place = format!("{} at {}", replica.name, replica.addr);
        findings.extend(presence(
            member,
            evidence,
            &replica.name,
            &place,
            seen,
            Cause::MissingReplica,
        ));
    }
    for router in &member.topology.routers {
        let views = evidence.0.values().filter_map(|status| status.silent_routers.as_ref());
        // Not every replica asks the routers.
        let seen = views.map(|silent| !silent.contains(&router.name)).min();
        let place = format!("{} at {}", router.name, router.internal_addr);
        findings.extend(presence(
            member,
            evidence,
            &router.name,
            &place,
            seen,
            Cause::MissingRouter,
        ));
    }
    for (name, status) in &evidence.0 {
        let detail = if status.lead_s.abs() > MAX_SKEW.as_secs_f64() {
            format!("the clock of {name} is {} this machine's", offset(status.lead_s))
        } else if status.clock_ok == Some(false) {
            format!("the clock of {name} is over {} s from its peers'", MAX_SKEW.as_secs())
        } else {
            continue;
        };
        findings.push(
            Cause::ClockSkew
                .finding(detail, "synchronise the clock; a replica serves nothing while it is off"),
        );
    }
    findings
}

/// As in `5.0 s ahead of`.
pub(crate) fn offset(lead_s: f64) -> String {
    format!("{:.1} s {}", lead_s.abs(), if lead_s > 0.0 { "ahead of" } else { "behind" })
}

/// `seen` is whether any replica hears from the node, if one could be asked.
fn presence(
    member: &Member,
    evidence: &Evidence,
    name: &str,
    place: &str,
    seen: Option<bool>,
    missing: Cause,
) -> Option<Finding> {
    let answered = evidence.0.contains_key(name);
    Some(match (answered, seen, member.metrics_addr(name)) {
        (true, Some(false), _) => missing.finding(
            format!("{place} runs, but the replicas do not hear from it"),
            "check the network between them, and that all have the same keys/internal.key",
        ),
        (true, ..) => return None,
        (false, Some(false), _) | (false, None, Some(_)) => {
            missing.finding(format!("{place} does not answer"), "start it, or see why it is frozen")
        }
        (false, _, None) => Cause::Note.finding(
            format!("{name} was not examined: it has no metrics address"),
            format!("set nodes.{name}.metrics in tessa.json"),
        ),
        (false, Some(true), Some(addr)) => Cause::Note.finding(
            format!("{name} was not examined: the replicas hear from it, but {addr} does not answer here"),
            "run `tessa doctor` on its machine too",
        ),
    })
}

/// The alarms about things that no finding covers yet.
pub(crate) fn other_alarms(evidence: &Evidence, findings: &[Finding]) -> Vec<Finding> {
    let found = |causes: &[Cause]| findings.iter().any(|finding| causes.contains(&finding.cause));
    let links = [
        Cause::DeadLink,
        Cause::WrongPort,
        Cause::WrongNeighbour,
        Cause::LinkTypeMismatch,
        Cause::MissingRouter,
    ];
    let explained = [
        ("certificate", found(&[Cause::BadCertificate, Cause::ExpiringCertificate])),
        ("clock", found(&[Cause::ClockSkew])),
        ("does not answer", found(&[Cause::MissingReplica, Cause::MissingRouter])),
        (" is down", found(&links)),
    ];
    let alarms = evidence
        .0
        .iter()
        .flat_map(|(name, status)| status.alarms.iter().map(move |alarm| (name, alarm)));
    alarms
        .filter(|(_, alarm)| !explained.iter().any(|(word, found)| *found && alarm.contains(word)))
        .map(|(name, alarm)| Cause::Alarm.finding(format!("{name}: {alarm}"), "see its log"))
        .collect()
}

//! Effects, which are named only if no finding explains them.

use tessa_config::Member;
use tessa_wire::LinkTo;

use crate::Cause::*;
use crate::{Cause, Evidence, Finding, found, links};

/// Words of an alarm, and the findings that say it better.
const EXPLAINED: [(&str, &[Cause]); 10] = [
    ("is banned, until", &[Banned]),
    ("has no trusted certificate", &Cause::DISTRUSTED),
    ("registration at", &Cause::DISTRUSTED),
    ("no CA has renewed it", &[Banned, ExpiringCertificate]),
    ("clock", &[ClockSkew]),
    ("does not answer", &[MissingReplica, MissingRouter]),
    (" is down", &[DeadLink, WrongPort, WrongNeighbour, LinkTypeMismatch, MissingRouter]),
    ("so no path can be looked up", &CUT_OFF),
    ("link type mismatch", &[LinkTypeMismatch]),
    ("wrong remote_interface_id", &[WrongNeighbour]),
];
const CUT_OFF: [Cause; 9] = [
    Banned,
    BadCertificate,
    ClockSkew,
    MissingRouter,
    WrongPort,
    WrongNeighbour,
    LinkTypeMismatch,
    DeadLink,
    BannedNeighbour,
];
/// In a router's alarm about a narrow line, what parts the fault from its remedy.
const NARROW: &str = ". Datagrams are cut to fit; ";

/// In one about a lossy link, which always has a finding of its own.
const LOSSY: &str = "% of the packets that ";

pub(crate) fn check(member: &Member, evidence: &Evidence, earlier: &[Finding]) -> Vec<Finding> {
    let links = || member.topology.interfaces();
    let drained = links().filter(|link| member.settings.drained.contains(&link.id));
    let planned: Vec<_> = drained.map(|link| links::name_of(link) + " is down").collect();
    let mut findings = Vec::new();
    for (name, status) in &evidence.nodes {
        for alarm in &status.alarms {
            let explains = |(words, causes): &(&str, &[Cause])| {
                alarm.contains(words) && found(earlier, causes)
            };
            if let Some((fault, remedy)) = alarm.split_once(NARROW) {
                findings.push(NarrowLine.finding(format!("{name}: {fault}"), remedy));
            } else if !EXPLAINED.iter().any(explains)
                && !alarm.contains(LOSSY)
                && !planned.iter().any(|it| alarm.starts_with(it))
            {
                findings.push(Alarm.finding(format!("{name}: {alarm}"), "see its log"));
            }
        }
    }
    let needs_segments = links().any(|link| link.link_to != LinkTo::Peer);
    if needs_segments && evidence.has_no_segments() && earlier.iter().all(|it| it.cause == Note) {
        findings.push(NoSegments.finding(
            format!("{} has no segment, so no path leads to it or from it", member.topology.isd_as),
            "if it has only just started, wait; if not, run `tessa doctor` at its parents or cores",
        ));
    }
    findings
}

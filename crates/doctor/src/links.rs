//! Links: why one is down, and where its two ends disagree.

use tessa_clock::MAX_SKEW;
use tessa_config::{Interface, Member};
use tessa_wire::LinkTo;

use crate::evidence::InterfaceStatus;
use crate::{Cause, Evidence, Finding, found, nodes};

const AGREE: &str = "correct topology.json at the end that is wrong, and reload there";
const GRANT: &str = "run `tessa pki host grant` again; if that changes nothing, reload the router";

/// `earlier` are the findings about the member itself, which may explain its neighbours' silence.
/// A host's folder may be older than what the routers and replicas run with.
pub(crate) fn check(
    member: &Member,
    is_host: bool,
    evidence: &Evidence,
    earlier: &[Finding],
) -> Vec<Finding> {
    let mut findings = Vec::new();
    for router in &member.topology.routers {
        let status = evidence.nodes.get(&router.name);
        let stops_router = |it: &Finding| {
            [Cause::MissingRouter, Cause::OtherForwardingKey].contains(&it.cause)
                && it.detail.starts_with(&format!("{} ", router.name))
        };
        let run = status.iter().flat_map(|status| &status.interfaces).filter(|_| is_host);
        for view in run.filter(|view| member.topology.interface(view.id).is_none()) {
            let detail =
                format!("{} runs interface {}, which this host lacks", router.name, view.id);
            findings.push(Cause::Note.finding(detail, GRANT));
        }
        for link in &router.interfaces {
            let name = name_of(link);
            let view =
                status.and_then(|status| status.interfaces.iter().find(|view| view.id == link.id));
            let fault = match view {
                Some(view) if view.state != "up" => {
                    Some(why_down(&name, link, view.cause.as_deref()))
                }
                None if status.is_some() => Some(Cause::DeadLink.finding(
                    format!("{name} is in topology.json, but {} does not run it", router.name),
                    if is_host { GRANT } else { "reload the router with SIGHUP, and see its log" },
                )),
                None if evidence.refuses_probes(link.id) => Some(why_down(&name, link, None)),
                None if evidence.loses_probes(&router.name, link.id) => {
                    Some(why_down(&name, link, Some("no probe crosses it")))
                }
                _ => disagreement(&name, link, view, evidence),
            };
            let is_drained = evidence.is_drained(link.id).filter(|_| is_host);
            if is_drained.unwrap_or(member.settings.drained.contains(&link.id)) {
                // Links are drained in order to be worked on.
                findings.extend(fault.map(|fault| Finding { cause: Cause::Note, ..fault }));
                findings.push(Cause::Note.finding(
                    format!("{name} is drained"),
                    "take it out of `drained` in tessa.json to use it again",
                ));
            } else if fault.is_some()
                || found(earlier, &Cause::DISTRUSTED)
                || earlier.iter().any(stops_router)
            {
                findings.extend(fault);
            } else {
                findings.extend(unused(&name, link, view, evidence));
            }
        }
    }
    findings
}

/// As routers name it in their alarms.
pub(crate) fn name_of(link: &Interface) -> String {
    format!("interface {} to {}", link.id, link.isd_as)
}

/// The router knows most about its own socket, and its words start with the kind of cause.
fn why_down(name: &str, link: &Interface, cause: Option<&str>) -> Finding {
    let cause = cause.unwrap_or("BFD is not up");
    let detail = format!("{name} is down: {cause}");
    if cause.starts_with("wrong neighbour") {
        Cause::WrongNeighbour.finding(detail, AGREE)
    } else if cause.starts_with("wrong port") {
        Cause::WrongPort.finding(detail, format!("start the neighbour's router, or {AGREE}"))
    } else if cause.starts_with("cannot use its local address") {
        Cause::DeadLink
            .finding(detail, "give the router's machine that address, or correct topology.json")
    } else {
        let fix = format!("check the line both ways, and run `tessa doctor` at {}", link.isd_as);
        Cause::DeadLink.finding(detail, fix)
    }
}

/// `view` is the router's, of a link that is up, if the router could be asked.
fn disagreement(
    name: &str,
    link: &Interface,
    view: Option<&InterfaceStatus>,
    evidence: &Evidence,
) -> Option<Finding> {
    let claims = || evidence.neighbour(link.id);
    let neighbour = link.isd_as;
    if let Some(other) = view.and_then(|view| view.bfd_from).filter(|other| *other != neighbour) {
        return Some(Cause::WrongNeighbour.finding(format!("{name} leads to {other}"), AGREE));
    }
    let far_id = view
        .and_then(|view| view.bfd_from_id)
        .or_else(|| claims().find_map(|claim| claim.remote_id));
    if let Some(id) = far_id.filter(|id| link.remote_id != 0 && *id != link.remote_id) {
        let detail = format!(
            "{name} ends at its interface {id}, but remote_interface_id is {}",
            link.remote_id
        );
        return Some(Cause::WrongNeighbour.finding(detail, AGREE));
    }
    if let Some(theirs) =
        claims().find_map(|claim| claim.link_to).filter(|theirs| *theirs != link.link_to.reversed())
    {
        let [ours, theirs, fitting] = [link.link_to, theirs, link.link_to.reversed()].map(word);
        let detail = format!(
            "{name} has link_to {ours}, so the far end needs {fitting}, but it has {theirs}"
        );
        return Some(Cause::LinkTypeMismatch.finding(detail, AGREE));
    }
    // With our own clock off, every neighbour would seem to be.
    let own_clock_ok = evidence.nodes.values().all(|status| status.clock_ok != Some(false));
    let lead_s = evidence.neighbour_clock(link.id).find_map(|it| it.offset_ms).unwrap_or(0.0) / 1e3;
    (own_clock_ok && lead_s.abs() > MAX_SKEW.as_secs_f64()).then(|| {
        let detail = format!("the clock of {neighbour} is {} ours", nodes::offset(lead_s));
        Cause::ClockSkew.finding(detail, "tell its operator")
    })
}

/// Why a link that is in order at this end carries no beacons.
fn unused(
    name: &str,
    link: &Interface,
    view: Option<&InterfaceStatus>,
    evidence: &Evidence,
) -> Option<Finding> {
    let (neighbour, claims) = (link.isd_as, || evidence.neighbour(link.id));
    let ask_there = format!("have its operator run `tessa doctor` at {neighbour}");
    if evidence.is_banned(neighbour) {
        let fix = "nothing here helps; drain the link until its domain lifts the ban";
        return Some(
            Cause::BannedNeighbour.finding(format!("{name} leads to a banned member"), fix),
        );
    }
    // A dead replica's connection outlasts its key, and anybody can call in a member's name.
    if evidence.replicas().any(|status| status.untrusted_peers.contains(&neighbour))
        && !evidence.replicas().any(|status| status.trusted_peers.contains(&neighbour))
    {
        let detail = format!("the neighbour {neighbour} shows no certificate that we trust");
        return Some(Cause::BadCertificate.finding(detail, ask_there));
    }
    if view.is_none() && evidence.is_declared_down(link.id) {
        let detail = format!("{name} is down: the replicas have declared it so");
        let fix = "run `tessa doctor` on its router's machine, or see that router's log";
        return Some(Cause::DeadLink.finding(detail, fix));
    }
    let far_id = view.and_then(|view| view.bfd_from_id).unwrap_or(link.remote_id);
    let theirs = evidence.replicas().filter_map(|it| it.neighbours_links_down.get(&neighbour));
    if theirs.flatten().any(|&id| id == far_id) {
        let detail =
            format!("{name} is up, but {neighbour} declares it down, as when it is drained there");
        return Some(
            Cause::Note.finding(detail, "nothing, unless its operator has not planned that"),
        );
    }
    // Only one replica dials, and only over links that carry beacons.
    let mut siblings = evidence.replicas().flat_map(|status| &status.siblings);
    let all_asked = claims().next().is_some()
        && siblings.all(|it| it.connected != Some(true) || evidence.nodes.contains_key(&it.name));
    let is_heard = evidence.replicas().any(|status| status.hears_neighbour(link.id));
    let is_silent = link.link_to != LinkTo::Peer && all_asked && !is_heard;
    let detail = format!("{name} is up, but no replica of {neighbour} answers over it");
    is_silent.then(|| Cause::SilentNeighbour.finding(detail, ask_there))
}

fn word(link_to: LinkTo) -> String {
    format!("\"{link_to:?}\"").to_lowercase()
}

//! Links: why one is down, and where its two ends disagree.

use tessa_clock::MAX_SKEW;
use tessa_config::{Interface, Member};
use tessa_wire::LinkTo;

use crate::evidence::InterfaceStatus;
use crate::{Cause, Evidence, Finding, nodes};

const AGREE: &str = "correct topology.json at the end that is wrong, and reload there";

pub(crate) fn check(member: &Member, evidence: &Evidence) -> Vec<Finding> {
    let mut findings = Vec::new();
    for router in &member.topology.routers {
        let status = evidence.0.get(&router.name);
        for link in &router.interfaces {
            let name = format!("interface {} to {}", link.id, link.isd_as);
            let view =
                status.and_then(|status| status.interfaces.iter().find(|view| view.id == link.id));
            findings.extend(match view {
                Some(view) if view.state != "up" => Some(why_down(&name, link, view)),
                Some(view) => disagreement(&name, link, Some(view), evidence),
                None if status.is_some() => Some(Cause::DeadLink.finding(
                    format!("{name} is in topology.json, but {} does not run it", router.name),
                    "reload the router with SIGHUP, and see its log",
                )),
                None => disagreement(&name, link, None, evidence),
            });
            if member.settings.drained.contains(&link.id) {
                findings.push(Cause::Note.finding(
                    format!("{name} is drained"),
                    "take it out of `drained` in tessa.json to use it again",
                ));
            }
        }
    }
    findings
}

/// The router knows most about its own socket, and its words start with the kind of cause.
fn why_down(name: &str, link: &Interface, view: &InterfaceStatus) -> Finding {
    let cause = view.cause.as_deref().unwrap_or("BFD is not up");
    let detail = format!("{name} is down: {cause}");
    if cause.starts_with("wrong neighbour") {
        Cause::WrongNeighbour.finding(detail, AGREE)
    } else if cause.starts_with("wrong port") {
        Cause::WrongPort.finding(detail, format!("start the neighbour's router, or {AGREE}"))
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
    let own_clock_ok = evidence.0.values().all(|status| status.clock_ok != Some(false));
    let lead_s = claims().find_map(|claim| claim.clock_offset_ms).unwrap_or(0.0) / 1e3;
    if own_clock_ok && lead_s.abs() > MAX_SKEW.as_secs_f64() {
        let detail = format!("the clock of {neighbour} is {} ours", nodes::offset(lead_s));
        return Some(Cause::ClockSkew.finding(detail, "tell its operator"));
    }
    if evidence.0.values().any(|status| status.untrusted_peers.contains(&neighbour)) {
        let detail = format!("the neighbour {neighbour} shows no certificate that we trust");
        return Some(Cause::BadCertificate.finding(detail, "have its operator run `tessa doctor`"));
    }
    // Only one replica dials, and only over links that carry beacons.
    let all_asked = claims().count() > claims().filter(|claim| claim.connected).count()
        && evidence
            .0
            .values()
            .flat_map(|status| &status.siblings)
            .all(|s| s.connected != Some(true) || evidence.0.contains_key(&s.name));
    (view.is_some()
        && link.link_to != LinkTo::Peer
        && all_asked
        && !claims().any(|claim| claim.connected))
    .then(|| {
        Cause::SilentNeighbour.finding(
            format!("{name} is up, but no replica of {neighbour} answers over it"),
            format!("run `tessa doctor` at {neighbour}"),
        )
    })
}

fn word(link_to: LinkTo) -> String {
    format!("\"{link_to:?}\"").to_lowercase()
}

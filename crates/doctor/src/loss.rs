//! Links that are up, and lose packets.

use tessa_config::{Interface, Member};

use crate::evidence::{Direction, InterfaceStatus, Loss};
use crate::{Cause, Evidence, Finding, links};

pub(crate) fn check(member: &Member, evidence: &Evidence) -> Vec<Finding> {
    let views = evidence.nodes.values().flat_map(|status| &status.interfaces);
    let mut findings = Vec::new();
    for view in views.filter(|view| view.state == "up") {
        let link = member.topology.interface(view.id);
        let name = link.map_or_else(|| format!("interface {}", view.id), links::name_of);
        if let Some(link) = link.filter(|_| view.loss_measured == Some(false)) {
            findings.push(unmeasured(&name, link));
        }
        let is_drained = member.settings.drained.contains(&view.id);
        for (direction, loss) in &view.loss {
            let way = way(member, view, *direction);
            findings.extend(lossy(&name, &way, loss).map(|finding| match is_drained {
                true => Finding { cause: Cause::Note, ..finding },
                false => finding,
            }));
            findings.extend(congested(&name, &way, loss));
        }
    }
    findings
}

/// Such as "from 1-ff00:0:110#2 to 1-ff00:0:111#1 (incoming)".
fn way(member: &Member, view: &InterfaceStatus, direction: Direction) -> String {
    let near = format!("{}#{}", member.topology.isd_as, view.id);
    let far = view.bfd_from.zip(view.bfd_from_id);
    let far = far.map_or("the neighbour".to_owned(), |(isd_as, id)| format!("{isd_as}#{id}"));
    match direction {
        Direction::In => format!("from {far} to {near} (incoming)"),
        Direction::Out => format!("from {near} to {far} (outgoing)"),
    }
}

fn lossy(name: &str, way: &str, Loss { sent, lost, ratio, lossy, .. }: &Loss) -> Option<Finding> {
    let detail = format!("{name} loses {:.1}% {way}: {lost} of {sent} packets", 100.0 * ratio);
    let fix =
        "have the carrier check that direction; `drained` in tessa.json takes the link out of use";
    lossy.then(|| Cause::LossyLink.finding(detail, fix))
}

fn congested(name: &str, way: &str, loss: &Loss) -> Option<Finding> {
    let detail = format!("{name} is full {way}: queues drop {:.1}%", 100.0 * loss.congestion_ratio);
    let fix = "if it lasts, see whether the line or the receiving router is too slow";
    loss.congested.then(|| Cause::Note.finding(detail, fix))
}

fn unmeasured(name: &str, link: &Interface) -> Finding {
    let why = match link.bfd.disable {
        true => "its BFD is disabled",
        false => "the neighbour's router is of 0.4 or of another make",
    };
    Cause::Note.finding(
        format!("the loss of {name} is not measured, since {why}"),
        format!("to test it, run `tessa paths {} --probe`", link.isd_as),
    )
}

//! Missing processes, their clocks and their builds.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use tessa_clock::MAX_SKEW;
use tessa_config::Member;

use crate::evidence::pages_of;
use crate::traceroute::Reply;
use crate::{Cause, Evidence, Finding};

pub(crate) fn check(member: &Member, evidence: &Evidence) -> Vec<Finding> {
    let mut findings = Vec::from_iter(mixed_builds(evidence));
    findings.extend(other_forwarding_keys(evidence));
    for replica in &member.topology.replicas {
        let views = evidence.replicas().flat_map(|status| &status.siblings);
        let seen = views.filter(|it| it.name == replica.name).filter_map(|it| it.connected).max();
        let is_listening = evidence.listening.contains(&replica.name);
        let seen = seen.or((!evidence.nodes.contains_key(&replica.name)).then_some(is_listening));
        let node = (&*replica.name, replica.addr);
        findings.extend(presence(member, evidence, node, seen, Cause::MissingReplica));
    }
    for router in &member.topology.routers {
        let views = evidence.replicas().filter_map(|status| status.silent_routers.as_ref());
        // Not every replica asks the routers.
        let seen = views.map(|silent| !silent.contains(&router.name)).min();
        let node = (&*router.name, router.internal_addr);
        findings.extend(match (seen, evidence.forwarding.get(&router.name)) {
            (Some(false), Some(Reply::RefusesKey)) => Some(Cause::OtherForwardingKey.finding(
                format!("{} does not accept this folder's forwarding key", node.0),
                "give it keys/master0.key of the member's folder, and restart it",
            )),
            (Some(false), Some(Reply::Runs)) => Some(Cause::Note.finding(
                format!(
                    "{} forwards but answers no question, as a stock SCION router does",
                    node.0
                ),
                "if it is a Tessa router, give it the replicas' keys/internal.key",
            )),
            // The replicas take seconds to miss a router.
            (Some(true), Some(Reply::Silence)) if !evidence.frozen.contains(&router.name) => {
                Some(Cause::MissingRouter.finding(
                    format!("{} at {} does not answer from here, though the replicas have just heard it", node.0, node.1),
                    "run this again in 10 s; if it says the same, the router runs, and a firewall is in the way",
                ))
            }
            (_, Some(Reply::Silence)) => {
                presence(member, evidence, node, Some(false), Cause::MissingRouter)
            }
            (_, reply) => {
                presence(member, evidence, node, seen.or(reply.map(|_| true)), Cause::MissingRouter)
            }
        });
    }
    for (name, status) in &evidence.nodes {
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

/// `seen` is whether the node shows other signs of life than its pages, if that can be told.
fn presence(
    member: &Member,
    evidence: &Evidence,
    (name, addr): (&str, SocketAddr),
    seen: Option<bool>,
    missing: Cause,
) -> Option<Finding> {
    let unexamined =
        |why: &str, fix: &str| Cause::Note.finding(format!("{name} was not examined: {why}"), fix);
    let (answered, pages) = (evidence.nodes.contains_key(name), pages_of(member, name, addr.ip()));
    Some(match (answered, seen, pages) {
        (true, Some(false), _) => missing.finding(
            format!("{name} at {addr} runs, but the replicas do not hear from it"),
            "check the network between them, and that all have the same keys/internal.key",
        ),
        (true, ..) => return None,
        (false, Some(false), _) | (false, None, Some(_)) => {
            let is_frozen = evidence.frozen.contains(name);
            let fix =
                if is_frozen { "see why it is frozen" } else { "start it, or see to its machine" };
            missing.finding(format!("{name} at {addr} does not answer"), fix)
        }
        _ if member.metrics_addr(name).is_none() => unexamined(
            "it has no metrics address",
            &format!("set nodes.{name}.metrics in tessa.json"),
        ),
        _ => unexamined(
            "its pages cannot be read from here",
            "run `tessa doctor` on its machine too",
        ),
    })
}

fn other_forwarding_keys(evidence: &Evidence) -> impl Iterator<Item = Finding> {
    let telling = || evidence.nodes.iter().filter(|(_, status)| !status.forwarding_keys.is_empty());
    telling().filter(|(_, status)| !status.is_replica()).filter_map(move |(router, accepting)| {
        let is_refused = |key| !accepting.forwarding_keys.contains(key);
        let (replica, _) = telling().find(|(_, status)| {
            status.is_replica() && status.forwarding_keys.iter().any(is_refused)
        })?;
        Some(Cause::OtherForwardingKey.finding(
            format!("{router} does not accept the forwarding key that {replica} uses"),
            "export the member's folder to both again, and reload them",
        ))
    })
}

fn mixed_builds(evidence: &Evidence) -> Option<Finding> {
    let mut builds = BTreeMap::<_, Vec<&str>>::new();
    for (name, status) in &evidence.nodes {
        let [version, commit] =
            [&status.version, &status.commit].map(|it| it.as_deref().unwrap_or("unknown"));
        builds.entry(format!("{version} ({commit})")).or_default().push(name);
    }
    let each = builds.iter().map(|(build, names)| format!("{build} on {}", names.join(", ")));
    let detail = format!("the builds differ: {}", each.collect::<Vec<_>>().join("; "));
    (builds.len() > 1).then(|| Cause::Note.finding(detail, "finish the upgrade"))
}

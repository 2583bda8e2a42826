//! Names what is wrong with a member, from its folder and from what its processes report.
//!
//! It changes nothing. It reads a folder of the member, the pages of each router and replica, and this
//! machine's limits, and sends a traceroute request to each router that has no pages. A host behind NAT also asks each router for a challenge.

mod alarms;
mod alias;
mod buffers;
mod evidence;
mod folder;
mod links;
mod loss;
mod nodes;
mod standing;
mod traceroute;

use std::fmt;
use std::path::Path;

use evidence::Evidence;
use serde::Serialize;
use tessa_clock::Clock;
use tessa_config::Member;

/// One thing that is wrong, or worth knowing.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Finding {
    /// Its kind.
    pub cause: Cause,
    /// What was seen.
    pub detail: String,
    /// What to do about it.
    pub fix: String,
}

/// The kinds of finding, roughly from causes to their effects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// A file in the member's folder is missing, wrong or open to others.
    BadFolder,
    /// The member is banned.
    Banned,
    /// This host's grant has ended, is for another address, or is revoked.
    BadGrant,
    /// The member's certificate has expired or is not trusted.
    BadCertificate,
    /// The member's certificate is near its end and has not been renewed.
    ExpiringCertificate,
    /// The member's certificates last too short a time to sign segments with.
    ShortCertificate,
    /// A clock is further off than members allow.
    ClockSkew,
    /// A replica does not answer.
    MissingReplica,
    /// A router does not answer.
    MissingRouter,
    /// A router cannot deliver to this host behind NAT.
    NoDelivery,
    /// A router refuses the hop fields that a replica makes.
    OtherForwardingKey,
    /// The two ends of a link disagree on an address or a port.
    WrongPort,
    /// The far end of a link is not the network or interface configured.
    WrongNeighbour,
    /// The two ends of a link disagree on what they are to each other.
    LinkTypeMismatch,
    /// A link carries nothing.
    DeadLink,
    /// The member at the far end of a link is banned.
    BannedNeighbour,
    /// A link is up, but the neighbour's replicas cannot be reached over it.
    SilentNeighbour,
    /// The member has no segment, so no path leads to it or from it.
    NoSegments,
    /// A link loses packets, in one direction.
    LossyLink,
    /// A line drops packets that it should carry.
    NarrowLine,
    /// A kernel gives sockets less room than they ask for.
    SmallBuffers,
    /// A process raises an alarm that no other finding explains.
    Alarm,
    /// No fault, but worth knowing.
    Note,
}

/// Examines the member whose folder is `netdir`. A healthy one has only [`Cause::Note`]s.
pub fn examine(netdir: &Path) -> Result<Vec<Finding>, tessa_config::Error> {
    let member = Member::load(netdir)?;
    let clock = Clock::system();
    let evidence = Evidence::gather(&member, &clock);
    let (mut findings, credentials) = folder::check(&member, &evidence);
    findings.extend(standing::check(&member, credentials.as_ref(), &evidence, clock.now().wall));
    findings.extend(nodes::check(&member, &evidence));
    findings.extend(alias::check(&member, &evidence));
    let is_host = credentials.is_some_and(|it| it.keys().is_empty());
    findings.extend(links::check(&member, is_host, &evidence, &findings));
    findings.extend(loss::check(&member, &evidence));
    findings.extend(alarms::check(&member, &evidence, &findings));
    findings.extend(buffers::check(&evidence));
    findings.sort();
    findings.dedup();
    Ok(findings)
}

/// Whether any of `findings` has one of `causes`.
fn found(findings: &[Finding], causes: &[Cause]) -> bool {
    findings.iter().any(|finding| causes.contains(&finding.cause))
}

impl Cause {
    /// Those for which other members turn this one away.
    const DISTRUSTED: [Cause; 2] = [Cause::Banned, Cause::BadCertificate];

    fn finding(self, detail: impl Into<String>, fix: impl Into<String>) -> Finding {
        Finding { cause: self, detail: detail.into(), fix: fix.into() }
    }
}

impl fmt::Display for Cause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Cause::BadFolder => "bad file",
            Cause::Banned => "banned",
            Cause::BannedNeighbour => "banned neighbour",
            Cause::BadGrant => "bad grant",
            Cause::BadCertificate => "bad certificate",
            Cause::ExpiringCertificate => "expiring certificate",
            Cause::ShortCertificate => "short certificate",
            Cause::ClockSkew => "clock skew",
            Cause::MissingReplica => "missing replica",
            Cause::MissingRouter => "missing router",
            Cause::NoDelivery => "no delivery",
            Cause::OtherForwardingKey => "other forwarding key",
            Cause::WrongPort => "wrong port",
            Cause::WrongNeighbour => "wrong neighbour",
            Cause::LinkTypeMismatch => "link-type mismatch",
            Cause::DeadLink => "dead link",
            Cause::SilentNeighbour => "silent neighbour",
            Cause::NoSegments => "no segments",
            Cause::LossyLink => "lossy link",
            Cause::NarrowLine => "narrow line",
            Cause::SmallBuffers => "small buffers",
            Cause::Alarm => "alarm",
            Cause::Note => "note",
        })
    }
}

//! Each domain's TRC, and each member's certificates and secret keys.

use anyhow::{Context, Result};
use tessa_clock::{Clock, Wall};
use tessa_config::{NetDir, Secret};
use tessa_trust::{Chain, Domain, MemberPlan};
use tessa_wire::{Isd, IsdAs};

use crate::scenario::Action;
use crate::{LabDir, Scenario, parallel};

pub(super) fn issue(dir: &LabDir, scenario: &Scenario) -> Result<()> {
    crate::events::rollover::prepare(dir, scenario, Clock::system().now().wall)?;
    let found = |isd: &Isd| domain(dir, scenario, *isd).with_context(|| format!("domain {isd}"));
    parallel::map(&scenario.topology.domains(), found).into_iter().collect()
}

/// Makes one domain's TRC, keys and certificates in memory.
pub(crate) fn found(scenario: &Scenario, isd: Isd, now: Wall) -> Result<Domain> {
    let replaces_keys = |action: &Action| matches!(action, Action::Rollover { isd: hit, new_keys: true, .. } if *hit == isd);
    let keys_used_up = scenario.events.iter().filter(|event| replaces_keys(&event.action)).count();
    let members = scenario.topology.networks.iter().filter(|network| network.isd_as.isd() == isd);
    let plans: Vec<MemberPlan> = members
        .map(|network| {
            let usual = MemberPlan::new(network.isd_as, network.core);
            MemberPlan {
                voting: network.voting,
                authoritative: network.authoritative,
                issuing: network.issuing,
                issuer: Some(network.cert_issuer),
                next_keys: usual.next_keys + keys_used_up,
                ..usual
            }
        })
        .collect();
    Ok(Domain::found(&plans, now)?)
}

fn domain(dir: &LabDir, scenario: &Scenario, isd: Isd) -> Result<()> {
    let domain = found(scenario, isd, Clock::system().now().wall)?;
    let members: Vec<_> = domain.chains().map(Chain::isd_as).collect();
    let write = |&isd_as: &IsdAs| {
        let netdir = NetDir::new(dir.network(isd_as));
        domain.write(isd_as, netdir.root())?;
        // SCION's router does not start without the second forwarding key.
        for path in [netdir.master0_path(), netdir.master1_path(), netdir.internal_key_path()] {
            Secret::generate().write(&path)?;
        }
        Ok(())
    };
    parallel::map(&members, write).into_iter().collect()
}

//! Each domain's TRC, and each member's certificates and secret keys.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use tessa_clock::{Clock, Wall};
use tessa_config::{NetDir, Secret};
use tessa_trust::{Chain, Domain, MemberPlan, NewKey, PrivateKey, Trc};
use tessa_wire::{Isd, IsdAs};

use crate::scenario::Action;
use crate::{LabDir, Scenario, parallel};

pub(super) fn issue(dir: &LabDir, scenario: &Scenario) -> Result<()> {
    let now = Clock::system().now().wall;
    super::roots::prepare(dir, scenario, now)?;
    let domains = found(scenario, &mut PrivateKey::generate, now)?;
    let members: Vec<_> = domains.values().flat_map(Domain::chains).map(Chain::isd_as).collect();
    let write = |&isd_as: &IsdAs| {
        let netdir = NetDir::new(dir.network(isd_as));
        domains[&isd_as.isd()].write(isd_as, netdir.root())?;
        // SCION's router does not start without the second forwarding key.
        for path in [netdir.master0_path(), netdir.master1_path(), netdir.internal_key_path()] {
            Secret::generate().write_scratch(&path)?;
        }
        Ok(())
    };
    parallel::map(&members, write).into_iter().collect()
}

/// Makes every domain's TRC, keys and certificates in memory. Each admits all the others.
pub(crate) fn found(
    scenario: &Scenario,
    new_key: NewKey,
    now: Wall,
) -> Result<BTreeMap<Isd, Domain>> {
    let mut domains = BTreeMap::new();
    for isd in scenario.topology.domains() {
        let domain = found_one(scenario, isd, new_key, now);
        domains.insert(isd, domain.with_context(|| format!("domain {isd}"))?);
    }
    let trcs: Vec<Trc> = domains.values().map(|domain| domain.trc().clone()).collect();
    for (&isd, domain) in &mut domains {
        for other in trcs.iter().filter(|trc| trc.id().isd != isd) {
            domain.admit(other, now)?;
        }
    }
    Ok(domains)
}

fn found_one(scenario: &Scenario, isd: Isd, new_key: NewKey, now: Wall) -> Result<Domain> {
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
    Ok(Domain::found_with(&plans, new_key, now)?)
}

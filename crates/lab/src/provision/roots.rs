//! The roots that a scenario's rollovers bring in.

use anyhow::Result;
use tessa_clock::Wall;
use tessa_trust::folder::Folder;
use tessa_trust::{Identity, Kind};
use tessa_wire::IsdAs;

use crate::scenario::Action;
use crate::{LabDir, Scenario};

/// Makes the roots for a scenario's rollovers beforehand, so that every copy of `dir` has the same.
pub(crate) fn prepare(dir: &LabDir, scenario: &Scenario, now: Wall) -> Result<()> {
    for issuer in scenario.topology.networks.iter().filter(|network| network.issuing) {
        let own = |action: &Action| matches!(*action, Action::Rollover { isd, .. } if isd == issuer.isd_as.isd());
        for (_, serial) in scenario.events.iter().filter(|event| own(&event.action)).zip(2..) {
            next_root(dir, issuer.isd_as, serial, now)?;
        }
    }
    Ok(())
}

/// The issuer's root for the TRC with this serial number. It is kept where no replica looks.
pub(crate) fn next_root(dir: &LabDir, issuer: IsdAs, serial: u64, now: Wall) -> Result<Identity> {
    let safe = Folder::scratch(&dir.network(issuer).join(format!("rollover-{serial}")));
    if let Some(root) = safe.identities(None)?.pop() {
        return Ok(root);
    }
    let root = Identity::standard(Kind::Root, issuer, now)?;
    safe.add_identity(&root)?;
    Ok(root)
}

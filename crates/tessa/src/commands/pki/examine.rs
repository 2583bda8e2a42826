//! For `tessa doctor`: the very checks by which a start or an export refuses a folder, and the steps that
//! its operator has left undone.

use std::path::Path;

use anyhow::{Result, bail, ensure};
use tessa_clock::{Clock, Wall};
use tessa_config::NetDir;
use tessa_trust::{Kind, TrustStore};

use super::{Net, Standing, acts, check_router, host, replicas};

/// What is wrong with the folder. Each names its cure.
pub fn examine(dir: &Path) -> Vec<anyhow::Error> {
    let (net, now) = (Net { dir: dir.to_owned() }, Clock::system().now().wall);
    let names = net.folder().names().and(net.folder().said_services());
    let mut results = vec![check_acts(&net, now), names.map(drop).map_err(Into::into)];
    if net.folder().is_exported() {
        results.push(host::check_grants(&net, &net.folder(), now));
        results.extend([check_published(&net, now), check_former_ca_keys(&net, now)]);
    }
    results.into_iter().filter_map(Result::err).collect()
}

fn check_acts(net: &Net, now: Wall) -> Result<()> {
    let folder = net.folder();
    if folder.is_exported() {
        folder.check_own_acts()?;
        return acts::check_repeated(net, &acts::check_not_behind(net, &folder.acts()?)?, now);
    }
    let own = folder.acts_in_force()?;
    folder.machines().iter().try_for_each(|data| folder.check_not_behind(&own, data))?;
    if NetDir::new(&net.dir).internal_key_path().exists()
        && let Standing::Behind(why) = check_router(&net.dir)?
    {
        bail!(why);
    }
    Ok(())
}

/// Fails if the folder has an update of its domain's TRC that the replicas lack.
fn check_published(net: &Net, now: Wall) -> Result<()> {
    let (installed, mut held) = (net.installed(now)?, TrustStore::new());
    let Some([first, .., last]) = installed.home().map(|isd| installed.trcs(isd)) else {
        return Ok(());
    };
    held.pin(first.clone(), now)?;
    let (_, is_complete) = replicas::learn(net, &mut held, now)?;
    ensure!(
        !is_complete || held.trc(last.id()).is_some(),
        "the replicas lack {}, which {} has; run `tessa pki trc publish` again",
        last.id(),
        net.dir.display()
    );
    Ok(())
}

/// Fails if a CA key was replaced under a present root, as after a theft, and is not revoked.
fn check_former_ca_keys(net: &Net, now: Wall) -> Result<()> {
    let Some(ca) = net.folder().authority()? else { return Ok(()) };
    let roots = net.folder().identities(None)?.into_iter().map(|it| it.cert);
    let trust = net.current(now)?;
    let trc = trust.latest(ca.isd_as.isd(), now).into_iter();
    let present =
        Vec::from_iter(trc.flat_map(|it| it.payload().of_kind(Kind::Root)).map(|it| it.key()));
    let roots =
        Vec::from_iter(roots.filter(|it| it.kind() == Kind::Root && it.validity().contains(now)));
    if roots.iter().all(|it| !present.contains(&it.key())) {
        return Ok(());
    }
    // A new root comes with a new key, and has certified no earlier one.
    let is_by_every_root = |key| {
        let certs = || ca.certs.iter().filter(|it| it.key() == key && it.validity().contains(now));
        roots.iter().all(|root| certs().any(|it| it.is_issued_by(root)))
    };
    for key in ca.certs.iter().map(|it| it.key()).filter(|&key| key != ca.key.public()) {
        ensure!(
            trust.is_revoked(ca.isd_as.isd(), key) || !is_by_every_root(key),
            "a CA key that was replaced can still certify; run `tessa pki revoke {} {}`",
            ca.isd_as,
            key.digest()
        );
    }
    Ok(())
}

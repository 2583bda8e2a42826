//! Keeps the TRCs that a replica learns in the member's `certs/`.
//!
//! There they outlive a lost disk, and stock SCION tools, which fetch no domain's first TRC, find
//! them.

use tessa_config::NetDir;
use tessa_trust::folder::Folder;
use tessa_wire::Isd;

use super::saver::Saver;
use crate::context::Line;

pub(super) const ALARM: &str = "a new TRC could not be saved in certs/";

pub(super) fn save(saver: &Saver<Isd>, dir: &NetDir, lines: Vec<Line>) {
    for Line { trcs, admitted } in lines {
        let Some(isd) = trcs.first().map(|trc| trc.id().isd) else { continue };
        let folder = Folder::new(dir.root());
        saver.save(isd, move || {
            // Nothing waits for this, and all replicas do it while new certificates spread.
            let _ = rustix::process::nice(19);
            folder.keep_trcs(&trcs, admitted).map_err(|error| error.to_string())
        });
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use tessa_clock::Wall;
    use tessa_trust::Domain;
    use tessa_wire::IsdAs;

    use super::*;

    #[test]
    fn a_trc_that_cannot_be_saved_raises_an_alarm_until_it_is() {
        let (dir, certs) = (tempfile::tempdir().unwrap(), Saver::new(ALARM));
        let domain = Domain::with_members(&[IsdAs::new(1, 1)], &[], Wall::from_secs(1_800_000_000));
        let trcs = vec![domain.trc().clone()];
        fs::write(dir.path().join("certs"), "no folder").unwrap();
        save(&certs, &NetDir::new(dir.path()), vec![Line { trcs: trcs.clone(), admitted: false }]);
        certs.await_alarms(1);
        fs::remove_file(dir.path().join("certs")).unwrap();
        certs.await_alarms(0);
        assert_eq!(Folder::new(dir.path()).trcs().unwrap(), trcs);
    }
}

//! Keeps the TRCs that a replica learns in the member's `certs/`.
//!
//! There they outlive a lost disk, and stock SCION tools, which fetch no domain's first TRC, find
//! them.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tessa_config::NetDir;
use tessa_ops::Snapshot;
use tessa_trust::folder::Folder;
use tessa_wire::Isd;

use crate::context::Line;

const RETRY_GAP: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
pub struct Certs(Arc<Mutex<Backlog>>);

#[derive(Default)]
struct Backlog {
    /// The newest line of each domain that has yet to be saved.
    lines: BTreeMap<Isd, Line>,
    has_writer: bool,
    error: Option<String>,
}

impl Certs {
    /// Writes on a thread of its own, since each file waits for the disk, and until it succeeds.
    pub fn save(&self, dir: &NetDir, lines: Vec<Line>) {
        let mut backlog = self.backlog();
        backlog
            .lines
            .extend(lines.into_iter().filter_map(|it| Some((it.trcs.first()?.id().isd, it))));
        if !backlog.has_writer && !backlog.lines.is_empty() {
            let (certs, folder) = (self.clone(), Folder::new(dir.root()));
            let writer = std::thread::Builder::new().spawn(move || certs.work_off(&folder));
            backlog.has_writer = writer.is_ok();
            backlog.note(writer.err().map(|error| error.to_string()));
        }
    }

    pub fn report(&self, snapshot: &mut Snapshot) {
        if let Some(error) = &self.backlog().error {
            snapshot.alarm(format!("a new TRC could not be saved in certs/: {error}"));
        }
    }

    fn work_off(&self, folder: &Folder) {
        // Nothing waits for this, and all replicas do it while new certificates spread.
        let _ = rustix::process::nice(19);
        loop {
            let (mut lines, mut error) = (std::mem::take(&mut self.backlog().lines), None);
            lines.retain(|_, Line { trcs, admitted }| {
                folder
                    .keep_trcs(trcs, *admitted)
                    .map_err(|it| error = Some(it.to_string()))
                    .is_err()
            });
            let (mut backlog, has_failed) = (self.backlog(), error.is_some());
            lines.append(&mut backlog.lines);
            (backlog.has_writer, backlog.lines) = (!lines.is_empty(), lines);
            backlog.note(error);
            if !backlog.has_writer {
                return;
            }
            drop(backlog);
            std::thread::sleep(RETRY_GAP * u32::from(has_failed));
        }
    }

    fn backlog(&self) -> MutexGuard<'_, Backlog> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Backlog {
    fn note(&mut self, error: Option<String>) {
        if let (None, Some(error)) = (&self.error, &error) {
            tracing::warn!(%error, "a TRC could not be saved in certs/");
        }
        self.error = error;
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::time::Instant;

    use tessa_clock::Wall;
    use tessa_trust::Domain;
    use tessa_wire::IsdAs;

    use super::*;

    #[test]
    fn a_trc_that_cannot_be_saved_raises_an_alarm_until_it_is() {
        let (dir, certs) = (tempfile::tempdir().unwrap(), Certs::default());
        let domain = Domain::with_members(&[IsdAs::new(1, 1)], &[], Wall::from_secs(1_800_000_000));
        let trcs = vec![domain.trc().clone()];
        let await_alarms = |count| {
            let began = Instant::now();
            loop {
                let mut snapshot = Snapshot::default();
                certs.report(&mut snapshot);
                if snapshot.alarms().len() == count {
                    return;
                }
                assert!(began.elapsed().as_secs() < 120, "{:?}", snapshot.alarms());
                std::thread::sleep(RETRY_GAP / 20);
            }
        };
        fs::write(dir.path().join("certs"), "no folder").unwrap();
        certs.save(&NetDir::new(dir.path()), vec![Line { trcs: trcs.clone(), admitted: false }]);
        await_alarms(1);
        fs::remove_file(dir.path().join("certs")).unwrap();
        await_alarms(0);
        assert_eq!(Folder::new(dir.path()).trcs().unwrap(), trcs);
    }
}

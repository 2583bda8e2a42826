//! A replica that has missed a change of its member's folder leaves the member's work to siblings that have it.

use std::collections::BTreeMap;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_ops::Snapshot;
use tessa_proto::tessa::{Hearing, Heartbeat};

/// Replicas are reloaded one after the other. That changes no speaker, and raises no alarm, if it takes no longer.
const RELOAD_TAKES: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Outdated {
    /// How many acts have changed what it runs with. A count, so that some replica is always up to date.
    pub changes: u64,
    /// The last heartbeat of each connected sibling.
    siblings: BTreeMap<u8, Heartbeat>,
    behind_since: Option<Mono>,
}

impl Outdated {
    pub fn on_heartbeat(&mut self, sibling: u8, beat: &Heartbeat) {
        self.siblings.insert(sibling, beat.clone());
    }

    pub fn on_gone(&mut self, sibling: u8) {
        self.siblings.remove(&sibling);
    }

    /// Whether a sibling has a later folder, or a trusted key while this replica has none. One that hears fewer
    /// routers does not count, since it can give way only to a replica that is able. Nor does the folder of one that ails.
    pub fn judge(&mut self, own: &Hearing, can_sign: bool, is_speaking: bool, now: Mono) -> bool {
        let is_behind = self.siblings.values().any(|it| it.changes > self.changes);
        self.behind_since = is_behind.then(|| self.behind_since.unwrap_or(now));
        let heard = |it: &Hearing| it.up.len() + it.down.len();
        let hears_fewer = |it: &Hearing| !it.unheard.is_empty() && heard(it) < heard(own);
        let is_due = !is_speaking || self.has_lasted(now);
        let mut heirs =
            self.siblings.values().filter(|it| !it.hearing.as_ref().is_some_and(hears_fewer));
        heirs.any(|it| {
            is_due && it.changes > self.changes && !it.ailing || !can_sign && it.able && it.can_sign
        })
    }

    fn has_lasted(&self, now: Mono) -> bool {
        self.behind_since.is_some_and(|since| since + RELOAD_TAKES <= now)
    }

    pub fn report(&self, now: Mono, snapshot: &mut Snapshot) {
        if self.has_lasted(now) {
            snapshot.alarm(
                "another replica runs with later settings or secrets; export to this one, and reload it",
            );
        }
    }
}

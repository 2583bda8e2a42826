//! A replica that has missed a change of its member's folder leaves the member's work to siblings that have it.

use std::collections::BTreeMap;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_ops::Snapshot;
use tessa_proto::tessa::Heartbeat;

/// Replicas are reloaded one after the other. That changes no speaker, and raises no alarm, if it takes no longer.
const RELOAD_TAKES: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Outdated {
    /// How many acts have changed what it runs with. A count, so that some replica is always up to date.
    pub changes: u64,
    /// The same for each sibling, as last heard, and whether that one is connected and can sign.
    siblings: BTreeMap<u8, (u64, bool)>,
    behind_since: Option<Mono>,
}

impl Outdated {
    pub fn on_heartbeat(&mut self, sibling: u8, beat: &Heartbeat) {
        self.siblings.insert(sibling, (beat.changes, beat.able && beat.can_sign));
    }

    pub fn on_gone(&mut self, sibling: u8) {
        self.siblings.entry(sibling).and_modify(|it| it.1 = false);
    }

    /// Whether a sibling has a later folder, or a trusted key while this replica has none.
    pub fn judge(&mut self, can_sign: bool, is_speaking: bool, now: Mono) -> bool {
        let is_behind = self.siblings.values().any(|it| it.0 > self.changes);
        self.behind_since = is_behind.then(|| self.behind_since.unwrap_or(now));
        is_behind && (!is_speaking || self.has_lasted(now))
            || !can_sign && self.siblings.values().any(|it| it.1)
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

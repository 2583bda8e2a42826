//! Logs when messages leave a link, and when they may return to it.

use std::collections::BTreeMap;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_path::Link;

use crate::AvoidedLink;

/// A link has at most one line in this time, however it flaps. A shorter absence may get none.
const LOOK_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct AvoidanceLog {
    /// The links that the log says are avoided, and since when.
    told: BTreeMap<Link, Mono>,
    look_at: Mono,
}

impl AvoidanceLog {
    #[inline]
    pub fn follow(&mut self, now: Mono, avoided: impl FnOnce() -> Vec<AvoidedLink>) {
        if now >= self.look_at {
            self.look_at = now + LOOK_EVERY;
            self.tell(now, avoided());
        }
    }

    #[cold]
    fn tell(&mut self, now: Mono, avoided: Vec<AvoidedLink>) {
        let mut ended = std::mem::take(&mut self.told);
        for AvoidedLink { link, avoided_for, declared_down } in avoided {
            let since = ended.remove(&link).unwrap_or_else(|| {
                let why = if declared_down { "declared_down" } else { "losing_packets" };
                let ms_ago = avoided_for.as_millis() as u64;
                tracing::info!(%link, why, ms_ago, "traffic has left a link");
                now - avoided_for
            });
            self.told.insert(link, since);
        }
        for (link, since) in ended {
            tracing::info!(%link, after_s = (now - since).as_secs(), "traffic may use a link again");
        }
    }
}

//! What gateways and tunnels tell their operators about messages, paths and links.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Serialize, Serializer};
use tessa_endpoint::{AvoidedLink, Host, SendError, Status};
use tessa_ops::{Histogram, Snapshot};

/// A link that is avoided for so long raises an alarm. By then its owners would have declared a
/// dead link down twice over (promise 4 gives them 5 s), so they probably do not see the fault.
const AVOIDED_TOO_LONG: Duration = Duration::from_secs(10);

/// What became of a message, in the words of replies, audit records and metrics.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    Acknowledged,
    NotSent,
    Unknown,
}

impl Outcome {
    const ALL: [Outcome; 3] = [Outcome::Acknowledged, Outcome::NotSent, Outcome::Unknown];

    pub fn of<T>(result: &Result<T, SendError>) -> Outcome {
        match result {
            Ok(_) => Outcome::Acknowledged,
            Err(SendError::NotSent(_)) => Outcome::NotSent,
            Err(SendError::Unknown(_)) => Outcome::Unknown,
        }
    }

    fn word(self) -> &'static str {
        ["acknowledged", "not_sent", "unknown"][self as usize]
    }
}

impl Serialize for Outcome {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.word())
    }
}

/// Counts messages by outcome, and how long they took.
#[derive(Default)]
pub(crate) struct Meter {
    outcomes: [AtomicU64; 3],
    delays: Histogram,
}

impl Meter {
    pub fn record(&self, outcome: Outcome, delay: Duration) {
        self.outcomes[outcome as usize].fetch_add(1, Relaxed);
        if outcome == Outcome::Acknowledged {
            self.delays.record(delay);
        }
    }

    pub fn report(&self, total: &'static str, seconds: &'static str, snapshot: &mut Snapshot) {
        for outcome in Outcome::ALL {
            let count = self.outcomes[outcome as usize].load(Relaxed);
            snapshot.counter(total, &[("outcome", outcome.word())], count);
        }
        snapshot.histogram(seconds, &self.delays);
    }
}

/// The state of a host, and of the messages that `sent` has counted.
pub(crate) async fn snapshot(host: &Host, sent: &Meter) -> Snapshot {
    let mut snapshot = Snapshot::default();
    sent.report("tessa_messages_sent_total", "tessa_send_delay_seconds", &mut snapshot);
    match host.status().await {
        Ok(status) => report(&status, &mut snapshot),
        Err(error) => snapshot.alarm(error.to_string()),
    }
    snapshot
}

fn report(status: &Status, snapshot: &mut Snapshot) {
    snapshot.counter("tessa_host_packets_total", &[], status.stats.packets_sent);
    snapshot.counter("tessa_host_timeouts_total", &[], status.stats.timeouts);
    snapshot.counter("tessa_host_rejected_packets_total", &[], status.stats.rejected);
    snapshot.gauge("tessa_host_sessions", &[("direction", "in")], status.sessions_in as f64);
    snapshot.gauge("tessa_host_sessions", &[("direction", "out")], status.sessions_out as f64);
    snapshot.gauge("tessa_host_inbox_bytes", &[], status.inbox_bytes as f64);
    // Just after a reload, a network has a route under each policy. A series may appear only once.
    let routes: BTreeMap<_, _> = status.routes.iter().map(|route| (route.dst, route)).collect();
    for (dst, route) in routes {
        let labels = [("to", &*dst.to_string())];
        snapshot.gauge("tessa_paths", &labels, route.paths as f64);
        snapshot.gauge("tessa_spare_paths", &labels, route.spares as f64);
    }
    for link in &status.avoided {
        report_link(link, snapshot);
    }
}

fn report_link(link: &AvoidedLink, snapshot: &mut Snapshot) {
    let [(near, near_id), (far, far_id)] = link.link.0;
    let name = format!("{near}#{near_id} to {far}#{far_id}");
    let why = if link.declared_down { "declared_down" } else { "losing_packets" };
    let seconds = link.avoided_for.as_secs_f64();
    snapshot.gauge("tessa_link_avoided_seconds", &[("link", &name), ("why", why)], seconds);
    if !link.declared_down && link.avoided_for >= AVOIDED_TOO_LONG {
        snapshot.alarm(format!(
            "the link from {name} has been avoided for {seconds:.0} s, since messages get lost on it, but \
             is not declared down; tell its owners, {near} and {far}"
        ));
    }
}

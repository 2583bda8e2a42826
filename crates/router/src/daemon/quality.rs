//! What a router shows of a link's loss and round trip.

use serde_json::{Value, json};
use tessa_ops::Snapshot;

use crate::watch::Quality;

/// Adds the metrics and alarms of the link with that label and description, and fills in its `status`.
pub fn describe(
    quality: Quality,
    (label, subject): (&str, &str),
    snapshot: &mut Snapshot,
    status: &mut Value,
) {
    let round_trip = quality.round_trip.map(|it| it.as_secs_f64());
    if let Some(seconds) = round_trip {
        snapshot.gauge("tessa_link_round_trip_seconds", &[("link", label)], seconds);
    }
    status["round_trip_ms"] = json!(round_trip.map(|seconds| (seconds * 1e6).round() / 1e3));
    status["loss_measured"] = quality.is_measured.into();
    let directions = [
        ("in", "that come in over it", quality.incoming),
        ("out", "that go out over it", quality.outgoing),
    ];
    for (direction, words, loss) in directions {
        let Some(loss) = loss else { continue };
        let labels = [("link", label), ("direction", direction)];
        snapshot.gauge("tessa_link_loss_ratio", &labels, loss.ratio());
        snapshot.gauge("tessa_link_congestion_loss_ratio", &labels, loss.congestion_ratio());
        snapshot.gauge("tessa_link_lossy", &labels, u8::from(loss.is_lossy).into());
        status["loss"][direction] = json!({
            "sent": loss.sent,
            "lost": loss.lost,
            "ratio": loss.ratio(),
            "lossy": loss.is_lossy,
            "congestion_ratio": loss.congestion_ratio(),
            "congested": loss.is_congested(),
        });
        if loss.is_lossy {
            snapshot.alarm(format!(
                "{subject} loses {:.1}% of the packets {words} ({} of {})",
                100.0 * loss.ratio(),
                loss.lost,
                loss.sent
            ));
        }
    }
}

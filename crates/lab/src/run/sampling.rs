//! When to look at the processes during a run. Looking costs CPU too, so it is done sparingly.

use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use super::Stage;
use crate::layout::Role;
use crate::measure::Meter;
use crate::scenario::Action;

/// The time after an event that its figures cover.
pub(super) const AFTER_EVENT: Duration = Duration::from_secs(5);
/// Up to this many replicas are asked for their counters every second.
const FEW_REPLICAS: usize = 200;
/// During a run, PSS is read again when memory has grown by this share.
const GROWTH: f64 = 0.1;

/// Samples CPU time every second, so that little is missed of a killed process, and memory less often.
pub(super) fn usage(meter: &Meter, over: &Receiver<()>) {
    for second in 1.. {
        if !wait(over, Instant::now() + Duration::from_secs(1)) || meter.cpu().is_err() {
            return;
        }
        if second % 4 == 0 && meter.memory_mib(GROWTH).is_err() {
            return;
        }
    }
}

/// Samples the replicas' counters around each event, and every second where signing is expected.
pub(super) fn control(stage: Stage, time_0: Instant, over: &Receiver<()>) {
    let scenario = stage.scenario;
    let after = AFTER_EVENT.as_secs_f64();
    let period = if stage.lab.nodes(Role::Control).len() <= FEW_REPLICAS { 1 } else { 30 };
    let mut times: Vec<f64> =
        (1..scenario.duration_s as u64).step_by(period).map(|s| s as f64).collect();
    for event in &scenario.events {
        // Asking many replicas is a burst of work, which must not fall among the delays of a cut.
        let ahead =
            if period > 1 && matches!(event.action, Action::Cut { .. }) { 2.0 } else { 0.6 };
        times.extend([(event.at_s - ahead).max(0.0), event.at_s + after]);
        if matches!(event.action, Action::Rollover { .. } | Action::Flood { .. }) {
            times.extend((1..AFTER_EVENT.as_secs()).map(|s| event.at_s + s as f64));
        }
    }
    times.sort_by(f64::total_cmp);
    times.dedup_by(|next, kept| *next - *kept < 0.3);
    for time in times {
        if !wait(over, time_0 + Duration::from_secs_f64(time)) || stage.meter.control().is_err() {
            return;
        }
    }
}

/// Returns false as soon as the run is over.
fn wait(over: &Receiver<()>, until: Instant) -> bool {
    over.recv_timeout(until.saturating_duration_since(Instant::now()))
        == Err(RecvTimeoutError::Timeout)
}

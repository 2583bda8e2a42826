//! When to look at the processes during a run. Looking costs CPU too, so it is done sparingly.

use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use tessa_clock::Clock;
use tessa_ops::{Trimmer, metric_sum};

use super::Stage;
use crate::layout::Role;
use crate::measure::Meter;
use crate::scenario::Action;
use crate::time::now;

/// The time after an event that its figures cover.
pub(super) const AFTER_EVENT: Duration = Duration::from_secs(5);
/// Up to this many replicas are asked for their counters every second.
const FEW_REPLICAS: usize = 200;
/// In seconds: a sweep over the replicas is spread out, since a burst of work would add to the
/// delays that are being measured. It ends this long before an event.
const SWEEP_PER_REPLICA: f64 = 0.001;
const LONGEST_SWEEP: f64 = 0.9;
const AHEAD: f64 = 0.6;
/// How often the keeper is asked for faults from outside.
const OUTSIDE_GAP: Duration = Duration::from_millis(250);
/// During a run, PSS is read again when memory has grown by this share.
const GROWTH: f64 = 0.1;
/// The least time between two lines of progress.
const LEAST_PROGRESS_S: f64 = 15.0;

/// Says how far the run has come: 20 times at most, and never in a short one.
pub(super) fn progress(stage: Stage, time_0: Instant, over: &Receiver<()>) {
    let duration_s = stage.scenario.duration_s;
    let step_s = (duration_s / 20.0).ceil().max(LEAST_PROGRESS_S);
    for at_s in (1..).map(|it| f64::from(it) * step_s).take_while(|it| *it < duration_s) {
        if !wait(over, time_0 + Duration::from_secs_f64(at_s)) {
            return;
        }
        stage.progress.say(format_args!("played {at_s} s of {duration_s}"));
    }
}

/// Samples CPU time every second, so that little is missed of a killed process, and memory less often.
pub(super) fn usage(meter: &Meter, over: &Receiver<()>) {
    let clock = Clock::system();
    let mut trimmer = Trimmer::new(clock.mono());
    for second in 1.. {
        trimmer.keep_up(clock.mono(), || {});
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
    // Those of all machines, which would otherwise all ask theirs at the same instant.
    let replicas = stage.lab.layout.nodes.iter().filter(|node| node.role == Role::Control).count();
    let period = if replicas <= FEW_REPLICAS { 1 } else { 30 };
    let sweep = (SWEEP_PER_REPLICA * replicas as f64).min(LONGEST_SWEEP);
    let mut times: Vec<f64> =
        (period..scenario.duration_s as usize).step_by(period).map(|s| s as f64).collect();
    for event in &scenario.events {
        times.extend([(event.at_s - AHEAD - sweep / 2.0).max(0.0), event.at_s + after]);
        if matches!(event.action, Action::Rollover { .. } | Action::Flood { .. }) {
            times.extend((1..AFTER_EVENT.as_secs()).map(|s| event.at_s + s as f64));
        }
    }
    times.sort_by(f64::total_cmp);
    times.dedup_by(|next, kept| *next - *kept < sweep.max(AHEAD / 2.0));
    for time in times {
        let begin = time_0 + Duration::from_secs_f64((time - sweep / 2.0).max(0.0));
        if !wait(over, begin) || stage.meter.control_over(Duration::from_secs_f64(sweep)).is_err() {
            return;
        }
    }
}

/// Asks one router each second for its batching wait. Returns the median in milliseconds, or 0 if none answered.
pub(super) fn batch_wait(stage: Stage, over: &Receiver<()>) -> f64 {
    let Ok(status) = stage.lab.keeper.status() else { return 0.0 };
    let routers = Vec::from_iter(stage.lab.layout.nodes_on(status.machine, Role::Router));
    let mut waits = Vec::new();
    while wait(over, Instant::now() + Duration::from_secs(1))
        && let Some((_, router)) = fastrand::choice(&routers)
    {
        let metrics = tessa_ops::get(router.metrics, "/metrics");
        waits.extend(metrics.map(|it| metric_sum(&it, "tessa_batch_wait_seconds")));
    }
    waits.sort_by(f64::total_cmp);
    waits.get(waits.len() / 2).map_or(0.0, |seconds| (seconds * 1e4).round() / 10.0)
}

/// Keeps the checker informed of the faults that are not the scenario's.
pub(super) fn outside(stage: Stage, over: &Receiver<()>) {
    while let (asked, Ok(status)) = (now(), stage.lab.keeper.status()) {
        stage.load.set_outside(asked, status.outside);
        if !wait(over, Instant::now() + OUTSIDE_GAP) {
            return;
        }
    }
}

/// Returns false as soon as the run is over.
fn wait(over: &Receiver<()>, until: Instant) -> bool {
    over.recv_timeout(until.saturating_duration_since(Instant::now()))
        == Err(RecvTimeoutError::Timeout)
}

//! Asks the routers, again and again, what their links carry and how they are.

use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::{Duration, Instant};

use serde::Serialize;
use tessa_ops::metric_sum;

use super::{Live, lock};
use crate::keeper::State;
use crate::layout::{NodeSpec, Role};
use crate::parallel;

/// A sweep is spread over so long, since a burst of work would add to the delays that are being watched.
const SWEEP_PER_ROUTER: Duration = Duration::from_millis(3);
const SHORTEST_SWEEP: Duration = Duration::from_millis(500);
/// Routers are left alone once no page has asked for so long.
const WATCHED_FOR: Duration = Duration::from_secs(5);

/// The outcome of one sweep.
#[derive(Clone, Default, Serialize)]
pub(super) struct Survey {
    /// Counts up.
    sweep: u64,
    /// By link: bytes a second, in both directions together.
    load: Vec<u64>,
    /// By link: what its routers say is wrong with it.
    noticed: BTreeMap<usize, String>,
}

/// What a router says of one link end.
struct Reading {
    slot: usize,
    at: Instant,
    bytes_sent: f64,
    trouble: Option<String>,
}

/// Returns when the lab has been stopped.
pub(super) fn keep_up(live: &Live) {
    let layout = &live.lab.layout;
    let routers =
        Vec::from_iter(layout.specs().into_iter().filter(|it| it.node.role == Role::Router));
    let time = SHORTEST_SWEEP.max(SWEEP_PER_ROUTER * routers.len() as u32);
    let mut earlier = BTreeMap::new();
    for sweep in 1.. {
        while lock(&live.watched).is_none_or(|at| at.elapsed() > WATCHED_FOR) {
            earlier.clear();
            sleep(Duration::from_millis(100));
        }
        let (began, Ok(status)) = (Instant::now(), live.lab.keeper.status()) else { return };
        let runs = |it: &&NodeSpec| matches!(status.nodes[it.index], State::Running(_));
        let running = Vec::from_iter(routers.iter().filter(runs));
        let mut survey =
            Survey { sweep, load: vec![0; layout.topology.links.len()], noticed: BTreeMap::new() };
        for reading in parallel::paced(&running, time, |it| read(it)).into_iter().flatten() {
            let Reading { slot, at, bytes_sent, trouble } = reading;
            if let Some((then, before)) = earlier.insert(slot, (at, bytes_sent)) {
                // A restarted router counts from zero, which gives 0 here.
                survey.load[slot / 2] += ((bytes_sent - before) / (at - then).as_secs_f64()) as u64;
            }
            survey.noticed.extend(trouble.map(|words| (slot / 2, words)));
        }
        *lock(&live.survey) = survey;
        sleep(time.saturating_sub(began.elapsed()));
    }
}

/// Nothing, if the router does not answer.
fn read(router: &NodeSpec) -> Vec<Reading> {
    let Ok(metrics) = tessa_ops::get(router.node.metrics, "/metrics") else { return Vec::new() };
    let (at, mut by_link) = (Instant::now(), BTreeMap::<&str, String>::new());
    for line in metrics.split_inclusive('\n') {
        let link = line.split_once("{link=\"").and_then(|(_, rest)| rest.split_once('"'));
        link.into_iter().for_each(|(link, _)| by_link.entry(link).or_default().push_str(line));
    }
    let readings = router.ends.iter().filter_map(|end| {
        let lines = by_link.get(end.id.to_string().as_str())?;
        let trouble =
            match ["tessa_link_up", "tessa_link_lossy"].map(|it| metric_sum(lines, it) > 0.0) {
                [false, _] => Some("routers say it is down".to_owned()),
                [true, is_lossy] => is_lossy.then(|| "routers say it loses packets".to_owned()),
            };
        let bytes_sent = metric_sum(lines, "tessa_link_bytes_out_total");
        Some(Reading { slot: end.slot, at, bytes_sent, trouble })
    });
    readings.collect()
}

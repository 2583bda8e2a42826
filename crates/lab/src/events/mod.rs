//! Playing events: on a scenario's schedule, or one at a time.

mod choose;
pub(crate) mod flood;
pub(crate) mod lie;
pub(crate) mod rollover;

use std::time::Duration;

use anyhow::Result;
pub(crate) use choose::{NEEDS_MACHINES, choose, depends_on_traffic};
use fastrand::Rng;
use tessa_clock::{Clock, Wall};

use crate::Scenario;
use crate::forecast::{Forecast, Routers};
use crate::keeper::Fault;
use crate::keeper::harm;
use crate::launch::Lab;
use crate::layout::{Choice, Senders};
use crate::load;
use crate::scenario::{Action, Event, NodeChoice};
use crate::traffic::Flows;

/// Plays one event on a lab that is up, and says what it did. A fault is in force on return, and
/// the lab undoes it in time. "Busiest" goes by where the last scenario's flows are expected.
pub fn play_now(lab: &Lab, event: &Event) -> Result<String> {
    let mut senders = Senders::new();
    if depends_on_traffic(&event.action) {
        let mut scenario = lab.dir.scenario()?;
        // At this rate every flow counts, also in a lab that was started with no load.
        scenario.replace(Some(1e12), None);
        senders =
            Forecast::new(&Flows::draw(&scenario)?, &Routers::of(&lab.layout), &[])?.senders();
    }
    let choice = choose(&event.action, &lab.layout, &senders, &mut Rng::new())?;
    if let Some(fault) = fault(&event.action, &choice, fastrand::u64(..)) {
        lab.keeper.apply(fault, event.for_s)?;
    }
    if let Action::Stampede { endpoints } = event.action {
        load::stampede(&lab.dir, endpoints)?;
    }
    let lasts = event.for_s.map_or(Duration::MAX, Duration::from_secs_f64);
    let achieved = perform(lab, &event.action, Clock::system().now().wall, lasts)?;
    let achieved = achieved.map_or(String::new(), |rate| format!(": {rate:.0} segments a second"));
    Ok(describe(event, &choice) + &achieved)
}

/// The indices of a scenario's events, by time.
pub(crate) fn in_order(scenario: &Scenario) -> Vec<usize> {
    let mut order: Vec<usize> = (0..scenario.events.len()).collect();
    order.sort_by(|a, b| scenario.events[*a].at_s.total_cmp(&scenario.events[*b].at_s));
    order
}

/// What draws the "any" of the event at `index`.
pub(crate) fn rng(scenario: &Scenario, index: usize) -> Rng {
    Rng::with_seed(scenario.seed.rotate_left(32) ^ index as u64)
}

/// One line on an event.
pub(crate) fn describe(event: &Event, choice: &Choice) -> String {
    let lasts = event.for_s.map_or(String::new(), |seconds| format!(" for {seconds} s"));
    format!("{} {}{lasts}", event.action.name(), choice.label)
}

/// What the keeper is to do, for the events that break something.
pub(crate) fn fault(action: &Action, choice: &Choice, seed: u64) -> Option<Fault> {
    let harm = harm(action, seed)?;
    let targets = match action.nodes() {
        Some(NodeChoice::Machines(machines)) if harm.is_to_lines() => machines,
        _ if harm.is_to_links() => &choice.slots,
        _ => &choice.nodes,
    };
    Some(Fault { harm, targets: targets.clone() })
}

/// Does this machine's share of the events that are work and no fault. `at` is the same on every
/// machine. A flood returns when it is over, with the rate that it achieved.
pub(crate) fn perform(
    lab: &Lab,
    action: &Action,
    at: Wall,
    lasts: Duration,
) -> Result<Option<f64>> {
    match *action {
        Action::Rollover { isd, grace_s, new_keys } => {
            rollover::play(lab, isd, grace_s, new_keys, at).map(|()| None)
        }
        Action::Flood { from, segments_per_s, kind } => {
            flood::play(lab, from, segments_per_s, kind, lasts)
        }
        _ => Ok(None),
    }
}

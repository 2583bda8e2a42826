//! Playing events: on a scenario's schedule, or one at a time.

mod choose;

use anyhow::Result;
pub(crate) use choose::{Choice, Senders, choose, depends_on_traffic};
use fastrand::Rng;
use tessa_clock::Clock;

use crate::keeper::{Fault, Harm};
use crate::launch::Lab;
use crate::scenario::{Action, Event};

/// Plays one event on a lab that is up, and says what it did. A fault is in force on return, and
/// the lab undoes it in time.
pub fn play_now(lab: &Lab, event: &Event) -> Result<String> {
    let senders = Senders::new();
    let choice = choose(&event.action, &lab.layout, &senders, &mut Rng::new())?;
    if let Some(fault) = fault(&event.action, &choice) {
        lab.keeper.apply(fault, event.for_s)?;
    }
    if let Action::Rollover { isd, grace_s, new_keys } = event.action {
        crate::rollover::play(lab, isd, grace_s, new_keys, Clock::system().now().wall)?;
    }
    Ok(describe(event, &choice))
}

/// One line on an event.
pub(crate) fn describe(event: &Event, choice: &Choice) -> String {
    let lasts = event.for_s.map_or(String::new(), |seconds| format!(" for {seconds} s"));
    format!("{} {}{lasts}", event.action.name(), choice.label)
}

/// What the keeper is to do, for the events that break something.
pub(crate) fn fault(action: &Action, choice: &Choice) -> Option<Fault> {
    let (harm, targets) = match *action {
        Action::Cut { .. } => (Harm::Cut, &choice.slots),
        Action::Degrade { how, .. } => (Harm::Degrade(how), &choice.slots),
        Action::Kill { disk, .. } => (Harm::Kill(disk), &choice.nodes),
        Action::Pause { .. } => (Harm::Pause, &choice.nodes),
        Action::Isolate { .. } => (Harm::Isolate, &choice.nodes),
        Action::SkewClock { offset_s, .. } => (Harm::Skew((offset_s * 1e9) as i64), &choice.nodes),
        Action::Lie { .. } => (Harm::Lie, &choice.nodes),
        Action::Stampede { .. } | Action::Flood { .. } | Action::Rollover { .. } => return None,
    };
    Some(Fault { harm, targets: targets.clone() })
}

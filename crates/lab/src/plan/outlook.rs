//! Where the flows are expected to go as a scenario's faults come and go.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use anyhow::Result;

use crate::events::{self};
use crate::forecast::{Forecast, Routers, Traffic};
use crate::layout::{Choice, Senders};
use crate::scenario::{Action, Event};
use crate::traffic::Flows;
use crate::{Layout, Scenario};

/// A forecast can be too high, so a cut aims at this many times `min_endpoints`.
const FORECAST_MARGIN: f64 = 1.1;
/// Flows stay off a link for a while after its fault has ended.
const SHUNNED_S: f64 = 5.0;
/// The placement leaves room for the detours of so many of the first link and router faults.
const MOST_FAULTS: usize = 8;
/// At first a detour carries what was lost on top of what is new.
const SURGE: f64 = 2.0;

/// Forecasts, by the links that are out.
pub(super) struct Outlook<'a> {
    flows: &'a Flows,
    routers: Routers,
    known: BTreeMap<Vec<usize>, Forecast<'a>>,
}

impl<'a> Outlook<'a> {
    pub fn new(flows: &'a Flows, layout: &Layout) -> Outlook<'a> {
        Outlook { flows, routers: Routers::of(layout), known: BTreeMap::new() }
    }

    /// The forecast while the links `down` are out. Each holds a path for every flow, so few stay.
    pub fn without(&mut self, down: Vec<usize>) -> Result<&Forecast<'a>> {
        self.known.retain(|other, _| other.is_empty() || *other == down);
        Ok(match self.known.entry(down) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                let forecast = Forecast::new(self.flows, &self.routers, new.key())?;
                new.insert(forecast)
            }
        })
    }

    /// The most that each two nodes exchange, with no fault or just after one of `layout.choices`.
    pub fn heaviest(&mut self, scenario: &Scenario, layout: &Layout) -> Result<Traffic> {
        let usual = self.without(Vec::new())?.traffic(layout);
        let mut heaviest = usual.clone();
        let faults = events::in_order(scenario)
            .into_iter()
            .map(|index| layout.choices[index].links_out(&scenario.events[index].action, layout));
        for down in faults.filter(|down| !down.is_empty()).take(MOST_FAULTS) {
            for (nodes, rate) in self.without(down)?.traffic(layout) {
                let most = heaviest.entry(nodes).or_default();
                let usual = usual.get(&nodes).copied().unwrap_or(0.0);
                *most = most.max(usual + SURGE * (rate - usual));
            }
        }
        Ok(heaviest)
    }
}

/// Each event's targets, from where the flows are expected to go while earlier faults last.
pub(super) fn settle_events(
    scenario: &Scenario,
    layout: &Layout,
    outlook: &mut Outlook,
) -> Result<Vec<Choice>> {
    let mut choices = vec![Choice::default(); scenario.events.len()];
    for index in events::in_order(scenario) {
        let event = &scenario.events[index];
        let mut senders = Senders::new();
        if events::depends_on_traffic(&event.action) {
            let lasts =
                |other: &Event| other.for_s.is_none_or(|s| other.at_s + s + SHUNNED_S > event.at_s);
            let earlier = scenario.events.iter().zip(&choices).filter(|(other, _)| lasts(other));
            let down = earlier.flat_map(|(other, choice)| choice.links_out(&other.action, layout));
            senders = outlook.without(down.collect())?.senders();
        }
        let mut action = event.action.clone();
        if let Action::Cut { min_endpoints: Some(least), .. } = &mut action {
            *least = (f64::from(*least) * FORECAST_MARGIN) as u32;
        }
        choices[index] =
            events::choose(&action, layout, &senders, &mut events::rng(scenario, index))?;
    }
    Ok(choices)
}

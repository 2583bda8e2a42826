//! One lab over many machines that share no disk and take no remote commands.

mod place;

use std::collections::BTreeSet;
use std::fmt;
use std::net::{IpAddr, Ipv4Addr, ToSocketAddrs};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};

use crate::events::{self, Choice, Senders};
use crate::forecast::Forecast;
use crate::keeper::Keeper;
use crate::launch::Lab;
use crate::layout::{Machine, Role, Underlay};
use crate::load::Flows;
use crate::scenario::{Action, Event};
use crate::{LabDir, Layout, Scenario, input, parallel, provision};

const MAX_MACHINES: usize = 4096;
/// A forecast can be too high, so a cut aims at this many times `min_endpoints`.
const FORECAST_MARGIN: f64 = 1.1;
/// Flows stay off a link for a while after its fault has ended.
const SHUNNED_S: f64 = 5.0;

/// What [`write`] decided.
pub struct Plan {
    /// Every node's machine and addresses.
    pub layout: Layout,
    /// By machine, the messages a second that are expected to enter or leave it.
    pub messages_per_s: Vec<f64>,
    /// What the planner should know.
    pub notes: Vec<String>,
}

/// Writes keys, configuration and placement into `dir`. A machine is a host name or an address.
pub fn write(
    scenario: &Scenario,
    names: &[String],
    underlay: Underlay,
    dir: &Path,
) -> Result<Plan> {
    let dir = LabDir::new(dir)?;
    ensure!(!Keeper::is_up(&dir), "a lab is up in {}", dir.path().display());
    ensure!((1..=MAX_MACHINES).contains(&names.len()), "name 1 to {MAX_MACHINES} machines");
    let ips = parallel::map(names, |name| resolve(name).unwrap_or(Ipv4Addr::UNSPECIFIED.into()));
    let machines: Vec<_> =
        names.iter().cloned().zip(ips).map(|(name, ip)| Machine { name, ip }).collect();
    check(&machines)?;

    let mut layout = Layout::unplaced(scenario, machines, underlay);
    let flows = Flows::draw(scenario)?;
    let traffic = Forecast::new(&flows, &[])?.traffic(&layout);
    place::place(&mut layout, &traffic);
    layout.choices = settle_events(scenario, &layout, &flows)?;
    layout.address_on_machines()?;
    provision::create(&dir, &layout, scenario)?;
    Ok(Plan {
        notes: notes(&layout),
        messages_per_s: place::through_lines(&layout, &traffic),
        layout,
    })
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Layout { nodes, machines, choices, .. } = &self.layout;
        writeln!(f, "Placed {} processes on {} machines.", nodes.len(), machines.len())?;
        let mut loads: Vec<_> = self.messages_per_s.iter().zip(machines).collect();
        loads.sort_by(|a, b| b.0.total_cmp(a.0));
        let mean = self.messages_per_s.iter().sum::<f64>() / machines.len() as f64;
        let busiest =
            loads.iter().take(3).map(|(rate, machine)| format!("{} {rate:.0}", machine.name));
        writeln!(
            f,
            "Messages a second into and out of a machine: mean {mean:.0}; most on {}.",
            busiest.collect::<Vec<_>>().join(", ")
        )?;
        for (number, choice) in (1..).zip(choices) {
            writeln!(f, "Event {number} hits {}.", choice.label)?;
        }
        self.notes.iter().try_for_each(|note| writeln!(f, "Note: {note}."))
    }
}

/// Each event's targets, from where the flows are expected to go while earlier faults last.
fn settle_events(scenario: &Scenario, layout: &Layout, flows: &Flows) -> Result<Vec<Choice>> {
    let mut choices = vec![Choice::default(); scenario.events.len()];
    for index in events::in_order(scenario) {
        let event = &scenario.events[index];
        let mut senders = Senders::new();
        if events::depends_on_traffic(&event.action) {
            let lasts =
                |other: &Event| other.for_s.is_none_or(|s| other.at_s + s + SHUNNED_S > event.at_s);
            let earlier = scenario.events.iter().zip(&choices).filter(|(other, _)| lasts(other));
            let down: Vec<usize> = earlier
                .flat_map(|(other, choice)| choice.links_out(&other.action, layout))
                .collect();
            senders = Forecast::new(flows, &down)?.senders();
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

/// Makes this copy of a plan ready to run the share of the machine `name`.
pub(crate) fn join(dir: &Path, name: &str) -> Result<Lab> {
    let dir = LabDir::new(dir)?;
    let mut layout = dir.layout().context("write a plan with `tessa lab plan` first")?;
    let names = || layout.machines.iter().map(|machine| &machine.name);
    let Some(machine) = names().position(|known| known == name) else {
        bail!("the plan has no machine {name:?}{}", input::likely(name, names()));
    };
    let mut unknown =
        layout.machines.iter_mut().filter(|machine| machine.ip.is_unspecified()).peekable();
    let incomplete = unknown.peek().is_some();
    for machine in unknown {
        machine.ip = resolve(&machine.name)
            .with_context(|| format!("no address is known for the machine {:?}", machine.name))?;
    }
    check(&layout.machines)?;
    layout.follow_machines();
    let ip = layout.machines[machine].ip;
    std::net::UdpSocket::bind((ip, 0)).with_context(|| {
        format!("this is not the machine {name}: it cannot use the address {ip}")
    })?;

    let lab = Lab::claim(dir, false, layout, machine)?;
    if incomplete {
        provision::configure(&lab.dir, &lab.layout)?;
        lab.dir.save_layout(&lab.layout)?;
    }
    lab.prepare()?;
    Ok(lab)
}

/// An IPv4 address if the name has one.
fn resolve(name: &str) -> Option<IpAddr> {
    (name, 0).to_socket_addrs().ok()?.map(|addr| addr.ip()).min()
}

fn check(machines: &[Machine]) -> Result<()> {
    let (mut names, mut ips) = (BTreeSet::new(), BTreeSet::new());
    for Machine { name, ip } in machines {
        ensure!(!name.is_empty(), "a machine's name is empty; look for a stray comma");
        ensure!(names.insert(name), "the machine {name} is named twice");
        ensure!(
            ip.is_unspecified() || ips.insert(*ip),
            "{name} has the address {ip}, like another machine"
        );
    }
    let kinds: BTreeSet<_> = ips.iter().map(|ip| (ip.is_ipv4(), ip.is_loopback())).collect();
    ensure!(
        kinds.len() <= 1,
        "the machines cannot reach each other: their addresses mix IPv4 and IPv6, or loopback \
         and others; give addresses in place of names"
    );
    Ok(())
}

fn notes(layout: &Layout) -> Vec<String> {
    let mut notes = Vec::new();
    let unknown = layout.machines.iter().filter(|machine| machine.ip.is_unspecified()).count();
    if unknown > 0 {
        notes.push(format!(
            "{unknown} names are unknown here; each machine will look them up itself"
        ));
    }
    let mut seen = BTreeSet::new();
    let nodes = layout.nodes.iter().filter(|node| node.role != Role::Host);
    let sharing =
        nodes.filter(|node| !seen.insert((node.network, node.role, node.machine))).count();
    if sharing > 0 {
        notes.push(format!(
            "with so few machines, {sharing} routers or replicas share one with their own kind"
        ));
    }
    notes
}

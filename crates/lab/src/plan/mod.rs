//! One lab over many machines that share no disk.

mod fleet;
mod outlook;
mod place;
mod work;

use std::collections::BTreeSet;
use std::fmt;
use std::net::{IpAddr, Ipv4Addr, ToSocketAddrs};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};

pub use self::fleet::Fleet;
pub(crate) use self::fleet::USUAL_CORES;
use self::outlook::{Outlook, settle_events};
use self::work::Work;
use crate::forecast::Traffic;
use crate::keeper::Keeper;
use crate::launch::Lab;
use crate::layout::{Machine, Role, Underlay};
use crate::traffic::Flows;
use crate::{LabDir, Layout, Scenario, input, parallel, provision};

/// What [`write`] decided.
pub struct Plan {
    /// Every node's machine and addresses.
    pub layout: Layout,
    /// The messages a second that are expected between each two machines.
    ways: Traffic,
    /// What the planner should know.
    pub notes: Vec<String>,
}

/// Writes keys, configuration and placement into `dir`.
pub fn write(scenario: &Scenario, fleet: &Fleet, underlay: Underlay, dir: &Path) -> Result<Plan> {
    let dir = LabDir::new(dir)?;
    ensure!(!Keeper::is_up(&dir), "a lab is up in {}", dir.path().display());
    fleet.check()?;
    ensure!(
        !scenario.emulates_machines(),
        "`machines`, `stall` and `starve` are emulated on one machine; play this with `tessa lab run`"
    );
    let names = &fleet.names;
    let ips = parallel::map(names, |name| resolve(name).unwrap_or(Ipv4Addr::UNSPECIFIED.into()));
    let machines: Vec<_> =
        names.iter().cloned().zip(ips).map(|(name, ip)| Machine { name, ip }).collect();
    check(&machines)?;

    let mut layout = Layout::unplaced(scenario, machines, underlay);
    let flows = Flows::draw(scenario)?;
    let mut outlook = Outlook::new(&flows, &layout);
    layout.choices = settle_events(scenario, &layout, &mut outlook)?;
    let traffic = outlook.heaviest(scenario, &layout)?;
    let demands = work::demands(&layout, &traffic, &scenario.load);
    let loads = place::place(&mut layout, demands, fleet);
    if scenario.hits_a_machine() {
        // Only now is it known who shares that machine.
        layout.choices = settle_events(scenario, &layout, &mut outlook)?;
    }
    let ways = place::between_machines(&layout, &outlook.without(Vec::new())?.traffic(&layout));
    layout.address_on_machines()?;
    provision::create(&dir, &layout, scenario)?;
    let mut notes = notes(&layout);
    notes.extend(overload(&loads, fleet));
    Ok(Plan { notes, ways, layout })
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Layout { nodes, machines, choices, .. } = &self.layout;
        writeln!(f, "Placed {} processes on {} machines.", nodes.len(), machines.len())?;
        let mut lines = vec![0.0; machines.len()];
        for (&(a, b), rate) in &self.ways {
            lines[a] += rate;
            lines[b] += rate;
        }
        let mut loads: Vec<(&f64, _)> = lines.iter().zip(machines).collect();
        loads.sort_by(|a, b| b.0.total_cmp(a.0));
        let mean = lines.iter().sum::<f64>() / machines.len() as f64;
        let busiest =
            loads.iter().take(3).map(|(rate, machine)| format!("{} {rate:.0}", machine.name));
        writeln!(
            f,
            "Messages a second into and out of a machine: mean {mean:.0}; most on {}.",
            busiest.collect::<Vec<_>>().join(", ")
        )?;
        if let Some((&(a, b), rate)) = self.ways.iter().max_by(|a, b| a.1.total_cmp(b.1)) {
            let [a, b] = [a, b].map(|machine| &machines[machine].name);
            writeln!(f, "Between two machines: at most {rate:.0}, between {a} and {b}.")?;
        }
        for (number, choice) in (1..).zip(choices) {
            writeln!(f, "Event {number} is expected to hit {}.", choice.label)?;
        }
        self.notes.iter().try_for_each(|note| writeln!(f, "Note: {note}."))
    }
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

/// A note, if some machines are expected to run out of CPU.
fn overload(loads: &[Work], fleet: &Fleet) -> Option<String> {
    let shares = loads.iter().zip(fleet.capacities()).map(|(load, full)| load.cores / full.cores);
    let over: Vec<_> = shares.zip(&fleet.names).filter(|(share, _)| *share > 1.0).collect();
    let (share, name) = over.iter().max_by(|a, b| a.0.total_cmp(&b.0))?;
    Some(format!(
        "{} of the machines may run out of CPU; {name} needs about {share:.1} times what it can spare",
        over.len()
    ))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::{Action, Event, NodeChoice};

    #[test]
    fn a_plan_says_when_its_machines_are_too_small() {
        let mut scenario = Scenario::built_in();
        scenario.load.messages_per_s = 400_000.0;
        let warns = |cores| {
            let names = (1..=4).map(|last| format!("192.0.2.{last}")).collect();
            let fleet = Fleet { names, cores: vec![cores], ..Fleet::default() };
            let dir = tempfile::tempdir().unwrap();
            let plan = write(&scenario, &fleet, Underlay::default(), dir.path()).unwrap();
            plan.to_string().contains("4 of the machines may run out of CPU")
        };
        assert!(warns(1) && !warns(16));
    }

    #[test]
    fn the_busiest_machine_is_settled_after_placement_and_needs_a_second_one() {
        let mut scenario = Scenario::built_in();
        let action = Action::Pause { nodes: NodeChoice::BusiestMachine };
        scenario.events = vec![Event { at_s: 1.0, for_s: None, action }];
        let plan = |machines| {
            let names = (1..=machines).map(|last| format!("192.0.2.{last}")).collect();
            let fleet = Fleet { names, ..Fleet::default() };
            write(&scenario, &fleet, Underlay::default(), tempfile::tempdir().unwrap().path())
        };
        let Layout { nodes, choices, .. } = plan(4).unwrap().layout;
        let machine = nodes[choices[0].nodes[0]].machine;
        let there: Vec<_> = (0..nodes.len()).filter(|at| nodes[*at].machine == machine).collect();
        assert_eq!(choices[0].nodes, there);
        assert!(there.len() < nodes.len() / 2);
        assert!(plan(1).err().unwrap().to_string().contains("two or more machines"));
    }
}

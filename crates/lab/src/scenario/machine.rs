//! Emulated machines: groups of a lab's processes that share a line, and are harmed together.

use serde::{Deserialize, Serialize};

use super::parse_event::{Names, matching};
use crate::input::{InputError, Source, Spanned, likely};
use crate::topology::{self, Capacity, Node, Topology};

/// Some of the lab's processes, behind one line.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MachineSpec {
    /// What events call it.
    pub name: String,
    /// Its nodes' names, with `*` as a wildcard. No node is on two machines.
    pub nodes: Vec<String>,
    /// What it can send, and what it can receive.
    pub line: Line,
}

/// One direction of a machine's line. What is `None` was not stated.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Line {
    /// Its rate in bytes, and its queue.
    pub capacity: Capacity,
    /// Its rate in datagrams. Unlimited by default.
    pub datagrams_per_s: Option<f64>,
}

/// Which of a line's two queues.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Direction {
    /// For what the machine sends.
    Out,
    /// For what it receives.
    In,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct RawMachine {
    name: Spanned<String>,
    nodes: Spanned<Names>,
    bandwidth_mbit: Option<Spanned<f64>>,
    datagrams_per_s: Option<Spanned<f64>>,
    queue_ms: Option<Spanned<f64>>,
}

/// Stands for every machine in an event.
const ALL: &str = "all";

impl MachineSpec {
    /// Whether `node` runs on it.
    pub fn holds(&self, node: &Node) -> bool {
        self.nodes.iter().any(|pattern| node.matches(pattern))
    }
}

impl Direction {
    /// In the order in which a datagram meets them, which is also that of their numbers.
    pub const BOTH: [Direction; 2] = [Direction::Out, Direction::In];
}

impl Line {
    pub(super) fn check(
        source: Source,
        bandwidth_mbit: &Option<Spanned<f64>>,
        datagrams_per_s: &Option<Spanned<f64>>,
        queue_ms: &Option<Spanned<f64>>,
    ) -> Result<Line, InputError> {
        Ok(Line {
            capacity: Capacity::check(source, bandwidth_mbit, queue_ms)?,
            datagrams_per_s: source.optional("datagrams_per_s", datagrams_per_s, 1.0, 1e9)?,
        })
    }

    /// This, with what it does not state taken from `other`.
    pub fn or(self, other: Line) -> Line {
        let datagrams_per_s = self.datagrams_per_s.or(other.datagrams_per_s);
        Line { capacity: self.capacity.or(other.capacity), datagrams_per_s }
    }
}

pub(super) fn check(
    source: Source,
    raw: &[RawMachine],
    topology: &Topology,
) -> Result<Vec<MachineSpec>, InputError> {
    let all = if raw.is_empty() { Vec::new() } else { topology::nodes(topology) };
    let (mut machines, mut owners) = (Vec::<MachineSpec>::new(), vec![None; all.len()]);
    for RawMachine { name, nodes, bandwidth_mbit, datagrams_per_s, queue_ms } in raw {
        if name.value == ALL {
            return Err(source.at(name, "`all` stands for every machine; choose another name"));
        }
        if machines.iter().any(|machine| machine.name == name.value) {
            return Err(source.at(name, format!("two machines are called {:?}", name.value)));
        }
        let machine = MachineSpec {
            name: name.value.clone(),
            nodes: matching(source, nodes, &all, &[])?,
            line: Line::check(source, bandwidth_mbit, datagrams_per_s, queue_ms)?,
        };
        for (node, owner) in all.iter().zip(&mut owners).filter(|(node, _)| machine.holds(node)) {
            if let Some(other) = owner.replace(&name.value) {
                let problem = format!("{} is already on the machine {other:?}", node.name);
                return Err(source.at(nodes, problem));
            }
        }
        machines.push(machine);
    }
    Ok(machines)
}

/// The positions of the machines that an event's `machine` names.
pub(super) fn named(
    source: Source,
    names: &Spanned<Names>,
    machines: &[MachineSpec],
) -> Result<Vec<usize>, InputError> {
    if machines.is_empty() {
        return Err(
            source.at(names, "there is no machine; list some under the scenario's `machines`")
        );
    }
    if names.value.0.is_empty() {
        return Err(source.at(names, "`machine` is empty; name one, or `all`"));
    }
    let known = || machines.iter().map(|machine| machine.name.as_str()).chain([ALL]);
    if let Some(name) = names.value.0.iter().find(|name| known().all(|it| it != *name)) {
        return Err(
            source.at(names, format!("there is no machine {name:?}{}", likely(name, known())))
        );
    }
    let is_named =
        |at: &usize| names.value.0.iter().any(|it| it == ALL || *it == machines[*at].name);
    Ok((0..machines.len()).filter(is_named).collect())
}

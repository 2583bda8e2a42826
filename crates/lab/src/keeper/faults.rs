//! The faults in force. They may overlap: a link or node recovers when the last one on it ends.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use nix::sys::signal::Signal;
use serde::{Deserialize, Serialize};
use tessa_check::history::SECOND;
use tessa_check::history::{Nanos, Rollover};

use super::State;
use super::processes::Processes;
use super::server::Caller;
use super::throttle::Throttle;
use crate::emulate::{FaultTable, MachineTable};
use crate::measure::Usage;
use crate::scenario::Action;
use crate::scenario::{Degradation, Direction, Disk, Line, Noise, Stalls};
use crate::time::now;
use crate::{LabDir, Layout};

/// An event with its targets settled.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// What is done to them.
    pub harm: Harm,
    /// The slots of sending link ends for a harm to links, emulated machines' positions for one to
    /// their lines, and node indices for the rest.
    pub targets: Vec<usize>,
}

/// What a fault does to each of its targets.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Harm {
    /// Drops what a link end sends.
    Cut,
    /// Mistreats what a link end sends.
    Degrade(Degradation),
    /// Drops what a link end sends, in bursts.
    Noise(Noise),
    /// SIGKILL, and in the end a restart on this disk.
    Kill(Disk),
    /// SIGSTOP.
    Pause,
    /// Cuts a node off from routers and replicas.
    Isolate,
    /// SIGSTOP and SIGCONT, again and again.
    Stall(Stalls),
    /// The same, so that the nodes together get so many cores.
    Starve { cores: f64 },
    /// Changes what a machine can send, and what it can receive.
    Line([Line; 2]),
    /// Drops a machine's datagrams, in bursts.
    Drop(Noise),
    /// Shifts a node's wall clock by so many nanoseconds.
    Skew(i64),
    /// Has a replica put bad segments into its answers.
    Lie,
    /// Nothing: the caller replaces the roots. It is listed for a moment, so that a run hears of it.
    Rollover(Rollover),
}

/// A fault that is not the present run's own.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outside {
    /// What it does.
    pub fault: Fault,
    /// When it began, unless a signal from elsewhere caused it.
    pub since: Option<Nanos>,
}

impl Harm {
    /// Whether its targets are link ends.
    pub fn is_to_links(self) -> bool {
        matches!(self, Harm::Cut | Harm::Degrade(_) | Harm::Noise(_))
    }

    /// Whether its targets are emulated machines.
    pub fn is_to_lines(self) -> bool {
        matches!(self, Harm::Line(_) | Harm::Drop(_))
    }

    fn sends_stops(self) -> bool {
        matches!(self, Harm::Pause | Harm::Stall(_) | Harm::Starve { .. })
    }
}

const ROLLOVER_LISTED_FOR: Duration = Duration::from_secs(2);

pub(super) struct Faults {
    table: FaultTable,
    /// The emulated machines' table, and the line that each has of its own.
    machines: Option<(MachineTable, Vec<Line>)>,
    /// Oldest first.
    active: Vec<Active>,
}

struct Active {
    fault: Fault,
    since: Nanos,
    until: Option<Instant>,
    owner: Caller,
    throttle: Option<(Throttle, Usage)>,
}

impl Faults {
    pub fn open(dir: &LabDir, layout: &Layout) -> Result<Faults> {
        let lines = Vec::from_iter(layout.emulated.iter().map(|machine| machine.line));
        let table = (!lines.is_empty()).then(|| MachineTable::open(&dir.machines())).transpose()?;
        let machines = table.map(|table| (table, lines));
        Ok(Faults { table: FaultTable::open(&dir.faults())?, machines, active: Vec::new() })
    }

    pub fn apply(
        &mut self,
        fault: Fault,
        lasts: Option<Duration>,
        owner: Caller,
        processes: &mut Processes,
    ) -> Result<()> {
        let layout = processes.layout();
        let count = match fault.harm {
            harm if harm.is_to_links() => layout.end_addrs.len(),
            harm if harm.is_to_lines() => layout.emulated.len(),
            _ => layout.nodes.len(),
        };
        ensure!(fault.targets.iter().all(|target| *target < count), "the fault is for another lab");
        let (since, mut until) = (now(), lasts.map(|lasts| Instant::now() + lasts));
        match fault.harm {
            Harm::Kill(disk) => {
                if disk == Disk::Old {
                    processes.check_old_disks(&fault.targets)?;
                }
                processes.kill(&fault.targets, State::Killed);
            }
            Harm::Pause => processes.signal(&fault.targets, Signal::SIGSTOP),
            Harm::Rollover(_) => until = Some(Instant::now() + ROLLOVER_LISTED_FOR),
            _ => {}
        }
        let throttle = Throttle::new(fault.harm, Instant::now()).map(|it| (it, Usage::default()));
        self.active.push(Active { fault: fault.clone(), since, until, owner, throttle });
        self.write_table(&fault);
        Ok(())
    }

    /// Nodes started by hand are free of the kills and pauses that hit their earlier processes.
    pub fn forget_signals(&mut self, nodes: &[usize]) {
        for Active { fault, .. } in &mut self.active {
            if matches!(fault.harm, Harm::Kill(_) | Harm::Pause) {
                fault.targets.retain(|node| !nodes.contains(node));
            }
        }
    }

    /// The faults of others than `run`, and the nodes that signals from elsewhere have stopped.
    pub fn outside(&self, run: Option<Caller>, nodes: &[State]) -> Vec<Outside> {
        let played = self.active.iter().filter(|active| Some(active.owner) != run);
        let played = played.map(|it| Outside { fault: it.fault.clone(), since: Some(it.since) });
        let is_ours = |node| {
            self.active
                .iter()
                .any(|it| it.fault.harm.sends_stops() && it.fault.targets.contains(&node))
        };
        let signalled = nodes.iter().enumerate().filter_map(|(node, state)| {
            let harm = match state {
                State::Paused(_) if !is_ours(node) => Harm::Pause,
                State::Died(cause) if cause == Signal::SIGKILL.as_str() => Harm::Kill(Disk::Kept),
                _ => return None,
            };
            Some(Outside { fault: Fault { harm, targets: vec![node] }, since: None })
        });
        played.chain(signalled).collect()
    }

    /// When there is next something to undo or to throttle.
    pub fn next_due(&self) -> Option<Instant> {
        let throttles = self.active.iter().filter_map(|it| Some(it.throttle.as_ref()?.0.due));
        self.active.iter().filter_map(|active| active.until).chain(throttles).min()
    }

    /// Stops the nodes of slow machines, or lets them go on, where that is due.
    pub fn throttle(&mut self, processes: &Processes) {
        for index in 0..self.active.len() {
            let (now, Active { fault, throttle, .. }) = (Instant::now(), &mut self.active[index]);
            let Some((throttle, usage)) = throttle.as_mut().filter(|it| it.0.due <= now) else {
                continue;
            };
            let was_holding = throttle.is_holding;
            throttle.advance(now, || usage.read(processes.pids(&fault.targets)));
            if throttle.is_holding != was_holding {
                self.stop_or_continue(&self.active[index].fault.targets, processes);
            }
        }
    }

    /// A node runs only while no fault holds it.
    fn stop_or_continue(&self, nodes: &[usize], processes: &Processes) {
        let (held, free): (Vec<_>, Vec<_>) = nodes.iter().partition(|node| self.holds(**node));
        processes.signal(&held, Signal::SIGSTOP);
        processes.signal(&free, Signal::SIGCONT);
    }

    fn holds(&self, node: usize) -> bool {
        let is_holding = |it: &&Active| {
            it.fault.harm == Harm::Pause || it.throttle.as_ref().is_some_and(|it| it.0.is_holding)
        };
        self.active.iter().filter(is_holding).any(|it| it.fault.targets.contains(&node))
    }

    pub fn undo_due(&mut self, processes: &mut Processes) -> Result<()> {
        let now = Instant::now();
        self.undo(|active| active.until.is_some_and(|until| until <= now), processes)
    }

    pub fn undo_all_of(&mut self, owner: Caller, processes: &mut Processes) -> Result<()> {
        self.undo(|active| active.owner == owner, processes)
    }

    fn undo(&mut self, over: impl Fn(&Active) -> bool, processes: &mut Processes) -> Result<()> {
        let mut outcome = Ok(());
        while let Some(index) = self.active.iter().position(&over) {
            let Active { mut fault, .. } = self.active.remove(index);
            self.write_table(&fault);
            match fault.harm {
                Harm::Kill(disk) => {
                    fault.targets.retain(|node| self.like(fault.harm, *node).next().is_none());
                    outcome = outcome.and(processes.restart(&fault.targets, disk));
                    fault.targets.retain(|node| self.holds(*node));
                    processes.signal(&fault.targets, Signal::SIGSTOP);
                }
                harm if harm.sends_stops() => self.stop_or_continue(&fault.targets, processes),
                _ => {}
            }
        }
        outcome
    }

    /// The harms of the same kind as `harm` that are in force on `target`, oldest first.
    fn like(&self, harm: Harm, target: usize) -> impl Iterator<Item = Harm> {
        let faults = self.active.iter().map(|active| &active.fault);
        faults
            .filter(move |fault| {
                std::mem::discriminant(&fault.harm) == std::mem::discriminant(&harm)
            })
            .filter(move |fault| fault.targets.contains(&target))
            .map(|fault| fault.harm)
    }

    /// Brings the table up to date for the targets of `fault`. Of two that overlap, the newer holds.
    fn write_table(&self, fault: &Fault) {
        for &target in &fault.targets {
            match (fault.harm, self.like(fault.harm, target).last()) {
                (Harm::Cut, now) => self.table.set_cut(target, now.is_some()),
                (Harm::Isolate, now) => self.table.set_isolated(target, now.is_some()),
                (Harm::Lie, now) => self.table.set_lying(target, now.is_some()),
                (_, Some(Harm::Degrade(how))) => self.table.set_degradation(target, Some(how)),
                (Harm::Degrade(_), _) => self.table.set_degradation(target, None),
                (_, Some(Harm::Noise(noise))) => self.table.set_noise(target, Some((noise, now()))),
                (Harm::Noise(_), _) => self.table.set_noise(target, None),
                (_, Some(Harm::Skew(offset))) => self.table.set_clock_offset_ns(target, offset),
                (Harm::Skew(_), _) => self.table.set_clock_offset_ns(target, 0),
                (Harm::Line(_) | Harm::Drop(_), newest) => {
                    self.write_machine(fault.harm, target, newest)
                }
                (Harm::Kill(_) | Harm::Pause | Harm::Rollover(_), _) => {}
                (Harm::Stall(_) | Harm::Starve { .. }, _) => {}
            }
        }
    }

    /// What a newer change to a line does not state stays as the older ones have it.
    fn write_machine(&self, kind: Harm, machine: usize, newest: Option<Harm>) {
        let Some((table, own)) = &self.machines else { return };
        match (kind, newest) {
            (_, Some(Harm::Drop(noise))) => table.set_drops(machine, Some((noise, now()))),
            (Harm::Drop(_), _) => table.set_drops(machine, None),
            _ => {
                for way in Direction::BOTH {
                    let line =
                        self.like(kind, machine).fold(own[machine], |line, harm| match harm {
                            Harm::Line(newer) => newer[way as usize].or(line),
                            _ => line,
                        });
                    table.set_line(machine, way, line);
                }
            }
        }
    }
}

/// What an event breaks, if anything. The `seed` fixes what is random about it. A `share` is
/// not yet applied: it takes a measurement.
pub(crate) fn harm(action: &Action, seed: u64) -> Option<Harm> {
    Some(match *action {
        Action::Cut { .. } => Harm::Cut,
        Action::Degrade { how, .. } => Harm::Degrade(how),
        Action::Noise { burst_ms, every_s, .. } => Harm::Noise(Noise { burst_ms, every_s, seed }),
        Action::Kill { disk, .. } => Harm::Kill(disk),
        Action::Pause { .. } => Harm::Pause,
        Action::Isolate { .. } => Harm::Isolate,
        Action::Stall { stall_ms, every_s, .. } => Harm::Stall(Stalls { stall_ms, every_s, seed }),
        Action::Starve { .. } => Harm::Starve { cores: 0.0 },
        Action::Line { direction, line, .. } => {
            let is_hit = |way| direction.is_none_or(|it| it == way);
            Harm::Line(Direction::BOTH.map(|way| if is_hit(way) { line } else { Line::default() }))
        }
        Action::Drop { burst_ms, every_s, .. } => Harm::Drop(Noise { burst_ms, every_s, seed }),
        Action::SkewClock { offset_s, .. } => Harm::Skew((offset_s * 1e9) as i64),
        Action::Lie { .. } => Harm::Lie,
        Action::Rollover { isd: domain, grace_s, new_keys } => {
            Harm::Rollover(Rollover { domain, grace: u64::from(grace_s) * SECOND, new_keys })
        }
        Action::Stampede { .. } | Action::Flood { .. } => return None,
    })
}

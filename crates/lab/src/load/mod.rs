//! The load of a run, and the measuring of what becomes of it.
//!
//! ```text
//!  hosts ──────────┐ notes, in mapped queues          ┌─> the checker ─> findings ─┐
//!  routers' links ─┼─────────────────────> collector ─┼─> figures ─────────────────┴─> part
//!  replicas ───────┘                           ^      └─> the history file
//!  probers (their own lookups) ────────────────┘
//! ```
//!
//! Nodes only write down what they see. All counting happens in the collector, inside
//! `tessa lab run`, which no event kills.

mod account;
mod board;
mod clocks;
mod collector;
mod duty;
pub mod host;
mod probe;
mod reading;
mod ring;
mod tap;
mod unnumbered;

use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, Weak};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
pub(crate) use clocks::PORT;
pub(crate) use collector::Collector;
pub use tap::Tap;
use tessa_check::history::{self, Fact, Nanos};
use tessa_clock::Wall;

use crate::emulate::FaultTable;
use crate::keeper::Outside;
use crate::report::{Measured, Part, Size};
use crate::scenario::Action;
use crate::time::now;
use crate::traffic::{DEADLINE, Flows, content, flows, note, schedule};
use crate::{LabDir, Layout, Scenario};
use account::Outsiders;
use board::{Board, Order};
use clocks::{Clocks, Offset};

/// One machine's share of a run's load. Dropping it ends its threads.
pub struct Load {
    layout: Arc<Layout>,
    scenario: Scenario,
    machine: usize,
    size: Size,
    board: Board,
    clocks: Clocks,
    /// What time 0 was moved by.
    offset: OnceLock<Option<Offset>>,
    collector: Arc<Turns>,
    /// By event, the nodes that it has stopped.
    stopped: Mutex<Vec<Vec<usize>>>,
    outsiders: Mutex<Outsiders>,
}

/// How a load is measured.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// Index into the layout's machines.
    pub machine: usize,
    /// Where to write the history.
    pub history: Option<PathBuf>,
}

/// How far this machine's flows are from time 0.
#[derive(Clone, Debug, Default)]
pub struct Readiness {
    /// Every host runs, and every flow that can have paths has them, and its session.
    pub ready: bool,
    /// The flows that can have paths.
    pub flows: usize,
    /// Those that have them, and a session.
    pub connected: usize,
    /// What one of the others is waiting for.
    pub waiting: Option<String>,
}

/// What an event turned out to hit.
#[derive(Clone, Debug, Default)]
pub struct Target {
    /// For the report.
    pub label: String,
    /// Indices into the topology's links.
    pub links: Vec<usize>,
    /// Indices into the layout's nodes, on whichever machine.
    pub nodes: Vec<usize>,
}

/// How often the collector drains the nodes' queues.
const DRAIN_EVERY: Duration = Duration::from_millis(100);

impl Load {
    /// Draws the flows and starts to collect. Call it once the members have their keys, and
    /// before the hosts start.
    pub fn prepare(
        dir: &LabDir,
        layout: &Layout,
        scenario: &Scenario,
        options: &Options,
    ) -> Result<Load> {
        std::fs::create_dir_all(dir.run())?;
        let layout = Arc::new(layout.clone());
        let flows = Flows::draw(scenario)?;
        ensure!(
            flows.flows.len() <= note::MAX_FLOWS,
            "a run has at most {} flows",
            note::MAX_FLOWS
        );
        let size = Size {
            networks: layout.topology.networks.len(),
            links: layout.topology.links.len(),
            processes: layout.nodes.len(),
            endpoints: flows.endpoints.len(),
            flows: flows.flows.len(),
            machines: layout.machines.len(),
        };
        let board = Board::create(dir).context("cannot make the hosts' board")?;
        let collector = Collector::new(dir, Arc::clone(&layout), scenario, flows, options)?;
        let collector =
            Arc::new(Turns { queue: Mutex::new(()), collector: Mutex::new(Some(collector)) });
        let clocks = Clocks::start(&layout.machines, options.machine)
            .context("cannot compare clocks with the other machines")?;
        let shared = Shared(Arc::downgrade(&collector));
        probe::start(
            Arc::clone(&layout),
            options.machine,
            FaultTable::open(&dir.faults())?,
            shared.clone(),
        )?;
        thread::Builder::new().name("collector".into()).spawn(move || {
            while let Some(caught_up) = shared.with(Collector::drain) {
                if caught_up {
                    thread::sleep(DRAIN_EVERY);
                }
            }
        })?;
        let stopped = Mutex::new(vec![Vec::new(); scenario.events.len()]);
        Ok(Load {
            layout,
            scenario: scenario.clone(),
            machine: options.machine,
            size,
            board,
            clocks,
            offset: OnceLock::new(),
            collector,
            stopped,
            outsiders: Mutex::default(),
        })
    }

    /// How far the flows are.
    pub fn readiness(&self) -> Readiness {
        self.with(|collector| collector.readiness())
    }

    /// Fixes time 0 by the first machine's clock, and returns it by this machine's. It should be at
    /// least 700 ms away, so that every host hears of it.
    pub fn start(&self, time_0: Wall) -> Wall {
        let offset = self.offset.get_or_init(|| self.clocks.offset()).unwrap_or_default();
        let time_0 = time_0.0.saturating_add_signed(offset.nanos);
        self.with(|collector| collector.record(time_0, Fact::Start));
        self.board.set_start(time_0);
        Wall(time_0)
    }

    /// By slot: the endpoints whose messages left by that link end in the 5 s that end so far `ahead`.
    pub fn senders_by_slot(&self, ahead: Duration) -> Vec<Vec<u32>> {
        let mut senders = vec![Vec::new(); self.layout.end_routers.len()];
        self.with(|collector| {
            for (sender, slot) in
                collector.judge.traffic().recent(now() + ahead.as_nanos() as Nanos)
            {
                let over: &mut Vec<u32> = &mut senders[slot as usize];
                if over.last() != Some(&sender) {
                    over.push(sender);
                }
            }
        });
        senders
    }

    /// Call this just before the scenario's event at `index` takes effect. It plays a stampede.
    pub fn began(&self, index: usize, target: &Target) -> Result<()> {
        let action = &self.scenario.events[index].action;
        let mut event =
            account::event(&self.layout, crate::keeper::harm(action, self.scenario.seed), target);
        if action.is_roomy_line() {
            event = history::Event { target: event.target, momentary: true, ..Default::default() };
        }
        event.harms_machine = self.scenario.harms_machine(action);
        (event.index, event.action) = (index, action.name().to_owned());
        event.momentary |= matches!(action, Action::Stampede { .. });
        self.with(|collector| {
            // A slow host must still settle all its messages.
            if !event.stopped.is_empty() && !action.slows() {
                collector.set_stopped(&target.nodes, true, matches!(action, Action::Kill { .. }));
                lock(&self.stopped)[index].clone_from(&target.nodes);
            }
            collector.record(now(), Fact::Event(Box::new(event)));
            self.show_cuts(collector);
            let order = match *action {
                Action::Stampede { endpoints } => Order::Stampede { endpoints },
                Action::Rollover { isd, .. } => {
                    let serial = collector.judge.trust().serial(isd) as u32 + 1;
                    Order::Rollover { index: index as u32, isd, serial }
                }
                _ => return Ok(()),
            };
            Ok(self.board.post(order)?)
        })
    }

    /// Call this when the event at `index` has been undone, or a flood has ended.
    pub fn ended(&self, index: usize) {
        let t = now();
        self.with(|collector| {
            collector.set_stopped(&lock(&self.stopped)[index], false, false);
            collector.record(t, Fact::Undo { index });
            self.show_cuts(collector);
        });
    }

    /// Tells the checker which faults are in force that are not the scenario's, by what the keeper
    /// said when `asked`.
    pub fn set_outside(&self, asked: Nanos, faults: Vec<Outside>) {
        let news = lock(&self.outsiders).news(&self.layout, asked, faults);
        self.with(|collector| {
            news.into_iter().for_each(|(t, fact)| collector.record(t, fact));
            collector.outside_told(asked);
            self.show_cuts(collector);
        });
    }

    /// Adds a remark to the report.
    pub fn remark(&self, remark: String) {
        self.with(|collector| collector.figures.remark(remark));
    }

    /// Whether the scenario's time is up and this machine's messages and lookups are all settled.
    pub fn settled(&self) -> bool {
        self.with(|collector| collector.settled())
    }

    /// Ends the run. Call it while the hosts are still there.
    pub fn finish(self, measured: Measured) -> Result<Part> {
        let collector = self.collector.take().take().expect("only this takes the collector");
        let (findings, mut figures) = collector.finish()?;
        match self.offset.get().copied().flatten().zip(self.clocks.offset()) {
            Some((first, last)) => {
                figures.clock(first.nanos.unsigned_abs(), first.error_until(last))
            }
            None => figures.remark(format!(
                "the clock of {} could not be compared with the first machine's, so delays \
                 include its offset",
                self.layout.machines[self.machine].name
            )),
        }
        Ok(Part::new(
            &self.scenario,
            &self.layout,
            self.machine,
            self.size,
            measured,
            findings,
            figures,
        ))
    }

    fn show_cuts(&self, collector: &Collector) {
        let first_end = |link| (link, self.layout.topology.end(2 * link).name());
        self.board.set_cuts(collector.watchlist.cut_links().map(first_end));
    }

    fn with<T>(&self, work: impl FnOnce(&mut Collector) -> T) -> T {
        work(self.collector.take().as_mut().expect("only `finish` takes the collector"))
    }
}

/// Has the endpoints of the run that is going on in `dir` make a stampede of lookups.
pub fn stampede(dir: &LabDir, endpoints: u32) -> Result<()> {
    let board = Board::open(dir).context("a stampede needs the endpoints of `tessa lab run`")?;
    Ok(board.post(Order::Stampede { endpoints })?)
}

/// Other threads' way to the collector, for as long as the run lasts.
#[derive(Clone)]
pub(crate) struct Shared(Weak<Turns>);

impl Shared {
    /// `None` once the run is over.
    pub fn with<T>(&self, work: impl FnOnce(&mut Collector) -> T) -> Option<T> {
        self.0.upgrade()?.take().as_mut().map(work)
    }
}

/// The collector behind a fair lock: a thread that lets go cannot take it again past one that waits.
struct Turns {
    queue: Mutex<()>,
    /// `None` once the run is over.
    collector: Mutex<Option<Collector>>,
}

impl Turns {
    fn take(&self) -> MutexGuard<'_, Option<Collector>> {
        let _next = lock(&self.queue);
        lock(&self.collector)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

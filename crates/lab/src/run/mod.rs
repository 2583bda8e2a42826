//! `tessa lab run`: start a lab or use the one that is up, load it, play the events and measure.

mod backing;
mod census;
mod machines;
mod meeting;
mod play;
mod sampling;
mod together;
mod witness;

use std::path::PathBuf;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use tessa_clock::{Clock, Wall};

use self::meeting::Meetings;
pub(crate) use self::play::BEGINS;
use crate::events::{self};
use crate::keeper::Keeper;
use crate::launch::{Advance, Lab, PATIENCE, Progress, ensure_room};
use crate::layout::Senders;
use crate::layout::{self, Role, Underlay};
use crate::live::Door;
use crate::load::{self, Load};
use crate::measure::Meter;
use crate::report::Part;
use crate::scenario::{Action, Disk, NodeChoice};
use crate::{LabDir, Scenario, plan};

/// The time before time 0 in which the idle cost is measured.
const IDLE: Duration = Duration::from_secs(2);

/// What to run, and where.
pub struct Options {
    /// Without one: the scenario of the plan or lab in `dir`, or else the built-in one.
    pub scenario: Option<Scenario>,
    /// Without one, a temporary folder.
    pub dir: Option<PathBuf>,
    /// Replaces the scenario's rate.
    pub messages_per_s: Option<f64>,
    /// Replaces its seed.
    pub seed: Option<u64>,
    /// If the user asked for one.
    pub underlay: Option<Underlay>,
    /// Whether to start a lab that is not expected to fit the memory.
    pub ignore_memory: bool,
    /// Whether to leave out the harm to machines, and measure as if it had been done.
    pub control: bool,
    /// Where to write the history.
    pub history: Option<PathBuf>,
    /// Where to serve the live map. The load then waits until that has been opened.
    pub ui: Option<Door>,
    /// In a plan for many machines: which this is, and time 0 unless that is when all are ready.
    pub share: Option<(String, Option<Wall>)>,
}

/// Plays this machine's share of a scenario, and stops what it started.
pub fn run(mut options: Options, progress: &Progress) -> Result<Part> {
    tessa_ops::map_large_blocks();
    let fixed = options.share.as_ref().and_then(|(_, at)| *at);
    let time_0 = fixed.map(instant_of).transpose()?;
    let (lab, scenario) = open(&mut options, progress)?;

    lab.keeper.begin_run()?;
    layout::remove(&lab.dir.run())?;
    lab.dir.save_scenario(&scenario)?;
    let load_options = load::Options { machine: lab.machine, history: options.history };
    let load = Load::prepare(&lab.dir, &lab.layout, &scenario, &load_options)?;
    let meter = Meter::new(&lab.layout, &lab.keeper);
    let machines = &lab.layout.machines;
    let meetings = (machines.len() > 1)
        .then(|| Meetings::open((machines[0].ip, load::PORT).into(), lab.machine, machines.len()))
        .transpose()?;
    let meetings = meetings.as_ref();
    let is_control = options.control;
    let stage = Stage {
        lab: &lab,
        scenario: &scenario,
        load: &load,
        meter: &meter,
        meetings,
        progress,
        is_control,
    };

    let wait_for_all = |has| fixed.map_or_else(|| stage.wait_for_all(has), Ok);

    let mut remarks = Vec::new();
    if is_control {
        remarks.push("this is a control: no machine was really harmed".to_owned());
    }
    if lab.is_own() {
        // The first half of the time is for beaconing, and the rest for the hosts' lookups.
        let deadline =
            time_0.map(|at| Instant::now() + at.saturating_duration_since(Instant::now()) / 2);
        wait_for_all("joined")?;
        lab.start_routers(deadline, progress)?;
        wait_for_all("brought up its links")?;
        lab.start_replicas(&meter, deadline, progress)?;
        wait_for_all("got its paths")?;
    }
    if let Some(door) = options.ui {
        let live = door.serve(lab.dir.path())?;
        progress.say(format_args!("open {} to see the map; the load waits for that", live.url()));
        live.await_page()?;
    }
    meter.memory_mib(0.0)?;
    let (backing, started) = thread::scope(|scope| {
        let backing = scope.spawn(|| backing::touch(&scenario.load, lab.layout.machines.len()));
        let started = stage.start_hosts(time_0.map(|at| at - IDLE));
        (backing.join().ok().flatten(), started)
    });
    remarks.extend(started?);
    lab.keeper.save_disks(stage.needing_old_disks()?)?;
    meter.memory_mib(0.0)?;
    meter.control()?;

    let ready_s = (progress.elapsed() + IDLE).as_secs_f64();
    let wall = wait_for_all("connected its flows")?;
    let (ahead, now) = (load.start(wall), Clock::system().now().wall);
    let time_0 = Instant::now() + (ahead - now) - (now - ahead);
    let mut measured = stage.play(time_0, wall, backing)?;
    measured.ready_s = ready_s;
    measured.remarks.extend(remarks);
    measured.remarks.extend(lab.deaths(&[Role::Router, Role::Control, Role::Host])?);
    let part = load.finish(measured)?;
    if lab.is_own() {
        progress.say("stopping");
    } else {
        lab.keeper.end_run()?;
    }
    Ok(part)
}

/// Finds or makes the lab, and settles which scenario it plays.
fn open(options: &mut Options, progress: &Progress) -> Result<(Lab, Scenario)> {
    let given = options.scenario.take();
    ensure!(
        !options.control || given.as_ref().is_some_and(|it| it.machines_harmed().is_some()),
        "--control leaves out the harm to machines; name a scenario that does some"
    );
    let changed = |mut scenario: Scenario| {
        scenario.replace(options.messages_per_s, options.seed);
        scenario
    };
    let (lab, scenario) = match (&options.dir, &options.share) {
        (Some(dir), Some((machine, _))) => {
            let lab = plan::join(dir, machine)?;
            let planned = lab.dir.scenario()?;
            ensure!(
                given
                    .is_none_or(|given| given.events == planned.events
                        && given.topology == planned.topology),
                "the plan was made for another scenario; leave the scenario out, or plan again"
            );
            (lab, changed(planned))
        }
        (Some(dir), None) if Keeper::is_up(&LabDir::new(dir)?) => {
            let lab = Lab::attach(dir)?;
            let scenario = changed(given.map_or_else(|| lab.dir.scenario(), Ok)?);
            ensure!(
                scenario.duration_s > 0.0,
                "a lab is up in {}; name a scenario to play on it",
                dir.display()
            );
            ensure!(!scenario.hits_a_machine(), events::NEEDS_MACHINES);
            if !options.ignore_memory {
                ensure_room(&scenario, &[Role::Host])?;
            }
            (lab, scenario)
        }
        (dir, _) => {
            let scenario = changed(given.unwrap_or_else(Scenario::built_in));
            ensure!(!scenario.hits_a_machine(), events::NEEDS_MACHINES);
            if !options.ignore_memory {
                ensure_room(&scenario, &[Role::Router, Role::Control, Role::Host])?;
            }
            let underlay = options.underlay.unwrap_or_default();
            (Lab::create(&scenario, dir.as_deref(), underlay, progress)?, scenario)
        }
    };
    let differences = [
        (scenario.topology != lab.layout.topology, "topology"),
        (scenario.segment_lifetime_s != lab.layout.segment_lifetime_s, "segment_lifetime_s"),
        (scenario.machines != lab.layout.emulated, "list of machines"),
        (
            options.underlay.is_none()
                && scenario
                    .batch_wait_ms
                    .is_some_and(|ms| lab.layout.underlay.batch_wait_ms != Some(ms))
                && options.share.is_none(),
            "batch_wait_ms",
        ),
        (
            options.underlay.is_some_and(|it| it.or_as_in(&scenario) != lab.layout.underlay),
            "--plain, --underlay-mtu or --batch-wait-ms",
        ),
    ];
    if let Some((_, what)) = differences.iter().find(|(differs, _)| *differs) {
        bail!(
            "the lab in {} was made with another {what}; make it again, or use another folder",
            lab.dir.path().display()
        );
    }
    Ok((lab, scenario))
}

fn instant_of(at: Wall) -> Result<Instant> {
    let now = Clock::system().now().wall;
    ensure!(at > now, "the start time {at} has passed: it is {now}");
    ensure!(
        at - now < Duration::from_secs(86_400),
        "the start time {at} is over a day away; give it in seconds"
    );
    Ok(Instant::now() + (at - now))
}

/// What the steps of a run share.
#[derive(Clone, Copy)]
struct Stage<'a> {
    lab: &'a Lab,
    scenario: &'a Scenario,
    load: &'a Load,
    meter: &'a Meter<'a>,
    /// Among many machines.
    meetings: Option<&'a Meetings>,
    progress: &'a Progress,
    is_control: bool,
}

impl Stage<'_> {
    /// Waits until every flow has its paths and its session. At the `deadline` it goes on without,
    /// and returns a remark for the report. So it does if only the search for more paths never ends.
    fn start_hosts(&self, deadline: Option<Instant>) -> Result<Option<String>> {
        let hosts = self.lab.nodes(Role::Host);
        let endpoints: u32 = hosts.iter().map(|host| self.lab.layout.nodes[*host].endpoints).sum();
        self.progress
            .say(format_args!("starting {} hosts with {endpoints} endpoints", hosts.len()));
        self.progress.during(|| self.lab.keeper.start(hosts))?;
        let watched: &[Role] = if self.lab.is_own() {
            &[Role::Router, Role::Control, Role::Host]
        } else {
            &[Role::Host]
        };
        let (mut waiting, mut advance) = (self.progress.waiting(), Advance::from(Instant::now()));
        let mut sampled = Instant::now();
        loop {
            sleep(Duration::from_millis(100));
            self.lab.ensure_alive(watched)?;
            let state = self.load.readiness();
            if state.ready {
                self.progress
                    .say(format_args!("all {} flows have their paths and sessions", state.flows));
                return Ok(None);
            }
            advance.read(state.connected, Instant::now());
            if sampled.elapsed() > Duration::from_secs(2) {
                self.meter.control()?;
                sampled = Instant::now();
            }
            let example = state.waiting.map_or(String::new(), |cause| format!(" ({cause})"));
            let problem =
                format!("{} of {} flows are connected{example}", state.connected, state.flows);
            match deadline {
                Some(deadline) if Instant::now() > deadline => {
                    let machine = &self.lab.layout.machines[self.lab.machine].name;
                    return Ok(Some(format!("{machine} was not ready at time 0: {problem}")));
                }
                None if advance.stuck_for() > PATIENCE && state.connected == state.flows => {
                    return Ok(Some(format!("time 0 did not wait any longer: {problem}")));
                }
                None if advance.stuck_for() > PATIENCE => bail!("the lab did not start: {problem}"),
                _ => waiting.update(problem),
            }
        }
    }

    fn needing_old_disks(&self) -> Result<Vec<usize>> {
        let mut nodes = Vec::new();
        for (index, event) in self.scenario.events.iter().enumerate() {
            let Action::Kill { disk: Disk::Old, nodes: choice } = &event.action else { continue };
            if let Some(planned) = self.lab.layout.choices.get(index) {
                nodes.extend(&planned.nodes);
            } else if matches!(choice, NodeChoice::Named(_)) {
                let rng = &mut events::rng(self.scenario, 0);
                nodes.extend(
                    events::choose(&event.action, &self.lab.layout, &Senders::new(), rng)?.nodes,
                );
            }
        }
        nodes.sort_unstable();
        nodes.dedup();
        Ok(nodes)
    }
}

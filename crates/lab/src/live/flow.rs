//! A steady flow of messages between two members, from hosts like any other, and what becomes of it.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tessa_endpoint::{
    Address, Driver, EndpointOptions, Event, HostOptions, Outcome, Settled, Submission,
};
use tessa_path::{Path, Policy};
use tessa_wire::{IfId, IsdAs};

use super::lock;
use crate::launch::Lab;

const GAP: Duration = Duration::from_millis(10);
const BYTES: usize = 256;
/// The chart's steps, and how many of them it has.
const STEP_US: u64 = 100_000;
const STEPS: u64 = 600;
/// A path that has carried nothing for so long is out of use, once another has or a message has failed.
const IN_USE_FOR: Duration = Duration::from_millis(150);
/// A failure is shown for so long at least.
const SHOWN_FOR: Duration = Duration::from_secs(1);

/// The slots that a path leaves by.
type Slots = Vec<usize>;

/// Dropping it ends its hosts.
pub(super) struct Flow(Arc<Shared>);

struct Shared {
    /// The members' places in the topology.
    ends: [usize; 2],
    /// Times are microseconds since then.
    began: Instant,
    slots: BTreeMap<(IsdAs, IfId), usize>,
    log: Mutex<Log>,
}

#[derive(Default)]
struct Log {
    paths: Vec<Slots>,
    /// The latest first.
    used: Vec<(Slots, Instant)>,
    /// By the step in which messages were sent: their longest delay in milliseconds, and how many failed.
    steps: BTreeMap<u64, (Option<f64>, u32)>,
    problem: Option<(String, Instant)>,
}

/// What the page is told of it.
#[derive(Serialize)]
pub(super) struct Seen {
    ends: [usize; 2],
    paths: Vec<Slots>,
    used: Vec<Slots>,
    steps: Vec<(f64, Option<f64>, u32)>,
    problem: Option<String>,
}

impl Flow {
    /// The sender has its member's policy from the lab's scenario.
    pub fn start(lab: &Lab, ends: [usize; 2], began: Instant) -> Result<Flow> {
        let topology = &lab.layout.topology;
        ensure!(ends[0] != ends[1], "pick two different members");
        let member = |at: usize| topology.networks.get(at).context("there is no such member");
        let (from, to, scenario) = (member(ends[0])?, member(ends[1])?, lab.dir.scenario()?);
        let rule = scenario.policy_of(from.isd_as).map(|at| &scenario.policies[at]);
        let policy = rule.map(|it| Policy::new(&it.acl, it.sequence.as_deref())).transpose()?;
        let open = |member, policy| -> Result<_> {
            let mut host = Driver::open(lab.dir.network(member), HostOptions::default())?;
            let address = host.add_endpoint(EndpointOptions { policy, ..Default::default() })?;
            Ok((host, address))
        };
        let (sender, from) = open(from.isd_as, policy.unwrap_or_default())?;
        let (receiver, to) = open(to.isd_as, Policy::default())?;
        let slots = topology.ends().map(|(slot, end)| ((end.isd_as, end.id), slot)).collect();
        let shared = Arc::new(Shared { ends, began, slots, log: Mutex::default() });
        for (host, route) in [(sender, Some((from, to))), (receiver, None)] {
            let shared = Arc::downgrade(&shared);
            thread::Builder::new().name("flow".into()).spawn(move || run(host, route, &shared))?;
        }
        Ok(Flow(shared))
    }

    pub fn seen(&self) -> Seen {
        let Log { paths, used, steps, problem } = &*lock(&self.0.log);
        let seconds = |step: &u64| (step * STEP_US) as f64 / 1e6;
        Seen {
            ends: self.0.ends,
            paths: paths.clone(),
            used: used.iter().map(|(path, _)| path.clone()).collect(),
            steps: steps
                .iter()
                .map(|(at, (delay, failed))| (seconds(at), *delay, *failed))
                .collect(),
            problem: problem.clone().map(|(words, _)| words),
        }
    }
}

/// Runs one of the two hosts. The sender has the `route`, and sends once it is connected.
fn run(mut host: Driver, route: Option<(Address, Address)>, flow: &Weak<Shared>) -> io::Result<()> {
    let (mut due, mut connect_at) = (None, route.map(|_| host.clock().mono()));
    while let Some(flow) = flow.upgrade() {
        let now = host.clock().mono();
        while let Some(event) = host.next_event() {
            match event {
                Event::Connected { result: Ok(_), .. } => due = Some(now),
                Event::Connected { result: Err(why), .. } => {
                    lock(&flow.log).problem = Some((format!("No session: {why}"), Instant::now()));
                    connect_at = Some(now + SHOWN_FOR);
                }
                Event::Settled(settled) => flow.note_end(&settled),
                Event::Delivered(delivery) => {
                    let sent = delivery.body.first_chunk().map(|it| u64::from_be_bytes(*it));
                    sent.into_iter().for_each(|sent| flow.note_arrival(sent));
                    host.acknowledge(delivery.token);
                }
                _ => {}
            }
        }
        if let Some(((from, to), _)) = route.zip(connect_at.take_if(|at| *at <= now)) {
            host.connect(from.endpoint, to);
        }
        if let Some((from, to)) = route.filter(|_| due.is_some_and(|due| due <= now)) {
            let (tag, mut body) = (flow.now(), vec![0; BYTES]);
            body[..8].copy_from_slice(&tag.to_be_bytes());
            host.submit(Submission { tag, ..Submission::new(from.endpoint, to, body) });
            due = Some(now + GAP);
            let paths = host.paths(from.endpoint, to).into_iter().flat_map(|all| all.iter());
            lock(&flow.log).paths = paths.map(|path| flow.slots_of(path)).collect();
        }
        drop(flow);
        host.turn(due.unwrap_or(now + 10 * GAP))?;
    }
    Ok(())
}

impl Shared {
    fn now(&self) -> u64 {
        self.began.elapsed().as_micros() as u64
    }

    fn slots_of(&self, path: &Path) -> Slots {
        path.hops()
            .iter()
            .filter_map(|hop| self.slots.get(&(hop.isd_as, hop.egress)))
            .copied()
            .collect()
    }

    fn note_arrival(&self, sent: u64) {
        let delay = (self.now().saturating_sub(sent) as f64 / 100.0).round() / 10.0;
        let mut log = lock(&self.log);
        let (longest, _) = log.steps.entry(sent / STEP_US).or_default();
        *longest = Some(longest.map_or(delay, |it| it.max(delay)));
    }

    fn note_end(&self, settled: &Settled) {
        let (mut log, now) = (lock(&self.log), Instant::now());
        log.steps.retain(|step, _| step + STEPS >= settled.tag / STEP_US);
        let problem = match (&settled.outcome, &settled.paths[..]) {
            // Of several paths, it is not known which one has worked.
            (Outcome::Acknowledged, [path]) => {
                log.problem.take_if(|(_, at)| now - *at > SHOWN_FOR);
                let path = self.slots_of(path);
                log.used.retain(|(other, at)| *other != path && now - *at < IN_USE_FOR);
                return log.used.insert(0, (path, now));
            }
            (Outcome::Acknowledged, _) => return,
            (Outcome::NotSent(why), _) => format!("Not sent: {why}"),
            (Outcome::Unknown(why), _) => format!("Outcome unknown: {why}"),
        };
        log.used.retain(|(_, at)| now - *at < IN_USE_FOR);
        log.problem = Some((problem, now));
        log.steps.entry(settled.tag / STEP_US).or_default().1 += 1;
    }
}

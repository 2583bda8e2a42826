//! Drains every node's notes into the checker, the figures and the history file.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result};
use tessa_check::history::{self, Attempt, Fact, Nanos, Record, Share};
use tessa_check::{Findings, Judge};
use tessa_underlay::prefetch_at;

use super::duty::Duty;
use super::flows::Flows;
use super::note::{Note, Trail};
use super::probe::Watchlist;
use super::reading::{Pace, Reader};
use super::ring::Ring;
use super::schedule::{Cursor, Due, Schedule};
use super::unnumbered::Unnumbered;
use super::{Options, Readiness, now, tap};
use crate::layout::Role;
use crate::report::Figures;
use crate::{LabDir, Layout, Scenario};

/// Everything that one machine has learnt of a run.
pub struct Collector {
    dir: LabDir,
    layout: Arc<Layout>,
    flows: Flows,
    schedule: Schedule,
    sources: Vec<Source>,
    /// Their queues. Lent out while they are read.
    readers: Vec<Reader>,
    pub judge: Judge,
    pub figures: Figures,
    pub watchlist: Watchlist,
    history: Option<BufWriter<File>>,
    unnumbered: Unnumbered,
    /// Unnumbered messages of this round: source, time, flow and size.
    arrivals: Vec<(usize, Nanos, u32, u32)>,
    next_source: usize,
    paths: u32,
    made: Nanos,
    start: Nanos,
    /// See [`tap::replica_keys`].
    replicas: foldhash::HashSet<u64>,
    pace: Pace,
    /// The first thing that went wrong with the measuring itself.
    error: Option<anyhow::Error>,
}

/// One node on this machine.
struct Source {
    node: usize,
    host: Option<Host>,
}

#[derive(Default)]
struct Host {
    /// In the figures.
    number: usize,
    /// The flows that it sends, from their start.
    flows: Vec<(u32, Cursor)>,
    /// The history's number for each of its paths.
    paths: Vec<u32>,
    reachable: usize,
    connected: usize,
    ready: bool,
    waiting: Option<String>,
    starts: u32,
    killed: u32,
    /// How many events have stopped it and are not undone.
    stopped: u32,
    is_past_deadlines: bool,
    done: bool,
}

/// About how many messages a second have their packets followed from link to link.
const FOLLOWED_PER_S: f64 = 1000.0;
/// A host waits only when the collector is so far behind, or its notes take 1 GiB. A queue takes no
/// more memory than is in use, and the kernel may put that on disk.
const BACKLOG_S: f64 = 600.0;
/// After so many notes, others get a turn at the collector.
const AT_ONCE: usize = 30_000;
/// So many notes are [warmed](Judge::warm) together.
const BATCH: usize = 128;

impl Collector {
    /// Writes each host's duty, and opens the queues and the history.
    pub fn new(
        dir: &LabDir,
        layout: Arc<Layout>,
        scenario: &Scenario,
        mut flows: Flows,
        options: &Options,
    ) -> Result<Collector> {
        let machines = u16::try_from(layout.machines.len()).context("too many machines")?;
        let share = Share { machine: options.machine as u16, machines };
        flows.setup.share = (machines > 1).then_some(share);
        let mut duties =
            Duty::share_out(scenario, &layout, &flows, options.machine, options.history.is_some());
        let peak = scenario.load.steps.iter().fold(1.0, |peak, step| step.factor.max(peak));
        let rate = |flow: u32| peak * flows.flows[flow as usize].messages_per_s;
        let total: f64 = (0..flows.flows.len() as u32).map(rate).sum();
        let one_in = (total / layout.machines.len().max(1) as f64 / FOLLOWED_PER_S).ceil().max(1.0);
        let mut figures = Figures::new(scenario, layout.machines.len(), flows.listed());
        if machines > 1 {
            figures.among_many(share.machine);
        }
        let (mut sources, mut readers) = (Vec::new(), Vec::new());
        for (index, node) in
            layout.nodes.iter().enumerate().filter(|(_, n)| n.machine == options.machine)
        {
            let mut host = None;
            let ring = if let Some(duty) = duties.remove(&index) {
                duty.save(dir, index)?;
                let routes = duty.outgoing.iter().map(|out| &out.route).chain(&duty.incoming);
                // A message takes five words at its sender and two at its receiver.
                let words = BACKLOG_S * 5.0 * routes.map(|route| rate(route.flow)).sum::<f64>();
                host = Some(Host {
                    number: figures.add_host(node.name.clone()),
                    flows: duty.outgoing.iter().map(|out| (out.route.flow, out.cursor)).collect(),
                    reachable: duty.outgoing.iter().filter(|out| out.reachable).count(),
                    ..Host::default()
                });
                Ring::create(&tap::ring_path(dir, node), (words as usize).clamp(1 << 20, 1 << 27))
            } else {
                tap::ring_of(dir, node)
            };
            let ring = ring.with_context(|| format!("cannot make the queue of {}", node.name))?;
            ring.sampling().store(one_in as u64, Relaxed);
            sources.push(Source { node: index, host });
            readers.push(Reader::new(ring));
        }
        let create = |path: &std::path::PathBuf| {
            File::create(path).with_context(|| format!("cannot write {}", path.display()))
        };
        let history = options.history.as_ref().map(create).transpose()?;
        let mut collector = Collector {
            dir: dir.clone(),
            schedule: Schedule::new(scenario, flows.listed()),
            sources,
            readers,
            judge: Judge::new(&flows.setup)?,
            figures,
            watchlist: Watchlist::new(Arc::clone(&layout), options.machine),
            history: history.map(|file| BufWriter::with_capacity(1 << 20, file)),
            unnumbered: Unnumbered::default(),
            arrivals: Vec::new(),
            next_source: 0,
            paths: 0,
            made: now(),
            start: 0,
            replicas: tap::replica_keys(&layout),
            pace: Pace::new(now()),
            error: None,
            layout,
            flows,
        };
        collector.introduce(options.machine);
        crate::huge_pages::collapse_table(collector.judge.traffic().memory());
        Ok(collector)
    }

    fn introduce(&mut self, machine: usize) {
        let (t, layout) = (now(), Arc::clone(&self.layout));
        self.write(&Record { t, fact: Fact::Setup(Box::new(self.flows.setup.clone())) });
        for number in 0..self.flows.flows.len() {
            let flow = self.flows.flows[number];
            let [from, to] =
                [flow.from, flow.to].map(|end| &layout.nodes[self.flows.endpoints[end].host]);
            let other = if from.machine == machine { to.machine } else { from.machine };
            let (sent_here, received_here) = (from.machine == machine, to.machine == machine);
            let flow = history::Flow {
                sender: flow.from as u32,
                from: from.name.clone(),
                to: to.name.clone(),
                sent_here,
                received_here,
                peer: (sent_here != received_here).then_some(other as u16),
            };
            self.record(t, Fact::Flow(Box::new(flow)));
        }
    }

    /// Adds a line of the lab's own to the history.
    pub fn record(&mut self, t: Nanos, fact: Fact) {
        self.watchlist.observe(t, &fact);
        if let Some(fact) = self.pace.pass_or_hold(t, fact) {
            self.take(t, fact);
        }
    }

    fn take(&mut self, t: Nanos, fact: Fact) {
        if matches!(fact, Fact::Start) {
            self.start = t;
        }
        self.observe(&Record { t, fact });
    }

    #[inline(always)]
    fn observe(&mut self, record: &Record) {
        self.figures.observe(record);
        if let Err(error) = self.judge.observe(record) {
            self.fail(|| anyhow::anyhow!("the checker refused {record:?}: {error}"));
        }
        if self.history.is_some() {
            self.write(record);
        }
    }

    #[cold]
    fn fail(&mut self, error: impl FnOnce() -> anyhow::Error) {
        self.error.get_or_insert_with(error);
    }

    fn write(&mut self, record: &Record) {
        let Some(file) = &mut self.history else { return };
        let written = serde_json::to_writer(&mut *file, record)
            .map_err(Into::into)
            .and_then(|()| file.write_all(b"\n"));
        if let Err(error) = written {
            self.history = None;
            self.error.get_or_insert(anyhow::Error::new(error).context("cannot write the history"));
        }
    }

    /// Takes in what the next few nodes have written. True when it has caught up with them all.
    pub fn drain(&mut self) -> bool {
        if let Some(held) = self.pace.begin_round(now()) {
            held.into_iter().for_each(|(t, fact)| self.take(t, fact));
        }
        let (mut taken, mut readers) = (0, std::mem::take(&mut self.readers));
        while taken < AT_ONCE
            && let Some(reader) = readers.get_mut(self.next_source)
        {
            let source = self.next_source;
            let notes = reader.read(self.pace.horizon(), BATCH, |note| {
                taken += 1;
                if let Some((flow, is_arrival)) = note.flow() {
                    self.judge.warm(flow, is_arrival, prefetch_at);
                }
            });
            let Some(notes) = notes else {
                if reader.ring().take_dropped() {
                    self.dropped(source);
                }
                self.next_source += 1;
                continue;
            };
            for note in notes {
                let other = note.unpack(
                    #[inline(always)]
                    |fact| self.take_fact(source, note.t, fact),
                );
                if let Some(other) = other {
                    self.take_other(source, note.t, other);
                }
            }
        }
        self.readers = readers;
        if self.next_source < self.sources.len() {
            return false;
        }
        self.next_source = 0;
        self.number_arrivals();
        self.pace.end_round()
    }

    /// These come last in a round, when the refusals that were written before them are known.
    fn number_arrivals(&mut self) {
        for (source, t, flow, size) in std::mem::take(&mut self.arrivals) {
            let spec = &self.flows.flows[flow as usize];
            let start =
                (flow, self.schedule.cursor(flow, spec.messages_per_s, spec.listed.is_none()));
            let failed = |seq| self.judge.traffic().has_failed(flow, seq);
            let fact = match self.unnumbered.identify(
                &self.schedule,
                start,
                size,
                t.saturating_sub(self.start),
                failed,
            ) {
                // Which message it is, and so how late, is only a guess.
                Some(Due { seq, after }) => {
                    let due = self.start + after;
                    Fact::Deliver { flow, seq, due, asked: Some(due) }
                }
                None => Fact::Corrupt {
                    host: self.layout.nodes[self.sources[source].node].name.clone(),
                },
            };
            self.take(t, fact);
        }
    }

    /// Takes a note that not each message has.
    #[inline(never)]
    fn take_other(&mut self, source: usize, t: Nanos, note: serde_json::Result<Note>) {
        match note {
            Ok(Note::Fact(fact)) => {
                self.watchlist.observe(t, &fact);
                self.take_fact(source, t, fact)
            }
            Ok(Note::Packet { source, .. }) if self.replicas.contains(&source) => {}
            Ok(Note::Packet { crossing, .. }) => self.take(t, Fact::Crossing(crossing)),
            Ok(Note::Unnumbered { flow, size }) => self.arrivals.push((source, t, flow, size)),
            Ok(note) => self.take_note(source, t, note),
            Err(error) => self.fail(|| anyhow::Error::new(error).context("cannot read a note")),
        }
    }

    #[inline(always)]
    fn take_fact(&mut self, source: usize, t: Nanos, mut fact: Fact) {
        match (&mut fact, &mut self.sources[source].host) {
            (Fact::Transmit { path, lost, .. }, Some(host)) => {
                *path = host.path(*path);
                lost.iter_mut().for_each(|lost| lost.path = host.path(lost.path));
            }
            (Fact::Deliver { due, .. }, Some(host)) => self.figures.received(host.number, t, *due),
            (Fact::Path { path, .. }, Some(host)) => {
                host.paths.push(self.paths);
                (*path, self.paths) = (self.paths, self.paths + 1);
            }
            _ => {}
        }
        self.observe(&Record { t, fact });
    }

    fn take_note(&mut self, source: usize, t: Nanos, note: Note) {
        let Some(host) = &mut self.sources[source].host else { return };
        match note {
            Note::Started => {
                (host.starts, host.paths, host.done) = (host.starts + 1, Vec::new(), false)
            }
            Note::Connected { flows, ready, waiting } => {
                if ready {
                    self.figures.ready(host.number, t.saturating_sub(self.made));
                }
                (host.connected, host.ready, host.waiting) = (flows, ready, waiting)
            }
            Note::Trail(trail) => {
                let attempts =
                    trail.attempts.iter().map(|a| Attempt { path: host.path(a.path), ..*a });
                self.figures.trail(Trail { attempts: attempts.collect(), ..*trail });
            }
            Note::Counted(counted) => self.figures.counted(t, &counted),
            Note::Renewed { index } => self.figures.renewed(t, index),
            Note::PastDeadlines => host.is_past_deadlines = true,
            Note::Done => host.done = true,
            Note::Fact(_) | Note::Packet { .. } | Note::Unnumbered { .. } => {}
        }
    }

    /// A replica may have stored revocations unheard, so its network's segments are no longer looked for.
    fn dropped(&mut self, source: usize) {
        let node = &self.layout.nodes[self.sources[source].node];
        if node.role == Role::Control {
            for segment in self.watchlist.concerning(node.network) {
                self.record(now(), Fact::Withdrawn { segment, up_to: None });
            }
        }
    }

    /// The history has told of every fault from outside up to `t`.
    pub fn outside_told(&mut self, t: Nanos) {
        self.pace.outside_told(t);
    }

    /// An event has stopped these nodes, or let them run again.
    pub fn set_stopped(&mut self, nodes: &[usize], stopped: bool, killed: bool) {
        let sources = self.sources.iter_mut().filter(|source| nodes.contains(&source.node));
        for host in sources.filter_map(|source| source.host.as_mut()) {
            host.stopped = host.stopped.saturating_add_signed(if stopped { 1 } else { -1 });
            host.killed += u32::from(stopped && killed);
        }
    }

    pub fn readiness(&self) -> Readiness {
        let mut readiness = Readiness { ready: true, ..Readiness::default() };
        for (node, host) in self.hosts() {
            readiness.flows += host.reachable;
            readiness.connected += host.connected;
            if !host.ready {
                readiness.ready = false;
                let why = host
                    .waiting
                    .as_ref()
                    .map(|why| format!("{}: {why}", self.layout.nodes[node].name));
                readiness.waiting = readiness.waiting.or(why);
            }
        }
        readiness
    }

    /// Whether every host that still runs has settled all it sent.
    pub fn settled(&self) -> bool {
        let over = self.start > 0 && now() >= self.start + self.schedule.duration();
        over && self
            .hosts()
            .all(|(node, host)| host.done || host.stopped == 0 && !self.is_alive(node))
    }

    fn hosts(&self) -> impl Iterator<Item = (usize, &Host)> {
        self.sources.iter().filter_map(|source| Some((source.node, source.host.as_ref()?)))
    }

    fn is_alive(&self, node: usize) -> bool {
        let pid = std::fs::read_to_string(self.dir.pid_file(&self.layout.nodes[node]));
        let pid = pid.ok().and_then(|pid| pid.trim().parse().ok()).map(nix::unistd::Pid::from_raw);
        pid.is_some_and(|pid| nix::sys::signal::kill(pid, None).is_ok())
    }

    /// Ends the history.
    pub fn finish(mut self) -> Result<(Findings, Figures)> {
        // Hosts run on, and a later acknowledgement could be read without its delivery.
        let end = now();
        self.pace.end_at(end);
        // The first round may have passed some nodes already.
        for _ in 0..2 {
            while !self.drain() {}
        }
        let mut owed = Vec::new();
        let mut remarks = Vec::new();
        for (node, host) in self.hosts() {
            let died = !host.done && host.stopped == 0 && !self.is_alive(node);
            if host.starts + u32::from(died) > host.killed + 1 {
                remarks.push(format!(
                    "{} ended although no event killed it",
                    self.layout.nodes[node].name
                ));
            }
            for &(flow, mut cursor) in host.flows.iter().filter(|_| !host.done) {
                while self.schedule.next(&mut cursor).is_some() {}
                let (below, killed) = (cursor.count, died || host.stopped > 0);
                owed.push(match killed || host.is_past_deadlines {
                    true => Fact::Abandon { flow, below, killed },
                    false => Fact::Behind { flow, below },
                });
            }
        }
        owed.into_iter().chain([Fact::End]).for_each(|fact| self.record(end, fact));
        remarks.into_iter().for_each(|remark| self.figures.remark(remark));
        self.readers.iter().for_each(|reader| reader.ring().sampling().store(0, Relaxed));
        for (node, _) in self.hosts() {
            std::fs::remove_file(tap::ring_path(&self.dir, &self.layout.nodes[node]))?;
        }
        self.history
            .take()
            .map(|mut file| file.flush())
            .transpose()
            .context("cannot write the history")?;
        if let Some(error) = self.error {
            return Err(error);
        }

        let hosts = self.hosts().filter(|(_, host)| host.starts == 1 && host.killed == 0).count();
        let ends = |flow: u32| {
            let flow = &self.flows.flows[flow as usize];
            [flow.from, flow.to].map(|end| self.flows.endpoints[end])
        };
        let describe = |flow| {
            let [from, to] = ends(flow)
                .map(|end| format!("{}/{}", self.layout.nodes[end.host].name, end.number));
            format!("{from} to {to}")
        };
        self.figures.close(end, hosts, &self.judge, describe);
        Ok((self.judge.finish(), self.figures))
    }
}

impl Host {
    #[inline]
    fn path(&self, own: u32) -> u32 {
        self.paths.get(own as usize).copied().unwrap_or(u32::MAX)
    }
}

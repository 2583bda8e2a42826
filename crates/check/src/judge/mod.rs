//! Reads a history line by line, in bounded memory, and holds it against each promise.

mod containment;
mod crossings;
mod exclusions;
mod excuses;
mod failover;
mod lookups;
mod revocations;
mod saved;
mod segments;
mod setbacks;
mod supply;
mod unknowns;
mod windows;
mod world;

pub use crate::delivery::traffic::Traffic;
pub use containment::measured_during;
pub use windows::window_of;
pub use world::{Reach, World};

use std::ops::Range;

use crate::delivery::messages::{Book, Ledger, MAX_SPANS};
use crate::delivery::remote::Side;
use crate::delivery::traffic::Flow;
use crate::findings::{EventFindings, FAILOVER, Findings, Promises};
use crate::graph::End;
use crate::history::{
    self, Attempt, Event, Fact, Harm, Lookup, Nanos, Outcome, Record, SECOND, Setup,
};
use crate::policy::BadPolicy;
use crate::signed::Trust;
use containment::Containment;
use crossings::Crossings;
use exclusions::Exclusions;
use failover::{Losses, Window};
use saved::Shelves;
use segments::Segments;
use setbacks::Setbacks;
use supply::Supply;
use unknowns::Unknowns;
use windows::Windows;
use world::Fault;

/// The checker. The lab feeds it while a run goes on; `tessa lab check` feeds it from a file.
pub struct Judge {
    world: World,
    traffic: Traffic,
    book: Book,
    promises: Promises,
    events: Vec<EventFindings>,
    events_at: Vec<Nanos>,
    /// How long after it was due a message must have been handed over, if at all.
    limit: Option<Nanos>,
    windows: Windows,
    /// The events in whose window a message never arrived.
    wanting: Vec<usize>,
    room_for_doubt: usize,
    losses: Vec<Losses>,
    setbacks: Setbacks,
    unknowns: Unknowns,
    supply: Supply,
    machines_harmed: Option<Range<Nanos>>,
    containment: Option<Containment>,
    /// By link: whether one of `losses` has ever been about it.
    harmed: Vec<bool>,
    crossings: Crossings,
    exclusions: Exclusions,
    shelves: Shelves,
    segments: Segments,
    /// Time 0.
    start: Nanos,
    /// The latest time so far.
    now: Nanos,
    next_tick: Nanos,
}

/// A line that makes no sense where it stands.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadRecord {
    /// It names something that no earlier line introduced.
    #[error("it names an unknown {0}")]
    Unknown(&'static str),
    /// Only the first line may be a setup.
    #[error("it is a second setup")]
    SecondSetup,
    /// The setup's version is not ours.
    #[error("it is of version {0}, and this checker reads version {v}", v = history::VERSION)]
    Version(u32),
    /// A time that no run has.
    #[error("it holds a time after the year 2100")]
    Time,
    /// A policy in the setup.
    #[error(transparent)]
    Policy(#[from] BadPolicy),
}

/// How long after a window or a fault its messages are all settled and in the history.
const SETTLED: Nanos = 12 * SECOND;
/// How long after its deadline a message may still be handed over.
const LATENESS: Nanos = 2 * SECOND;
/// Times are below this, so that sums of them cannot overflow.
const LATEST: Nanos = 4_102_444_800 * SECOND;

impl Judge {
    /// A judge for the run that `setup` describes.
    pub fn new(setup: &Setup) -> Result<Judge, BadRecord> {
        if setup.version != history::VERSION {
            return Err(BadRecord::Version(setup.version));
        }
        let harm = setup.machines_harmed.iter().flat_map(|harm| [&harm.start, &harm.end]);
        if setup.events_at.iter().chain(harm).any(|at| *at > LATEST) {
            return Err(BadRecord::Time);
        }
        Ok(Judge {
            world: World::new(setup)?,
            traffic: Traffic::default(),
            book: Book { unnumbered: setup.unnumbered, share: setup.share, ..Book::default() },
            promises: Promises::default(),
            events: vec![EventFindings::default(); setup.events_at.len()],
            events_at: setup.events_at.clone(),
            limit: setup.deadline.map(|deadline| deadline.saturating_add(LATENESS)),
            windows: Windows::default(),
            wanting: Vec::new(),
            room_for_doubt: 2 * MAX_SPANS,
            losses: Vec::new(),
            setbacks: Setbacks::default(),
            unknowns: Unknowns::default(),
            supply: Supply::default(),
            machines_harmed: setup.machines_harmed.clone(),
            containment: None,
            harmed: vec![false; setup.links.len()],
            crossings: Crossings::default(),
            exclusions: Exclusions::default(),
            shelves: Shelves::default(),
            segments: Segments::default(),
            start: 0,
            now: 0,
            next_tick: 0,
        })
    }

    /// The topology, policies and faults.
    pub fn world(&self) -> &World {
        &self.world
    }

    /// The flows and the links that they use.
    pub fn traffic(&self) -> &Traffic {
        &self.traffic
    }

    /// The TRCs and certificates so far.
    pub fn trust(&self) -> &Trust {
        &self.segments.trust
    }

    /// Has `load` ask for the memory that [`observe`](Self::observe) will need for a line on a message of `flow`, which
    /// may tell of it `arriving`. With many flows each place is a miss in the cache, and the processor waits for a series
    /// of them all at once.
    #[inline]
    pub fn warm(&self, flow: u32, arriving: bool, load: impl Fn(*const u8)) {
        let flow = flow as usize;
        let Some(Flow { latest, ledger, .. }) = self.traffic.flows.get(flow) else { return };
        load(if arriving {
            (&raw const ledger.delivered).cast()
        } else {
            (&raw const *latest).cast()
        });
        load(self.windows.place_of(flow, arriving));
    }

    /// Takes the next line.
    #[inline(always)]
    pub fn observe(&mut self, Record { t, fact }: &Record) -> Result<(), BadRecord> {
        let t = Some(*t).filter(|t| *t < LATEST).ok_or(BadRecord::Time)?;
        self.now = self.now.max(t);
        if t >= self.next_tick {
            self.next_tick = t + SECOND / 4;
            self.advance(t);
        }
        match *fact {
            Fact::Send { flow, seq, due, .. } => {
                let offered = &mut self.ledger(flow)?.offered;
                *offered = seq.saturating_add(1).max(*offered);
                self.windows.sent(flow, seq, due);
                self.containment.iter_mut().for_each(|it| it.sent(flow, due));
            }
            Fact::Transmit { flow, path, lost, .. } => {
                self.transmit(flow, Attempt { t, path }, lost)?
            }
            Fact::Deliver { flow, seq, due, asked } => {
                if self.ledger(flow)?.delivered.insert(seq) {
                    self.windows.delivered(flow, due, t);
                    self.containment.iter_mut().for_each(|it| it.delivered(flow, due, t));
                    if t.saturating_sub(due) > FAILOVER {
                        self.setbacks.note(t, flow, seq, due, Some(t - due));
                    }
                    let after = asked.unwrap_or(t).saturating_sub(due);
                    if self.limit.is_some_and(|limit| after > limit) {
                        self.late(flow, seq, after);
                    }
                } else {
                    self.book.counts.duplicated += 1;
                    self.book
                        .tally
                        .fail(1, || format!("message {seq} of flow {flow} arrived again"));
                }
            }
            Fact::Ack { flow, seq } => _ = self.ledger(flow)?.acked.insert(seq),
            _ => self.observe_rare(t, fact)?,
        }
        Ok(())
    }

    fn observe_rare(&mut self, t: Nanos, fact: &Fact) -> Result<(), BadRecord> {
        let Judge { world, promises, .. } = self;
        match fact {
            Fact::Setup(_) => return Err(BadRecord::SecondSetup),
            Fact::Flow(flow) => self.add_flow(flow)?,
            Fact::Start => {
                self.start = t;
                self.windows = Windows::new(self.events_at.iter().map(|at| t + at));
                let harm = self.machines_harmed.as_ref();
                self.containment = harm.map(|it| Containment::new(t + it.start..t + it.end));
                self.advance(t);
            }
            Fact::Path { path, exits } => self.add_path(*path, exits)?,
            Fact::Corrupt { host } => {
                self.book.counts.corrupted += 1;
                self.book.tally.check(false, || format!("{host} was handed a damaged message"));
            }
            Fact::Refuse { flow, seq, due } => {
                self.ledger(*flow)?.failed().refused.insert(*seq);
                self.containment.iter_mut().for_each(|it| it.failed(*flow, *due, true));
                self.setbacks.note(t, *flow, *seq, *due, None);
            }
            Fact::Unknown { flow, seq, due } => {
                self.ledger(*flow)?.failed().unknown.insert(*seq);
                self.containment.iter_mut().for_each(|it| it.failed(*flow, *due, false));
                self.setbacks.note(t, *flow, *seq, *due, None);
                self.unknowns.note(t, *flow, &self.traffic.flows[*flow as usize]);
            }
            Fact::Abandon { flow, below, killed } => self.ledger(*flow)?.abandon(*below, *killed),
            Fact::Behind { flow, below } => {
                let count = self.ledger(*flow)?.cut_short(*below);
                self.promises.busy_when_overloaded.checked += count;
                self.promises.busy_when_overloaded.fail(count, || {
                    let flow = self.traffic.flows[*flow as usize].describe(*flow as usize);
                    format!("{count} messages of {flow} had no outcome yet: its sender was behind")
                });
            }
            Fact::Paths { counts } => {
                for &(flow, count) in counts {
                    self.ledger(flow)?;
                    self.supply.note(t, flow, count, &mut self.promises.enough_paths);
                }
            }
            Fact::Reply { replica, question } => {
                let tally = &mut promises.busy_when_overloaded;
                lookups::check_reply(world, t, replica, question, tally)
            }
            Fact::Lookup(lookup) => self.lookup(t, lookup)?,
            Fact::Saved(saved) => {
                self.shelves.saved(world, t, saved, &mut promises.saved_segments_stay)
            }
            Fact::Withdrawn { segment, up_to } => {
                self.shelves.revocations.withdrawn(t, segment, *up_to)
            }
            Fact::LinkState { network, number, down } => {
                self.shelves.revocations.link_state(t, *network, *number, down)
            }
            Fact::Ban { network, decided_at, lifted } => {
                self.shelves.revocations.ban(*network, *decided_at, *lifted)
            }
            Fact::KeyRevoked { key, decided_at } => {
                self.shelves.revocations.key_revoked(*key, *decided_at)
            }
            Fact::Event(event) => self.begin(t, event)?,
            Fact::Outside(event) => {
                self.check_links(event)?;
                self.add_fault(Fault::new(t, event, true));
            }
            Fact::Undo { index } => {
                world.end((*index, false), t, t).ok_or(BadRecord::Unknown("event"))?
            }
            Fact::OutsideEnd { index, seen } => world
                .end((*index, true), t, seen.unwrap_or(t))
                .ok_or(BadRecord::Unknown("event"))?,
            Fact::Crossing(crossing) => self.crossings.observe(world, t, crossing, promises),
            Fact::Trc { der } => {
                let rolled = |domain| {
                    world
                        .faults
                        .iter()
                        .rfind(|f| f.event.rollover.is_some_and(|r| r.domain == domain))
                };
                self.segments
                    .trust
                    .add_trc(der, |domain| rolled(domain).map_or(t, |fault| fault.during.start));
            }
            Fact::Chain { der } => _ = self.segments.trust.add_chain(der),
            Fact::Segment { node, bytes, in_use } => {
                self.segments.observe(t, node, bytes, *in_use, &mut promises.only_valid_segments)
            }
            Fact::Send { .. }
            | Fact::Transmit { .. }
            | Fact::Deliver { .. }
            | Fact::Ack { .. }
            | Fact::End => {}
        }
        Ok(())
    }

    /// Ends the history.
    pub fn finish(mut self) -> Findings {
        self.advance(2 * LATEST + 2 * SETTLED);
        self.crossings.sweep(Nanos::MAX, &mut self.promises);
        for losses in std::mem::take(&mut self.losses) {
            self.close_losses(losses);
        }
        let (listed, tally) = (&self.shelves.revocations, &mut self.promises.enough_paths);
        self.supply.close(self.start, &self.world, listed, &self.traffic, tally);
        for fault in self.world.faults.iter().filter(|fault| !fault.is_outside) {
            let event = &mut self.events[fault.event.index];
            event.rest_of_run = self.now - fault.during.start;
            event.worst_arrived = event.worst_delay;
            if self.wanting.contains(&fault.event.index) {
                event.worst_delay = event.worst_delay.max(Some(event.rest_of_run));
            }
        }
        for (number, flow) in (0..).zip(&self.traffic.flows) {
            if flow.sent_here || flow.received_here {
                self.book.add(number, flow);
            }
        }
        let tally = &mut self.promises.harm_contained;
        let classes = self.containment.map(|it| it.close(&self.world, &self.traffic, tally));
        let Book { counts, tally, share, side, .. } = self.book;
        let promises = Promises { delivered_once: tally, ..self.promises };
        let remote = side.map(Side::close);
        Findings { share, promises, messages: counts, remote, events: self.events, classes }
    }

    /// Judges what no later line can change.
    fn advance(&mut self, now: Nanos) {
        let Judge { world, traffic, promises, .. } = self;
        while let Some((index, due, flows)) = self.windows.close_one(now.saturating_sub(SETTLED)) {
            let window = Window { name: format!("event {}", index + 1), due, flows };
            let found = &mut self.events[index];
            if found.target.is_some()
                && window.close(
                    world,
                    traffic,
                    found,
                    &mut promises.failover_1s,
                    &mut self.room_for_doubt,
                )
            {
                self.wanting.push(index);
            }
        }
        let (settled, limit) = (now.saturating_sub(SETTLED), self.limit.unwrap_or(SETTLED));
        self.setbacks.sort(now, world);
        while let Some(window) = self.setbacks.close_one(settled, world) {
            let found = &mut EventFindings { is_link_fault: true, ..EventFindings::default() };
            // Only this machine has heard of the fault, so no other is asked what arrived.
            window.close(world, traffic, found, &mut promises.failover_1s, &mut 0);
        }
        self.unknowns.judge(settled, limit, world, traffic, &mut promises.busy_when_overloaded);
        self.exclusions.judge(settled, world, &mut self.events, &mut promises.revoked_excluded_5s);
        self.shelves.advance(world, now, &mut promises.saved_segments_stay);
        self.segments.advance(now, &mut promises.only_valid_segments);
        let over = |losses: &mut Losses| {
            world.faults[losses.fault].during.end.saturating_add(SETTLED) <= now
        };
        for losses in self.losses.extract_if(.., over).collect::<Vec<_>>() {
            self.close_losses(losses);
        }
    }

    fn late(&mut self, number: u32, seq: u32, after: Nanos) {
        let flow = &self.traffic.flows[number as usize];
        self.book.tally.fail(1, || {
            let (flow, ms) = (flow.describe(number as usize), after / 1_000_000);
            format!("message {seq} of {flow} was handed over {ms} ms after it was due")
        });
    }

    fn close_losses(&mut self, losses: Losses) {
        let fault = &self.world.faults[losses.fault];
        let longest = losses.close(&self.world, &self.traffic, &mut self.promises.failover_1s);
        if !fault.is_outside {
            self.events[fault.event.index].moved_off = Some(longest);
        }
    }

    #[inline]
    fn ledger(&mut self, flow: u32) -> Result<&mut Ledger, BadRecord> {
        Ok(&mut self.traffic.flows.get_mut(flow as usize).ok_or(BadRecord::Unknown("flow"))?.ledger)
    }

    fn add_flow(&mut self, flow: &history::Flow) -> Result<(), BadRecord> {
        let position = |host| {
            let position =
                history::network_of(host).and_then(|name| self.world.graph.position(name));
            position.ok_or(BadRecord::Unknown("network"))
        };
        let flow = Flow {
            sender: flow.sender,
            from: position(&flow.from)?,
            to: position(&flow.to)?,
            from_host: self.traffic.intern(&flow.from),
            to_host: self.traffic.intern(&flow.to),
            sent_here: flow.sent_here,
            received_here: flow.received_here,
            peer: flow.peer,
            ledger: Ledger::default(),
            latest: (0, 0),
            earlier: Vec::new(),
        };
        self.traffic.flows.push(flow);
        Ok(())
    }

    fn add_path(&mut self, path: u32, exits: &[End]) -> Result<(), BadRecord> {
        if path as usize != self.traffic.paths.len() {
            return Err(BadRecord::Unknown("path number: paths are numbered in order, from 0"));
        }
        let exits: Option<_> =
            exits.iter().map(|end| Some(self.world.graph.exit(*end)?.slot)).collect();
        self.traffic.add_path(exits.ok_or(BadRecord::Unknown("link"))?, &self.harmed);
        Ok(())
    }

    #[inline]
    fn transmit(
        &mut self,
        number: u32,
        now: Attempt,
        lost: Option<Attempt>,
    ) -> Result<(), BadRecord> {
        let Traffic { flows, paths, is_harmed, .. } = &mut self.traffic;
        let flow = flows.get_mut(number as usize).ok_or(BadRecord::Unknown("flow"))?;
        let path = paths.get(now.path as usize).ok_or(BadRecord::Unknown("path"))?;
        let harmed = |attempt: &Attempt| is_harmed.get(attempt.path as usize) == Some(&true);
        let may_be_lost = !self.losses.is_empty() && lost.iter().chain([&now]).any(harmed);

        if flow.used(now.t, now.path) {
            let policy = self.world.policy(flow.from);
            let path: Vec<_> =
                path.iter().filter_map(|slot| self.world.graph.exit_at(*slot)).collect();
            self.promises.policy_respected.check(policy.allows(&path), || {
                format!(
                    "{} was sent on a path that its policy forbids",
                    flow.describe(number as usize)
                )
            });
        }
        for losses in self.losses.iter_mut().take_while(|_| may_be_lost) {
            losses.transmitted(&self.world, &self.traffic, number, now, lost);
        }
        Ok(())
    }

    fn lookup(&mut self, t: Nanos, lookup: &Lookup) -> Result<(), BadRecord> {
        let Judge { world, promises, exclusions, shelves, .. } = self;
        if lookup.start.max(lookup.asked) > LATEST {
            return Err(BadRecord::Time);
        }
        lookups::check_lookup(world, t, lookup, &mut promises.busy_when_overloaded);
        if lookup.outcome == Outcome::Answered {
            exclusions.answered(world, t, lookup);
            shelves.answered(world, t, lookup, &mut promises.saved_segments_stay);
        }
        Ok(())
    }

    fn check_links(&self, event: &Event) -> Result<(), BadRecord> {
        let known = event.links.iter().all(|link| *link < self.world.graph.links().len());
        known.then_some(()).ok_or(BadRecord::Unknown("link"))
    }

    fn begin(&mut self, t: Nanos, event: &Event) -> Result<(), BadRecord> {
        self.check_links(event)?;
        let found = self.events.get_mut(event.index).ok_or(BadRecord::Unknown("event"))?;
        found.target = Some(event.target.clone());
        (found.links, found.is_link_fault) = (event.links.clone(), !event.links.is_empty());
        found.endpoints_hit =
            (!event.links.is_empty()).then(|| self.traffic.senders_over(t, &event.links));
        self.windows.played(event.index, t);
        if let Some(containment) = self.containment.as_mut().filter(|_| event.harms_machine) {
            containment.began(t, event, &self.traffic);
        }
        self.add_fault(Fault::new(t, event, false));
        Ok(())
    }

    fn add_fault(&mut self, fault: Fault) {
        let event = &fault.event;
        if !matches!(event.harm, Harm::Slight | Harm::Slowed) && !event.links.is_empty() {
            self.losses.push(Losses::new(self.world.faults.len()));
            event.links.iter().for_each(|link| self.harmed[*link] = true);
            self.traffic.mark_harmed(&self.harmed);
        }
        self.world.faults.push(fault);
    }
}

//! Reads a history line by line, in bounded memory, and holds it against each promise.

mod crossings;
mod failover;
mod lookups;
pub(crate) mod messages;
mod revocations;
mod saved;
mod segments;
mod traffic;
mod world;

use std::collections::VecDeque;

pub use failover::window_of;
pub use traffic::Traffic;
pub use world::{Reach, World};

use crate::findings::{EventFindings, Findings, Promises};
use crate::graph::End;
use crate::history::{
    self, Attempt, Event, Fact, Harm, Lookup, Nanos, Outcome, Record, SECOND, Setup,
};
use crate::policy::BadPolicy;
use crate::signed::Trust;
use crossings::Crossings;
use failover::{Losses, Window};
use messages::{Book, Ledger, MAX_SPANS};
use saved::Shelves;
use segments::Segments;
use traffic::Flow;
use world::Fault;

/// The checker. The lab feeds it while a run goes on; `tessa lab check` feeds it from a file.
pub struct Judge {
    world: World,
    traffic: Traffic,
    book: Book,
    promises: Promises,
    events: Vec<EventFindings>,
    events_at: Vec<Nanos>,
    /// The windows of the events that are still far off, by time.
    coming: VecDeque<Window>,
    open: Vec<Window>,
    /// The events in whose window a message never arrived.
    wanting: Vec<usize>,
    room_for_doubt: usize,
    losses: Vec<Losses>,
    crossings: Crossings,
    shelves: Shelves,
    segments: Segments,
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
/// Times are below this, so that sums of them cannot overflow.
const LATEST: Nanos = 4_102_444_800 * SECOND;

impl Judge {
    /// A judge for the run that `setup` describes.
    pub fn new(setup: &Setup) -> Result<Judge, BadRecord> {
        if setup.version != history::VERSION {
            return Err(BadRecord::Version(setup.version));
        }
        if setup.events_at.iter().any(|at| *at > LATEST) {
            return Err(BadRecord::Time);
        }
        Ok(Judge {
            world: World::new(setup)?,
            traffic: Traffic::default(),
            book: Book { unnumbered: setup.unnumbered, ..Book::default() },
            promises: Promises::default(),
            events: vec![EventFindings::default(); setup.events_at.len()],
            events_at: setup.events_at.clone(),
            coming: VecDeque::new(),
            open: Vec::new(),
            wanting: Vec::new(),
            room_for_doubt: 2 * MAX_SPANS,
            losses: Vec::new(),
            crossings: Crossings::default(),
            shelves: Shelves::default(),
            segments: Segments::default(),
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

    /// Takes the next line.
    #[inline]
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
                self.open.iter_mut().for_each(|window| window.sent(flow, seq, due));
            }
            Fact::Transmit { flow, path, lost, .. } => {
                self.transmit(flow, Attempt { t, path }, lost)?
            }
            Fact::Deliver { flow, seq, due } => {
                if self.ledger(flow)?.delivered.insert(seq) {
                    self.open.iter_mut().for_each(|window| window.delivered(flow, due, t));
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
                let mut windows: Vec<_> = self
                    .events_at
                    .iter()
                    .enumerate()
                    .map(|(i, at)| Window::new(i, t + at))
                    .collect();
                windows.sort_by_key(|window| window.due.start);
                self.coming = windows.into();
                self.advance(t);
            }
            Fact::Path { path, exits } => self.add_path(*path, exits)?,
            Fact::Corrupt { host } => {
                self.book.counts.corrupted += 1;
                self.book.tally.check(false, || format!("{host} was handed a damaged message"));
            }
            Fact::Refuse { flow, seq } => _ = self.ledger(*flow)?.failed().refused.insert(*seq),
            Fact::Unknown { flow, seq } => _ = self.ledger(*flow)?.failed().unknown.insert(*seq),
            Fact::Abandon { flow, below, killed } => {
                let ledger = self.ledger(*flow)?;
                ledger.offered = ledger.offered.max(*below);
                let unsettled = if *killed { ledger.unsettled() } else { Default::default() };
                unsettled.runs().for_each(|run| {
                    ledger.failed().unknown.insert_run(run.start..run.end.min(*below))
                });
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
            Fact::Event(event) => self.begin(t, event)?,
            Fact::Outside(event) => {
                self.check_links(event)?;
                self.world.faults.push(Fault::new(t, event, true));
            }
            Fact::Undo { index } | Fact::OutsideEnd { index } => {
                let which = (*index, matches!(fact, Fact::OutsideEnd { .. }));
                let fault =
                    world.faults.iter_mut().find(|f| (f.event.index, f.is_outside) == which);
                let fault = fault.ok_or(BadRecord::Unknown("event"))?;
                if !fault.event.momentary {
                    fault.during.end = t;
                }
            }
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
        for fault in self.world.faults.iter().filter(|fault| !fault.is_outside) {
            let event = &mut self.events[fault.event.index];
            event.rest_of_run = self.now - fault.during.start;
            if self.wanting.contains(&fault.event.index) {
                event.worst_delay = event.worst_delay.max(Some(event.rest_of_run));
            }
        }
        for (number, flow) in (0..).zip(&self.traffic.flows) {
            if flow.sent_here || flow.received_here {
                flow.ledger.close(number, &mut self.book, flow.sent_here != flow.received_here);
            }
        }
        let Book { counts, tally, remote, .. } = self.book;
        let promises = Promises { delivered_once: tally, ..self.promises };
        Findings { promises, messages: counts, remote, events: self.events }
    }

    /// Opens what is about to matter, and judges what no later line can change.
    fn advance(&mut self, now: Nanos) {
        while let Some(window) = self.coming.pop_front_if(|w| w.due.start <= now + SECOND) {
            self.open.push(window);
        }
        let Judge { world, traffic, promises, .. } = self;
        for window in self.open.extract_if(.., |window| window.due.end + SETTLED <= now) {
            let (index, found) = (window.index, &mut self.events[window.index]);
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
        self.shelves.advance(world, now, &mut promises.saved_segments_stay);
        self.segments.advance(now, &mut promises.only_valid_segments);
        let over = |losses: &mut Losses| {
            world.faults[losses.fault].during.end.saturating_add(SETTLED) <= now
        };
        for losses in self.losses.extract_if(.., over).collect::<Vec<_>>() {
            self.close_losses(losses);
        }
    }

    fn close_losses(&mut self, losses: Losses) {
        let found = &mut self.events[self.world.faults[losses.fault].event.index];
        losses.close(&self.world, &self.traffic, found, &mut self.promises.failover_1s);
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
        self.traffic.paths.push(exits.ok_or(BadRecord::Unknown("link"))?);
        Ok(())
    }

    #[inline]
    fn transmit(
        &mut self,
        number: u32,
        now: Attempt,
        lost: Option<Attempt>,
    ) -> Result<(), BadRecord> {
        let Traffic { flows, paths, .. } = &mut self.traffic;
        let flow = flows.get_mut(number as usize).ok_or(BadRecord::Unknown("flow"))?;
        let path = paths.get(now.path as usize).ok_or(BadRecord::Unknown("path"))?;
        let policy = self.world.policy(flow.from);

        if flow.used(now.t, now.path) {
            let path: Vec<_> =
                path.iter().filter_map(|slot| self.world.graph.exit_at(*slot)).collect();
            self.promises.policy_respected.check(policy.allows(&path), || {
                format!(
                    "{} was sent on a path that its policy forbids",
                    flow.describe(number as usize)
                )
            });
        }
        for losses in &mut self.losses {
            losses.transmitted(&self.world, &self.traffic, number, now, lost);
        }
        Ok(())
    }

    fn lookup(&mut self, t: Nanos, lookup: &Lookup) -> Result<(), BadRecord> {
        let Judge { world, promises, events, shelves, .. } = self;
        if lookup.start.max(lookup.asked) > LATEST {
            return Err(BadRecord::Time);
        }
        lookups::check_reply(world, t, lookup, &mut promises.busy_when_overloaded);
        if lookup.outcome == Outcome::Answered {
            lookups::check_exclusion(world, t, lookup, events, &mut promises.revoked_excluded_5s);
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
        self.open.iter_mut().filter(|w| w.index == event.index).for_each(|window| window.played(t));
        if matches!(event.harm, Harm::Cut | Harm::Lossy) {
            self.losses.push(Losses::new(self.world.faults.len()));
        }
        self.world.faults.push(Fault::new(t, event, false));
        Ok(())
    }
}

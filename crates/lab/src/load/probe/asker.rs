//! Puts one watch's question to its replica, again and again, and writes down the answers.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use bytes::Bytes;
use tessa_check::history::{self, Fact, Lookup, Nanos, Outcome, SECOND};
use tessa_check::{End, Name, Segment};
use tessa_path::LinkState;
use tessa_path::set::{Gaps, digest_of};
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::links::{LinksMessage, Subscribe, links_message};
use tessa_proto::tessa::lookup::{LookupMessage, answer};
use tessa_rpc::HostLink;

use super::watchlist::{Watch, Watchlist};
use crate::Layout;
use crate::emulate::FaultTable;
use crate::time::now;

/// One watch at work.
pub struct Asker {
    watch: Watch,
    pub link: Option<HostLink>,
    /// When the open question was asked.
    asked: Option<Nanos>,
    /// The replica's [`FaultTable::honest_spell`] then.
    spell: Option<u64>,
    /// When it last found no reply.
    missed: Nanos,
    next: Nanos,
    tries: u64,
    answer: Answer,
    /// The link states that this replica has sent: by network, the interfaces that are down.
    down: BTreeMap<Name, Vec<u16>>,
}

/// The last set of segments that the replica gave.
#[derive(Default)]
struct Answer {
    digest: u64,
    segments: Vec<Bytes>,
    ids: Vec<String>,
    exits: BTreeSet<End>,
    peerings: BTreeSet<End>,
}

/// A question that has ended.
pub struct Ended {
    t: Nanos,
    start: Nanos,
    outcome: Outcome,
    complete: bool,
    /// The replica was not made to lie meanwhile, by whomever.
    honest: bool,
    never_silent: bool,
}

/// The pause between questions while something is about to change, and otherwise.
const KEEN: Nanos = SECOND / 10;
const CALM: Nanos = SECOND / 2;
/// The time that a replica has for its reply. A question is given up a little later.
const SILENCE: Nanos = 2 * SECOND;
const PATIENCE: Nanos = SILENCE + KEEN;
const TICK: Nanos = super::TICK_MS as Nanos * SECOND / 1_000;

impl Asker {
    pub fn new(watch: Watch) -> Asker {
        let next = watch.period.0;
        Asker {
            watch,
            link: None,
            asked: None,
            spell: None,
            missed: 0,
            next,
            tries: 0,
            answer: Answer::default(),
            down: BTreeMap::new(),
        }
    }

    /// Whether there is no more to ask or to wait for.
    pub fn is_over(&self, watchlist: &Watchlist) -> bool {
        let wanted = self
            .watch
            .during
            .map_or(self.next <= self.watch.period.1, |event| watchlist.lasts(event));
        self.asked.is_none() && self.tries > 0 && !wanted
    }

    /// Asks if it is time, and reads what has come.
    pub fn drive(&mut self, layout: &Layout, faults: &FaultTable) -> Option<Ended> {
        if self.asked.is_none() {
            self.spell = faults.honest_spell(self.watch.replica);
        }
        let (looked, result) = (now(), self.exchange(layout));
        if !matches!(result, Ok(Some(_))) {
            self.missed = looked;
        }
        let (t, start) = (now(), self.asked.or_else(|| self.drop_link_if(result.is_err()))?);
        let (outcome, complete) = match result {
            Ok(Some(reply)) => reply,
            Ok(None) if t < start + PATIENCE => return None,
            _ => (Outcome::Unanswered, false),
        };
        self.drop_link_if(outcome == Outcome::Unanswered);
        (self.asked, self.next) = (None, start + KEEN);
        let honest = self.spell.is_some() && self.spell == faults.honest_spell(self.watch.replica);
        // It looks at least once a tick, unless it is held up itself.
        let never_silent = self.missed + TICK < start + SILENCE;
        Some(Ended { t, start, outcome, complete, honest, never_silent })
    }

    fn drop_link_if(&mut self, broken: bool) -> Option<Nanos> {
        self.link.take_if(|_| broken);
        None
    }

    fn exchange(&mut self, layout: &Layout) -> io::Result<Option<(Outcome, bool)>> {
        if self.asked.is_none() && self.next <= now() {
            (self.asked, self.tries) = (Some(now()), self.tries + 1);
            let link = match &mut self.link {
                Some(link) => link,
                closed => {
                    let link =
                        closed.insert(HostLink::connect(layout.nodes[self.watch.replica].addr)?);
                    self.down.clear();
                    link.send(link_states_please());
                    link
                }
            };
            let question = self.watch.set.question(self.tries, self.answer.digest, Duration::MAX);
            link.send(Body::Lookup(LookupMessage {
                questions: vec![question],
                answers: Vec::new(),
            }));
        }
        let Some(link) = &mut self.link else { return Ok(None) };
        link.flush()?;
        while let Some(body) = link.receive()? {
            self.down.extend(link_states(&body));
            let Body::Lookup(mut message) = body else { continue };
            return Ok(match message.answers.pop().and_then(|answer| answer.outcome) {
                Some(answer::Outcome::Segments(set)) => {
                    let gaps = Gaps::from_bits(set.gaps);
                    if !set.unchanged {
                        self.answer = Answer::new(set.segments);
                    }
                    Some((Outcome::Answered, !gaps.partial && !gaps.truncated))
                }
                Some(answer::Outcome::Busy(_)) => Some((Outcome::Busy, false)),
                Some(answer::Outcome::Refused(_)) => Some((Outcome::Refused, false)),
                None => None,
            });
        }
        Ok(None)
    }

    /// The lines of history for a question that has ended.
    pub fn facts(
        &mut self,
        ended: &Ended,
        layout: &Layout,
        watchlist: &Watchlist,
    ) -> Vec<(Nanos, Fact)> {
        let Ended { t, start, outcome, complete, honest, never_silent } = *ended;
        let replica = &layout.nodes[self.watch.replica].name;
        let mut lookup = Lookup {
            by: history::Asker::Checker,
            asked: start,
            start,
            replica: replica.clone(),
            outcome,
            never_silent,
            ..Lookup::default()
        };
        let mut facts = Vec::new();
        if outcome == Outcome::Answered && honest {
            lookup.about.clone_from(&self.watch.about);
            lookup.holds = watchlist.cut_links().filter(|link| self.holds(layout, *link)).collect();
            lookup.complete_for = self.watch.shelf().filter(|_| complete);
            lookup.down = self
                .down
                .iter()
                .flat_map(|(network, down)| down.iter().map(|id| End(*network, *id)))
                .collect();
            lookup.segments.clone_from(&self.answer.ids);
            let shown = fastrand::choice(&self.answer.segments).into_iter();
            facts.extend(shown.map(|bytes| {
                (
                    start,
                    Fact::Segment { node: replica.clone(), bytes: bytes.to_vec(), in_use: false },
                )
            }));
        }
        if self.watch.during.is_some() && lookup.holds.is_empty() && self.tries > 1 {
            self.next = start + CALM;
        }
        facts.push((t, Fact::Lookup(Box::new(lookup))));
        facts
    }

    fn holds(&self, layout: &Layout, link: usize) -> bool {
        let ends = [0, 1]
            .map(|side| layout.topology.end(2 * link + side))
            .map(|e| End(Name(e.isd_as.0), e.id));
        let declared_down =
            |End(network, id): &End| self.down.get(network).is_some_and(|down| down.contains(id));
        // A segment cannot shed a peering entry, so only a link state can exclude one.
        let peered = self.watch.about.contains(&link)
            && ends.iter().any(|end| self.answer.peerings.contains(end));
        ends.iter().any(|end| self.answer.exits.contains(end))
            || peered && !ends.iter().any(declared_down)
    }
}

impl Answer {
    fn new(segments: Vec<Bytes>) -> Answer {
        // The digest only spares the replica from sending the same again.
        let decoded: Vec<_> =
            segments.iter().filter_map(|bytes| tessa_path::Segment::decode(bytes).ok()).collect();
        let mut answer = Answer { digest: digest_of(decoded.iter()), ..Answer::default() };
        for segment in segments.iter().filter_map(|bytes| Segment::parse(bytes)) {
            answer.ids.push(segment.id());
            answer.exits.extend(segment.exits());
            answer.peerings.extend(segment.peerings());
        }
        Answer { segments, ..answer }
    }
}

/// Asks for all link states, now and as they change.
fn link_states_please() -> Body {
    Body::Links(LinksMessage { kind: Some(links_message::Kind::Subscribe(Subscribe {})) })
}

/// The link states in a message: the network, and the interfaces that are down.
fn link_states(body: &Body) -> impl Iterator<Item = (Name, Vec<u16>)> {
    let states = match body {
        Body::Links(LinksMessage { kind: Some(links_message::Kind::States(states)) }) => {
            &states.states[..]
        }
        _ => &[],
    };
    let states = states.iter().filter_map(|bytes| LinkState::decode(bytes).ok());
    states.map(|state| (Name(state.isd_as().0), state.down().to_vec()))
}

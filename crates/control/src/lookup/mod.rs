//! Answers questions for sets of segments, from the shelves and from a cache of other members'.
//!
//! A question passes [`admission`], then waits at its set's [`entry`] until this replica has
//! synced with a majority and each part of the set is recent enough. Missing parts are asked for
//! once, however many wait ([`sources`], [`upstream`]). The answer comes from a [`view`]. Every
//! question gets one reply, and within [`DEADLINE`]: segments, busy or refused.

mod admission;
mod cache;
mod entry;
mod owed;
mod replies;
mod sources;
mod upstream;
mod view;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use tessa_clock::Mono;
use tessa_ops::Snapshot;
use tessa_path::set::{Breadth, Intake, SetKind, SetName, each_answer, pause_by_size};
use tessa_proto::tessa::lookup::answer::Outcome;
use tessa_proto::tessa::lookup::{Answer, Cause, LookupMessage, Question};
use tessa_rpc::Peer;
use tessa_store::{Event as StoreEvent, Record, Shelf, State, Ticket};
use tessa_wire::IsdAs;

use self::admission::{Admission, Request};
use self::cache::Cache;
use self::entry::Conditions;
use self::replies::{Replies, busy};
use self::upstream::{Ask, Upstreams};
use crate::links::Freshness;
use crate::replica::{Cx, Event, Module, Sender};

/// A question that has waited this long is told "busy". What was asked for it is still cached.
const DEADLINE: Duration = Duration::from_millis(1_200);

/// The same on a starved machine, where reading the question and sending the reply take time too.
/// A partial answer still comes first.
const STARVED_DEADLINE: Duration = Duration::from_millis(900);

/// How often deadlines are looked at while anything is outstanding.
const TICK: Duration = Duration::from_millis(100);

/// The work of one poll, after which link states and beacons have their turn: about 2 ms each.
const REQUESTS_PER_POLL: usize = 256;
const BYTES_PER_POLL: usize = 1 << 20;
const SIGNATURES_PER_POLL: u64 = 48;

/// For so long after a domain's keys have changed, the usual sets are cut down to the few segments
/// that its senders need anyway. Each other one would cost checks that keep those senders waiting.
const REPLACING_FOR: Duration = Duration::from_secs(4);

/// The same for the core segments between all cores of two domains, which are by far the most.
const REPLACING_CORES_FOR: Duration = Duration::from_secs(8);

/// The pause before a source that failed is asked again, unless it named one.
const RETRY_GAP: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Lookup {
    admission: Admission,
    cache: Cache,
    upstreams: Upstreams,
    replies: Replies,
    conditions: Conditions,
    /// Sets that requests wait for, and those of them that have news.
    awaited: BTreeSet<SetName>,
    stirred: BTreeSet<SetName>,
    /// Answers being verified. Each stands for an open question of a cached set.
    intakes: VecDeque<(IsdAs, Ask, Intake)>,
    /// Rounds with a majority, and when each began.
    syncs: VecDeque<(Ticket, Mono)>,
    wants_sync: bool,
    next_tick: Mono,
    /// The trust store's count, when it was last acted on.
    warnings: u64,
    rejected_segments: u64,
}

impl Lookup {
    pub fn new(cx: &mut Cx) -> Lookup {
        let (starting_until, links_changed) = (cx.now.mono + owed::START_UP, cx.now.mono);
        Lookup {
            conditions: Conditions { starting_until, links_changed, ..Conditions::default() },
            ..Lookup::default()
        }
    }

    pub fn on_message(&mut self, cx: &mut Cx, sender: Sender, message: LookupMessage) {
        let mut questions = message.questions.iter();
        while let Some(question) = questions.next() {
            if let Err(mut outcome) = self.admit(cx, sender, question) {
                if let Outcome::Busy(busy) = &mut outcome {
                    busy.also.extend(questions.by_ref().map(|question| question.id));
                }
                self.replies.push(sender.peer, question.id, outcome);
            }
        }
        if let Peer::Member(member) = sender.peer {
            for answer in each_answer(message.answers) {
                self.on_answer(cx, member, answer);
            }
        }
    }

    fn admit(&mut self, cx: &mut Cx, sender: Sender, question: &Question) -> Result<(), Outcome> {
        let name = SetName::of(question).map_err(|bad| Outcome::Refused(bad.to_string()))?;
        if let Some(reason) = refusal(cx, sender, name) {
            return Err(Outcome::Refused(reason.to_owned()));
        }
        cx.links.want();
        if readiness(cx) == Freshness::Stale {
            return Err(busy(Cause::Stale));
        }
        let max_age = Duration::from_millis(question.max_age_ms.into());
        let (client, id, held) = (sender.peer, question.id, question.held);
        let narrowed = name.breadth == Breadth::Usual && is_being_replaced(cx, name);
        let name = if narrowed { SetName { breadth: Breadth::Few, ..name } } else { name };
        let request = Request { client, id, name, narrowed, held, max_age, arrived: cx.now.mono };
        if !self.admission.offer(request) {
            return Err(busy(Cause::Overloaded));
        }
        self.wants_sync |= sources::uses_shelf(cx, name);
        Ok(())
    }

    fn on_answer(&mut self, cx: &mut Cx, member: IsdAs, answer: Answer) {
        let now = cx.now.mono;
        let Some(ask) = self.upstreams.on_reply(member, answer.id, now) else { return };
        let Some(entry) = self.cache.get(ask.name) else { return };
        match answer.outcome {
            Some(Outcome::Segments(segments)) => {
                let held = entry.held(ask.source);
                if segments.unchanged && held.digest() != ask.held {
                    return entry.on_failed(ask.source, now);
                }
                self.intakes.push_back((member, ask, Intake::new(ask.name, cx.me, held, segments)));
            }
            Some(Outcome::Busy(busy)) if busy.cause() != Cause::Stale => {
                let pause = Duration::from_millis(busy.retry_ms.into()).min(DEADLINE);
                entry.on_failed(ask.source, now + pause);
            }
            _ => {
                self.upstreams.avoid(member, now);
                entry.on_failed(ask.source, now + RETRY_GAP);
            }
        }
    }

    fn verify_answers(&mut self, cx: &mut Cx) {
        let mut budget = SIGNATURES_PER_POLL;
        while let Some((member, ask, intake)) = self.intakes.front_mut() {
            if let Some(entry) = self.cache.get(ask.name).filter(|e| !e.has_use_for(ask.source)) {
                entry.on_failed(ask.source, cx.now.mono);
                self.intakes.pop_front();
                continue;
            }
            let Some(fetched) =
                intake.advance(&mut cx.verifier, &cx.trust, cx.now.wall, &mut budget)
            else {
                break;
            };
            self.rejected_segments += u64::from(fetched.forged + fetched.lapsed);
            if fetched.forged > 0 {
                tracing::warn!(%member, count = fetched.forged, "a core sent forged segments");
                self.upstreams.avoid(*member, cx.now.mono);
            }
            self.cache.update(ask.name, |entry| {
                entry.on_fetched(cx, (*member, *ask), fetched, self.conditions)
            });
            self.stirred.insert(ask.name);
            self.intakes.pop_front();
        }
    }

    /// Starts one round with a majority for every question that has arrived since the last.
    fn sync(&mut self, cx: &mut Cx) {
        let now = cx.now.mono;
        if self.wants_sync && self.syncs.back().is_none_or(|(_, began)| now - *began >= TICK) {
            self.wants_sync = false;
            self.syncs.retain(|(_, began)| now - *began < DEADLINE);
            self.syncs.push_back((cx.store.sync(cx.now), now));
        }
    }

    fn on_synced(&mut self, ticket: Ticket, partial: bool) {
        while let Some((_, began)) = self.syncs.pop_front_if(|(own, _)| *own <= ticket) {
            self.conditions.synced = Some((began, partial));
            self.stirred.extend(&self.awaited);
        }
    }

    /// Answers what can be answered, within the budget of one poll.
    fn serve(&mut self, cx: &mut Cx) {
        let mut requests = 0;
        while self.replies.bytes < BYTES_PER_POLL {
            if let Some(name) = self.stirred.pop_first() {
                self.advance(cx, name);
            } else if requests < REQUESTS_PER_POLL
                && let Some(request) = self.admission.take()
            {
                requests += 1;
                self.join(cx, request);
            } else {
                break;
            }
        }
    }

    fn join(&mut self, cx: &mut Cx, request: Request) {
        let entry = self.cache.open(request.name, cx.now.mono);
        // Those who wait already have no news, so only the newcomer is looked at.
        let mut earlier = std::mem::replace(&mut entry.waiting, vec![request]);
        self.advance(cx, request.name);
        if let Some(entry) = self.cache.get(request.name).filter(|_| !earlier.is_empty()) {
            earlier.append(&mut entry.waiting);
            entry.waiting = earlier;
            self.awaited.insert(request.name);
        }
    }

    fn advance(&mut self, cx: &mut Cx, name: SetName) {
        let Some(entry) = self.cache.get(name).filter(|entry| !entry.waiting.is_empty()) else {
            return;
        };
        entry.advance(cx, name, self.conditions, &mut self.upstreams, |request, segments| {
            self.admission.close(request.client);
            self.replies.push(request.client, request.id, Outcome::Segments(segments));
        });
        if entry.waiting.is_empty() {
            self.awaited.remove(&name);
        } else {
            self.awaited.insert(name);
        }
    }

    /// Tells "busy" to those who have waited too long, and gives the others another try.
    fn tick(&mut self, cx: &mut Cx, readiness: Freshness) {
        let now = cx.now.mono;
        self.next_tick = now + TICK;
        for ask in self.upstreams.take_failed(now) {
            if let Some(entry) = self.cache.get(ask.name) {
                entry.on_failed(ask.source, now);
            }
        }
        if !cx.starved {
            self.upstreams.hedge(cx);
        }
        let wait = match readiness {
            Freshness::Stale => Duration::ZERO,
            _ if cx.starved => STARVED_DEADLINE,
            _ => DEADLINE,
        };
        let queued = self.admission.take_overdue(wait, now);
        let mut overdue: Vec<_> = queued.into_iter().map(|r| (r, Cause::Overloaded)).collect();
        // A replica that has no round with a majority to show is cut off from its siblings.
        let unsynced = self.syncs.front().is_some_and(|(_, began)| now - *began >= DEADLINE / 2);
        self.awaited.retain(|&name| {
            let Some(entry) = self.cache.get(name) else { return false };
            let stale = unsynced && sources::uses_shelf(cx, name);
            let cause = if stale { Cause::Stale } else { Cause::Fetching };
            let late = entry.waiting.extract_if(.., |request| now - request.arrived >= wait);
            overdue.extend(late.map(|request| (request, cause)));
            !entry.waiting.is_empty()
        });
        for (request, cause) in overdue {
            let cause = match readiness {
                Freshness::Fresh => cause,
                // The reports have not had their full time, and a sibling is no better off.
                Freshness::Refreshing if cx.starved => Cause::Fetching,
                Freshness::Refreshing | Freshness::Stale => Cause::Stale,
            };
            self.admission.close(request.client);
            self.replies.push(request.client, request.id, busy(cause));
        }
        self.stirred.extend(&self.awaited);
        if self.admission.open() > 0 {
            cx.links.want();
        }
    }

    fn is_idle(&self) -> bool {
        self.admission.open() == 0 && self.intakes.is_empty() && self.upstreams.is_idle()
    }
}

impl Module for Lookup {
    fn on_event(&mut self, cx: &mut Cx, event: &Event) {
        match event {
            Event::Gone(Peer::Member(member)) => self.upstreams.on_gone(*member),
            Event::Gone(client) => self.admission.forget(*client),
            Event::Store(StoreEvent::Synced { ticket, partial }) => {
                self.on_synced(*ticket, *partial)
            }
            Event::Store(
                StoreEvent::Changed(Record::Segment(shelf, _))
                | StoreEvent::Removed(Record::Segment(shelf, _)),
            ) => self.conditions.shelf_changes += u64::from(*shelf != Shelf::Beacon),
            Event::Store(StoreEvent::Changed(Record::LinkState(_))) => {
                self.conditions.links_changed = cx.now.mono;
            }
            Event::TrustChanged if self.warnings != cx.trust.warnings() => {
                self.warnings = cx.trust.warnings();
                self.conditions.rekeyed_by = cx.now.mono + owed::DETOURS_WITHIN;
            }
            Event::LinksChanged => {
                self.conditions.link_changes += 1;
                self.conditions.links_changed = cx.now.mono;
            }
            _ => {}
        }
    }

    fn poll(&mut self, cx: &mut Cx) -> Mono {
        let mut has_work = false;
        if !self.is_idle() {
            let readiness = readiness(cx);
            self.sync(cx);
            self.verify_answers(cx);
            if self.next_tick <= cx.now.mono {
                self.tick(cx, readiness);
            }
            if readiness == Freshness::Fresh {
                self.serve(cx);
                has_work = self.admission.has_queued() || !self.stirred.is_empty();
            }
            self.upstreams.flush(cx);
        }
        self.replies.flush(cx);
        if has_work || !self.intakes.is_empty() {
            cx.now.mono
        } else if self.is_idle() {
            Mono::NEVER
        } else {
            self.next_tick
        }
    }

    fn report(&self, _: &Cx, snapshot: &mut Snapshot) {
        self.replies.report(snapshot);
        snapshot.counter("tessa_lookup_questions_sent_total", &[], self.upstreams.sent);
        snapshot.counter("tessa_lookup_rejected_segments_total", &[], self.rejected_segments);
        snapshot.gauge("tessa_lookup_open_questions", &[], self.admission.open() as f64);
        snapshot.gauge("tessa_lookup_cached_sets", &[], self.cache.sets() as f64);
        snapshot.gauge("tessa_lookup_cached_bytes", &[], self.cache.bytes() as f64);
    }
}

/// Whether this replica can vouch for its answers now, in a moment, or not at all.
fn readiness(cx: &Cx) -> Freshness {
    if cx.store.state() == State::CatchingUp || !cx.links.clock_ok() {
        Freshness::Stale
    } else {
        cx.links.freshness(cx.now)
    }
}

/// Whether the set's segments begin or end in a domain that has just changed keys.
fn is_being_replaced(cx: &Cx, name: SetName) -> bool {
    let is_gathered = matches!(name.kind, SetKind::Core(_)) && !name.local;
    let lasts = if is_gathered { REPLACING_CORES_FOR } else { REPLACING_FOR };
    let has_changed = |isd| {
        cx.trust
            .last_superseded(isd)
            .is_some_and(|at| (at..at + pause_by_size(&cx.trust, lasts)).contains(&cx.now.wall))
    };
    match name.kind {
        SetKind::Up => false,
        SetKind::Core(isd) => has_changed(isd) || has_changed(cx.me.isd()),
        SetKind::Down(network) => has_changed(network.isd()),
    }
}

/// Hosts may ask for anything. Members may ask cores, which fetch for their own domain, and
/// tell outsiders only about it.
fn refusal(cx: &Cx, sender: Sender, name: SetName) -> Option<&'static str> {
    if matches!(sender.peer, Peer::Host(_)) {
        None
    } else if !cx.member.topology.core || name == SetName::UP {
        Some("only this member's own hosts may ask it that")
    } else if sender.isd_as.isd() != cx.me.isd() && !sources::uses_shelf(cx, name) {
        Some("this core fetches only for members of its own domain")
    } else {
        None
    }
}

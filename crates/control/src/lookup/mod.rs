//! Answers questions for sets of segments, from the shelves and from a cache of other members'.
//!
//! A question passes [`admission`], then waits at its set's [`entry`] until this replica has
//! synced with a majority, if it has one, and each [`part`] of the set is recent enough. Missing parts are asked for
//! once, however many wait ([`sources`], [`upstream`]). The answer comes from a [`view`]. Every
//! question gets one reply, and within [`DEADLINE`] unless it asks to be parked: segments, busy or
//! refused.

mod admission;
mod cache;
mod conditions;
mod deadlines;
mod entry;
mod near;
mod owed;
mod part;
mod replies;
mod sources;
mod upstream;
mod view;

use std::collections::{BTreeSet, VecDeque};
use std::net::IpAddr;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_ops::Snapshot;
use tessa_path::Segment;
use tessa_path::set::{Breadth, Ended, Need, PARK_FOR, Reply, SetKind, SetName};
use tessa_proto::tessa::beacon::Wish;
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::lookup::answer::Outcome;
use tessa_proto::tessa::lookup::{Cause, LookupMessage, Question};
use tessa_rpc::Peer;
use tessa_store::{Event as StoreEvent, Record, Shelf, Ticket};
use tessa_wire::LinkTo;

use self::admission::{Admission, Request};
use self::cache::Cache;
use self::conditions::Conditions;
use self::deadlines::DEADLINE;
pub(crate) use self::deadlines::last_moment;
pub(crate) use self::replies::retry_ms;
use self::replies::{Replies, busy};
pub(crate) use self::sources::{has_way, is_cut_off, is_usable, live_cores, up_segments};
use self::upstream::Upstreams;
use crate::context::links::Freshness;
use crate::context::{Cx, Event, Module, Sender};

/// How often [`deadlines`] and parked questions are looked at. A set that changes many times in this
/// time is passed on once.
const TICK: Duration = Duration::from_millis(100);

/// The work of one poll, after which link states and beacons have their turn: about 2 ms each.
const REQUESTS_PER_POLL: usize = 256;
const BYTES_PER_POLL: usize = 1 << 20;

/// How many answers from the cache take as long as one that may need a new selection.
const SELECTION: usize = 16;

/// Siblings that have not finished a round in this time count as away, although their connections are
/// open, as those of a dead machine are. It leaves the rest of a question's deadline for other members.
const MAJORITY_WITHIN: Duration = Duration::from_millis(500);

/// The pause before a source that failed is asked again, unless it named one.
const RETRY_GAP: Duration = Duration::from_millis(100);

pub(crate) struct Lookup {
    admission: Admission,
    cache: Cache,
    upstreams: Upstreams,
    replies: Replies,
    conditions: Conditions,
    /// Sets that requests wait for, and those of them that are to be looked at now.
    awaited: BTreeSet<SetName>,
    stirred: BTreeSet<SetName>,
    /// Sets with news for their parked requests. Time alone brings some, so all are looked at by then.
    changed: BTreeSet<SetName>,
    next_round: Mono,
    /// Rounds with a majority, and when each began.
    syncs: VecDeque<(Ticket, Mono)>,
    wants_sync: bool,
    /// Since when one has been open and none has ended.
    unsynced_since: Mono,
    /// `None` while there is nothing to do.
    next_tick: Option<Mono>,
    /// The last poll checked no signatures, so that its replies could leave.
    has_put_off_checks: bool,
    /// The trust store's count, when it was last acted on.
    warnings: u64,
}

impl Lookup {
    pub fn new(cx: &mut Cx) -> Lookup {
        Lookup {
            admission: Admission::default(),
            cache: Cache::default(),
            upstreams: Upstreams::new(cx.me),
            replies: Replies::default(),
            conditions: Conditions::new(cx.now.mono),
            awaited: BTreeSet::new(),
            stirred: BTreeSet::new(),
            changed: BTreeSet::new(),
            next_round: Mono(0),
            syncs: VecDeque::new(),
            wants_sync: false,
            unsynced_since: Mono::NEVER,
            next_tick: None,
            has_put_off_checks: false,
            warnings: 0,
        }
    }

    /// Whether the replica may not have heard of everybody yet.
    pub fn is_starting(&self, now: Mono) -> bool {
        self.conditions.is_starting(now)
    }

    pub fn on_located(&mut self, host: Peer, ip: IpAddr) {
        self.admission.locate(host, ip);
    }

    /// More of a long message has arrived, which may be an answer or have one behind it.
    pub fn on_progress(&mut self, peer: Peer, now: Mono) {
        if let Peer::Member(member) = peer {
            self.upstreams.client.on_progress(member, now);
        }
    }

    /// Whether questions have waited for reports, which have come. [`Module::poll`] then has work to do.
    pub fn can_go_on(&self, cx: &Cx) -> bool {
        !self.is_idle()
            && (self.admission.has_queued() || !self.stirred.is_empty())
            && readiness(cx) == Freshness::Fresh
    }

    pub fn on_message(&mut self, cx: &mut Cx, sender: Sender, message: LookupMessage, read: Mono) {
        if matches!(sender.peer, Peer::Host(_)) && message == LookupMessage::default() {
            return cx.send(sender.peer, Body::Lookup(message));
        }
        let mut questions = message.questions.iter();
        while let Some(question) = questions.next() {
            self.next_tick.get_or_insert(cx.now.mono);
            if let Err(mut outcome) = self.admit(cx, sender, question, read) {
                if let Outcome::Busy(busy) = &mut outcome {
                    busy.also.extend(questions.by_ref().map(|question| question.id));
                }
                self.replies.push(sender.peer, question.id, outcome);
            }
        }
        if let Peer::Member(member) = sender.peer {
            self.upstreams.client.on_answers(member, message.answers, cx.now.mono);
        }
    }

    fn admit(
        &mut self,
        cx: &mut Cx,
        sender: Sender,
        question: &Question,
        read: Mono,
    ) -> Result<(), Outcome> {
        let mut request = Request::of(sender.peer, question, read)
            .map_err(|bad| Outcome::Refused(bad.to_string()))?;
        if let Some(reason) = refusal(cx, sender, request.name) {
            return Err(Outcome::Refused(reason.to_owned()));
        }
        request.first_try = self.cache.get(request.name).and_then(|it| it.first_try(cx.now.mono));
        wish(cx, sender, &request);
        match request.is_keen() {
            true => cx.links.want_newest(cx.now.mono),
            false => cx.links.want(),
        }
        if readiness(cx) == Freshness::Stale {
            return Err(busy(Cause::Stale));
        }
        let wants_sync =
            sources::uses_shelf(cx, request.name) && self.conditions.synced_for(&request).is_none();
        if !self.admission.offer(request) {
            return Err(busy(Cause::Overloaded));
        }
        self.wants_sync |= wants_sync;
        Ok(())
    }

    /// Hands the outcomes of our own questions to their sets.
    fn take_replies(&mut self, cx: &mut Cx) {
        let now = cx.now.mono;
        while let Some(Ended { server, ask, tag: (name, source), reply }) =
            self.upstreams.client.next_ended()
        {
            if !matches!(reply, Reply::Silence) {
                self.upstreams.on_heard(server);
            }
            let pause = match reply {
                Reply::Fetched(mut fetched) => {
                    fetched.asked.backdate(cx.stops.since(fetched.asked));
                    if fetched.forged > 0 {
                        tracing::warn!(%server, count = fetched.forged, "a core sent forged segments");
                        self.upstreams.shun(server, now);
                    }
                    self.cache.update(name, |entry| {
                        entry.on_fetched(cx, (source, server, &ask), fetched, &self.conditions)
                    });
                    let is_update = ask.park.is_some() && ask.held.digest() != 0;
                    if is_update { &mut self.changed } else { &mut self.stirred }.insert(name);
                    continue;
                }
                Reply::Busy(Cause::Fetching, retry) => {
                    self.cache.update(name, |entry| entry.on_at_work(source));
                    retry.min(DEADLINE)
                }
                Reply::Busy(Cause::Overloaded, retry) => retry.min(DEADLINE),
                Reply::Silence => Duration::ZERO,
                Reply::Busy(..) | Reply::Refused(_) => {
                    if let Reply::Busy(..) = reply {
                        self.upstreams.on_stale(cx, server);
                    }
                    self.cache.update(name, |entry| entry.on_unable(source));
                    self.upstreams.avoid(server, now);
                    RETRY_GAP
                }
            };
            self.cache.update(name, |entry| entry.on_failed(source, &ask, now + pause));
            self.changed.insert(name);
        }
    }

    fn on_shelf_changed(&mut self, shelf: Shelf, segment: &Segment) {
        let kinds = match shelf {
            Shelf::Beacon => return,
            Shelf::Up => {
                self.upstreams.near.until = Mono(0);
                [Some(SetKind::Up), None]
            }
            Shelf::Down => [Some(SetKind::Down(segment.last())), None],
            Shelf::Core => {
                let origin = segment.first();
                [Some(SetKind::Core(origin.isd())), Some(SetKind::Origin(origin))]
            }
        };
        for kind in kinds.into_iter().flatten() {
            for (name, entry) in self.cache.of_kind(kind) {
                entry.on_shelf_changed();
                self.changed.extend((!entry.waiting.is_empty()).then_some(name));
            }
        }
    }

    /// Starts one round with a majority for every question that has arrived since the last.
    fn sync(&mut self, cx: &mut Cx) {
        let now = cx.now.mono;
        if self.wants_sync && self.syncs.back().is_none_or(|(_, began)| now - *began >= TICK) {
            self.wants_sync = false;
            self.syncs.retain(|(_, began)| now - *began < DEADLINE);
            self.syncs.push_back((cx.store.sync(cx.now), now));
            self.unsynced_since = self.unsynced_since.min(now);
        }
        if !cx.can_save() {
            self.unsynced_since = Mono::NEVER;
        }
        let is_alone =
            !cx.can_save() || now - self.unsynced_since >= MAJORITY_WITHIN + cx.work.allowance(now);
        if !std::mem::replace(&mut self.conditions.is_alone, is_alone) && is_alone {
            self.stir_unparked();
        }
    }

    fn on_synced(&mut self, ticket: Ticket, partial: bool) {
        while let Some((_, began)) = self.syncs.pop_front_if(|(own, _)| *own <= ticket) {
            self.conditions.synced = Some((began, partial));
            self.stir_unparked();
        }
        self.unsynced_since = self.syncs.front().map_or(Mono::NEVER, |(_, began)| *began);
    }

    /// Cached parts and rounds with a majority are older by `length`, and no verdict on a link stands.
    fn on_stopped(&mut self, length: Duration) {
        self.cache.on_stopped(length);
        let began = self.syncs.iter_mut().map(|it| &mut it.1);
        began
            .chain(self.conditions.synced.iter_mut().map(|it| &mut it.0))
            .for_each(|at| at.backdate(length));
        self.conditions.link_changes += 1;
        self.wants_sync |= self.admission.open() > 0;
    }

    fn stir_unparked(&mut self) {
        for &name in &self.awaited {
            let entry = self.cache.get(name);
            if entry.is_some_and(|entry| entry.waiting.iter().any(|request| !request.is_parked)) {
                self.stirred.insert(name);
            }
        }
    }

    /// Answers what can be answered, within the budget of one poll.
    fn serve(&mut self, cx: &mut Cx) {
        let mut done = 0;
        while self.replies.bytes < BYTES_PER_POLL && done < REQUESTS_PER_POLL {
            if let Some(name) = self.stirred.pop_first() {
                done += SELECTION / 4;
                self.advance(cx, name);
            } else if let Some(request) = self.admission.take() {
                done += if request.avoid.is_empty() { 1 } else { SELECTION };
                self.join(cx, Request { taken: cx.now.mono, ..request });
            } else {
                break;
            }
        }
    }

    fn join(&mut self, cx: &mut Cx, request: Request) {
        let name = request.name;
        let entry = self.cache.open(name, cx.now);
        // Those who wait already hear of news in their turn, so only the newcomer is looked at.
        let mut earlier = std::mem::replace(&mut entry.waiting, vec![request]);
        self.advance(cx, name);
        if let Some(entry) = self.cache.get(name).filter(|_| !earlier.is_empty()) {
            earlier.append(&mut entry.waiting);
            entry.waiting = earlier;
            self.awaited.insert(name);
        }
    }

    fn advance(&mut self, cx: &mut Cx, name: SetName) {
        let Some(entry) = self.cache.get(name).filter(|entry| !entry.waiting.is_empty()) else {
            return;
        };
        entry.advance(cx, name, &self.conditions, &mut self.upstreams, |request, segments| {
            self.admission.close(request.client);
            self.replies.push(request.client, request.id, Outcome::Segments(segments));
        });
        if entry.waiting.is_empty() {
            self.awaited.remove(&name);
        } else {
            self.awaited.insert(name);
        }
    }

    /// Gives those who wait another try.
    fn tick(&mut self, cx: &mut Cx, readiness: Freshness) {
        let now = cx.now.mono;
        self.next_tick = Some(now + TICK);
        self.upstreams.check_patience(now);
        self.upstreams.client.review_queues(|&(name, _)| self.cache.get(name)?.ahead());
        self.take_replies(cx);
        self.upstreams.verifying = self.upstreams.client.verifying().copied().collect();
        if readiness == Freshness::Fresh {
            self.answer_in_part(cx);
        }
        let is_round = self.next_round <= now;
        for &name in &self.awaited {
            let waiting = self.cache.get(name).map_or(&[][..], |entry| &entry.waiting);
            if is_round || waiting.iter().any(|request| request.owed_from() <= now) {
                self.stirred.insert(name);
            }
            if waiting.iter().any(Request::is_keen) {
                cx.links.want_newest(now);
            }
        }
        if is_round {
            self.next_round = now + PARK_FOR / 6;
        }
        self.stirred.append(&mut self.changed);
        if self.admission.open() > 0 {
            cx.links.want();
        }
    }

    /// A partial answer is better than "busy".
    fn answer_in_part(&mut self, cx: &mut Cx) {
        let now = cx.now.mono;
        let is_due = |it: &Request| {
            !it.is_parked && it.first_try.unwrap_or(it.arrived) + entry::PARTIAL_AFTER <= now
        };
        for name in self.awaited.clone() {
            if self.cache.get(name).is_some_and(|entry| entry.waiting.iter().any(is_due)) {
                self.advance(cx, name);
            }
        }
    }

    fn is_idle(&self) -> bool {
        self.admission.open() == 0 && self.upstreams.client.is_idle()
    }
}

impl Module for Lookup {
    fn on_event(&mut self, cx: &mut Cx, event: &Event) {
        let now = cx.now.mono;
        match event {
            Event::Gone(Peer::Member(member)) => self.upstreams.client.resend(*member, now),
            Event::Gone(client) => self.admission.forget(*client),
            Event::Store(StoreEvent::Synced { ticket, partial }) => {
                self.on_synced(*ticket, *partial)
            }
            Event::Store(
                StoreEvent::Changed(Record::Segment(shelf, segment))
                | StoreEvent::Removed(Record::Segment(shelf, segment)),
            ) => self.on_shelf_changed(*shelf, segment),
            Event::Store(StoreEvent::Changed(Record::LinkState(_))) => {
                self.conditions.records += 1;
                self.conditions.links_changed = now;
            }
            Event::Store(StoreEvent::Removed(Record::LinkState(_))) => self.conditions.records += 1,
            Event::TrustChanged if self.warnings != cx.trust.warnings() => {
                (self.warnings, self.conditions.trust_shrank) = (cx.trust.warnings(), Some(now));
                (self.upstreams.near.until, self.next_round) = (now, now);
            }
            Event::Stopped(length) => self.on_stopped(*length),
            Event::LinksChanged => {
                self.conditions.link_changes += 1;
                self.conditions.links_changed = now;
                (self.upstreams.near.until, self.next_round) = (now, now);
            }
            _ => {}
        }
    }

    /// Replies that are due go out before any signature is checked.
    fn poll(&mut self, cx: &mut Cx) -> Mono {
        let mut deadline = Mono::NEVER;
        if !self.is_idle() {
            let readiness = readiness(cx);
            self.conditions.outlook.take();
            self.sync(cx);
            self.upstreams.client.discard(|(name, _)| !self.awaited.contains(name));
            self.take_replies(cx);
            let now = cx.now.mono;
            let is_tick = self.next_tick.is_none_or(|tick| tick <= now);
            if is_tick {
                self.note_turned_away(cx);
                self.tick(cx, readiness);
            }
            if readiness == Freshness::Fresh {
                let unvouched = cx.links.unknown_verdicts.get();
                self.serve(cx);
                if unvouched != cx.links.unknown_verdicts.get() {
                    cx.links.want_newest(now);
                }
                if self.admission.has_queued() || !self.stirred.is_empty() {
                    deadline = now;
                }
            }
            if is_tick {
                self.say_busy(cx);
            }
            self.upstreams.flush(cx);
            self.has_put_off_checks = !self.has_put_off_checks && !self.replies.is_empty();
            let Cx { verifier, trust, work, now, .. } = cx;
            deadline = deadline.min(match self.has_put_off_checks {
                true => now.mono,
                false => self.upstreams.client.verify(verifier, trust, work, *now),
            });
        }
        self.replies.flush(cx);
        self.next_tick = self.next_tick.filter(|_| !self.is_idle());
        self.next_tick.map_or(Mono::NEVER, |tick| tick.min(deadline))
    }

    fn report(&self, cx: &Cx, snapshot: &mut Snapshot) {
        let has_parents = cx.member.topology.interfaces().any(|it| it.link_to == LinkTo::Parent);
        let has_begun =
            !self.is_starting(cx.now.mono) || cx.store.segments(Shelf::Up).next().is_some();
        if has_parents && has_begun && is_cut_off(cx) {
            snapshot.alarm("no segment leads to a core, so no path can be looked up");
        }
        let client = &self.upstreams.client;
        self.replies.report(snapshot);
        snapshot.counter("tessa_lookup_sets_judged_total", &[], cx.links.sets_judged.get());
        snapshot.counter("tessa_lookup_questions_sent_total", &[], client.sent);
        snapshot.counter("tessa_lookup_rejected_segments_total", &[], client.rejected_segments);
        snapshot.gauge("tessa_lookup_open_questions", &[], self.admission.open() as f64);
        snapshot.gauge("tessa_lookup_cached_sets", &[], self.cache.sets() as f64);
        snapshot.gauge("tessa_lookup_cached_bytes", &[], self.cache.bytes() as f64);
    }
}

/// Tells beaconing whose segments have to make many paths alone: those of a core that this core's
/// own hosts send to, or that a member with too few paths asks for.
fn wish(cx: &mut Cx, sender: Sender, request: &Request) {
    let by_host = matches!(sender.peer, Peer::Host(_));
    if let SetKind::Origin(origin) = request.name.kind
        && cx.member.topology.core
        && (by_host || request.need == Need::TooFew)
    {
        let all = request.name.breadth == Breadth::All;
        cx.raise(Event::Wished(Wish { origin: origin.0, all, by_host }));
    }
}

/// Whether this replica can vouch for its answers now, in a moment, or not at all.
fn readiness(cx: &Cx) -> Freshness {
    let leaves_it_to_a_sibling = cx.links.is_deaf || cx.links.limps && !cx.watches_links;
    if !cx.is_informed() || !cx.links.clock_ok() || leaves_it_to_a_sibling {
        Freshness::Stale
    } else {
        cx.links.freshness(cx.now)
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

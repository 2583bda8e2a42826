//! The member's side of registration. Only the speaker plays it.

use std::collections::BTreeMap;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_ops::Snapshot;
use tessa_path::set::{Need, Standing};
use tessa_path::{Segment, SegmentId, Withdrawal};
use tessa_proto::tessa::beacon::register_message::Kind;
use tessa_proto::tessa::beacon::registered::Outcome;
use tessa_proto::tessa::beacon::{Holdings, Register, Registered};
use tessa_rpc::Peer;
use tessa_store::{Event as StoreEvent, Record, Shelf};
use tessa_wire::IsdAs;

use super::{Held, QUOTA, digest, send};
use crate::context::{Action, Cx, Event};
use crate::lookup::up_segments;

/// Changes wait this long for others to travel with.
const BATCH: Duration = Duration::from_millis(20);

/// After this long without an answer we try another of the core's replicas.
const PATIENCE: Duration = Duration::from_secs(5);

/// The same while long messages keep arriving from it, behind which the answer may be.
const PATIENCE_BEHIND_OTHERS: Duration = Duration::from_secs(60);

/// The wait after a refusal, which doubles up to the limit.
const BACKOFF: [Duration; 2] = [Duration::from_millis(200), Duration::from_secs(20)];

/// How often a core that has no majority is asked whether it has one again. Its replicas take about
/// as long to catch up with each other.
const UNSAVED_GAP: Duration = Duration::from_secs(3);

/// Bytes of segments in one request, past which the rest wait for the next.
const REQUEST_BYTES: usize = 128 * 1024;

#[derive(Default)]
pub(super) struct Registrant {
    cores: BTreeMap<IsdAs, Core>,
    next_request: u64,
    /// Whether [`Registrant::has_unregistered`] may have changed.
    is_stirred: bool,
    signatures_made: u64,
}

#[derive(Default)]
struct Core {
    /// What it last said that it holds. Unknown on a new connection.
    held: Option<BTreeMap<SegmentId, Held>>,
    /// A replica without a majority has said that, and no majority has confirmed it since.
    is_unsaved: bool,
    request: Option<Request>,
    /// When to look for a difference.
    review_at: Mono,
    /// When to ask even without one.
    compare_at: Mono,
    /// Nothing is sent before this.
    quiet_until: Mono,
    /// Whether a segment from it has changed since we began to speak. If not, we only compare.
    has_news: bool,
    /// Without news, it waits for the budget until then.
    paced_until: Mono,
    backoff: Duration,
    refusal: Option<String>,
    /// Whether it has refused segments since it last took some.
    crowded: bool,
}

struct Request {
    id: u64,
    sent: Mono,
    deadline: Mono,
    segments: Vec<Segment>,
    /// It brings nothing, so the core has a majority confirm all that it holds.
    only_compares: bool,
    /// What the core should hold afterwards.
    expected: BTreeMap<SegmentId, Held>,
}

impl Registrant {
    pub fn on_event(&mut self, cx: &mut Cx, event: &Event) {
        let soon = cx.now.mono + BATCH;
        self.is_stirred |= matches!(
            event,
            Event::SpeakerChanged
                | Event::TrustChanged
                | Event::LinksChanged
                | Event::Gone(Peer::Member(_))
                | Event::Store(StoreEvent::Changed(Record::Segment(Shelf::Up, _)))
                | Event::Store(StoreEvent::Removed(Record::Segment(Shelf::Up, _)))
        );
        match event {
            Event::SpeakerChanged => {
                let origins =
                    cx.store.segments(Shelf::Up).filter(|_| cx.speaker).map(|s| s.first());
                self.cores = origins.map(|core| (core, Core::default())).collect();
            }
            Event::Store(
                StoreEvent::Changed(Record::Segment(Shelf::Up, segment))
                | StoreEvent::Removed(Record::Segment(Shelf::Up, segment)),
            ) if cx.speaker => {
                let core = self.cores.entry(segment.first()).or_default();
                (core.has_news, core.paced_until) = (true, Mono(0));
                core.review_by(soon);
            }
            Event::TrustChanged => self.cores.values_mut().for_each(|core| core.review_by(soon)),
            Event::Connected(sender) => self.start_over(sender.peer),
            Event::Gone(peer) => self.start_over(*peer),
            _ => {}
        }
    }

    /// More of a long message from `core` has arrived. To hang up would lose it.
    pub fn on_progress(&mut self, core: IsdAs, now: Mono) {
        if let Some(request) = self.cores.get_mut(&core).and_then(|it| it.request.as_mut()) {
            let later = (now + PATIENCE).min(request.sent + PATIENCE_BEHIND_OTHERS);
            request.deadline = request.deadline.max(later);
        }
    }

    pub fn on_answer(&mut self, cx: &mut Cx, from: IsdAs, answer: Registered) {
        let Some(core) = self.cores.get_mut(&from) else { return };
        let Some(request) = core.request.take_if(|request| request.id == answer.id) else { return };
        let now = cx.now.mono;
        (core.review_at, self.is_stirred) = (now, true);
        match answer.outcome {
            Some(Outcome::Saved(saved)) => {
                core.on_taken(cx, request, saved.holdings, Some(&saved.replicas))
            }
            Some(Outcome::Unsaved(holdings)) => core.on_taken(cx, request, Some(holdings), None),
            Some(Outcome::BusyMs(ms)) => {
                core.quiet_until = now + Duration::from_millis(ms.into()).clamp(BATCH, BACKOFF[1]);
            }
            Some(Outcome::Refused(mut reason)) => {
                reason.truncate(reason.floor_char_boundary(200));
                (core.held, core.crowded) = (None, true);
                core.back_off(now, reason);
            }
            Some(Outcome::Recalled(_)) | None => {
                core.back_off(now, "its answer is of an unknown kind".to_owned())
            }
        }
    }

    pub fn poll(&mut self, cx: &mut Cx) -> Mono {
        let now = cx.now.mono;
        for (&isd_as, core) in self.cores.iter_mut().filter(|(_, core)| core.due_at() <= now) {
            if core.request.take().is_some() {
                core.back_off(now, "it does not answer".to_owned());
                // The request has waited already, and the core may be whole again at any moment.
                core.quiet_until = now + BACKOFF[0];
                cx.hang_up(Peer::Member(isd_as));
                continue;
            }
            // What there is to send has drawn on the budget already, when it was fetched.
            if !core.has_news
                && !cx.is_connected(Peer::Member(isd_as))
                && let Err(at) = cx.work.allows(Need::Refresh, now)
            {
                core.paced_until = at;
                continue;
            }
            self.next_request += 1;
            self.signatures_made += core.review(cx, isd_as, self.next_request);
        }
        self.cores.retain(|_, core| core.due_at() != Mono::NEVER);
        if std::mem::take(&mut self.is_stirred) {
            cx.links.has_unregistered = self.has_unregistered(cx);
        }
        self.cores.values().map(Core::due_at).min().unwrap_or(Mono::NEVER)
    }

    /// Whether a core is not known to have saved any version of a segment from it that could make paths.
    fn has_unregistered(&self, cx: &Cx) -> bool {
        let is_held = |up: &Segment| {
            let core = self.cores.get(&up.first()).filter(|core| !core.is_unsaved);
            let held = core.and_then(|core| core.held.as_ref());
            held.is_some_and(|held| held.contains_key(&up.id()))
        };
        cx.speaker
            && up_segments(cx).filter(|up| up.first() != cx.me && !is_held(up)).any(|up| {
                up.servable(cx.now.wall)
                    && !cx.store.link_states().blocks(up)
                    && Standing::of(up, &cx.trust, cx.now.wall) == Standing::Good
            })
    }

    pub fn report(&self, snapshot: &mut Snapshot) {
        let labels = [("for", "registration")];
        snapshot.counter("tessa_signatures_made_total", &labels, self.signatures_made);
        for (isd_as, core) in self.cores.iter().filter(|(_, core)| core.backoff == BACKOFF[1]) {
            let reason = core.refusal.as_deref().unwrap_or_default();
            snapshot.alarm(format!("registration at {isd_as} keeps failing: {reason}"));
        }
    }

    fn start_over(&mut self, peer: Peer) {
        if let Peer::Member(isd_as) = peer
            && let Some(core) = self.cores.get_mut(&isd_as)
        {
            (core.held, core.request, core.review_at) = (None, None, Mono(0));
        }
    }
}

impl Core {
    fn due_at(&self) -> Mono {
        match &self.request {
            Some(request) => request.deadline,
            None => self.review_at.min(self.compare_at).max(self.quiet_until).max(self.paced_until),
        }
    }

    fn review_by(&mut self, at: Mono) {
        self.review_at = self.review_at.min(at);
    }

    fn back_off(&mut self, now: Mono, reason: String) {
        self.backoff = (self.backoff * 2).clamp(BACKOFF[0], BACKOFF[1]);
        (self.quiet_until, self.review_at) = (now + self.backoff, now);
        self.refusal = Some(reason);
    }

    /// Sends the difference between our up segments and what the core holds, if there is one or a
    /// comparison is due. Returns how many signatures that took.
    fn review(&mut self, cx: &mut Cx, isd_as: IsdAs, id: u64) -> u64 {
        let now = cx.now;
        let compare = self.compare_at <= now.mono;
        self.review_at = Mono::NEVER;
        if compare {
            self.compare_at = cx.next_round();
        }
        let held = self.held.iter().flat_map(BTreeMap::values);
        if cx.store.starting_at(Shelf::Up, isd_as).next().is_none()
            && held.into_iter().all(|held| held.expiry <= now.wall)
        {
            self.compare_at = Mono::NEVER;
            return 0;
        }
        if !cx.dial(isd_as) {
            return 0;
        }
        let mut expected = self.held.clone().unwrap_or_default();
        let mut segments =
            self.held.as_ref().map(|held| lacking(cx, isd_as, held)).unwrap_or_default();
        let withdrawals =
            withdraw_unwanted(cx, &mut expected, self.crowded && !segments.is_empty());
        // What is saved there stays, so a new route waits for room.
        segments.retain(|segment| {
            let fits = expected.len() < QUOTA || expected.contains_key(&segment.id());
            expected.extend(fits.then(|| (segment.id(), Held::of(segment))));
            fits
        });
        let only_compares = segments.is_empty() && withdrawals.is_empty();
        if only_compares && self.held.is_some() && !compare {
            return 0;
        }
        let request = Register {
            id,
            segments: segments.iter().map(|segment| segment.bytes().clone()).collect(),
            withdrawals: withdrawals.iter().map(|withdrawal| withdrawal.bytes().clone()).collect(),
            digest: digest(expected.values().map(|held| held.version)),
            takes_unsaved: true,
            recall: false,
        };
        send(cx, Peer::Member(isd_as), Kind::Register(request));
        let deadline = now.mono + PATIENCE + cx.work.allowance(now.mono);
        self.request =
            Some(Request { id, sent: now.mono, deadline, segments, only_compares, expected });
        withdrawals.len() as u64
    }

    /// The core has taken a request. Unless it lacks a majority, these replicas have saved it.
    fn on_taken(
        &mut self,
        cx: &mut Cx,
        request: Request,
        holdings: Option<Holdings>,
        saved_by: Option<&[u8]>,
    ) {
        let held: BTreeMap<_, _> = match holdings {
            Some(holdings) => {
                holdings.segments.iter().take(2 * QUOTA).filter_map(Held::decode).collect()
            }
            None => request.expected.clone(),
        };
        self.crowded &= request.segments.is_empty();
        let version_of = |segment: &Segment| held.get(&segment.id()).map(|held| held.version);
        let mut segments = request.segments;
        let all_taken = segments.iter().all(|it| version_of(it) >= Some(it.version()));
        if let Some(replicas) = saved_by {
            if request.only_compares && std::mem::take(&mut self.is_unsaved) {
                segments.extend(request.expected.iter().filter_map(|(&id, held)| {
                    let own = cx.store.segment(Shelf::Up, cx.me, id)?;
                    (own.version() == held.version).then(|| Segment::clone(own))
                }));
            }
            for segment in segments.into_iter().filter(|it| version_of(it) == Some(it.version())) {
                cx.act(Action::Saved(Shelf::Down, segment, replicas.to_vec()));
            }
        }
        self.is_unsaved |= saved_by.is_none();
        if self.is_unsaved {
            self.compare_at = self.compare_at.min(cx.now.mono + UNSAVED_GAP);
        }
        let withdrawn = |id: &SegmentId| !request.expected.contains_key(id);
        let asked_to_go = self.held.iter().flat_map(BTreeMap::keys).filter(|id| withdrawn(id));
        if all_taken && !asked_to_go.into_iter().any(|id| held.contains_key(id)) {
            (self.backoff, self.refusal) = (Duration::ZERO, None);
        } else {
            self.back_off(cx.now.mono, "it did not take all that was sent".to_owned());
        }
        self.held = Some(held);
    }
}

/// Our servable segments from `core` that it lacks, the fastest first.
fn lacking(cx: &Cx, core: IsdAs, held: &BTreeMap<SegmentId, Held>) -> Vec<Segment> {
    let mut segments: Vec<Segment> = (cx.store.starting_at(Shelf::Up, core))
        .filter(|segment| {
            held.get(&segment.id()).is_none_or(|held| held.version < segment.version())
        })
        .filter(|s| {
            s.servable(cx.now.wall) && Standing::of(s, &cx.trust, cx.now.wall) == Standing::Good
        })
        .map(|segment| Segment::clone(segment))
        .collect();
    segments.sort_by_key(Segment::latency_us);
    let mut bytes = 0;
    segments.retain(|segment| {
        bytes += segment.bytes().len();
        bytes <= REQUEST_BYTES
    });
    segments
}

/// Takes out of `expected` what we have displaced, and signs its withdrawal.
///
/// A segment that we merely lack stays: we may have lost our disks, and it is the only copy. But if the core
/// refuses new ones beside it, it is taken to name a link that has been renumbered.
fn withdraw_unwanted(
    cx: &mut Cx,
    expected: &mut BTreeMap<SegmentId, Held>,
    crowded: bool,
) -> Vec<Withdrawal> {
    let unwanted = |id: &SegmentId, held: &mut Held| {
        cx.store.segment(Shelf::Up, cx.me, *id).is_none()
            && (crowded || cx.store.withdrawn(cx.me, *id) >= Some(held.version))
    };
    let unwanted: Vec<_> = expected.extract_if(.., unwanted).collect();
    let expiry = unwanted.iter().map(|(_, held)| held.expiry).max().unwrap_or_default();
    let items: Vec<_> = unwanted.iter().map(|(id, held)| (*id, held.version)).collect();
    Withdrawal::sign_items(&cx.signer, &items, expiry.max(cx.now.wall + PATIENCE), cx.now.wall)
}

//! The core's side of registration. Any of its replicas plays it.
//!
//! Checks run from the cheapest to the dearest, and each member has its own budget and quota, so a
//! member that floods costs little and crowds out nobody. The signatures of all that has come for one
//! turn are checked together, so that many members' take several threads.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tessa_clock::Budget;
use tessa_ops::Snapshot;
use tessa_path::{Malformed, Rejected, Segment, Verified, Withdrawal};
use tessa_proto::tessa::beacon::register_message::Kind;
use tessa_proto::tessa::beacon::registered::Outcome;
use tessa_proto::tessa::beacon::{Holdings, Recalled, Register, Registered, Saved};
use tessa_store::{Event as StoreEvent, Record, Refused, Shelf, Ticket};
use tessa_wire::IsdAs;

use super::{Held, MAX_RECALLED, QUOTA, digest, send};
use crate::context::{Cx, Event, Sender};

/// Requests, segments and withdrawals from one member. Past it, the answer is busy.
const BUDGET: Budget = Budget::new(200, 2 * QUOTA as u64);

/// One member's requests that wait for the store. Past it, the answer is busy.
const MAX_WAITING: usize = 4;

/// When to come back if the store or a chain is not there yet.
const SOON_MS: u32 = 100;

/// The most bytes of withdrawals in one answer: a quarter of a frame.
const RECALLED_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Registrar {
    /// Only proven members of our own domain get here.
    budgets: BTreeMap<IsdAs, Budget>,
    /// Requests of which only the signatures are yet to be checked. One more would not see its member's last.
    unverified: BTreeMap<IsdAs, Unverified>,
    waiting: BTreeMap<Ticket, Waiting>,
    /// Segments, by what became of their requests.
    saved: u64,
    unsaved: u64,
    busy: u64,
    refused: u64,
}

struct Unverified {
    from: Sender,
    request: Register,
    withdrawal: Option<Withdrawal>,
}

struct Waiting {
    from: Sender,
    id: u64,
    digest: u64,

    segments: u64,
}

/// Why a request is not taken.
#[derive(Debug, thiserror::Error)]
enum NotTaken {
    #[error("ask again in {0} ms")]
    Busy(u32),
    #[error("this is not a core of the registrant's domain")]
    WrongCore,
    #[error("a record is malformed: {0}")]
    Malformed(#[from] Malformed),
    #[error("a segment does not lead from this core, within its domain, to the registrant")]
    WrongEnds,
    /// One beacon must not become many segments that differ only in a made-up interface.
    #[error("two segments disagree on which interface a parent's link ends at")]
    InventedLink,
    #[error("a withdrawal is another member's")]
    ForeignWithdrawal,
    #[error("a member may register {QUOTA} segments at a core")]
    Quota,
    #[error("a record was rejected: {0}")]
    Rejected(Rejected),
    #[error("{0}")]
    Store(#[from] Refused),
}

impl From<Rejected> for NotTaken {
    fn from(rejected: Rejected) -> NotTaken {
        if rejected.is_unknown_key() {
            NotTaken::Busy(SOON_MS)
        } else {
            NotTaken::Rejected(rejected)
        }
    }
}

impl Registrar {
    pub fn on_register(&mut self, cx: &mut Cx, from: Sender, request: Register) {
        if self.unverified.contains_key(&from.isd_as) {
            self.poll(cx);
        }
        match self.admit(cx, from.isd_as, &request) {
            Ok(_) if request.recall => self.answer(cx, from, &request, Ok(None)),
            Ok(withdrawal) => {
                self.unverified.insert(from.isd_as, Unverified { from, request, withdrawal });
            }
            Err(reason) => self.answer(cx, from, &request, Err(reason)),
        }
    }

    /// Verifies what has been admitted, and starts to save it.
    pub fn poll(&mut self, cx: &mut Cx) {
        if self.unverified.is_empty() {
            return;
        }
        let all = std::mem::take(&mut self.unverified);
        let encoded = Vec::from_iter(all.values().flat_map(|it| it.request.segments.clone()));
        let mut verdicts = Vec::with_capacity(encoded.len());
        cx.verifier.verify_each(&cx.trust, &encoded, cx.now.wall, |_, it| verdicts.push(it));
        let mut verdicts = verdicts.into_iter();
        for Unverified { from, request, withdrawal } in all.into_values() {
            let segments = Vec::from_iter(verdicts.by_ref().take(request.segments.len()));
            let ticket = put(cx, from.isd_as, withdrawal, segments);
            self.answer(cx, from, &request, ticket.map(Some));
        }
    }

    /// Answers now, or once the store has. A request that only recalls has no ticket.
    fn answer(
        &mut self,
        cx: &mut Cx,
        from: Sender,
        request: &Register,
        taken: Result<Option<Ticket>, NotTaken>,
    ) {
        let segments = request.segments.len() as u64;
        let outcome = match taken {
            Ok(None) => Outcome::Recalled(recalled(cx, from.isd_as)),
            Ok(Some(_)) if !cx.can_save() => {
                self.unsaved += segments;
                Outcome::Unsaved(holdings(cx, from.isd_as))
            }
            Ok(Some(ticket)) => {
                let Register { id, digest, .. } = *request;
                self.waiting.insert(ticket, Waiting { from, id, digest, segments });
                return;
            }
            Err(NotTaken::Busy(ms)) => {
                self.busy += segments;
                Outcome::BusyMs(ms)
            }
            Err(reason) => {
                self.refused += segments;
                Outcome::Refused(reason.to_string())
            }
        };
        send(
            cx,
            from.peer,
            Kind::Registered(Registered { id: request.id, outcome: Some(outcome) }),
        );
    }

    pub fn on_event(&mut self, cx: &mut Cx, event: &Event) {
        match event {
            Event::Store(StoreEvent::Saved { ticket, replicas, .. }) => {
                if let Some(waiting) = self.waiting.remove(ticket) {
                    self.confirm(cx, waiting, replicas);
                }
            }
            Event::Store(StoreEvent::NotSaved(ticket)) => {
                if let Some(Waiting { from, id, segments, .. }) = self.waiting.remove(ticket) {
                    self.busy += segments;
                    let outcome = Some(Outcome::BusyMs(SOON_MS));
                    send(cx, from.peer, Kind::Registered(Registered { id, outcome }));
                }
            }
            _ => {}
        }
    }

    pub fn report(&self, snapshot: &mut Snapshot) {
        for (outcome, count) in [
            ("saved", self.saved),
            ("unsaved", self.unsaved),
            ("busy", self.busy),
            ("refused", self.refused),
        ] {
            snapshot.counter("tessa_registrations_total", &[("outcome", outcome)], count);
        }
    }

    /// Checks all but the signatures, and returns the request's withdrawal.
    fn admit(
        &mut self,
        cx: &Cx,
        member: IsdAs,
        request: &Register,
    ) -> Result<Option<Withdrawal>, NotTaken> {
        if !cx.member.topology.core || member.isd() != cx.me.isd() || member == cx.me {
            return Err(NotTaken::WrongCore);
        }
        if request.segments.len() > QUOTA || request.withdrawals.len() > 1 {
            return Err(NotTaken::Quota);
        }
        let records = request.segments.len() + 8 * request.withdrawals.len();
        let (now, cost) = (cx.now.mono, 1 + if request.recall { MAX_RECALLED } else { records });
        let budget = self.budgets.entry(member).or_insert(BUDGET);
        if budget.available(now) < cost {
            return Err(NotTaken::Busy((budget.ready_at(cost) - now).as_millis() as u32 + 1));
        }
        budget.spend(cost, now);
        if request.recall {
            return Ok(None);
        }
        let waiting = self.waiting.values().filter(|waiting| waiting.from.isd_as == member);
        if !cx.is_informed() || waiting.count() >= MAX_WAITING {
            return Err(NotTaken::Busy(SOON_MS));
        }

        let segments = request.segments.iter().map(|bytes| Segment::decode(bytes));
        let segments = segments.collect::<Result<Vec<_>, _>>()?;
        let withdrawal =
            request.withdrawals.first().map(|bytes| Withdrawal::decode(bytes)).transpose()?;
        check(cx, member, &segments, withdrawal.as_ref())?;
        Ok(withdrawal)
    }

    fn confirm(&mut self, cx: &mut Cx, waiting: Waiting, replicas: &[u8]) {
        let Waiting { from, id, digest: expected, segments } = waiting;
        self.saved += segments;
        let held = cx.store.ending_at(Shelf::Down, from.isd_as);
        let holdings = (digest(held.map(|segment| segment.version())) != expected)
            .then(|| holdings(cx, from.isd_as));
        let outcome = Some(Outcome::Saved(Saved { replicas: replicas.to_vec().into(), holdings }));
        send(cx, from.peer, Kind::Registered(Registered { id, outcome }));
    }
}

/// Starts to save one request's records, if all are genuine.
fn put(
    cx: &mut Cx,
    member: IsdAs,
    withdrawal: Option<Withdrawal>,
    segments: Vec<Result<Verified<Segment>, Rejected>>,
) -> Result<Ticket, NotTaken> {
    let mut records = Vec::new();
    if let Some(withdrawal) = withdrawal {
        records.push(Record::Withdrawal(cx.verifier.verify(&cx.trust, withdrawal, cx.now.wall)?));
    }
    for segment in segments {
        records.push(Record::Segment(Shelf::Down, segment?));
    }
    if records.is_empty() && cx.can_save() {
        // The registrant will take what we list for saved, so have a majority confirm it.
        let held = cx.store.ending_at(Shelf::Down, member);
        records.extend(held.map(|segment| Record::Segment(Shelf::Down, segment.clone())));
    }
    Ok(cx.store.put(records, cx.now)?)
}

fn holdings(cx: &Cx, member: IsdAs) -> Holdings {
    let held = cx.store.ending_at(Shelf::Down, member);
    Holdings { segments: held.map(|it| Held::of(it).encode(it.id())).collect() }
}

fn recalled(cx: &Cx, member: IsdAs) -> Recalled {
    let mut held = Vec::from_iter(cx.store.withdrawals(member));
    held.sort_by_key(|it| Reverse(it.expiry()));
    let mut bytes = 0;
    let fitting = held.iter().take(MAX_RECALLED).map(|it| it.bytes().clone()).take_while(|it| {
        bytes += it.len();
        bytes <= RECALLED_BYTES
    });
    Recalled { withdrawals: fitting.collect() }
}

/// Everything that can be told without checking a signature.
fn check(
    cx: &Cx,
    member: IsdAs,
    segments: &[Segment],
    withdrawal: Option<&Withdrawal>,
) -> Result<(), NotTaken> {
    let fits = |segment: &Segment| {
        !segment.is_beacon()
            && (segment.first(), segment.last()) == (cx.me, member)
            && segment.hops().iter().all(|hop| hop.isd_as.isd() == member.isd())
    };
    if !segments.iter().all(fits) {
        return Err(NotTaken::WrongEnds);
    }
    if withdrawal.is_some_and(|withdrawal| withdrawal.by() != member) {
        return Err(NotTaken::ForeignWithdrawal);
    }
    let held = cx.store.ending_at(Shelf::Down, member);
    let staying = held.filter(|segment| !withdrawal.is_some_and(|w| w.covers(segment)));
    let staying: Vec<&Segment> = staying.map(|segment| &**segment).collect();
    let (mut ids, mut far_ends) = (BTreeSet::new(), BTreeMap::new());
    for (index, segment) in staying.iter().copied().chain(segments).enumerate() {
        let [.., parent, own] = segment.hops() else { return Err(NotTaken::WrongEnds) };
        let far_end = *far_ends.entry((parent.isd_as, parent.egress)).or_insert(own.ingress);
        if far_end != own.ingress && index >= staying.len() {
            return Err(NotTaken::InventedLink);
        }
        ids.insert(segment.id());
    }
    if ids.len() > QUOTA.max(staying.len()) { Err(NotTaken::Quota) } else { Ok(()) }
}

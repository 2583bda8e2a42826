//! Beaconing: finding a bounded, diverse set of segments, and keeping it fresh.
//!
//! ```text
//!   upstream: any replica                      downstream: the speaker
//!
//!   originate ─► store ─► supply ── offers (unsigned) ──► collect ─► pool ─► select
//!                           ▲ │  ◄───────── wants ──────────┘ ▲
//!                           │ └──────── signed beacons ───────┘ verify, terminate ─► store
//! ```
//!
//! Routes are ranked while they are still unsigned summaries, so a signature is made, sent and
//! checked only for a beacon that will be kept. Nothing is sent while nothing changes, except a
//! digest of the offers every half minute.

mod collect;
mod entry;
mod held;
mod hello;
mod keys;
mod local;
mod originate;
mod parts;
mod pool;
mod queue;
mod route;
mod select;
mod share;
mod shelve;
mod supply;
mod trim;
mod upstream;

use std::time::Duration;

use tessa_clock::Mono;
use tessa_ops::Snapshot;
use tessa_path::Segment;
use tessa_path::set::{SetKind, Standing};
use tessa_proto::tessa::beacon::beacon_message::Kind;
use tessa_proto::tessa::beacon::{BeaconMessage, Wish};
use tessa_proto::tessa::envelope::Body;
use tessa_rpc::Peer;
use tessa_store::{Event as StoreEvent, Record, Shelf};
use tessa_trust::{LONGEST_LIFE, Signer, Validity};
use tessa_wire::IsdAs;

use self::collect::Collector;
use self::hello::Greetings;
use self::local::Local;
pub(crate) use self::local::can_sign;
pub use self::local::port;
pub(crate) use self::pool::MAX_HELD;
pub(crate) use self::route::stale_at;
use self::share::Shares;
use self::supply::Supply;
pub use self::trim::Trimmed;
use self::trim::Trimmer;
pub(crate) use self::trim::{ASK_AGAIN_AFTER, PATIENCE};
use crate::context::{Cx, Event, Module, Sender};

/// More segments take a round trip to the neighbours, and one to the speaker and its disk.
const FILLED_WITHIN: Duration = Duration::from_millis(400);

/// One replica's part in beaconing.
pub(crate) struct Beaconing {
    local: Local,
    greetings: Greetings,
    supply: Supply,
    trimmer: Trimmer,
    shares: Shares,
    shares_at: Mono,
    /// Present while this replica is the speaker.
    collector: Option<Collector>,
    originate_at: Mono,
    /// What our entries were last reviewed for.
    signer: Signer,
    counters: Counters,
}

#[derive(Default)]
struct Counters {
    offers_sent: u64,
    /// How often a subscriber was sent all offers.
    offers_reset: u64,
    beacons_sent: u64,
    /// Wanted beacons that could not be made.
    unavailable: u64,
    signatures_made: u64,
    withdrawn: u64,
    refused: [u64; Refusal::NAMES.len()],
}

/// Why an offer or a beacon was not taken.
#[derive(Clone, Copy, Debug)]
enum Refusal {
    Malformed,
    /// It came over a link that beacons do not come in by.
    WrongLink,
    /// It loops, re-enters a domain, starts at no core or does not end at the neighbour.
    BadRoute,
    TooMany,
    NotWanted,
    Unverifiable,
}

impl Refusal {
    const NAMES: [&str; 6] =
        ["malformed", "wrong_link", "bad_route", "too_many", "not_wanted", "unverifiable"];
}

impl Counters {
    fn refuse(&mut self, refusal: Refusal) {
        self.refused[refusal as usize] += 1;
    }
}

impl Beaconing {
    pub fn new(cx: &mut Cx) -> Beaconing {
        Beaconing {
            local: Local::new(cx, None),
            greetings: Greetings::default(),
            supply: Supply::new(),
            trimmer: Trimmer::default(),
            shares: Shares::default(),
            shares_at: cx.now.mono,
            collector: None,
            originate_at: Mono::NEVER,
            signer: cx.signer.clone(),
            counters: Counters::default(),
        }
    }

    pub fn on_message(&mut self, cx: &mut Cx, from: Sender, message: BeaconMessage) {
        match (from.peer, &message.kind) {
            (Peer::Sibling(_), Some(Kind::Wish(wish))) => drop(self.on_wish(cx, *wish)),
            (_, Some(Kind::Trim(it))) => self.trimmer.on_wanted(cx, &self.local, from, it),
            (Peer::Sibling(_) | Peer::Neighbour(_) | Peer::Member(_), Some(Kind::Trimmed(it))) => {
                self.trimmer.on_copy(cx, it)
            }
            _ => {}
        }
        let (Some(link), Some(kind)) = (from.interface, message.kind) else { return };
        if let (Kind::Want(want), Some(collector)) = (&kind, &mut self.collector) {
            collector.on_needed(cx, &self.local, &want.needed);
        }
        let collector = self.collector.as_mut().filter(|_| from.peer == Peer::Neighbour(link));
        match (kind, collector) {
            (Kind::Hello(hello), _) => self.greetings.on_hello(cx, from.peer, link, hello),
            (Kind::Subscribe(subscribe), _) => {
                self.supply.on_subscribe(cx, from.peer, link, subscribe)
            }
            (Kind::Want(want), _) => self.supply.on_want(cx, from.peer, &want.routes),
            (Kind::Offers(offers), Some(collector)) => {
                collector.on_offers(cx, &self.local, link, offers, &mut self.counters);
            }
            (Kind::Beacons(beacons), Some(collector)) => {
                collector.on_beacons(cx, link, beacons, &mut self.counters);
            }
            (Kind::Void(void), Some(collector)) => collector.on_void(cx, link, &void),
            (Kind::Wish(_) | Kind::Void(_) | Kind::Trim(_) | Kind::Trimmed(_), _) => {}
            (Kind::Offers(offers), None) => {
                offers.added.iter().for_each(|_| self.counters.refuse(Refusal::NotWanted));
            }
            (Kind::Beacons(answer), None) => {
                answer.beacons.iter().for_each(|_| self.counters.refuse(Refusal::NotWanted));
            }
        }
    }

    /// A set's segments as they make no path over a dead peering link, once the members above have signed.
    pub fn trim(&mut self, cx: &mut Cx, kind: SetKind, segments: &[Segment]) -> Option<Trimmed> {
        match kind {
            SetKind::Up => self.trimmer.ups(cx, &self.local, segments),
            _ => self.trimmer.downs(cx, &self.local, segments),
        }
    }

    /// Every replica keeps the wishes, so that a new speaker knows them. Returns whether it was news,
    /// or calls for segments to be replaced.
    fn on_wish(&mut self, cx: &mut Cx, wish: Wish) -> bool {
        let (origin, now) = (IsdAs(wish.origin), cx.now.mono);
        let before = self.shares.of(origin);
        let is_news = self.shares.on_wish(cx, wish);
        if is_news {
            self.share_out(cx);
        }
        // A share that was not even full has no more to come.
        if before < self.shares.of(origin)
            && cx.store.starting_at(Shelf::Core, origin).count() >= before
        {
            cx.filling.retain(|_, (_, until)| now < *until);
            cx.filling.insert(origin, (self.shares.of(origin), now + FILLED_WITHIN));
        }
        self.collector.iter_mut().for_each(|collector| collector.on_wished(cx, origin));
        let is_old = |it| Standing::of(it, &cx.trust, cx.now.wall) != Standing::Good;
        is_news || cx.trust.warnings() > 0 && cx.store.starting_at(Shelf::Core, origin).any(is_old)
    }

    fn share_out(&mut self, cx: &mut Cx) {
        cx.can_keep_more = cx.member.topology.core && self.shares.can_grow();
        self.shares_at = self.shares.renew_at();
        self.collector.iter_mut().for_each(|collector| collector.set_shares(cx, &self.shares));
    }

    fn on_store_event(&mut self, cx: &mut Cx, event: &StoreEvent) {
        match event {
            StoreEvent::Changed(Record::Segment(shelf, segment))
            | StoreEvent::Removed(Record::Segment(shelf, segment))
                if segment.last() == cx.me =>
            {
                if segment.hops().len() == 1 {
                    self.originate_at = self.originate_at.min(cx.now.mono);
                } else if let Some(collector) = &mut self.collector {
                    collector.on_stored(cx, &self.local, segment);
                }
                if [Shelf::Beacon, self.local.shelf].contains(shelf) {
                    self.supply.on_stored(*shelf, segment.id(), cx.now.mono);
                }
            }
            StoreEvent::Changed(Record::Withdrawal(it)) if it.is_void() && it.by() == cx.me => {
                self.supply.on_void(cx.now.mono)
            }
            StoreEvent::Saved { records, replicas, .. } => shelve::on_saved(cx, records, replicas),
            _ => {}
        }
    }

    /// An entry depends on the key, and on the certificate only where that cuts its life short.
    fn on_signer_changed(&mut self, cx: &Cx) {
        let (old, now) = (std::mem::replace(&mut self.signer, cx.signer.clone()), cx.now.wall);
        if old.key_id() != cx.signer.key_id() {
            self.local.on_new_key(cx, old.key_id());
        }
        let any_life = Validity { from: now - LONGEST_LIFE, until: now + LONGEST_LIFE };
        let suffices = |signer: &Signer| signer.validity().covers(any_life);
        let is_cut_short = !suffices(&old) || !suffices(&cx.signer);
        self.local.version += u64::from(is_cut_short);
        // What another key signed is offered anew as it is replaced.
        if is_cut_short && !cx.trust.is_superseded(cx.me, old.key_id(), now) {
            self.supply.review_all(cx, &self.local);
        }
        if is_cut_short || old.key_id() != cx.signer.key_id() {
            self.collector.iter_mut().for_each(|collector| collector.on_keys_changed(cx));
        }
    }

    fn on_upstream_changed(&mut self, cx: &Cx, peer: Peer) {
        if let (Peer::Neighbour(ingress), Some(collector)) = (peer, &mut self.collector) {
            collector.on_upstream_changed(cx, &self.local, ingress);
        }
    }
}

impl Module for Beaconing {
    fn on_event(&mut self, cx: &mut Cx, event: &Event) {
        let now = cx.now.mono;
        match event {
            Event::Connected(sender) => {
                Greetings::greet(cx, *sender);
                self.on_upstream_changed(cx, sender.peer);
            }
            Event::Gone(peer) => {
                self.greetings.on_gone(cx, *peer);
                self.supply.on_gone(*peer);
                self.on_upstream_changed(cx, *peer);
            }
            Event::Store(event) => self.on_store_event(cx, event),
            Event::SpeakerChanged => {
                self.local.on_trust_changed(cx);
                self.collector = cx.speaker.then(|| Collector::new(cx, &self.local, &self.shares))
            }
            Event::Wished(wish) if self.on_wish(cx, *wish) => {
                for sibling in 0..cx.member.topology.replicas.len() as u8 {
                    send(cx, Peer::Sibling(sibling), Kind::Wish(*wish));
                }
            }
            Event::LinksChanged => {
                self.collector.iter_mut().for_each(|collector| collector.on_links_changed(cx))
            }
            Event::TrustChanged => {
                self.local.on_trust_changed(cx);
                self.supply.on_trust_changed(cx);
                self.collector
                    .iter_mut()
                    .for_each(|collector| collector.on_trust_changed(cx, &self.local));
            }
            Event::SignerChanged => self.on_signer_changed(cx),
            Event::Reloaded => {
                let Local { shelf, version, .. } = self.local;
                self.local = Local::new(cx, Some(&self.local));
                // A core sorts the same offers into other pools, and shelves them elsewhere.
                if self.local.shelf != shelf && self.collector.is_some() {
                    self.collector = Some(Collector::new(cx, &self.local, &self.shares));
                }
                self.greetings.judge(cx);
                // A rollover starts with a reload of its CAs, which have no time to spare then.
                if self.local.version != version {
                    self.supply.review_all(cx, &self.local);
                    self.collector
                        .iter_mut()
                        .for_each(|collector| collector.on_reloaded(cx, &self.local));
                }
                for sender in cx.connected().collect::<Vec<_>>() {
                    Greetings::greet(cx, sender);
                }
            }
            _ => {}
        }
        if let Event::TrustChanged
        | Event::SignerChanged
        | Event::SpeakerChanged
        | Event::Reloaded = event
        {
            (self.originate_at, self.shares_at) = (now, now);
            self.trimmer.forget();
        }
    }

    fn poll(&mut self, cx: &mut Cx) -> Mono {
        self.trimmer.sweep(cx.now.mono);
        if self.shares_at <= cx.now.mono {
            self.shares_at = self.shares.renew_at();
            if self.shares.renew(cx) {
                self.share_out(cx);
            }
        }
        let Beaconing { local, counters, .. } = self;
        if self.originate_at <= cx.now.mono {
            self.originate_at = originate::originate(cx, local, counters);
        }
        let collector = self.collector.as_mut();
        let collect_at = collector.map_or(Mono::NEVER, |c| c.poll(cx, local, counters));
        self.supply
            .poll(cx, local, counters)
            .min(collect_at)
            .min(self.originate_at)
            .min(self.shares_at)
    }

    fn report(&self, cx: &Cx, snapshot: &mut Snapshot) {
        let Counters {
            offers_sent,
            offers_reset,
            beacons_sent,
            unavailable,
            signatures_made,
            withdrawn,
            refused,
        } = self.counters;
        snapshot.counter("tessa_offers_sent_total", &[], offers_sent);
        snapshot.counter("tessa_offers_reset_total", &[], offers_reset);
        snapshot.counter("tessa_beacons_sent_total", &[], beacons_sent);
        snapshot.counter("tessa_beacons_unavailable_total", &[], unavailable);
        snapshot.counter("tessa_segments_withdrawn_total", &[], withdrawn);
        snapshot.counter("tessa_signatures_made_total", &[("for", "segments")], signatures_made);
        let checked = cx.verifier.signatures_checked() + cx.trust.signatures_checked();
        snapshot.counter("tessa_signatures_checked_total", &[], checked);
        for (reason, count) in Refusal::NAMES.into_iter().zip(refused) {
            snapshot.counter("tessa_beacons_refused_total", &[("reason", reason)], count);
        }
        self.greetings.report(cx, snapshot);
    }
}

fn send(cx: &mut Cx, peer: Peer, kind: Kind) {
    cx.send(peer, Body::Beacon(BeaconMessage { kind: Some(kind) }));
}

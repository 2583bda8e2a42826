//! Which links work, and telling the replicas.

mod challenge;
mod keepalive;
mod lanes;
mod meter;
mod patience;
mod polling;
mod session;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use tessa_clock::{Mono, Now};
use tessa_underlay::{LineQueue, Losses, Outbox, SocketPair};
use tessa_wire::status::{InterfaceState, LAGGING, Status};
use tessa_wire::{IfId, IsdAs, bfd};

pub(crate) use self::keepalive::Offer;
use self::keepalive::{TAKES_REPORTS, write_keepalive};
use self::lanes::Posted;
pub(crate) use self::lanes::{Lane, MAX_LANES};
pub use self::lanes::{LanePorts, Lanes, Thread};
pub use self::meter::{Loss, Quality};
use self::meter::{Meter, Probing};
pub(crate) use self::meter::{Report, Reported};
use self::session::Session;
use crate::table::{Far, INTERNAL, Link, Table};

/// How long a link that has never been up may still be starting.
const STARTING: Duration = Duration::from_secs(3);
/// A machine that stalls this process may well stall a neighbour's for longer. For a while after,
/// the detection time grows by a multiple of the stall.
const STALL_COUNTS_FOR: Duration = Duration::from_secs(5);
const GRACE_PER_STALL: u32 = 8;
const MAX_GRACE: Duration = Duration::from_millis(1500);

/// Why the underlay loses packets, as metrics name it.
pub(crate) const BAD_BUNDLE: &str = "bad_bundle";
pub(crate) const NOT_SENT: &str = "not_sent";

/// The state of one router's links. Its threads share one.
#[derive(Debug)]
pub struct Watch {
    table: Arc<Table>,
    links: Vec<Watched>,
    /// Each replica's latest nonce.
    replicas: BTreeMap<SocketAddr, u64>,
    /// The questions that have not been answered yet.
    questions: Vec<(SocketAddr, u64)>,
    /// Whether an interface has changed since the replicas were last told.
    has_news: bool,
    reports: u64,
    /// The latest time that any thread has seen.
    present: Mono,
    /// The longest recent stall of this process, and until when it counts.
    stall: (Duration, Mono),
    extra_wait: Duration,
    probing: Probing,
    /// Until when some link asks for probes.
    suspect_until: Mono,
    rng: Rng,
}

/// What is known of one link.
#[derive(Clone, Debug)]
pub(crate) struct Watched {
    session: Session,
    starting_until: Mono,
    pub state: InterfaceState,
    /// It is up, but has been silent for longer than replicas may take on trust.
    pub overdue: bool,
    pub condition: Condition,
    /// What the latest keepalive said of its two ends, even if it was refused.
    pub claim: Option<Claim>,
    /// What all threads have sent, if the link's rate is known.
    pub queue: Option<LineQueue>,
    /// By number.
    pub lanes: Box<[Posted; MAX_LANES]>,
    pub packets_in: u64,
    pub packets_out: u64,
    /// The packets that those two leave out, and those that the kernel did not send.
    others_in: u64,
    others_out: u64,
    unsent: u64,
    meter: Box<Meter>,
    pub bytes_in: u64,
    pub bytes_out: u64,
    /// By reason.
    pub dropped: BTreeMap<&'static str, u64>,
    pub doubts: u64,
    pub failures: u64,
}

/// What forwarding needs to know of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Condition {
    Up,
    InDoubt,
    Down,
}

/// The packets on one link since the watch was last told.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Activity {
    pub received: u64,
    pub received_for_endpoints: u64,
    pub sent: u64,
    pub sent_for_endpoints: u64,
    pub bytes_received: u64,
    pub bytes_sent: u64,
    pub keepalives: u8,
    /// Link reports, and packets that failed their checks.
    pub others_received: u32,
    /// Whether any came, and went, by the link's own ports. A lane proves nothing about those.
    pub is_heard: bool,
    pub has_spoken: bool,
}

/// A packet for the watch.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Heard {
    /// `control` is missing if the claim does not fit the link.
    Keepalive {
        link: usize,
        claim: Claim,
        control: Option<bfd::Control>,
        label: u32,
    },
    Question {
        replica: SocketAddr,
        nonce: u64,
    },
}

/// Who a keepalive says that it is from and for.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Claim {
    pub from: IsdAs,
    pub from_id: IfId,
    pub to: IsdAs,
}

impl Watch {
    /// Starts a session on every link of `table`. `seed` differs from start to start.
    pub fn new(table: Arc<Table>, now: Now, seed: u64) -> Watch {
        let mut rng = Rng::with_seed(seed);
        let links = table.links.iter().map(|link| Watched::new(link, now, &mut rng)).collect();
        Watch {
            table,
            links,
            replicas: BTreeMap::new(),
            questions: Vec::new(),
            has_news: false,
            reports: 0,
            present: now.mono,
            stall: Default::default(),
            extra_wait: Duration::ZERO,
            probing: Probing::NONE,
            suspect_until: Mono(0),
            rng,
        }
    }

    /// Switches to `table`. A link that still leads to the same place keeps its session.
    pub fn reload(&mut self, table: Arc<Table>, now: Now) {
        let carry_over = |link: &Link| {
            let old = self.table.links.iter().position(|old| old.ends() == link.ends());
            let mut watched = old.map_or_else(
                || Watched::new(link, now, &mut self.rng),
                |at| self.links[at].clone(),
            );
            watched.session.reconfigure(link.bfd());
            (watched.queue, *watched.lanes) = (link.queue, Default::default());
            watched
        };
        self.links = table.links.iter().map(carry_over).collect();
        self.replicas.retain(|addr, _| table.replicas.contains(addr));
        self.table = table;
    }

    /// The thread that `listens` to some sockets did not run for `stall`, so that much silence says
    /// nothing about their links.
    pub fn excuse(&mut self, now: Mono, stall: Duration, listens: impl Fn(usize) -> bool) {
        for (link, watched) in self.table.links.iter().zip(&mut self.links) {
            if listens(link.route.socket) {
                watched.session.excuse(now, stall);
            }
        }
        self.be_patient(now, stall);
    }

    /// What the watch says after its next [`age`](Self::age) is true at `now`, or later.
    pub(crate) fn advance_to(&mut self, now: Mono) {
        self.present = self.present.max(now);
    }

    /// Stops vouching for the links whose proof is too old, whichever thread listens to them.
    pub(crate) fn age(&mut self, now: Mono) {
        self.advance_to(now);
        for (link, watched) in self.table.links.iter().zip(&mut self.links) {
            watched.session.age(self.present);
            let overdue = !link.bfd().disable && watched.session.is_overdue();
            self.has_news |= overdue != watched.overdue && link.interface().is_some();
            watched.overdue = overdue;
        }
    }

    /// Whether BFD shows that a link works.
    pub(crate) fn is_proven(&self, link: usize) -> bool {
        self.links[link].session.is_up() && !self.links[link].overdue
    }

    /// A link's socket has been mended, so what was sent on it before has not arrived.
    pub(crate) fn resend(&mut self, link: usize) {
        self.links[link].session.resend();
    }

    /// The router waits so much longer between rounds than usual, for lack of a free core.
    pub fn set_extra_wait(&mut self, extra: Duration) {
        self.extra_wait = extra;
    }

    /// This process has been slow by `stall`, so its neighbours may be too.
    pub fn be_patient(&mut self, now: Mono, stall: Duration) {
        if stall >= self.stall.0 || now >= self.stall.1 {
            self.stall = (stall, now + STALL_COUNTS_FOR);
        }
    }

    /// When the thread that `listens` to some sockets must consult the watch at the latest.
    pub fn deadline(&self, now: Mono, listens: impl Fn(usize) -> bool) -> Mono {
        let judged =
            self.links().filter(|(link, _)| !link.bfd().disable && listens(link.route.socket));
        judged.map(|(_, it)| it.session.deadline()).fold(self.probing.due, Mono::min).max(now)
    }

    /// The state of each of the router's own interfaces, as replicas are told it.
    pub fn interfaces(&self) -> impl Iterator<Item = (IfId, InterfaceState)> {
        self.links().filter_map(|(link, watched)| {
            let state = if watched.overdue { InterfaceState::Unknown } else { watched.state };
            Some((link.interface()?.id, state))
        })
    }

    /// Whether what it says of an interface that is up may be [`LAG`](tessa_wire::status::LAG) behind.
    fn is_lagging(&self) -> bool {
        self.links().any(|(link, watched)| {
            link.interface().is_some() && !link.bfd().disable && watched.session.is_lagging()
        })
    }

    pub(crate) fn warm(&self) {
        tessa_underlay::prefetch_each(self.links.iter());
    }

    pub(crate) fn table(&self) -> &Table {
        &self.table
    }

    pub(crate) fn links(&self) -> impl Iterator<Item = (&Link, &Watched)> {
        self.table.links.iter().zip(&self.links)
    }

    /// Each link's condition.
    pub(crate) fn conditions(&self) -> impl Iterator<Item = Condition> {
        self.links.iter().map(|link| link.condition)
    }

    /// Counts packets that were dropped on their way from or to `link`.
    pub(crate) fn count_drops(&mut self, link: usize, reason: &'static str, count: u64) {
        if count > 0 {
            *self.links[link].dropped.entry(reason).or_default() += count;
        }
    }

    /// The same for what the underlay lost at one socket, if that is a link's.
    pub(crate) fn count_losses(&mut self, socket: usize, losses: Losses) {
        if let Some(link) = self.table.link_at(socket) {
            self.count_drops(link, BAD_BUNDLE, losses.bundles_broken);
            self.count_drops(link, NOT_SENT, losses.packets_unsent);
        }
        if let Some(link) = self.table.link_at(socket).or(self.table.lane_link(socket)) {
            self.links[link].unsent += losses.packets_unsent;
        }
    }

    /// Counts a packet of the router's own making that left by `socket`, if that is a link's.
    pub(crate) fn count_reply(&mut self, socket: usize) {
        self.table.link_at(socket).into_iter().for_each(|link| self.links[link].others_out += 1);
    }

    /// Notes the bytes that were sent at one socket, if that is a link's whose rate is known.
    pub(crate) fn count_offered(&mut self, now: Mono, socket: usize, bytes: u64) {
        let link = self.table.link_at(socket);
        if let Some(queue) = link.and_then(|link| self.links[link].queue.as_mut()) {
            queue.send(now, bytes);
        }
    }

    /// Takes in, and clears, what a forwarder saw.
    pub(crate) fn observe(
        &mut self,
        now: Mono,
        activity: &mut [Activity],
        heard: impl Iterator<Item = Heard>,
    ) {
        for (link, activity) in self.links.iter_mut().zip(activity) {
            let activity = std::mem::take(activity);
            if activity.received + activity.sent + u64::from(activity.others_received) == 0 {
                continue;
            }
            link.others_in += u64::from(activity.others_received);
            link.packets_in += activity.received;
            link.bytes_in += activity.bytes_received;
            link.packets_out += activity.sent;
            link.bytes_out += activity.bytes_sent;
            if activity.is_heard {
                link.session.heard(now);
            }
            if activity.has_spoken {
                link.session.sent(now);
            }
            let for_endpoints = [activity.sent_for_endpoints, activity.received_for_endpoints];
            link.session.count(now, for_endpoints, self.extra_wait);
        }
        for heard in heard {
            match heard {
                Heard::Keepalive { link, claim, control, label } => {
                    let link = &mut self.links[link];
                    (link.claim, link.packets_in) = (Some(claim), link.packets_in + 1);
                    control.into_iter().for_each(|control| link.session.receive(now, control));
                    match control.map(|_| Offer::from_label(label)) {
                        Some(Some(it)) => link.lanes[usize::from(it.number)].offer = Some(it),
                        Some(None) => link.meter.is_taken = label == TAKES_REPORTS,
                        None => {}
                    }
                }
                Heard::Question { replica, nonce } => {
                    self.replicas.insert(replica, nonce);
                    self.questions.push((replica, nonce));
                }
            }
        }
    }

    /// Judges the links whose sockets the caller has just read, and sends what is due. Returns the
    /// number of keepalives sent.
    pub(crate) fn poll(
        &mut self,
        now: Now,
        listens: impl Fn(usize) -> bool,
        out: &mut Outbox,
    ) -> usize {
        let grace = self.grace(now.mono);
        for (link, watched) in self.table.links.iter().zip(&mut self.links) {
            if listens(link.route.socket) {
                watched.session.judge(now.mono, grace);
                self.has_news |= watched.judge(link, now.mono) && link.interface().is_some();
            }
        }
        let keepalives = self.keep_alive(now, out);
        if keepalives > 0 {
            self.send_reports(now, out);
        }
        self.send_probes(now.mono, out);
        let mut told = std::mem::take(&mut self.questions);
        if std::mem::take(&mut self.has_news) {
            let others = self.replicas.clone().into_iter().filter(|it| !told.contains(it));
            told.extend(Vec::from_iter(others));
        }
        told.into_iter().for_each(|(replica, nonce)| self.report(replica, nonce, out));
        keepalives
    }

    /// Sends the keepalives that are due, and judges nothing. Returns how many they were.
    pub(crate) fn keep_alive(&mut self, now: Now, out: &mut Outbox) -> usize {
        self.age(now.mono);
        let mut keepalives = 0;
        for (link, watched) in self.table.links.iter().zip(&mut self.links) {
            while !link.bfd().disable
                && let Some(control) = watched.session.take_keepalive(now.mono)
            {
                out.queue_urgent(link.route, |out| {
                    write_keepalive(&self.table, link, now, (control, None), out)
                });
                watched.others_out += 1;
                keepalives += 1;
            }
        }
        keepalives
    }

    /// What recent stalls add to the detection time.
    fn grace(&self, now: Mono) -> Duration {
        let stall = if now < self.stall.1 { self.stall.0 } else { Duration::ZERO };
        (stall * GRACE_PER_STALL).min(MAX_GRACE)
    }

    /// Sends a keepalive out of turn, to carry `offer`.
    fn offer(&mut self, now: Now, link: usize, offer: Offer, out: &mut Outbox) {
        self.resend(link);
        if let Some(control) = self.links[link].session.take_keepalive(now.mono) {
            self.links[link].others_out += 1;
            let link = &self.table.links[link];
            out.queue_urgent(link.route, |out| {
                write_keepalive(&self.table, link, now, (control, Some(offer)), out)
            });
        }
    }

    fn report(&mut self, replica: SocketAddr, nonce: u64, out: &mut Outbox) {
        self.reports += 1;
        let report = Status::Report {
            nonce,
            sequence: self.reports,
            interfaces: self.interfaces().chain(self.is_lagging().then_some(LAGGING)).collect(),
        };
        if let Some(key) = &self.table.keys.status {
            out.queue_urgent(SocketPair { socket: INTERNAL, remote: replica }, |out| {
                out.extend(key.seal(&report))
            });
        }
    }
}

impl Watched {
    fn new(link: &Link, now: Now, rng: &mut Rng) -> Watched {
        Watched {
            session: Session::new(link.bfd(), rng.u32(1..), now),
            starting_until: now.mono + STARTING,
            state: InterfaceState::Unknown,
            overdue: false,
            condition: Condition::Up,
            claim: None,
            queue: link.queue,
            lanes: Box::default(),
            packets_in: 0,
            packets_out: 0,
            others_in: 0,
            others_out: 0,
            unsent: 0,
            meter: Box::new(Meter::new(rng.u32(1..))),
            bytes_in: 0,
            bytes_out: 0,
            dropped: BTreeMap::new(),
            doubts: 0,
            failures: 0,
        }
    }

    pub fn hears_far_end(&self) -> bool {
        self.session.hears_far_end()
    }

    pub fn too_slow(&self) -> Option<Duration> {
        self.session.too_slow()
    }

    /// Brings state and condition up to date, and says whether replicas should hear of it.
    fn judge(&mut self, link: &Link, now: Mono) -> bool {
        let (state, condition) = match self.state {
            _ if link.bfd().disable => (InterfaceState::Up, Condition::Up),
            _ if self.session.is_up() && self.session.is_in_doubt() => {
                (InterfaceState::Up, Condition::InDoubt)
            }
            _ if self.session.is_up() => (InterfaceState::Up, Condition::Up),
            InterfaceState::Unknown if now < self.starting_until => (self.state, Condition::Up),
            _ => (InterfaceState::Down, Condition::Down),
        };
        self.doubts +=
            u64::from(condition == Condition::InDoubt && self.condition == Condition::Up);
        let changed = state != self.state;
        if changed {
            self.meter.note_outage();
            self.failures += u64::from(self.state == InterfaceState::Up);
            match &link.far {
                Far::Neighbour(to) => {
                    tracing::info!(interface = to.id, neighbour = %to.isd_as, ?state, "link")
                }
                Far::Sibling(router) => tracing::info!(router, ?state, "link"),
            }
        }
        (self.state, self.condition) = (state, condition);
        changed
    }
}

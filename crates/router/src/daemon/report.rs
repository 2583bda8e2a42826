//! What a router shows its operator: metrics, alarms and the state of each link.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde_json::{Value, json};
use tessa_clock::Mono;
use tessa_config::Interface;
use tessa_ops::{Histogram, Snapshot};
use tessa_underlay::{Agreement, Agreements, Socket, Traffic, overhead};
use tessa_wire::IsdAs;
use tessa_wire::notice::{Load, Share};
use tessa_wire::status::InterfaceState;

use super::quality;
use crate::forward::{Counters, DropReason};
use crate::table::{Far, Link};
use crate::watch::{BAD_BUNDLE, Condition, NOT_SENT, Watch, Watched};

/// What a router's threads share.
pub struct Board {
    pub watch: Watch,
    /// By worker, since the last reload.
    pub workers: Vec<Totals>,
    pub backlogs: Backlogs,
    pub batch_wait: Duration,
    pub reloads: u64,
    pub reload_error: Option<String>,
    /// From before the last reload.
    earlier: BTreeMap<Series, u64>,
    sockets: Vec<Arc<Socket>>,
    agreements: Option<Arc<Agreements>>,
}

/// What one worker has done.
#[derive(Clone, Copy, Debug, Default)]
pub struct Totals {
    pub forwarding: Counters,
    pub traffic: Traffic,
    pub rounds: u64,
}

/// What the oldest datagram of each round has met in the sockets.
#[derive(Debug, Default)]
pub struct Backlogs {
    waits: Histogram,
    /// The rounds in which that was worth a notice, by whether the backlog drained by itself.
    stalled: u64,
    overloaded: u64,
}

impl Backlogs {
    pub fn record(&mut self, load: Load) {
        self.waits.record(load.wait);
        if load.is_busy() {
            *(if load.share > Share::DRAINS { &mut self.stalled } else { &mut self.overloaded }) +=
                1;
        }
    }

    fn describe(&self, snapshot: &mut Snapshot) {
        snapshot.histogram("tessa_backlog_wait_seconds", &self.waits);
        for (cause, rounds) in [("stall", self.stalled), ("overload", self.overloaded)] {
            snapshot.counter("tessa_backlog_busy_rounds_total", &[("cause", cause)], rounds);
        }
    }
}

/// A counter's name and, for a drop, its reason.
type Series = (&'static str, Option<&'static str>);

impl Board {
    pub fn new(watch: Watch) -> Board {
        Board {
            watch,
            workers: Vec::new(),
            backlogs: Backlogs::default(),
            batch_wait: Duration::ZERO,
            reloads: 0,
            reload_error: None,
            earlier: BTreeMap::new(),
            sockets: Vec::new(),
            agreements: None,
        }
    }

    /// Makes room for a new set of workers.
    pub fn begin(
        &mut self,
        workers: usize,
        sockets: Vec<Arc<Socket>>,
        agreements: Arc<Agreements>,
    ) {
        self.earlier = self.counters();
        self.workers = vec![Totals::default(); workers];
        (self.sockets, self.agreements) = (sockets, Some(agreements));
    }

    /// Lets go of the sockets, so that a reload can close them.
    pub fn release_sockets(&mut self) {
        self.sockets.clear();
    }

    pub fn snapshot(&mut self, now: Mono) -> Snapshot {
        self.watch.age(now);
        let mut snapshot = Snapshot::default();
        for ((name, reason), count) in self.counters() {
            snapshot.counter(name, reason.map(|reason| ("reason", reason)).as_slice(), count);
        }
        snapshot.counter("tessa_reloads_total", &[], self.reloads);
        self.backlogs.describe(&mut snapshot);
        snapshot.gauge("tessa_batch_wait_seconds", &[], self.batch_wait.as_secs_f64());
        let up = self.watch.interfaces().filter(|(_, state)| *state == InterfaceState::Up);
        snapshot.gauge("tessa_interfaces_up", &[], up.count() as f64);
        snapshot.gauge("tessa_interfaces", &[], self.watch.interfaces().count() as f64);
        if let Some(bytes) = self.sockets.first().and_then(|s| s.receive_buffer_bytes().ok()) {
            snapshot.gauge("tessa_receive_buffer_bytes", &[], bytes as f64);
        }

        let (mut interfaces, mut siblings) = (Vec::new(), Vec::new());
        for (link, watched) in self.watch.links() {
            let list = if link.interface().is_some() { &mut interfaces } else { &mut siblings };
            list.push(self.describe(now, link, watched, &mut snapshot));
        }
        snapshot.status("isd_as", self.watch.table().isd_as.to_string());
        snapshot.status("node_address", self.watch.table().addr.to_string());
        let keys = &self.watch.table().keys;
        let accepted = keys.other.iter().chain([&keys.current]).map(|key| key.fingerprint());
        snapshot.status("forwarding_keys", Vec::from_iter(accepted));
        snapshot.status("interfaces", interfaces);
        snapshot.status("siblings", siblings);
        tessa_underlay::small_buffer_alarm().into_iter().for_each(|text| snapshot.alarm(text));
        if let Some(error) = &self.reload_error {
            snapshot.alarm(format!("the last reload was refused: {error}"));
        }
        if self.watch.table().keys.status.is_none() {
            snapshot.alarm("keys/internal.key is missing, so replicas learn of no dead link");
        }
        snapshot
    }

    /// Adds one link's metrics and alarm, and returns its status.
    fn describe(
        &self,
        now: Mono,
        link: &Link,
        watched: &Watched,
        snapshot: &mut Snapshot,
    ) -> Value {
        let (name, subject) = match &link.far {
            Far::Neighbour(to) => {
                (to.id.to_string(), format!("interface {} to {}", to.id, to.isd_as))
            }
            Far::Sibling(name) => (name.clone(), name.clone()),
        };
        let label = [("link", name.as_str())];
        snapshot.gauge(
            "tessa_link_up",
            &label,
            u8::from(watched.state == InterfaceState::Up && !watched.overdue).into(),
        );
        snapshot.counter("tessa_link_packets_in_total", &label, watched.packets_in);
        snapshot.counter("tessa_link_packets_out_total", &label, watched.packets_out);
        snapshot.counter("tessa_link_doubts_total", &label, watched.doubts);
        snapshot.counter("tessa_link_failures_total", &label, watched.failures);

        snapshot.counter("tessa_link_bytes_in_total", &label, watched.bytes_in);
        snapshot.counter("tessa_link_bytes_out_total", &label, watched.bytes_out);
        for (state, is_sound) in [("up", true), ("down", false)] {
            let lanes = watched.lanes.iter().filter(|lane| lane.is_sound == Some(is_sound)).count();
            if self.workers.len() > 1 {
                snapshot.gauge("tessa_link_lanes", &[label[0], ("state", state)], lanes as f64);
            }
        }
        if let Some(Load { wait, share }) = watched.queue.map(|queue| queue.load(now)) {
            snapshot.gauge("tessa_link_wait_seconds", &label, wait.as_secs_f64());
            snapshot.gauge("tessa_link_share", &label, share.ratio());
        }
        let socket = link.interface().and(self.sockets.get(link.route.socket));
        let overflows = socket.and_then(|socket| socket.overflows().ok());
        let drops = watched.dropped.iter().map(|(reason, count)| (*reason, *count));
        for (reason, count) in drops.chain(overflows.map(|count| ("socket_full", count.into()))) {
            snapshot.counter(
                "tessa_link_packets_dropped_total",
                &[label[0], ("reason", reason)],
                count,
            );
        }

        let unbound = socket.and_then(|socket| Some((socket.local_addr(), socket.why_unbound()?)));
        let refused = socket.is_some_and(|socket| socket.refusals() > 0);
        let cause = match (&unbound, link.interface()) {
            (Some((local, error)), _) => Some(format!(
                "cannot use its local address {local}: {error}; the link joins as soon as it can"
            )),
            _ if watched.state == InterfaceState::Up => None,
            (_, Some(to)) => Some(cause(self.watch.table().isd_as, to, watched, refused)),
            (_, None) => Some(format!("nothing arrives from {}", link.route.remote)),
        };
        if let Some(cause) = &cause {
            let is_starting = watched.state == InterfaceState::Unknown && unbound.is_none();
            let note = if is_starting { ", and may still be starting" } else { "" };
            snapshot.alarm(format!("{subject} is down{note}: {cause}"));
        } else if watched.overdue {
            snapshot.alarm(format!(
                "{subject} is overdue: a router has stalled, and nothing shows yet that the link works"
            ));
        }

        let remote = link.route.remote;
        let Agreement { declared, narrowed_to, other_version } =
            self.agreements.as_ref().map(|all| all.with(remote)).unwrap_or_default();
        if let Some(bytes) = narrowed_to.or(declared) {
            snapshot.gauge("tessa_link_datagram_bytes", &label, bytes.into());
        }
        if let Some((declared, fits)) = declared.zip(narrowed_to) {
            let [declared, carried] = [declared, fits].map(|len| len + overhead(remote));
            let remedy = match link.interface() {
                Some(_) => format!("the link's mtu to {fits} at both ends"),
                None => format!("underlay_mtu to {carried}"),
            };
            snapshot.alarm(format!(
                "{subject} is narrower than declared: its line drops IP packets over {carried} \
                 bytes and should carry {declared}. Datagrams are cut to fit; mend the line, or \
                 set {remedy}"
            ));
        }
        let mut status = json!({
            "state": match watched.state {
                InterfaceState::Unknown => "unknown",
                InterfaceState::Up => "up",
                InterfaceState::Down => "down",
            },
            "in_doubt": watched.condition == Condition::InDoubt,
            "overdue": watched.overdue,
            "cause": cause,
            "remote": link.route.remote,
            "bundles": declared.is_some(),
            "narrowed_to": narrowed_to.map(|fits| fits + overhead(remote)),
            "other_bundle_version": other_version,
            "packets_in": watched.packets_in,
        });
        match link.interface() {
            Some(interface) => {
                quality::describe(watched.quality(now), (&name, &subject), snapshot, &mut status);
                status["id"] = interface.id.into();
                status["bfd_from"] = json!(watched.claim.map(|claim| claim.from));
                status["bfd_from_id"] = json!(watched.claim.map(|claim| claim.from_id));
            }
            None => status["name"] = name.into(),
        }
        status
    }

    fn counters(&self) -> BTreeMap<Series, u64> {
        const DROPPED: &str = "tessa_packets_dropped_total";
        let mut all = self.earlier.clone();
        for Totals { forwarding, traffic, rounds } in &self.workers {
            let plain = [
                ("tessa_packets_forwarded_total", forwarding.forwarded),
                ("tessa_packets_delivered_total", forwarding.delivered),
                ("tessa_scmp_sent_total", forwarding.scmp_sent),
                ("tessa_scmp_limited_total", forwarding.scmp_limited),
                ("tessa_busy_notices_sent_total", forwarding.notices_sent),
                ("tessa_busy_notices_limited_total", forwarding.notices_limited),
                ("tessa_datagrams_received_total", traffic.datagrams_received),
                ("tessa_datagrams_sent_total", traffic.datagrams_sent),
                ("tessa_trains_sent_total", traffic.trains_sent),
                ("tessa_packets_sent_total", traffic.packets_sent),
                ("tessa_bytes_sent_total", traffic.bytes_sent),
                ("tessa_rounds_total", *rounds),
            ];
            let checks =
                DropReason::ALL.iter().map(|reason| reason.label()).zip(forwarding.dropped);
            let underlay =
                [(BAD_BUNDLE, traffic.bundles_broken), (NOT_SENT, traffic.packets_unsent)];
            let drops =
                checks.chain(underlay).map(|(reason, count)| ((DROPPED, Some(reason)), count));
            for (series, count) in
                plain.map(|(name, count)| ((name, None), count)).into_iter().chain(drops)
            {
                *all.entry(series).or_default() += count;
            }
        }
        all
    }
}

/// The likeliest reason why a link is not up.
fn cause(us: IsdAs, interface: &Interface, watched: &Watched, refused: bool) -> String {
    let Interface { local, remote, isd_as, .. } = interface;
    match watched.claim {
        Some(claim) if claim.from != *isd_as => {
            format!("wrong neighbour: {remote} is {}, but topology.json says {isd_as}", claim.from)
        }
        Some(claim) if claim.to != us => {
            format!("wrong neighbour: {isd_as} takes this end for {}, not {us}", claim.to)
        }
        _ if let Some(interval) = watched.too_slow() => format!(
            "{remote} sends or wants keepalives only every {interval:?} and answers no BFD poll, so a \
             cut would go unnoticed; ask {isd_as} to shorten its bfd intervals"
        ),
        _ if watched.hears_far_end() => {
            format!("{remote} does not hear us: the link works in one direction only")
        }
        None if refused => format!(
            "wrong port or no router: nothing at {remote} takes packets from {local}; \
             compare both ends' addresses"
        ),
        None => format!("nothing has ever arrived from {remote}; check its address and firewalls"),
        Some(_) => format!("{remote} has fallen silent: the link or its router has failed"),
    }
}

//! The real router's core, and its round as the daemon plays it.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_config::{Bfd, Interface, PortRange, Settings, Topology};
use tessa_router::{Forwarder, Keys, Table, Watch};
use tessa_underlay::{Outbox, SocketPair};
use tessa_wire::notice::{Load, Notice, Part, Report, Share};
use tessa_wire::status::InterfaceState;
use tessa_wire::{Header, HopKey, IfId, IsdAs, Packet, RawPath, ScionAddr, protocol};

use super::network::UNDERLAY_HEADERS;
use super::node::Round;
use super::paths::MTU;
use super::{Link, ROUTER};

/// As in the daemon: a round that begins so late has been stalled.
const STALL: Duration = Duration::from_millis(20);
/// As there: the quick keepalives leave room for so long a batching wait.
const EXPECTED_WAIT: Duration = Duration::from_millis(12);
/// What a liar says of every queue.
const LIE: Load = Load { wait: Duration::from_secs(60), share: Share(1) };
/// The reference router's keepalives. Three that are missed mean down.
const STOCK_INTERVAL: Duration = Duration::from_millis(200);

/// Whose routers a network runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Make {
    /// Ours.
    #[default]
    Present,
    /// The reference router, which says nothing of its queues, nor of a link until it is down.
    Stock,
    /// Ours, but they say that they are hopelessly overloaded, and that their neighbours' routers are.
    Lying,
}

pub(super) struct Router {
    network: IsdAs,
    pub make: Make,
    neighbours: Vec<IsdAs>,
    pub addr: SocketAddr,
    /// Its links. The first has socket 1.
    pub interfaces: Vec<IfId>,
    forwarder: Forwarder,
    watch: Watch,
    out: Outbox,
    /// The links that its replicas have signed down.
    signed_down: BTreeSet<IfId>,
}

/// The one that the directory signs with.
fn hop_key(network: IsdAs) -> HopKey {
    HopKey::new(u128::from(network.0).to_be_bytes())
}

/// The address inside its network of the router with this number.
pub(super) fn address(number: u8) -> SocketAddr {
    SocketAddr::new(ROUTER.ip(), ROUTER.port() + u16::from(number))
}

/// The router with this number, before it has links.
pub(super) fn config(number: u8) -> tessa_config::Router {
    let name = format!("router-{number}");
    tessa_config::Router { name, internal_addr: address(number), interfaces: Vec::new() }
}

/// The address of one end of a link.
pub(super) fn link_address(link: IfId, side: usize) -> SocketAddr {
    ([10, 1, 0, 1 + side as u8], link).into()
}

impl Router {
    /// Starts all routers of a network.
    pub fn of(network: IsdAs, links: &[Link], make: Make, now: Now) -> Vec<Router> {
        let interval = (make == Make::Stock).then_some(STOCK_INTERVAL);
        let bfd = Bfd {
            desired_min_tx_interval: interval,
            required_min_rx_interval: interval,
            ..Bfd::default()
        };
        let mut settings = Settings::default();
        let mut routers: Vec<tessa_config::Router> = Vec::new();
        for (id, link) in (1..).zip(links) {
            let Some(side) = link.side_of(network) else { continue };
            let internal_addr = address(link.routers[side]);
            if routers.iter().all(|it| it.internal_addr != internal_addr) {
                routers.push(config(link.routers[side]));
            }
            if let Some(line) = link.line.filter(|_| make == Make::Present) {
                settings.bandwidth_mbit.insert(id, line.mbit as f64);
                settings.queue_ms.insert(id, line.queue.as_secs_f64() * 1e3);
            }
            let owner = routers.iter_mut().find(|it| it.internal_addr == internal_addr);
            owner.expect("it was just added").interfaces.push(Interface {
                id,
                local: link_address(id, side),
                remote: link_address(id, 1 - side),
                isd_as: link.ends[1 - side],
                link_to: if side == 0 { link.kind } else { link.kind.reversed() },
                mtu: MTU,
                remote_id: id,
                bfd,
            });
        }
        let topology = Topology {
            isd_as: network,
            core: true,
            mtu: MTU,
            dispatched_ports: PortRange::ALL,
            replicas: Vec::new(),
            routers,
        };
        let start = |config: &tessa_config::Router| {
            let keys = Keys { current: hop_key(network), other: None, status: None };
            let table = Table::new(&topology, &config.name, keys).expect("it is listed");
            let table = Arc::new(table.with_lines(&settings));
            Router {
                network,
                make,
                neighbours: config.interfaces.iter().map(|it| it.isd_as).collect(),
                addr: config.internal_addr,
                interfaces: config.interfaces.iter().map(|it| it.id).collect(),
                forwarder: Forwarder::new(table.clone()),
                watch: Watch::new(table, now, network.0 ^ u64::from(config.internal_addr.port())),
                out: Outbox::default(),
                signed_down: BTreeSet::new(),
            }
        };
        topology.routers.iter().map(start).collect()
    }

    /// Forwards what has come, and judges its links. Returns what it sends, and when it is due next.
    pub fn play(&mut self, round: Round, now: Now) -> (Vec<(SocketPair, Vec<u8>)>, Mono) {
        for (mut packet, load) in round.packets {
            self.forwarder.set_backlog(match self.make {
                Make::Present => load,
                Make::Stock => Load::IDLE,
                Make::Lying => LIE,
            });
            self.forwarder.handle(now, packet.route, &mut packet.bytes, &mut self.out);
        }
        if round.late > STALL {
            self.watch.excuse(now.mono, round.late, |_| true);
        }
        self.watch.be_patient(now.mono, round.wait.saturating_sub(EXPECTED_WAIT));
        self.watch.set_extra_wait(round.extra_wait);
        self.forwarder.consult(now, &mut self.watch, |_| true, &mut self.out);
        let mut sent = self.out.take_packets();
        if self.make == Make::Stock && self.down().next().is_none() {
            sent.retain(|(_, packet)| !self.is_own_notice(packet));
        }
        if self.make == Make::Lying {
            let forged = Vec::from_iter(sent.iter().filter_map(|it| self.forgeries(it)).flatten());
            sent.extend(forged);
        }
        (sent, self.watch.deadline(now.mono, |_| true))
    }

    /// Tells the links' gauges what has left `at` that time.
    pub fn note_sent(&mut self, sent: &[(SocketPair, Vec<u8>)], at: Mono) {
        let offered = sent.iter().map(|it| (it.0.socket, (it.1.len() + UNDERLAY_HEADERS) as u64));
        self.forwarder.sent(at, &mut self.watch, offered.filter(|it| it.0 > 0));
    }

    /// For a notice of its own, the same in the name of each neighbour's routers.
    fn forgeries(
        &self,
        (route, bytes): &(SocketPair, Vec<u8>),
    ) -> Option<Vec<(SocketPair, Vec<u8>)>> {
        let packet = Packet::parse(&**bytes).ok()?;
        let notice = Notice::parse(&packet).filter(|it| it.report.isd_as == self.network)?;
        let (src, dst) = packet.udp().ok().map(|it| (it.src, it.dst))?;
        let path = RawPath::from_bytes(packet.path_type(), packet.path_bytes()).ok()?;
        let forge = |(isd_as, number)| {
            let report =
                Report { isd_as, part: Part::Router(config(number).tag()), ..notice.report };
            let mut forged = Vec::new();
            Header::new(ScionAddr { isd_as, ..src }, dst, &path)
                .write_udp_with(&mut forged, |out| Notice { report, ..notice }.write(out));
            (*route, forged)
        };
        Some(self.neighbours.iter().flat_map(|&it| [(it, 0), (it, 1)]).map(forge).collect())
    }

    /// The links that have gone down, or come up again, since the last call.
    pub fn take_verdicts(&mut self) -> Vec<(IfId, bool)> {
        let down = BTreeSet::from_iter(self.down());
        let before = std::mem::replace(&mut self.signed_down, down);
        let changed = before.symmetric_difference(&self.signed_down);
        changed.map(|id| (*id, self.signed_down.contains(id))).collect()
    }

    fn down(&self) -> impl Iterator<Item = IfId> {
        self.watch.interfaces().filter(|it| it.1 == InterfaceState::Down).map(|it| it.0)
    }

    fn is_own_notice(&self, packet: &[u8]) -> bool {
        Packet::parse(packet)
            .is_ok_and(|it| it.next_header() == protocol::SCMP && it.src_isd_as() == self.network)
    }
}

use tessa_underlay::bundle::Kind;
use tessa_underlay::{Joiner, SocketPair};
use tessa_wire::{CONTROL_CLASS, Header, HopField, InfoField, RawPath, ScionAddr};

use super::*;

const LATENCY: Duration = Duration::from_millis(10);
const LATER: Duration = Duration::from_secs(1);
/// The far end's slot.
const FAR: usize = 1;

fn addr(port: u16) -> SocketAddr {
    ([127, 0, 0, 1], port).into()
}

/// One link at port 1, and a sibling router at port 9.
fn links() -> Links {
    let folder = tempfile::tempdir().unwrap();
    let (capacity, queue, hostile_queue) = Default::default();
    let end = End {
        slot: 0,
        far: (IsdAs(2), 2),
        latency: LATENCY,
        capacity,
        queue,
        hostile_queue,
        keepalive: None,
    };
    Links {
        port: None,
        table: FaultTable::create(&folder.path().join("faults"), 2, 1).unwrap(),
        node: 0,
        faults: (0, false),
        ends: [(addr(1), end)].into_iter().collect(),
        bursts: HashMap::default(),
        infrastructure: [addr(9)].into_iter().collect(),
        witness: None,
        rng: Rng::with_seed(1),
        held: InFlight::default(),
    }
}

fn packet(traffic_class: u8, number: u16, len: usize) -> Vec<u8> {
    let path = RawPath::scion(&[(InfoField::default(), [HopField::default(); 3])]).unwrap();
    let (host, mut packet) = (ScionAddr::new(IsdAs(1), addr(number)), Vec::new());
    Header { traffic_class, ..Header::new(host, host, &path) }
        .write_udp(&mut packet, &vec![0; len]);
    packet
}

/// What has come out of the link `after` the packets went in as one bundle.
fn carry(links: &mut Links, packets: &[Vec<u8>], after: Duration) -> Vec<Vec<u8>> {
    carry_in(u16::MAX, links, packets, after)
}

/// The same for a train of datagrams of `size` bytes.
fn carry_in(size: u16, links: &mut Links, packets: &[Vec<u8>], after: Duration) -> Vec<Vec<u8>> {
    let (mut stream, mut bytes) = (Vec::new(), Vec::new());
    packets.iter().for_each(|packet| _ = bundle::append(&mut stream, |out| out.extend(packet)));
    for (number, cut) in (0..).zip(bundle::cut(&stream, size)) {
        let (kind, length) = (Kind::Packets, cut.continued);
        bytes.extend(bundle::Header { kind, limit: size, longest: 0, length, number }.to_bytes());
        bytes.extend(cut.body);
    }
    let (at, mut out, mut joiner) = (Instant::now(), Vec::new(), Joiner::default());
    let mut arrival =
        Arrival { route: SocketPair { socket: 1, remote: addr(2) }, local: addr(1), at };
    assert!(!links.admit(&mut arrival, &Train { bytes: &mut bytes, step: size.into() }));
    links.release(at + after, &mut |links, route, at, held| match held {
        Held::Packet(packet) => out.push(packet.to_vec()),
        Held::Datagrams(train) => {
            let mut packets = Packets::new();
            joiner.unpack(route, train, at, |_, _| {}, &mut packets);
            links.sift(Arrival { at, ..arrival }, &mut packets);
            out.extend(packets.iter().map(|packet| packet.to_vec()));
        }
    });
    out
}

fn degraded(how: Degradation, packets: &[Vec<u8>], after: Duration) -> Vec<Vec<u8>> {
    let mut links = links();
    links.table.set_degradation(FAR, Some(how));
    carry(&mut links, packets, after)
}

#[test]
fn a_link_delays_by_its_latency_and_a_cut_takes_what_is_in_flight() {
    let packets = [packet(0, 1, 9)];
    assert_eq!(carry(&mut links(), &packets, LATENCY), packets);
    let mut links = links();
    assert!(carry(&mut links, &packets, LATENCY - Duration::from_micros(1)).is_empty());
    links.table.set_cut(FAR, true);
    assert!(carry(&mut links, &packets, LATER).is_empty());
    assert!(links.passes(addr(1), addr(2)), "the other direction still works");
}

#[test]
fn a_datagram_that_spent_its_delay_in_the_socket_is_not_held_again() {
    let (mut links, at) = (links(), Instant::now());
    let mut arrival =
        Arrival { route: SocketPair { socket: 1, remote: addr(2) }, local: addr(1), at };
    links.release(at + LATENCY - Duration::from_micros(1), &mut |_, _, _, _| {});
    assert!(!links.admit(&mut arrival, &Train::of(&mut packet(0, 1, 9))));
    let mut released = 0;
    links.release(at + LATENCY, &mut |_, _, _, _| released += 1);
    assert!(links.admit(&mut arrival, &Train::of(&mut packet(0, 2, 9))));
    assert_eq!((released, links.next_due()), (1, None));
    assert_eq!(
        arrival.at,
        at + LATENCY,
        "or the router would take the link's delay for its backlog"
    );
}

#[test]
fn each_kind_of_damage_hits_its_share_of_a_bundle() {
    let packets: Vec<_> = (0..400).map(|number| packet(0, number, 9)).collect();
    let none = Degradation::default();
    let intact =
        |how, after| degraded(how, &packets, after).iter().filter(|p| packets.contains(p)).count();
    for how in [
        Degradation { loss: 0.25, hostile: true, ..none },
        Degradation { corrupt: 0.25, ..none },
        Degradation { bad_hop: 0.25, ..none },
        Degradation { reorder: 0.25, ..none },
    ] {
        assert!((260..340).contains(&intact(how, LATENCY)), "{how:?}");
    }
    assert_eq!(intact(Degradation { reorder: 0.25, ..none }, LATER), 400);
    assert_eq!(intact(Degradation { duplicate: 1.0, ..none }, LATER), 800);
    let slow = Degradation { delay_ms: 50.0, ..none };
    assert_eq!((intact(slow, LATENCY * 5), intact(slow, LATENCY * 6)), (0, 400));
}

#[test]
fn an_honest_line_loses_whole_datagrams_and_with_them_the_packets_that_touch_them() {
    let packets: Vec<_> = (0..4000).map(|number| packet(0, number, 9)).collect();
    let per_datagram = 10;
    let size = bundle::HEADER_LEN + per_datagram * (bundle::PREFIX_LEN + packets[0].len());
    let mut links = links();
    links.table.set_degradation(FAR, Some(Degradation { loss: 0.25, ..Degradation::default() }));
    let arrived = carry_in(size as u16, &mut links, &packets, LATENCY);
    assert!((2600..3400).contains(&arrived.len()), "{}", arrived.len());
    assert!(
        arrived.chunks(per_datagram).all(|it| packets.chunks(per_datagram).any(|sent| sent == it))
    );
}

#[test]
fn a_hostile_black_hole_takes_only_endpoints_large_packets() {
    let packets = [packet(0, 1, 9), packet(CONTROL_CLASS, 2, 1300), packet(0, 3, 1300)];
    let how = Degradation { mtu: Some(1280), ..Degradation::default() };
    assert_eq!(degraded(how, &packets, LATER), packets[..1]);
    assert_eq!(degraded(Degradation { hostile: true, ..how }, &packets, LATER), packets[..2]);
}

#[test]
fn a_narrow_line_drops_a_datagram_whole_by_its_size_as_an_ip_packet() {
    let packets = [packet(CONTROL_CLASS, 1, 500), packet(0, 2, 500)];
    let payload: usize = packets.iter().map(Vec::len).sum();
    let narrow = |mtu: usize, hostile| {
        let how = Degradation { datagram_mtu: Some(mtu as u16), hostile, ..Degradation::default() };
        degraded(how, &packets, LATER).len()
    };
    assert_eq!([narrow(payload + 27, false), narrow(payload + 27, true)], [0, 0]);
    let hostile = Degradation { datagram_mtu: Some(500), hostile: true, ..Degradation::default() };
    assert_eq!([0, 1].map(|at| degraded(hostile, &packets[at..=at], LATER).len()), [1, 0]);
    assert_eq!(narrow(payload + 60, false), 2);
}

#[test]
fn a_slow_line_delays_by_size_and_drops_what_its_queue_cannot_hold() {
    // A little over 1,000 bytes, so a little over 100 ms.
    let (packets, slow) = ([packet(0, 1, 1000)], Some(0.08));
    let mut own = links();
    own.ends.values_mut().for_each(|end| end.capacity.bandwidth_mbit = slow);
    let slowed = links();
    let capacity = Capacity { bandwidth_mbit: slow, queue_ms: Some(5000.0) };
    slowed.table.set_degradation(FAR, Some(Degradation { capacity, ..Degradation::default() }));
    for (mut links, fit) in [(own, 1), (slowed, 2)] {
        assert!(carry(&mut links, &packets, Duration::from_millis(100)).is_empty());
        links.ends.values_mut().for_each(|end| end.queue.free_at = Some(Instant::now() + LATER));
        assert_eq!(carry(&mut links, &packets, LATER * 2).len(), fit);
    }
}

#[test]
fn noise_drops_one_way_until_it_ends() {
    let (mut links, packets) = (links(), [packet(0, 1, 9)]);
    let noise = crate::scenario::Noise { burst_ms: 60_000.0, every_s: 0.001, seed: 1 };
    links.table.set_noise(FAR, Some((noise, crate::time::now() - 1_000_000_000)));
    assert!(carry(&mut links, &packets, LATER).is_empty() && links.passes(addr(1), addr(2)));
    links.table.set_noise(FAR, None);
    links.held.released = None;
    assert_eq!(carry(&mut links, &packets, LATER), packets);
}

#[test]
fn an_isolated_router_reaches_only_hosts() {
    let mut links = links();
    links.table.set_isolated(0, true);
    assert!(carry(&mut links, &[packet(0, 1, 9)], LATER).is_empty());
    assert!(!links.passes(addr(1), addr(2)) && !links.passes(addr(8), addr(9)));
    assert!(links.passes(addr(8), addr(31_000)));
}

#[test]
fn a_corrupted_packet_still_tells_which_end_chose_its_path() {
    const LEN: usize = 13;
    // A message, and a receipt.
    for (first, returning) in [(0x22, false), (0x2a, true)] {
        let mut sent = packet(0, 1, LEN);
        let start = sent.len() - LEN;
        sent[start] = first;
        assert_eq!(damage::is_returning(&sent[start..]), returning);
        let how = Degradation { corrupt: 1.0, ..Degradation::default() };
        let arrived = degraded(how, &vec![sent.clone(); 400], LATER);
        assert!(arrived.len() == 400 && !arrived.contains(&sent));
        assert!(arrived.iter().all(|packet| damage::is_returning(&packet[start..]) == returning));
    }
}

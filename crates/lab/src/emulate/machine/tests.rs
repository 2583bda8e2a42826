use super::*;
use crate::scenario::{Line, MachineSpec};
use crate::topology::Capacity;

const MS: Duration = Duration::from_millis(1);
/// With its headers, 1,250 bytes: a millisecond at 10 Mbit/s.
const LEN: usize = 1222;

/// Port N of the loopback is a router on machine N, and port 10 + N a host there.
fn route(port: u16) -> SocketPair {
    SocketPair { socket: 0, remote: ([127, 0, 0, 1], port).into() }
}

fn line(mbit: Option<f64>, datagrams_per_s: Option<f64>) -> Line {
    Line { capacity: Capacity { bandwidth_mbit: mbit, queue_ms: Some(100.0) }, datagrams_per_s }
}

/// Three machines with no limits, and a router on each of the first two.
fn lab(batch_wait_ms: f64) -> (MachineTable, [Port; 2]) {
    let folder = tempfile::tempdir().unwrap();
    let machine = MachineSpec { name: String::new(), nodes: Vec::new(), line: Line::default() };
    let table = MachineTable::create(&folder.path().join("m"), &vec![machine; 3], 2).unwrap();
    let neighbour =
        |port: u16| Neighbour { machine: Some(usize::from(port % 10)), is_router: port < 10 };
    let neighbours = [0, 1, 2, 10, 11, 12].map(|it| (route(it).remote, neighbour(it))).to_vec();
    let site = |at| Site { machine: Some(at), neighbours: neighbours.clone(), batch_wait_ms };
    let mut ports = [0, 1].map(|at| Port::new(table.clone(), at, IsdAs(1), &site(at)));
    ports[1].anchor = ports[0].anchor;
    (table, ports)
}

/// Each router sends machine 2 a numbered datagram every millisecond for a second. Returns for each
/// the delays in milliseconds of those that left, and asserts their order.
fn flood(ports: &mut [Port]) -> Vec<Vec<u32>> {
    let (start, mut left) = (ports[0].anchor.0, vec![Vec::new(); ports.len()]);
    for ms in 0..1500u32 {
        for turn in 0..ports.len() {
            let at = (turn + ms as usize / 2) % ports.len();
            let (port, now) = (&mut ports[at], start + MS * ms);
            let number = |bytes: &[u8]| u32::from_le_bytes(*bytes.first_chunk().unwrap());
            left[at].extend(port.take(Direction::Out, now).iter().map(|it| (number(&it.1), ms)));
            if ms < 1000 && port.depart(route(2), [&ms.to_le_bytes(), &[0; LEN - 4]], now) {
                left[at].push((ms, ms));
            }
        }
    }
    assert!(left.iter().all(|it| it.is_sorted()));
    assert!(ports.iter().all(|port| port.next_due().is_none()));
    left.iter().map(|it| it.iter().map(|(sent, left)| left - sent).collect()).collect()
}

#[test]
fn two_routers_share_the_line_of_the_machine_that_they_send_to() {
    for line in [line(Some(10.0), None), line(None, Some(1000.0)), line(Some(99.0), Some(1000.0))] {
        let (table, mut ports) = lab(0.0);
        table.set_line(2, Direction::In, line);
        let delays = flood(&mut ports);
        // A second of the line, and what the queue still held.
        assert_eq!(delays.concat().len(), 1100);
        assert!(delays.iter().all(|it| it.len() > 500 && it.iter().max() == Some(&101)));
        let Carried { bytes, overflows, longest_wait, .. } = table.carried()[2][1];
        assert_eq!((bytes, overflows, longest_wait), (2000 * 1250, 900, 100_000_000));
    }
}

#[test]
fn a_datagram_waits_for_its_own_machines_line_and_then_for_the_others() {
    let (table, mut ports) = lab(0.0);
    table.set_line(0, Direction::Out, line(Some(5.0), None));
    table.set_line(2, Direction::In, line(Some(2.5), None));
    let delays = flood(&mut ports[..1]).concat();
    assert_eq!((delays[0], delays.iter().max()), (2 + 4, Some(&(102 + 104))));
    assert!((295..305).contains(&delays.len()), "{}", delays.len());
}

#[test]
fn a_wait_that_is_shorter_than_a_batch_is_not_played() {
    let (table, mut ports) = lab(4.0);
    table.set_line(2, Direction::In, line(Some(25.0), None));
    assert_eq!(flood(&mut ports).concat(), [0; 2000]);
}

#[test]
fn what_is_queued_leaves_as_soon_as_the_line_is_fast_again() {
    let (table, [mut port, _]) = lab(0.0);
    let now = port.anchor.0;
    table.set_line(2, Direction::In, line(Some(10.0), None));
    assert!((0..50).all(|_| !port.depart(route(12), [&[], &[0; LEN]], now)));
    assert_eq!(port.next_due(), Some(now + MS));
    assert_eq!(port.take(Direction::Out, now + 10 * MS).len(), 10);
    table.set_line(2, Direction::In, Line::default());
    assert_eq!(port.take(Direction::Out, now + 10 * MS).len(), 40);
}

#[test]
fn a_router_charges_only_what_it_gets_from_hosts_on_other_machines() {
    let (table, [mut port, _]) = lab(0.0);
    let train = Train { bytes: &mut [0; 2 * LEN], step: LEN };
    assert!([1, 10, 11].iter().all(|from| port.admit(route(*from), &train)));
    assert_eq!(port.next_due(), None);
    let datagrams: Vec<_> = table.carried().iter().map(|it| it.map(|it| it.datagrams)).collect();
    assert_eq!(datagrams, [[0, 2], [2, 0], [0, 0]]);
    assert_eq!(
        [0, 10, 1, 99].map(|to| port.is_apart(route(to).remote)),
        [false, false, true, true]
    );
}

#[test]
fn a_hosts_train_that_meets_a_queue_half_way_arrives_whole_and_in_order() {
    let (table, [mut port, _]) = lab(25.0);
    table.set_line(1, Direction::Out, line(None, Some(100.0)));
    let mut bytes = [0, 1, 2, 3, 4];
    assert!(!port.admit(route(11), &Train { bytes: &mut bytes, step: 1 }));
    let mut take = |after| {
        let taken = port.take(Direction::In, port.anchor.0 + after);
        Vec::from_iter(taken.iter().map(|(_, datagram)| datagram[0]))
    };
    assert_eq!(take(Duration::ZERO), [0, 1]);
    assert_eq!(take(60_000 * MS), [2, 3, 4]);
}

#[test]
fn bursts_take_their_share_of_what_one_machine_sends_and_is_sent() {
    let (table, mut ports) = lab(0.0);
    table.set_drops(1, Some((Noise { burst_ms: 20.0, every_s: 0.4, seed: 3 }, crate::time::now())));
    let start = Instant::now();
    let mut lost = |from: usize, to| {
        let is_lost = |ms: &u32| !ports[from].depart(route(to), [&[], &[0]], start + MS * *ms);
        (0..400_000).filter(is_lost).count()
    };
    for lost in [lost(0, 1), lost(1, 2)] {
        assert!((17_500..21_500).contains(&lost), "{lost}");
    }
    assert_eq!(lost(0, 2), 0);
}

//! Two routers of three threads each, on real sockets.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::os::fd::AsFd;
use std::path::Path;
use std::time::{Duration, Instant};

use nix::poll::{PollFd, PollFlags, poll};
use nix::sys::signal::{Signal, raise};
use tessa_clock::Clock;
use tessa_config::*;
use tessa_underlay::{Bundling, HostSocket};
use tessa_wire::{Header, HopKey, InfoField, IsdAs, LinkTo, RawPath, ScionAddr};

const NAME: &str = "router-1";
/// The kernel leaves one of three threads without any of so many once in 140,000 runs.
const SENDERS: usize = 32;
const BURST: usize = 16;

fn any_port() -> SocketAddr {
    ([127, 0, 0, 1], 0).into()
}

/// A parent and its child.
fn members(folder: &Path, master: &Secret) -> [Member; 2] {
    let free = [(); 6].map(|()| UdpSocket::bind(any_port()).unwrap());
    let pages = [(); 2].map(|()| TcpListener::bind(any_port()).unwrap());
    let (free, isd_as) =
        (free.map(|it| it.local_addr().unwrap()), |at| IsdAs::new(1, at as u64 + 1));
    [(0, LinkTo::Child), (1, LinkTo::Parent)].map(|(at, link_to)| {
        let (local, remote, bfd) = (free[at], free[1 - at], Bfd::default());
        let link = Interface {
            id: 5,
            local,
            remote,
            isd_as: isd_as(1 - at),
            link_to,
            mtu: 1472,
            remote_id: 0,
            bfd,
        };
        let (metrics, threads) = (pages[at].local_addr().ok(), 3.try_into().ok());
        let node = NodeSettings { metrics, threads, ..NodeSettings::default() };
        let dir = NetDir::new(folder.join(at.to_string()));
        let topology = Topology {
            isd_as: isd_as(at),
            core: false,
            mtu: 1472,
            dispatched_ports: PortRange::ALL,
            replicas: vec![Service { name: "control-1".into(), addr: free[2 + at] }],
            routers: vec![Router {
                name: NAME.into(),
                internal_addr: free[4 + at],
                interfaces: vec![link],
            }],
        };
        let member = Member {
            dir,
            topology,
            settings: Settings { nodes: [(NAME.into(), node)].into(), ..Settings::default() },
        };
        member.save().unwrap();
        master.write(&member.dir.master0_path()).unwrap();
        member
    })
}

fn shows(member: &Member, line: &str) -> bool {
    let mut page = String::new();
    if let Ok(mut stream) = TcpStream::connect(member.metrics_addr(NAME).unwrap()) {
        stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        stream.read_to_string(&mut page).unwrap();
    }
    page.lines().any(|it| it == line)
}

#[test]
fn a_heavy_link_gets_a_lane_for_each_thread_and_reloads_lose_no_packet() {
    let (folder, master) = (tempfile::tempdir().unwrap(), Secret::generate());
    let both @ [parent, child] = &members(folder.path(), &master);
    let run = |member| {
        tessa_router::run(
            member,
            NAME,
            Clock::system(),
            tessa_router::Reloader::new().unwrap(),
            None,
        )
    };
    for member in both.clone() {
        std::thread::spawn(move || run(member).unwrap());
    }
    let until = |line: &str, work: &mut dyn FnMut()| {
        let deadline = Instant::now() + Duration::from_secs(60);
        while !both.iter().all(|member| shows(member, line)) {
            assert!(Instant::now() < deadline, "no {line}");
            work();
        }
    };
    until("tessa_interfaces_up 1", &mut std::thread::yield_now);
    let refusal = run(parent.clone());
    let entry = parent.topology.routers[0].internal_addr;
    assert!(matches!(refusal, Err(tessa_router::Error::Address { addr, .. }) if addr == entry));

    let (key, timestamp) =
        (HopKey::derive(master.as_bytes()), Clock::system().now().wall.as_secs() as u32);
    let info = InfoField { peer: false, cons_dir: true, seg_id: 1, timestamp };
    let (out, mut folded) = (key.hop(&info, 63, 0, 5), info);
    folded.fold(&out.mac);
    let path = RawPath::scion(&[(info, [out, key.hop(&folded, 63, 5, 0)])]).unwrap();
    let host = |()| HostSocket::bind(any_port(), Bundling { enabled: true, mtu: 1500 }).unwrap();
    let (mut senders, mut receiver) = ([(); SENDERS].map(host), host(()));
    let dst = ScionAddr::new(child.topology.isd_as, receiver.local_addr());
    let mut burst = || {
        for sender in &mut senders {
            let header = Header::new(
                ScionAddr::new(parent.topology.isd_as, sender.local_addr()),
                dst,
                &path,
            );
            (0..BURST).for_each(|_| sender.queue(entry, |out| header.write_udp(out, b"pay")));
            sender.flush();
            sender.receive(|_, _| {}).unwrap();
        }
        let mut missing = SENDERS * BURST;
        while missing > 0 {
            let ready = poll(&mut [PollFd::new(receiver.as_fd(), PollFlags::POLLIN)], 10_000u16);
            assert_ne!(ready, Ok(0), "{missing} packets are lost");
            missing -=
                receiver.receive(|_, packet| assert!(packet.ends_with(b"pay"))).unwrap().packets;
        }
    };
    let mut load = || (0..100).for_each(|_| burst());
    let all_lanes = r#"tessa_link_lanes{link="5",state="up"} 2"#;
    until(all_lanes, &mut load);

    // A link in front moves each lane to another thread.
    let mut grown = parent.clone();
    let links = &mut grown.topology.routers[0].interfaces;
    let local = UdpSocket::bind(any_port()).unwrap().local_addr().unwrap();
    links.insert(
        0,
        Interface { id: 1, local, remote: child.topology.replicas[0].addr, ..links[0].clone() },
    );
    for (count, member) in (1..).zip([parent, &grown, parent]) {
        member.save().unwrap();
        raise(Signal::SIGHUP).unwrap();
        until(&format!("tessa_reloads_total {count}"), &mut load);
        load();
    }
    until(all_lanes, &mut std::thread::yield_now);
}

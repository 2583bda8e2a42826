//! Real routers report their queues to a plain socket that asks.

use std::net::{SocketAddr, UdpSocket};
use std::thread::sleep;
use std::time::Duration;

use nix::sys::signal::Signal;
use tessa_config::Member;
use tessa_wire::notice::{Notice, Part, Report, WANTS_NOTICES};
use tessa_wire::{Header, HopKey, Packet, PathType, RawPath, ScionAddr};

use crate::every_path::host_socket;
use crate::harness::{Lab, eventually, folder_from};
use crate::stock_router::stock_router;

/// The line from 1-2 to 1-1 takes 10 ms for a packet of 1,250 bytes.
const ROW: &str = r#"
ASes: {1-1: {core: true, replicas: 1}, 1-2: {replicas: 1}, 1-3: {replicas: 1}, 1-4: {replicas: 1}}
links:
  - {a: 1-1-A#1, b: 1-2-A#7, linkAtoB: CHILD, bandwidth_mbit: 1, queue_ms: 2000}
  - {a: 1-2-A#2, b: 1-3-A#1, linkAtoB: CHILD}
  - {a: 1-3-A#2, b: 1-4-A#1, linkAtoB: CHILD}
"#;
const REPORTER: &str = "1-2/router-A";

/// A socket in 1-4, and its path to 1-1.
struct Sender {
    socket: UdpSocket,
    path: RawPath,
    next_hop: SocketAddr,
    reporter: Member,
}

impl Sender {
    fn new(lab: &Lab) -> Sender {
        let (path, socket) = (lab.paths("1-4", "1-1").remove(0), host_socket(&lab.net("1-4")));
        socket.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
        let raw = hex::decode(path["raw"].as_str().unwrap()).unwrap();
        Sender {
            socket,
            path: RawPath::from_bytes(PathType::Scion, &raw).unwrap(),
            next_hop: path["next_hop"].as_str().unwrap().parse().unwrap(),
            reporter: Member::load(lab.net("1-2")).unwrap(),
        }
    }

    fn send(&self, bytes: usize) {
        let addr = self.socket.local_addr().unwrap();
        let [src, dst] = ["1-4", "1-1"].map(|it| ScionAddr::new(it.parse().unwrap(), addr));
        let dst = ScionAddr { port: 9, ..dst };
        let header = Header { traffic_class: WANTS_NOTICES, ..Header::new(src, dst, &self.path) };
        let mut packet = Vec::new();
        header.write_udp(&mut packet, &vec![5; bytes]);
        self.socket.send_to(&packet, self.next_hop).unwrap();
    }

    /// The reports of 1-2 on `part` that come before the socket falls quiet.
    fn reports(&self, part: Part) -> Vec<Report> {
        let key = HopKey::derive(self.reporter.dir.master0().unwrap().as_bytes()).notices().key();
        let (mut buffer, mut reports) = ([0; 2048], Vec::new());
        while let Ok(length) = self.socket.recv(&mut buffer) {
            let packet = Packet::parse(&buffer[..length]).unwrap();
            let is_wanted = |it: &Notice| {
                (it.report.isd_as, it.report.part) == (self.reporter.topology.isd_as, part)
            };
            if let Some(notice) = Notice::parse(&packet).filter(is_wanted) {
                assert!(Notice::came_back_along(&packet, &self.path) && notice.is_signed_by(&key));
                assert_eq!(notice.quote, [5; 12]);
                reports.push(notice.report);
            }
        }
        reports
    }

    fn fills_the_line(&self) {
        eventually(20, "the line's queue is reported", || {
            for _ in 0..30 {
                (0..2).for_each(|_| self.send(1100));
                sleep(Duration::from_millis(5));
            }
            self.reports(Part::Link(7)).iter().any(|it| it.load.share.ratio() < 1.0)
        });
    }
}

#[test]
fn a_router_reports_what_a_pause_left_in_its_sockets_and_a_line_that_fills() {
    const PAUSE: Duration = Duration::from_millis(200);
    let lab = Lab::up(ROW);
    let sender = Sender::new(&lab);
    let router = Part::Router(sender.reporter.topology.routers[0].tag());
    eventually(20, "the pause is reported", || {
        lab.signal(REPORTER, Signal::SIGSTOP);
        sender.send(20);
        sleep(PAUSE);
        lab.signal(REPORTER, Signal::SIGCONT);
        sender.reports(router).iter().any(|it| it.load.wait > PAUSE / 2)
    });
    assert!(lab.metric(REPORTER, "tessa_backlog_wait_seconds_sum") > 0.1);

    sender.fills_the_line();
    assert!(lab.metric(REPORTER, "tessa_busy_notices_sent_total") >= 2.0);
}

#[test]
fn stock_routers_forward_and_deliver_a_notice() {
    let Some(binaries) = folder_from("TESSA_SCION_BIN") else { return };
    let lab = Lab::up(ROW);
    let sender = Sender::new(&lab);
    let _stock = ["1-3", "1-4"].map(|network| {
        lab.signal(&format!("{network}/router-A"), Signal::SIGKILL);
        eventually(5, "ours has ended", || {
            lab.page(&format!("{network}/router-A"), "/status").is_none()
        });
        stock_router(&lab, &binaries, network)
    });
    sender.fills_the_line();
}

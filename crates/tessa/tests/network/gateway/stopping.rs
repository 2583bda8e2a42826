//! What holds between SIGTERM and the exit.

use std::io::{ErrorKind, Write};
use std::net::TcpStream;
use std::thread;
use std::time::Duration;

use nix::libc::{BPF_K, BPF_RET};
use nix::sys::signal::Signal;
use socket2::{Domain, SockFilter, Socket, Type};

use super::{begin_post, bob, holding, status_from};
use crate::harness::http::{Application, Gateway};
use crate::harness::{ALICE, BOB, Lab, SMALL, eventually, own_address};

#[test]
fn a_new_policy_binds_a_gateway_that_is_stopping() {
    let (lab, (alices, hold), bobs) = (Lab::up(SMALL), holding(), Application::willing());
    let policy = lab.file("policy.yaml", "acl: ['+']");
    let args = ["--policy", policy.to_str().unwrap(), "--deliver-to", &alices.url];
    let (alice, (bob, to)) = (Gateway::start(&lab, ALICE, &args), bob(&lab, &bobs, &[]));
    thread::scope(|scope| {
        let _held = hold.write();
        scope.spawn(|| bob.post(&format!("to={}&timeout=30", alice.address), &[], b"hold"));
        eventually(10, "a delivery holds the stop", || alices.requests().len() == 1);
        alice.process.signal(Signal::SIGTERM);
        thread::sleep(Duration::from_millis(500));
        assert_eq!(alice.post(&to, &[], b"allowed").0, 200);
        lab.file("policy.yaml", "acl: ['- 2', '+']");
        alice.process.signal(Signal::SIGHUP);
        eventually(5, "the policy binds", || alice.post(&to, &[], b"forbidden").0 == 503);
    });
}

#[test]
fn a_connection_that_was_made_gets_its_outcome_however_slow_its_request() {
    let lab = Lab::up(SMALL);
    let mut alice = Gateway::start(&lab, ALICE, &[]);
    let to = format!("to={}", Gateway::start(&lab, BOB, &[]).address);
    let log = alice.log_header();
    let mut socket = &TcpStream::connect(alice.listen).unwrap();
    alice.process.signal(Signal::SIGTERM);
    thread::sleep(Duration::from_secs(1));
    begin_post(socket, &log, &to, 40 << 16);
    for _ in 0..40 {
        socket.write_all(&[b'x'; 1 << 16]).unwrap();
        thread::sleep(Duration::from_millis(100));
    }
    assert_eq!(status_from(socket), 507);
    assert!(alice.process.finish().0.success());
}

#[test]
fn a_client_that_connects_during_a_stop_is_answered_or_refused() {
    let (lab, listen) = (Lab::up(SMALL), format!("{}:8001", own_address(65)));
    for _restart in 0..5 {
        let alice = Gateway::start(&lab, ALICE, &["--listen", &listen]);
        alice.log_header();
        let client = || {
            std::iter::repeat_with(|| alice.try_post("to=nobody", &[], b"pay"))
                .find_map(Result::err)
        };
        thread::scope(|scope| {
            let clients = [(); 8].map(|()| scope.spawn(client));
            alice.process.signal(Signal::SIGTERM);
            for error in clients.map(|client| client.join().unwrap().unwrap()) {
                assert_eq!(error.kind(), ErrorKind::ConnectionRefused, "{error}");
            }
        });
    }
}

#[test]
fn a_stop_waits_for_a_handshake_that_has_lost_a_packet() {
    let lab = Lab::up(SMALL);
    let alice = Gateway::start(&lab, ALICE, &[]);
    let log = alice.log_header();
    let socket = Socket::new(Domain::IPV4, Type::STREAM.nonblocking(), None).unwrap();
    // The gateway's answer is dropped, and its kernel repeats that after a second.
    match socket.attach_filter(&[SockFilter::new((BPF_RET | BPF_K) as u16, 0, 0, 0)]) {
        Err(error) if error.kind() == std::io::ErrorKind::PermissionDenied => {
            return eprintln!("skipped: a filter on a TCP socket needs CAP_NET_ADMIN");
        }
        attached => attached.unwrap(),
    }
    socket.connect(&alice.listen.into()).unwrap_err();
    socket.detach_filter().unwrap();
    alice.process.signal(Signal::SIGTERM);
    socket.set_nonblocking(false).unwrap();
    let socket = TcpStream::from(socket);
    begin_post(&socket, &log, "to=1-1,127.0.0.1:1/0", 0);
    assert_eq!(status_from(&socket), 507);
}

//! What counts as handed to the application, and until when it may be.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, SystemTime};

use nix::sys::signal::Signal;
use nix::sys::socket::{Backlog, listen};
use tessa_endpoint::Host;
use tokio::runtime::Runtime;

use super::{after, begin_post, begin_post_with, bob, holding, status_from};
use crate::harness::http::{Application, Gateway};
use crate::harness::{ALICE, BOB, Lab, Run, SMALL, eventually, tessa};
use crate::revocations::new_host;

#[test]
fn a_2xx_counts_only_once_the_application_has_the_whole_body() {
    const LEN: usize = 8 << 20;
    // What each connection is answered after the head, and whether its body is then read.
    const TURNS: [(&str, bool); 3] = [
        ("HTTP/1.1 202 X\r\nContent-Length: 0\r\n\r\n", true),
        ("HTTP/1.0 202 X\r\nContent-Length: 0\r\n\r\n", true),
        ("HTTP/1.1 202 X\r\nContent-Length: 0\r\n\r\n", false),
    ];
    let (lab, listener) = (Lab::up(SMALL), TcpListener::bind("127.0.0.1:0").unwrap());
    let url = format!("http://{}/", listener.local_addr().unwrap());
    let (read, bodies) = mpsc::channel();
    thread::spawn(move || {
        for (socket, (reply, reads)) in listener.incoming().flatten().zip(TURNS) {
            let (mut socket, mut body) = (BufReader::new(socket), Vec::new());
            socket.by_ref().lines().map_while(Result::ok).find(String::is_empty);
            socket.get_mut().write_all(reply.as_bytes()).unwrap();
            thread::sleep(Duration::from_secs(2));
            let _ = socket.take(if reads { LEN as u64 } else { 0 }).read_to_end(&mut body);
            read.send(body).unwrap();
        }
    });
    let bob = Gateway::start(&lab, BOB, &["--deliver-to", &url]);
    let alice = Gateway::start(&lab, ALICE, &[]);
    let body: Vec<_> = (0..LEN).map(|_| fastrand::u8(..)).collect();
    let query = format!("to={}&timeout=40&wait=0", bob.address);
    for (key, (_, reads)) in TURNS.into_iter().enumerate() {
        assert_eq!(alice.post(&query, &[&format!("Idempotency-Key: {key}")], &body).0, 202);
        assert_eq!(bodies.recv().unwrap() == body, reads);
        let (wait, outcome) = if reads { (40, "acknowledged") } else { (3, "unknown") };
        assert_eq!(alice.outcome(&key.to_string(), wait), outcome);
    }
}

#[test]
fn nothing_that_a_client_sends_later_moves_its_deadline_in_a_stalled_gateway() {
    let (lab, application) = (Lab::up(SMALL), Application::willing());
    let ((_bob, to), alice) = (bob(&lab, &application, &[]), Gateway::start(&lab, ALICE, &[]));
    let log = alice.log_header();
    let connect = || TcpStream::connect(alice.listen).unwrap();
    let kept = [(); 3].map(|()| connect());
    for socket in &kept {
        begin_post(socket, &log, &to, 0);
        assert_eq!(status_from(socket), 200);
    }
    alice.process.signal(Signal::SIGSTOP);
    thread::sleep(Duration::from_millis(200));
    let (query, new) = (format!("{to}&deadline={}", after(3.0)), [(); 2].map(|()| connect()));
    let (hanging_up, slow) = ([&kept[0], &new[0]], [&kept[1], &new[1]]);
    for mut socket in hanging_up.into_iter().chain(slow) {
        begin_post(socket, &log, &query, 4);
        socket.write_all(b"la").unwrap();
    }
    hanging_up.into_iter().for_each(|mut socket| socket.write_all(b"te").unwrap());
    thread::sleep(Duration::from_secs(4));
    hanging_up.iter().for_each(|socket| socket.shutdown(Shutdown::Write).unwrap());
    slow.into_iter().for_each(|mut socket| socket.write_all(b"te").unwrap());
    let timely = [&kept[2], &connect()];
    timely.iter().for_each(|socket| begin_post(socket, &log, &format!("{to}&timeout=3"), 0));
    alice.process.signal(Signal::SIGCONT);
    assert_eq!(
        [hanging_up, slow, timely].map(|it| it.map(status_from)),
        [[503; 2], [503; 2], [200; 2]]
    );
    assert_eq!(application.texts(), [""; 5]);
}

#[test]
fn a_request_on_a_kept_connection_has_its_whole_timeout() {
    let (lab, (application, hold)) = (Lab::up(SMALL), holding());
    let ((_bob, to), alice) = (bob(&lab, &application, &[]), Gateway::start(&lab, ALICE, &[]));
    let log = alice.log_header();
    let mut socket = &TcpStream::connect(alice.listen).unwrap();
    // After a slow reply, and after an idle time, and each in two segments.
    let held = hold.write();
    begin_post(socket, &log, &format!("{to}&timeout=20"), 4);
    socket.write_all(b"hold").unwrap();
    thread::sleep(Duration::from_secs(3));
    drop(held);
    for idle in [0, 3] {
        assert_eq!(status_from(socket), 200);
        thread::sleep(Duration::from_secs(idle));
        begin_post(socket, &log, &format!("{to}&timeout=2"), 4);
        socket.write_all(b"next").unwrap();
    }
    assert_eq!(status_from(socket), 200);
}

#[test]
fn a_request_that_waits_behind_a_slow_one_is_not_sent_once_it_is_voided_or_past_its_deadline() {
    let (lab, (application, hold)) = (Lab::up(SMALL), holding());
    let ((_bob, to), alice) = (bob(&lab, &application, &[]), Gateway::start(&lab, ALICE, &[]));
    let log = alice.log_header();
    let (mut socket, held) = (&TcpStream::connect(alice.listen).unwrap(), hold.write());
    let soon = format!("&deadline={}", after(1.0));
    for (key, more) in [("hold", "&timeout=20"), ("late", &soon), ("void", ""), ("next", "")] {
        begin_post_with(
            socket,
            &log,
            &format!("{to}{more}"),
            &format!("Idempotency-Key: {key}"),
            4,
        );
        socket.write_all(key.as_bytes()).unwrap();
    }
    socket.shutdown(Shutdown::Write).unwrap();
    assert_eq!(alice.void("void"), "not_sent");
    thread::sleep(Duration::from_secs(2));
    drop(held);
    let replies = std::io::read_to_string(socket).unwrap();
    assert_eq!(application.texts(), ["hold", "next"], "{replies}");
}

#[test]
fn an_application_whose_machine_is_silent_leaves_time_for_the_next_instance() {
    let (lab, application) = (Lab::up(SMALL), Application::willing());
    // Linux drops the SYNs to a listener whose queue is full.
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    listen(&silent, Backlog::new(0).unwrap()).unwrap();
    let place = silent.local_addr().unwrap();
    let _queued = TcpStream::connect(place).unwrap();
    let first = Gateway::start(&lab, BOB, &["--deliver-to", &format!("http://{place}")]);
    let ((second, to), alice) = (bob(&lab, &application, &[]), Gateway::start(&lab, ALICE, &[]));
    let (status, reply) = alice.post(&format!("to={}", first.address), &[], b"alone");
    assert_eq!(status, 503, "{reply}");
    let (status, reply) = alice.post(&format!("to={}&{to}", first.address), &[], b"passed on");
    assert_eq!((status, reply["to"].as_str()), (200, Some(&*second.address)), "{reply}");
}

/// A message of the library waits at the receiver for half of its time.
#[test]
fn a_message_that_waits_for_its_turn_is_not_posted_once_its_sender_is_revoked() {
    revoked_while_it_waits(|host, bob| {
        let (runtime, to) = (Runtime::new().unwrap(), bob.address.parse().unwrap());
        let host = Host::open(host).unwrap();
        let stolen = Arc::new(runtime.block_on(host.endpoint(Default::default())).unwrap());
        for stolen in vec![stolen; WAITING] {
            runtime.spawn(
                async move { stolen.send_within(to, "hold", Duration::from_secs(60)).await },
            );
        }
        (runtime, host)
    });
}

/// An offer waits for a second at most, and then comes again.
#[test]
fn a_message_that_is_offered_again_is_not_posted_once_its_sender_is_revoked() {
    revoked_while_it_waits(|host, bob| {
        let mut stolen = tessa(&["gateway", "--listen", "127.0.0.1:0", "--net"]);
        let stolen = Gateway::of(stolen.arg(host).background());
        let log = stolen.log_header();
        let sockets = [(); WAITING].map(|()| TcpStream::connect(stolen.listen).unwrap());
        for mut socket in &sockets {
            begin_post(socket, &log, &format!("to={}&timeout=60", bob.address), 4);
            socket.write_all(b"hold").unwrap();
        }
        (stolen, sockets)
    });
}

/// More than a member's share of 256 POSTs.
const WAITING: usize = 300;

/// `send` begins that many messages from a host's folder, and returns what keeps them going.
fn revoked_while_it_waits<T>(send: impl FnOnce(&Path, &Gateway) -> T) {
    let (lab, (application, hold)) = (Lab::up(SMALL), holding());
    let ((bob, _), host) = (bob(&lab, &application, &[]), new_host(&lab, "stolen"));
    let held = hold.write();
    let _sending = send(&host, &bob);
    eventually(20, "the first are under way", || application.requests().len() >= 10);
    thread::sleep(Duration::from_secs(1));
    lab.at(ALICE, &["pki", "host", "revoke"]).arg(host.with_extension("pub")).succeeds();
    // A revocation has 5 s to reach every host.
    thread::sleep(Duration::from_secs(8));
    let handed = application.requests().len();
    assert!(handed <= 256);
    drop(held);
    let acknowledged = || bob.metric("tessa_messages_received_total{outcome=\"acknowledged\"}");
    eventually(20, "those have ended", || acknowledged() >= handed as f64);
    eventually(20, "all have", || bob.metric("tessa_messages_received_total") >= WAITING as f64);
    // The others are offered again within this, and the application is free now.
    thread::sleep(Duration::from_secs(2));
    assert_eq!(application.requests().len(), handed);
}

#[test]
fn a_request_that_reaches_the_gateway_after_its_deadline_is_not_sent() {
    let (lab, application) = (Lab::up(SMALL), Application::willing());
    let ((_bob, to), alice) = (bob(&lab, &application, &[]), Gateway::start(&lab, ALICE, &[]));
    let (now, span) = (SystemTime::now(), Duration::from_secs(20));
    for (deadline, body, status) in [(now - span, "late", 503), (now + span, "timely", 200)] {
        let query = format!("{to}&timeout=30&deadline={}", humantime::format_rfc3339(deadline));
        assert_eq!(alice.post(&query, &[&alice.log_header()], body.as_bytes()).0, status);
    }
    let [request] = &application.requests()[..] else { panic!("{:?}", application.texts()) };
    let told = humantime::parse_rfc3339(&request.headers["tessa-deadline"]).unwrap();
    assert!(told < now + span + Duration::from_secs(2));
}

#[test]
fn a_message_with_a_timeout_of_years_is_delivered() {
    let (lab, application) = (Lab::up(SMALL), Application::willing());
    let ((bob, _), timeout) = (bob(&lab, &application, &[]), u32::MAX.to_string());
    let mut send = lab.at(ALICE, &["send", &bob.address, "--timeout", &timeout]);
    send.arg(lab.file("payment", "pay")).succeeds();
    assert_eq!(application.texts(), ["pay"]);
}

#[test]
fn an_application_that_streams_its_reply_while_it_reads_is_not_hung_up_on() {
    // The one fits the application's socket at once, and the other does not.
    const LENS: [usize; 2] = [32 << 10, 8 << 20];
    let (lab, listener) = (Lab::up(SMALL), TcpListener::bind("127.0.0.1:0").unwrap());
    let url = format!("http://{}/", listener.local_addr().unwrap());
    let bob = Gateway::start(&lab, BOB, &["--deliver-to", &url]);
    let alice = Gateway::start(&lab, ALICE, &[]);
    for len in LENS {
        thread::scope(|scope| {
            let query = format!("to={}&timeout=30", bob.address);
            let (alice, body) = (&alice, vec![0; len]);
            let post = scope.spawn(move || alice.post(&query, &[], &body).0);
            let mut socket = BufReader::new(listener.accept().unwrap().0);
            socket.by_ref().lines().map_while(Result::ok).find(String::is_empty);
            let head = b"HTTP/1.1 202 X\r\nTransfer-Encoding: chunked\r\n\r\n";
            socket.get_mut().write_all(head).unwrap();
            let mut piece = vec![0; len / 64];
            for _ in 0..64 {
                thread::sleep(Duration::from_millis(40));
                socket.read_exact(&mut piece).unwrap();
                let echo = [format!("{:x}\r\n", piece.len()).as_bytes(), &piece, b"\r\n"].concat();
                socket.get_mut().write_all(&echo).unwrap();
            }
            assert_eq!(post.join().unwrap(), 200);
        });
    }
}

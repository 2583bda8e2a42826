//! How tunnelled connections end, and that they do not hold each other up. Also how `tessa send`
//! and `recv` keep a script from paying twice.

use std::fs;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;

use crate::harness::{ALICE, BOB, Lab, Run, SMALL, eventually};
use crate::messages::{noise, tunnel};

/// Both ends of a new connection through a tunnel: the client's and the server's.
fn connection(listening: &str, server: &TcpListener) -> [TcpStream; 2] {
    let client = TcpStream::connect(listening).unwrap();
    [client, server.accept().unwrap().0].map(|socket| {
        socket.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
        socket
    })
}

#[test]
fn a_transfer_that_was_cut_short_is_a_reset_however_the_tunnel_ends() {
    let lab = Lab::up(SMALL);
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    for signal in [Signal::SIGTERM, Signal::SIGINT, Signal::SIGKILL] {
        for reader in 0..2 {
            let ([serve, connect], listening) =
                tunnel(&lab, server.local_addr().unwrap(), ALICE, &[]);
            let mut sockets = connection(&listening, &server);
            sockets[1 - reader].write_all(b"the first half").unwrap();
            sockets[reader].read_exact(&mut [0; 14]).unwrap();
            [&connect, &serve][reader].signal(signal);
            // A killed process cannot tell the far end, which finds out by its pings.
            let told = if signal == Signal::SIGKILL { 1 } else { 2 };
            for side in [reader, 1 - reader].into_iter().take(told) {
                let end = sockets[side].read(&mut [0]).map_err(|error| error.kind());
                assert_eq!(end, Err(ErrorKind::ConnectionReset), "{signal} at {reader}, {side}");
            }
        }
    }
}

#[test]
fn the_far_end_of_a_killed_tunnel_resets_within_45_s() {
    let lab = Lab::up(SMALL);
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let ([_serve, connect], listening) = tunnel(&lab, server.local_addr().unwrap(), ALICE, &[]);
    let [_client, mut served] = connection(&listening, &server);
    connect.signal(Signal::SIGKILL);
    served.set_read_timeout(Some(Duration::from_secs(45))).unwrap();
    assert_eq!(served.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
}

#[test]
fn an_urgent_byte_is_carried_in_its_place() {
    let lab = Lab::up(SMALL);
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let (_ends, listening) = tunnel(&lab, server.local_addr().unwrap(), ALICE, &[]);
    let sockets = connection(&listening, &server);
    for (mut writer, mut reader) in [(&sockets[0], &sockets[1]), (&sockets[1], &sockets[0])] {
        writer.write_all(b"one ").unwrap();
        socket2::SockRef::from(writer).send_out_of_band(b"two!").unwrap();
        writer.write_all(b" three").unwrap();
        writer.shutdown(Shutdown::Write).unwrap();
        assert_eq!(io::read_to_string(&mut reader).unwrap(), "one two! three");
    }
}

fn abort(socket: TcpStream) {
    socket2::SockRef::from(&socket).set_linger(Some(Duration::ZERO)).unwrap();
}

#[test]
fn the_reset_of_a_stalled_or_half_closed_connection_is_passed_on() {
    let lab = Lab::up(SMALL);
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let (_ends, listening) = tunnel(&lab, server.local_addr().unwrap(), ALICE, &[]);
    let stall = |mut socket: &TcpStream| {
        socket.set_write_timeout(Some(Duration::from_secs(1))).unwrap();
        io::copy(&mut io::repeat(7), &mut socket).unwrap_err();
    };
    let [[uploading, unread], [unreading, downloading], [half_closed, idle]] =
        [(); 3].map(|()| connection(&listening, &server));
    stall(&uploading);
    stall(&downloading);
    half_closed.shutdown(Shutdown::Write).unwrap();
    assert_eq!((&idle).read(&mut [0]).unwrap(), 0);
    abort(half_closed);
    eventually(10, "the other side is reset", || idle.take_error().unwrap().is_some());
    for (aborted, mut other) in [(uploading, unread), (downloading, unreading)] {
        abort(aborted);
        let end = io::copy(&mut other, &mut io::sink()).map_err(|error| error.kind());
        assert_eq!(end, Err(ErrorKind::ConnectionReset));
    }
}

#[test]
fn an_answer_just_before_a_reset_is_read_and_then_comes_the_reset() {
    let lab = Lab::up(SMALL);
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let (_ends, listening) = tunnel(&lab, server.local_addr().unwrap(), ALICE, &[]);
    for _ in 0..40 {
        let [client, mut served] = connection(&listening, &server);
        let mut answer = Vec::new();
        thread::scope(|scope| {
            scope.spawn(|| io::copy(&mut io::repeat(7), &mut &client).unwrap_err());
            served.read_exact(&mut [0; 100]).unwrap();
            served.write_all(b"too large").unwrap();
            abort(served);
        });
        // The writer has taken the reset's error.
        (&client).read_to_end(&mut answer).unwrap();
        assert_eq!(answer, b"too large");
    }
}

/// CLI-24.
#[test]
fn a_reset_waits_behind_its_data_unless_the_reader_only_writes() {
    let lab = Lab::up(SMALL);
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let (_ends, listening) = tunnel(&lab, server.local_addr().unwrap(), ALICE, &[]);
    let body = noise(500_000);
    let [stopped, mut uploading, mut endless] = [(); 3].map(|()| {
        let [client, mut served] = connection(&listening, &server);
        served.write_all(&body).unwrap();
        thread::sleep(Duration::from_secs(1));
        abort(served);
        client.set_write_timeout(Some(Duration::from_secs(50))).unwrap();
        client
    });
    uploading.write_all(&[7; 10_000]).unwrap();
    let end = io::copy(&mut io::repeat(7), &mut endless).unwrap_err().kind();
    assert!(matches!(end, ErrorKind::ConnectionReset | ErrorKind::BrokenPipe), "{end}");
    for mut client in [stopped, uploading] {
        let mut read = Vec::new();
        let end = client.read_to_end(&mut read).map_err(|error| error.kind());
        assert!(read == body, "{} bytes came before the reset", read.len());
        assert_eq!(end, Err(ErrorKind::ConnectionReset));
    }
}

#[test]
fn a_slow_reader_gets_all_that_was_written_before_the_writer_left() {
    let lab = Lab::up(SMALL);
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let (_ends, listening) = tunnel(&lab, server.local_addr().unwrap(), ALICE, &[]);
    for len in [0, 1, 300_000, 10 << 20] {
        let ([mut client, mut served], body) = (connection(&listening, &server), noise(len));
        client.shutdown(Shutdown::Write).unwrap();
        let mut read = Vec::new();
        thread::scope(|scope| {
            scope.spawn(|| served.write_all(&body).map(|()| drop(served)).unwrap());
            thread::sleep(Duration::from_millis(300));
            client.read_to_end(&mut read).unwrap();
        });
        assert!(read == body, "{} of {len} bytes", read.len());
    }
}

#[test]
fn clients_that_stop_reading_hold_up_no_other() {
    let lab = Lab::up(SMALL);
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let ([_serve, mut connect], listening) =
        tunnel(&lab, server.local_addr().unwrap(), ALICE, &["--metrics", "127.0.0.1:0"]);
    let pages = connect.line().parse().unwrap();
    let metric = |name| tessa_ops::metric_sum(&tessa_ops::get(pages, "/metrics").unwrap(), name);
    // Together they are offered more than a session or an inbox holds.
    let stalled = [(); 40].map(|()| connection(&listening, &server));
    thread::scope(|scope| {
        for [_, served] in &stalled {
            served.set_write_timeout(Some(Duration::from_secs(2))).unwrap();
            scope.spawn(move || io::copy(&mut io::repeat(7), &mut &*served).unwrap_err());
        }
    });
    eventually(60, "the stalled connections take no more", || {
        let before = metric("tessa_tunnel_bytes_total");
        thread::sleep(Duration::from_secs(1));
        metric("tessa_tunnel_bytes_total") == before
    });
    assert_eq!(metric("tessa_tunnel_connections"), 40.0);
    let [mut client, served] = connection(&listening, &server);
    thread::spawn(move || io::copy(&mut &served, &mut &served));
    for _ in 0..20 {
        let began = Instant::now();
        client.write_all(&[1; 2425]).unwrap();
        client.read_exact(&mut [0; 2425]).unwrap();
        assert!(began.elapsed() < Duration::from_secs(1), "{:?}", began.elapsed());
    }
    // One that reads again goes on where it was.
    let [client, served] = &stalled[0];
    served.shutdown(Shutdown::Write).unwrap();
    assert!(io::copy(&mut &*client, &mut io::sink()).unwrap() > 100_000);
}

#[test]
fn one_client_that_stops_reading_does_not_freeze_many_busy_ones() {
    let lab = Lab::up(SMALL);
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let (_ends, listening) = tunnel(&lab, server.local_addr().unwrap(), ALICE, &[]);
    let [_stalled, served] = connection(&listening, &server);
    served.set_write_timeout(Some(Duration::from_secs(1))).unwrap();
    io::copy(&mut io::repeat(7), &mut &served).unwrap_err();
    // They exchange more messages than a session once let past its oldest.
    let busy = [(); 100].map(|()| connection(&listening, &server));
    thread::scope(|scope| {
        for [mut client, mut served] in busy {
            scope.spawn(move || {
                for _ in 0..200 {
                    served.write_all(b"tick").unwrap();
                    client.set_read_timeout(Some(Duration::from_secs(3))).unwrap();
                    client.read_exact(&mut [0; 4]).expect("the tunnel is frozen");
                }
            });
        }
    });
}

#[test]
fn send_tells_unknown_from_not_sent() {
    let lab = Lab::up(SMALL);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let host = tessa_endpoint::Host::open(lab.net(BOB)).unwrap();
    let never_answers = runtime.block_on(host.endpoint(Default::default())).unwrap();
    let (address, file) = (never_answers.address().to_string(), lab.file("payment", "pay 100"));
    std::thread::spawn(move || {
        // The first is kept past its timeout, and the second is dropped.
        drop([(); 2].map(|()| runtime.block_on(never_answers.recv())))
    });
    let send = |to: &str, more: &[&str]| {
        let mut command = lab.at(ALICE, &["send", to, "--timeout", "2"]);
        command.arg(&file).args(more);
        command
    };
    assert!(
        send(&address, &[]).fails(3).contains("outcome unknown: no acknowledgement came in time")
    );
    assert!(send(&address.replace("/0", "/7"), &[]).fails(1).contains("not sent"));
    // A later file that proves too long must not hide the unknown outcome.
    assert!(send(&address, &["/dev/zero"]).fails(3).contains("/dev/zero: not sent"));
}

#[test]
fn recv_repeats_no_name_after_its_inbox_was_emptied() {
    let lab = Lab::up(SMALL);
    let (inbox, file) = (lab.scratch("inbox"), lab.file("payment", "pay 100"));
    let names = [(); 2].map(|()| {
        let mut recv = lab.at(BOB, &["recv"]).arg("--out").arg(&inbox).background();
        lab.at(ALICE, &["send", &recv.line()]).arg(&file).succeeds();
        let name = fs::read_dir(&inbox).unwrap().next().unwrap().unwrap().file_name();
        fs::remove_dir_all(&inbox).unwrap();
        name
    });
    assert!(names[0] < names[1], "{names:?}");
}

#[test]
fn a_connection_goes_on_soon_after_a_ban_is_lifted() {
    let lab = Lab::up(SMALL);
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let (_ends, listening) = tunnel(&lab, server.local_addr().unwrap(), ALICE, &[]);
    let [mut client, served] = connection(&listening, &server);
    thread::spawn(move || {
        served.set_read_timeout(None).and_then(|()| io::copy(&mut &served, &mut &served))
    });
    let mut write_for = |tenths: usize| {
        for _ in 0..tenths {
            client.write_all(&[7; 2425]).unwrap();
            thread::sleep(Duration::from_millis(100));
        }
    };
    write_for(10);
    lab.at("1-ff00:0:110", &["pki", "ban", ALICE]).succeeds();
    write_for(120);
    lab.at("1-ff00:0:110", &["pki", "ban", ALICE, "--lift"]).succeeds();
    let lifted = Instant::now();
    client.read_exact(&mut vec![0; 130 * 2425]).unwrap();
    assert!(lifted.elapsed() < Duration::from_secs(8), "{:?}", lifted.elapsed());
}

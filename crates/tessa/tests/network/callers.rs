//! A replica's port, crowded by clients that ask nothing or read nothing, and called by the wrong version.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use tessa_path::set::SetName;
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::lookup::LookupMessage;
use tessa_rpc::frame::{self, HOST_PREFACE};

use crate::harness::{Lab, PAIR, eventually, skipped};

const REPLICA: &str = "1-2/control-1";

#[test]
fn idle_connections_keep_no_host_out_and_raise_an_alarm() {
    if tessa_ops::raise_file_limit().unwrap() < 10_000 {
        return skipped("it needs 10,000 open files");
    }
    let lab = Lab::up(PAIR);
    let receiver = lab.receiver("1-2");
    let idle = |number| {
        let mut stream = TcpStream::connect(lab.node(REPLICA, "grpc")).unwrap();
        stream.write_all(if number % 8 == 0 { b"" } else { HOST_PREFACE }).unwrap();
        stream
    };
    let _crowd: Vec<_> = (0..9_500).map(idle).collect();
    assert_eq!(lab.paths("1-2", "1-1").len(), 1);
    eventually(5, "an alarm names the address", || {
        lab.page(REPLICA, "/health").unwrap().contains("too many connections: those from 127.")
    });
    assert_eq!(lab.paths("1-2", "1-1").len(), 1);
    lab.send("1-1", &receiver, b"pay");
}

/// STO-42. Each stays far below what one connection may fall behind.
#[test]
fn hosts_that_ask_and_never_read_are_closed_and_named() {
    let lab = Lab::up(PAIR);
    let connect = |_| {
        let mut stream = TcpStream::connect(lab.node(REPLICA, "grpc")).unwrap();
        stream.write_all(HOST_PREFACE).unwrap();
        stream
    };
    let mut deaf = Vec::from_iter((0..16).map(connect));
    let questions = (0..500).map(|id| SetName::UP.question(id, 0, Duration::MAX)).collect();
    let questions = frame::encode(Body::Lookup(LookupMessage { questions, answers: Vec::new() }));
    let is_named = || {
        let alarm = "too much is unread or half sent: connections from 127.";
        lab.page(REPLICA, "/health").is_some_and(|page| page.contains(alarm))
    };
    let mut closed = 0;
    eventually(120, "a connection is closed", || {
        closed += deaf.extract_if(.., |it| it.write_all(&questions).is_err()).count();
        closed > 0
    });
    assert!(is_named());
    assert_eq!(lab.paths("1-2", "1-1").len(), 1);
}

/// Together they hold 75 MB, and none has asked anything.
#[test]
fn hosts_that_never_end_their_frames_are_closed_and_named() {
    let lab = Lab::up(PAIR);
    let begun = [&HOST_PREFACE[..], &510_000_u32.to_be_bytes(), &vec![0; 500_000]].concat();
    let begin = |_| {
        let mut stream = TcpStream::connect(lab.node(REPLICA, "grpc")).unwrap();
        // The first may be closed while the last are being opened.
        _ = stream.write_all(&begun);
        stream
    };
    let _open = Vec::from_iter((0..150).map(begin));
    eventually(30, "an alarm names them", || {
        let alarm = "too much is unread or half sent: connections from 127.";
        lab.page(REPLICA, "/health").is_some_and(|page| page.contains(alarm))
    });
    assert_eq!(lab.paths("1-2", "1-1").len(), 1);
}

#[test]
fn a_host_on_another_version_is_named() {
    let lab = Lab::up(PAIR);
    TcpStream::connect(lab.node(REPLICA, "grpc")).unwrap().write_all(b"tessa\x01").unwrap();
    eventually(4, "an alarm names the version", || {
        lab.page(REPLICA, "/health").unwrap().contains("speaks version 1 of the control protocol")
    });
}

#[test]
fn a_sibling_on_another_version_is_named() {
    let sized = |bytes: &[u8]| [&(bytes.len() as u16).to_be_bytes(), bytes].concat();
    // TLS 1.3, X25519 and a share, two kinds of signature, raw public keys, and the old protocol.
    let extensions = [
        (43, vec![2, 3, 4]),
        (10, sized(&[0, 29])),
        (51, sized(&[vec![0, 29], sized(&[9; 32])].concat())),
        (13, sized(&[8, 7, 4, 3])),
        (19, vec![1, 2]),
        (20, vec![1, 2]),
        (16, sized(b"\x0ftessa-sibling/1")),
    ];
    let extensions = extensions.map(|(kind, data)| [vec![0, kind], sized(&data)].concat()).concat();
    let hello = [&[3, 3][..], &[0; 33], &sized(&[0x13, 1]), &[1, 0], &sized(&extensions)].concat();
    let record = [vec![22, 3, 1], sized(&[vec![1, 0], sized(&hello)].concat())].concat();

    let lab = Lab::up(PAIR);
    eventually(20, "an alarm", || {
        let mut sibling = TcpStream::connect(lab.node(REPLICA, "grpc")).unwrap();
        sibling.write_all(&record).unwrap();
        _ = sibling.read_to_end(&mut Vec::new());
        lab.page(REPLICA, "/health").unwrap().contains("speaks another version")
    });
}

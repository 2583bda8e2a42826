//! What counts as handed to the application, and until when it may be.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use crate::harness::http::Gateway;
use crate::harness::{ALICE, BOB, Lab, SMALL};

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
    for (_, reads) in TURNS {
        let (status, reply) = alice.post(&format!("to={}&timeout=40", bob.address), &[], &body);
        let is_whole = bodies.recv().unwrap() == body;
        assert_eq!((status, is_whole), if reads { (200, true) } else { (504, false) }, "{reply}");
    }
}

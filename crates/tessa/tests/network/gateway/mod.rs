//! `tessa gateway` on a running network.

mod audit;
mod examples;
mod handover;
mod input;
mod outcomes;
mod stopping;
mod watching;

use std::io::{BufReader, Write};
use std::net::TcpStream;
use std::sync::{Arc, RwLock};

use crate::harness::http::{Application, Gateway, Http};
use crate::harness::{BOB, Lab};

/// A gateway in Bob's network that delivers to `application`, and the query that reaches it.
fn bob(lab: &Lab, application: &Application, more: &[&str]) -> (Gateway, String) {
    let gateway = Gateway::start(lab, BOB, &[&["--deliver-to", &application.url], more].concat());
    let query = format!("to={}", gateway.address);
    (gateway, query)
}

/// An address at which a gateway in Bob's network can be started again and again.
fn fixed_socket(lab: &Lab) -> String {
    Gateway::start(lab, BOB, &[]).address.split([',', '/']).nth(1).unwrap().to_owned()
}

/// An application that does not answer a body which starts with `hold` while the lock is written.
fn holding() -> (Application, Arc<RwLock<()>>) {
    let hold = Arc::<RwLock<()>>::default();
    let held = Arc::clone(&hold);
    let answer = move |request: &Http| {
        drop(request.body.starts_with(b"hold").then(|| held.read()));
        204
    };
    (Application::start("127.0.0.1:0", answer), hold)
}

/// Writes the head of a POST.
fn begin_post(mut socket: &TcpStream, query: &str, len: usize) {
    let head = format!("POST /v1/messages?{query} HTTP/1.1\r\nContent-Length: {len}\r\n\r\n");
    socket.set_nodelay(true).and_then(|()| socket.write_all(head.as_bytes())).unwrap();
}

fn status_from(socket: &TcpStream) -> u16 {
    Http::read(&mut BufReader::new(socket)).unwrap().first_line[9..12].parse().unwrap()
}

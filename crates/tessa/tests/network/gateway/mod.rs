//! `tessa gateway` on a running network.

mod answers;
mod audit;
mod batches;
mod examples;
mod handover;
mod input;
mod keys;
mod ledger;
mod names;
mod openapi;
mod outbox;
mod outcomes;
mod restarts;
mod stopping;
mod tls;
mod watching;

use std::io::{BufReader, Write};
use std::net::TcpStream;
use std::sync::{Arc, RwLock};
use std::time::{Duration, SystemTime};

use crate::harness::http::{Application, Gateway, Http, new_key};
use crate::harness::{BOB, Lab};

/// A gateway in Bob's network that delivers to `application`, and the query that reaches it.
fn bob(lab: &Lab, application: &Application, more: &[&str]) -> (Gateway, String) {
    let gateway = Gateway::start(lab, BOB, &[&["--deliver-to", &application.url], more].concat());
    let query = format!("to={}", gateway.address);
    (gateway, query)
}

/// An address at which a gateway of `member` can be started again and again.
fn fixed_socket(lab: &Lab, member: &str) -> String {
    let address = Gateway::start(lab, member, &[]).address;
    address.split([',', '/']).nth(1).unwrap().to_owned()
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

/// The deadline of a key that a DELETE has voided.
const EVERY_TRY: &str = "9999-12-31T23:59:59.999Z";

/// A deadline, as the gateway writes them.
fn after(seconds: f64) -> String {
    let time = SystemTime::now() + Duration::from_secs_f64(seconds);
    humantime::format_rfc3339_millis(time).to_string()
}

/// Writes the head of a POST, under a new key. `log` is the header that names it.
fn begin_post(socket: &TcpStream, log: &str, query: &str, len: usize) {
    begin_post_with(socket, log, query, &new_key(), len);
}

fn begin_post_with(mut socket: &TcpStream, log: &str, query: &str, key: &str, len: usize) {
    let head = format!(
        "POST /v1/messages?{query} HTTP/1.1\r\n{log}\r\n{key}\r\nContent-Length: {len}\r\n\r\n"
    );
    socket.set_nodelay(true).and_then(|()| socket.write_all(head.as_bytes())).unwrap();
}

fn status_from(socket: &TcpStream) -> u16 {
    Http::read(&mut BufReader::new(socket)).unwrap().status()
}

//! The read-only HTTP interface: `/metrics`, `/health` and `/status`.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use crate::Snapshot;

const TEXT: &str = "text/plain; charset=utf-8";
const MAX_REQUEST_BYTES: usize = 8 << 10;
const MAX_REPLY_BYTES: u64 = 64 << 20;
const CLIENT_PATIENCE: Duration = Duration::from_secs(1);
const SERVER_PATIENCE: Duration = Duration::from_secs(5);

/// One of the operator's pages.
#[derive(Clone, Copy, Debug)]
pub enum Page {
    /// `/metrics`
    Metrics,
    /// `/health`
    Health,
    /// `/status`
    Status,
}

impl Page {
    /// The page at a URL's path.
    pub fn at(path: &str) -> Option<Page> {
        match path {
            "/metrics" => Some(Page::Metrics),
            "/health" => Some(Page::Health),
            "/status" => Some(Page::Status),
            _ => None,
        }
    }

    /// Whether to answer 200 rather than 503, the content type, and the body.
    pub fn render(self, snapshot: Snapshot) -> (bool, &'static str, String) {
        let mut snapshot = snapshot.with_build();
        crate::log::report(&mut snapshot);
        match (self, snapshot.alarms()) {
            (Page::Metrics, _) => (true, "text/plain; version=0.0.4", snapshot.metrics_text()),
            (Page::Status, _) => (true, "application/json", snapshot.into_status().to_string()),
            (Page::Health, []) => (true, TEXT, "ok\n".to_owned()),
            (Page::Health, alarms) => (false, TEXT, alarms.join("\n") + "\n"),
        }
    }
}

/// Answers requests at `addr`, one at a time, from a thread that sleeps in between.
/// Returns the address bound.
pub fn serve(
    addr: SocketAddr,
    snapshot: impl Fn() -> Snapshot + Send + 'static,
) -> io::Result<SocketAddr> {
    let listener = TcpListener::bind(addr)?;
    let bound = listener.local_addr()?;
    thread::Builder::new().name("ops".to_owned()).spawn(move || {
        for stream in listener.incoming() {
            match stream {
                Ok(stream) => drop(answer(stream, &snapshot)),
                Err(_) => thread::sleep(Duration::from_millis(100)),
            }
        }
    })?;
    Ok(bound)
}

fn answer(mut stream: TcpStream, snapshot: &impl Fn() -> Snapshot) -> io::Result<()> {
    stream.set_read_timeout(Some(CLIENT_PATIENCE))?;
    stream.set_write_timeout(Some(CLIENT_PATIENCE))?;
    let target = read_target(&mut stream)?;
    let (code, kind, body) = match target.split('?').next().and_then(Page::at) {
        Some(page) => match page.render(snapshot()) {
            (true, kind, body) => ("200 OK", kind, body),
            (false, kind, body) => ("503 Service Unavailable", kind, body),
        },
        None => ("404 Not Found", TEXT, "try /metrics, /health or /status\n".to_owned()),
    };
    let head =
        format!("Content-Type: {kind}\r\nContent-Length: {}\r\nConnection: close", body.len());
    stream.write_all(format!("HTTP/1.1 {code}\r\n{head}\r\n\r\n{body}").as_bytes())
}

fn read_target(stream: &mut TcpStream) -> io::Result<String> {
    let deadline = Instant::now() + CLIENT_PATIENCE;
    let mut buffer = [0; MAX_REQUEST_BYTES];
    let mut filled = 0;
    loop {
        let read = stream.read(&mut buffer[filled..])?;
        filled += read;
        let mut headers = [httparse::EMPTY_HEADER; 64];
        let mut request = httparse::Request::new(&mut headers);
        if request.parse(&buffer[..filled]).map_err(io::Error::other)?.is_complete() {
            return Ok(request.path.unwrap_or_default().to_owned());
        }
        if read == 0 || Instant::now() > deadline {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
}

/// Fetches `path` from a daemon and returns the body, whatever the status code.
pub fn get(addr: SocketAddr, path: &str) -> io::Result<String> {
    let mut stream = TcpStream::connect_timeout(&addr, SERVER_PATIENCE)?;
    stream.set_read_timeout(Some(SERVER_PATIENCE))?;
    stream.write_all(format!("GET {path} HTTP/1.0\r\nHost: {addr}\r\n\r\n").as_bytes())?;
    let mut reply = String::new();
    stream.take(MAX_REPLY_BYTES).read_to_string(&mut reply)?;
    match reply.split_once("\r\n\r\n") {
        Some((_, body)) => Ok(body.to_owned()),
        None => Err(io::Error::new(io::ErrorKind::InvalidData, "the reply is not HTTP")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn serves_all_three_pages_after_a_bad_request() {
        let addr = serve("127.0.0.1:0".parse().unwrap(), || {
            let mut snapshot = Snapshot::default();
            snapshot.counter("n_total", &[], 7);
            snapshot.alarm("link 3 is down");
            snapshot
        })
        .unwrap();
        TcpStream::connect(addr).unwrap().write_all(&[0; 100]).unwrap();
        assert!(get(addr, "/metrics").unwrap().contains("\nn_total 7\n"));
        assert_eq!(get(addr, "/health").unwrap(), "link 3 is down\n");
        assert!(get(addr, "/status").unwrap().contains(r#""alarms":["link 3 is down"]"#));
    }
}

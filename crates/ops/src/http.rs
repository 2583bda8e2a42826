//! The read-only HTTP interface: `/metrics`, `/health` and `/status`.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::fd::{AsFd, AsRawFd};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use nix::poll::{PollFd, PollFlags, poll};
use nix::sys::socket::{Shutdown, shutdown};

use crate::Snapshot;

const TEXT: &str = "text/plain; charset=utf-8";
const MAX_REQUEST_BYTES: usize = 8 << 10;
const MAX_REPLY_BYTES: u64 = 64 << 20;
/// One more closes the oldest.
const MAX_CLIENTS: usize = 64;
/// For a request, and for a reply.
const PATIENCE: Duration = Duration::from_secs(5);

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

/// Answers requests at `addr` until the process ends. Returns the address bound.
pub fn serve(
    addr: SocketAddr,
    snapshot: impl Fn() -> Snapshot + Send + 'static,
) -> io::Result<SocketAddr> {
    Pages::new(snapshot).move_to(addr)
}

/// A daemon's pages, whose address a reload can change. They go on when this is dropped.
pub struct Pages {
    snapshot: Arc<Mutex<dyn Fn() -> Snapshot + Send>>,
    /// With the address that was asked for.
    listener: Option<(SocketAddr, Arc<TcpListener>)>,
}

impl Pages {
    /// They are served nowhere yet.
    pub fn new(snapshot: impl Fn() -> Snapshot + Send + 'static) -> Pages {
        Pages { snapshot: Arc::new(Mutex::new(snapshot)), listener: None }
    }

    /// Serves them at `addr` alone, and returns the address bound. If that fails, they stay where
    /// they were.
    pub fn move_to(&mut self, addr: SocketAddr) -> io::Result<SocketAddr> {
        match &self.listener {
            Some((old, listener)) if *old == addr => listener.local_addr(),
            // The old address may be in the way of the new.
            &Some((old, _)) if old.port() == addr.port() => {
                self.close();
                self.open(addr).inspect_err(|_| _ = self.open(old))
            }
            _ => self.open(addr),
        }
    }

    /// Stops serving them, and frees the address.
    pub fn close(&mut self) {
        if let Some((_, listener)) = self.listener.take() {
            _ = shutdown(listener.as_raw_fd(), Shutdown::Both);
        }
    }

    fn open(&mut self, addr: SocketAddr) -> io::Result<SocketAddr> {
        let listener = Arc::new(TcpListener::bind(addr)?);
        listener.set_nonblocking(true)?;
        let (bound, shared, snapshot) =
            (listener.local_addr()?, listener.clone(), self.snapshot.clone());
        let take = move || snapshot.lock().unwrap_or_else(PoisonError::into_inner)();
        thread::Builder::new().name("ops".to_owned()).spawn(move || attend(&shared, take))?;
        self.close();
        self.listener = Some((addr, listener));
        Ok(bound)
    }
}

/// Serves all clients at once, so that none waits for another, until `listener` is shut down.
fn attend(listener: &TcpListener, snapshot: impl Fn() -> Snapshot) {
    let mut clients = VecDeque::<Client>::new();
    loop {
        let mut fds = vec![PollFd::new(listener.as_fd(), PollFlags::POLLIN)];
        fds.extend(clients.iter().map(Client::interest));
        _ = poll(&mut fds, (!clients.is_empty()).then_some(1_000_u16));
        clients.retain_mut(|client| {
            client.advance(&snapshot).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
                && Instant::now() < client.until
        });
        match listener.accept() {
            Ok((stream, _)) if stream.set_nonblocking(true).is_ok() => {
                if clients.len() == MAX_CLIENTS {
                    clients.pop_front();
                }
                let until = Instant::now() + PATIENCE;
                clients.push_back(Client { stream, until, request: Vec::new(), reply: None });
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            Err(error) if error.kind() == ErrorKind::InvalidInput => return,
            _ => thread::sleep(Duration::from_millis(100)),
        }
    }
}

struct Client {
    stream: TcpStream,
    until: Instant,
    request: Vec<u8>,
    /// What is left to write of it.
    reply: Option<VecDeque<u8>>,
}

impl Client {
    fn interest(&self) -> PollFd<'_> {
        let flags = if self.reply.is_some() { PollFlags::POLLOUT } else { PollFlags::POLLIN };
        PollFd::new(self.stream.as_fd(), flags)
    }

    /// Goes on until the reply is written, or the client is not ready.
    fn advance(&mut self, snapshot: &impl Fn() -> Snapshot) -> io::Result<()> {
        while self.reply.is_none() {
            let mut buffer = [0; MAX_REQUEST_BYTES];
            let read = self.stream.read(&mut buffer[self.request.len()..])?;
            if read == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            self.request.extend(&buffer[self.request.len()..][..read]);
            let mut headers = [httparse::EMPTY_HEADER; 64];
            let mut request = httparse::Request::new(&mut headers);
            if request.parse(&self.request).map_err(io::Error::other)?.is_complete() {
                let reply = answer(request.path.unwrap_or_default(), snapshot);
                (self.reply, self.until) =
                    (Some(reply.into_bytes().into()), Instant::now() + PATIENCE);
            }
        }
        while let Some(rest) = self.reply.as_mut().filter(|rest| !rest.is_empty()) {
            let written = self.stream.write(rest.as_slices().0)?;
            rest.drain(..written);
        }
        Ok(())
    }
}

fn answer(target: &str, snapshot: &impl Fn() -> Snapshot) -> String {
    let (code, kind, body) = match target.split('?').next().and_then(Page::at) {
        Some(page) => match page.render(snapshot()) {
            (true, kind, body) => ("200 OK", kind, body),
            (false, kind, body) => ("503 Service Unavailable", kind, body),
        },
        None => ("404 Not Found", TEXT, "try /metrics, /health or /status\n".to_owned()),
    };
    let head =
        format!("Content-Type: {kind}\r\nContent-Length: {}\r\nConnection: close", body.len());
    format!("HTTP/1.1 {code}\r\nCache-Control: no-store\r\n{head}\r\n\r\n{body}")
}

/// Fetches `path` from a daemon and returns the body, whatever the status code.
pub fn get(addr: SocketAddr, path: &str) -> io::Result<String> {
    let mut stream = TcpStream::connect_timeout(&addr, PATIENCE)?;
    stream.set_read_timeout(Some(PATIENCE))?;
    stream.write_all(format!("GET {path} HTTP/1.0\r\nHost: {addr}\r\n\r\n").as_bytes())?;
    let mut reply = String::new();
    stream.take(MAX_REPLY_BYTES).read_to_string(&mut reply)?;
    match reply.split_once("\r\n\r\n") {
        Some((_, body)) => Ok(body.to_owned()),
        None => Err(io::Error::new(ErrorKind::InvalidData, "the reply is not HTTP")),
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

    #[test]
    fn clients_that_say_nothing_hold_up_no_other() {
        let addr = serve("127.0.0.1:0".parse().unwrap(), Snapshot::default).unwrap();
        let _idle =
            Vec::from_iter((0..MAX_CLIENTS + 10).map(|_| TcpStream::connect(addr).unwrap()));
        assert_eq!(get(addr, "/health").unwrap(), "ok\n");
    }

    #[test]
    fn pages_move_to_a_free_address_and_stay_if_it_is_taken() {
        let mut pages = Pages::new(Snapshot::default);
        let first = pages.move_to("127.0.18.1:0".parse().unwrap()).unwrap();
        let squatter = TcpListener::bind("127.0.18.2:0").unwrap();
        let second = squatter.local_addr().unwrap();
        pages.move_to(second).unwrap_err();
        assert_eq!(get(first, "/health").unwrap(), "ok\n");
        drop(squatter);
        pages.move_to(second).unwrap();
        assert_eq!(get(second, "/health").unwrap(), "ok\n");
        get(first, "/health").unwrap_err();
        pages.close();
        TcpListener::bind(second).unwrap();
    }
}

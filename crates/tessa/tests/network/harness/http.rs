//! Gateways, their clients, and applications behind them. Plain sockets, so that a test says every
//! byte.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex, OnceLock};
use std::thread;
use std::time::{Duration, SystemTime};

use serde_json::Value;

use super::{Background, Lab, Run};

/// A running `tessa gateway`.
pub struct Gateway {
    /// Its Tessa address.
    pub address: String,
    pub listen: SocketAddr,
    pub process: Background,
    log_header: OnceLock<String>,
}

/// A request or a reply.
#[derive(Clone, Debug)]
pub struct Http {
    pub first_line: String,
    /// By name in lower case.
    pub headers: BTreeMap<String, String>,
    pub body: Vec<u8>,
    /// When its last byte was read.
    pub at: SystemTime,
}

/// An HTTP server that keeps what it is sent.
pub struct Application {
    pub url: String,
    requests: Arc<Mutex<Vec<Http>>>,
}

impl Gateway {
    /// Listens on a free port unless `args` name one. Without `--state`, it has the log of its `--listen` or `--bind`,
    /// or else the first of its member's logs that is free. A log that is not there is begun.
    pub fn start(lab: &Lab, network: &str, args: &[&str]) -> Gateway {
        let value = |option| args.iter().position(|it| *it == option).map(|at| args[at + 1]);
        let listen: &[_] =
            if args.contains(&"--listen") { &[] } else { &["--listen", "127.0.0.1:0"] };
        let mut command = lab.at(network, &[&["gateway"], listen, args].concat());
        let logs = lab.net(network).join("data/payments");
        let state = value("--state").map_or_else(
            || {
                let is_free = |log: &_| File::open(log).ok().is_none_or(|it| it.try_lock().is_ok());
                let fixed = value("--bind").or(value("--listen")).map(|it| logs.join(it));
                let mut loose = (1..).map(|it| logs.join(format!("loose-{it}")));
                let state = fixed.or_else(|| loose.find(is_free)).unwrap();
                command.arg("--state").arg(&state);
                state
            },
            Into::into,
        );
        let is_told = args.iter().any(|it| it.starts_with("--new-"));
        if logs.exists() && !state.join("head").exists() && !is_told {
            command.arg("--new-log");
        }
        Gateway::of(command.background())
    }

    /// Waits until a gateway that has just been started says where it is.
    pub fn of(mut process: Background) -> Gateway {
        let (address, listen) = (process.line(), process.line().parse().unwrap());
        Gateway { address, listen, process, log_header: OnceLock::new() }
    }

    /// Sends a message, under a new key unless `headers` give one. Returns the reply's status and JSON.
    #[track_caller]
    pub fn post(&self, query: &str, headers: &[&str], body: &[u8]) -> (u16, Value) {
        self.try_post(query, headers, body).unwrap()
    }

    pub fn try_post(&self, query: &str, headers: &[&str], body: &[u8]) -> io::Result<(u16, Value)> {
        let (length, key) = (format!("Content-Length: {}", body.len()), new_key());
        let mut headers = [headers, &[&length]].concat();
        if !headers.iter().any(|header| header.starts_with("Idempotency-Key:")) {
            headers.push(&key);
        }
        let (status, text) = self.ask(&format!("POST /v1/messages?{query}"), &headers, body)?;
        Ok((status, serde_json::from_str(&text)?))
    }

    /// Sends `key` as its own body.
    #[track_caller]
    pub fn pay(&self, key: &str, query: &str) -> (u16, Value) {
        self.post(query, &[&format!("Idempotency-Key: {key}")], key.as_bytes())
    }

    /// The status and JSON of a request with no body.
    #[track_caller]
    pub fn json(&self, request: &str, headers: &[&str]) -> (u16, Value) {
        let (status, text) = self.ask(request, headers, b"").unwrap();
        (status, serde_json::from_str(&text).expect(&text))
    }

    pub fn log_id(&self) -> String {
        self.json("GET /v1/log", &[]).1["log"].as_str().unwrap().to_owned()
    }

    /// The header that names its log.
    pub fn log_header(&self) -> String {
        self.ask_for_log(&[]).unwrap().expect("the gateway names its log").to_owned()
    }

    /// Asks only once. None if a client with these `headers` is not admitted.
    fn ask_for_log(&self, headers: &[&str]) -> io::Result<Option<&str>> {
        if self.log_header.get().is_none() {
            let tokens = headers.iter().copied().filter(|it| it.starts_with("Authorization:"));
            let reply = exchange(self.listen, "GET /v1/log", &Vec::from_iter(tokens), b"")?;
            if let Some(header) = reply.log_header() {
                self.log_header.get_or_init(|| header);
            }
        }
        Ok(self.log_header.get().map(String::as_str))
    }

    /// The outcome of `key`, once it is final or after `wait` seconds.
    #[track_caller]
    pub fn outcome(&self, key: &str, wait: u32) -> String {
        outcome_in(self.json(&format!("GET /v1/messages/{key}?wait={wait}"), &[]))
    }

    /// The outcome of a DELETE of `key`, which a query may follow.
    #[track_caller]
    pub fn void(&self, key: &str) -> String {
        outcome_in(self.json(&format!("DELETE /v1/messages/{key}"), &[&self.log_header()]))
    }

    /// A request about payments names this gateway's log, unless `headers` name one.
    pub fn ask(&self, request: &str, headers: &[&str], body: &[u8]) -> io::Result<(u16, String)> {
        let mut headers = headers.to_vec();
        if ["POST ", "GET /v1/messages/", "GET /v1/outcomes"]
            .iter()
            .any(|it| request.starts_with(it))
            && !headers.iter().any(|it| it.starts_with("Tessa-Log:"))
        {
            headers.extend(self.ask_for_log(&headers)?);
        }
        let reply = exchange(self.listen, request, &headers, body)?;
        Ok((reply.status(), String::from_utf8(reply.body).unwrap()))
    }

    /// The status and text of `/health` or `/metrics`.
    pub fn page(&self, path: &str) -> (u16, String) {
        self.ask(&format!("GET {path}"), &[], b"").unwrap()
    }

    pub fn metric(&self, series: &str) -> f64 {
        tessa_ops::metric_sum(&self.page("/metrics").1, series)
    }
}

#[track_caller]
fn outcome_in((status, reply): (u16, Value)) -> String {
    assert_eq!(status, 200, "{reply}");
    reply["outcome"].as_str().unwrap().to_owned()
}

/// The header that makes a POST a payment of its own.
pub fn new_key() -> String {
    format!("Idempotency-Key: {:x}", fastrand::u128(..))
}

/// `request` is a method and a target. `Host` is added unless it is given.
pub fn exchange(
    server: SocketAddr,
    request: &str,
    headers: &[&str],
    body: &[u8],
) -> io::Result<Http> {
    let mut head = format!("{request} HTTP/1.1\r\n");
    if !headers.iter().any(|header| header.starts_with("Host:")) {
        head += &format!("Host: {server}\r\n");
    }
    headers.iter().for_each(|header| head += &format!("{header}\r\n"));
    let mut socket = TcpStream::connect(server)?;
    socket.set_read_timeout(Some(Duration::from_secs(70)))?;
    socket.write_all(&[head.as_bytes(), b"\r\n", body].concat())?;
    Http::read(&mut BufReader::new(socket))
}

impl Http {
    /// Of a reply.
    pub fn status(&self) -> u16 {
        self.first_line[9..12].parse().unwrap()
    }

    /// The header that names the log in a gateway's reply.
    pub fn log_header(&self) -> Option<String> {
        let reply: Value = serde_json::from_slice(&self.body).ok()?;
        Some(format!("Tessa-Log: {}", reply["log"].as_str()?))
    }

    pub fn read(socket: &mut impl BufRead) -> io::Result<Http> {
        let mut lines = socket.lines();
        let mut line = || lines.next().unwrap_or(Err(io::ErrorKind::UnexpectedEof.into()));
        let (first_line, mut headers) = (line()?, BTreeMap::new());
        while let Some((name, value)) = line()?.split_once(": ") {
            assert_eq!(headers.insert(name.to_lowercase(), value.to_owned()), None, "{name} twice");
        }
        let mut body = vec![0; headers.get("content-length").map_or(0, |it| it.parse().unwrap())];
        Read::read_exact(socket, &mut body)?;
        Ok(Http { first_line, headers, body, at: SystemTime::now() })
    }
}

impl Application {
    /// One that acknowledges everything.
    pub fn willing() -> Application {
        Application::start("127.0.0.1:0", |_| 204)
    }

    /// `answer` gives each request's status.
    pub fn start(
        address: &str,
        answer: impl Fn(&Http) -> u16 + Send + Sync + 'static,
    ) -> Application {
        Application::with_heads(address, move |request| format!("{} X", answer(request)))
    }

    /// `answer` gives each reply's status and reason, and any header lines after them.
    pub fn with_heads(
        address: &str,
        answer: impl Fn(&Http) -> String + Send + Sync + 'static,
    ) -> Application {
        Application::with_replies(address, move |request| {
            format!("HTTP/1.1 {}\r\nContent-Length: 0\r\n\r\n", answer(request)).into()
        })
    }

    /// `answer` gives every byte of each reply, but for those to probes.
    pub fn with_replies(
        address: &str,
        answer: impl Fn(&Http) -> Vec<u8> + Send + Sync + 'static,
    ) -> Application {
        let listener = TcpListener::bind(address).unwrap();
        let url = format!("http://{}/in?v=1", listener.local_addr().unwrap());
        let requests = Arc::new(Mutex::new(Vec::new()));
        let shared = Arc::new((Arc::clone(&requests), answer));
        thread::spawn(move || {
            for socket in listener.incoming().flatten() {
                let (shared, mut socket) = (Arc::clone(&shared), BufReader::new(socket));
                thread::spawn(move || -> io::Result<()> {
                    loop {
                        let request = Http::read(&mut socket)?;
                        if request.first_line.starts_with("OPTIONS ") {
                            return socket.get_mut().write_all(b"HTTP/1.1 204 X\r\n\r\n");
                        }
                        shared.0.lock().unwrap().push(request.clone());
                        socket.get_mut().write_all(&shared.1(&request))?;
                    }
                });
            }
        });
        Application { url, requests }
    }

    pub fn requests(&self) -> Vec<Http> {
        self.requests.lock().unwrap().clone()
    }

    /// The bodies, as text.
    pub fn texts(&self) -> Vec<String> {
        self.requests()
            .into_iter()
            .map(|request| String::from_utf8(request.body).unwrap())
            .collect()
    }
}

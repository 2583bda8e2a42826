//! The paying client and the receiving application.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use anyhow::{Result, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::server::conn::http1::Builder;
use hyper::service::service_fn;
use hyper::{Request, Response, Uri};
use hyper_util::rt::TokioIo;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{OnceCell, Semaphore};

use crate::setup::PAYER;

/// The size of a pacs.008.
const BYTES: usize = 2425;

/// Random bytes that follow from a payment's number.
pub fn body(number: u64) -> Vec<u8> {
    let mut bytes = vec![0; BYTES];
    fastrand::Rng::with_seed(number).fill(&mut bytes);
    bytes
}

/// Text that follows from a payment's number.
fn answer(number: u64, len: usize) -> String {
    let mut text = format!("{number:016x}").repeat(len.div_ceil(16));
    text.truncate(len);
    text
}

async fn log_id(connection: &mut SendRequest<Full<Bytes>>) -> Result<String> {
    let request = Request::get("/v1/log").header("host", "localhost").body(Full::default())?;
    connection.ready().await?;
    let reply = connection.send_request(request).await?.collect().await?.to_bytes();
    let mut reply: serde_json::Value = serde_json::from_slice(&reply)?;
    Ok(serde_json::from_value(reply["log"].take())?)
}

pub struct Client {
    answer_bytes: usize,
    gateway: SocketAddr,
    target: Uri,
    log: OnceCell<String>,
    idle: Mutex<Vec<SendRequest<Full<Bytes>>>>,
    turns: Semaphore,
}

impl Client {
    pub fn new(gateway: SocketAddr, to: &str, answer_bytes: usize, connections: usize) -> Client {
        let target = format!("/v1/messages?to={to}").parse().unwrap();
        Client {
            answer_bytes,
            gateway,
            target,
            log: OnceCell::new(),
            idle: Mutex::default(),
            turns: Semaphore::new(connections),
        }
    }

    /// Fails unless the payment is acknowledged, with its answer.
    pub async fn pay(&self, number: u64) -> Result<()> {
        self.post(number, self.target.clone()).await
    }

    /// The same with further parameters, of which `wait=0` lets it be only accepted.
    pub async fn pay_with(&self, number: u64, terms: &str) -> Result<()> {
        self.post(number, format!("{}&{terms}", self.target).parse()?).await
    }

    async fn post(&self, number: u64, target: Uri) -> Result<()> {
        let _turn = self.turns.acquire().await?;
        let kept = self.idle.lock().unwrap().pop();
        let mut connection = match kept {
            Some(connection) => connection,
            None => {
                let socket = TcpStream::connect(self.gateway).await?;
                socket.set_nodelay(true)?;
                let (connection, task) = handshake(TokioIo::new(socket)).await?;
                tokio::spawn(task);
                connection
            }
        };
        let log = self.log.get_or_try_init(|| log_id(&mut connection)).await?;
        let request = Request::post(target)
            .header("tessa-log", log)
            .header("host", "localhost")
            .header("content-type", "application/xml")
            .header("idempotency-key", number)
            .body(body(number).into())?;
        connection.ready().await?;
        let (head, reply) = connection.send_request(request).await?.into_parts();
        let reply = reply.collect().await?.to_bytes();
        self.idle.lock().unwrap().push(connection);
        let end = match self.answer_bytes {
            0 => String::new(),
            len => format!("\"body\":\"{}\"}}}}\n", answer(number, len)),
        };
        ensure!(
            head.status == 202 || head.status == 200 && reply.ends_with(end.as_bytes()),
            "{}",
            String::from_utf8_lossy(&reply)
        );
        Ok(())
    }
}

#[derive(Default)]
pub struct Ledger {
    answer_bytes: usize,
    numbers: [Mutex<HashSet<u64>>; 32],
    wrong: AtomicU64,
}

impl Ledger {
    /// Starts the application, and returns its URL too.
    pub async fn serve(answer_bytes: usize, threads: Vec<Handle>) -> Result<(Arc<Ledger>, String)> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let (ledger, url) = (
            Arc::new(Ledger { answer_bytes, ..Ledger::default() }),
            format!("http://{}", listener.local_addr()?),
        );
        let shared = Arc::clone(&ledger);
        tokio::spawn(async move {
            for thread in threads.iter().cycle() {
                let Ok(socket) = listener.accept().await.and_then(|it| it.0.into_std()) else {
                    break;
                };
                let ledger = Arc::clone(&shared);
                thread.spawn(async move {
                    let socket = TcpStream::from_std(socket)?;
                    let service = service_fn(|request| ledger.book(request));
                    anyhow::Ok(
                        Builder::new().serve_connection(TokioIo::new(socket), service).await?,
                    )
                });
            }
        });
        Ok((ledger, url))
    }

    async fn book(&self, request: Request<Incoming>) -> hyper::Result<Response<Full<Bytes>>> {
        let (head, bytes) = request.into_parts();
        let bytes = bytes.collect().await?.to_bytes();
        let text = |name| head.headers.get(name).and_then(|it| it.to_str().ok()).unwrap_or("");
        let is_right = text("idempotency-key").parse().is_ok_and(|number: u64| {
            bytes == body(number)
                && text("tessa-from").starts_with(PAYER)
                && self.numbers[number as usize % 32].lock().unwrap().insert(number)
        });
        self.wrong.fetch_add(u64::from(!is_right), Relaxed);
        Ok(Response::new(
            answer(text("idempotency-key").parse().unwrap_or(0), self.answer_bytes).into(),
        ))
    }

    pub fn has(&self, number: u64) -> bool {
        self.numbers[number as usize % 32].lock().unwrap().contains(&number)
    }

    pub fn booked(&self) -> u64 {
        self.numbers.iter().map(|it| it.lock().unwrap().len() as u64).sum()
    }

    pub fn check(&self, offered: u64) -> Result<()> {
        let (booked, wrong) = (self.booked(), self.wrong.load(Relaxed));
        ensure!(
            (booked, wrong) == (offered, 0),
            "{booked} of {offered} arrived; {wrong} wrong or twice"
        );
        Ok(())
    }
}

//! The paying client and the receiving application.

use std::collections::{BTreeMap, HashSet};
use std::iter::zip;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use anyhow::{Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::server::conn::http1::Builder;
use hyper::service::service_fn;
use hyper::{Request, Response, Uri, http};
use hyper_util::rt::TokioIo;
use serde::Deserialize;
use serde_json::value::RawValue;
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

#[derive(Deserialize)]
struct Responses<'a> {
    #[serde(borrow)]
    responses: Vec<OneResponse<'a>>,
}

#[derive(Deserialize)]
struct OneResponse<'a> {
    status: u16,
    #[serde(borrow)]
    body: &'a RawValue,
}

#[derive(Deserialize)]
struct Requests<'a> {
    #[serde(borrow)]
    requests: Vec<OneRequest<'a>>,
}

#[derive(Deserialize)]
struct OneRequest<'a> {
    id: &'a str,
    headers: BTreeMap<&'a str, &'a str>,
    base64: &'a str,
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
        let request = |log: &str| {
            Request::post(target)
                .header("tessa-log", log)
                .header("content-type", "application/xml")
                .header("idempotency-key", number)
                .header("host", "localhost")
                .body(body(number).into())
        };
        let (status, reply) = self.exchange(request).await?;
        self.check(number, status, reply.trim_ascii_end())
    }

    /// Pays them in one request. Fails unless each is acknowledged, with its answer.
    pub async fn pay_together(&self, numbers: Range<u64>) -> Result<()> {
        let request = |log: &str| {
            let (mut text, query) = (r#"{"requests":["#.to_owned(), self.target.query().unwrap());
            text.reserve(numbers.clone().count() * 3 * BYTES / 2);
            for number in numbers.clone() {
                text += &format!(
                    r#"{{"query":"{query}","headers":{{"tessa-log":"{log}","content-type":"application/xml","idempotency-key":"{number}"}},"base64":""#
                );
                BASE64_STANDARD.encode_string(body(number), &mut text);
                text += if number + 1 < numbers.end { r#""},"# } else { r#""}]}"# };
            }
            Request::post("/v1/batch").header("host", "localhost").body(text.into())
        };
        let (status, reply) = self.exchange(request).await?;
        ensure!(status == 200, "{}", String::from_utf8_lossy(&reply));
        let Responses { responses } = serde_json::from_slice(&reply)?;
        ensure!(responses.len() == numbers.clone().count(), "a response is missing");
        zip(numbers, responses)
            .try_for_each(|(number, it)| self.check(number, it.status, it.body.get().as_bytes()))
    }

    fn check(&self, number: u64, status: u16, reply: &[u8]) -> Result<()> {
        let (text, key) = (str::from_utf8(reply)?, format!("\"key\":\"{number}\""));
        let end = match self.answer_bytes {
            0 => String::new(),
            len => format!("\"body\":\"{}\"}}}}", answer(number, len)),
        };
        ensure!(
            text.contains(&key) && (status == 202 || status == 200 && text.ends_with(&end)),
            "{text}"
        );
        Ok(())
    }

    async fn exchange(
        &self,
        request: impl FnOnce(&str) -> http::Result<Request<Full<Bytes>>>,
    ) -> Result<(u16, Bytes)> {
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
        let request = request(log)?;
        connection.ready().await?;
        let (head, reply) = connection.send_request(request).await?.into_parts();
        let reply = reply.collect().await?.to_bytes();
        self.idle.lock().unwrap().push(connection);
        Ok((head.status.as_u16(), reply))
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
                    let service = service_fn(|request| ledger.answer(request));
                    anyhow::Ok(
                        Builder::new().serve_connection(TokioIo::new(socket), service).await?,
                    )
                });
            }
        });
        Ok((ledger, url))
    }

    async fn answer(&self, request: Request<Incoming>) -> Result<Response<Full<Bytes>>> {
        let (head, bytes) = request.into_parts();
        let bytes = bytes.collect().await?.to_bytes();
        let text = |name| head.headers.get(name).and_then(|it| it.to_str().ok()).unwrap_or("");
        if text("content-type") != "application/json" {
            return Ok(Response::new(
                self.book(text("idempotency-key"), text("tessa-from"), &bytes).into(),
            ));
        }
        let Requests { requests } = serde_json::from_slice(&bytes)?;
        let mut responses = Vec::new();
        for OneRequest { id, headers, base64 } in requests {
            let answer = self.book(
                headers["idempotency-key"],
                headers["tessa-from"],
                &BASE64_STANDARD.decode(base64)?,
            );
            responses.push(format!(r#"{{"id":"{id}","status":200,"body":"{answer}"}}"#));
        }
        Ok(Response::new(format!(r#"{{"responses":[{}]}}"#, responses.join(",")).into()))
    }

    /// Returns its answer.
    fn book(&self, key: &str, from: &str, bytes: &[u8]) -> String {
        let is_right = key.parse().is_ok_and(|number: u64| {
            bytes == body(number)
                && from.starts_with(PAYER)
                && self.numbers[number as usize % 32].lock().unwrap().insert(number)
        });
        self.wrong.fetch_add(u64::from(!is_right), Relaxed);
        answer(key.parse().unwrap_or(0), self.answer_bytes)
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

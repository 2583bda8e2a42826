//! Connections to the application that receives.

use std::collections::VecDeque;
use std::future::{pending, poll_fn};
use std::io;
use std::pin::{Pin, pin};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Empty};
use hyper::body::Incoming;
use hyper::client::conn::http1::{self, SendRequest};
use hyper::header::CONTENT_LENGTH;
use hyper::http::response::Parts;
use hyper::{HeaderMap, Method, Request, Response, StatusCode, Uri};
use hyper_util::rt::TokioIo;
use tessa_endpoint::{Deadline, Permit, courier};
use tokio::sync::Semaphore;
use tokio::time::error::Elapsed;
use tokio::time::{Instant, timeout, timeout_at};

use super::answer::Reading;
use super::gate::{Gate, Permits};
use super::holds::Holds;
use super::site::{Site, client};
use super::table::Table;
use super::threads::MAX_THREADS;
use crate::cutoff;
use crate::settle::receiver::{MAX_IN_BATCHES, MAX_REQUESTS};

/// How long a connection is kept for another message. Servers close theirs after 2 s or more
/// (gunicorn; Apache and Node after 5 s), and a POST that meets such a close ends as unknown.
pub(super) const KEEP_IDLE: Duration = Duration::from_secs(1);
/// The longest that a reply's body is read. It bounds how long a stop takes.
const MAX_REPLY_TIME: Duration = Duration::from_secs(60);
/// The most replies whose bodies are being read. Past it, a reply's connection is closed.
const MAX_FINISHING: usize = 1024;
/// How often the kernel is asked whether it still holds a part of a request. It has no event for that.
const RECHECK: Duration = Duration::from_millis(5);
/// How long a health check tries to reach the application, and at least a message that has the time.
const CHECK_TIMEOUT: Duration = Duration::from_millis(500);
/// For so long a connection vouches for the application, which spares it one for each look at `/health`.
const CHECK_AFTER: Duration = Duration::from_secs(5);
/// The longest reply to a batch: 100 answers at their limit, with each byte escaped.
const MAX_BATCH_REPLY: usize = 16 << 20;

/// The HTTP server that messages are delivered to.
pub struct Application {
    pub(super) site: Site,
    /// Whether all its messages come in batches, even a lone one.
    pub(super) takes_batches: bool,
    /// By the thread that opened them, and oldest first.
    idle: [Mutex<VecDeque<(Deadline, Connection)>>; MAX_THREADS],
    /// When the request began that was last answered late, and when that was.
    last_late: Mutex<Option<(Instant, Instant)>>,
    /// For each reply whose body is still being read.
    finishing: Semaphore,
    /// When the last connection was made, unless a later try has failed.
    reached_at: Mutex<Option<Instant>>,
    pub(super) holds: Holds,
    pub(super) table: Table,
}

/// It has no task of its own, and works only within [`drive`]. Dropping it closes it.
struct Connection {
    sender: SendRequest<Empty<Bytes>>,
    gate: Gate,
    io: Io,
}

/// `None` once the connection has ended.
type Io = Option<Box<http1::Connection<TokioIo<Gate>, Empty<Bytes>>>>;

/// The application's answer.
pub(super) struct Answer {
    pub status: StatusCode,
    pub headers: HeaderMap,
    reply: Reading,
    connection: Connection,
    /// If the whole request has arrived: until when the rest of the reply is waited for.
    limit: Option<Instant>,
}

/// The limits of one request.
pub(super) struct Times {
    /// It is written only while these all hold.
    pub permits: Permits,
    /// No wait before its first byte lasts past this.
    pub begin_by: Deadline,
    /// If it has arrived whole, its answer is waited for until so long after the first permit's end, at least.
    pub late: Duration,
}

/// Why there is no answer.
pub(super) enum Failure {
    /// No byte of the message was written.
    Unseen(String),
    Unanswered(String),
}

impl From<Site> for Application {
    fn from(site: Site) -> Application {
        Application {
            site,
            takes_batches: false,
            idle: Default::default(),
            last_late: Mutex::default(),
            finishing: Semaphore::new(MAX_FINISHING),
            reached_at: Mutex::default(),
            holds: Holds::default(),
            table: Table::default(),
        }
    }
}

impl Application {
    /// Has it get its messages in batches.
    pub fn with_batches(self) -> Application {
        Application { takes_batches: true, ..self }
    }

    /// The most POSTed messages that it has open.
    pub(super) fn most_messages(&self) -> usize {
        if self.takes_batches { MAX_IN_BATCHES } else { MAX_REQUESTS[0] }
    }

    /// The most connections that are not idle. A batch may have one message.
    pub(super) fn most_connections(&self) -> usize {
        self.most_messages() + MAX_REQUESTS[1] + MAX_FINISHING
    }

    /// Makes a request once. A 2xx is returned only once all of it has reached the application's machine.
    pub(super) async fn ask(
        &self,
        thread: usize,
        method: Method,
        mut headers: HeaderMap,
        body: Bytes,
        Times { permits, begin_by, late }: &Times,
    ) -> Result<Answer, Failure> {
        cutoff::prepare().map_err(|error| Failure::Unseen(error.to_string()))?;
        headers.extend(self.site.headers());
        headers.insert(CONTENT_LENGTH, body.len().into());
        let head = head(&method, &self.site.path, &headers);
        let limit = Instant::from_std(permits.hand_over_by().instant());
        let is_batch = self.takes_batches && method == Method::POST;
        let most_bytes = if is_batch { MAX_BATCH_REPLY } else { courier::MAX_ANSWER };
        let any_lapse = || permits.0.iter().find_map(lapse);
        loop {
            any_lapse().map_or(Ok(()), Err)?;
            let kept = lock(&self.idle[thread]).pop_back().filter(|(since, it)| {
                Deadline::now() - *since < KEEP_IDLE && !it.gate.is_outdated()
            });
            let is_new = kept.is_none();
            let mut connection = match kept {
                Some((_, connection)) => connection,
                None => {
                    // The other half is left for the sender's next instance.
                    let left = begin_by.left();
                    let patience = (left / 2).max(left.min(CHECK_TIMEOUT));
                    self.connect(patience).await.map_err(Failure::Unseen)?
                }
            };
            // This finds out whether the application has closed it meanwhile.
            if drive(&mut connection.io, connection.sender.ready()).await.is_err() && !is_new {
                continue;
            }
            if !connection.gate.open(permits.clone(), head.clone(), body.clone()) {
                continue;
            }
            // The gate writes the real one.
            let mut request = Request::new(Empty::new());
            *request.method_mut() = method.clone();
            let (began, mut is_written) = (Instant::now(), false);
            let sending = drive(&mut connection.io, connection.sender.send_request(request));
            let answered = async {
                let mut sending = pin!(sending);
                match timeout_at(limit, &mut sending).await {
                    Err(_) if connection.gate.close_if_arrived().is_ok_and(|it| it) => {
                        is_written = true;
                        self.wait_on(sending, began, limit, *late).await
                    }
                    answered => answered,
                }
            };
            let (has_ended, why) = match answered.await {
                Ok(Ok(reply)) => return connection.conclude(reply, limit, most_bytes).await,
                Ok(Err(why)) => (true, format!("the application gave no answer: {why}")),
                Err(_) => (false, "the application did not answer in time".to_owned()),
            };
            if is_written || connection.gate.may_have_been_read() {
                return Err(Failure::Unanswered(why));
            } else if is_new || !has_ended {
                return Err(any_lapse().unwrap_or(Failure::Unseen(why)));
            }
        }
    }

    /// Waits for an answer past its `limit`, for `late`. That starts anew with each late answer to a request that
    /// may have stood before it in the application's queue, since hanging up would leave it unknown for good.
    async fn wait_on<T>(
        &self,
        mut answer: Pin<&mut impl Future<Output = T>>,
        began: Instant,
        limit: Instant,
        late: Duration,
    ) -> Result<T, Elapsed> {
        let mut since = limit;
        loop {
            let answered = timeout_at(since + late, &mut answer).await;
            let mut last = lock(&self.last_late);
            match *last {
                _ if answered.is_ok() => *last = Some((began, Instant::now())),
                Some((other, at)) if other <= limit && at > since && !late.is_zero() => {
                    since = at;
                    continue;
                }
                _ => {}
            }
            return answered;
        }
    }

    /// Reads the rest of an answer, and keeps its connection for the next message.
    ///
    /// An application that is still replying may still be reading too, and would fail if it were hung
    /// up on. So a reply has until the message's limit, and after that for as long as it goes on.
    pub(super) async fn finish(&self, thread: usize, answer: Answer) {
        let Answer { reply: Reading { mut body, .. }, mut connection, limit: Some(limit), .. } =
            answer
        else {
            return;
        };
        let Ok(_finishing) = self.finishing.try_acquire() else { return };
        let rest = async {
            let pause = || limit.max(Instant::now() + KEEP_IDLE);
            while let Some(frame) = timeout_at(pause(), body.frame()).await.ok()? {
                frame.ok()?;
            }
            timeout(KEEP_IDLE, connection.sender.ready()).await.ok()?.ok()
        };
        if let Ok(Some(())) = timeout(MAX_REPLY_TIME, drive(&mut connection.io, rest)).await {
            lock(&self.idle[thread]).push_back((Deadline::now(), connection));
        }
    }

    /// Closes the connections that have been idle for too long.
    pub(super) fn tidy(&self) {
        for idle in &self.idle {
            lock(idle).retain(|(since, _)| Deadline::now() - *since < KEEP_IDLE);
        }
        self.holds.tidy();
    }

    /// What keeps messages from it, or soon will. It is tried here, so that the alarm begins and ends without a message.
    pub(super) async fn trouble(&self) -> Vec<String> {
        let mut all = Vec::from_iter(cutoff::prepare().err().map(|error| error.to_string()));
        all.extend(self.site.tls.iter().flat_map(|tls| tls.trouble()));
        all.extend(self.holds.trouble());
        all.extend(self.table.trouble());
        if lock(&self.reached_at).is_none_or(|at| at.elapsed() > CHECK_AFTER) {
            all.extend(self.connect(CHECK_TIMEOUT).await.err());
        }
        all
    }

    async fn connect(&self, patience: Duration) -> Result<Connection, String> {
        let connecting = async {
            let gate = Box::pin(Gate::to(&self.site, patience)).await?;
            let (sender, io) =
                client().handshake(TokioIo::new(gate.clone())).await.map_err(io::Error::other)?;
            io::Result::Ok(Connection { sender, gate, io: Some(Box::new(io)) })
        };
        let result = (connecting.await).map_err(|error| {
            format!("the application at {} cannot be reached: {error}", self.site.server)
        });
        *lock(&self.reached_at) = result.is_ok().then(Instant::now);
        result
    }
}

impl Answer {
    /// What its body says, if that comes within `patience`.
    pub async fn read(&mut self, patience: Duration) -> Option<courier::Answer> {
        self.wait_for_body(patience).await;
        self.reply.answer(&self.headers)
    }

    /// The body of the reply to a batch, if that comes within `patience`.
    pub async fn read_whole(&mut self, patience: Duration) -> Result<Vec<u8>, String> {
        self.wait_for_body(patience).await;
        self.reply.whole(&self.headers)
    }

    async fn wait_for_body(&mut self, patience: Duration) {
        if !self.reply.is_over() {
            let reading = async { while self.reply.more().await && !self.reply.is_over() {} };
            _ = timeout(patience, drive(&mut self.connection.io, reading)).await;
        }
    }
}

impl Connection {
    /// An application may answer before it has read the request.
    async fn conclude(
        mut self,
        reply: Response<Incoming>,
        limit: Instant,
        most_bytes: usize,
    ) -> Result<Answer, Failure> {
        let (Parts { status, headers, .. }, reply) = reply.into_parts();
        let mut reply = Reading::new(reply, most_bytes);
        if !status.is_success() {
            let has_arrived = self.gate.close_if_arrived().is_ok_and(|it| it);
            return Ok(Answer {
                status,
                headers,
                reply,
                connection: self,
                limit: has_arrived.then(Instant::now),
            });
        }
        let completing = async {
            while !self.gate.close_if_arrived()? {
                if self.io.is_none() {
                    // The library is done with a connection whose reply says to close it.
                    self.gate.write_rest().await?;
                }
                let reading = async {
                    while reply.more().await {}
                    pending::<()>().await
                };
                let _ = timeout(RECHECK, drive(&mut self.io, reading)).await;
            }
            io::Result::Ok(())
        };
        async { timeout_at(limit, completing).await? }.await.map_err(|error| {
            let why = format!("the application answered {status}, but did not take the body");
            Failure::Unanswered(format!("{why}: {error}"))
        })?;
        Ok(Answer { status, headers, reply, connection: self, limit: Some(limit) })
    }
}

/// Why a message may no longer be handed over, if so.
pub(super) fn lapse(permit: &Permit) -> Option<Failure> {
    (!permit.still_holds()).then(|| {
        let is_late = permit.hand_over_by.has_passed();
        let why = if is_late { "its time ran out" } else { "its sender lost trust" };
        Failure::Unseen(format!("{why} before it was handed over"))
    })
}

/// A request's head (RFC 9112, section 2.1). Names are in title case, for applications that mind.
fn head(method: &Method, path: &Uri, headers: &HeaderMap) -> Bytes {
    let mut head = format!("{method} {path} HTTP/1.1\r\n").into_bytes();
    for (name, value) in headers {
        for word in name.as_str().split_inclusive('-').map(str::as_bytes) {
            head.push(word[0].to_ascii_uppercase());
            head.extend(&word[1..]);
        }
        head.extend([b": ", value.as_bytes(), b"\r\n"].into_iter().flatten());
    }
    head.extend(b"\r\n");
    head.into()
}

/// Reads and writes a connection until `work` is done. If it ends first, `work` learns of that.
async fn drive<T>(io: &mut Io, work: impl Future<Output = T>) -> T {
    let mut work = pin!(work);
    poll_fn(|cx| {
        if io.as_mut().is_some_and(|io| Pin::new(io).poll(cx).is_ready()) {
            *io = None;
        }
        work.as_mut().poll(cx)
    })
    .await
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it holds the application's state")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_late_answer_is_waited_for_while_the_queue_before_it_moves() {
        let (application, start) =
            (Application::from(Site::new("http://localhost", None, None).unwrap()), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        let is_heard = async |began, answered| {
            let (answer, late) = (pin!(tokio::time::sleep_until(at(answered))), at(60) - start);
            application.wait_on(answer, at(began), at(began + 5), late).await.is_ok()
        };
        // The last is no further on for the answer to a request that began long after it.
        let heard = tokio::join!(
            is_heard(0, 50),
            is_heard(0, 100),
            is_heard(0, 150),
            is_heard(150, 200),
            is_heard(0, 250),
        );
        assert_eq!(heard, (true, true, true, true, false));
    }
}

//! Carries bodies to the outbox's files and back, on threads that may wait for the disk.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use tessa_endpoint::{Deadline, IsdAs};
use tokio::sync::{Notify, oneshot};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::Gateway;
use super::request::BODY_TIMEOUT;
use crate::bodies::{Bodies, Written};
use crate::settle::Record;
use crate::settle::sender::Unread;

/// A group takes no more bodies once it is so long, so that the log's next sync waits for a millisecond or two.
const GROUP_BYTES: usize = 1 << 20;
/// How often files are looked for that can go. One that is in steady use is emptied many times meanwhile.
const TIDY_PERIOD: Duration = Duration::from_secs(1);

/// The bodies that wait to be written, by whether they are bulk. The room for bodies bounds them.
#[derive(Default)]
pub(super) struct Store {
    waiting: Mutex<[VecDeque<Job>; 2]>,
    added: Notify,
}

type Job = ((IsdAs, Bytes), oneshot::Sender<Result<Written, String>>);

impl Store {
    /// Waits until the body would survive a power cut.
    pub async fn put(&self, member: IsdAs, body: Bytes, is_bulk: bool) -> Result<Written, String> {
        let (done, written) = oneshot::channel();
        self.waiting()[usize::from(is_bulk)].push_back(((member, body), done));
        self.added.notify_one();
        let written = timeout(BODY_TIMEOUT, written).await.ok().and_then(Result::ok);
        written.unwrap_or_else(|| Err("the outbox's disk does not answer".to_owned()))
    }

    pub async fn run(&self, bodies: &Bodies) {
        let mut tidy_at = Deadline::now();
        loop {
            let (group, is_due, bodies) = (self.group(), tidy_at.has_passed(), bodies.clone());
            if is_due {
                tidy_at = Deadline::after(TIDY_PERIOD);
            } else if group.is_empty() {
                let _ = timeout(tidy_at.left(), self.added.notified()).await;
                continue;
            }
            let work = move || {
                let (group, waiters): (Vec<_>, Vec<_>) = group.into_iter().unzip();
                for (written, waiter) in bodies.write(&group).into_iter().zip(waiters) {
                    drop(waiter.send(written));
                }
                is_due.then(|| bodies.tidy())
            };
            let _ = spawn_blocking(work).await;
        }
    }

    /// Each kind has its own room in a group, so neither waits for the other's backlog.
    fn group(&self) -> Vec<Job> {
        let mut group = Vec::new();
        for queue in &mut *self.waiting() {
            let mut bytes = 0;
            while let Some(job) = queue.pop_front_if(|_| bytes < GROUP_BYTES) {
                bytes += job.0.1.len();
                group.push(job);
            }
        }
        group
    }

    fn waiting(&self) -> MutexGuard<'_, [VecDeque<Job>; 2]> {
        self.waiting.lock().expect("nothing panics while it holds the bodies")
    }
}

/// Reads the body of a stored message, into room of its member's.
pub(super) async fn load(gateway: &Gateway, record: Arc<Record>) -> Result<Bytes, Unread> {
    let bytes = record.content.map_or(0, |content| content.bytes);
    let room =
        gateway.server.room.for_stored(record.to[0].isd_as, bytes).map_err(Unread::ForNow)?;
    let outbox = gateway.senders.outbox.clone();
    let read = spawn_blocking(move || outbox.read(&record)).await;
    Ok(room.filled(read.map_err(|error| Unread::ForNow(error.to_string()))??))
}

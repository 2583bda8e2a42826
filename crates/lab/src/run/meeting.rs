//! How the machines of a run agree: each tells the first what it knows, and the first decides for all.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;

/// The senders of a whole full-size network take 3 MB.
const MAX_BYTES: u64 = 64 << 20;
/// A connection is kept this long at most. A machine that has had no answer by then asks again.
const PATIENCE: Duration = Duration::from_secs(10);
const RETRY: Duration = Duration::from_millis(100);

/// One machine's part in the meetings of a run.
pub(super) struct Meetings {
    first: SocketAddr,
    machine: usize,
    machines: usize,
    /// Only the first machine has these.
    minutes: Option<Arc<Minutes>>,
}

/// What one machine tells the first.
#[derive(Serialize, Deserialize)]
struct Word<T> {
    topic: String,
    machine: usize,
    told: T,
}

#[derive(Default)]
struct Minutes {
    by_topic: Mutex<BTreeMap<String, Topic>>,
    changed: Condvar,
}

#[derive(Default)]
struct Topic {
    /// By machine.
    told: BTreeMap<usize, Value>,
    decision: Option<Value>,
}

impl Meetings {
    /// The first of the `machines` listens on `first` until this is dropped.
    pub fn open(first: SocketAddr, machine: usize, machines: usize) -> Result<Meetings> {
        let minutes = (machine == 0).then(Arc::<Minutes>::default);
        if let Some(minutes) = minutes.as_ref().map(Arc::downgrade) {
            let listener =
                TcpListener::bind(first).with_context(|| format!("cannot listen on {first}"))?;
            thread::Builder::new().name("meetings".into()).spawn(move || {
                for stream in listener.incoming().flatten() {
                    let Some(minutes) = minutes.upgrade() else { return };
                    thread::spawn(move || minutes.answer(&stream));
                }
            })?;
        }
        Ok(Meetings { first, machine, machines, minutes })
    }

    /// What `decide` makes of what each machine tells, given this one's `own`. The first machine waits
    /// half the time until `due` for the others. `None` if its answer has not come by then.
    pub fn settle<T: Serialize + DeserializeOwned, D: Serialize + DeserializeOwned>(
        &self,
        topic: &str,
        own: T,
        due: Instant,
        decide: impl FnOnce(BTreeMap<usize, T>) -> Result<D>,
    ) -> Result<Option<D>> {
        let Some(minutes) = &self.minutes else {
            let word = Word { topic: topic.to_owned(), machine: self.machine, told: own };
            while Instant::now() + RETRY < due {
                match self.ask(&word, due) {
                    Ok(decision) => return Ok(Some(decision)),
                    Err(_) => thread::sleep(RETRY.min(left(due))),
                }
            }
            return Ok(None);
        };
        let all_heard = |it: &Topic| it.told.len() + 1 >= self.machines;
        let told = minutes.wait(topic, left(due) / 2, all_heard, |it| std::mem::take(&mut it.told));
        let told = told.into_iter().filter_map(|(of, it)| Some((of, T::deserialize(it).ok()?)));
        let decision = decide(told.chain([(0, own)]).collect())?;
        let written = serde_json::to_value(&decision)?;
        minutes.update(topic, |it| it.decision = Some(written));
        Ok(Some(decision))
    }

    fn ask<D: DeserializeOwned>(&self, word: &impl Serialize, due: Instant) -> io::Result<D> {
        let patience = || left(due).min(2 * PATIENCE);
        let stream = TcpStream::connect_timeout(&self.first, patience())?;
        send(&stream, word, patience())?;
        receive(&stream, patience())
    }
}

impl Drop for Meetings {
    fn drop(&mut self) {
        if self.minutes.take().is_some() {
            // This wakes the listener, which then finds the run over.
            _ = TcpStream::connect_timeout(&self.first, RETRY);
        }
    }
}

impl Minutes {
    fn answer(&self, stream: &TcpStream) -> io::Result<()> {
        let Word { topic, machine, told } = receive(stream, PATIENCE)?;
        self.update(&topic, |it| drop(it.told.insert(machine, told)));
        let decision =
            self.wait(&topic, PATIENCE, |it| it.decision.is_some(), |it| it.decision.clone());
        decision.map_or(Ok(()), |decision| send(stream, &decision, PATIENCE))
    }

    fn update(&self, topic: &str, change: impl FnOnce(&mut Topic)) {
        change(self.lock().entry(topic.to_owned()).or_default());
        self.changed.notify_all();
    }

    /// Reads a topic once it `is_ready`, or after `patience`.
    fn wait<T>(
        &self,
        topic: &str,
        patience: Duration,
        is_ready: impl Fn(&Topic) -> bool,
        read: impl FnOnce(&mut Topic) -> T,
    ) -> T {
        let waits = |all: &mut BTreeMap<String, Topic>| !all.get(topic).is_some_and(&is_ready);
        self.update(topic, |_| {});
        let waited = self.changed.wait_timeout_while(self.lock(), patience, waits);
        let mut all = waited.unwrap_or_else(PoisonError::into_inner).0;
        read(all.entry(topic.to_owned()).or_default())
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<String, Topic>> {
        self.by_topic.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn left(until: Instant) -> Duration {
    until.saturating_duration_since(Instant::now())
}

fn send(mut stream: &TcpStream, value: &impl Serialize, patience: Duration) -> io::Result<()> {
    stream.set_write_timeout(Some(patience))?;
    stream.write_all(&serde_json::to_vec(value)?)?;
    stream.shutdown(Shutdown::Write)
}

fn receive<T: DeserializeOwned>(stream: &TcpStream, patience: Duration) -> io::Result<T> {
    stream.set_read_timeout(Some(patience))?;
    Ok(serde_json::from_reader(io::BufReader::new(stream.take(MAX_BYTES)))?)
}

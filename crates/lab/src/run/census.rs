//! Settles "the busiest link" among many machines, from the messages that were really sent.
//!
//! Shortly before an event, each machine tells the first which links its own endpoints have used.
//! The first chooses as a lab on one machine would, and answers. A forecast would not do: where a
//! flow goes depends on what has happened to it.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::layout::{Choice, Senders};

/// The senders of a whole full-size network take 3 MB.
const MAX_BYTES: u64 = 64 << 20;
/// The first machine keeps a connection this long at most, which is longer than any census takes.
const PATIENCE: Duration = Duration::from_secs(10);
const RETRY: Duration = Duration::from_millis(100);

/// One machine's part in the censuses of a run.
pub(super) struct Census {
    first: SocketAddr,
    machine: usize,
    machines: usize,
    /// Only the first machine has these.
    tallies: Option<Arc<Tallies>>,
}

/// What one machine tells the first.
#[derive(Serialize, Deserialize)]
struct Return {
    event: usize,
    machine: usize,
    /// For the slots that have any.
    senders: Vec<(usize, Vec<u32>)>,
}

#[derive(Default)]
struct Tallies {
    by_event: Mutex<BTreeMap<usize, Tally>>,
    changed: Condvar,
}

#[derive(Default)]
struct Tally {
    heard: BTreeSet<usize>,
    senders: Vec<(usize, Vec<u32>)>,
    choice: Option<Choice>,
}

impl Census {
    /// The first of the `machines` listens on `first` until this is dropped.
    pub fn open(first: SocketAddr, machine: usize, machines: usize) -> Result<Census> {
        let tallies = (machine == 0).then(Arc::<Tallies>::default);
        if let Some(tallies) = tallies.as_ref().map(Arc::downgrade) {
            let listener =
                TcpListener::bind(first).with_context(|| format!("cannot listen on {first}"))?;
            thread::Builder::new().name("census".into()).spawn(move || {
                for stream in listener.incoming().flatten() {
                    let Some(tallies) = tallies.upgrade() else { return };
                    // A machine that gets no answer asks again.
                    thread::spawn(move || tallies.answer(&stream));
                }
            })?;
        }
        Ok(Census { first, machine, machines, tallies })
    }

    /// What `choose` makes of all machines' senders, given this one's `own`. The first machine waits
    /// half the time until `due` for the others. `None` if its answer has not come by then.
    pub fn settle(
        &self,
        event: usize,
        mut own: Senders,
        due: Instant,
        choose: impl FnOnce(&Senders) -> Result<Choice>,
    ) -> Result<Option<Choice>> {
        let Some(tallies) = &self.tallies else {
            let senders = own.into_iter().enumerate().filter(|(_, over)| !over.is_empty());
            let told = Return { event, machine: self.machine, senders: senders.collect() };
            while Instant::now() + RETRY < due {
                match self.ask(&told, due) {
                    Ok(choice) => return Ok(Some(choice)),
                    Err(_) => thread::sleep(RETRY.min(left(due))),
                }
            }
            return Ok(None);
        };
        let all_heard = |tally: &Tally| tally.heard.len() + 1 >= self.machines;
        let told = tallies.wait(event, left(due) / 2, all_heard, |it| it.senders.split_off(0));
        for (slot, senders) in told {
            own.get_mut(slot).into_iter().for_each(|over| over.extend(&senders));
        }
        let choice = choose(&own)?;
        tallies.update(event, |tally| tally.choice = Some(choice.clone()));
        Ok(Some(choice))
    }

    fn ask(&self, told: &Return, due: Instant) -> io::Result<Choice> {
        let stream = TcpStream::connect_timeout(&self.first, left(due))?;
        send(&stream, told, left(due))?;
        receive(&stream, left(due))
    }
}

impl Drop for Census {
    fn drop(&mut self) {
        if self.tallies.take().is_some() {
            // This wakes the listener, which then finds the run over.
            _ = TcpStream::connect_timeout(&self.first, RETRY);
        }
    }
}

impl Tallies {
    fn answer(&self, stream: &TcpStream) -> io::Result<()> {
        let Return { event, machine, senders } = receive(stream, PATIENCE)?;
        self.update(event, |tally| {
            if tally.heard.insert(machine) && tally.choice.is_none() {
                tally.senders.extend(senders);
            }
        });
        let choice = self.wait(event, PATIENCE, |it| it.choice.is_some(), |it| it.choice.clone());
        choice.map_or(Ok(()), |choice| send(stream, &choice, PATIENCE))
    }

    fn update(&self, event: usize, change: impl FnOnce(&mut Tally)) {
        change(self.lock().entry(event).or_default());
        self.changed.notify_all();
    }

    /// Reads an event's tally once it `is_ready`, or after `patience`.
    fn wait<T>(
        &self,
        event: usize,
        patience: Duration,
        is_ready: impl Fn(&Tally) -> bool,
        read: impl FnOnce(&mut Tally) -> T,
    ) -> T {
        let waits = |all: &mut BTreeMap<_, _>| !is_ready(all.entry(event).or_default());
        let waited = self.changed.wait_timeout_while(self.lock(), patience, waits);
        read(waited.unwrap_or_else(PoisonError::into_inner).0.entry(event).or_default())
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<usize, Tally>> {
        self.by_event.lock().unwrap_or_else(PoisonError::into_inner)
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Three machines, of which those `present` take part. Each gets the slot with the most senders.
    fn settled(present: &[usize]) -> Vec<Option<Vec<usize>>> {
        let first = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let due = Instant::now() + Duration::from_secs(3);
        let used = [[vec![1, 2], vec![3]], [vec![], vec![4]], [vec![], vec![5]]];
        let busiest = |senders: &Senders| {
            let slot = (0..2).rev().max_by_key(|slot| senders[*slot].len());
            Ok(Choice { slots: Vec::from_iter(slot), ..Choice::default() })
        };
        let open = |machine: &usize| Census::open(first, *machine, 3).unwrap();
        let censuses = Vec::from_iter(present.iter().map(open));
        thread::scope(|scope| {
            let threads = Vec::from_iter(censuses.iter().map(|census| {
                let own = used[census.machine].to_vec();
                scope.spawn(move || census.settle(7, own, due, busiest).unwrap())
            }));
            threads.into_iter().map(|it| it.join().unwrap().map(|choice| choice.slots)).collect()
        })
    }

    #[test]
    fn all_machines_hit_the_link_that_is_busiest_among_them_all() {
        assert_eq!(settled(&[0, 1, 2]), [Some(vec![1]), Some(vec![1]), Some(vec![1])]);
    }

    #[test]
    fn a_silent_machine_is_left_out() {
        assert_eq!(settled(&[0, 1]), [Some(vec![0]), Some(vec![0])]);
    }

    #[test]
    fn without_the_first_machine_there_is_no_answer() {
        assert_eq!(settled(&[1, 2]), [None, None]);
    }
}

//! The hosts that the measured one talks to.

use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::Sender;
use std::time::{Duration, Instant};

use anyhow::Result;
use tessa_endpoint::{Address, Driver, Event, Outcome, Submission};

use crate::book::Book;
use crate::source::{Score, Source};

/// How often a host looks for due messages, as Tokio's timers do.
const TICK: Duration = Duration::from_millis(1);

/// What all threads of a run share.
pub struct Run {
    pub book: Book,
    pub began: OnceLock<Instant>,
    pub is_over: AtomicBool,
}

pub struct Peer<'a> {
    pub run: &'a Run,
    pub driver: Driver,
    pub endpoints: u16,
    pub hub: Address,
}

impl Peer<'_> {
    /// Opens its sessions and gives an empty score. Then it sends what its source makes, gives its score, and
    /// answers until the run is over.
    pub fn play(
        mut self,
        source: impl FnOnce(Instant) -> Source,
        scores: &Sender<Result<Score>>,
    ) -> Result<()> {
        for from in 0..self.endpoints {
            self.driver.connect(from, self.hub);
            let mut connected = None;
            while connected.is_none() {
                self.turn(|event| {
                    if let Event::Connected { result, .. } = event {
                        connected = Some(result);
                    }
                })?;
            }
            connected.transpose()?;
        }
        scores.send(Ok(Score::default()))?;
        self.answer_until(|run| run.began.get().is_some())?;
        let Some(mut source) = self.run.began.get().copied().map(source) else { return Ok(()) };
        let (mut score, mut unsettled) = (Score::default(), 0);
        while source.next_due().is_some() || unsettled > 0 {
            let (instant, now) = (Instant::now(), self.driver.clock().now());
            while let Some(number) = source.take_due(instant) {
                let (from, body) = (fastrand::u16(..self.endpoints), self.run.book.write(number));
                let plain = Submission::new(from, self.hub, body);
                self.driver.submit_at(Submission { tag: number as u64, ..plain }, now);
                unsettled += 1;
            }
            self.turn(|event| {
                if let Event::Settled(it) = event {
                    let at = (it.outcome == Outcome::Acknowledged).then(Instant::now);
                    source.note(
                        it.tag as usize,
                        at.ok_or_else(|| format!("{:?}", it.outcome)),
                        &mut score,
                    );
                    unsettled -= 1;
                }
            })?;
        }
        scores.send(Ok(score))?;
        self.answer_until(|_| false)
    }

    fn answer_until(&mut self, is_done: impl Fn(&Run) -> bool) -> Result<()> {
        while !is_done(self.run) && !self.run.is_over.load(Relaxed) {
            self.turn(drop)?;
        }
        Ok(())
    }

    fn turn(&mut self, mut other: impl FnMut(Event)) -> Result<()> {
        self.driver.turn(self.driver.clock().mono() + TICK)?;
        let now = self.driver.clock().mono();
        while let Some(event) = self.driver.next_event_at(now) {
            if let Event::Delivered(delivery) = event {
                self.run.book.check(&delivery.body);
                self.driver.acknowledge(delivery.token);
            } else {
                other(event);
            }
        }
        Ok(())
    }
}

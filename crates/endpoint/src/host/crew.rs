//! A host's threads, as its callers reach them.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use tessa_clock::Clock;
use tessa_wire::IsdAs;

use super::arrivals::AnswerTime;
use super::worker::{Command, Order, Worker};
use crate::driver::Mailbox;
use crate::driver::lanes::{Assignment, FIRST, FirstLane, Lane, LaneId};
use crate::engine::Recalled;
use crate::{Address, Driver, Waker};

/// How long receipts wait for the application, so that its acknowledgements can share their packet.
const PROMPT: Duration = Duration::from_micros(500);
/// How often the first thread looks whether the others have ended.
const GLANCE: Duration = Duration::from_millis(1);

pub(super) struct Crew {
    pub clock: Clock,
    /// That of its endpoint 0.
    pub address: Address,
    assignment: Arc<Assignment>,
    desks: Arc<Desks>,
    first: Option<JoinHandle<()>>,
}

/// One for each lane that has been started, or is about to be.
struct Desks {
    each: Box<[OnceLock<Arc<Desk>>]>,
    /// Held while all lanes are told something, and while desks are added. So a new lane either inherits
    /// a change from the first, or finds it in its own mailbox.
    telling_all: Mutex<()>,
}

/// What one lane shares with the application's threads.
pub(super) struct Desk {
    pub mailbox: Mailbox<Command>,
    pub recalled: Recalled,
    pub answer_time: AnswerTime,
}

impl Desk {
    fn new(waker: Waker, recalled: Recalled) -> Arc<Desk> {
        Arc::new(Desk { mailbox: Mailbox::new(waker), recalled, answer_time: Default::default() })
    }
}

impl Crew {
    /// Starts the first thread, which starts others, up to `most` in all, if it needs them.
    pub fn start(mut driver: Driver, most: usize) -> io::Result<Crew> {
        let desk = Desk::new(driver.waker(), driver.serve_another_thread(PROMPT));
        let others = std::iter::repeat_with(OnceLock::new);
        let each = std::iter::once(Arc::clone(&desk).into()).chain(others).take(most).collect();
        let desks = Arc::new(Desks { each, telling_all: Mutex::new(()) });
        let lane = FirstLane::new(driver, most);
        let (clock, address, assignment) =
            (lane.clock().clone(), lane.address(0), lane.assignment());
        let (worker, (has_called, has_forked, sides)) =
            (Worker::new(lane, FIRST, desk), Default::default());
        let mut leader =
            Leader { worker, desks: Arc::clone(&desks), has_called, has_forked, sides };
        let first = thread::Builder::new().name("tessa-host".into()).spawn(move || {
            if let Err(error) = leader.run() {
                leader.worker.fail(&error);
            }
        })?;
        Ok(Crew { clock, address, assignment, desks, first: Some(first) })
    }

    /// The lane that opens sessions with `member`.
    pub fn lane_of(&self, member: IsdAs) -> LaneId {
        self.assignment.lane_of(member)
    }

    pub fn desk(&self, lane: LaneId) -> &Desk {
        self.desks.each[lane].get().expect("a lane has its desk before it has a member")
    }

    /// If the thread has ended, the command is dropped, and whoever waits for its reply sees that.
    pub fn tell(&self, lane: LaneId, command: Command) {
        self.desk(lane).mailbox.post(command);
    }

    /// Tells every lane, beginning with the first, ahead of whatever the caller tells any of them later.
    pub fn tell_all(&self, mut command: impl FnMut() -> Command) {
        let _telling = self.desks.lock();
        self.desks.iter().for_each(|desk| desk.mailbox.post(command()));
    }
}

/// Waits until the last acknowledgements have been sent.
impl Drop for Crew {
    fn drop(&mut self) {
        self.tell_all(|| Command::Order(Order::Stop));
        self.first.take().into_iter().for_each(join);
    }
}

fn join(thread: JoinHandle<()>) {
    if thread.join().is_err() {
        tracing::error!("a thread of the host panicked");
    }
}

impl Desks {
    fn iter(&self) -> impl Iterator<Item = &Arc<Desk>> {
        self.each.iter().map_while(OnceLock::get)
    }

    fn lock(&self) -> MutexGuard<'_, ()> {
        self.telling_all.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The first thread, which starts the others and outlasts them.
struct Leader {
    worker: Worker<FirstLane>,
    desks: Arc<Desks>,
    /// It has made the other desks, and started their lanes.
    has_called: bool,
    has_forked: bool,
    sides: Vec<JoinHandle<()>>,
}

impl Leader {
    fn run(&mut self) -> io::Result<()> {
        loop {
            match self.worker.run(|lane| lane.needs_help() && !self.has_called)? {
                None => self.call_for_help(),
                Some(Order::Fork) => self.fork(),
                Some(order @ Order::Spread(_)) if !self.has_forked => {
                    self.call_for_help();
                    self.worker.desk.mailbox.post(Command::Order(order));
                }
                Some(Order::Spread(reply)) => {
                    self.worker.lane.spread();
                    let _ = reply.send(());
                }
                Some(Order::Stop) => break,
            }
        }
        // The others may need a last parcel before they send.
        while !self.sides.iter().all(JoinHandle::is_finished) {
            self.worker.lane.turn(self.worker.lane.clock().mono() + GLANCE)?;
        }
        self.sides.drain(..).for_each(join);
        Ok(())
    }

    /// Makes the other desks. Their lanes start once this one has obeyed all that those have missed.
    fn call_for_help(&mut self) {
        if std::mem::replace(&mut self.has_called, true) {
            return;
        }
        let _adding = self.desks.lock();
        let wakers = std::iter::from_fn(|| Waker::new().inspect_err(go_without).ok());
        for (place, waker) in self.desks.each[FIRST + 1..].iter().zip(wakers) {
            place.get_or_init(|| Desk::new(waker, Recalled::default()));
        }
        self.worker.desk.mailbox.post(Command::Order(Order::Fork));
    }

    fn fork(&mut self) {
        self.has_forked = true;
        for (id, desk) in self.desks.iter().enumerate().skip(1) {
            let heir = self.worker.heir(id, Arc::clone(desk));
            let ties = (desk.mailbox.waker().clone(), desk.recalled.clone());
            let started = self.worker.lane.add_lane(ties, |lane| {
                thread::Builder::new().name(format!("tessa-host-{id}")).spawn(move || {
                    let mut worker = heir(lane);
                    if let Err(error) = worker.run(|_| false) {
                        worker.fail(&error);
                    }
                })
            });
            let Ok(thread) = started.inspect_err(go_without) else { break };
            self.sides.push(thread);
        }
        self.desks.iter().skip(1 + self.sides.len()).for_each(|desk| desk.mailbox.close());
    }
}

/// Nobody must wait for a lane that never starts.
impl Drop for Leader {
    fn drop(&mut self) {
        self.desks.iter().for_each(|desk| desk.mailbox.close());
    }
}

fn go_without(error: &io::Error) {
    tracing::warn!(%error, "the host cannot start another thread, and goes on with those that it has");
}

//! Runs a [`Seat`] on real sockets, a real disk and the real clock.
//!
//! One thread has the seat and its connections, and one saves Raft's file. The log has its usual threads.

mod key;
mod link;
mod report;
mod session;
#[cfg(test)]
mod tests;

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use tessa_clock::Clock;
use tokio::runtime::Builder;
use tokio::sync::{Mutex, mpsc, watch};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep_until, timeout};

pub use self::key::Key;
use self::link::Link;
pub use self::session::{Connection, Guest, Session};
use super::{Action, Done, Ended, Job, Limits, Packet, Role, Run, SEATS, Seat, Status, Store};
use crate::log::{Disk, Log, LogError, Setup};

/// How long a stop tries to hand the lead over, at the usual pace. After that an election is as quick.
const HAND_OVER: Duration = Duration::from_millis(500);
/// The most packets that wait for the seat. Their connections then wait.
const MAX_PACKETS: usize = 256;
/// The most that wait for a session. Each seat asks for one at a time.
const MAX_GUESTS: usize = 4 * SEATS;

pub struct Options {
    /// Where each seat listens.
    pub seats: [SocketAddr; SEATS],
    /// Its own place among those.
    pub seat: usize,
    pub key: Key,
    /// What all seats must have alike, such as their member and their ledger. A seat with other terms is refused.
    pub terms: String,
    pub limits: Limits,
}

/// A running seat. It stops when this is dropped.
pub struct Group {
    view: watch::Receiver<View>,
    wish: watch::Sender<Wish>,
    heirs: mpsc::Sender<usize>,
    guests: Mutex<mpsc::Receiver<Guest>>,
    links: Arc<[Link; SEATS]>,
    options: Arc<Options>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Wish {
    Lead,
    Follow,
    Stop,
}

/// A seat as it was a moment ago.
#[derive(Clone)]
pub struct View {
    /// As in [`Seat::lead`].
    pub lead: Option<(Log, u64)>,
    pub log: Option<Log>,
    pub runs: [Run; SEATS],
    pub status: Status,
    /// Why it has stopped by itself.
    pub ended: Option<Arc<Ended>>,
}

impl Group {
    /// Opens the seat's folder, and takes part. A group is [founded](Store::found) before.
    pub fn start(
        listener: TcpListener,
        disk: Arc<dyn Disk>,
        setup: Setup,
        options: Options,
    ) -> Result<Group, LogError> {
        let random = u128::from_be_bytes(setup.random[0]) as u64;
        let (mut store, found) = Store::open(Arc::clone(&disk), setup)?;
        let seat = Seat::new(options.seat, found, options.limits, random)?;
        store.start_writer()?;
        let ((show, view), (wish, wishes)) =
            (watch::channel(View::of(&seat)), watch::channel(Wish::Lead));
        let (guests, arrivals) = mpsc::channel(MAX_GUESTS);
        let (heirs, named) = mpsc::channel(1);
        let group = Group {
            view,
            wish,
            heirs,
            guests: arrivals.into(),
            links: Arc::default(),
            options: Arc::new(options),
        };
        let (links, options) = (Arc::clone(&group.links), Arc::clone(&group.options));
        let start = || {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            listener.set_nonblocking(true)?;
            let listener = {
                let _inside = runtime.enter();
                tokio::net::TcpListener::from_std(listener)?
            };
            let ((jobs, waiting), (done, ends)) =
                (mpsc::unbounded_channel(), mpsc::unbounded_channel());
            let saved = done.clone();
            let saver = thread::Builder::new()
                .name("group disk".into())
                .spawn(move || save(store, waiting, &saved))?;
            let driver = Driver { seat, links, show, wishes, heirs: named, jobs, done, ends };
            thread::Builder::new().name("group".into()).spawn(move || {
                let show = runtime.block_on(driver.run(listener, options, guests));
                let _ = saver.join();
                drop((runtime, show));
            })?;
            io::Result::Ok(())
        };
        start().map_err(disk.failed(""))?;
        Ok(group)
    }

    /// Is told of each change but those of the lags.
    pub fn view(&self) -> watch::Receiver<View> {
        self.view.clone()
    }

    /// Its own place among the seats.
    pub fn seat(&self) -> usize {
        self.options.seat
    }

    /// The random part of its [`Run`].
    pub fn run(&self) -> u64 {
        self.view.borrow().runs[self.seat()].random
    }

    /// Asks another seat for a session.
    pub async fn dial(&self, seat: usize) -> io::Result<Connection> {
        Ok(Connection(Box::new(link::dial(&self.options, seat, Some(self.run())).await?)))
    }

    /// The next seat that asks this one for a session. `None` once it has stopped.
    pub async fn guest(&self) -> Option<Guest> {
        self.guests.lock().await.recv().await
    }

    /// As in [`Seat::set_willing`].
    pub fn set_willing(&self, is_willing: bool) {
        let new = if is_willing { Wish::Lead } else { Wish::Follow };
        self.wish.send_if_modified(|old| *old != Wish::Stop && std::mem::replace(old, new) != new);
    }

    /// As in [`Seat::hand_to`].
    pub fn hand_to(&self, seat: usize) {
        let _ = self.heirs.try_send(seat);
    }

    /// Becomes unwilling, and waits until another seat leads, if any can.
    pub async fn hand_over(&self) {
        self.set_willing(false);
        let patience = self.view.borrow().status.outlook.pace.stretch(HAND_OVER);
        let _ = timeout(patience, self.view().wait_for(|it| it.status.role != Role::Leader)).await;
    }

    /// Takes no further part, and waits until the folder is closed.
    pub async fn stop(&self) {
        let mut view = self.view();
        self.wish.send_replace(Wish::Stop);
        while view.changed().await.is_ok() {}
    }
}

impl View {
    /// The seat that it takes for the leader.
    pub fn leader(&self) -> Option<usize> {
        match self.status.role {
            Role::Leader => Some(self.status.seat),
            Role::Follower(leader) => leader,
            Role::Founding | Role::Waiting(_) => None,
        }
    }

    fn of(seat: &Seat) -> View {
        let (lead, log) =
            (seat.lead().map(|(log, epoch)| (log.clone(), epoch)), seat.log().cloned());
        View { lead, log, runs: seat.runs(), status: seat.status(), ended: None }
    }

    /// Returns whether more than the lags has changed.
    fn renew(&mut self, seat: &Seat) -> bool {
        let new = View { ended: self.ended.take(), ..View::of(seat) };
        self.status.lags = new.status.lags;
        let old = std::mem::replace(self, new);
        let parts = |it: &View| (it.lead.as_ref().map(|it| it.1), it.log.is_some(), it.runs);
        old.status != self.status || parts(&old) != parts(self)
    }
}

struct Driver {
    seat: Seat,
    links: Arc<[Link; SEATS]>,
    show: watch::Sender<View>,
    wishes: watch::Receiver<Wish>,
    heirs: mpsc::Receiver<usize>,
    /// A seat has one save under way at most, and one job for each other seat and for itself.
    jobs: mpsc::UnboundedSender<Job>,
    done: mpsc::UnboundedSender<Done>,
    ends: mpsc::UnboundedReceiver<Done>,
}

impl Driver {
    /// Returns what tells the [`Group`] that it has stopped, by being dropped.
    async fn run(
        mut self,
        listener: tokio::net::TcpListener,
        options: Arc<Options>,
        guests: mpsc::Sender<Guest>,
    ) -> watch::Sender<View> {
        let (mut tasks, (packets, mut received)) =
            (JoinSet::<()>::new(), mpsc::channel::<Packet>(MAX_PACKETS));
        for seat in (0..SEATS).filter(|&it| it != options.seat) {
            let (links, options) = (Arc::clone(&self.links), Arc::clone(&options));
            tasks.spawn(async move { links[seat].run(&options, seat).await });
        }
        tasks.spawn(async move { link::listen(listener, options, packets, guests).await });
        let (clock, wanted, mut batch) = (Clock::system(), self.seat.wanted(), Vec::new());
        while self.act(&clock).await {
            tokio::select! {
                biased;
                wish = self.wishes.changed() => match wish.map(|()| *self.wishes.borrow()) {
                    Ok(Wish::Stop) | Err(_) => break,
                    Ok(wish) => self.seat.set_willing(wish == Wish::Lead),
                },
                Some(seat) = self.heirs.recv() => self.seat.hand_to(seat),
                Some(done) = self.ends.recv() => self.seat.hear(done, clock.mono()),
                _ = received.recv_many(&mut batch, MAX_PACKETS) => batch.drain(..).for_each(|it| self.seat.receive(it)),
                () = wanted.notified(), if self.seat.may_propose() => {}
                () = sleep_until(clock.instant(self.seat.wakes_at()).into()) => {}
            }
        }
        let (log, Driver { seat, show, .. }) = (self.seat.log().cloned(), self);
        drop(seat);
        show.send_modify(|it| (it.lead, it.log) = (None, None));
        if let Some(log) = log {
            // What it could not write is in Raft's file.
            let _ = log.close().await;
        }
        show
    }

    /// Returns whether the seat goes on.
    async fn act(&mut self, clock: &Clock) -> bool {
        for action in self.seat.poll(clock.now()) {
            match action {
                Action::Send(seat, packet) => self.links[seat].send(&packet),
                Action::Work(job) if job.is_read() => {
                    let done = self.done.clone();
                    spawn_blocking(move || drop(done.send(job.read())));
                }
                Action::Work(job) => {
                    let closed =
                        if let Some(log) = job.closes() { log.close().await } else { Ok(()) };
                    match closed {
                        Ok(()) => drop(self.jobs.send(job)),
                        Err(error) => drop(self.done.send(Done::failed(error))),
                    }
                }
                Action::End(why) => {
                    self.show.send_modify(|it| it.ended = Some(Arc::new(why)));
                    return false;
                }
            }
        }
        self.show.send_if_modified(|view| view.renew(&self.seat));
        // Its packets leave before it takes the next event.
        tokio::task::yield_now().await;
        true
    }
}

fn save(
    mut store: Store,
    mut jobs: mpsc::UnboundedReceiver<Job>,
    done: &mpsc::UnboundedSender<Done>,
) {
    while let Some(job) = jobs.blocking_recv() {
        let outcome = store.work(job);
        let _ = done.send(store.start_writer().map_or_else(Done::failed, |()| outcome));
    }
}

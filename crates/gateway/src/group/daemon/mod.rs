//! Runs a [`Seat`] on real sockets, a real disk and the real clock.
//!
//! One thread has the seat and its connections, and one saves Raft's file. The log has its usual threads.

mod key;
mod link;
#[cfg(test)]
mod tests;

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use tessa_clock::Clock;
use tessa_ops::Snapshot;
use tokio::runtime::Builder;
use tokio::sync::{mpsc, watch};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep_until, timeout};

pub use self::key::Key;
use self::link::Link;
use super::{Action, Done, Ended, Job, Limits, Packet, Role, Run, SEATS, Seat, Status, Store};
use crate::log::{Disk, Log, LogError, Setup};

/// How long a stop tries to hand the lead over. After that an election is as quick.
const HAND_OVER: Duration = Duration::from_millis(500);
/// The most packets that wait for the seat. Their connections then wait.
const MAX_PACKETS: usize = 256;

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
    is_willing: watch::Sender<bool>,
    links: Arc<[Link; SEATS]>,
    options: Arc<Options>,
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
        let ((show, view), (is_willing, wishes)) =
            (watch::channel(View::of(&seat)), watch::channel(true));
        let group = Group { view, is_willing, links: Arc::default(), options: Arc::new(options) };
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
            let driver = Driver { seat, links, show, wishes, jobs, done, ends };
            thread::Builder::new().name("group".into()).spawn(move || {
                let show = runtime.block_on(driver.run(listener, options));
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

    /// As in [`Seat::set_willing`].
    pub fn set_willing(&self, is_willing: bool) {
        self.is_willing.send_replace(is_willing);
    }

    /// Hands the lead over if it can, and waits until the folder is closed.
    pub async fn stop(self) {
        let mut view = self.view();
        self.set_willing(false);
        let _ = timeout(HAND_OVER, view.wait_for(|it| it.status.role != Role::Leader)).await;
        drop(self);
        while view.changed().await.is_ok() {}
    }

    /// Adds its metrics and its alarms. Seats are numbered from 1.
    pub fn report(&self, snapshot: &mut Snapshot) {
        let View { status, ended, .. } = self.view.borrow().clone();
        let (own, name) = (self.options.seat, |seat: usize| {
            format!("seat {} at {}", seat + 1, self.options.seats[seat])
        });
        let leader = match status.role {
            Role::Leader => Some(own),
            Role::Follower(leader) => leader,
            Role::Founding | Role::Waiting(_) => None,
        };
        snapshot.status("seat", own + 1);
        snapshot.status("leader", leader.map(|it| it + 1));
        snapshot.gauge("tessa_gateway_group_leads", &[], f64::from(leader == Some(own)));
        snapshot.counter("tessa_gateway_group_terms_total", &[], status.term);
        for (seat, lag) in (1..).zip(status.lags.into_iter().flatten()) {
            snapshot.gauge(
                "tessa_gateway_group_lag_entries",
                &[("seat", &format!("{seat}"))],
                lag as f64,
            );
        }
        match &status.role {
            Role::Founding => snapshot.alarm(
                "the group begins once both other seats have this log; start them on empty folders",
            ),
            Role::Waiting(seats) => seats.iter().for_each(|&it| {
                snapshot.alarm(format!(
                    "this seat takes no part until {} has answered, and one of the two has a log",
                    name(it)
                ));
            }),
            Role::Follower(None) => snapshot.alarm("the group has no leader"),
            _ if !status.is_current => {
                snapshot.alarm("this seat is catching up; replace or restore no other meanwhile")
            }
            _ => {}
        }
        for (seat, why) in
            self.links.iter().enumerate().filter_map(|(seat, it)| Some((seat, it.failure()?)))
        {
            snapshot.alarm(format!("{} cannot be reached: {why}", name(seat)));
        }
        status
            .missed
            .iter()
            .for_each(|&it| snapshot.alarm(format!("{} does not answer its leader", name(it))));
        for &seat in &status.foreign {
            snapshot.alarm(format!("{} has the log of another group", name(seat)));
        }
        status
            .failure
            .iter()
            .for_each(|why| snapshot.alarm(format!("this seat cannot save: {why}")));
        ended.iter().for_each(|why| snapshot.alarm(format!("this seat has stopped: {why}")));
    }
}

impl View {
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
    wishes: watch::Receiver<bool>,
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
    ) -> watch::Sender<View> {
        let (mut tasks, (packets, mut received)) =
            (JoinSet::<()>::new(), mpsc::channel::<Packet>(MAX_PACKETS));
        for seat in (0..SEATS).filter(|&it| it != options.seat) {
            let (links, options) = (Arc::clone(&self.links), Arc::clone(&options));
            tasks.spawn(async move { links[seat].run(&options, seat).await });
        }
        tasks.spawn(async move { link::listen(listener, options, packets).await });
        let (clock, wanted, mut batch) = (Clock::system(), self.seat.wanted(), Vec::new());
        while self.act(&clock).await {
            tokio::select! {
                biased;
                Some(done) = self.ends.recv() => self.seat.hear(done, clock.mono()),
                _ = received.recv_many(&mut batch, MAX_PACKETS) => batch.drain(..).for_each(|it| self.seat.receive(it)),
                wish = self.wishes.changed() => match wish {
                    Ok(()) => self.seat.set_willing(*self.wishes.borrow()),
                    Err(_) => break,
                },
                () = wanted.notified() => {}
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

//! Runs a state machine on the gateway's threads, by the real clock and log.
//!
//! Whoever has an event feeds it in under the lock, and then carries out the actions itself. So an event
//! costs no change of thread, and only timers and syncs need a task.

use std::future::pending;
use std::sync::{Mutex, MutexGuard};

use tessa_clock::{Clock, Mono, Now};
use tokio::sync::Notify;
use tokio::task::yield_now;
use tokio::time::sleep_until;

use crate::log::{Log, Seq};
use crate::settle::Machine;

pub(super) struct Driver<M> {
    pub clock: Clock,
    held: Mutex<Held<M>>,
    /// Tells [`run`](Self::run) that the machine wants to be polled sooner.
    sooner: Notify,
}

struct Held<M> {
    machine: M,
    /// What `run` waits for.
    awaited: (Option<Mono>, Option<Seq>),
}

impl<M: Machine> Driver<M> {
    pub fn new(machine: M, clock: Clock) -> Driver<M> {
        let held = Mutex::new(Held { machine, awaited: (None, None) });
        Driver { clock, held, sooner: Notify::new() }
    }

    /// Returns the event's result, and what is to be done.
    pub fn feed<T>(&self, event: impl FnOnce(&mut M, Now) -> T) -> (T, Vec<M::Action>) {
        let mut held = self.lock();
        let result = event(&mut held.machine, self.clock.now());
        let ((time, seq), awaited) = (held.machine.wanted(), held.awaited);
        if is_sooner(time, awaited.0) || is_sooner(seq, awaited.1) {
            held.awaited = (time, seq);
            self.sooner.notify_one();
        }
        (result, held.machine.actions())
    }

    /// Has it polled soon, on its own thread.
    pub fn wake(&self) {
        self.sooner.notify_one();
    }

    pub fn look<T>(&self, at: impl FnOnce(&M) -> T) -> T {
        at(&self.lock().machine)
    }

    /// Polls the machine whenever it wants that, and has `act` carry out what follows.
    pub async fn run(&self, log: &Log, act: impl Fn(Vec<M::Action>)) -> ! {
        loop {
            let (actions, (time, seq), now) = {
                let (mut held, now) = (self.lock(), self.clock.now());
                held.machine.poll(now);
                held.awaited = held.machine.wanted();
                (held.machine.actions(), held.awaited, now.mono)
            };
            act(actions);
            // A machine that works off a backlog in steps must let its thread serve between them.
            if time.is_some_and(|at| at <= now) {
                yield_now().await;
            }
            tokio::select! {
                biased;
                () = self.sooner.notified() => {}
                () = or_never(seq.map(|seq| log.synced(seq))) => {}
                () = or_never(time.map(|at| sleep_until(self.clock.instant(at).into()))) => {}
            }
        }
    }

    fn lock(&self) -> MutexGuard<'_, Held<M>> {
        // A machine that has found an invariant broken must give no further answer. The log has what counts.
        self.held.lock().unwrap_or_else(|_| std::process::abort())
    }
}

fn is_sooner<T: Ord>(wanted: Option<T>, awaited: Option<T>) -> bool {
    wanted.is_some_and(|wanted| awaited.is_none_or(|awaited| wanted < awaited))
}

async fn or_never(event: Option<impl Future<Output = ()>>) {
    match event {
        Some(event) => event.await,
        None => pending().await,
    }
}

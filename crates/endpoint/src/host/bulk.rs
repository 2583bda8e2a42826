//! Has an endpoint's bulk sends take turns.

use std::future::pending;
use std::sync::{Arc, Mutex};

use tessa_clock::{Clock, Deadline};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::{Report, SendError};
use crate::pacing::{Fate, Lines, Past, Seat};
use crate::{Address, NotSent};

/// Whether a message yields to others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Priority {
    /// It passes the host's other messages to its receiver. That is for the few that steer the rest, and so must not wait
    /// behind them: a credit, a reset, the statement of a policy.
    Control,
    /// It neither passes nor yields.
    #[default]
    Normal,
    /// It leaves after the host's other messages to its receiver, which leave it a sixteenth of the line.
    Low,
    /// That too, and only so many are under way to one receiver that they take half as long again as one alone.
    /// That keeps the queues short that other messages share with them, on the links and at the receiver.
    /// One whose turn does not come in time is [`NotSent::Busy`].
    Bulk,
}

impl Priority {
    pub(crate) fn yields(self) -> bool {
        matches!(self, Priority::Low | Priority::Bulk)
    }
}

pub(super) struct Bulk {
    lines: Mutex<Lines<Address, Arc<Notify>>>,
    clock: Clock,
}

/// Leaves the line when it is dropped.
struct Turn<'a> {
    seat: Option<Seat<Arc<Notify>>>,
    fate: Fate,
    clock: &'a Clock,
}

impl Bulk {
    pub fn new() -> Bulk {
        Bulk { lines: Mutex::default(), clock: Clock::system() }
    }

    /// Begins `send`, of so many `bytes`, once it is its turn.
    pub async fn pace<T>(
        &self,
        to: Address,
        bytes: usize,
        [leave_by, deadline]: [Deadline; 2],
        send: impl Future<Output = Report<T>>,
    ) -> Report<T> {
        let (clock, began, woken) = (&self.clock, Deadline::now(), Arc::new(Notify::new()));
        let seat = self.lines.lock().expect("nothing panics while it holds them").seat(
            to,
            true,
            Past::Untried,
            Default::default(),
        );
        let mut turn = Turn { seat: None, fate: Fate::Withdrawn, clock };
        let seat = turn.seat.insert(seat);
        wake(seat.join(Arc::clone(&woken), bytes, clock.mono()));
        let is_in_time = loop {
            match seat.turn().map(|at| clock.deadline(at)) {
                Some(at) if at.has_passed() => {
                    break seat.has_time(deadline.left(), Deadline::now() - began);
                }
                _ if leave_by.has_passed() => break false,
                at => {
                    _ = timeout(at.unwrap_or(leave_by).min(leave_by).left(), woken.notified()).await
                }
            }
        };
        if !is_in_time {
            return Report { result: Err(SendError::NotSent(NotSent::Busy)), paths: Vec::new() };
        }
        seat.set_out(clock.mono());
        let lapsing = async {
            while let Err(at) = seat.lapse(clock.mono()).map(wake) {
                sleep(at - clock.mono()).await;
            }
            pending().await
        };
        let report = tokio::select! {
            biased;
            report = send => report,
            never = lapsing => never,
        };
        turn.fate = match &report.result {
            Ok(_) => Fate::Answered,
            Err(why @ (SendError::Unknown(_) | SendError::NotSent(NotSent::Busy))) => {
                Fate::Failed(why.to_string())
            }
            // The next is to learn the same, and soon.
            Err(_) => Fate::Withdrawn,
        };
        report
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let fate = std::mem::replace(&mut self.fate, Fate::Withdrawn);
        wake(self.seat.take().map(|seat| seat.leave(fate, self.clock.mono())).unwrap_or_default());
    }
}

fn wake(sends: Vec<Arc<Notify>>) {
    sends.iter().for_each(|send| send.notify_one());
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn a_send_waits_for_its_turn_which_comes_when_the_last_is_dropped_or_late() {
        let (bulk, to) = (Bulk::new(), "1-1,10.0.0.1:1/0".parse().unwrap());
        let within = |ms| [Deadline::after(Duration::from_millis(ms)); 2];
        let quick = || async { Report { result: Ok(()), paths: Vec::new() } };
        for is_dropped in [true, false] {
            let mut hung = Box::pin(bulk.pace::<()>(to, 1, within(60_000), pending()));
            timeout(Duration::ZERO, &mut hung).await.unwrap_err();
            let refused = bulk.pace(to, 1, within(10), quick()).await.result;
            assert_eq!(refused, Err(SendError::NotSent(NotSent::Busy)));
            let hung = async move {
                if is_dropped {
                    drop(hung)
                } else {
                    drop(hung.await)
                }
                pending().await
            };
            let next = bulk.pace(to, usize::MAX, within(30_000), quick());
            let report = tokio::select! { biased; report = next => report, never = hung => never };
            assert_eq!(report.result, Ok(()));
        }
    }
}

//! The loop's one timer.
//!
//! The runtime's timers sit in a wheel, which wakes the process to move a far one closer, and again
//! where one has been put off. That was a third of an idle replica's wake-ups.

use std::io;
use std::time::{Duration, Instant};

use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};

use super::edge::Edge;

/// It rings up to twice this late, so that deadlines which are this close share a wake-up.
const SLACK: Duration = Duration::from_micros(250);

/// A timer of the kernel's, which rings once for each setting.
pub(super) struct Alarm {
    timer: TimerFd,
    expiry: Edge,
    rings_at: Option<Instant>,
}

impl Alarm {
    pub fn new() -> io::Result<Alarm> {
        let flags = TimerFlags::TFD_NONBLOCK | TimerFlags::TFD_CLOEXEC;
        let timer = TimerFd::new(ClockId::CLOCK_MONOTONIC, flags)?;
        Ok(Alarm { expiry: Edge::of(&timer)?, timer, rings_at: None })
    }

    /// Replaces the deadline.
    pub fn set(&mut self, deadline: Instant) -> io::Result<()> {
        if !self.rings_at.is_some_and(|at| (deadline..=deadline + 2 * SLACK).contains(&at)) {
            let after = deadline.saturating_duration_since(Instant::now()) + SLACK;
            let once = Expiration::OneShot(after.into());
            self.timer.set(once, TimerSetTimeFlags::empty())?;
            self.rings_at = Some(deadline + SLACK);
        }
        Ok(())
    }

    /// Waits for the deadline. It may also return for one that has been replaced.
    pub async fn rung(&mut self) -> io::Result<()> {
        // Each expiry is a new edge, so the descriptor need not be read.
        self.expiry.wait().await?;
        self.expiry.clear();
        self.rings_at = None;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn it_rings_for_each_deadline_and_not_for_one_that_was_put_off() {
        let mut alarm = Alarm::new().unwrap();
        for _ in 0..3 {
            let deadline = Instant::now() + Duration::from_millis(150);
            alarm.set(deadline + Duration::from_secs(3_600)).unwrap();
            alarm.set(deadline - Duration::from_millis(20)).unwrap();
            alarm.set(deadline).unwrap();
            alarm.rung().await.unwrap();
            assert!(Instant::now() >= deadline);
        }
    }
}

//! Waiting for sockets: asleep, except between the packets of a quick exchange.
//!
//! Waking a thread on an idle core takes about 40 µs in a virtual machine, and a round trip through
//! three routers has twelve of them. Staying awake costs a core, so it is only for traffic that gains
//! from it: where each packet answers the last, and so the delay sets the rate. See
//! `journal/one-sender.md`.

use std::io;
use std::time::{Duration, Instant};

use nix::errno::Errno;
use nix::poll::{PollFd, ppoll};

/// The longest wait of a quick exchange: twice a round trip in which every node sleeps.
const QUICK: Duration = Duration::from_millis(1);
/// So many turns in a row make an exchange. A message that comes at random, and its receipt, take
/// two turns with a chance of two thirds at most, so 16 of them do once in some 650 tries.
const TURNS: u8 = 32;
/// A wait that is no turn undoes so many. An exchange outlasts two in a row, such as keepalives.
const SETBACK: u8 = TURNS / 2;
/// A thread that gives way to other work gets its core back milliseconds later, whereas a sleeper
/// would be let in at once. After that it sleeps in its waits for so long.
const REST: Duration = Duration::from_secs(1);

/// Waits for one thread's descriptors.
#[derive(Debug, Default)]
pub struct Poller {
    /// Which descriptor ended each of the last two waits, if it was one alone.
    sources: [Option<usize>; 2],
    turns: u8,
    rests_until: Option<Instant>,
}

impl Poller {
    /// Returns once any of `fds` is ready, after `timeout`, or on a signal.
    pub fn wait(&mut self, fds: &mut [PollFd<'_>], timeout: Option<Duration>) -> io::Result<()> {
        if timeout.is_some_and(|timeout| timeout.is_zero()) {
            return poll(fds, timeout).map(drop);
        }
        let began = Instant::now();
        let awake = timeout.unwrap_or(QUICK).min(QUICK);
        let (mut is_ready, mut now) = (false, began);
        let stays_awake = self.is_in_exchange() && self.rests_until.is_none_or(|it| it <= began);
        while stays_awake && !is_ready && now - began < awake {
            // Whoever is to answer may be waiting for this very core.
            std::thread::yield_now();
            let before = std::mem::replace(&mut now, Instant::now());
            if now - before > QUICK {
                self.rests_until = Some(now + REST);
            }
            is_ready = poll(fds, Some(Duration::ZERO))?;
        }
        if !is_ready {
            poll(fds, timeout.map(|timeout| timeout.saturating_sub(began.elapsed())))?;
        }
        let mut ready = (0..fds.len()).filter(|at| fds[*at].any() == Some(true));
        self.note(ready.next().filter(|_| ready.next().is_none()), began.elapsed());
        Ok(())
    }

    fn is_in_exchange(&self) -> bool {
        self.turns >= TURNS
    }

    /// In an exchange, two sources take turns.
    fn note(&mut self, source: Option<usize>, waited: Duration) {
        let [before, last] = self.sources;
        let is_turn = source.is_some() && source == before && source != last && waited < QUICK;
        self.turns = match is_turn {
            true => (self.turns + 1).min(2 * TURNS),
            false => self.turns.saturating_sub(SETBACK),
        };
        self.sources = [last, source];
    }
}

/// Returns whether any is ready.
fn poll(fds: &mut [PollFd<'_>], timeout: Option<Duration>) -> io::Result<bool> {
    match ppoll(fds, timeout.map(Into::into), None) {
        Ok(ready) => Ok(ready > 0),
        Err(Errno::EINTR) => Ok(false),
        Err(errno) => Err(errno.into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of `waits` that are spent awake.
    fn awake(waits: impl ExactSizeIterator<Item = (usize, Duration)>) -> f64 {
        let (mut poller, all) = (Poller::default(), waits.len());
        let awake = waits.filter(|&(source, waited)| {
            poller.note(Some(source), waited);
            poller.is_in_exchange()
        });
        awake.count() as f64 / all as f64
    }

    #[test]
    fn only_a_quick_exchange_keeps_it_awake() {
        assert!(awake((0..10_000).map(|n| (n % 2, QUICK / 4))) > 0.99);
        assert_eq!(
            awake((0..10_000).map(|n| (n % 2, if n % 2 == 0 { QUICK } else { QUICK / 9 }))),
            0.0
        );
        assert_eq!(awake((0..10_000).map(|_| (0, QUICK / 4))), 0.0);
    }

    #[test]
    fn messages_that_come_at_random_and_their_receipts_are_no_exchange_at_any_rate() {
        let mut rng = fastrand::Rng::with_seed(1);
        for per_s in [500.0, 1000.0, 2000.0, 5000.0, 20_000.0, 100_000.0] {
            let (mut at, mut packets) = (Duration::ZERO, Vec::new());
            for _ in 0..50_000 {
                at += Duration::from_secs_f64(-(1.0 - rng.f64()).ln() / per_s);
                packets.extend([(at, 0), (at + Duration::from_micros(100), 1)]);
            }
            packets.sort();
            let share = awake(packets.windows(2).map(|two| (two[1].1, two[1].0 - two[0].0)));
            assert!(share < 0.01, "awake for {share} of the waits at {per_s} a second");
        }
    }
}

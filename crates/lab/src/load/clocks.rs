//! Measures how far this machine's clock is from the first machine's, as NTP does.
//!
//! A delay is the receiver's time less the sender's, so each machine moves its time 0 by its
//! offset. What remains is at most half the round trip of the measurement, plus the drift since.

use std::collections::VecDeque;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::Duration;

use tessa_check::history::Nanos;

use super::{lock, now};
use crate::layout::Machine;

/// The latest comparisons with the first machine's clock. Dropping it ends its thread.
pub struct Clocks(Arc<Mutex<VecDeque<Offset>>>);

/// This machine's clock less the first machine's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Offset {
    /// The best guess.
    pub nanos: i64,
    /// How far the truth can be from it.
    pub error: Nanos,
}

/// Each machine answers the others on this port, just below the nodes' own.
pub const PORT: u16 = 1999;
const EVERY: Duration = Duration::from_millis(500);
const KEPT: usize = 16;

impl Clocks {
    /// Of several machines, all but the first ask it. All answer, so that witnesses can time the way to them.
    pub fn start(machines: &[Machine], machine: usize) -> io::Result<Clocks> {
        let samples =
            Arc::new(Mutex::new(VecDeque::from_iter((machine == 0).then(Offset::default))));
        if machines.len() > 1 {
            let first = SocketAddr::new(machines[0].ip, PORT);
            for port in [PORT].into_iter().chain((machine > 0).then_some(0)) {
                let socket = UdpSocket::bind((machines[machine].ip, port))?;
                socket.set_read_timeout(Some(EVERY))?;
                let samples = Arc::downgrade(&samples);
                let work = move || match port {
                    PORT => answer(&socket, &samples),
                    _ => ask(&socket, first, &samples),
                };
                thread::Builder::new().name("clocks".into()).spawn(work)?;
            }
        }
        Ok(Clocks(samples))
    }

    /// The surest of the latest measurements; `None` if the first machine never answered.
    pub fn offset(&self) -> Option<Offset> {
        lock(&self.0).iter().copied().min_by_key(|offset| offset.error)
    }
}

/// A question is the asker's time and eight bytes of room, so no answer is longer than its question.
fn answer(socket: &UdpSocket, run: &Weak<Mutex<VecDeque<Offset>>>) {
    let mut datagram = [0; 16];
    while run.strong_count() > 0 {
        if let Ok((16, asker)) = socket.recv_from(&mut datagram) {
            datagram[8..].copy_from_slice(&now().to_be_bytes());
            // A lost answer is only a sample less.
            let _ = socket.send_to(&datagram, asker);
        }
    }
}

fn ask(socket: &UdpSocket, first: SocketAddr, samples: &Weak<Mutex<VecDeque<Offset>>>) {
    let exchange = || {
        let mut datagram = (u128::from(now()) << 64).to_be_bytes();
        socket.send_to(&datagram, first).ok()?;
        socket.recv_from(&mut datagram).ok().filter(|reply| *reply == (16, first))?;
        let times = u128::from_be_bytes(datagram);
        Some(Offset::of((times >> 64) as Nanos, times as Nanos, now()))
    };
    loop {
        let offset = exchange();
        let Some(samples) = samples.upgrade() else { return };
        let mut samples = lock(&samples);
        samples.extend(offset);
        if samples.len() > KEPT {
            samples.pop_front();
        }
        drop(samples);
        thread::sleep(EVERY);
    }
}

impl Offset {
    /// The other clock read `theirs` at some moment between our `asked` and `answered`.
    fn of(asked: Nanos, theirs: Nanos, answered: Nanos) -> Offset {
        let nanos = asked.midpoint(answered).wrapping_sub(theirs).cast_signed();
        Offset { nanos, error: answered.abs_diff(asked).div_ceil(2) }
    }

    /// How wrong this offset can have been at any time until `later` was measured.
    pub fn error_until(self, later: Offset) -> Nanos {
        self.error.max(self.nanos.abs_diff(later.nanos).saturating_add(later.error))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_true_offset_lies_within_the_error_and_drift_widens_it() {
        // Our clock is 500 ahead; the question takes 30 and the answer 10.
        let first = Offset::of(1500, 1030, 1540);
        assert_eq!(first, Offset { nanos: 490, error: 20 });
        assert_eq!(first.error_until(Offset { nanos: 590, error: 5 }), 105);
    }
}

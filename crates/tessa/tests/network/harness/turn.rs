//! How many labs run at once.

use std::sync::{Condvar, Mutex};
use std::thread::available_parallelism;

static RUNNING: Mutex<usize> = Mutex::new(0);
static ENDED: Condvar = Condvar::new();

/// The right to run a lab, until it is dropped.
pub struct Turn(());

/// A loaded lab takes about half a core, and many have time limits, so each gets two cores. A small machine
/// runs up to four, though the test runner starts no more tests than there are cores.
fn at_once() -> usize {
    available_parallelism().map_or(0, |cores| cores.get() / 2).max(4)
}

/// Waits until there is room for a lab. `Lab::up` and `play` take their turn themselves.
pub fn turn() -> Turn {
    let most = at_once();
    *ENDED.wait_while(RUNNING.lock().unwrap(), |running| *running >= most).unwrap() += 1;
    Turn(())
}

impl Drop for Turn {
    fn drop(&mut self) {
        *RUNNING.lock().unwrap() -= 1;
        ENDED.notify_one();
    }
}

//! How many labs run at once.

use std::sync::{Condvar, Mutex};

/// A lab takes about half a core, so the test runner's one test per core suits it. This bounds what all of
/// them ask of the one disk.
const AT_ONCE: usize = 4;

static RUNNING: Mutex<usize> = Mutex::new(0);
static ENDED: Condvar = Condvar::new();

/// The right to run a lab, until it is dropped.
pub struct Turn(());

/// Waits until there is room for a lab. `Lab::up` and `play` take their turn themselves.
pub fn turn() -> Turn {
    *ENDED.wait_while(RUNNING.lock().unwrap(), |running| *running == AT_ONCE).unwrap() += 1;
    Turn(())
}

impl Drop for Turn {
    fn drop(&mut self) {
        *RUNNING.lock().unwrap() -= 1;
        ENDED.notify_one();
    }
}

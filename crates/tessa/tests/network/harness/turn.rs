//! How many labs run at once.

use std::sync::{Condvar, Mutex};

/// A lab takes about half a core, so the test runner's one test per core suits it. This bounds
/// what all of them ask of the one disk.
const PLACES: usize = 4;

/// Held by the test that is next, so that one which needs every place is not passed for ever.
static NEXT: Mutex<()> = Mutex::new(());
static FREE: Mutex<usize> = Mutex::new(PLACES);
static FREED: Condvar = Condvar::new();

/// The right to run a lab, until it is dropped.
pub struct Turn(usize);

/// Waits until there is room for a lab. `Lab::up` and `play` take their turn themselves.
pub fn turn() -> Turn {
    take(1)
}

/// Waits until no other lab runs.
pub(super) fn turn_alone() -> Turn {
    take(PLACES)
}

fn take(places: usize) -> Turn {
    let _next = NEXT.lock().unwrap();
    *FREED.wait_while(FREE.lock().unwrap(), |free| *free < places).unwrap() -= places;
    Turn(places)
}

impl Drop for Turn {
    fn drop(&mut self) {
        *FREE.lock().unwrap() += self.0;
        FREED.notify_one();
    }
}

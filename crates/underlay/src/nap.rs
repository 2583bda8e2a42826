//! Sleeping between rounds.

use std::time::Duration;

use nix::sys::prctl::set_timerslack;

/// Sleeps for at most `time`, and at least three quarters of it.
///
/// The leeway lets the kernel wake many processes with one timer interrupt, which is dear in a
/// virtual machine.
pub fn nap(time: Duration) {
    let leeway = time / 4;
    // A refusal only costs the saving.
    _ = set_timerslack(leeway.as_nanos() as _);
    std::thread::sleep(time - leeway);
    // Zero restores the default.
    _ = set_timerslack(0);
}

//! Running as process 1 of a container.
//!
//! The kernel drops every signal to that process for which it has no handler, and leaves it all orphans to reap.
//! So it stays behind to do only that, and the command runs in a child, as it would anywhere.

use nix::errno::Errno;
use nix::sys::signal::{SigSet, SigmaskHow, Signal, kill};
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::{ForkResult, Pid, fork};

const PASSED_ON: [Signal; 4] = [Signal::SIGTERM, Signal::SIGINT, Signal::SIGHUP, Signal::SIGQUIT];

/// Returns in a process that is not the first. The process must have one thread.
#[expect(unsafe_code)]
pub fn step_aside() -> nix::Result<()> {
    if std::process::id() != 1 {
        return Ok(());
    }
    // A signal that is blocked is kept, even for process 1.
    let heard = SigSet::from_iter(PASSED_ON) | Signal::SIGCHLD;
    let before = heard.thread_swap_mask(SigmaskHow::SIG_BLOCK)?;
    // SAFETY: there is no other thread.
    let ForkResult::Parent { child } = unsafe { fork() }? else { return before.thread_set_mask() };
    loop {
        match heard.wait()? {
            Signal::SIGCHLD => {
                if let Some(code) = reap(child)? {
                    std::process::exit(code);
                }
            }
            signal => kill(child, signal)?,
        }
    }
}

/// Returns the status of `child` as a shell gives it, once that has ended.
fn reap(child: Pid) -> nix::Result<Option<i32>> {
    loop {
        match waitpid(None, Some(WaitPidFlag::WNOHANG)) {
            Ok(WaitStatus::Exited(pid, code)) if pid == child => return Ok(Some(code)),
            Ok(WaitStatus::Signaled(pid, by, _)) if pid == child => {
                return Ok(Some(128 + by as i32));
            }
            Ok(WaitStatus::StillAlive) => return Ok(None),
            // That is an orphan which a signal with no name has ended.
            Ok(_) | Err(Errno::EINVAL) => {}
            Err(error) => return Err(error),
        }
    }
}

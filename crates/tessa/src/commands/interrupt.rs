//! SIGTERM, SIGINT and SIGHUP, for the commands that have something to finish first.

use std::io;
use std::time::Duration;

use nix::libc;
use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

/// How long a command has to finish. It may be stuck on a disk, or on output that nobody reads.
const GRACE: Duration = Duration::from_secs(10);
const LAST_WORDS: Duration = Duration::from_secs(3);

/// Holds the exit code that a shell gives for the signal, once one has come.
pub struct Interrupt(watch::Receiver<Option<u8>>);

impl Interrupt {
    /// Catches them on a thread of its own, which ends the process with `if_stuck` after [`GRACE`].
    /// `last_words` runs for the end of that time.
    pub fn catch(
        if_stuck: u8,
        last_words: impl FnOnce() + Send + 'static,
    ) -> io::Result<Interrupt> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (mut terminate, mut interrupt, mut hangup) = {
            let _entered = runtime.enter();
            let hangup = (!is_under_nohup()).then(|| signal(SignalKind::hangup())).transpose()?;
            (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?, hangup)
        };
        let (tell, told) = watch::channel(None);
        std::thread::Builder::new().name("signals".into()).spawn(move || {
            let kind = runtime.block_on(async {
                tokio::select! {
                    _ = terminate.recv() => SignalKind::terminate(),
                    _ = interrupt.recv() => SignalKind::interrupt(),
                    Some(()) = async { hangup.as_mut()?.recv().await } => SignalKind::hangup(),
                }
            });
            tell.send_replace(Some(128 + kind.as_raw_value() as u8));
            std::thread::sleep(GRACE - LAST_WORDS);
            _ = std::thread::Builder::new().spawn(last_words);
            std::thread::sleep(LAST_WORDS);
            std::process::exit(if_stuck.into());
        })?;
        Ok(Interrupt(told))
    }

    /// Waits for `work`, unless a signal comes or has come. The error is then the shell's code for it.
    pub async fn unless_caught<T>(&mut self, work: impl Future<Output = T>) -> Result<T, u8> {
        tokio::select! {
            biased;
            Ok(code) = self.0.wait_for(Option::is_some) => Err(code.unwrap_or_default()),
            done = work => Ok(done),
        }
    }
}

/// Whether SIGHUP is ignored, which catching it would undo.
#[expect(unsafe_code)]
fn is_under_nohup() -> bool {
    // SAFETY: zeroes are a valid sigaction, and without a new action the call only fills in the old.
    unsafe {
        let mut old: libc::sigaction = std::mem::zeroed();
        libc::sigaction(libc::SIGHUP, std::ptr::null(), &mut old) == 0
            && old.sa_sigaction == libc::SIG_IGN
    }
}

//! Which of a thread's sockets have dropped packets, so that their lines are not blamed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_underlay::Socket;

use crate::watch::Watch;

/// Each socket costs a system call, and losses are judged by the second.
const ASK_EVERY: Duration = Duration::from_millis(400);

#[derive(Default)]
pub struct Overflows {
    /// By socket, the kernel's count when it was last asked.
    counts: BTreeMap<usize, u32>,
    ask_at: Mono,
}

impl Overflows {
    pub fn tell<'a>(
        &mut self,
        now: Mono,
        sockets: impl Iterator<Item = (usize, &'a Arc<Socket>)>,
        watch: &mut Watch,
    ) {
        if now < self.ask_at {
            return;
        }
        self.ask_at = now + ASK_EVERY;
        for (at, socket) in sockets {
            let count = socket.overflows().unwrap_or(0);
            if self.counts.insert(at, count).unwrap_or(0) != count {
                watch.overflowed(now, at);
            }
        }
    }
}

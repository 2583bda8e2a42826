//! Tasks that wait for the disk.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

use tokio::sync::watch;

use super::Seq;

/// The number is kept twice, since reading a channel's takes a lock, and each payment asks several times.
pub(super) struct Waiters(watch::Sender<Seq>, AtomicU64);

impl Waiters {
    pub fn new(durable: Seq) -> Waiters {
        Waiters(watch::Sender::new(durable), durable.into())
    }

    pub fn durable(&self) -> Seq {
        self.1.load(Acquire)
    }

    pub fn reached(&self, durable: Seq) {
        self.1.store(durable, Release);
        self.0.send_if_modified(|old| std::mem::replace(old, durable) != durable);
    }

    pub async fn wait_for(&self, seq: Seq) {
        let _ = self.0.subscribe().wait_for(|&durable| durable >= seq).await;
    }
}

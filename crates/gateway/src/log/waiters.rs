//! Tasks that wait for the disk.

use tokio::sync::watch;

use super::Seq;

pub(super) struct Waiters(watch::Sender<Seq>);

impl Waiters {
    pub fn new(durable: Seq) -> Waiters {
        Waiters(watch::Sender::new(durable))
    }

    pub fn durable(&self) -> Seq {
        *self.0.borrow()
    }

    pub fn reached(&self, durable: Seq) {
        self.0.send_if_modified(|old| std::mem::replace(old, durable) != durable);
    }

    pub async fn wait_for(&self, seq: Seq) {
        let _ = self.0.subscribe().wait_for(|&durable| durable >= seq).await;
    }
}

//! Withdraws a send that nobody waits for any more, or whose name has gone astray.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::Poll;

use tokio::sync::oneshot;

use super::crew::Crew;
use super::worker::Command;
use crate::driver::lanes::LaneId;
use crate::{NotSent, Outcome, Settled, Unknown};

/// Takes effect when it is dropped, unless its tag is 0.
pub(super) struct Withdrawal<'a> {
    pub crew: &'a Crew,
    pub lane: LaneId,
    pub tag: u64,
}

impl Withdrawal<'_> {
    /// A tag that no other send of this process has.
    pub fn new_tag() -> u64 {
        static NEXT: AtomicU64 = AtomicU64::new(1);
        NEXT.fetch_add(1, Ordering::Relaxed)
    }

    /// Waits for the send's `end`, and brings it about once `astray` is ready. Only the engine knows whether the
    /// message had left by then. From then on it never ends as busy, which would have it submitted again.
    pub async fn once(
        mut self,
        astray: Pin<&mut impl Future<Output = ()>>,
        mut end: oneshot::Receiver<Settled>,
    ) -> Option<Settled> {
        tokio::select! {
            biased;
            settled = &mut end => {
                self.tag = 0;
                return settled.ok();
            }
            () = astray => drop(self),
        }
        let mut settled = end.await.ok()?;
        match &mut settled.outcome {
            Outcome::NotSent(why @ (NotSent::Closed | NotSent::Busy)) => *why = NotSent::Withdrawn,
            Outcome::Unknown(why @ Unknown::SessionEnded) => *why = Unknown::Withdrawn,
            _ => {}
        }
        Some(settled)
    }
}

/// Whether a message is to be withdrawn before it is even submitted.
pub(super) async fn is_due(mut astray: Pin<&mut impl Future<Output = ()>>) -> bool {
    poll_fn(|cx| Poll::Ready(astray.as_mut().poll(cx).is_ready())).await
}

impl Drop for Withdrawal<'_> {
    fn drop(&mut self) {
        if self.tag != 0 {
            self.crew.tell(self.lane, Command::Withdraw(self.tag));
        }
    }
}

//! Withdraws a send that nobody waits for any more.

use std::sync::atomic::{AtomicU64, Ordering};

use super::crew::Crew;
use super::worker::Command;
use crate::driver::lanes::LaneId;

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

    /// The send has ended.
    pub fn cancel(&mut self) {
        self.tag = 0;
    }
}

impl Drop for Withdrawal<'_> {
    fn drop(&mut self) {
        if self.tag != 0 {
            self.crew.tell(self.lane, Command::Withdraw(self.tag));
        }
    }
}

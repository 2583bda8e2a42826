//! Counts what HTTP/2 keeps for a connection's calls towards the bound on all clients' backlogs.
//!
//! Its tables keep their greatest size for as long as the connection lasts. So a client gives that
//! memory back by connecting anew, and is behind only once it is due to.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use crate::backlog::{Backlog, Charge};

/// Measured: a stream, its frames in both directions, and its place in our queues.
const CALL_BYTES: usize = 2 << 10;

/// The limit on connections bounds these, and a stock daemon's lookup takes no more.
const FREE_CALLS: usize = 8;

/// Shorter than any client may be behind, so that room is made before one is closed.
const LOOK_GAP: Duration = Duration::from_millis(500);

/// One connection's.
pub(super) struct Tables {
    backlog: Arc<Backlog>,
    /// The client's backlog once it has been asked to go, and until then one that nobody is closed for.
    account: Arc<Backlog>,
    most_calls: usize,
    charge: Option<Charge>,
    look_at: Instant,
}

impl Tables {
    pub fn new(backlog: Arc<Backlog>) -> Tables {
        let account = Backlog::within(backlog.total());
        Tables { backlog, account, most_calls: FREE_CALLS, charge: None, look_at: Instant::now() }
    }

    pub fn make_room_for(&mut self, calls: usize) {
        if calls > self.most_calls {
            self.most_calls = calls;
            self.count();
        }
    }

    /// Returns, once, when the client must be asked to go. It is safe to cancel.
    pub async fn are_wanted_back(&mut self) {
        if self.charge.is_none() || Arc::ptr_eq(&self.account, &self.backlog) {
            return std::future::pending().await;
        }
        loop {
            sleep_until(self.look_at).await;
            self.look_at = Instant::now() + LOOK_GAP;
            if self.backlog.total().excess() > 0 {
                self.account = self.backlog.clone();
                return self.count();
            }
        }
    }

    fn count(&mut self) {
        self.charge = Some(self.account.charge((self.most_calls - FREE_CALLS) * CALL_BYTES));
    }
}

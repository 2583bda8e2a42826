//! Payments through any seat of a [group](crate::group), whose leader alone runs the sender and the receiver.
//!
//! Each seat, also the leader's own, has a **session** with the present lead: a connection that keeps its order, and
//! may end at any time. A lead ends that of a seat which it [misses](crate::group::Seat::misses), since calls for a key
//! wait behind its holder's. What a seat has taken outlasts its sessions:
//!
//! - A client's request is relayed again in each, with the time that it has waited, by [`Requests`].
//! - A peer's offer stays with its [`Holder`], which asks the lead before it hands the message over.

mod holder;
mod requests;
mod wire;

use std::collections::VecDeque;
use std::time::Duration;

use tessa_clock::Mono;

pub(crate) use self::holder::{Holder, HolderAction};
pub(crate) use self::requests::{Relayed, Requests};
use super::Origin;
use crate::group::Outlook;
use crate::log::{Barrier, Log};

/// The time within which a take-over should give each seat a session, at the usual pace.
const TAKE_OVER: Duration = Duration::from_secs(1);

/// A lead's replies. A former leader does not know that it is one, so **only a verdict is given on its own word.**
/// Any other reply waits for a commit that begins after it, and is lost with the lead.
pub(crate) struct Replies<T> {
    log: Log,
    waiting: VecDeque<(Barrier, T)>,
    ready: Vec<T>,
}

impl<T> Replies<T> {
    pub fn new(log: Log) -> Replies<T> {
        Replies { log, waiting: VecDeque::new(), ready: Vec::new() }
    }

    pub fn add(&mut self, reply: T, is_verdict: bool) {
        match is_verdict {
            true => self.ready.push(reply),
            false => self.waiting.push_back((self.log.barrier(), reply)),
        }
    }

    /// Those that may be given now.
    pub fn take(&mut self) -> Vec<T> {
        while let Some((_, reply)) = self.waiting.pop_front_if(|it| self.log.has_passed(it.0)) {
            self.ready.push(reply);
        }
        std::mem::take(&mut self.ready)
    }
}

/// What a seat's two sides share: names for what it takes, and whether it has a session.
struct Link {
    last: Origin,
    /// From one name to the next.
    step: u64,
    /// Since when it has had none.
    lost_at: Option<Mono>,
    outlook: Outlook,
}

impl Link {
    fn new(run: u64, now: Mono) -> Link {
        Link {
            last: Origin { run, number: 0 },
            step: 1,
            lost_at: Some(now),
            outlook: Outlook::default(),
        }
    }

    fn next(&mut self) -> Origin {
        self.last.number += self.step;
        self.last
    }

    fn connect(&mut self) {
        self.lost_at = None;
    }

    fn disconnect(&mut self, now: Mono) {
        self.lost_at.get_or_insert(now);
    }

    fn is_up(&self) -> bool {
        self.lost_at.is_none()
    }

    /// Whether a take-over should have ended by now.
    fn is_overdue(&self, now: Mono) -> bool {
        self.lost_at.is_some_and(|at| at + self.outlook.pace.stretch(TAKE_OVER) <= now)
    }
}

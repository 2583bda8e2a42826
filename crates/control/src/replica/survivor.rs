//! How a replica that starts without a majority comes to do its member's work all the same.
//!
//! Its disk may be old or empty, and no sibling can tell it what it has missed. All of that is
//! signed, so other members can: neighbours have the trust material, and cores the member's
//! withdrawals. Link states need no step here, since no link is served without a fresh report.
//! None of this makes it a voter. It acknowledges nothing until it has caught up with its siblings.

use std::time::Duration;

use tessa_clock::Mono;
use tessa_store::State;

use crate::context::{Cx, Footing};

/// How long it waits for a majority. Replicas that start together have found each other by then.
const ALONE_AFTER: Duration = Duration::from_secs(3);

/// How long it waits for the other members once it has reached one. That is a call to each of a
/// core's three replicas, and a comparison of trust. Whoever has not answered may be dead.
const ASKS_FOR: Duration = Duration::from_secs(3);

pub(super) struct Survivor {
    alone_from: Mono,
    asks_until: Mono,
}

impl Survivor {
    pub fn new(now: Mono) -> Survivor {
        Survivor { alone_from: now + ALONE_AFTER, asks_until: Mono::NEVER }
    }

    /// The footing that the replica has now. `has_heard_all` tells whether all that were asked have answered.
    pub fn footing(&mut self, cx: &Cx, has_heard_all: impl FnOnce() -> bool) -> Footing {
        let now = cx.now.mono;
        match cx.footing {
            _ if cx.store.state() != State::CatchingUp => Footing::Informed,
            Footing::AwaitsSiblings if self.alone_from <= now && !cx.has_majority() => {
                Footing::AsksOthers
            }
            Footing::AsksOthers if cx.connected().any(|it| it.isd_as != cx.me) => {
                self.asks_until = self.asks_until.min(now + ASKS_FOR);
                match self.asks_until <= now || has_heard_all() {
                    true => Footing::Informed,
                    false => Footing::AsksOthers,
                }
            }
            footing => footing,
        }
    }

    /// When time alone may next change that.
    pub fn deadline(&self, cx: &Cx) -> Mono {
        let at = match cx.footing {
            Footing::AwaitsSiblings => self.alone_from,
            Footing::AsksOthers => self.asks_until,
            Footing::Informed => Mono::NEVER,
        };
        if cx.now.mono < at { at } else { Mono::NEVER }
    }
}

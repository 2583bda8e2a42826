//! A session's attempts to open.

use std::time::Duration;

use tessa_clock::Mono;

use super::SessionKey;
use crate::NotSent;
use crate::engine::channel::Greeting;
use crate::engine::sender::recovery::Sent;
use crate::engine::sender::tuning::{PROMISE, RETRY};
use crate::session::Identity;

/// The wait for a welcome while no message needs it. Sessions are opened ahead of need by the
/// hundred, and their handshakes queue at both ends.
pub const LEISURE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Hello {
    /// Made when there is a path to send it on.
    pub greeting: Option<Greeting>,
    /// Why it has not succeeded, if the peer has given a sign.
    pub obstacle: Option<NotSent>,
    /// Until when each call of `connect` waits to hear that the session is open.
    pub connects: Vec<Mono>,
    /// The older session that the peer seems to have forgotten.
    pub replaces: Option<SessionKey>,
    /// The packet of that session which was refused.
    pub refused: Option<Sent>,
    pub attempts: u8,
    pub first_at: Mono,
    /// When the greeting was made.
    greeted_at: Mono,
    /// When the last attempt counts as lost, and when the next is due if no message waits.
    overdue_at: Mono,
    leisure_at: Mono,
}

impl Hello {
    /// When the next attempt is due. One `is_urgent` if a message waits.
    pub fn due(&self, is_urgent: bool) -> Mono {
        if is_urgent { self.overdue_at } else { self.leisure_at }
    }

    /// No attempt can be made before then.
    pub fn put_off(&mut self, until: Mono) {
        (self.overdue_at, self.leisure_at) = (until, until);
    }

    pub fn set_greeting(&mut self, greeting: Greeting, now: Mono) {
        (self.greeting, self.greeted_at) = (Some(greeting), now);
    }

    /// An attempt leaves on a path with this `rto`. Returns how many went before it.
    pub fn on_attempt(&mut self, rto: Duration, now: Mono) -> u8 {
        let earlier = self.attempts;
        self.overdue_at = now + if earlier < 2 { rto } else { rto.max(RETRY) };
        self.leisure_at = now + rto.max(LEISURE);
        self.first_at = if earlier == 0 { now } else { self.first_at };
        self.attempts = earlier.saturating_add(1);
        earlier
    }

    /// Either end's credential is said to have failed, so a later handshake must have them as they are by then.
    /// That may be forged, so a greeting first has time for its welcome on any path, unless the `own` credential
    /// has changed. Returns whether it is dropped.
    pub fn forget_credentials(&mut self, own: &Identity, now: Mono) -> bool {
        self.greeting.take_if(|it| now - self.greeted_at >= PROMISE || !it.shows(own)).is_some()
    }
}

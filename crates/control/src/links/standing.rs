//! Keeps a server's reports fresh by the clock, so that its lookups neither ask nor wait for them.
//!
//! Each link is still judged by the age of its own report. This only says when asking is needless.

use std::time::Duration;

use tessa_clock::Mono;

use super::next_beat;
use super::round::{Round, ms};
use crate::context::Cx;

/// It goes on for so long after the last lookup.
const LINGER: Duration = ms(3_000);
/// Lookups wait for another answer from this long before the first report of the last lapses.
const MARGIN: Duration = ms(300);
/// Each of two cores must have answered within this time, so that one that lies cannot hide a link state.
const BOTH_WITHIN: Duration = ms(3_000);

#[derive(Default)]
pub(super) struct Standing {
    wanted_until: Mono,
    ask_at: Mono,
    is_seconds_turn: bool,
    /// There is a second core to ask.
    pub has_second: bool,
    /// When the first report lapses of the last answer whose link states we all had.
    whole_until: Mono,
}

impl Standing {
    pub fn on_answer(&mut self, whole_until: Mono) {
        self.whole_until = whole_until;
    }

    pub fn on_stopped(&mut self, length: Duration) {
        self.whole_until.backdate(length);
    }

    /// Until when the answers of these two spare lookups waiting.
    pub fn until(&self, first: &Round, second: &Round) -> Mono {
        let second = if self.has_second { second.answered_at() } else { Mono::NEVER };
        (first.answered_at().min(second) + BOTH_WITHIN).min(self.whole_until - MARGIN)
    }

    /// If a question is due, whether it is the second core's turn; and when to look again.
    pub fn poll(&mut self, cx: &Cx, is_wanted: bool) -> (Option<bool>, Mono) {
        let now = cx.now.mono;
        // The lookup that begins it asks for itself.
        let is_due = self.ask_at <= now && now < self.wanted_until;
        self.has_second |= now >= self.wanted_until && !cx.member.topology.core;
        if is_wanted {
            self.wanted_until = now + LINGER;
        } else if now >= self.wanted_until {
            return (None, Mono::NEVER);
        }
        if self.ask_at <= now {
            // A replica is awake then, for its speaker's heartbeat.
            self.ask_at = next_beat(cx.now, cx.me.isd(), Duration::ZERO);
        }
        self.is_seconds_turn ^= is_due;
        (is_due.then_some(self.is_seconds_turn), self.ask_at)
    }
}

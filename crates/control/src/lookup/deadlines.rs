//! Tells "busy" to the questions that would otherwise get their reply too late.

use std::time::Duration;

use tessa_clock::Mono;
use tessa_path::set::{Breadth, SetName};
use tessa_proto::tessa::lookup::Cause;

use super::admission::Request;
use super::replies::busy;
use super::{Lookup, TICK, readiness, sources};
use crate::context::Cx;
use crate::context::links::Freshness;

/// A question's reply has left this long after it was read. What was asked for one that is told "busy"
/// is still cached.
pub(super) const DEADLINE: Duration = Duration::from_millis(1_000);

/// The same for a whole set that is gathered from other members, which allows one more hop past a
/// silent core. It may have to be read anew for each try.
const DEADLINE_FOR_ALL: Duration = Duration::from_millis(1_300);

/// "Busy" is said at the last tick that leaves this much of each deadline for a late turn, or three
/// times as much as turns have lately been late.
const MARGIN: Duration = Duration::from_millis(200);
const MARGIN_FOR_ALL: Duration = Duration::from_millis(100);

/// A question is always given the time that a source nearby takes.
const LEAST_TIME: Duration = Duration::from_millis(200);

/// Between ticks, deadlines are looked at this often.
const LOOK_GAP: Duration = Duration::from_millis(50);

impl Lookup {
    /// Stands in for a tick that other work holds up, and returns whether it has sent anything. It
    /// gives no answer, since news of a link or a key may not have been read yet.
    pub fn reply_to_overdue(&mut self, cx: &mut Cx) -> bool {
        let now = cx.now.mono;
        let is_held_up = |tick: &Mono| self.looked_at.max(*tick) + LOOK_GAP <= now;
        let Some(tick) = self.next_tick.filter(is_held_up) else { return false };
        self.say_busy(cx, now - tick);
        let has_replies = !self.replies.is_empty();
        self.replies.flush(cx);
        has_replies
    }

    /// Says it to all who have had their time, at a tick that is so `late`.
    pub(super) fn say_busy(&mut self, cx: &Cx, late: Duration) {
        let (now, readiness) = (cx.now.mono, readiness(cx));
        self.looked_at = now;
        let late = late.max(cx.work.strain(now));
        let expected = self.conditions.expected_lateness(now);
        let wait_for = |name: SetName| {
            let (deadline, margin) = match name.breadth {
                Breadth::All if !name.local => (DEADLINE_FOR_ALL, MARGIN_FOR_ALL),
                _ => (DEADLINE, MARGIN.max(3 * expected)),
            };
            match readiness {
                Freshness::Stale => Duration::ZERO,
                _ => deadline.saturating_sub(TICK + margin.max(3 * late)).max(LEAST_TIME),
            }
        };
        let queued = self.admission.take_overdue(|it| it.arrived + wait_for(it.name) <= now);
        let mut overdue: Vec<_> = queued.into_iter().map(|r| (r, Cause::Overloaded)).collect();
        // A replica that has no round with a majority to show is cut off from its siblings.
        let unsynced = self.syncs.front().is_some_and(|(_, began)| now - *began >= DEADLINE / 2);
        self.awaited.retain(|&name| {
            let Some(entry) = self.cache.get(name) else { return false };
            let stale = unsynced && sources::uses_shelf(cx, name);
            let cause = if stale { Cause::Stale } else { Cause::Fetching };
            let wait = wait_for(name);
            let is_late = |it: &mut Request| wait.is_zero() || it.owed_from() + wait <= now;
            overdue.extend(entry.waiting.extract_if(.., is_late).map(|request| (request, cause)));
            !entry.waiting.is_empty()
        });
        for (request, cause) in overdue {
            let cause = match readiness {
                Freshness::Fresh => cause,
                // The reports have not had their full time, and a sibling is no better off.
                Freshness::Refreshing => Cause::Fetching,
                Freshness::Stale => Cause::Stale,
            };
            self.admission.close(request.client);
            self.replies.push(request.client, request.id, busy(cause));
        }
    }
}

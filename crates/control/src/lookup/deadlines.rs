//! Tells "busy" to the questions that would otherwise get their reply too late.

use std::time::Duration;

use tessa_clock::Mono;
use tessa_path::set::Breadth;
use tessa_proto::tessa::lookup::Cause;

use super::admission::Request;
use super::conditions::Conditions;
use super::entry::JUST_READ;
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

/// "Busy" is said at the last tick that leaves this much of each deadline for a late turn.
const MARGIN: Duration = Duration::from_millis(200);
const MARGIN_FOR_ALL: Duration = Duration::from_millis(100);

/// A machine that fills up makes a process wait ten times as long as it has just done, so that much is
/// left too. The retry goes on where the question left off.
const WAITS_LEFT: u32 = 10;

/// A question whose retry [starts anew](starts_anew) needs all the time that can be spared. It
/// leaves only so many times as much as turns keep being late.
const FEWEST_WAITS_LEFT: u32 = 3;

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
        let (usual, longest) = (cx.work.strain(now), cx.work.longest_wait(now));
        let expected = self.conditions.expected_lateness(now);
        let wait_for = |request: &Request| {
            let for_waits = match starts_anew(cx, request, &self.conditions) {
                true => FEWEST_WAITS_LEFT * late.max(usual),
                false => WAITS_LEFT * late.max(longest),
            };
            let (deadline, margin) = match request.name.breadth {
                Breadth::All if !request.name.local => (DEADLINE_FOR_ALL, MARGIN_FOR_ALL),
                _ => (DEADLINE, MARGIN.max(3 * expected)),
            };
            match readiness {
                Freshness::Stale => Duration::ZERO,
                _ => deadline.saturating_sub(TICK + margin.max(for_waits)).max(LEAST_TIME),
            }
        };
        let queued = self.admission.take_overdue(|it| it.arrived + wait_for(it) <= now);
        let mut overdue: Vec<_> = queued.into_iter().map(|r| (r, Cause::Overloaded)).collect();
        self.awaited.retain(|&name| {
            let Some(entry) = self.cache.get(name) else { return false };
            let is_late =
                |it: &Request| wait_for(it).is_zero() || it.owed_from() + wait_for(it) <= now;
            overdue
                .extend(entry.turn_away(now, is_late).into_iter().map(|it| (it, Cause::Fetching)));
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

/// Whether the next try would gain nothing from this one. Hosts and replicas add the time since their
/// first try to the age that they accept, but not for a way round suspects. For a question that must be
/// fresh, that fails whenever the retry takes longer on its way. And each try for a whole shelf has its own round with a majority.
fn starts_anew(cx: &Cx, request: &Request, conditions: &Conditions) -> bool {
    let lacks_a_round_again = || {
        request.first_try.is_some()
            && sources::uses_shelf(cx, request.name)
            && conditions.synced_for(request).is_none()
    };
    !request.avoid.is_empty()
        || request.max_age < JUST_READ
        || request.name.breadth == Breadth::All && lacks_a_round_again()
}

//! Tells "busy" to the questions that would otherwise get their reply too late.
//!
//! That is done here, where the cause is known, a tick before the [door](crate::door) would.

use std::time::Duration;

use tessa_clock::Mono;
use tessa_path::set::{Breadth, PARK_FOR};
use tessa_proto::tessa::lookup::Cause;

use super::admission::Request;
use super::conditions::Conditions;
use super::entry::{JUST_READ, PARTIAL_AFTER};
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

/// A machine that fills up makes the door wait ten times as long as it has just done, so that much is
/// left too. The retry goes on where the question left off.
const WAITS_LEFT: u32 = 10;

/// A question whose retry [starts anew](starts_anew) needs all the time that can be spared. It
/// leaves only so many times as much as turns keep being late.
const FEWEST_WAITS_LEFT: u32 = 3;

/// A question is always given the time that a source nearby takes.
const LEAST_TIME: Duration = Duration::from_millis(200);

/// How long after reading a question the door says "busy", if it keeps being run this `late`.
pub(crate) fn last_moment(is_gathered: bool, late: Duration) -> Duration {
    time_leaving(is_gathered, FEWEST_WAITS_LEFT * late)
}

/// How long a question may take if so much is left `for_waits`.
fn time_leaving(is_gathered: bool, for_waits: Duration) -> Duration {
    let (deadline, margin) =
        if is_gathered { (DEADLINE_FOR_ALL, MARGIN_FOR_ALL) } else { (DEADLINE, MARGIN) };
    deadline.saturating_sub(margin.max(for_waits)).max(LEAST_TIME + TICK)
}

/// When a request stops waiting for its sources. Their time runs from when they were asked, as far as its deadline allows.
pub(super) fn sources_due(request: &Request) -> Mono {
    let slack = (DEADLINE_FOR_ALL - DEADLINE) * u32::from(is_gathered(request));
    request.taken.min(request.arrived + slack) + PARTIAL_AFTER
}

fn is_gathered(request: &Request) -> bool {
    request.name.breadth == Breadth::All && !request.name.local
}

impl Lookup {
    /// Ends the requests that the door has told "busy", since this tick is late. An answer would be
    /// dropped, and their retries would not be known for such.
    pub(super) fn note_turned_away(&mut self, cx: &Cx) {
        let (now, late) = (cx.now.mono, cx.stalls.usual(cx.now.mono));
        let is_told = |it: &Request| {
            let parking = PARK_FOR * u32::from(it.park.is_some());
            it.arrived + parking + last_moment(is_gathered(it), late) <= now
        };
        for request in self.turn_away(now, is_told) {
            self.tell_busy(&request, Cause::Overloaded);
        }
    }

    /// Says it to all who have had their time.
    pub(super) fn say_busy(&mut self, cx: &Cx) {
        let (now, readiness) = (cx.now.mono, readiness(cx));
        let (usual, longest) = (cx.stalls.usual(now), cx.stalls.longest(now));
        let conditions = self.conditions.clone();
        let wait_for = |request: &Request| {
            let for_waits = match starts_anew(cx, request, &conditions) {
                true => FEWEST_WAITS_LEFT * usual,
                false => WAITS_LEFT * longest,
            };
            match readiness {
                Freshness::Stale => Duration::ZERO,
                _ => time_leaving(is_gathered(request), for_waits) - TICK,
            }
        };
        let is_late = |it: &Request| wait_for(it).is_zero() || it.owed_from() + wait_for(it) <= now;
        let queued = self.admission.take_overdue(is_late);
        let waiting = self.turn_away(now, is_late).into_iter().map(|it| (it, Cause::Fetching));
        for (request, cause) in queued.into_iter().map(|it| (it, Cause::Overloaded)).chain(waiting)
        {
            let cause = match readiness {
                Freshness::Fresh => cause,
                // The reports have not had their full time, and a sibling is no better off.
                Freshness::Refreshing => Cause::Fetching,
                Freshness::Stale => Cause::Stale,
            };
            self.tell_busy(&request, cause);
        }
    }

    /// Takes those of the requests that wait for a set.
    fn turn_away(&mut self, now: Mono, is_late: impl Fn(&Request) -> bool) -> Vec<Request> {
        let mut late = Vec::new();
        self.awaited.retain(|&name| {
            let Some(entry) = self.cache.get(name) else { return false };
            late.append(&mut entry.turn_away(now, &is_late));
            !entry.waiting.is_empty()
        });
        late
    }

    fn tell_busy(&mut self, request: &Request, cause: Cause) {
        self.admission.close(request.client);
        self.replies.push(request.client, request.id, busy(cause));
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

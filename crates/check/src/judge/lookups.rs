//! Promise 5: how replicas answer.

use super::world::{Fault, World};
use crate::Tally;
use crate::history::{Asker, Lookup, Nanos, Outcome, Question, SECOND, network_of};

/// How soon after reading a question a replica must reply: to one for a bounded set, and for a whole.
const REPLY: [Nanos; 2] = [SECOND, 13 * SECOND / 10];
/// A parked question may wait so much longer.
const PARKING: Nanos = 3 * SECOND;
/// An asker cannot tell when its question was read, and takes this long a silence for no reply.
const SILENCE: Nanos = 2 * SECOND;
/// How soon after an overload or a fault a lookup must have its answer.
const ANSWER: Nanos = 5 * SECOND;
/// A replica that is started again counts as running this much later.
const STARTING: Nanos = 2 * SECOND;

/// Judges a reply that left at `t`. A replica that is paused meanwhile has its time from the pause's end.
pub(crate) fn check_reply(
    world: &World,
    t: Nanos,
    replica: &str,
    question: &Question,
    tally: &mut Tally,
) {
    let limit = REPLY[usize::from(question.all)] + if question.parked { PARKING } else { 0 };
    let took = t.saturating_sub(question.read);
    let was_paused = || world.faults_in(t - limit..t).any(|it| it.stopped.contains(replica));
    tally.check(took <= limit || was_paused(), || {
        let [took, limit] = [took, limit].map(|time| time.div_ceil(1_000_000));
        format!("{replica} replied {took} ms after it had read a question, and had {limit} ms")
    });
}

/// Judges a lookup that ended at `t`, as its asker saw it.
pub(crate) fn check_lookup(world: &World, t: Nanos, lookup: &Lookup, tally: &mut Tally) {
    let Lookup { asked, start, replica, outcome, .. } = lookup;
    let took = t.saturating_sub(*start);
    let period = start.saturating_sub(STARTING)..start + SILENCE;
    // A paused host hears its replies late, and nobody can tell when they came.
    let host_stopped = |fault: &Fault| {
        !fault.without_host.is_empty()
            && network_of(replica).is_some_and(|network| fault.without_host.contains(&network))
    };
    let running = !world
        .faults_in(period)
        .any(|fault| fault.stopped.contains(replica) || host_stopped(fault));
    if running && (*outcome != Outcome::Unanswered || took >= SILENCE) {
        // The asker's own word can excuse a reply that it took late, but not one that it never had.
        let is_held = *outcome != Outcome::Unanswered && (took <= SILENCE || lookup.never_silent);
        tally.check(is_held, || {
            format!("{replica} gave no reply in 2 s ({outcome:?} after {} ms)", took / 1_000_000)
        });
    }
    if lookup.last && lookup.by != Asker::Checker {
        let calm =
            world.faults_in(*asked..t).map(|fault| fault.during.end).fold(*asked, Nanos::max);
        let late = t > calm.saturating_add(ANSWER);
        if late || *outcome == Outcome::Answered {
            tally.check(!late, || {
                let (network, ms) =
                    (network_of(replica).unwrap_or_default(), (t - calm) / 1_000_000);
                format!("a lookup in {network} still had no answer {ms} ms after all was calm")
            });
        }
    }
}

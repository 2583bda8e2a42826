//! Which routes meet long queues: a few behind a bad link, or all in a full network.

use std::time::Duration;

use tessa_clock::Mono;

use super::RouteKey;

/// A queue this long is a sign of congestion.
const QUEUE: Duration = Duration::from_millis(150);
/// For this long. In a full network some answers are still prompt, so those do not end it.
const LASTS: Duration = Duration::from_secs(2);
/// With so many routes congested, all count as such.
const GENERAL: usize = 4;

/// The routes that were last congested, and until when.
#[derive(Default)]
pub(crate) struct Jams([(RouteKey, Mono); GENERAL]);

impl Jams {
    /// A piece has got through on `route`, after waiting so long in queues.
    pub fn note(&mut self, route: RouteKey, queued: Duration, now: Mono) {
        if queued >= QUEUE
            && let Some(entry) = self.0.iter_mut().min_by_key(|it| (it.0 != route, it.1))
        {
            *entry = (route, now + LASTS);
        }
    }

    pub fn hold(&self, route: RouteKey, now: Mono) -> bool {
        let jammed = || self.0.iter().filter(|it| now < it.1);
        jammed().count() == GENERAL || jammed().any(|it| it.0 == route)
    }
}

#[cfg(test)]
mod tests {
    use slotmap::KeyData;

    use super::*;

    #[test]
    fn a_few_congested_routes_leave_the_others_free_and_many_do_not() {
        let route = |number| RouteKey::from(KeyData::from_ffi(number));
        let (mut jams, now) = (Jams::default(), Mono::START);
        [1, 2, 2, 2, 3].into_iter().for_each(|number| jams.note(route(number), QUEUE, now));
        assert!(jams.hold(route(1), now) && !jams.hold(route(9), now));
        jams.note(route(4), QUEUE, now);
        assert!(jams.hold(route(9), now) && !jams.hold(route(1), now + LASTS));
    }
}

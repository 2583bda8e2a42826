//! In a grace period, routes whose paths would outlive it are looked up again, each at its own time.

use std::time::Duration;

use tessa_clock::{Mono, Now, Wall};
use tessa_path::Path;
use tessa_trust::{Grace, Graces, TrustStore};

use super::Directory;
use super::route::RouteState;

/// A pass spreads its lookups over this share of the time that is left. The next one follows it, for
/// the routes whose servers were late.
const PASS: f64 = 0.8;

/// With less time left, there is no other pass.
const SHORTEST_PASS: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Retiring {
    graces: Graces,
    /// When each has its next pass over the routes.
    passes: Vec<(Grace, Wall)>,
    /// The trust store's, when those were last looked for.
    generation: Option<u64>,
}

impl Retiring {
    fn follow(&mut self, trust: &TrustStore, now: Wall) {
        if self.generation.replace(trust.generation()) != Some(trust.generation()) {
            self.graces.follow(trust, now);
            let pass = |grace: Grace| {
                let known = self.passes.iter().find(|it| it.0 == grace).copied();
                known.unwrap_or((grace, grace.at(Grace::FETCHING)))
            };
            self.passes = self.graces.iter().map(pass).collect();
        }
    }
}

impl Directory {
    /// Makes the passes that are due, and returns when to be called again.
    pub(super) fn renew_retiring(&mut self, now: Now) -> Mono {
        let (trust, rng) = (&self.host.trust, &mut self.host.rng);
        self.retiring.follow(trust, now.wall);
        let Retiring { graces, passes, .. } = &mut self.retiring;
        for (grace, due) in passes.iter_mut().filter(|(_, due)| *due <= now.wall) {
            let span = (grace.calm_until() - now.wall).mul_f64(PASS);
            if span < SHORTEST_PASS {
                *due = Wall::NEVER;
                continue;
            }
            *due = now.wall + span;
            let outlives = |route: &RouteState| {
                let segments = route.paths.iter().flat_map(Path::segments);
                segments
                    .flat_map(|it| it.retiring(graces, trust, now.wall))
                    .any(|it| it.1 == *grace)
            };
            let ids = self.routes.iter().filter(|(_, route)| outlives(route)).map(|(id, _)| id);
            for id in Vec::from_iter(ids) {
                let wait = span.mul_f64(rng.f64());
                self.routes.update(id, &mut self.events, now, |route| {
                    if now.mono + wait < route.plan.due {
                        // Whatever a cache has read since this pass began will do.
                        (route.plan.due, route.plan.max_age) =
                            (now.mono + wait, route.plan.max_age.min(wait));
                    }
                });
            }
        }
        let next = passes.iter().map(|it| it.1).filter(|&due| due != Wall::NEVER).min();
        next.map_or(Mono::NEVER, |due| now.mono + (due - now.wall))
    }
}

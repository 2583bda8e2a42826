//! Where a try's offers have gone.

use std::sync::Arc;

use crate::settle::{Route, Trail};

#[derive(Default)]
pub(super) struct Ways {
    /// Of the offers that have ended, and as much of the present one as has been traced.
    pub known: Route,
    /// Where the last message to the bound instance went.
    pub usual: Route,
    /// That of the offer that is under way.
    pub trail: Option<Arc<Trail>>,
    /// Those of offers that were given up, by call, until their ends come.
    given_up: Vec<(u64, Arc<Trail>)>,
}

impl Ways {
    pub fn after(known: Route) -> Ways {
        Ways { known, ..Ways::default() }
    }

    /// A trail for the next offer.
    pub fn begin(&mut self) -> Arc<Trail> {
        let mut expected = self.known.clone();
        expected.add(&self.usual);
        Arc::clone(self.trail.insert(Arc::new(Trail::expecting(expected))))
    }

    /// Takes the way of the offer so far.
    pub fn trace(&mut self) {
        self.trail.iter().for_each(|trail| self.known.add(&trail.route()));
    }

    /// The offer takes no further path, but may be on its way until the end of its `call` comes.
    pub fn give_up(&mut self, call: u64) {
        self.trace();
        self.trail.iter().for_each(|trail| trail.withdraw());
        self.given_up.extend(self.trail.take().map(|trail| (call, trail)));
    }

    /// Takes the end of any call.
    pub fn hear(&mut self, call: u64, route: &Route) {
        if self.given_up.extract_if(.., |(it, _)| *it == call).count() > 0 {
            self.known.add(route);
        }
    }

    pub fn end_offer(&mut self, route: &Route) {
        self.known.add(route);
        self.trail = None;
    }

    /// Takes what a void's reply says of the offers' way.
    pub fn end_void(&mut self, route: &Route) {
        if self.known.is_estimate || self.trail.is_some() {
            self.known.add(route);
        }
    }

    /// All of it, unless an offer is under way of which nothing is known yet.
    pub fn route(&self) -> Option<Route> {
        let mut route = self.known.clone();
        let given_up = self.given_up.iter().map(|(_, trail)| trail);
        self.trail.iter().chain(given_up).for_each(|trail| route.add(&trail.route()));
        route.is_estimate |= !self.given_up.is_empty();
        (route.is_estimate || self.trail.is_none() || !route.networks().is_empty()).then_some(route)
    }
}

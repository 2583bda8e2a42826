//! Picks the lanes for a packet that has been lost.
//!
//! The sender seldom knows all that has failed. Receipts do not say which link lost a packet, and a
//! notice names one link where a router, a duct or a machine may have taken several. So the packet
//! goes again on as few lanes as leave no part common to all: whichever one has failed, a copy
//! avoids it. That finds the one good path of fifty at the first resend.

use std::time::Duration;

use smallvec::SmallVec;
use tessa_clock::Now;

use super::price::{FATHOMED, FAULT, Priced, cheapest};
use super::{Chooser, Lane, LaneKey, PartId, Paths};

/// What a copy gives up to avoid one more part of another copy, or of a lost one. It grows with
/// the square of their number, so that the search widens however slow the other paths are.
const SHARED_PART: Duration = Duration::from_millis(30);
/// What a lone copy gives up to avoid the very lane that was lost last.
const SAME_LANE: Duration = Duration::from_millis(500);

/// The last eight paths that a piece has taken, by their places in the route, counted from 1. When
/// the route's paths are replaced it goes stale, which costs a worse guess and nothing else.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Tried([u8; 8]);

impl Tried {
    pub fn add(&mut self, lane: &Lane) {
        self.0.rotate_right(1);
        self.0[0] = u8::try_from(lane.place + 1).unwrap_or(0);
    }

    /// The latest first.
    fn places(self) -> impl Iterator<Item = usize> + Clone {
        self.0.into_iter().filter_map(|place| usize::from(place).checked_sub(1))
    }
}

/// What a resend needs.
#[derive(Clone, Copy)]
pub(crate) struct Detour {
    pub tried: Tried,
    /// The most copies that are worth their cost.
    pub copies: usize,
    /// So many go even if fewer leave no part in common, since several may have failed.
    pub spread: usize,
    /// There is time for another try, so it keeps off the links that flows have left, and in the
    /// wake of a failure to paths that have worked since.
    pub is_wary: bool,
}

impl Paths {
    /// The lanes for a resend, the most promising first. There is none if every path has expired
    /// or is signed down.
    pub fn detour(&mut self, by: Chooser, need: Detour, now: Now) -> SmallVec<[LaneKey; 4]> {
        let mut prices = self.prices(by, now);
        prices.keep_found();
        if need.is_wary {
            prices.stay_away();
        }
        if need.is_wary && now.mono - prices.unfathomed < FATHOMED {
            prices.keep_proven(|it| !it.is_convicted);
        }
        let route = &self.routes[by.route];
        let exposure = |it: &Priced| route.exposure(&route.candidates[it.place]);
        // A loss on a path with a part known to have failed says nothing against its other parts.
        let tried = need.tried.places().filter_map(|place| route.candidates.get(place));
        let mut diagnosis = prices.diagnosis.clone();
        for place in need.tried.places().filter(|&place| place < route.candidates.len()) {
            diagnosis.add(place, route.exposure(&route.candidates[place]), &self.parts);
        }
        let unexplained = tried.filter(|it| !self.parts.any_failed(route.blamable(it)));
        let mut shunned: SmallVec<[PartId; 64]> =
            unexplained.flat_map(|it| route.exposure(it)).copied().collect();

        let mut places = SmallVec::<[usize; 4]>::new();
        let mut common = SmallVec::<[PartId; 16]>::new();
        while places.len() < need.copies {
            let helps = |it: &&Priced| {
                places.is_empty()
                    || !it.is_shunned && common.iter().any(|part| !exposure(it).contains(part))
                    || places.len() < need.spread && it.doubted == 0 && !places.contains(&it.place)
            };
            let surcharge = |it: &Priced| {
                let times = |part| shunned.iter().filter(|it| *it == part).count().pow(2);
                let shared: usize = exposure(it).iter().map(times).sum();
                let is_same = need.copies == 1 && need.tried.places().next() == Some(it.place);
                SHARED_PART * shared as u32
                    + SAME_LANE * u32::from(is_same)
                    + FAULT * diagnosis.faults_besides(exposure(it))
            };
            let (paths, floor) =
                (prices.list.iter().filter(helps), FAULT * diagnosis.fewest_faults());
            let Some(next) = cheapest(paths, floor, surcharge) else { break };
            if places.is_empty() {
                common.extend_from_slice(exposure(next));
            }
            common.retain(|part| exposure(next).contains(part));
            shunned.extend_from_slice(exposure(next));
            diagnosis.add(next.place, exposure(next), &self.parts);
            places.push(next.place);
        }
        places.into_iter().map(|place| self.lane(by.route, place)).collect()
    }
}

//! What a peer knows of each of its paths: how slow it is, and how likely to lose a message.

use std::time::Duration;

use smallvec::SmallVec;
use tessa_clock::Mono;

use super::choice::Choice;
use super::links::{HALF_LIFE, Part, PartId};
use super::losses::{AFTERMATH, GRACE};
use super::record::{HEAVY, PROOF};
use super::route::PathKey;
use super::rtt::LEAST_MARGIN;
use super::{Context, PROMISE};
use crate::spread;

/// What it costs, in seconds, to pick a path that turns out to be bad: about two rungs of the ladder.
pub(super) const PENALTY: f32 = 0.5;
/// What a busy network adds to a round trip.
const TOLL: Duration = Duration::from_millis(4);
/// From this chance on, a link counts as hostile, and so does a path whose barred links add up to it.
const CONVICTED: f32 = 0.8;
/// From this one on, it is barred for all peers.
const CERTAIN: f32 = 0.95;
/// The chance that a barred path is hostile although the estimate has acquitted it.
const MISJUDGED: f32 = 0.05;
/// A loss had no hostile cause with so many times the chance that any packet strays.
const STRAY_LOSS: f32 = 20.0;

/// A candidate that is neither expired nor signed down.
#[derive(Clone, Copy)]
pub(super) struct Ranked {
    pub place: usize,
    pub key: Option<PathKey>,
    /// Its usual round trip, how much slower it is just now, and both with the price of its risk, in seconds.
    pub delay: f32,
    pub surplus: f32,
    pub cost: f32,
    /// The share of its packets that it is estimated to lose.
    pub loss: f32,
    pub is_noticed: bool,
    /// One of its links is suspect.
    pub is_suspect: bool,
    /// A message that takes it may break promise 4.
    pub is_barred: bool,
    /// It has answered of late and lost nothing, and its barred links are hardly in doubt.
    pub is_acquitted: bool,
    /// Its own record, or all that the host has seen, speaks of a hostile link.
    pub is_convicted: bool,
    /// It has answered since the trouble began, and not long ago.
    pub has_answered: bool,
}

impl Ranked {
    pub fn is_sound(&self) -> bool {
        !self.is_barred && !self.is_suspect && self.loss < HEAVY
    }
}

pub(super) type Ranking = SmallVec<[Ranked; 64]>;

/// What a peer notes of each part while it compares paths. All zero in between.
#[derive(Clone, Copy, Default)]
pub(super) struct Mark {
    /// The chance that it has lost one of the peer's messages.
    guilt: f32,
    is_suspect: bool,
    is_barred: bool,
    /// The paths of a cover that have it.
    pub uses: u8,
}

impl Choice {
    /// Judges the usable candidates.
    pub fn rank(&mut self, cx: &mut Context) -> Ranking {
        // A late packet may have hidden a lossy link, so a path stays in use only if it is checked. In an
        // overload there are no probes for that, and detours would add to it.
        let is_checked = |key| {
            !cx.paths[key].record.is_unchecked
                || self.current != Some(key)
                    && cx.now.mono - cx.paths[key].record.missed > AFTERMATH
        };
        let is_hostile = |id: &PartId| cx.links[*id].evidence.chance() > CONVICTED;
        let is_slow =
            self.patience(cx).is_very_unsteady() || cx.rate.window.is_congested(cx.now.mono);
        self.losses.dismiss(|loss| {
            is_slow || is_checked(loss.path) && !loss.suspects.iter().any(is_hostile)
        });
        self.losses.refresh(&cx.links, cx.now.mono);
        let latest = self.losses.all.iter().max_by_key(|it| it.last);
        self.is_cut = latest.is_some_and(|it| cx.paths[it.path].answered < it.last);
        cx.health.marks.resize(cx.links.count(), Mark::default());
        let cut_at = self.mark_suspects(cx);
        let route = &cx.routes.all[self.route];
        let mut keys: SmallVec<[_; 64]> = smallvec::smallvec![None; route.candidates.len()];
        for &key in &self.known {
            cx.paths[key].place.into_iter().for_each(|place| keys[place] = Some(key));
        }
        let judge = |(place, key)| self.judge(place, key, cut_at, cx);
        let ranking = keys.into_iter().enumerate().filter_map(judge).collect();
        let suspects = self.losses.all.iter().flat_map(|it| &it.suspects);
        suspects.for_each(|&id| cx.health.marks[id as usize] = Mark::default());
        ranking
    }

    /// Marks the suspect links. Returns when a path fell silent, if that bars those not heard from since:
    /// links fail together. That lasts until their link states have come, which only the first of them can tell.
    fn mark_suspects(&self, cx: &mut Context) -> Option<Mono> {
        let mut cut_at = None;
        let is_settled = |it: &Part| it.down && cx.now.mono - it.down_at >= AFTERMATH;
        for loss in &self.losses.all {
            let age = cx.now.mono - loss.first;
            let chance = |id: PartId| cx.links[id].evidence.chance();
            // Something has lost those messages, so what acquits one suspect counts against the rest.
            let all: f32 = loss.suspects.iter().map(|&id| chance(id)).sum();
            let all = (all + STRAY_LOSS * cx.links.stray()).min(1.0);
            for &id in &loss.suspects {
                cx.health.marks[id as usize].guilt =
                    cx.health.marks[id as usize].guilt.max(chance(id) / all);
            }
            for &id in loss.suspects.iter().filter(|&&id| cx.links[id].is_link()) {
                cx.health.marks[id as usize].is_suspect = true;
                cx.health.marks[id as usize].is_barred |= age >= GRACE;
            }
            let state = &cx.paths[loss.path];
            if state.answered < loss.last
                && (GRACE..HALF_LIFE).contains(&age)
                && !state.links.iter().any(|&id| is_settled(&cx.links[id]))
            {
                cut_at = cut_at.max(Some(loss.first));
            }
        }
        // A report does so too.
        let bars = |it: &&Part| cx.now.mono - it.reported_since >= GRACE && !is_settled(it);
        cut_at.max(self.reports(cx).filter(bars).map(|it| it.reported_since).max())
    }

    /// The links that have been reported down under the peer's packets.
    pub fn reports<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = &'a Part> {
        self.known.iter().map(|&key| &cx.paths[key]).flat_map(|state| {
            let parts = state.links.iter().map(|&id| &cx.links[id]);
            parts.filter(|it| it.is_reported() && state.used_at + PROMISE > it.reported_since)
        })
    }

    fn judge(
        &self,
        place: usize,
        key: Option<PathKey>,
        cut_at: Option<Mono>,
        cx: &Context,
    ) -> Option<Ranked> {
        let (route, now, is_current) =
            (&cx.routes.all[self.route], cx.now.mono, key == self.current);
        let (candidate, state) = (&route.candidates[place], key.map(|key| &cx.paths[key]));
        let record = state.map(|it| it.record).unwrap_or_default();
        // The estimate may have accused the wrong links, so the path's own answers count once more.
        let is_recent = now - record.heard < PROMISE && record.largest >= self.losses.size();
        let unrefuted = (1.0 - HEAVY).powi(if is_recent { record.unbroken.into() } else { 0 });
        let (mut loss, mut hash) = (0.0, self.salt);
        // The chances that one of its suspect links is hostile, and one of those that are barred.
        let (mut suspect, mut barred) = (0.0f32, 0.0f32);
        let [mut is_noticed, mut is_suspect, mut is_barred] = [false; 3];
        for &id in route.parts(place) {
            let (part, mark) = (&cx.links[id], &cx.health.marks[id as usize]);
            if part.down || cx.now.wall >= candidate.expiry {
                return None;
            }
            if !route.unavoidable.contains(&id) {
                let odds =
                    unrefuted * part.evidence.odds().max(mark.guilt / (1.0 - mark.guilt).max(0.01));
                let chance = odds / (1.0 + odds);
                loss += chance * part.evidence.loss_if_hostile();
                suspect += if mark.is_suspect { chance } else { 0.0 };
                // A peer need not lose a message of its own on a link that the host is sure of.
                let is_known =
                    part.is_link() && part.evidence.chance() > CERTAIN && chance > CONVICTED;
                barred += if mark.is_barred || is_known { chance } else { 0.0 };
                is_barred |= is_known;
            }
            hash = (hash ^ id).wrapping_mul(0x9e37_79b1);
            is_noticed |= part.noticed_at.is_some();
            is_suspect |= mark.is_suspect;
            is_barred |= mark.is_barred;
        }
        // A path can fail although its links work for others.
        let loss = f32::max(loss, record.lost / (record.packets() + 2.0));
        let is_lossy = record.is_lossy();
        let barred = if is_lossy { barred.max(1.0) } else { barred };
        let quiet_for = if state.is_some() { now - record.heard } else { Duration::MAX };
        // Half a proof will do for a path that has never lost anything itself.
        let is_spotless = record.lost == 0.0 && record.largest >= self.losses.size();
        is_barred &= !(is_spotless && record.run >= PROOF / 2 && quiet_for < PROMISE);
        let is_unheard = cut_at.is_some_and(|at| state.is_none_or(|it| it.answered <= at));
        is_barred |= is_unheard;
        // Queues change quickly, so a calm peer moves only on an answer that has just come.
        let is_calm = self.losses.all.is_empty() && now - self.troubled_at > PROMISE;
        let is_fresh = is_current || quiet_for < if is_calm { LEAST_MARGIN } else { PROMISE };
        let has_answered = is_fresh && state.is_some_and(|it| it.passed >= self.troubled_at);

        // Ordinary batching is left out, so that a calm network's paths can be forecast.
        let toll = TOLL * candidate.nodes.into();
        let batching = cx.rtt.batching(candidate.nodes).saturating_sub(4 * toll);
        let usual = candidate.announced + toll;
        let delay = (usual + spread(usual, (hash >> 24) as u8) + batching).as_secs_f32();
        // A move must halve the surplus, so a slow peer counts all of another path's. A path that was
        // left for it keeps it until a trial says otherwise.
        let is_slow = |key: PathKey| !cx.paths[key].rtt.surplus(&cx.rtt).is_zero();
        let surplus = match state.map(|it| &it.rtt) {
            Some(rtt) if is_current => rtt.surplus(&cx.rtt) / 2,
            Some(rtt) if self.current.is_some_and(is_slow) => rtt.offset(),
            rtt => rtt.map_or(Duration::ZERO, |it| it.surplus(&cx.rtt)),
        };
        let surplus = surplus.as_secs_f32();
        // Among unsound paths the chance of breaking the promise outweighs any delay. That takes two
        // losses in a row, or one barred link that is hostile. The root makes small chances count.
        let doubt =
            MISJUDGED * (1.0 - HEAVY).powi(if has_answered { record.unbroken.into() } else { 0 });
        let risk = match is_barred {
            false if !is_suspect && loss < HEAVY => loss,
            false => 6.0 * loss * loss.max(HEAVY) + suspect / 2.0,
            true => 6.0 * loss * loss.max(HEAVY) + suspect / 2.0 + 8.0 * (barred + doubt).sqrt(),
        };
        // After a cut, one answer shows that a path avoids it, whatever the estimate says.
        let is_vouched =
            self.is_cut && has_answered && (record.lost < 0.5 || record.missed < self.troubled_at);
        // A path that is this slow answers in the end, but too late for a message.
        let is_too_slow = !is_current && surplus > PENALTY;
        Some(Ranked {
            place,
            key,
            delay,
            surplus,
            cost: delay + surplus + PENALTY * risk,
            loss,
            is_noticed,
            is_suspect,
            is_barred,
            is_acquitted: quiet_for < PROMISE
                && is_spotless
                && !is_unheard
                && barred < 2.0 * MISJUDGED,
            is_convicted: is_lossy || is_barred && barred > CONVICTED && !is_vouched || is_too_slow,
            has_answered,
        })
    }
}

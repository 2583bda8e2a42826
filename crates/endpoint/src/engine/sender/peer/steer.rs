//! Makes a peer's plans, and carries out the stages of its searches and its trials.

use std::ops::Range;

use smallvec::SmallVec;
use tessa_clock::Mono;

use super::Peer;
use crate::engine::sender::admission::{Piece, SMALL};
use crate::engine::sender::health::{Activity, HostHealth, Rating, Ratings};
use crate::engine::sender::paths::{PathKey, PathState, Paths};
use crate::engine::sender::recovery::{Found, Widening};
use crate::engine::sender::sessions::{Messages, Sessions};
use crate::engine::sender::shared::Shared;
use crate::engine::sender::steering::{Outlook, current_surcharge, level_delays, shunned_cover};
use crate::engine::sender::tuning::AFTERMATH;
use crate::packet::SAFE_MTU;

impl Peer {
    /// The path for a packet that leaves now.
    #[inline]
    pub fn path(&mut self, shared: &mut Shared, sessions: &mut Sessions) -> Option<PathKey> {
        if self.held > 0 {
            self.recovery.wake(shared.now.mono);
        }
        if self.steering.needs_plan(&shared.health, &mut shared.reviews, &shared.paths, shared.now)
        {
            self.plan(shared, sessions);
        }
        match self.admission.pressure(&shared.admission).has_limits() {
            true => self.detour(None, shared, sessions).or(self.steering.current()),
            false => self.steering.current(),
        }
    }

    /// A path that is cheaper than the current one at this moment, for a piece that may have been `lost` at a place.
    fn detour(
        &mut self,
        lost: Option<usize>,
        shared: &mut Shared,
        sessions: &mut Sessions,
    ) -> Option<PathKey> {
        let surcharge = |peer: &Peer, shared: &Shared| {
            current_surcharge(lost, peer.view(shared), peer.admission.pressure(&shared.admission))
        };
        let mut own = surcharge(self, shared).filter(|&it| it > 0.0)?;
        if self.steering.lacks_detours(&mut shared.reviews, shared.now.mono) {
            let ratings = self.plan(shared, sessions);
            let (paths, pressure) = (self.view(shared), self.admission.pressure(&shared.admission));
            let is_guessed = pressure.has_limited_queue(paths.current()?, paths)
                && pressure.has_slow_acks(paths.now);
            let among_queues = is_guessed || pressure.is_swamped(paths.now);
            self.steering.rank_detours(ratings, among_queues, &shared.paths)?;
            own = surcharge(self, shared)?;
        }
        let pressure = self.admission.pressure(&shared.admission);
        let place = self.steering.detour(own, lost, self.view(shared), pressure)?;
        Some(self.steering.open(place, &mut shared.paths, shared.now))
    }

    /// The paths for this try of a piece, which would take `path`: its lead, and then its copies.
    #[inline]
    pub(super) fn paths_for(
        &mut self,
        piece: &Piece,
        mut path: PathKey,
        is_protected: bool,
        shared: &mut Shared,
        sessions: &mut Sessions,
    ) -> SmallVec<[PathKey; 4]> {
        let needs_spare = is_protected && self.steering.protect();
        let has_failed = |paths: Paths| {
            let state = paths.get(path);
            state.is_none_or(|it| {
                it.place.is_none() || it.record.is_failing() || paths.is_reported(path)
            })
        };
        if needs_spare || self.steering.current() != Some(path) && has_failed(self.view(shared)) {
            path = self.path(shared, sessions).unwrap_or(path);
        }
        let paths = shared.paths.of(self.steering.paths(), shared.now);
        let pressure = self.admission.pressure(&shared.admission);
        let copies = self.recovery.take_copies(piece, &mut shared.recovery, paths, pressure);
        let copies = copies.max(is_protected.into());
        if copies == 0 && piece.losses > 0 && self.recovery.was_last_lost_on(path) {
            // The peer stays, but a resend does not try the same path again.
            path = self.detour(shared.paths[path].place, shared, sessions).unwrap_or(path);
        }
        self.steering.with_copies(path, copies, is_protected)
    }

    /// Rates each path that the peer may use.
    pub(super) fn rate(&mut self, shared: &mut Shared) -> Ratings {
        let Shared { now, paths: table, recovery: host, health, admission, .. } = shared;
        let paths = table.of(self.steering.paths(), *now);
        let (search, pressure) = (self.recovery.search(), self.admission.pressure(admission));
        let mut ratings =
            self.health.costs(search, pressure.is_limited(paths), health, host.rtt(), paths);
        let outlook = Outlook { recovery: &self.recovery, host, pressure };
        self.preference.keep_shared(&mut ratings, outlook, paths);
        if pressure.sees_queues(now.mono) {
            level_delays(&mut ratings);
        }
        ratings
    }

    /// Picks the paths for messages, for their copies and for trials.
    pub(super) fn plan(&mut self, shared: &mut Shared, sessions: &mut Sessions) -> Ratings {
        let (now, pressure) = (shared.now, self.admission.pressure(&shared.admission));
        self.steering.begin_plan(&self.health, pressure, &mut shared.paths, now);
        let (ratings, stage) = (self.rate(shared), self.recovery.search().stage);
        let pressure = self.admission.pressure(&shared.admission);
        let Some(chosen) = self.steering.choose(&ratings, stage, pressure, &mut shared.paths, now)
        else {
            return ratings;
        };
        let (best, path) = (&chosen.rating, chosen.path);
        if let Some(left) = chosen.left {
            let (paths, messages) =
                (shared.paths.of(self.steering.paths(), now), &sessions.messages);
            let resends = self.recovery.on_move(
                [left, path],
                best.is_failing,
                messages,
                &shared.recovery,
                paths,
            );
            self.health.on_move(left, paths);
            self.queue(resends);
            self.log("the peer moves", Some(path), shared);
        }
        if self.recovery.is_searching() && best.is_acked {
            self.end_search(&sessions.messages, shared);
        }
        let rto = shared.recovery.rto(path, self.view(shared));
        self.recovery.on_choice(best, &ratings, rto, self.admission.has_backlog(), now.mono);
        self.steering.choose_spares(
            (best, &ratings),
            self.preference.kept_out(),
            self.recovery.search(),
            &mut shared.paths,
            now,
        );
        let costs_hold =
            self.health.costs_hold_until(best, self.steering.was_overloaded(), self.view(shared));
        let trials_hold = self.pick_trials((best, &ratings), shared);
        if self.held > 0
            && let Some(size) = self.steering.take_growth_probe(now.mono)
        {
            self.probe(path, size, shared, sessions);
        }
        self.steering.end_plan(costs_hold, trials_hold);
        ratings
    }

    /// Puts paths on trial beside the chosen one. Returns when to pick again.
    fn pick_trials(&mut self, rated: (&Rating, &[Rating]), shared: &mut Shared) -> Mono {
        let Shared { now, paths: table, recovery, health, admission, .. } = shared;
        let is_idle = self.held == 0 && now.mono - self.sent_at > AFTERMATH;
        let activity = Activity { is_idle, is_searching: self.recovery.is_searching() };
        let (paths, pressure) =
            (&mut table.of_mut(self.steering.paths(), *now), self.admission.pressure(admission));
        let (places, again_at) =
            self.health.pick_trials(rated, activity, health, recovery.rtt(), paths, pressure);
        let open = |(place, owed)| (self.steering.open(place, table, *now), owed);
        self.health.start_trials(places.into_iter().map(open).collect());
        again_at
    }

    /// Its route has been given new paths. A search that is past its cover probes them.
    pub fn on_new_paths(&mut self, shared: &mut Shared, sessions: &mut Sessions) {
        let is_calm = self.in_flight() < SMALL && !self.recovery.is_searching();
        self.steering.on_new_paths(is_calm, &mut shared.paths, shared.now.mono);
        if self.recovery.is_lost() && self.held > 0 {
            let mut new = self.rate(shared);
            new.retain(|it| it.key.is_none());
            self.look_at(&new, self.recovery.search().stage < 3, shared, sessions);
        }
    }

    /// Acts on news, and sends the stage and the probes that are due.
    pub(super) fn steer(&mut self, shared: &mut Shared, sessions: &mut Sessions) {
        let now = shared.now.mono;
        if self.recovery.is_searching() {
            let paths = shared.paths.of(self.steering.paths(), shared.now);
            self.admission.on_silence(self.recovery.search().lost_on, &shared.admission, paths);
        }
        if self.steering.has_news() {
            self.plan(shared, sessions);
        }
        if self.recovery.stage_due() <= now {
            self.widen(shared, sessions);
        }
        if self.preference.due() <= now {
            self.review_preference(shared, sessions);
        }
        if self.health.trials_due() <= now {
            self.send_trial_probes(shared, sessions);
        }
    }

    /// Stage 1 of a search.
    pub(super) fn try_cover(&mut self, shared: &mut Shared, sessions: &mut Sessions) {
        self.log("a search begins", self.steering.current(), shared);
        let ratings = self.plan(shared, sessions);
        let paths = shared.paths.of(self.steering.paths(), shared.now);
        let Some(current) = paths.current() else { return };
        self.recovery.on_cover(shared.recovery.rto(current, paths), paths.now);
        if let Some(base) = paths[current].place.filter(|_| self.recovery.is_searching())
            && let Some(shunned) = shunned_cover(self.recovery.search(), &ratings, base, paths)
        {
            self.look_at(&shunned, true, shared, sessions);
        }
    }

    /// The next stage of a search.
    pub fn widen(&mut self, shared: &mut Shared, sessions: &mut Sessions) {
        let paths = shared.paths.of(self.steering.paths(), shared.now);
        let pressure = self.admission.pressure(&shared.admission);
        let stage = match self.recovery.widen(self.held > 0, &mut shared.recovery, paths, pressure)
        {
            Widening::Goes(stage) => stage,
            Widening::Waits => {
                return shared.recovery.silent.join(self.key, self.recovery.search().widened);
            }
            Widening::Sleeps { absence } => return self.excuse(absence, &mut shared.health),
        };
        self.steering.shrink(self.recovery.search().largest, shared.now.mono);
        self.log("the search widens", self.steering.current(), shared);
        let ratings = self.rate(shared);
        let paths = shared.paths.of(self.steering.paths(), shared.now);
        let pressure = self.admission.pressure(&shared.admission);
        let probes = self.recovery.pick_probes(stage, ratings, paths, pressure);
        if probes.wants_paths {
            self.ask_for_paths(shared);
        }
        self.look_at(&probes.paths, probes.are_urgent, shared, sessions);
        self.plan(shared, sessions);
    }

    /// Probes those of the `wanted` paths that the host can afford, with what was lost or the largest packet
    /// that each would be sent now.
    fn look_at(
        &mut self,
        wanted: &[Rating],
        is_urgent: bool,
        shared: &mut Shared,
        sessions: &mut Sessions,
    ) {
        let search = self.recovery.search();
        let paths = shared.paths.of(self.steering.paths(), shared.now);
        let pressure = self.admission.pressure(&shared.admission);
        let (size, reach) = (search.size, search.reach(pressure.has_met_queue(paths.now)));
        for rating in shared.recovery.afford(wanted, is_urgent, reach, paths, pressure) {
            let path = self.steering.open(rating.place, &mut shared.paths, shared.now);
            let size = size.max(shared.paths[path].record.failing_size());
            let mtu = self.view(shared).mtu(path).unwrap_or(SAFE_MTU);
            self.probe(path, size.min(mtu), shared, sessions);
        }
    }

    fn end_search(&mut self, messages: &Messages, shared: &mut Shared) {
        let paths = shared.paths.of(self.steering.paths(), shared.now);
        let is_convicted = |state: &PathState| shared.health.is_convicted(state, paths.route());
        let Found { resends, absence } = self.recovery.end_search(is_convicted, messages, paths);
        self.log("a path is chosen", self.steering.current(), shared);
        self.excuse(absence, &mut shared.health);
        self.queue(resends);
    }

    fn excuse(&mut self, absence: Option<Range<Mono>>, host: &mut HostHealth) {
        if let Some(absence) = absence {
            self.health.on_absence(absence, host, self.steering.paths());
        }
    }

    /// Ends a doubt about the preferred paths. If they are left, the others catch up with the search, and what
    /// waits on the preferred ones goes again at once.
    fn review_preference(&mut self, shared: &mut Shared, sessions: &mut Sessions) {
        let mut others = self.plan(shared, sessions);
        if !self.preference.take_in_others() {
            return;
        }
        self.log("the shared paths are left", self.steering.current(), shared);
        others.retain(|it| !it.is_shared);
        if self.recovery.is_searching() && self.held > 0 && !others.is_empty() {
            self.look_at(&others, true, shared, sessions);
            self.recovery.on_more_paths();
            self.plan(shared, sessions);
        }
        let is_other =
            |key: PathKey| others.iter().any(|it| Some(it.place) == shared.paths[key].place);
        if self.steering.current().is_some_and(is_other) {
            let resends = self.recovery.recall(|sent| !is_other(sent.path), &sessions.messages);
            self.queue(resends);
        }
    }

    /// Sends each path on trial its next probe.
    fn send_trial_probes(&mut self, shared: &mut Shared, sessions: &mut Sessions) {
        let mut round = self.health.begin_trial_round(shared.recovery.rtt(), shared.now.mono);
        loop {
            let (search, paths) =
                (self.recovery.search(), shared.paths.of(self.steering.paths(), shared.now));
            let pressure = self.admission.pressure(&shared.admission);
            let next = self.health.next_trial_probe(
                &mut round,
                search,
                &shared.health,
                &mut shared.recovery.extra,
                paths,
                pressure,
            );
            let Some((path, size)) = next else { return };
            if !self.probe(path, size, shared, sessions) {
                return self.health.stop_trials();
            }
            let pressure = self.admission.pressure(&shared.admission);
            let next_at = pressure.next_probe_at(path, size, self.view(shared));
            self.health.on_trial_probe(next_at, &mut shared.paths[path].record);
        }
    }

    /// Asks the directory for paths round the likeliest culprits.
    pub fn ask_for_paths(&self, shared: &mut Shared) {
        let (key, now) = (self.paths().route, shared.now.mono);
        // Lookups would make a slow network slower.
        let is_slow = self.steering.current().is_some()
            && self.is_overloaded(shared)
            && !self.recovery.is_silent(now);
        if !is_slow && shared.paths.routes.all[key].may_want_more(now) {
            let avoid = self.health.culprits(&shared.health, self.view(shared));
            shared.paths.routes.want_more(key, &avoid, now);
        }
    }
}

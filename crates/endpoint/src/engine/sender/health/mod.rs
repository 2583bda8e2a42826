//! Which paths lose packets, and what each therefore [costs](cost).
//!
//! | Evidence | Kept for | Says |
//! | --- | --- | --- |
//! | The [`estimate`] | Each part, by the host | The chance that it is hostile |
//! | A [`loss_score`] | Each part, and each path | What it has lost beyond chance, whoever is blamed |
//! | The [`suspects`] | Each peer | The parts on which it has lost messages of its own |
//! | A [`record`] | Each path | What has last become of its packets |
//! | A [`trial`] | Each peer | Which paths are probed for more evidence |
//!
//! Acks, losses and link reports come in, and ratings go out. Path health sends nothing and chooses no path.

mod charges;
mod cost;
mod estimate;
mod loss_score;
mod record;
mod suspects;
mod trial;
mod weighing;

use std::ops::Range;

use smallvec::SmallVec;
use tessa_clock::Mono;

use self::charges::Charges;
pub use self::cost::{Rating, Ratings, in_turn, order};
use self::estimate::{Estimate, speaks_for};
pub use self::record::Record;
use self::suspects::Suspects;
pub use self::trial::Activity;
use self::trial::Trials;
use super::paths::{
    LinkEnd, Name, PartId, PathKey, PathState, Paths, PathsMut, PeerPaths, Route, Sketch,
};
use super::recovery::{Ack, Cargo, Search, Sent};
use super::tuning::{AFTERMATH, FORGOTTEN, PROMISE, UNCONFIRMED};

/// What all of a host's peers have learned of the parts that their paths cross.
#[derive(Default)]
pub struct HostHealth {
    estimate: Estimate,
    charges: Charges,
    /// Trials also find out which link the operator should be told of.
    diagnoses: bool,
}

/// What one peer has learned of its paths.
#[derive(Default)]
pub struct PathHealth {
    suspects: Suspects,
    trials: Trials,
    /// The last time in which no path had an ack during a whole search.
    absence: Range<Mono>,
    /// Gives each peer its own favourite among paths that are equally fast.
    salt: u32,
}

/// How soon an event calls for a new comparison of the peer's paths.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum News {
    #[default]
    None,
    /// At once, unless the peer is overloaded.
    Minor,
    Urgent,
}

/// What an ack has shown.
pub struct AckFinding {
    pub news: News,
    /// The current path is slower than it has been.
    pub is_slower: bool,
    /// Its path is on a trial that can wait.
    pub is_for_return: bool,
}

/// An overdue packet.
pub struct Overdue<'a> {
    pub sent: &'a Sent,
    /// It met a reported queue, so it says nothing against links.
    pub is_excused: bool,
    /// It asked for a call's reply, which had been lost before.
    pub has_lost_reply: bool,
}

/// What a loss has shown.
pub struct LossFinding {
    pub news: News,
    /// The current path has begun to fail.
    pub has_current_failed: bool,
}

impl HostHealth {
    pub fn diagnoses(&self) -> bool {
        self.diagnoses
    }

    pub fn set_diagnoses(&mut self, on: bool) {
        self.diagnoses = on;
    }

    /// Starts loading what an ack over these `parts` will need.
    #[inline]
    pub fn prefetch(&self, parts: &[PartId]) {
        parts.iter().for_each(|&id| self.estimate.prefetch(id));
    }

    /// Forgets what is old.
    pub fn age(&mut self, now: Mono) {
        self.estimate.age(now);
    }

    /// A link is reported down, so it alone takes the blame for what it has lately lost.
    pub fn on_link_down(&mut self, link: PartId, now: Mono) {
        self.estimate.explain(link, now);
    }

    /// A link has been signed up again, which clears it.
    pub fn on_link_up(&mut self, link: PartId) {
        self.estimate.clear(link);
    }

    /// The chance that a part is hostile.
    pub fn guilt(&self, part: PartId) -> f32 {
        self.estimate.guilt(part)
    }

    /// Since when a part has been taken for hostile.
    pub fn convicted_at(&self, part: PartId) -> Option<Mono> {
        self.estimate.convicted_at(part)
    }

    /// A count that changes whenever a part is convicted.
    #[inline]
    pub fn convictions(&self) -> u32 {
        self.estimate.convictions
    }

    /// Whether a path has a convicted part that another path of its `route` avoids.
    pub fn is_convicted(&self, state: &PathState, route: &Route) -> bool {
        state
            .parts
            .iter()
            .any(|&id| self.convicted_at(id).is_some() && !route.unavoidable.contains(&id))
    }

    /// Whether packets are lost by chance so often that one loss says little.
    #[inline]
    pub fn is_noisy(&self) -> bool {
        self.estimate.is_noisy()
    }
}

impl PathHealth {
    pub fn new(salt: u32) -> PathHealth {
        PathHealth { salt, ..PathHealth::default() }
    }

    /// Bulk fills any line, which then excuses its path's losses.
    #[inline]
    pub fn on_sent(&mut self, sent: &Sent, record: &mut Record) {
        if sent.is_bulk() {
            record.fill(sent.at, sent.size);
        }
    }

    /// Credits a path and its parts, and takes back a timeout that has proved false.
    #[inline]
    pub fn on_ack(
        &mut self,
        ack: &Ack,
        search: &Search,
        host: &mut HostHealth,
        paths: &mut PathsMut,
    ) -> AckFinding {
        let (Ack { sent, is_late, .. }, now, own) = (ack, paths.now, paths.own);
        let mtu = paths.read().mtu(sent.path).expect("an acked packet's path is known");
        let (estimate, state) = (&mut host.estimate, &mut paths[sent.path]);
        let (is_message, is_hello) =
            (sent.is_message(own.is_protected), matches!(sent.cargo, Cargo::Hello));
        // A false timeout is taken back, as by Eifel (RFC 4015).
        if *is_late && ack.is_timely {
            estimate.withdraw(|path, at| (path, at) == (sent.path, sent.at));
            state.record.take_back(sent.at);
            if is_message {
                self.suspects.withdraw(&state.parts, sent.at);
            }
        }
        if ack.is_conclusive {
            estimate.repay(&state.parts, sent.at, sent.proven_size(state.mtu));
            // For the odds, acks that come together count once.
            if ack.is_first_of_batch {
                estimate.credit(&state.parts, sent.at, sent.proven_size(state.mtu));
            }
        }
        // Shrunk packets speak for those that the path is sent now, but clear no link for larger ones.
        let size = if is_hello { u16::MAX } else { sent.proven_size(mtu) };
        let (was_failing, record) = (state.record.is_failing(), &mut state.record);
        if speaks_for(size, search.size) {
            record.pass(sent.at, size, *is_late && now - sent.at < PROMISE);
        }
        let is_found = search.stage > 0 && record.passed >= search.since && !record.is_failing();
        let is_for_return = self.trials.has(sent.path) && self.trials.is_leisurely;
        let news = match was_failing == record.is_failing() {
            _ if is_found || self.trials.has(sent.path) && !is_for_return => News::Urgent,
            true => News::None,
            false => News::Minor,
        };
        // A handshake's round trip includes its cryptography, and a straggler's is not the path's.
        if is_hello || sent.at <= record.sampled {
            return AckFinding { news, is_slower: false, is_for_return };
        }
        record.sample(sent.at, ack.on_the_way, *is_late);
        let is_current = own.current == Some(sent.path);
        let is_slower = is_current && !record.slower_than(record.least_rtt).is_zero();
        if let Some(current) = own.current.filter(|_| !is_current) {
            let record = &mut paths[current].record;
            record.least_rtt = record.rtt;
        }
        AckFinding { news, is_slower, is_for_return }
    }

    /// Takes a packet that was lost at a reported queue. No part is blamed, but its path costs more.
    pub fn on_overflow(
        &mut self,
        &Sent { path, at, .. }: &Sent,
        is_overloaded: bool,
        paths: &mut PathsMut,
    ) -> News {
        // A peer that is held back needs even a full line's room.
        if !is_overloaded {
            self.trials.fail(path, paths.now);
        }
        if paths[path].record.count_overflow(at) { News::Urgent } else { News::None }
    }

    /// Counts a loss against its path, and blames the path's parts for it.
    pub fn on_loss(
        &mut self,
        loss: Overdue,
        search: &Search,
        host: &mut HostHealth,
        paths: &mut PathsMut,
    ) -> LossFinding {
        let (sent, view) = (loss.sent, paths.read());
        let fits = view.mtu(sent.path).is_some_and(|mtu| sent.size <= mtu);
        // A loss on a link that the peer has left for its report changes no choice.
        let is_expected = view.is_reported(sent.path)
            && view.current().is_some_and(|it| !view.is_reported(it))
            && !self.trials.has(sent.path);
        let (is_current, is_message) =
            (view.current() == Some(sent.path), sent.is_message(view.own.is_protected));
        self.trials.fail(sent.path, paths.now);
        let record = &mut paths[sent.path].record;
        let was_failing = record.is_failing();
        if fits || is_message {
            record.miss(sent.at, sent.size, is_message);
            record.explain(sent.at, loss.is_excused);
        }
        let has_current_failed = is_current && record.is_failing() && !was_failing;
        let news = match has_current_failed || search.stage == 2 && is_current {
            _ if is_expected => News::None,
            true => News::Urgent,
            false => News::Minor,
        };
        // Neither a full queue nor an absent peer says anything against links.
        if !loss.is_excused && search.stage <= 2 && !self.absence.contains(&sent.at) {
            self.blame(&loss, is_message, &mut host.estimate, paths);
        }
        LossFinding { news, has_current_failed }
    }

    fn blame(
        &mut self,
        loss: &Overdue,
        is_message: bool,
        estimate: &mut Estimate,
        paths: &mut PathsMut,
    ) {
        let sent = loss.sent;
        let (state, route, links) = paths.split(sent.path);
        let named = state.links.iter().copied().filter(|&id| route.is_explained_by(id, links));
        let named = SmallVec::<[PartId; 2]>::from_iter(named);
        let parts = if named.is_empty() { &state.parts[..] } else { &named };
        if estimate.blame(sent.path, parts, sent.at, sent.size) {
            let wholes = parts.iter().filter(|&&id| !matches!(links[id].name, Name::Link(_)));
            wholes.for_each(|&id| estimate.fails_whole(id));
            state.record.count_loss(sent.at);
        }
        if loss.has_lost_reply && named.is_empty() {
            state.record.lost_reply_at = Some(sent.at);
        }
        if is_message {
            let avoidable = parts.iter().copied().filter(|id| !route.unavoidable.contains(id));
            self.suspects.add(avoidable, sent.at, estimate);
        }
    }

    /// A hello that left on a path at `sent` has had no welcome, while a later one on another path has.
    pub fn on_hello_lost(&mut self, sent: Mono, record: &mut Record) {
        record.miss(sent, 0, false);
    }

    /// The links in `news` have been reported down. Returns the paths over them that are in use, or have packets
    /// under way.
    pub fn on_link(&mut self, news: Sketch, paths: &mut PathsMut) -> Vec<PathKey> {
        let (now, own, mut failed) = (paths.now, paths.own, Vec::new());
        for &key in &own.known {
            let (state, route, links) = paths.split(key);
            let is_reported = |id: PartId| links[id].is_reported();
            if !state.links.iter().any(|&id| news.may_have(id) && is_reported(id)) {
                continue;
            }
            let explains = |id| route.is_explained_by(id, links);
            if now - state.record.missed < AFTERMATH && state.links.iter().copied().any(explains) {
                self.suspects.explain(|id| state.parts.contains(&id) && !is_reported(id), now);
            }
            if state.timing.awaited() > 0 || own.is_in_use(key) {
                let was_busy = now - state.timing.used_at() < PROMISE;
                state.record.cut_at = state.record.cut_at.or(was_busy.then_some(now));
                failed.push(key);
            }
        }
        failed
    }

    /// Either host was absent for this time, so what left in it says nothing against any link, whenever it
    /// goes overdue.
    pub fn on_absence(&mut self, absence: Range<Mono>, host: &mut HostHealth, own: &PeerPaths) {
        host.estimate.withdraw(|path, sent| sent >= absence.start && own.known.contains(&path));
        self.suspects.forgive(absence.start);
        self.absence = absence;
    }

    /// The peer has moved off a path. If that is failing soon after a return, its trial has failed after all.
    pub fn on_move(&mut self, left: PathKey, paths: Paths) {
        if paths[left].record.is_failing() {
            self.trials.relapse(left, paths.now);
        }
    }

    /// Whether what is known of a path that is not in use is still worth keeping.
    pub fn remembers(&self, key: PathKey, state: &PathState, now: Mono) -> bool {
        let record = &state.record;
        let has_lost = record.lost > 0 || record.overflow > 0 || record.drops_replies(now);
        let kept_for = if has_lost { FORGOTTEN } else { UNCONFIRMED };
        now - state.timing.used_at() < kept_for || self.trials.has(key)
    }

    /// One end of each link that new paths should avoid, the likeliest culprit first.
    pub fn culprits(&self, host: &HostHealth, paths: Paths) -> Vec<LinkEnd> {
        let (route, links) = (paths.route(), paths.links());
        let mut ids: Vec<_> =
            (0..route.candidates.len()).flat_map(|it| route.links(it)).copied().collect();
        ids.sort_unstable();
        ids.dedup();
        let is_named = |id| self.suspects.get(id).1 > 0 || host.convicted_at(id).is_some();
        ids.retain(|&id| links[id].is_reported() || is_named(id));
        let blame = |id: PartId| (links[id].is_reported(), host.guilt(id).to_bits());
        ids.sort_by_key(|&id| std::cmp::Reverse(blame(id)));
        ids.into_iter().filter_map(|id| Some(links[id].ends()?[0])).collect()
    }
}

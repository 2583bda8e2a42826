//! What a peer does about a lost message: a search in fixed stages, timed by measured round trips alone.
//!
//! | Stage | After | The peer is sent |
//! | --- | --- | --- |
//! | 1 | An RTO on the current path, or a report of its failure | Messages on a cover |
//! | 2 | An RTO more, with no ack | The same, and one probe on every path |
//! | 3 | Still no ack | Probes on the paths that have had none, and then a few at a time. The directory is asked for more |
//!
//! No stage depends on knowing what has failed. `docs/reference/promises.md` derives the bound from this.

use std::ops::Range;
use std::time::Duration;

use tessa_clock::Mono;

use super::flight::{Cargo, Sent};
use super::{HostRecovery, LEAST_MARGIN, Need, Recovery};
use crate::engine::sender::admission::{Piece, Pressure};
use crate::engine::sender::health::{Rating, Ratings, in_turn};
use crate::engine::sender::paths::{PathKey, PathState, Paths};
use crate::engine::sender::sessions::Messages;
use crate::engine::sender::tuning::{COPIED, FEW, PROMISE, RETRY};

/// How far a peer's search has come. [`Recovery`] lends it only to be read.
#[derive(Clone, Copy, Default)]
pub struct Search {
    /// It is 0 unless a search is on.
    pub stage: u8,
    /// When the next stage is due.
    next_at: Mono,
    /// That stage is due, and waits in the host's queue of silent peers.
    awaits_turn: bool,
    /// An ack counts only if its packet left `since` then, and is of this `size`.
    pub since: Mono,
    pub size: u16,
    /// The largest packet that has been lost, which is the size of the next stage's probes.
    pub largest: u16,
    /// The path that it began on.
    pub lost_on: PathKey,
    /// When it began, or the last search ended.
    changed_at: Mono,
    /// When promise 4's second ends for the oldest message that it is for.
    due_by: Mono,
    /// What is lost has no time for another try.
    pub is_late: bool,
    /// No path had had an ack by stage 3, so the peer seems to be absent.
    was_deserted: bool,
    /// How many more packets may go with copies, and on how many paths at least.
    copies: u8,
    pub width: u8,
    /// When it reached stage 2, and when its latest stage.
    parked_from: Mono,
    pub widened: Mono,
    /// When the latest packet left that the peer has acked, on any path.
    pub(super) acked: Mono,
    /// The host could not afford to send a resend on its whole cover.
    lacks_copies: bool,
}

/// What a peer must do about the pieces that it has just queued again.
pub enum Step {
    /// Stage 1 of a new search.
    Cover,
    /// The next stage, without waiting for it.
    Widen,
}

/// What becomes of a search whose stage has brought no ack.
pub enum Widening {
    /// No message waits, so it sleeps. The peer may have been absent for this time.
    Sleeps {
        absence: Option<Range<Mono>>,
    },
    /// The peer is silent, and must join the host's queue of such peers.
    Waits,
    Goes(NewStage),
}

/// A stage that has begun, and has yet to [pick its probes](Recovery::pick_probes).
pub struct NewStage {
    has_slept: bool,
    /// It has had to wait for the host's budget for silent peers, so it has one probe.
    is_rationed: bool,
}

/// What a stage sends.
pub struct Probes {
    pub paths: Ratings,
    /// They may use all of the host's budget.
    pub are_urgent: bool,
    /// The directory should be asked for more paths first.
    pub wants_paths: bool,
}

/// What the paths of a stage's probes must have between them, whatever is left of the budget.
#[derive(Clone, Copy)]
pub enum Reach {
    Any,
    /// Whichever one part has failed, some path avoids it.
    Cover,
    EachLink,
}

/// What a search leaves to be done when it ends.
pub struct Found {
    pub resends: Vec<Piece>,
    /// The time in which the peer or the host seems to have been absent.
    pub absence: Option<Range<Mono>>,
}

impl Search {
    /// Whether the peer has acked nothing that left since the oldest lost message was submitted. The fault may
    /// then be the peer's own, and all its senders search at once.
    pub fn is_unanswered(&self) -> bool {
        self.stage > 0 && self.acked + PROMISE < self.due_by
    }

    /// What this stage's probes must reach. For a peer that has met a queue, trying each link waits for one stage.
    pub fn reach(&self, has_met_queue: bool) -> Reach {
        match self.stage {
            _ if self.acked >= self.since => Reach::Any,
            2 if has_met_queue => Reach::Cover,
            2 | 3 => Reach::EachLink,
            _ => Reach::Any,
        }
    }

    /// The time that the ladder needs for an overdue piece: three RTOs. If it `is_repeat` and the peer has been
    /// silent, only the probes of all paths and the way are left. One that has answered may have only lossy paths.
    fn needs(&self, is_repeat: bool, rto: Duration) -> Duration {
        if is_repeat && self.acked < self.since { rto * 3 / 2 } else { rto * 3 }
    }

    /// Whether a packet waits for the search to end. Sending it again while nothing is acked would gain nothing.
    pub(super) fn parks(&self, sent: &Sent, messages: &Messages) -> bool {
        self.stage > 1
            && sent.at >= self.parked_from
            && matches!(sent.cargo, Cargo::Lead(piece) if messages.contains_key(piece.message))
    }

    fn begin(&mut self, search: Search, now: Mono) {
        let (widened, due_by, copies) = (self.widened, now + PROMISE, COPIED.0 + search.copies);
        let acked = self.acked;
        *self = Search { stage: 1, changed_at: now, due_by, copies, widened, acked, ..search };
    }
}

impl HostRecovery {
    /// How long a stage waits: the longest RTO of the paths that messages take, and more for slow hosts.
    pub fn stage_rto(&self, paths: Paths, pressure: Pressure) -> Duration {
        let used = paths.current().into_iter().chain(paths.own.spares.iter().copied().take(2));
        used.map(|key| self.rto(key, paths)).max().unwrap_or(RETRY)
            + pressure.lasting_strain(paths).min(PROMISE)
    }

    /// The first two of the `wanted` paths, and the rest as the budget allows. More are free until they have this
    /// `reach`, unless the peer is overloaded. Else the peers that a failure hits first would leave others nothing.
    pub fn afford(
        &mut self,
        wanted: &[Rating],
        is_urgent: bool,
        reach: Reach,
        paths: Paths,
        pressure: Pressure,
    ) -> Ratings {
        let (mut paid, mut tried, route) = (Ratings::new(), Vec::new(), paths.route());
        let (is_free, has_met_queue) =
            (!pressure.is_overloaded(paths), pressure.has_met_queue(paths.now));
        let mut common = wanted.first().map_or(Vec::new(), |it| route.parts(it.place).into());
        for rating in wanted {
            let is_paid = self.extra.may_search(
                Need::urgent_if(is_urgent && is_free),
                has_met_queue,
                paths.now,
            );
            let (links, parts) = (route.links(rating.place), route.parts(rating.place));
            let is_needed = || match reach {
                Reach::Any => false,
                Reach::Cover => common.iter().any(|id| !parts.contains(id)),
                Reach::EachLink => links.iter().any(|id| !tried.contains(id)),
            };
            if is_paid || paid.len() < 2 || is_free && is_needed() {
                common.retain(|id| parts.contains(id));
                tried.extend_from_slice(links);
                paid.push(*rating);
            }
        }
        paid
    }
}

impl Recovery {
    #[inline]
    pub fn search(&self) -> &Search {
        &self.search
    }

    /// Whether a message has been lost, and no path has been found since.
    #[inline]
    pub fn is_searching(&self) -> bool {
        self.search.stage > 0
    }

    /// Whether its resend has had no ack either.
    pub fn is_lost(&self) -> bool {
        self.search.stage > 1
    }

    /// Whether the peer has acked nothing for as long as promise 4 allows. It is then sent no more
    /// messages, which can end as "not sent".
    #[inline]
    pub fn is_silent(&self, now: Mono) -> bool {
        self.search.stage > 2 && now - self.search.since >= PROMISE
    }

    /// No message leaves before this time.
    #[inline]
    pub fn held_until(&self, now: Mono) -> Mono {
        if self.is_silent(now) { Mono::NEVER } else { self.wait_until }
    }

    /// When the next stage is due.
    #[inline]
    pub fn stage_due(&self) -> Mono {
        if self.is_searching() { self.search.next_at } else { Mono::NEVER }
    }

    /// Whether its next stage waits in the queue of silent peers, as the one after that which `widened` then.
    pub fn awaits_turn(&self, widened: Mono) -> bool {
        self.is_searching() && self.search.awaits_turn && self.search.widened == widened
    }

    /// Takes up a search that has slept for want of messages.
    #[inline]
    pub fn wake(&mut self, now: Mono) {
        let search = &mut self.search;
        if search.stage > 0 && search.next_at == Mono::NEVER && !search.awaits_turn {
            search.next_at = now;
            search.since = if search.stage == 2 { now } else { search.since };
        }
    }

    /// Takes the overdue packets whose pieces have been queued again.
    pub fn on_resends(
        &mut self,
        resent: &[Sent],
        messages: &Messages,
        host: &HostRecovery,
        paths: Paths,
        pressure: Pressure,
    ) -> Option<Step> {
        let (now, search) = (paths.now, &mut self.search);
        // A loss on a path that has been left is old news, unless a resend has failed since.
        let is_news = |it: &&Sent| {
            paths.current() == Some(it.path) || it.losses() > 0 && it.at >= search.changed_at
        };
        let first = resent.iter().find(is_news)?;
        let is_repeat = resent.iter().filter(is_news).any(|it| it.losses() > 0);
        let submitted = |sent: &Sent| match sent.cargo {
            Cargo::Lead(piece) => messages.get(piece.message).map(|it| it.submitted),
            _ => None,
        };
        let due_by = resent.iter().filter_map(submitted).min().unwrap_or(now) + PROMISE;
        let size = resent.iter().map(|it| it.size).max().unwrap_or(0);
        let begins = search.stage == 0;
        if begins {
            let (lost_on, since) = (first.path, first.at);
            // Copies beyond the cover only save time if several links have failed.
            let width = if pressure.is_wasteful() || pressure.has_met_queue(now) { 0 } else { 2 };
            search.begin(Search { lost_on, since, size, width, ..Search::default() }, now);
        }
        // On long paths there is no time for one stage after the other.
        let needs = search.needs(is_repeat, host.stage_rto(paths, pressure));
        let is_late = !pressure.is_overloaded(paths) && now + needs > due_by;
        (search.due_by, search.largest) = (search.due_by.min(due_by), search.largest.max(size));
        if is_late && !search.is_late {
            (search.is_late, search.copies, search.width) = (true, COPIED.1, 8);
        }
        if search.stage == 1 && (is_repeat || is_late) && now - search.widened > RETRY {
            Some(Step::Widen)
        } else {
            begins.then_some(Step::Cover)
        }
    }

    /// A link of the current path, `lost_on`, is reported down, and so many pieces have been `rescued` from
    /// it. Stage 1 begins afresh.
    pub fn on_path_down(&mut self, lost_on: PathKey, rescued: usize, now: Mono) {
        // The culprit is known, but links fail together, and only those in use are reported. So what a
        // sparse flow has lost goes with copies too.
        let copies = rescued.min((2 * COPIED.0).into()) as u8;
        let due_by = if self.is_searching() { self.search.due_by } else { now + PROMISE };
        self.search.begin(Search { lost_on, since: now, copies, ..Search::default() }, now);
        self.search.due_by = due_by;
    }

    /// Stage 1 has chosen a path with this `rto`.
    pub fn on_cover(&mut self, rto: Duration, now: Mono) {
        self.search.next_at = now + rto;
    }

    /// The current path has begun to fail. If stage 1 chose it, stage 2 does not wait.
    pub fn on_path_failing(&mut self, now: Mono) {
        if self.search.stage == 1 {
            self.search.next_at = now;
        }
    }

    /// More paths have joined the search, so the next packets go with copies.
    pub fn on_more_paths(&mut self) {
        self.search.copies = self.search.copies.max(COPIED.0);
    }

    /// Goes on to the next stage, which is due or has been given its turn.
    pub fn widen(
        &mut self,
        has_messages: bool,
        host: &mut HostRecovery,
        paths: Paths,
        pressure: Pressure,
    ) -> Widening {
        let (now, rto) = (paths.now, host.stage_rto(paths, pressure));
        let (is_silent, search) = (self.is_silent(now), &mut self.search);
        let has_turn = std::mem::take(&mut search.awaits_turn);
        if !has_messages && search.stage > 1 {
            search.next_at = Mono::NEVER;
            return Widening::Sleeps { absence: search.was_deserted.then_some(search.since..now) };
        }
        if is_silent && !host.silent.pay(has_turn, now) {
            (search.next_at, search.awaits_turn) = (Mono::NEVER, true);
            return Widening::Waits;
        }
        // What a search found out before it slept says nothing of today's paths.
        let has_slept = search.stage > 1 && now - search.widened > PROMISE + rto;
        let stage = if has_slept { 3 } else { search.stage.checked_add(1).unwrap_or(128) };
        (search.stage, search.widened, search.next_at) = (stage, now, now + rto.max(RETRY));
        if stage == 2 {
            (search.copies, search.parked_from) = (search.copies.max(COPIED.0), now);
            search.width = search.width.max(2);
        }
        // Behind a queue any sign of life will do, though a link may pass small probes and then drop the message.
        let is_small = search.is_unanswered() && pressure.has_met_queue(now);
        search.size = if is_small { 0 } else { search.largest };
        Widening::Goes(NewStage { has_slept, is_rationed: has_turn })
    }

    /// Picks the paths that a new stage probes, from the `ratings` of all.
    pub fn pick_probes(
        &mut self,
        NewStage { has_slept, is_rationed }: NewStage,
        mut ratings: Ratings,
        paths: Paths,
        pressure: Pressure,
    ) -> Probes {
        let stage = self.search.stage;
        let unreported = ratings.iter().filter(|it| !it.is_noticed).count();
        let is_mostly_cut = 2 * unreported <= paths.route().candidates.len();
        let is_unacked = ratings.iter().all(|it| !it.is_acked);
        self.search.was_deserted = stage > 2 && is_unacked;
        let wants_paths = is_unacked
            && (stage > 2 && (stage - 1).is_power_of_two() || stage == 2 && is_mostly_cut);
        in_turn(&mut ratings);
        ratings.sort_by_key(|it| !it.is_current || is_rationed);
        let unprobed = ratings.iter().filter(|it| it.used_at < self.search.since).count();
        ratings.truncate(match stage {
            _ if is_rationed => 1,
            2 if !pressure.is_overloaded(paths) => usize::MAX,
            3 if is_unacked && pressure.lasting_strain(paths).is_zero() => match has_slept {
                true => usize::MAX,
                false => 1 + unprobed.max(FEW),
            },
            2 if !is_unacked => 0,
            _ => 1 + FEW,
        });
        Probes { paths: ratings, are_urgent: is_unacked && (stage < 3 || has_slept), wants_paths }
    }

    /// On how many spares this try of a piece goes too.
    #[inline]
    pub fn take_copies(
        &mut self,
        piece: &Piece,
        host: &mut HostRecovery,
        paths: Paths,
        pressure: Pressure,
    ) -> usize {
        let search = &mut self.search;
        if !(piece.losses > 1 || search.copies > 0 && (piece.losses > 0 || search.stage > 0)) {
            return 0;
        }
        search.copies = search.copies.saturating_sub(1);
        let most = if pressure.is_overloaded(paths) { 0 } else { paths.own.spares.len() };
        let has_met_queue = pressure.has_met_queue(paths.now);
        let is_paid = |&it: &usize| {
            host.extra.may_search(Need::urgent_if(it < FEW), has_met_queue, paths.now)
        };
        let count = (0..most).take_while(is_paid).count();
        search.lacks_copies |= count < most;
        count
    }

    /// The `best` of the `ratings`, a path with this `rto`, has been chosen.
    pub fn on_choice(
        &mut self,
        best: &Rating,
        ratings: &[Rating],
        rto: Duration,
        has_backlog: bool,
        now: Mono,
    ) {
        let search = &mut self.search;
        // Messages wait for a barred path's ack for as long as they can afford, unless a notice has driven
        // them there.
        let is_left = |it: &Rating| it.is_current || it.key == Some(search.lost_on);
        let is_forced =
            best.owed_by_suspects == 0 && ratings.iter().any(|it| it.is_noticed && is_left(it));
        let waits = search.stage > 0 && best.is_barred() && !is_forced;
        self.wait_until = if waits { search.due_by - rto } else { Mono(0) };
        if search.stage == 0 && !has_backlog && now > search.due_by {
            (search.copies, search.is_late, search.lost_on) = Default::default();
        }
    }

    /// The current path has had an ack. What has waited for that goes again, and so does what is under way
    /// on a path that has fallen silent.
    pub fn end_search(
        &mut self,
        is_convicted: impl Fn(&PathState) -> bool,
        messages: &Messages,
        paths: Paths,
    ) -> Found {
        let (now, current) = (paths.now, paths.current());
        let Search { stage, since, changed_at: began, was_deserted, lacks_copies, .. } =
            self.search;
        (self.search.stage, self.search.size, self.search.changed_at) = (0, 0, now);
        let found = current.map(|key| &paths[key].record);
        let absence =
            found.filter(|it| was_deserted && it.missed() >= since).map(|it| since..it.passed());
        let is_at_risk = |sent: &Sent| {
            let state = &paths[sent.path];
            // After two stages there is no time to wait for the timeout of a resend, or of a convicted path.
            // Nor does a resend wait that went without its copies.
            let is_pressed = sent.losses() > 0 && (stage > 1 || lacks_copies)
                || stage > 1 && is_convicted(state);
            state.timing.heard < began && began < now && (state.record.is_failing() || is_pressed)
        };
        // A receiver that has stalled is reading what has waited for it, so the other acks are just behind.
        let is_waking = self.socket_wait(now) > LEAST_MARGIN;
        let is_lost = |sent: &Sent| !is_waking && Some(sent.path) != current && is_at_risk(sent);
        let resends = self.recall(is_lost, messages);
        if stage > 1 {
            self.flight.due = self.flight.due.min(now);
        }
        Found { resends, absence }
    }

    /// Whether a hello has been lost since the peer's last ack.
    pub fn has_lost_hello(&self) -> bool {
        self.hello_stage.0 > 0
    }

    /// One session's hello seems lost at this `stage`, and its next is `due` then. The hellos of all sessions
    /// climb one ladder, so this returns the stage that they share, unless another hello has just taken it.
    pub fn widen_hello(&mut self, stage: u8, due: Mono, now: Mono) -> Option<u8> {
        let (reached, next_at) = self.hello_stage;
        if now < next_at {
            return None;
        }
        let stage =
            if now - next_at > PROMISE { stage } else { stage.max(reached.saturating_add(1)) };
        self.hello_stage = (stage, due);
        Some(stage)
    }
}

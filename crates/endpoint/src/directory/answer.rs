//! What a route makes of an answer: its paths, and then one of three things.
//!
//! | It | When |
//! | --- | --- |
//! | Parks its questions | It lacks something that beaconing, or a source that was out of reach, may still bring |
//! | Takes the next [`Step`] | It lacks something, and the servers have more |
//! | Rests | Otherwise: until its segments near their end, or for a growing pause if it lacks something |

use std::time::Duration;

use tessa_clock::{MAX_SKEW, Now, Wall};
use tessa_path::set::{Breadth, Fetched, Gaps, Need, SetKind};
use tessa_path::{Path, Policy, Rejection, Risk, Segment, Verified};
use tessa_wire::{IfId, IsdAs};

use super::NoPaths;
use super::detour::{MOST_PATHS, RESTORE_AFTER};
use super::held::Sets;
use super::host::{Host, Stock};
use super::refill::REPLACED_WITHIN;
use super::refresh::REFILL_AFTER;
use super::route::{
    ANY_AGE, Plan, RECENT, Refusal, RouteState, SECOND, Step, backoff, is_current, spread,
};
use super::verdicts::next_review;

/// How many paths a route makes of [`Step::Few`], or around failures: as many spares as fast ones.
pub(super) const FEW_PATHS: usize = 8;

/// The least pause between two parked lookups of a route, whatever its server does: without a path,
/// with only those that are losing trust, and with a good one. Sets change many times while beaconing
/// fills them, and each time paths are made anew.
const PARK_GAPS: [Duration; 3] = [Duration::from_millis(100), Duration::from_millis(300), SECOND];

/// The longest pauses between lookups: of a route that lacks something, and of one that does not.
pub(super) const LONGEST_RETRY: Duration = Duration::from_secs(300);
pub(super) const LONGEST_REST: Duration = Duration::from_secs(3_600);

/// For so long a fresh lookup asks again after a partial answer: two of a server's deadlines.
const FRESH_WAIT: Duration = Duration::from_secs(2);

/// What the sets of a route's lookup say.
struct Reading {
    stock: Stock,
    gaps: Gaps,
    /// Our ends of the peering links that neither end vouches for.
    unvouched: Vec<(IsdAs, IfId)>,
    /// A peering link between the two ends is listed as down.
    has_closed_peering: bool,
    /// A member on the way, or above it, may be unable to pass on a beacon, or to take back a "down".
    is_held_up: bool,
    /// The two ends may meet below a dead link, where no segment is served.
    may_meet_below_a_cut: bool,
    /// Some leave by an interface that the host's folder does not have yet.
    has_unknown_exit: bool,
    /// Some segments did not verify.
    rejected: bool,
    /// Beaconing was at work on one of the sets.
    settling: bool,
    /// Some are of no use, as the host knows and its server did not. One that has yet to hear of a
    /// dead link may have chosen its few segments over it. One whose clock is behind takes segments
    /// for current whose successors are owed.
    is_outdated: bool,
    /// Both ends have a way to a core, so core segments may help.
    has_both_ends: bool,
    has_more_downs: bool,
    /// Every way up shares a member with every way down, so a path over a core segment would cross it twice.
    meet_below_cores: bool,
    /// Some core above the destination was not asked about by name.
    has_more_origins: bool,
}

impl RouteState {
    /// The sets of its lookup are in.
    pub fn on_answer(&mut self, sets: &Sets, host: &mut Host, now: Now) {
        self.note_spared_cut(host);
        self.follow_answer(sets, host, now);
        // A server whose source is late gives what it has cached, marked partial. That is no answer to
        // a fresh lookup while the source may still come.
        let Some(began) = self.fresh_since.filter(|&it| now.mono < it + FRESH_WAIT) else { return };
        if self.settled && !self.paths.is_empty() && self.is_partial {
            let (due, need) = (now.mono + PARK_GAPS[0], Need::NoPath);
            self.plan = Plan { due, need, max_age: due - began, park: false, ..self.plan };
            self.settled = false;
        }
    }

    fn follow_answer(&mut self, sets: &Sets, host: &mut Host, now: Now) {
        let stamp = sets.stamp(&self.names);
        let has_news = std::mem::replace(&mut self.stamp, stamp) != stamp;
        let mut reading = self.read(sets, host, now.wall);
        let Plan { step, park: was_parked, .. } = self.plan;
        let limit = if step == Step::Few { FEW_PATHS } else { host.options.paths };
        let found =
            host.combine(&reading.stock, (self.dst, &self.policy), &reading.unvouched, limit, now);
        let forbidden = found.is_empty().then(|| self.rejection(&reading, host, now)).flatten();
        let found = self.or_requested(
            found,
            (forbidden.is_some(), reading.may_meet_below_a_cut),
            host,
            now,
        );
        if found.is_empty() {
            reading.gaps.partial |=
                self.may_be_misled(&reading, forbidden.is_some(), host, now.wall);
            reading.gaps.detouring |= reading.is_held_up;
        }
        let Reading { gaps, rejected, .. } = reading;
        self.is_partial = gaps.partial || rejected;
        let in_flux = gaps.partial || gaps.detouring || gaps.refilling;
        let mut excused = self.unavoidable.clone();
        if !in_flux {
            // An answer holds a way round whatever its server knows a way round.
            let common =
                |set: &Vec<Verified<Segment>>| Risk::common(set.iter().map(|it| it.risks()));
            excused.extend(reading.stock.0.iter().flat_map(common));
        }
        let mut need = RouteState::need_with(found.iter(), &excused, host);

        let is_renewing = self.is_rekeyed && (gaps.detouring || gaps.refilling);
        // Servers pick spares without knowing the policy, which may leave many paths over few links.
        let is_thin = need == Need::Refresh
            && self.policy != Policy::default()
            && fall_to_two_core_links(&found, host, now.wall);
        let next = self.next_step(
            if is_thin { Need::TooFew } else { need },
            &reading,
            forbidden.is_some(),
        );
        // A parked lookup that ends with no news has waited long enough to try the next step.
        let is_patient = has_news || !was_parked;
        let is_owed = match need {
            _ if forbidden.is_some() => false,
            Need::NoPath if self.is_rekeyed && gaps.detouring => true,
            Need::NoSpare if is_renewing => is_patient || next.is_none(),
            // Servers that are overloaded give partial answers, which wider questions would make worse.
            Need::NoPath | Need::NoSpare => gaps.partial && is_patient,
            Need::TooFew => gaps.partial && is_patient && !(self.is_rekeyed || self.is_cut),
            Need::Refresh => false,
        };
        let next = next.filter(|_| !is_owed);
        let is_final = next.is_none() && !is_owed;
        if is_final && need != Need::NoPath {
            self.unavoidable = Risk::common(found.iter().map(Path::risks));
            need = RouteState::need_with(found.iter(), &self.unavoidable, host);
        }
        let renew_in = renew_in(&found, &mut host.rng, now.wall);
        let is_replaced = is_final && need > Need::NoPath && !in_flux;
        if !found.is_empty() && std::mem::take(&mut self.is_inherited) {
            self.paths = Default::default();
        }
        self.take_paths(found, is_replaced, host, now);

        let is_first = !std::mem::replace(&mut self.settled, next.is_none());
        let why = self.paths.is_empty().then(|| self.why_none(gaps, rejected, forbidden));
        let why = why.filter(|_| next.is_none());
        let is_watched = self.failures == 0 || self.refusal == Refusal::Doubted;
        self.refusal = match &why {
            Some(why) if why.is_transient() => Refusal::None,
            Some(_) if self.refusal != Refusal::None && is_watched => Refusal::Confirmed,
            Some(_) => Refusal::Doubted,
            None => Refusal::None,
        };
        self.why = why.filter(|_| self.refusal != Refusal::Doubted);
        self.settled &= self.refusal != Refusal::Doubted;
        (self.failures, self.failed_since, self.was_told_busy) = (0, None, false);
        let is_blocked = |segment: &Verified<Segment>| host.link_states.blocks(segment);
        self.reduced = gaps.reduced
            || reading.has_closed_peering
            || reading.has_unknown_exit
            || reading.stock.0.iter().flatten().any(is_blocked);

        if let Some(step) = next {
            self.needs_far_origins |= self.plan.step == Step::All;
            let need = match need {
                Need::NoPath if gaps.partial && step == Step::All => Need::NoSpare,
                // A new route's sender may wait for it to settle, and this step is still bounded.
                _ if step == Step::Wide && is_first && !self.is_rekeyed && !self.is_cut => {
                    Need::NoPath
                }
                Need::NoPath | Need::NoSpare => need,
                _ if self.is_rekeyed => Need::Refresh,
                _ => Need::TooFew,
            };
            self.plan = Plan { due: now.mono, need, step, park: false, ..self.plan };
        } else if self.refusal == Refusal::Doubted {
            self.plan = Plan { due: now.mono, need, step, max_age: Duration::ZERO, park: false };
        } else if is_owed || need == Need::NoPath {
            // A server that sends what does not verify would send it again at once.
            self.shortfalls = if rejected { self.shortfalls.saturating_add(1) } else { 0 };
            let can_wait = need > Need::NoPath || matches!(self.why, Some(NoPaths::NoneAllowed(_)));
            let gap = backoff(
                PARK_GAPS[usize::from(self.doubted.0 > 0).max(2 * usize::from(can_wait))],
                4,
                self.shortfalls,
                if need == Need::NoPath { SECOND } else { SECOND * 8 },
            );
            self.plan = Plan { due: now.mono + gap, need, step, max_age: ANY_AGE, park: true };
        } else {
            let is_filling =
                reading.settling && (is_first || self.is_rekeyed || self.shortfalls > 0);
            let amiss = gaps.partial
                || gaps.refilling
                || is_renewing
                || is_filling
                || need < Need::Refresh && !self.is_cut;
            let is_short = need < Need::Refresh;
            // It makes do only until the others have had their answers.
            let makes_do = !amiss && is_short;
            let pause = match (amiss, gaps.refilling || is_renewing) {
                (true, true) if is_short && !gaps.detouring => {
                    backoff(REPLACED_WITHIN, 2, self.shortfalls / 3, REFILL_AFTER * 2)
                }
                (true, true) if gaps.detouring || need < Need::Refresh => REFILL_AFTER,
                (true, true) => backoff(REFILL_AFTER, 2, self.shortfalls, REFILL_AFTER * 6),
                (true, false) => backoff(
                    SECOND,
                    if gaps.partial { 2 } else { 4 },
                    self.shortfalls,
                    LONGEST_RETRY,
                ),
                (false, _) if makes_do => RESTORE_AFTER,
                (false, _) => LONGEST_REST,
            };
            self.shortfalls = if amiss { self.shortfalls.saturating_add(1) } else { 0 };
            (self.is_rekeyed, self.is_cut) =
                (self.is_rekeyed && amiss, self.is_cut && self.reduced && !makes_do);
            // It has a last look before its old paths end.
            let last_look = Some((self.doubted.1 - now.wall).saturating_sub(RECENT));
            let last_look = last_look.filter(|it| *it > RECENT).unwrap_or(Duration::MAX);
            let pause = spread(pause, &mut host.rng).min(last_look).min(renew_in);
            // Servers fetch a part that is missing or being refilled again without being told to.
            let is_looked_after = gaps.partial && !is_short || gaps.refilling && !gaps.detouring;
            let max_age = if is_looked_after && pause < renew_in {
                ANY_AGE
            } else {
                (pause / 8).clamp(RECENT, ANY_AGE)
            };
            let is_well = !amiss && need == Need::Refresh && host.options.breadth < Breadth::All;
            // Paths that near their end cannot wait for their turn.
            let need = if pause == renew_in { Need::TooFew } else { Need::Refresh };
            let step = if is_well && !self.is_cut {
                self.enough_step = self.enough_step.min(step.max(Step::Usual));
                self.enough_step
            } else {
                step
            };
            self.plan = Plan { due: now.mono + pause, need, step, max_age, park: false };
            if std::mem::take(&mut self.has_missed_link) && (self.reduced || is_short) {
                self.look_again_later(host, now);
            }
            self.look_for_lost_links(host, now);
        }
    }

    fn read(&self, sets: &Sets, host: &mut Host, now: Wall) -> Reading {
        let held = || self.names.iter().filter_map(|&name| Some((name.kind, sets.get(name)?)));
        let segments = held().flat_map(|(kind, held)| held.segments().map(move |it| (kind, it)));
        let stock = host.stock(segments, now);
        let answers = || held().filter_map(|(kind, held)| Some((kind, held.fetched.as_ref()?)));
        let any = |test: &dyn Fn(&Fetched) -> bool| answers().any(|(_, fetched)| test(fetched));
        let mut gaps = Gaps::default();
        answers().for_each(|(_, fetched)| gaps |= fetched.gaps);
        let is_silent = |member| any(&|fetched| fetched.silent.binary_search(&member).is_ok());
        let (mut unvouched, mut has_closed_peering) = (Vec::new(), false);
        let [ups, cores, downs] = &stock.0;
        let leads_down = |to| downs.iter().flat_map(|it| it.hops()).any(|hop| hop.isd_as == to);
        let may_matter = |member| is_silent(member) || host.link_states.lists_any();
        for up in ups {
            for (at, hop) in up.hops().iter().enumerate().filter(|(_, hop)| may_matter(hop.isd_as))
            {
                for peer in up.peers(at) {
                    let ends = [(hop.isd_as, peer.ingress), (peer.isd_as, peer.remote)];
                    unvouched.extend(ends.iter().all(|end| is_silent(end.0)).then_some(ends[0]));
                    has_closed_peering |=
                        ends.iter().any(|end| host.link_states.is_down(end.0, end.1))
                            && leads_down(peer.isd_as);
                }
            }
        }
        gaps.partial |= !unvouched.is_empty();
        let are_cores = [host.core, host.is_core(self.dst, now)];
        let mut answered = answers().flat_map(|(_, fetched)| fetched.set.segments());
        let is_outdated = answered
            .any(|it| host.link_states.blocks(it) || !it.servable(now) || !host.is_good(it, now));
        let mut exits = ups
            .iter()
            .chain(cores)
            .filter(|it| it.last() == host.me)
            .map(|it| it.last_hop().ingress);
        // No core segment helps an end whose every way to a core is forbidden.
        let is_allowed =
            |it: &Segment| it.hops().iter().all(|hop| !self.policy.forbids(hop.isd_as));
        let cores_matter = stock.has_both_ends(are_cores, is_allowed);
        let is_held_up = answers().any(|(kind, fetched)| {
            let matters = cores_matter || matches!(kind, SetKind::Up | SetKind::Down(_));
            matters && fetched.held_up || !fetched.silent.is_empty()
        });
        let stranded = |is_up| {
            let sets = answers().filter(move |(kind, _)| (*kind == SetKind::Up) == is_up);
            sets.flat_map(|(_, fetched)| fetched.stranded.iter().copied())
        };
        let leads_up = |to| ups.iter().flat_map(|it| it.hops()).any(|hop| hop.isd_as == to);
        let is_near = |it| it == host.me || leads_up(it) || stranded(true).any(|own| own == it);
        let is_named = |core| self.names.iter().any(|name| name.kind == SetKind::Origin(core));
        let has_more_origins = self.plan.step == Step::All
            && !host.origins(sets, self.dst, &[], now).into_iter().all(is_named);
        Reading {
            has_more_origins,
            meet_below_cores: !(ups.is_empty() || downs.is_empty())
                && ups.iter().all(|up| downs.iter().all(|down| share_a_member(up, down))),
            may_meet_below_a_cut: stranded(false).any(is_near) || stranded(true).any(leads_down),
            is_outdated,
            has_unknown_exit: exits.any(|id| id != 0 && !host.routers.contains_key(&id)),
            has_both_ends: stock.has_both_ends(are_cores, |it| !host.link_states.blocks(it)),
            has_more_downs: answers()
                .any(|(kind, fetched)| matches!(kind, SetKind::Down(_)) && fetched.gaps.truncated),
            rejected: any(&|fetched| fetched.forged + fetched.lapsed > 0),
            settling: any(&|fetched| fetched.set.is_settling(now)),
            stock,
            unvouched,
            has_closed_peering,
            is_held_up,
            gaps,
        }
    }

    /// The step that may give what the route lacks.
    fn next_step(&self, need: Need, reading: &Reading, is_forbidden: bool) -> Option<Step> {
        let next = match self.plan.step {
            Step::Few => return Some(Step::Usual),
            Step::Usual => Step::Wide,
            Step::Wide => Step::All,
            Step::All
                if reading.has_more_origins
                    && !(self.needs_far_origins || self.is_rekeyed || reading.gaps.partial) =>
            {
                Step::All
            }
            Step::All => return None,
        };
        // While keys are being replaced, everybody lacks what nobody has yet. Only a policy is
        // reason to think that the servers have more, and a first pause to think that they will.
        let Gaps { partial, truncated, detouring, refilling, .. } = reading.gaps;
        let is_early = self.is_rekeyed
            && !is_forbidden
            && (detouring || refilling && self.policy == Policy::default());
        // New keys have taken what it had found by wider lookups before a cut.
        let makes_do = self.is_cut && !self.is_rekeyed;
        let helps = match need {
            Need::NoPath if is_early && detouring => false,
            Need::NoSpare if is_early => false,
            // Wider steps bring more core segments, by the thousand.
            Need::NoSpare | Need::TooFew if reading.meet_below_cores && !reading.has_more_downs => {
                false
            }
            // To ask for an origin's segments is to have them replaced first. Whole sets have no more.
            Need::TooFew if is_early => next == Step::Wide && (self.shortfalls > 0 || !detouring),
            // Only whole sets show that there is no path.
            Need::NoPath => reading.has_both_ends || reading.has_more_downs,
            // Everybody looks up at once after a cut, so a route that it hit makes do with a spare.
            // Nor are whole sets fetched for what a partial one may merely have missed.
            Need::NoSpare => truncated && !(next == Step::All && (makes_do || partial)),
            Need::TooFew => truncated && !makes_do,
            Need::Refresh => false,
        };
        helps.then_some(next)
    }

    /// Whether sets that give no path, and claim to be complete, may yet be short of segments.
    fn may_be_misled(&self, reading: &Reading, is_forbidden: bool, host: &Host, now: Wall) -> bool {
        let [_, cores, downs] = &reading.stock.0;
        // A core that has no segment from another may have lost the last one a moment ago.
        let origins = downs
            .iter()
            .map(|down| down.first())
            .chain(host.is_core(self.dst, now).then_some(self.dst));
        let mut lacking =
            origins.filter(|&it| it != host.me && cores.iter().all(|core| core.first() != it));
        reading.is_outdated
            || reading.may_meet_below_a_cut && !is_forbidden
            || reading.has_unknown_exit
            || reading.gaps.unheard
                && reading.has_both_ends
                && (!is_forbidden || lacking.next().is_some())
    }

    /// Takes the paths that were `found`. Earlier ones fill the places left: their segments may be
    /// cut above the part that they use, or only for now. Those that are losing trust stay as spares
    /// until all `is_replaced`, and the last few that avoid the sender's suspects in any case.
    pub fn take_paths(
        &mut self,
        mut paths: Vec<Path>,
        is_replaced: bool,
        host: &mut Host,
        now: Now,
    ) {
        self.note_spared_cut(host);
        let mut clear = paths.iter().filter(|path| self.detour.is_clear(path, host)).count();
        let mut ends = Vec::new();
        for old in self.detour.clear_first(&self.paths, host) {
            if !is_current(old, now.wall) || paths.iter().any(|it| it.hops() == old.hops()) {
                continue;
            }
            let end = host.verdicts.of_path(old, &host.trust, now.wall);
            let is_wanted = match end {
                Wall::NEVER => {
                    paths.len() < host.options.paths
                        || clear < FEW_PATHS / 2 && self.detour.is_clear(old, host)
                }
                end => now.wall < end && !is_replaced && paths.len() < MOST_PATHS,
            };
            if is_wanted {
                clear += 1;
                ends.push(end);
                paths.push(old.clone());
            }
        }
        paths.sort_by_key(Path::latency);
        (self.paths, self.doubted) = (paths.into(), next_review(ends));
    }

    fn why_none(&self, gaps: Gaps, rejected: bool, forbidden: Option<Rejection>) -> NoPaths {
        match forbidden {
            _ if rejected => NoPaths::Unverified(self.dst),
            _ if gaps.partial => NoPaths::Partial(self.dst),
            Some(why) if gaps.detouring => NoPaths::PolicyForNow(why),
            Some(why) => NoPaths::NoneAllowed(why),
            None if gaps.detouring => NoPaths::NoneForNow(self.dst),
            None => NoPaths::NoneExists(self.dst),
        }
    }

    /// Why the policy rejects the fastest path, if there is one.
    fn rejection(&self, reading: &Reading, host: &mut Host, now: Now) -> Option<Rejection> {
        let fastest = host.combine(&reading.stock, (self.dst, &Policy::default()), &[], 1, now);
        self.policy.check(fastest.first()?.hops()).err()
    }
}

fn share_a_member(a: &Segment, b: &Segment) -> bool {
    a.hops().iter().any(|hop| b.hops().iter().any(|other| other.isd_as == hop.isd_as))
}

/// Whether it takes two links between cores, and no more, to end all of these paths.
fn fall_to_two_core_links(paths: &[Path], host: &Host, now: Wall) -> bool {
    let core_links = |path: &Path| {
        let links = path.links().filter(|link| link.0.iter().all(|end| host.is_core(end.0, now)));
        Vec::from_iter(links)
    };
    let links = Vec::from_iter(paths.iter().map(core_links));
    links.first().into_iter().flatten().any(|cut| {
        let left = links.iter().filter(|path| !path.contains(cut));
        let mut seconds = left.clone().next().into_iter().flatten();
        seconds.any(|second| left.clone().all(|path| path.contains(second)))
    })
}

/// How long until the first of these paths needs newer segments. Origins refresh a segment by 70%
/// of the time that it can be served; if that has not happened, each try waits a part of what life is left.
///
/// But members let displaced segments expire. So while some path is not overdue, the others are only replaced as they end.
pub(super) fn renew_in(paths: &[Path], rng: &mut fastrand::Rng, now: Wall) -> Duration {
    let share = 0.74 + 0.06 * rng.f32();
    let due = |segment: &Verified<Segment>| {
        let (born, end) = (segment.originated_at(), segment.expiry() - MAX_SKEW);
        born + (end - born).mul_f32(share)
    };
    let some_are_renewed = paths.iter().any(|path| path.segments().all(|it| now < due(it)));
    let waits = paths.iter().flat_map(Path::segments).map(|segment| {
        let left = segment.expiry() - MAX_SKEW - now;
        if some_are_renewed && due(segment) <= now {
            left
        } else {
            (due(segment) - now).max(left / 3)
        }
    });
    waits.min().map_or(Duration::MAX, |wait| wait.max(RECENT))
}

//! Starting the lookups that are due, most needed first, and handing their outcomes to those that wait.

use std::sync::Arc;
use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_path::Policy;
use tessa_path::set::{Breadth, Need, SetKind, SetName};
use tessa_wire::IsdAs;

use super::fetch::{Ending, Fetch, Names, Owner};
use super::map::Map;
use super::route::{Plan, Refusal, Step};
use super::verdicts::Verdicts;
use super::window::Queue;
use super::{Directory, Event, Outcome};

/// Uncached lookups that one poll starts, so that messages are not kept waiting.
const UNCACHED_PER_POLL: usize = 1_024;

/// How many of the cores above a destination [`Step::Wide`] asks about.
pub(super) const WIDE_ORIGINS: usize = 3;

/// How often sets and verdicts that nobody uses are dropped.
const SWEEP_GAP: Duration = Duration::from_secs(60);

impl Directory {
    pub(super) fn on_ended(&mut self, fetch: Fetch, ending: Ending, now: Now) {
        let (sets, host) = (&self.fetcher.sets, &mut self.host);
        match fetch.owner {
            Owner::Uncached(id) => {
                let attempt = self.uncached.on_ended(id, &fetch, ending, host, now);
                let attempt = self.hand_over(attempt, now);
                self.events.push_back(Event::Lookup(attempt));
            }
            Owner::Detour(id) => self.routes.update(id, &mut self.events, now, |route| {
                self.stats.route_answers += u64::from(ending.is_ok());
                route.patch(sets, host, now);
            }),
            Owner::Refill => self.on_refill_seen(now),
            Owner::Route(id, number, queue) => {
                let window = &mut self.windows[queue.place()];
                match &ending {
                    _ if fetch.park => {}
                    // It has waited its time at the server, and says nothing of the others.
                    _ if queue == Queue::Renewal => window.on_answer(ending.is_ok()),
                    Ok(answers) => {
                        window.on_answer(answers.sets.iter().flatten().all(|it| !it.gaps.partial))
                    }
                    Err(Outcome::Busy { retry }) => {
                        window.on_failure(fetch.started.mono, now.mono + *retry, now.mono)
                    }
                    Err(_) => window.on_failure(fetch.started.mono, now.mono, now.mono),
                }
                self.stats.route_answers += u64::from(ending.is_ok() && !fetch.names.is_empty());
                let replicas = self.fetcher.replicas.count() as u32;
                self.routes.update(id, &mut self.events, now, |route| {
                    if route.lookups == number && std::mem::take(&mut route.fetching) {
                        if self.link_news.owes_downs(id) {
                            // The answer may take away the paths that show what it has lost.
                            route.note_cut(host);
                        }
                        if ending.is_ok() {
                            route.answered_at = now.mono;
                        }
                        if route.awaits_new_keys() {
                            host.refreshes.on_lack(now.mono);
                        }
                        match ending {
                            Ok(_) => {
                                route.on_answer(sets, host, now);
                                Map::serve(&mut self.map, id, route, now.mono);
                            }
                            Err(outcome) => {
                                route.failed_since.get_or_insert(fetch.started.mono);
                                route.on_failure(outcome, replicas, host, now)
                            }
                        }
                    }
                });
            }
        }
        if self.next_sweep <= now.mono {
            self.next_sweep = now.mono + SWEEP_GAP;
            self.fetcher.sets.forget_unused(now);
            self.host.verdicts = Verdicts::default();
        }
    }

    /// Starts a batch of the lookups that wait in this queue.
    pub(super) fn start_routes(&mut self, queue: Queue, now: Now) -> Mono {
        let need = queue.need();
        let Some((due, _)) = self.routes.next_lookup(queue) else {
            if queue == Queue::Renewal {
                self.windows[queue.place()].on_empty();
            }
            return Mono::NEVER;
        };
        let window = &self.windows[queue.place()];
        let due = due.max(self.host.refreshes.not_before(queue));
        // Those that are yet to be judged may be more in use.
        if queue == Queue::Renewal && self.doubts.next_due() <= now.mono {
            return now.mono;
        } else if !window.has_room_for_batch() {
            return Mono::NEVER;
        } else if now.mono < due.max(window.closed_until) {
            return due.max(window.closed_until);
        }
        let go = match need {
            Need::NoPath => self.fetcher.replicas.await_primary(&self.host.trust, now.mono),
            _ => self.host.work.allows(need, now.mono),
        };
        if let Err(at) = go {
            return at;
        }
        while let Some((due, id)) = self.routes.next_lookup(queue) {
            if self.windows[queue.place()].is_full() {
                break;
            }
            if now.mono < due {
                return due;
            } else if self.await_refill(id, now) {
                // That may have made paths, and messages must not be kept waiting.
                return now.mono;
            }
            let Some(route) = self.routes.get(id) else { return due };
            let (dst, number, Plan { step, max_age, park, .. }) =
                (route.dst, route.lookups + 1, route.plan);
            // With no policy in the way, the nearest cores mostly have all the paths that a route can use.
            let is_near_enough = !route.needs_far_origins
                && !route.paths.is_empty()
                && route.policy == Policy::default();
            // What a server has fetched for a try that it called busy must do for the next.
            let since = route.failed_since.unwrap_or(now.mono);
            let max_age = max_age.saturating_add(now.mono - since);
            // Where servers are known to be slow, asking again and again would only slow them further.
            let is_patient = route.was_told_busy || matches!(queue, Queue::Renewal | Queue::Refill);
            let (stamp, confirm) = (route.stamp, route.refusal == Refusal::Doubted);
            let (is_first_try, to_core) =
                (route.awaits_new_keys(), self.host.is_core(dst, now.wall));
            let is_early = queue == Queue::Refill
                && route.refilling(&self.fetcher.sets, &mut self.host, now).next().is_some();
            let all = self.names(dst, step, is_near_enough && need > Need::NoPath, is_early, now);
            // A question is parked on what the host holds, which another route may have renewed.
            let has_news = self.fetcher.sets.stamp(&all) != stamp;
            // Each parked question is kept at every server on its way, and new keys change only some of the sets.
            let is_in_flux = |name: &SetName| name.breadth == Breadth::Few || *name == SetName::UP;
            let is_wanted = |name: &SetName| match park {
                _ if step == Step::Few && to_core && name.kind == SetKind::Down(dst) => false,
                true => !has_news && (step > Step::Few || is_in_flux(name)),
                false if is_first_try && self.is_renewed(*name, now) => false,
                false if is_early && self.is_lately_renewed(*name, now) => false,
                false => confirm || !self.is_intact(*name, max_age, now),
            };
            let names = Names::from_iter(all.iter().copied().filter(is_wanted));
            self.stats.route_lookups += u64::from(!names.is_empty());
            if !park {
                self.windows[queue.place()].on_start();
            }
            self.fetcher.start(Fetch {
                owner: Owner::Route(id, number, queue),
                names,
                need,
                max_age,
                park,
                is_patient,
                avoid: Arc::default(),
                confirm,
                replica: self.fetcher.replicas.primary(),
                started: now,
                losses: self.host.trust.losses(),
            });
            self.routes.update(id, &mut self.events, now, |route| {
                (route.lookups, route.fetching, route.names) = (number, true, all);
            });
            if need == Need::Refresh {
                self.host.refreshes.on_start(now.mono);
                return self.host.refreshes.not_before(queue);
            }
        }
        Mono::NEVER
    }

    pub(super) fn start_uncached(&mut self, now: Now) -> Mono {
        for _ in 0..UNCACHED_PER_POLL {
            let Some((id, (lookup, since))) = self.uncached.take_due(now.mono) else { break };
            let dst = lookup.dst;
            let breadth = if lookup.wide { Breadth::All } else { Breadth::Usual };
            let kinds = [SetKind::Up, SetKind::Core(dst.isd()), SetKind::Down(dst)];
            let names = kinds.map(|kind| {
                // It gets what routes get, and so does not have the usual set fetched ahead of need.
                let name = self.host.name(kind, breadth);
                let is_narrowed = breadth == Breadth::Usual && self.is_distrusted(name, now);
                self.host.name(kind, if is_narrowed { Breadth::Few } else { breadth })
            });
            let replicas = &self.fetcher.replicas;
            self.fetcher.start(Fetch {
                owner: Owner::Uncached(id),
                names: names.into(),
                need: Need::NoPath,
                max_age: match (lookup.fresh, lookup.wide) {
                    (false, _) => Duration::MAX,
                    // What was fetched for an earlier try will do, unless it must be all there is.
                    (true, false) => now.mono - since,
                    (true, true) => Duration::ZERO,
                },
                park: false,
                is_patient: false,
                avoid: Arc::default(),
                confirm: false,
                replica: lookup.replica.map_or(replicas.primary(), |at| at % replicas.count()),
                started: now,
                losses: self.host.trust.losses(),
            });
            self.stats.uncached_lookups += 1;
        }
        self.uncached.next_due()
    }

    /// The sets that a route to `dst` makes its paths of at this step. It `is_early` while beaconing
    /// replaces segments, when all hosts that are short would have whole sets gathered at once.
    fn names(
        &mut self,
        dst: IsdAs,
        step: Step,
        only_near: bool,
        is_early: bool,
        now: Now,
    ) -> Names {
        let (core, down) = (SetKind::Core(dst.isd()), SetKind::Down(dst));
        let mut names = Names::from_iter([SetName::UP]);
        if step == Step::Few {
            // A change of keys leaves most of a host's sets alone.
            for kind in [core, down] {
                let is_intact =
                    self.is_intact(self.host.name(kind, Breadth::Usual), Duration::MAX, now);
                names.push(
                    self.host.name(kind, if is_intact { Breadth::Usual } else { Breadth::Few }),
                );
            }
            return names;
        }
        let (downs, origins, count) = match step {
            Step::Few | Step::Usual => (Breadth::Usual, Breadth::Usual, 0),
            Step::Wide if is_early => (Breadth::Usual, Breadth::Usual, WIDE_ORIGINS),
            Step::Wide => (Breadth::All, Breadth::Usual, WIDE_ORIGINS),
            Step::All if only_near => (Breadth::All, Breadth::All, WIDE_ORIGINS),
            Step::All => (Breadth::All, Breadth::All, usize::MAX),
        };
        let host = &self.host;
        // A core has no down segments to speak of.
        let downs = if host.is_core(dst, now.wall) { Breadth::Usual } else { downs };
        names.extend([host.name(core, Breadth::Usual), host.name(down, downs)]);
        let cores = host.origins(&self.fetcher.sets, dst, &[], now.wall).into_iter().take(count);
        names.extend(cores.map(|core| host.name(SetKind::Origin(core), origins)));
        names
    }

    /// Whether the host holds the set, and some of its signers have lost trust or moved on.
    fn is_distrusted(&mut self, name: SetName, now: Now) -> bool {
        let held = self.fetcher.sets.get(name).filter(|_| self.host.trust.warnings() > 0);
        let segments =
            held.and_then(|it| it.fetched.as_ref()).map_or(&[][..], |it| it.set.segments());
        segments.iter().any(|it| it.servable(now.wall) && !self.host.is_good(it, now.wall))
    }

    /// Whether the host holds segments of the set that are all under present keys. Those do for a
    /// route's first paths after new keys, whatever they lack: a route that they do not serve parks.
    /// Otherwise each route would wait for the up and core sets again, which are in flux by then.
    pub(super) fn is_renewed(&mut self, name: SetName, now: Now) -> bool {
        let held = self.fetcher.sets.fetched(name).map_or(&[][..], |it| it.set.segments());
        let is_good = |it| self.host.is_good(it, now.wall);
        match name.breadth {
            // Such a set has the superseded ones too.
            Breadth::All => held.iter().any(is_good),
            Breadth::Few | Breadth::Usual => !held.is_empty() && held.iter().all(is_good),
        }
    }

    /// Whether the host holds the set, no older than `max_age`, and has no reason to doubt it.
    fn is_intact(&mut self, name: SetName, max_age: Duration, now: Now) -> bool {
        self.fetcher.sets.fetched(name).is_some_and(|fetched| {
            let (segments, gaps) = (fetched.set.segments(), fetched.gaps);
            let host = &mut self.host;
            now.mono + fetched.age - fetched.asked <= max_age
                && !(gaps.partial
                    || gaps.reduced
                    || gaps.detouring
                    || gaps.unheard
                    || gaps.refilling)
                && fetched.silent.is_empty()
                && (!segments.is_empty() || name == SetName::UP && host.core)
                && segments.iter().all(|it| {
                    it.servable(now.wall)
                        && host.is_good(it, now.wall)
                        && !host.link_states.blocks(it)
                })
        })
    }
}

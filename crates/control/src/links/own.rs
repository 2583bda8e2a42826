//! Keeps this member's signed link state equal to what its routers say.
//!
//! The speaker compares the two after every report and signs on a mismatch, so nothing is lost when
//! a speaker dies or an event is missed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessa_clock::Mono;
use tessa_ops::Snapshot;
use tessa_path::LinkState;
use tessa_rpc::Peer;
use tessa_store::{Record, Shelf};
use tessa_wire::IfId;
use tessa_wire::status::InterfaceState;

use super::clock;
use super::damping::{Damping, is_needed};
use super::routers::{Router, Routers};
use crate::context::{Cx, Event};

/// How long a link may be in an unknown state before it counts as down.
const UNKNOWN_FOR: Duration = Duration::from_millis(1_500);
/// The same for a link that has never been up, in a member that has no segments yet.
const FIRST_START_GRACE: Duration = Duration::from_secs(30);
/// Segments may name a removed interface for as long as SCION lets them live.
const REMOVED_FOR: Duration = Duration::from_secs(24 * 3_600);
/// "Up" is signed only if it is this recent. An older one may precede a router's death.
const UP_COUNTS_FOR: Duration = Duration::from_millis(1_400);
const BAD_NEWS_WAITS: Duration = Duration::from_millis(300);
const PROBE_EVERY: Duration = Duration::from_millis(300);
const SIGN_AGAIN_AFTER: Duration = Duration::from_millis(500);

pub(super) struct OwnLinks {
    routers: Routers,
    links: BTreeMap<IfId, Link>,
    /// Interfaces that the topology no longer has, and until when they are listed as down.
    removed: BTreeMap<IfId, Mono>,
    /// Until then, links that have never been up are merely starting.
    starting_until: Mono,
    judge_at: Mono,
    probe_at: Mono,
    bad_news_since: Option<Mono>,
    sign_not_before: Mono,
    confirmed: Option<(u64, Mono)>,
    signed: u64,
}

#[derive(Default)]
struct Link {
    damping: Damping,
    has_been_up: bool,
    unknown_since: Option<Mono>,
    /// When the newest answered probe was sent.
    probed_at: Option<Mono>,
}

/// All links at one moment.
#[derive(Default)]
struct Survey {
    up: BTreeSet<IfId>,
    down: BTreeSet<IfId>,
    /// Not listed as down, and not lately seen up.
    unsure: BTreeSet<IfId>,
    probed: BTreeSet<IfId>,
    /// When all that are not down were up, if we know.
    as_of: Option<Mono>,
}

enum Finding {
    /// It was up at this time, as far as anything can tell.
    Up(Mono),
    Down,
    /// Its router has yet to say.
    Pending,
    /// It has never been up, so no segment names it.
    Starting,
}

impl OwnLinks {
    pub fn new(cx: &mut Cx) -> OwnLinks {
        let mut own = OwnLinks {
            routers: Routers::new(cx),
            links: BTreeMap::new(),
            removed: BTreeMap::new(),
            starting_until: cx.now.mono + FIRST_START_GRACE,
            judge_at: cx.now.mono,
            probe_at: Mono::NEVER,
            bad_news_since: None,
            sign_not_before: Mono(0),
            confirmed: None,
            signed: 0,
        };
        own.on_reloaded(cx);
        own
    }

    /// Our link state's number, and when it last matched the routers.
    pub fn confirmed(&self) -> Option<(u64, Mono)> {
        self.confirmed
    }

    /// With segments, some link has been up, whether or not this replica saw it.
    fn end_grace_if_started(&mut self, cx: &Cx) {
        if [Shelf::Up, Shelf::Core, Shelf::Down]
            .iter()
            .any(|&shelf| cx.store.segments(shelf).next().is_some())
        {
            self.starting_until = Mono(0);
        }
    }

    pub fn on_reloaded(&mut self, cx: &mut Cx) {
        let topology = &cx.member.topology;
        let gone = self.links.extract_if(.., |&id, _| topology.interface(id).is_none());
        self.removed.extend(gone.map(|(id, _)| (id, cx.now.mono + REMOVED_FOR)));
        for interface in topology.interfaces() {
            self.links.entry(interface.id).or_default();
            self.removed.remove(&interface.id);
        }
        self.start_over(cx);
    }

    /// Forgets what the routers said.
    pub fn start_over(&mut self, cx: &mut Cx) {
        self.end_grace_if_started(cx);
        self.routers = Routers::new(cx);
        self.links.values_mut().for_each(|link| link.unknown_since = None);
        self.confirmed = None;
        self.judge_at = cx.now.mono;
    }

    /// Our own link state has changed, here or at a sibling.
    pub fn on_record(&mut self, cx: &Cx) {
        self.judge_at = cx.now.mono;
    }

    pub fn on_router(&mut self, cx: &Cx, router: usize, datagram: &[u8]) {
        if self.routers.on_datagram(router, datagram, cx.now.mono) {
            self.judge_at = cx.now.mono;
        }
    }

    /// The neighbour on this link has opened a connection over it.
    pub fn on_called(&mut self, cx: &Cx, interface: IfId) {
        self.links.entry(interface).and_modify(|link| link.damping.on_called());
        self.judge_at = cx.now.mono;
    }

    pub fn on_probe_answer(&mut self, cx: &Cx, interface: IfId, asked_at: Mono) {
        if let Some(link) = self.links.get_mut(&interface).filter(|_| cx.links.is_probed(interface))
        {
            let asked_at = asked_at.min(cx.now.mono);
            link.probed_at = link.probed_at.max(Some(asked_at));
            self.routers.on_contact(asked_at, cx.now.mono);
            self.judge_at = cx.now.mono;
        }
    }

    pub fn poll(&mut self, cx: &mut Cx) -> Mono {
        let now = cx.now.mono;
        if !cx.watches_links {
            if std::mem::replace(&mut self.judge_at, Mono::NEVER) <= now {
                let up = self
                    .links
                    .keys()
                    .copied()
                    .filter(|&id| !cx.store.link_states().is_down(cx.me, id))
                    .collect();
                publish(cx, up, BTreeSet::new());
            }
            return Mono::NEVER;
        }
        let (asked, next_ask) = self.routers.poll(cx);
        if asked || now >= self.judge_at {
            self.judge(cx);
        }
        next_ask.min(self.judge_at).min(self.probe(cx))
    }

    /// A router that does not answer may be dead, or a stock one that forwards but does not know
    /// our question. Only traffic across its links tells which.
    fn probe(&mut self, cx: &mut Cx) -> Mono {
        if cx.links.probed.is_empty() {
            self.probe_at = Mono::NEVER;
        } else if self.probe_at == Mono::NEVER || cx.now.mono >= self.probe_at {
            self.probe_at = cx.now.mono + PROBE_EVERY;
            cx.links
                .probed
                .clone()
                .into_iter()
                .for_each(|id| clock::ask(cx, Peer::Neighbour(id), false));
        }
        self.probe_at
    }

    fn judge(&mut self, cx: &mut Cx) {
        let in_contact = self.routers.in_contact(cx.now.mono);
        self.judge_at = Mono::NEVER;
        let mut survey = self.survey(cx, in_contact);
        if in_contact {
            survey.down.extend(self.still_removed(cx));
            let number =
                self.settle_doubts(cx, &mut survey).then(|| self.make_current(cx, &survey.down));
            self.confirmed = number.flatten().zip(survey.as_of).or(self.confirmed);
        }
        publish(cx, survey.up, survey.probed);
    }

    fn survey(&mut self, cx: &Cx, in_contact: bool) -> Survey {
        let now = cx.now.mono;
        let mut survey = Survey { as_of: Some(now), ..Survey::default() };
        for (config, router) in cx.member.topology.routers.iter().zip(self.routers.iter()) {
            for id in config.interfaces.iter().map(|interface| interface.id) {
                let link = self.links.entry(id).or_default();
                let listed_down = cx.store.link_states().is_down(cx.me, id);
                if cx.member.settings.drained.contains(&id) {
                    survey.down.insert(id);
                    continue;
                }
                survey.probed.extend(router.is_doubted().then_some(id));
                let found = link.find(id, router, now < self.starting_until, now);
                match if cx.links.disputed.contains(&id) { Finding::Down } else { found } {
                    Finding::Up(at) => {
                        let from = link.damping.on_up(now, || is_needed(cx, id));
                        let is_old = now >= at + UP_COUNTS_FOR;
                        if listed_down && now < from {
                            survey.down.insert(id);
                            self.judge_at = self.judge_at.min(from);
                        } else if listed_down && is_old {
                            survey.down.insert(id);
                        } else {
                            survey.up.insert(id);
                            survey.unsure.extend(is_old.then_some(id));
                            survey.as_of = survey.as_of.min(Some(at));
                        }
                    }
                    Finding::Down if in_contact => {
                        link.damping.on_down(now);
                        survey.down.insert(id);
                    }
                    _ if listed_down => drop(survey.down.insert(id)),
                    Finding::Starting => {}
                    Finding::Down | Finding::Pending => {
                        // Nothing changes on a mere doubt, but nothing is vouched for either.
                        survey.up.extend(cx.links.is_up(id).then_some(id));
                        survey.unsure.insert(id);
                        survey.as_of = None;
                    }
                }
            }
        }
        survey
    }

    /// A new link state says "up" of every link that it does not list, and may replace one that we
    /// never saw. So while any link is unsure, good news waits; bad news waits a moment, and then
    /// takes the unsure links with it. Returns whether the survey may be signed.
    fn settle_doubts(&mut self, cx: &Cx, survey: &mut Survey) -> bool {
        let has_bad_news = survey.down.iter().any(|&id| !cx.store.link_states().is_down(cx.me, id));
        if survey.unsure.is_empty() || !has_bad_news {
            self.bad_news_since = None;
            return survey.unsure.is_empty();
        }
        let until = *self.bad_news_since.get_or_insert(cx.now.mono) + BAD_NEWS_WAITS;
        if cx.now.mono < until {
            self.judge_at = self.judge_at.min(until);
            return false;
        }
        survey.down.append(&mut survey.unsure);
        true
    }

    fn still_removed(&mut self, cx: &Cx) -> impl Iterator<Item = IfId> + '_ {
        let listed = cx.store.link_states().get(cx.me).into_iter().flat_map(|state| state.down());
        for &id in listed.filter(|id| !self.links.contains_key(id)) {
            self.removed.entry(id).or_insert(cx.now.mono + REMOVED_FOR);
        }
        let now = cx.now.mono;
        self.removed.iter().filter(move |&(_, &until)| now < until).map(|(&id, _)| id)
    }

    /// Returns the number of a link state that lists `down`, signing one if need be. `None` while
    /// our key is not trusted.
    fn make_current(&mut self, cx: &mut Cx, down: &BTreeSet<IfId>) -> Option<u64> {
        let held = cx.store.link_states().get(cx.me);
        let number = held.map_or(0, |state| state.number());
        let matches = held.map_or(&[][..], |state| state.down()).iter().eq(down);
        // Having no link state means "all up" only while nobody else has one of ours.
        let trusted = held.map_or(!cx.links.has_stray_state, |state| {
            state.still_trusted(&cx.trust, cx.now.wall).is_ok()
        });
        if matches && trusted || cx.now.mono < self.sign_not_before {
            return matches.then_some(number);
        }
        // Starting from the time lets a later record win even if its signer never saw the earlier
        // one, and the low bits keep two replicas from using one number.
        let number = ((number >> 3) + 1).max(cx.now.wall.0 / 1_000_000) << 3 | u64::from(cx.index);
        let state = LinkState::sign(&cx.signer, number, down.iter().copied(), cx.now.wall);
        self.signed += 1;
        let Ok(state) = cx.verifier.verify(&cx.trust, state, cx.now.wall) else {
            self.sign_not_before = cx.now.mono + SIGN_AGAIN_AFTER;
            return None;
        };
        tracing::info!(?down, number, "signed a link state");
        cx.store.share([Record::LinkState(state)], cx.now);
        Some(number)
    }

    pub fn report(&self, cx: &Cx, snapshot: &mut Snapshot) {
        snapshot.counter("tessa_link_states_signed_total", &[], self.signed);
        let down = cx.store.link_states().get(cx.me).map_or(&[][..], |state| state.down());
        snapshot.gauge("tessa_links_down", &[], down.len() as f64);
        snapshot.status("links_down", down);
        let routers = cx.member.topology.routers.iter().zip(self.routers.iter());
        let silent = routers
            .filter(|(_, router)| router.is_silent())
            .map(|(config, _)| config.name.as_str());
        snapshot.status("silent_routers", silent.collect::<Vec<_>>());
        let is_recent =
            |link: &Link| link.probed_at.is_some_and(|at| cx.now.mono < at + UP_COUNTS_FOR);
        let answering = self.links.iter().filter(|(_, link)| is_recent(link)).map(|(&id, _)| id);
        snapshot.status("links_answering_probes", answering.collect::<Vec<_>>());
    }
}

impl Link {
    fn find(&mut self, id: IfId, router: &Router, member_is_starting: bool, now: Mono) -> Finding {
        let state = match self.probed_at {
            // A probe finds a dead link as quickly as a router would, so it vouches for the present.
            Some(at) if router.is_doubted() && now < at + UNKNOWN_FOR => {
                Some((InterfaceState::Up, now))
            }
            _ => router.state(id).filter(|_| !router.is_silent()),
        };
        match state {
            Some((InterfaceState::Up, at)) => {
                (self.has_been_up, self.unknown_since) = (true, None);
                Finding::Up(at)
            }
            Some((InterfaceState::Down, _)) => Finding::Down,
            _ if member_is_starting && !self.has_been_up => Finding::Starting,
            Some((InterfaceState::Unknown, at))
                if at >= *self.unknown_since.get_or_insert(now) + UNKNOWN_FOR =>
            {
                Finding::Down
            }
            _ if router.is_silent() => Finding::Down,
            _ => Finding::Pending,
        }
    }
}

fn publish(cx: &mut Cx, up: BTreeSet<IfId>, probed: BTreeSet<IfId>) {
    if (&up, &probed) != (&cx.links.up, &cx.links.probed) {
        (cx.links.up, cx.links.probed) = (up, probed);
        cx.raise(Event::LinksChanged);
    }
}

//! Keeps this member's signed link state equal to what its routers say.
//!
//! The speaker compares the two after every report and signs on a mismatch, so nothing is lost when
//! a speaker dies or an event is missed. One replica's view is not its member's: silence counts only
//! if a majority meets it, and a replica without a majority signs only what routers tell it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessa_clock::Mono;
use tessa_ops::Snapshot;
use tessa_path::{LinkState, Segment};
use tessa_proto::tessa::{Hearing, Heartbeat};
use tessa_rpc::Peer;
use tessa_store::{Record, State};
use tessa_wire::IfId;
use tessa_wire::status::InterfaceState;

use super::damping::{Damping, is_needed};
use super::probes::{self, Probes, Reply};
use super::routers::{Router, Routers};
use super::siblings::Siblings;
use crate::context::links::Spell;
use crate::context::{Cx, Event};

/// How long a link may be in an unknown state before it counts as down.
const UNKNOWN_FOR: Duration = Duration::from_millis(1_500);
/// Segments may name a removed interface for as long as SCION lets them live.
pub(crate) const REMOVED_FOR: Duration = Duration::from_secs(24 * 3_600);
/// "Up" is signed only if it is this recent. An older one may precede a router's death.
const UP_COUNTS_FOR: Duration = Duration::from_millis(1_400);
const BAD_NEWS_WAITS: Duration = Duration::from_millis(300);
/// The time that siblings get to probe a link, once they too miss its router.
const SIBLINGS_PROBE: Duration = Duration::from_secs(1);
/// By then a neighbour has sent any newer record of ours over a link that has come back.
const NEWS_COMES_IN: Duration = Duration::from_secs(2);
const SIGN_AGAIN_AFTER: Duration = Duration::from_millis(500);

pub(super) struct OwnLinks {
    routers: Routers,
    /// Whether this replica or a sibling goes by what the routers tell it. If not, it asks them only
    /// to learn whether it reaches them.
    at_stake: bool,
    siblings: Siblings,
    links: BTreeMap<IfId, Link>,
    /// Interfaces that the topology no longer has, and until when they are listed as down.
    removed: BTreeMap<IfId, Mono>,
    judge_at: Mono,
    probes: Probes,
    bad_news_since: Option<Mono>,
    sign_not_before: Mono,
    confirmed: Option<Confirmed>,
    signed: u64,
}

/// Our link state's number, and when it last matched the routers.
pub(super) struct Confirmed {
    pub number: u64,
    pub as_of: Mono,
    /// If that is known only of these links, which are up.
    pub only: Option<Vec<u32>>,
}

#[derive(Default)]
struct Link {
    damping: Damping,
    unknown_since: Option<Mono>,
    /// When the newest answered probe was sent.
    probed_at: Option<Mono>,
    /// The same for one that its own router refused. That only tells the operator where to look.
    refused_at: Option<Mono>,
    /// Since when a majority has missed its router.
    missed_since: Option<Mono>,
    /// It was listed as down before this replica started, while it had a majority, or for a cause
    /// that it has seen.
    is_explained: bool,
    /// It has been listed since this replica started, or known not to be.
    is_known: bool,
    /// Since when its router has told this replica that it is up, while it is listed as down.
    back_since: Option<Mono>,
    /// It is up, and listed as down for having flapped.
    is_held: bool,
}

/// All links at one moment.
#[derive(Default)]
struct Survey {
    up: BTreeSet<IfId>,
    down: BTreeSet<IfId>,
    /// Not listed as down, and not lately seen up.
    unsure: BTreeSet<IfId>,
    probed: BTreeSet<IfId>,
    /// Those that are down for a cause that this replica sees for itself.
    seen_down: BTreeSet<IfId>,
    /// When it has lately seen each of the others up.
    seen_up: BTreeMap<IfId, Mono>,
    /// When all that are not down were up, if we know.
    as_of: Option<Mono>,
}

enum Finding {
    /// It was up at this time, as far as anything can tell.
    Up(Mono),
    Down,
    /// Its router has long been silent.
    Silent,
    /// Its router has yet to say.
    Pending,
}

impl OwnLinks {
    pub fn new(cx: &mut Cx) -> OwnLinks {
        let mut own = OwnLinks {
            routers: Routers::new(cx),
            at_stake: false,
            siblings: Siblings::default(),
            links: BTreeMap::new(),
            removed: BTreeMap::new(),
            judge_at: cx.now.mono,
            probes: Probes::default(),
            bad_news_since: None,
            sign_not_before: Mono(0),
            confirmed: None,
            signed: 0,
        };
        own.on_reloaded(cx);
        own
    }

    pub fn confirmed(&self) -> Option<&Confirmed> {
        self.confirmed.as_ref()
    }

    pub fn on_reloaded(&mut self, cx: &mut Cx) {
        let topology = &cx.member.topology;
        let gone = self.links.extract_if(.., |&id, _| topology.interface(id).is_none());
        self.removed.extend(gone.map(|(id, _)| (id, cx.now.mono + REMOVED_FOR)));
        for interface in topology.interfaces() {
            self.links.entry(interface.id).or_default();
            self.removed.remove(&interface.id);
        }
        self.routers = Routers::new(cx);
        self.links.values_mut().for_each(|link| link.unknown_since = None);
        self.on_speaker_changed(cx);
    }

    pub fn on_speaker_changed(&mut self, cx: &Cx) {
        for link in self.links.values_mut() {
            (link.missed_since, link.back_since, link.is_held) = (None, None, false);
        }
        self.confirmed = None;
        self.judge_at = cx.now.mono;
    }

    /// What the routers have said, and the probes have shown, is older by `length`.
    pub fn on_stopped(&mut self, length: Duration) {
        self.routers.on_stopped(length);
        let probed = self.links.values_mut().flat_map(|link| &mut link.probed_at);
        let confirmed = self.confirmed.iter_mut().map(|it| &mut it.as_of);
        probed.chain(confirmed).for_each(|date| date.backdate(length));
    }

    /// A stored segment may name an interface that was removed while no replica ran.
    pub fn on_segment(&mut self, cx: &Cx, segment: &Segment) {
        for (at, hop) in segment.hops().iter().enumerate().filter(|it| it.1.isd_as == cx.me) {
            let peers = segment.peers(at).map(|peer| peer.ingress);
            peers.chain([hop.ingress, hop.egress]).for_each(|id| self.on_former_interface(cx, id));
        }
    }

    /// The member has had this interface, and segments may name it.
    pub fn on_former_interface(&mut self, cx: &Cx, id: IfId) {
        if id != 0 && !self.links.contains_key(&id) {
            self.removed.insert(id, cx.now.mono + REMOVED_FOR);
            self.judge_at = cx.now.mono;
        }
    }

    pub fn on_heartbeat(&mut self, cx: &Cx, sibling: u8, beat: Heartbeat) {
        beat.called.iter().flat_map(|&id| id.try_into()).for_each(|id| self.on_called(cx, id));
        if self.siblings.on_heartbeat(sibling, beat, cx.now.mono) {
            self.judge_at = cx.now.mono;
        }
    }

    pub fn on_gone(&mut self, cx: &Cx, peer: Peer) {
        if let Peer::Sibling(sibling) = peer {
            self.siblings.on_gone(sibling);
            self.judge_at = cx.now.mono;
        }
    }

    /// Our own link state has changed, here or at a sibling, or a link may have become needed.
    pub fn judge_again(&mut self, cx: &Cx) {
        self.judge_at = cx.now.mono;
    }

    /// Returns as [`Routers::on_datagram`].
    pub fn on_router(&mut self, cx: &mut Cx, router: usize, datagram: &[u8]) -> Option<usize> {
        if let Some((reply, interface, asked_at)) = probes::reply(cx, datagram) {
            match (reply, self.links.get_mut(&interface)) {
                (Reply::Crossed, _) => self.on_crossed(cx, interface, asked_at),
                (Reply::Refused, Some(link)) => link.refused_at = Some(asked_at),
                (Reply::Refused, None) => {}
            }
            return None;
        }
        let lost = self.routers.on_datagram(router, datagram, cx.now.mono)?;
        for link in &cx.member.topology.routers[router].interfaces {
            let (state, as_of) = self.routers.iter().nth(router)?.state(link.id)?;
            let spell = Spell { state, since: cx.now.mono, as_of };
            cx.links.spells.entry(link.id).or_insert(spell).extend(spell);
        }
        self.judge_at = cx.now.mono;
        Some(lost)
    }

    /// The neighbour on this link has opened a connection over it.
    pub fn on_called(&mut self, cx: &Cx, interface: IfId) {
        self.links.entry(interface).and_modify(|link| link.damping.on_called());
        self.judge_at = cx.now.mono;
    }

    /// The neighbour's replica has answered over this link.
    pub fn on_probe_answer(&mut self, cx: &Cx, interface: IfId, asked_at: Mono) {
        let asked_at = asked_at.min(cx.now.mono);
        self.probes.on_replicas_answer(interface, asked_at);
        self.on_crossed(cx, interface, asked_at);
    }

    fn on_crossed(&mut self, cx: &Cx, interface: IfId, asked_at: Mono) {
        let asked_at = asked_at - cx.stops.since(asked_at);
        if let Some(link) = self.links.get_mut(&interface).filter(|_| cx.links.is_probed(interface))
        {
            link.probed_at = link.probed_at.max(Some(asked_at));
            self.routers.on_contact(asked_at, cx.now.mono);
            self.judge_at = cx.now.mono;
        }
    }

    pub fn poll(&mut self, cx: &mut Cx) -> Mono {
        let now = cx.now.mono;
        let at_stake = cx.watches_links || self.is_router_missed(cx);
        if at_stake != std::mem::replace(&mut self.at_stake, at_stake)
            && cx.links.hearing.unheard.is_empty()
        {
            self.routers = Routers::new(cx);
            self.links.values_mut().for_each(|link| link.unknown_since = None);
            self.judge_at = now;
        }
        // One that is catching up serves nobody yet.
        let asks = at_stake || cx.store.state() != State::CatchingUp;
        let (asked, next_ask) =
            if asks { self.routers.poll(cx, at_stake) } else { (false, Mono::NEVER) };
        if asked || now >= self.judge_at {
            self.judge_at = Mono::NEVER;
            if cx.watches_links {
                self.judge(cx);
            } else {
                self.stand_by(cx);
            }
            self.tell_siblings(cx);
            let has_majority = self.siblings.are_majority(cx);
            for (&id, link) in &mut self.links {
                let is_listed = cx.store.link_states().is_down(cx.me, id);
                link.is_explained =
                    is_listed && (link.is_explained || has_majority || !link.is_known);
                link.is_known |= is_listed || has_majority;
            }
        }
        next_ask.min(self.judge_at).min(self.probes.poll(cx))
    }

    /// Whether some replica misses a router, so that all must say what they hear.
    fn is_router_missed(&self, cx: &Cx) -> bool {
        !cx.links.hearing.unheard.is_empty() || self.siblings.miss_a_router(cx.now.mono)
    }

    fn stand_by(&self, cx: &mut Cx) {
        let is_up = |id: &IfId| !cx.store.link_states().is_down(cx.me, *id);
        let up = self.links.keys().copied().filter(is_up).collect();
        let probed = with_routers(cx, &self.routers).filter(|&(id, router)| {
            router.is_doubted() && self.siblings.speaker_probes(id, cx.now.mono)
        });
        let probed = probed.map(|(id, _)| id).collect();
        publish(cx, up, probed);
    }

    fn tell_siblings(&mut self, cx: &mut Cx) {
        let (now, mut hearing) = (cx.now.mono, Hearing::default());
        for (id, router) in with_routers(cx, &self.routers) {
            let link = self.links.entry(id).or_default();
            match link.find(id, router, now) {
                _ if link.is_unheard(router, now) => hearing.unheard.push(id.into()),
                Finding::Up(at) if now < at + UP_COUNTS_FOR => hearing.up.push(id.into()),
                Finding::Down => hearing.down.push(id.into()),
                _ => {}
            }
        }
        hearing.probed.extend(cx.links.probed.iter().map(|&id| u32::from(id)));
        let heard = self.links.len() - hearing.unheard.len();
        let outdone_from = self.siblings.outdo_from(heard, now);
        let is_outdone = now >= outdone_from;
        if !is_outdone {
            self.judge_at = self.judge_at.min(outdone_from);
        }
        cx.links.is_deaf =
            is_outdone && !cx.watches_links && self.routers.iter().any(Router::is_doubted);
        if hearing.unheard.is_empty() && !self.siblings.miss_a_router(now) {
            hearing = Hearing::default();
        }
        if (&hearing, is_outdone) != (&cx.links.hearing, cx.links.is_outdone) {
            (cx.links.hearing, cx.links.is_outdone) = (hearing, is_outdone);
            cx.raise(Event::HearingChanged);
        }
    }

    fn judge(&mut self, cx: &mut Cx) {
        let in_contact = self.routers.in_contact(cx.now.mono);
        let mut survey = self.survey(cx, in_contact);
        if in_contact {
            survey.down.extend(self.still_removed(cx));
            let has_majority = self.siblings.are_majority(cx);
            let may_sign = if has_majority {
                self.settle_doubts(cx, &mut survey)
            } else {
                self.keep_to_first_hand(cx, &mut survey);
                true
            };
            let number = may_sign.then(|| self.make_current(cx, &survey.down)).flatten();
            // A majority soon lists a silent router's links as down. A lone replica never does.
            let (as_of, only) = match survey.as_of.is_none() && !has_majority {
                true => (
                    survey.seen_up.values().copied().min(),
                    Some(survey.seen_up.keys().map(|&id| id.into()).collect()),
                ),
                false => (survey.as_of, None),
            };
            if let Some((number, as_of)) = number.zip(as_of) {
                self.confirmed = Some(Confirmed { number, as_of, only });
            }
            for id in &survey.seen_down {
                self.links.entry(*id).or_default().is_explained = true;
            }
        }
        publish(cx, survey.up, survey.probed);
    }

    fn survey(&mut self, cx: &Cx, in_contact: bool) -> Survey {
        let now = cx.now.mono;
        let mut survey = Survey { as_of: Some(now), ..Survey::default() };
        for (id, router) in with_routers(cx, &self.routers) {
            let link = self.links.entry(id).or_default();
            let listed_down = cx.store.link_states().is_down(cx.me, id);
            link.is_held = false;
            // Routers answer only the replicas that the member's present topology lists.
            let first_hand = (router.state(id).is_some() && !router.is_missed()).then_some(id);
            // A drained one too, since it may be our only sign of life from a router.
            survey.probed.extend(router.is_doubted().then_some(id));
            if cx.member.settings.drained.contains(&id) {
                survey.down.insert(id);
                survey.seen_down.extend(first_hand);
                continue;
            }
            let hearsay = self.siblings.say_up(id, now).filter(|_| link.is_unheard(router, now));
            let is_missed = link.is_unheard(router, now) && self.siblings.miss_too(cx, id);
            link.missed_since = is_missed.then(|| link.missed_since.unwrap_or(now));
            let gone_from = link.missed_since.map_or(Mono::NEVER, |since| since + SIBLINGS_PROBE);
            if now < gone_from {
                self.judge_at = self.judge_at.min(gone_from);
            }
            let found = match (hearsay, link.find(id, router, now)) {
                _ if cx.links.disputed.contains(&id) => Finding::Down,
                (Some(true), _) => Finding::Up(now),
                (Some(false), _) => Finding::Down,
                (None, Finding::Silent) if now >= gone_from => Finding::Down,
                (None, found) => found,
            };
            let is_back = listed_down && first_hand.is_some() && matches!(found, Finding::Up(_));
            link.back_since = is_back.then(|| link.back_since.unwrap_or(now));
            match found {
                Finding::Up(at) => {
                    let from = link.damping.on_up(now, || is_needed(cx, id));
                    link.is_held = listed_down && now < from;
                    let is_old = now >= at + UP_COUNTS_FOR;
                    if link.is_held {
                        survey.down.insert(id);
                        self.judge_at = self.judge_at.min(from);
                    } else if listed_down && is_old {
                        survey.down.insert(id);
                    } else {
                        survey.up.insert(id);
                        survey.unsure.extend(is_old.then_some(id));
                        // A sibling's word has no date, so it vouches for nothing.
                        let as_of = hearsay.is_none().then_some(at - router.lag());
                        survey.as_of = survey.as_of.min(as_of);
                        survey.seen_up.extend(as_of.filter(|_| !is_old).map(|at| (id, at)));
                    }
                }
                Finding::Down if in_contact => {
                    link.damping.on_down(now);
                    survey.down.insert(id);
                    survey.seen_down.extend(first_hand);
                }
                _ if listed_down => drop(survey.down.insert(id)),
                Finding::Down | Finding::Silent | Finding::Pending => {
                    // Nothing changes on a mere doubt, but nothing is vouched for either.
                    survey.up.extend(cx.links.is_up(id).then_some(id));
                    survey.unsure.insert(id);
                    survey.as_of = None;
                }
            }
        }
        survey
    }

    /// Without a majority, another speaker may be at work, or this machine may have been replaced.
    /// So it lists only what it sees down, and takes a link back only once for each time that it knows
    /// it to have been down, so that no two speakers take turns. It vouches for no record that its
    /// routers contradict.
    fn keep_to_first_hand(&self, cx: &Cx, survey: &mut Survey) {
        let listed = cx.store.link_states().get(cx.me).into_iter().flat_map(|state| state.down());
        let wait = if survey.unsure.is_empty() { Duration::ZERO } else { NEWS_COMES_IN };
        let is_back = |id: &IfId| {
            let link = self.links.get(id).filter(|it| it.is_explained && survey.up.contains(id));
            link.and_then(|it| it.back_since).is_some_and(|since| cx.now.mono >= since + wait)
        };
        let down: BTreeSet<IfId> =
            listed.filter(|id| !is_back(id)).chain(&survey.seen_down).copied().collect();
        survey.as_of =
            survey.as_of.filter(|_| survey.down.is_subset(&down) && survey.up.is_disjoint(&down));
        survey.down = down;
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
        snapshot.status("links_drained", Vec::from_iter(cx.member.settings.drained.clone()));
        let routers = cx.member.topology.routers.iter().zip(self.routers.iter());
        let silent = routers
            .filter(|(_, router)| router.is_silent())
            .map(|(config, _)| config.name.as_str());
        snapshot.status("silent_routers", silent.collect::<Vec<_>>());
        for (config, router) in cx.member.topology.routers.iter().zip(self.routers.iter()) {
            let is_heard_elsewhere = |link: &tessa_config::Interface| {
                cx.links.hearing.unheard.contains(&link.id.into())
                    && self.siblings.say_up(link.id, cx.now.mono).is_some()
            };
            if router.is_silent() && config.interfaces.iter().any(is_heard_elsewhere) {
                let (name, addr) = (&config.name, config.internal_addr);
                snapshot
                    .alarm(format!("router {name} at {addr} answers only this replica's siblings"));
            }
        }
        if cx.watches_links
            && !self.links.is_empty()
            && !self.routers.in_contact(cx.now.mono)
            && self.routers.iter().all(Router::is_silent)
        {
            snapshot.alarm("neither a router nor a link is heard, so no path can be looked up");
        }
        for link in cx.member.topology.interfaces() {
            if self.links.get(&link.id).is_some_and(|it| it.is_held) {
                let name = format!("interface {} to {}", link.id, link.isd_as);
                snapshot.alarm(format!("{name} is up, but is held back since it has flapped"));
            }
        }
        let lately = |when: fn(&Link) -> Option<Mono>| {
            let is_recent = |link| when(link).is_some_and(|at| cx.now.mono < at + UP_COUNTS_FOR);
            Vec::from_iter(self.links.iter().filter(|it| is_recent(it.1)).map(|it| *it.0))
        };
        snapshot.status("links_answering_probes", lately(|link| link.probed_at));
        snapshot.status("links_refusing_probes", lately(|link| link.refused_at));
    }
}

impl Link {
    fn is_unheard(&self, router: &Router, now: Mono) -> bool {
        router.is_missed() && self.probed_at.is_none_or(|at| now >= at + UNKNOWN_FOR)
    }

    fn find(&mut self, id: IfId, router: &Router, now: Mono) -> Finding {
        let state = match self.probed_at {
            // A probe finds a dead link as quickly as a router would, so it vouches for the present.
            Some(at) if router.is_doubted() && now < at + UNKNOWN_FOR => {
                Some((InterfaceState::Up, now))
            }
            _ => router.state(id).filter(|_| !router.is_silent()),
        };
        match state {
            Some((InterfaceState::Up, at)) => {
                self.unknown_since = None;
                Finding::Up(at)
            }
            Some((InterfaceState::Down, _)) => Finding::Down,
            Some((InterfaceState::Unknown, at))
                if at >= *self.unknown_since.get_or_insert(now) + UNKNOWN_FOR =>
            {
                Finding::Down
            }
            _ if router.is_silent() => Finding::Silent,
            _ => Finding::Pending,
        }
    }
}

/// Every interface, with the view of its router.
fn with_routers<'a>(cx: &'a Cx, routers: &'a Routers) -> impl Iterator<Item = (IfId, &'a Router)> {
    let routers = cx.member.topology.routers.iter().zip(routers.iter());
    routers.flat_map(|(config, router)| config.interfaces.iter().map(move |it| (it.id, router)))
}

fn publish(cx: &mut Cx, up: BTreeSet<IfId>, probed: BTreeSet<IfId>) {
    if (&up, &probed) != (&cx.links.up, &cx.links.probed) {
        (cx.links.up, cx.links.probed) = (up, probed);
        cx.raise(Event::LinksChanged);
    }
}

//! A member tells two cores, after each round with its routers, that its link state is current.
//!
//! A report is dated against a token from the core's own monotonic clock. The token was issued
//! before the member received it, so the core never takes a report for newer than it is, however
//! long either message was held up.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_proto::tessa::links::{Apart, Report, Token, links_message::Kind};
use tessa_rpc::Peer;
use tessa_store::{Shelf, Store};
use tessa_wire::{IsdAs, LinkTo};

use super::fed::{children, is_fed};
use super::own::Confirmed;
use super::{flood, send};
use crate::context::links::{Distance, FRESH_FOR};
use crate::context::{Cx, Sender};
use crate::trust::ways;

/// With two, one core's failure leaves no gap.
const CORES: usize = 2;
/// Routers answer one round at slightly different times; this makes it one report.
const LEAST_PROGRESS: Duration = Duration::from_millis(400);
/// A token is replaced before the two clocks can drift apart by more than a few milliseconds.
const TOKEN_LIFETIME: Duration = Duration::from_secs(20);
/// A report that seems older than this on arrival may rest on a token that was held up.
const SUSPECT_AGE: Duration = Duration::from_millis(400);
/// After a break in its reports, a replica has beacons to catch up on, and says so for this long. So it
/// does after a beacon over a new route, which is then on its way to the next member.
const CATCHES_UP_IN: Duration = Duration::from_secs(2);
/// Further interfaces of a report for some links are left out, since every answer repeats it.
const MAX_SOME_UP: usize = 512;

#[derive(Default)]
pub(super) struct Reports {
    /// Each core's token, and when it came.
    tokens: BTreeMap<Peer, (u64, Mono)>,
    /// The cores that each has said it has no way to.
    apart: BTreeMap<Peer, Vec<Peer>>,
    sent: Option<(u64, Mono)>,
    behind_until: Mono,
    send_again: bool,
    /// Rounds in a row that reached too few cores; each dials one more.
    short_rounds: usize,
    rounds: usize,
    /// Our link state has changed, and the cores have yet to be sent it.
    has_news: bool,
    /// Only one was.
    owes_far_core: bool,
}

impl Reports {
    pub fn on_connected(&mut self, peer: Peer) {
        self.send_again |= matches!(peer, Peer::Member(_)) && self.tokens.len() < CORES;
    }

    pub fn on_gone(&mut self, peer: Peer) {
        self.send_again |= self.tokens.remove(&peer).is_some();
        self.apart.remove(&peer);
    }

    /// The stop is a break in our reports.
    pub fn on_stopped(&mut self, length: Duration) {
        self.sent = self.sent.map(|(number, as_of)| (number, as_of - length));
    }

    pub fn on_apart(&mut self, cx: &Cx, from: Sender, apart: &Apart) {
        if let Peer::Member(_) = from.peer {
            let cores = cx.trust.cores(cx.me.isd(), cx.now.wall).iter().copied();
            let lost = cores.filter(|core| apart.cores.contains(&core.0));
            self.apart.insert(from.peer, lost.map(Peer::Member).collect());
        }
    }

    pub fn on_token(&mut self, cx: &Cx, from: Sender, token: Token) {
        if let Peer::Member(_) = from.peer {
            self.send_again |= self.tokens.insert(from.peer, (token.token, cx.now.mono)).is_none();
        }
    }

    pub fn on_own_record(&mut self, cx: &Cx) {
        self.has_news |= cx.watches_links && !cx.member.topology.core;
    }

    /// Sends these members' link states to the cores, and takes them out once one is reached.
    pub fn hand_up(&self, cx: &mut Cx, members: &mut BTreeSet<IsdAs>) {
        if !members.is_empty() {
            let cores = self.reach_cores(cx).0;
            cores.iter().for_each(|&core| flood::send_those(cx, core, members.iter().copied()));
            members.retain(|_| cores.is_empty());
        }
    }

    pub fn poll(&mut self, cx: &mut Cx, confirmed: Option<&Confirmed>) {
        if mem::take(&mut self.has_news) {
            let cores = self.reach_cores(cx).0;
            cores.iter().for_each(|&core| flood::send_those(cx, core, [cx.me]));
            self.owes_far_core = cores.len() == 1;
        }
        let Some(&Confirmed { number, as_of, ref only }) = confirmed else { return };
        let is_new = self.sent.is_none_or(|(_, sent)| as_of >= sent + LEAST_PROGRESS);
        let again = mem::take(&mut self.send_again);
        if !again && !is_new {
            return;
        }
        if only.is_some() || self.sent.is_none_or(|(_, sent)| as_of >= sent + FRESH_FOR) {
            self.behind_until = as_of + CATCHES_UP_IN;
        }
        self.sent = Some((number, as_of));
        match only {
            Some(up) => take_some(cx, cx.me, as_of, up),
            None => {
                _ = cx.links.on_report((cx.store.link_states(), &cx.trust), cx.me, number, as_of)
            }
        }
        let is_behind = as_of < self.behind_until.max(cx.links.gained_at + CATCHES_UP_IN);
        let unfed = is_behind || !is_fed(cx);
        if unfed {
            cx.links.on_unfed(cx.me, as_of);
        }
        let children = Vec::from_iter(children(cx).iter().map(|it| it.0));
        if cx.member.topology.core {
            return expect(cx, children.into_iter().map(|child| (child, as_of)));
        }
        self.tell_far_core(cx);
        self.rounds += usize::from(is_new);
        let (cores, enough) = self.reach_cores(cx);
        let digest = Some(cx.store.link_states().digest());
        // The parents vouch for the links of a member without children too, so its cores take turns.
        let has_children = cx.member.topology.interfaces().any(|it| it.link_to == LinkTo::Child);
        for (place, &core) in cores.iter().enumerate() {
            if again
                || has_children
                || place == self.rounds % cores.len().min(CORES)
                || place >= CORES
            {
                let token = self.tokens.get(&core);
                let after_token_ms = token
                    .map_or(0, |&(_, at)| (as_of.0 as i64 - at.0 as i64).div_euclid(1_000_000));
                let (token, spare) = (token.map(|&(token, _)| token), place > 0);
                let (token, token_for_some) =
                    if only.is_some() { (None, token) } else { (token, None) };
                let (children, only) = (children.clone(), only.clone().unwrap_or_default());
                let report = Report {
                    number,
                    token,
                    after_token_ms,
                    digest,
                    spare,
                    unfed,
                    children,
                    token_for_some,
                    only,
                };
                send(cx, core, Kind::Report(report));
            }
        }
        self.short_rounds = if enough { 0 } else { self.short_rounds + usize::from(is_new) };
    }

    /// Our one core could keep our link state to itself, so it also goes to one that we reach past it.
    fn tell_far_core(&mut self, cx: &mut Cx) {
        let Some(core) = self.owes_far_core.then(|| ways::far_core(cx)).flatten() else { return };
        // On a starved machine the handshake would only add to the wait.
        if !cx.work.is_starved(cx.now.mono) && cx.dial(core) {
            flood::send_those(cx, Peer::Member(core), [cx.me]);
            self.owes_far_core = false;
        }
    }

    /// The cores to report to that we are connected to, and whether no more are needed. Past the
    /// usual number come those that would hear of us from none of the others.
    fn reach_cores(&self, cx: &mut Cx) -> (Vec<Peer>, bool) {
        let cores = nearby_cores(cx);
        let tried = cores.iter().take(CORES + self.short_rounds.saturating_sub(1));
        let reached = tried.filter(|&&core| cx.dial(core)).take(CORES);
        let mut reached: Vec<_> = reached.map(|&core| Peer::Member(core)).collect();
        let enough = reached.len() == CORES || cores.is_empty();
        for core in cores.into_iter().map(Peer::Member) {
            let lost = self.apart.get(&core);
            if lost.is_some_and(|lost| {
                reached.iter().all(|other| *other != core && lost.contains(other))
            }) {
                reached.push(core);
            }
        }
        (reached, enough)
    }
}

/// Takes the report of a member of this core's domain.
pub(super) fn on_report(cx: &mut Cx, from: Sender, report: Report) {
    let now = cx.now.mono;
    let dated = report.token.or(report.token_for_some).map(|token| {
        let as_of = token.saturating_add_signed(report.after_token_ms.saturating_mul(1_000_000));
        (Mono(token), (Mono(as_of) - cx.stops.since(Mono(token))).min(now))
    });
    if dated.is_none_or(|(token, as_of)| {
        now - token > TOKEN_LIFETIME
            || !cx.stops.since(token).is_zero()
            || now - as_of > SUSPECT_AGE + cx.work.allowance(now)
    }) {
        send(cx, from.peer, Kind::Token(Token { token: now.0 }));
    }
    if let Some((_, as_of)) = dated.filter(|&(token, _)| now - token < 10 * TOKEN_LIFETIME) {
        match report.token {
            Some(_) => _ = take(cx, from, [(from.isd_as, report.number, as_of, report.unfed)]),
            None => take_some(cx, from.isd_as, as_of, &report.only),
        }
        expect(cx, report.children.into_iter().map(|child| (child, as_of)));
    }
}

/// A parent had a link to each of these members at that time. It matters to the cores of their domain.
pub(super) fn expect(cx: &mut Cx, children: impl Iterator<Item = (u64, Mono)>) {
    for (child, as_of) in children.map(|(child, as_of)| (IsdAs(child), as_of)) {
        if cx.member.topology.core
            && child.isd() == cx.me.isd()
            && !cx.trust.chains(child).is_empty()
        {
            cx.links.on_expected(child, as_of);
        }
    }
}

/// Takes (member, number, as of, unfed) reports, and asks `from` for the link states that we lack.
/// Returns whether we lack none.
pub(super) fn take(
    cx: &mut Cx,
    from: Sender,
    reports: impl IntoIterator<Item = (IsdAs, u64, Mono, bool)>,
) -> bool {
    let mut members = Vec::new();
    for (member, number, as_of, unfed) in reports {
        if member != cx.me {
            cx.links.in_touch_until = cx.links.in_touch_until.max(as_of + FRESH_FOR);
        }
        if !cx.links.on_report((cx.store.link_states(), &cx.trust), member, number, as_of) {
            members.push(member.0);
        }
        if unfed {
            cx.links.on_unfed(member, as_of);
        }
    }
    let complete = members.is_empty();
    flood::want(cx, from.peer, members);
    complete
}

/// Takes a report that speaks only of the interfaces that are `up`.
pub(super) fn take_some(cx: &mut Cx, member: IsdAs, as_of: Mono, up: &[u32]) {
    if member != cx.me {
        cx.links.in_touch_until = cx.links.in_touch_until.max(as_of + FRESH_FOR);
    }
    if !cx.trust.chains(member).is_empty() {
        let up = up.iter().take(MAX_SOME_UP).flat_map(|&id| id.try_into());
        cx.links.on_some_up(member, as_of, up.collect());
    }
}

/// The cores that our up segments reach over links that are up: those we are connected to first,
/// then the nearest. One that does not answer comes last, unless all are slow on a starved machine.
pub(super) fn nearby_cores(cx: &mut Cx) -> Vec<IsdAs> {
    let mut cores = cx.links.cores.get_or_insert_with(|| rank_cores(&cx.store)).clone();
    cores.retain(|(core, _)| cx.trust.cores(cx.me.isd(), cx.now.wall).contains(core));
    cores.sort_by_key(|&(core, (blocked, latency))| {
        let is_dead =
            cx.sessions.is_unanswered(core, cx.now.mono) && !cx.work.is_starved(cx.now.mono);
        (blocked, is_dead, !cx.is_connected(Peer::Member(core)), latency)
    });
    cores.into_iter().map(|(core, _)| core).collect()
}

fn rank_cores(store: &Store) -> Vec<(IsdAs, Distance)> {
    let mut distances = BTreeMap::new();
    for segment in store.segments(Shelf::Up) {
        let distance = (store.link_states().blocks(segment), segment.latency_us());
        let least = distances.entry(segment.first()).or_insert(distance);
        *least = distance.min(*least);
    }
    distances.into_iter().collect()
}

//! A member tells two cores, every second, that its link state is current.
//!
//! A report is dated against a token from the core's own monotonic clock. The token was issued
//! before the member received it, so the core never takes a report for newer than it is, however
//! long either message was held up.

use std::collections::BTreeMap;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_proto::tessa::links::{Report, Token, Want, links_message::Kind};
use tessa_rpc::Peer;
use tessa_store::{Shelf, Store};
use tessa_wire::IsdAs;

use super::send;
use super::view::FRESH_FOR;
use crate::replica::{Cx, Sender};

/// With two, one core's failure leaves no gap.
const CORES: usize = 2;
/// Routers answer one round at slightly different times; this makes it one report.
const LEAST_PROGRESS: Duration = Duration::from_millis(500);
/// A token is replaced before the two clocks can drift apart by more than a few milliseconds.
const TOKEN_LIFETIME: Duration = Duration::from_secs(20);
/// A report that seems older than this on arrival may rest on a token that was held up.
const SUSPECT_AGE: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(super) struct Reports {
    /// Each core's token, and when it came.
    tokens: BTreeMap<Peer, (u64, Mono)>,
    sent: Option<(u64, Mono)>,
    send_again: bool,
    /// Rounds in a row that reached too few cores; each dials one more.
    short_rounds: usize,
}

impl Reports {
    pub fn on_connected(&mut self, peer: Peer) {
        self.send_again |= matches!(peer, Peer::Member(_)) && self.tokens.len() < CORES;
    }

    pub fn on_gone(&mut self, peer: Peer) {
        self.send_again |= self.tokens.remove(&peer).is_some();
    }

    pub fn on_token(&mut self, cx: &Cx, from: Sender, token: Token) {
        if let Peer::Member(_) = from.peer {
            self.send_again |= self.tokens.insert(from.peer, (token.token, cx.now.mono)).is_none();
        }
    }

    pub fn poll(&mut self, cx: &mut Cx, confirmed: Option<(u64, Mono)>) {
        let Some((number, as_of)) = confirmed else { return };
        let is_new = self.sent.is_none_or(|(_, sent)| as_of >= sent + LEAST_PROGRESS);
        if !std::mem::take(&mut self.send_again) && !is_new {
            return;
        }
        self.sent = confirmed;
        cx.links.on_report(cx.store.link_states(), cx.me, number, as_of);
        if cx.member.topology.core {
            return;
        }
        let (cores, mut reached) = (nearby_cores(cx), 0);
        for &core in cores.iter().take(CORES + self.short_rounds.saturating_sub(1)) {
            if reached < CORES && cx.dial(core) {
                reached += 1;
                let token = self.tokens.get(&Peer::Member(core));
                let after_token_ms = token
                    .map_or(0, |&(_, at)| (as_of.0 as i64 - at.0 as i64).div_euclid(1_000_000));
                let report =
                    Report { number, token: token.map(|&(token, _)| token), after_token_ms };
                send(cx, Peer::Member(core), Kind::Report(report));
            }
        }
        if reached >= CORES || cores.is_empty() {
            self.short_rounds = 0;
        } else if is_new {
            self.short_rounds += 1;
        }
    }
}

pub(super) fn on_report(cx: &mut Cx, from: Sender, report: Report) {
    let now = cx.now.mono;
    if !cx.member.topology.core || from.isd_as.isd() != cx.me.isd() {
        return;
    }
    let dated = report.token.map(|token| {
        (
            Mono(token),
            Mono(token.saturating_add_signed(report.after_token_ms.saturating_mul(1_000_000)))
                .min(now),
        )
    });
    if dated.is_none_or(|(token, as_of)| now - token > TOKEN_LIFETIME || now - as_of > SUSPECT_AGE)
    {
        send(cx, from.peer, Kind::Token(Token { token: now.0 }));
    }
    if let Some((_, as_of)) = dated.filter(|&(token, _)| now - token < 10 * TOKEN_LIFETIME) {
        take(cx, from, [(from.isd_as, report.number, as_of)]);
    }
}

/// Takes (member, number, as of) reports, and asks `from` for the link states that we lack.
/// Returns whether we lack none.
pub(super) fn take(
    cx: &mut Cx,
    from: Sender,
    reports: impl IntoIterator<Item = (IsdAs, u64, Mono)>,
) -> bool {
    let mut members = Vec::new();
    for (member, number, as_of) in reports {
        if member != cx.me {
            cx.links.in_touch_until = cx.links.in_touch_until.max(as_of + FRESH_FOR);
        }
        if !cx.links.on_report(cx.store.link_states(), member, number, as_of) {
            members.push(member.0);
        }
    }
    let complete = members.is_empty();
    if !complete {
        send(cx, from.peer, Kind::Want(Want { members }));
    }
    complete
}

/// The cores that our up segments reach over links that are up: those we are connected to first,
/// then the nearest.
pub(super) fn nearby_cores(cx: &mut Cx) -> Vec<IsdAs> {
    let mut cores = cx.links.cores.get_or_insert_with(|| rank_cores(&cx.store)).clone();
    cores.sort_by_key(|&(core, (blocked, latency))| {
        (blocked, !cx.is_connected(Peer::Member(core)), latency)
    });
    cores.into_iter().map(|(core, _)| core).collect()
}

/// Whether a core is behind a dead link, and how many microseconds away it is.
pub(super) type Distance = (bool, u32);

fn rank_cores(store: &Store) -> Vec<(IsdAs, Distance)> {
    let mut distances = BTreeMap::new();
    for segment in store.segments(Shelf::Up) {
        let distance = (store.link_states().blocks(segment), segment.latency_us());
        let least = distances.entry(segment.first()).or_insert(distance);
        *least = distance.min(*least);
    }
    distances.into_iter().collect()
}

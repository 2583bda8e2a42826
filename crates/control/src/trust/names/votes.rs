//! Tells a command the latest [claims](tessa_trust::names::Claim), once this replica is fit to.

use std::collections::BTreeMap;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_proto::tessa::names::names_message::Kind;
use tessa_proto::tessa::names::{Scope, Vote};
use tessa_rpc::Peer;
use tessa_trust::names::{WORD_LIFE, Witnesses, Words};

use super::deputy::{self, PARTED_AFTER};
use super::send;
use super::siblings::Siblings;
use crate::context::Cx;

/// After this long a command is told what is missing. It is also the store's wait for a majority.
const PATIENCE: Duration = Duration::from_secs(5);

/// The commands that wait: since when, and for whom.
#[derive(Default)]
pub struct Votes(BTreeMap<Peer, (Mono, Scope)>);

impl Votes {
    pub fn on_asked(&mut self, host: Peer, scope: Scope, now: Mono) {
        self.0.insert(host, (now, scope));
    }

    pub fn are_awaited(&self) -> bool {
        !self.0.is_empty()
    }

    pub fn on_gone(&mut self, host: Peer) {
        self.0.remove(&host);
    }

    pub fn poll(
        &mut self,
        cx: &mut Cx,
        (siblings, words): (&Siblings, &Words),
        allows: impl Fn(Scope) -> Result<(), String>,
        vote: impl Fn(&Cx) -> Vote,
    ) -> Mono {
        self.0.retain(|&host, &mut (since, scope)| {
            let fit = siblings.caught_up(cx).map_err(str::to_owned);
            let fit = fit.and(allows(scope)).and_then(|()| spread(cx, words, since, scope));
            let waits = fit.is_err() && cx.now.mono < since + PATIENCE + parting(scope);
            if !waits {
                let vote = Vote { refusal: fit.err().unwrap_or_default(), ..vote(cx) };
                send(cx, host, Kind::Vote(vote));
            }
            waits
        });
        self.0.values().map(|it| it.0 + PATIENCE + parting(it.1)).min().unwrap_or(Mono::NEVER)
    }
}

fn parting(scope: Scope) -> Duration {
    if scope == Scope::AfterMove { PARTED_AFTER } else { Duration::ZERO }
}

/// Whether enough witnesses have stored all that this member had at `since`, and have been read after that.
fn spread(cx: &Cx, words: &Words, since: Mono, scope: Scope) -> Result<(), String> {
    if scope == Scope::Member {
        return Ok(());
    }
    let witnesses = Witnesses::of(cx.me.isd(), &cx.trust, cx.now.wall);
    let stored = |by| if by == cx.me { Mono::NEVER } else { words.stored_by(by, cx.me) };
    if witnesses.by_quorum(stored) >= since + WORD_LIFE {
        return match deputy::unless_parted(cx, since, parting(scope)) {
            Some(deputy) if scope != Scope::Domain && stored(deputy) < since + WORD_LIFE => {
                Err(format!(
                    "the other root holder, {deputy}, does not answer, and may vouch for the \
                     present owner until this member's routers find all links to it down"
                ))
            }
            _ => Ok(()),
        };
    }
    let silent = witnesses.all().iter().filter(|&&it| stored(it) < since + WORD_LIFE);
    let silent = Vec::from_iter(silent.map(|it| it.to_string())).join(", ");
    Err(format!("too few of the domain's root holders answer; there is no word from {silent}"))
}

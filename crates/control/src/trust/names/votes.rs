//! Tells a command the latest [claims](tessa_trust::names::Claim), once this replica is fit to.

use std::collections::BTreeMap;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_proto::tessa::names::Vote;
use tessa_proto::tessa::names::names_message::Kind;
use tessa_rpc::Peer;
use tessa_trust::names::{WORD_LIFE, Witnesses, Words};

use super::send;
use super::siblings::Siblings;
use crate::context::Cx;

/// After this long a command is told what is missing. It is also the store's wait for a majority.
const PATIENCE: Duration = Duration::from_secs(5);

/// The commands that wait: since when, and whether for the domain's witnesses too.
#[derive(Default)]
pub struct Votes(BTreeMap<Peer, (Mono, bool)>);

impl Votes {
    pub fn on_asked(&mut self, host: Peer, is_for_domain: bool, now: Mono) {
        self.0.insert(host, (now, is_for_domain));
    }

    pub fn on_gone(&mut self, host: Peer) {
        self.0.remove(&host);
    }

    pub fn poll(
        &mut self,
        cx: &mut Cx,
        (siblings, words): (&Siblings, &Words),
        vote: impl Fn(&Cx) -> Vote,
    ) -> Mono {
        self.0.retain(|&host, &mut (since, is_for_domain)| {
            let fit = siblings.caught_up(cx).map_err(str::to_owned);
            let fit =
                fit.and_then(|()| if is_for_domain { spread(cx, words, since) } else { Ok(()) });
            let waits = fit.is_err() && cx.now.mono < since + PATIENCE;
            if !waits {
                let vote = Vote { refusal: fit.err().unwrap_or_default(), ..vote(cx) };
                send(cx, host, Kind::Vote(vote));
            }
            waits
        });
        self.0.values().map(|it| it.0 + PATIENCE).min().unwrap_or(Mono::NEVER)
    }
}

/// Whether a quorum of witnesses has stored all that this member had at `since`, and has been read after that.
fn spread(cx: &Cx, words: &Words, since: Mono) -> Result<(), String> {
    let witnesses = Witnesses::of(cx.me.isd(), &cx.trust, cx.now.wall);
    let stored = |by| if by == cx.me { Mono::NEVER } else { words.stored_by(by, cx.me) };
    if witnesses.by_quorum(stored) >= since + WORD_LIFE {
        return Ok(());
    }
    let silent = witnesses.all().iter().filter(|&&it| stored(it) < since + WORD_LIFE);
    let silent = Vec::from_iter(silent.map(|it| it.to_string())).join(", ");
    Err(format!("too few of the domain's root holders answer; there is no word from {silent}"))
}

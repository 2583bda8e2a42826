//! Outside the cores, a member holds another domain's chains only once it has needed them.
//!
//! It asks a core above it. From then on it follows those members: it asks again when their domain
//! has a new TRC, and when a chain nears its end.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessa_clock::Mono;
use tessa_proto::tessa::trust::Need;
use tessa_proto::tessa::trust::trust_message::Kind;
use tessa_rpc::Peer;
use tessa_trust::{Chain, Material};
use tessa_wire::IsdAs;

use super::{send, send_batches};
use crate::lookup::nearest_cores;
use crate::replica::Cx;

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(300);
const MAX_TRIES: usize = 30;
const MAX_OPEN: usize = 16_384;
/// How often chains are looked at for their age, and the share of its life after which one is due.
const REVIEW_GAP: Duration = Duration::from_secs(600);
const DUE_AFTER: f64 = 0.8;

#[derive(Default)]
pub(super) struct Needs {
    /// When each member's chains are next asked for, and how often they have been.
    open: BTreeMap<IsdAs, (Mono, usize)>,
    review_at: Mono,
}

impl Needs {
    pub fn on_new_trc(&mut self) {
        self.review_at = Mono(0);
    }

    pub fn poll(&mut self, cx: &mut Cx) -> Mono {
        let (now, mut needed) = (cx.now.mono, std::mem::take(&mut cx.needed_chains));
        if cx.member.topology.core {
            return Mono::NEVER;
        }
        if cx.speaker && self.review_at <= now {
            self.review_at = now + REVIEW_GAP;
            let foreign = cx.trust.domains().filter(|&isd| isd != cx.me.isd());
            needed.extend(foreign.flat_map(|isd| cx.trust.members(isd)));
        }
        for member in needed.into_iter().take(MAX_OPEN - self.open.len()) {
            self.open.entry(member).or_insert((now, 0));
        }
        self.open.retain(|&member, (_, tries)| *tries < MAX_TRIES && !is_current(cx, member));
        let due = self.open.iter_mut().filter(|(_, (at, _))| *at <= now);
        let mut asks = BTreeMap::<IsdAs, Vec<u64>>::new();
        let mut cores = None;
        for (member, (at, tries)) in due {
            let cores = cores.get_or_insert_with(|| nearest_cores(cx, cx.me.isd()));
            match cores.get(*tries / 2 % cores.len().max(1)).filter(|&&core| cx.dial(core)) {
                Some(&core) => {
                    asks.entry(core).or_default().push(member.0);
                    (*at, *tries) = (now + ASK_AGAIN_AFTER, *tries + 1);
                }
                None => *at = now + ASK_AGAIN_AFTER / 10,
            }
        }
        for (core, members) in asks {
            send(cx, Peer::Member(core), Kind::Need(Need { members }));
        }
        self.open.values().map(|&(at, _)| at).min().unwrap_or(Mono::NEVER)
    }
}

/// A core answers with the chains that it has under the latest TRCs.
pub(super) fn on_need(cx: &mut Cx, from: Peer, need: &Need) {
    let members: BTreeSet<_> = need.members.iter().take(MAX_OPEN).map(|&m| IsdAs(m)).collect();
    let chains = members.iter().flat_map(|&member| cx.trust.chains(member));
    let ids = chains.filter(|chain| is_under_latest(cx, chain)).map(Chain::id);
    let batches = Material::pack(cx.trust.select(ids));
    send_batches(cx, from, &batches);
}

fn is_current(cx: &Cx, member: IsdAs) -> bool {
    cx.trust.chains(member).iter().any(|chain| {
        let life = chain.validity();
        is_under_latest(cx, chain)
            && cx.now.wall < life.from + (life.until - life.from).mul_f64(DUE_AFTER)
    })
}

fn is_under_latest(cx: &Cx, chain: &Chain) -> bool {
    let latest = cx.trust.trcs(chain.isd_as().isd()).last().map(|trc| trc.id());
    cx.trust.standing(chain, cx.now.wall).ok() == latest
}

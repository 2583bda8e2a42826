//! The TRCs of neighbours that contradict ours.
//!
//! A neighbour does not say when it drops one, so it is asked for it again until it sends it no more.

use std::collections::BTreeMap;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_ops::Snapshot;
use tessa_proto::tessa::trust::trust_message::Kind;
use tessa_rpc::Peer;
use tessa_trust::MaterialId;
use tessa_wire::Isd;

use super::send;
use crate::context::Cx;

const ASK_GAP: Duration = Duration::from_secs(4);
/// Three questions in vain.
const ENDS_AFTER: Duration = Duration::from_secs(14);

#[derive(Default)]
pub struct Disputes {
    /// By domain and connection: its last such TRC, and when that came.
    open: BTreeMap<(Isd, Peer), (MaterialId, Mono)>,
    ask_at: Mono,
}

impl Disputes {
    pub fn on_conflict(&mut self, (isd, trc): (Isd, MaterialId), from: Peer, now: Mono) {
        if self.open.is_empty() {
            self.ask_at = now + ASK_GAP;
        }
        if self.open.insert((isd, from), (trc, now)).is_none() {
            tracing::warn!(?from, isd, "a neighbour trusts another TRC");
        }
    }

    pub fn poll(&mut self, cx: &mut Cx) -> Mono {
        let now = cx.now.mono;
        self.open.retain(|_, (trc, came)| now < *came + ENDS_AFTER && !cx.trust.holds(*trc));
        if self.ask_at <= now {
            self.ask_at = now + ASK_GAP;
            for (&(_, peer), &(trc, _)) in &self.open {
                send(cx, peer, Kind::Want(MaterialId::join([trc])));
            }
        }
        if self.open.is_empty() { Mono::NEVER } else { self.ask_at }
    }

    pub fn report(&self, snapshot: &mut Snapshot) {
        let mut domains = Vec::from_iter(self.open.keys().map(|&(isd, _)| isd));
        domains.dedup();
        for isd in domains {
            snapshot.alarm(format!(
                "a neighbour has a conflicting TRC for domain {isd}; compare `tessa pki trc digest`. \
                 If this folder is from before a trust reset, get the new base from a voter, and run \
                 `tessa pki trc publish --reset`"
            ));
        }
    }
}

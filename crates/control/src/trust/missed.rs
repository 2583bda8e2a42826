//! Brings a server the TRCs that the flood has not, along with the reports that let it answer.
//!
//! A server that was paused, starved or left without a working neighbour does not know that roots
//! were replaced. It answers lookups only on fresh reports, so those never come without that news.

use std::collections::BTreeMap;
use std::time::Duration;

use tessa_proto::tessa::trust::Batch;
use tessa_rpc::Peer;
use tessa_trust::{Material, MaterialId, TrustStore};
use tessa_wire::Isd;

use super::live;
use crate::context::{Cx, Sender};

/// The flood has until this long before a replaced TRC stops counting. With the changeover and
/// the 3.3 s for which earlier reports vouch, no server counts it 5 s after its grace period.
const NOTICE: Duration = Duration::from_millis(1_500);

/// An answer carries so many batches at most, about 1,000 chains. The flood brings the rest.
const MAX_BATCHES: usize = 16;

/// By domain, the serial number of the newest TRC.
pub(crate) type Serials = BTreeMap<u32, u64>;

/// What an asker says that it holds.
pub(crate) fn serials(trust: &TrustStore) -> Serials {
    let newest = trust.domains().filter_map(|isd| trust.trcs(isd).last());
    newest.map(|trc| (trc.id().isd.into(), trc.id().serial)).collect()
}

/// The news that was last sent on each connection, which loses nothing.
///
/// A late asker asks four times a second until it has read the first answer. With a domain's chains in
/// each, it would fall further behind the later it is.
#[derive(Default)]
pub(crate) struct Told(BTreeMap<Peer, Vec<Missed>>);

/// A domain, the first TRC that the asker lacks, and how many we hold.
type Missed = (Isd, MaterialId, usize);

impl Told {
    /// What has come after the asker's TRCs, of those domains where it cannot wait for the flood.
    /// Nothing, if that is on its way.
    pub fn news_for(&mut self, cx: &Cx, asker: Peer, theirs: &Serials) -> Vec<Batch> {
        let overdue = |isd: Isd| {
            let (serial, trcs) = (*theirs.get(&isd.into())?, cx.trust.trcs(isd));
            let next = trcs.iter().find(|trc| trc.id().serial > serial)?;
            (next.payload().replaces_at() <= cx.now.wall + NOTICE)
                .then(|| (isd, next.material_id(), trcs.len()))
        };
        let missed = Vec::from_iter(cx.trust.domains().filter_map(overdue));
        if missed.is_empty() || self.0.get(&asker) == Some(&missed) {
            return Vec::new();
        }
        let batches = since(cx, &missed);
        self.0.insert(asker, missed);
        batches
    }

    pub fn on_gone(&mut self, peer: Peer) {
        self.0.remove(&peer);
    }
}

fn since(cx: &Cx, missed: &[Missed]) -> Vec<Batch> {
    let pieces = missed.iter().flat_map(|&(isd, first, _)| {
        let later = live(cx, 0).skip_while(move |(id, _)| *id != first);
        later.map(|(_, piece)| piece).filter(move |piece| piece.isd() == isd)
    });
    Material::pack(pieces).into_iter().take(MAX_BATCHES).collect()
}

/// Verifies and adds what [`Told::news_for`] gave.
pub(crate) fn take(cx: &mut Cx, from: Sender, batches: &[Batch]) {
    for batch in batches {
        for piece in Material::unpack(batch, &cx.trust) {
            if let Err(error) =
                piece.map_err(Into::into).and_then(|piece| cx.trust.learn(piece, cx.now.wall))
            {
                return tracing::debug!(from = ?from.peer, %error, "trust material refused");
            }
        }
    }
}

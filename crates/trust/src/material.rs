//! The kinds of trust material as one type, and how they travel.

use bytes::Bytes;
use prost::Message;
use tessa_proto::tessa::trust::{Batch, Issued};
use tessa_wire::Isd;

use crate::{Chain, Decision, MaterialId, Roster, Trc};

/// A batch is closed once it passes this size.
const BATCH_BYTES: usize = 48 * 1024;
/// Over twice as many as those can hold. It bounds the work of one message.
pub(crate) const MAX_PIECES: usize = 1024;

/// A TRC, a chain, a decision or a roster. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Material {
    /// A domain's roots.
    Trc(Trc),
    /// A member's certificates.
    Chain(Chain),
    /// A ban, a revocation or an admission.
    Decision(Decision),
    /// What a CA has issued.
    Roster(Roster),
}

impl Material {
    /// Its id.
    pub fn id(&self) -> MaterialId {
        match self {
            Material::Trc(trc) => trc.material_id(),
            Material::Chain(chain) => chain.id(),
            Material::Decision(decision) => decision.id(),
            Material::Roster(roster) => roster.id(),
        }
    }

    /// The domain that it belongs to.
    pub fn isd(&self) -> Isd {
        match self {
            Material::Trc(trc) => trc.id().isd,
            Material::Chain(chain) => chain.isd_as().isd(),
            Material::Decision(decision) => decision.signed_by().isd(),
            Material::Roster(roster) => roster.signed_by().isd(),
        }
    }

    /// Material verifies when it is added in the order of this number: TRCs from the oldest on,
    /// then rosters, then the rest by their ids.
    pub fn rank(&self) -> u64 {
        match self {
            Material::Trc(trc) => trc.id().serial,
            Material::Roster(_) => u64::MAX - 1,
            Material::Chain(_) | Material::Decision(_) => u64::MAX,
        }
    }

    /// One piece, for storing.
    pub fn encode(&self) -> Bytes {
        let mut batch = Batch::default();
        self.append_to(&mut batch);
        batch.encode_to_vec().into()
    }

    /// Many pieces by their rank, for sending. A batch holds each CA certificate once.
    pub fn pack<'a>(pieces: impl IntoIterator<Item = &'a Material>) -> Vec<Batch> {
        let (mut batches, mut open, mut bytes) = (Vec::new(), Batch::default(), 0);
        let mut pieces = Vec::from_iter(pieces);
        let needs_chain =
            |piece: &Material| matches!(piece, Material::Decision(it) if !it.is_by_root());
        pieces.sort_by_key(|piece| (piece.rank(), needs_chain(piece)));
        for piece in pieces {
            bytes += piece.append_to(&mut open);
            if bytes >= BATCH_BYTES {
                batches.push(std::mem::take(&mut open));
                bytes = 0;
            }
        }
        batches.extend((bytes > 0).then_some(open));
        batches
    }

    /// Returns the bytes added.
    fn append_to(&self, batch: &mut Batch) -> usize {
        let mut added = 0;
        let (list, raw) = match self {
            Material::Trc(trc) => (&mut batch.trcs, trc.raw().clone()),
            Material::Decision(it) if it.is_by_root() => (&mut batch.decisions, it.encode()),
            Material::Decision(it) => (&mut batch.revoked_hosts, it.encode()),
            Material::Roster(roster) => (&mut batch.rosters, roster.encode()),
            Material::Chain(chain) => {
                let ca = chain.ca().raw();
                let group = batch.issued.iter().position(|issued| issued.ca == ca);
                let group = group.unwrap_or_else(|| {
                    added = ca.len();
                    batch.issued.push(Issued { ca: ca.clone(), members: Vec::new() });
                    batch.issued.len() - 1
                });
                (&mut batch.issued[group].members, chain.member().raw().clone())
            }
        };
        added += raw.len();
        list.push(raw);
        added
    }
}

//! How a host gets trust material from its member's replicas.
//!
//! The host subscribes when it connects. The replica then sends all that the host lacks, and each
//! new piece ahead of any answer that depends on it. The host verifies every piece itself,
//! and takes no domain on the replica's word.

use tessa_clock::Wall;
use tessa_proto::tessa::trust::trust_message::Kind;
use tessa_proto::tessa::trust::{Batch, TrustMessage};

use crate::{Material, Notice, TrustError, TrustStore};

/// The first message on a connection to a replica.
pub fn subscribe(store: &TrustStore) -> TrustMessage {
    // A replica of release 0.4 ends the turns of a rollover for a host that leaves the mark out.
    let held = store.since(0).flat_map(|(id, _)| id.0).chain([Notice::MARK]).collect();
    TrustMessage { kind: Some(Kind::Subscribe(held)) }
}

/// What a replica says once it has sent all that it holds, and again when that changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    /// That is all that its member knows.
    Complete,
    /// It is catching up or cut off, so others may know more.
    Unsure,
}

/// Whether `message` ends a feed, and how.
pub fn end(message: &TrustMessage) -> Option<End> {
    match message.kind {
        Some(Kind::Digest(_)) => Some(End::Complete),
        Some(Kind::Unsure(_)) => Some(End::Unsure),
        _ => None,
    }
}

/// Whether it ends a feed that has all that the member's replicas hold, be they cut off from others.
pub fn is_all_of_member(message: &TrustMessage) -> bool {
    matches!(message.kind, Some(Kind::Digest(_) | Kind::Unsure(false)))
}

/// Batches in which each piece verifies as it comes: the own domain's first, with its admissions.
pub fn pack<'a>(store: &TrustStore, pieces: impl IntoIterator<Item = &'a Material>) -> Vec<Batch> {
    let (own, foreign): (Vec<_>, Vec<_>) =
        pieces.into_iter().partition(|piece| Some(piece.isd()) == store.home());
    [own, foreign].into_iter().flat_map(Material::pack).collect()
}

/// Adds what a replica sent to `store`, and returns why pieces were refused.
pub fn receive(store: &mut TrustStore, message: TrustMessage, now: Wall) -> Vec<TrustError> {
    let Some(Kind::Batch(batch)) = message.kind else { return Vec::new() };
    let pieces = Material::unpack(&batch, store);
    let mut add = |piece: Result<Material, _>| store.learn(piece?, now);
    pieces.into_iter().filter_map(|piece| add(piece).err()).collect()
}

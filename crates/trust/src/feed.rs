//! How a host gets trust material from its member's replicas.
//!
//! The host subscribes when it connects. The replica then sends all that the host lacks, and each
//! new piece ahead of any answer that depends on it. The host verifies every piece itself,
//! and takes no domain on the replica's word.

use std::collections::{BTreeMap, BTreeSet};

use tessa_clock::Wall;
use tessa_proto::tessa::trust::trust_message::Kind;
use tessa_proto::tessa::trust::{Batch, TrustMessage};
use tessa_wire::IsdAs;

use crate::{Material, MaterialId, Notice, TrustError, TrustStore};

/// Among a subscriber's ids, it stands for all other members' revocations of their hosts.
const OTHERS_HOSTS: MaterialId = MaterialId(*b"no others' hosts");

/// The first message on a connection to a replica. One digest stands for all the hosts that a key has revoked.
pub fn subscribe(store: &TrustStore) -> TrustMessage {
    let more = store.forgoes_others_hosts.then_some(OTHERS_HOSTS);
    let single = store.since(0).filter(|(_, it)| revoker(it).is_none()).map(|(id, _)| id);
    let ids = single.chain(digests(store.since(0)).into_values()).chain(more);
    // A replica of release 0.4 ends the turns of a rollover for a host that leaves the mark out.
    TrustMessage {
        kind: Some(Kind::Subscribe(ids.flat_map(|id| id.0).chain([Notice::MARK]).collect())),
    }
}

/// What a subscriber at the member `me` is to be sent, going by the ids that it has `held`.
pub fn lacking<'a>(store: &'a TrustStore, me: IsdAs, held: &[u8], now: Wall) -> Vec<&'a Material> {
    let held = BTreeSet::from_iter(MaterialId::split(held));
    let skips_others = held.contains(&OTHERS_HOSTS);
    let is_wanted = |it: &Material| !skips_others || revoker(it).is_none_or(|it| it.0 == me);
    let wanted = || store.since(0).filter(|(_, it)| is_wanted(it));
    let digests = digests(wanted());
    let is_held =
        |id, it| held.contains(&id) || revoker(it).is_some_and(|by| held.contains(&digests[&by]));
    wanted().filter(|&(id, it)| !is_held(id, it) && store.is_live(it, now)).map(|it| it.1).collect()
}

/// A member, and the name of its key.
type Revoker<'a> = (IsdAs, &'a [u8]);

fn revoker(piece: &Material) -> Option<Revoker<'_>> {
    match piece {
        Material::Decision(it) if !it.is_by_root() => Some((it.signed_by(), it.key_id())),
        _ => None,
    }
}

/// Each is hashed with its key's name, so that no member can make its own stand for another's piece.
fn digests<'a>(
    pieces: impl Iterator<Item = (MaterialId, &'a Material)>,
) -> BTreeMap<Revoker<'a>, MaterialId> {
    let mut sums = BTreeMap::<Revoker, u128>::new();
    for (id, by) in pieces.filter_map(|(id, it)| Some((id, revoker(it)?))) {
        *sums.entry(by).or_default() ^= u128::from_be_bytes(id.0);
    }
    let digest = |(member, key_id): Revoker, sum: u128| {
        MaterialId::of([
            b"tessa revoked hosts 1",
            &member.0.to_be_bytes()[..],
            &sum.to_be_bytes(),
            key_id,
        ])
    };
    sums.into_iter().map(|(by, sum)| (by, digest(by, sum))).collect()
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

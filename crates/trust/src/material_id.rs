//! The name of a piece of trust material.

use bytes::Bytes;

use crate::Hash;

const REVOCATION: [u8; 4] = [u8::MAX; 4];

/// Names a piece of trust material by a hash of what was signed. Signatures are left out, since
/// anybody can turn a valid one into another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MaterialId(pub [u8; 16]);

impl MaterialId {
    pub(crate) fn of<'a>(signed: impl IntoIterator<Item = &'a [u8]>) -> MaterialId {
        let mut id = [0; 16];
        id.copy_from_slice(&Hash::Sha256.of(signed).as_ref()[..16]);
        MaterialId(id)
    }

    /// That of a host's revocation, which sorts after the chain that verifies it.
    pub(crate) fn of_revocation<'a>(parts: impl IntoIterator<Item = &'a [u8]>) -> MaterialId {
        let mut id = MaterialId::of(parts);
        id.0[..REVOCATION.len()].copy_from_slice(&REVOCATION);
        id
    }

    /// Whether it looks like that of a host's revocation.
    pub fn is_of_revocation(self) -> bool {
        self.0.starts_with(&REVOCATION)
    }

    /// A list of ids as it travels.
    pub fn join(ids: impl IntoIterator<Item = MaterialId>) -> Bytes {
        ids.into_iter().flat_map(|id| id.0).collect()
    }

    /// The ids in a received list.
    pub fn split(list: &[u8]) -> impl Iterator<Item = MaterialId> {
        list.as_chunks().0.iter().copied().map(MaterialId)
    }
}

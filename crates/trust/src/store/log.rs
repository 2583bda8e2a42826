//! The held material in the order it came, so that others can be told what is new.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use crate::{Material, MaterialId};

#[derive(Clone, Debug, Default)]
pub struct Log {
    pieces: BTreeMap<u64, (MaterialId, Material)>,
    /// Every neighbour offers every piece, so this is looked into often.
    positions: foldhash::HashMap<MaterialId, u64>,
    pub removed: u64,
}

impl Log {
    pub fn insert(&mut self, position: u64, piece: Material) {
        let id = piece.id();
        self.positions.insert(id, position);
        self.pieces.insert(position, (id, piece));
    }

    pub fn remove(&mut self, id: MaterialId) {
        if let Some(position) = self.positions.remove(&id) {
            self.pieces.remove(&position);
            self.removed += 1;
        }
    }

    pub fn count(&self) -> usize {
        self.pieces.len()
    }

    pub fn position(&self, id: MaterialId) -> Option<u64> {
        self.positions.get(&id).copied()
    }

    pub fn get(&self, id: MaterialId) -> Option<&Material> {
        self.pieces.get(&self.position(id)?).map(|(_, piece)| piece)
    }

    pub fn select(&self, ids: impl IntoIterator<Item = MaterialId>) -> Vec<&Material> {
        let positions: BTreeSet<u64> = ids.into_iter().filter_map(|id| self.position(id)).collect();
        positions.iter().filter_map(|at| self.pieces.get(at)).map(|(_, piece)| piece).collect()
    }

    pub fn after(&self, position: u64) -> impl Iterator<Item = (MaterialId, &Material)> {
        self.pieces.range((Excluded(position), Unbounded)).map(|(_, (id, piece))| (*id, piece))
    }
}

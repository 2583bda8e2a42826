//! Finds where two huge, nearly equal sets of messages differ, from a few kilobytes about each.
//!
//! This is an invertible Bloom lookup table over the starts and ends of runs. Senders add what was
//! acknowledged and receivers subtract what arrived; in the sum, all that agrees has cancelled.

use std::collections::BTreeMap;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::{Deserialize, Serialize};

use crate::ranges::Runs;

/// A sum of signed sets of messages. About 450 differing runs can be read back from one of the
/// default width.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub(crate) struct Sketch(Vec<Cell>);

/// For one flow: the messages that were only added, and those that were only subtracted.
pub(crate) type Difference = (Runs, Runs);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Cell {
    keys: u64,
    checks: u32,
    count: i8,
}

const TABLES: usize = 3;
const WIDTH: usize = 400;
const CELL_BYTES: usize = 13;

impl Default for Sketch {
    fn default() -> Sketch {
        Sketch::new(WIDTH)
    }
}

impl Sketch {
    /// Only sketches of one `width` can be merged. The narrowest still tells whether all cancels.
    pub fn new(width: usize) -> Sketch {
        assert!(width > 0);
        Sketch(vec![Cell::default(); TABLES * width])
    }

    /// Adds (`sign` 1) or subtracts (-1) these messages of a flow.
    pub fn add(&mut self, flow: u32, messages: &Runs, sign: i8) {
        for run in messages.runs() {
            let key = |at: u32, is_end| u64::from(flow) << 33 | u64::from(at) << 1 | is_end;
            self.add_key(key(run.start, 0), sign);
            self.add_key(key(run.end, 1), sign);
        }
    }

    pub fn merge(&mut self, other: &Sketch) {
        self.0.iter_mut().zip(&other.0).for_each(|(cell, other)| cell.add(*other));
    }

    /// What did not cancel, by flow. `None` if that is more than the sketch can tell.
    pub fn differences(mut self) -> Option<BTreeMap<u32, Difference>> {
        let mut steps = BTreeMap::new();
        while let Some((key, sign)) = self.0.iter().find_map(Cell::single) {
            self.add_key(key, -sign);
            if steps.insert(key, if key & 1 == 0 { sign } else { -sign }).is_some() {
                return None;
            }
        }
        if self.0.iter().any(|cell| *cell != Cell::default()) {
            return None;
        }
        let mut differences = BTreeMap::<u32, Difference>::new();
        let (mut level, mut since) = (0, 0);
        for (key, step) in steps {
            let (flow, at) = ((key >> 33) as u32, (key >> 1) as u32);
            let (added, subtracted) = differences.entry(flow).or_default();
            match level {
                1.. => added.insert_run(since..at),
                ..0 => subtracted.insert_run(since..at),
                0 => {}
            }
            (level, since) = (level + i32::from(step), at);
        }
        Some(differences)
    }

    fn add_key(&mut self, key: u64, sign: i8) {
        let width = self.0.len() / TABLES;
        for (table, cells) in self.0.chunks_mut(width).enumerate() {
            cells[(mix(key, table as u64 + 1) % width as u64) as usize].add(Cell::of(key, sign));
        }
    }
}

impl Cell {
    fn of(key: u64, sign: i8) -> Cell {
        let checks = (mix(key, 0) as u32).wrapping_mul(sign as u32);
        Cell { keys: key.wrapping_mul(sign as u64), checks, count: sign }
    }

    fn add(&mut self, other: Cell) {
        self.keys = self.keys.wrapping_add(other.keys);
        self.checks = self.checks.wrapping_add(other.checks);
        self.count = self.count.wrapping_add(other.count);
    }

    /// The key and its sign, if the cell holds just one.
    fn single(&self) -> Option<(u64, i8)> {
        let key = self.keys.wrapping_mul(self.count as u64);
        (matches!(self.count, 1 | -1) && *self == Cell::of(key, self.count))
            .then_some((key, self.count))
    }
}

/// A well-mixed hash of two numbers (SplitMix64's finalizer), the same on every machine.
#[inline]
pub fn mix(value: u64, salt: u64) -> u64 {
    let mut z = value.wrapping_add(salt.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    z = (z ^ z >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    z = (z ^ z >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    z ^ z >> 31
}

impl From<Sketch> for String {
    fn from(sketch: Sketch) -> String {
        let mut bytes = Vec::new();
        for cell in sketch.0 {
            bytes.extend(cell.keys.to_le_bytes());
            bytes.extend(cell.checks.to_le_bytes());
            bytes.push(cell.count as u8);
        }
        STANDARD.encode(bytes)
    }
}

impl TryFrom<String> for Sketch {
    type Error = &'static str;
    fn try_from(text: String) -> Result<Sketch, Self::Error> {
        let is_whole = |b: &Vec<u8>| !b.is_empty() && b.len().is_multiple_of(TABLES * CELL_BYTES);
        let bytes = STANDARD.decode(text).ok().filter(is_whole);
        let cell = |&[keys @ .., a, b, c, d, count]: &[u8; CELL_BYTES]| Cell {
            keys: u64::from_le_bytes(keys),
            checks: u32::from_le_bytes([a, b, c, d]),
            count: count as i8,
        };
        Ok(Sketch(bytes.ok_or("the sketch is damaged")?.as_chunks().0.iter().map(cell).collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sum(differing: u32) -> Sketch {
        let (mut sender, mut receiver) = (Sketch::default(), Sketch::default());
        for flow in 0..20_000 {
            sender.add(flow, &[0..1000, 1010..2000].into_iter().collect(), 1);
            let arrived =
                if flow < differing { [0..1005, 1010..1999] } else { [0..1000, 1010..2000] };
            receiver.add(flow, &arrived.into_iter().collect(), -1);
        }
        sender.merge(&Sketch::try_from(String::from(receiver)).unwrap());
        sender
    }

    #[test]
    fn a_few_differences_among_millions_are_named() {
        let differences = sum(200).differences().unwrap();
        assert_eq!(differences.keys().copied().collect::<Vec<_>>(), (0..200).collect::<Vec<_>>());
        let (added, subtracted) = &differences[&7];
        assert_eq!(added.runs().flatten().collect::<Vec<_>>(), [1999]);
        assert_eq!(subtracted.runs().flatten().collect::<Vec<_>>(), [1000, 1001, 1002, 1003, 1004]);
    }

    #[test]
    fn too_many_differences_are_admitted() {
        assert!(sum(2000).differences().is_none());
    }
}

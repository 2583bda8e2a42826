//! The lanes that have lost packets, and which of their parts are to blame.
//!
//! A lane that loses a packet opens a case against all its parts. Packets that cross a part on other
//! lanes count in its favour. The blame is shared out afresh from the open cases whenever they
//! change, so it does not depend on the order of events, and none sticks to a part by mistake.

use std::collections::BTreeMap;
use std::time::Duration;

use smallvec::SmallVec;
use tessa_clock::Mono;

use super::doubt::{CONVICTED, Finding};
use super::{LaneKey, PartId};

/// Past so many, the case that has been quiet for longest is dropped.
const MOST: usize = 64;
/// The share of packets that pass the least faulty part which must still be avoided.
const PASS_RATE: f32 = 0.8;
/// So many credits clear a part of a case.
const ACQUITS: u8 = 48;
/// Answers this close in time have come together.
const TOGETHER: Duration = Duration::from_millis(1);
/// From this share of a case, a part is a suspect; and from this, it stays one until it is cleared.
const SUSPECTED: f32 = 0.02;
const NAMED: f32 = 0.1;
/// So many losses are no chance, even where losses are common.
const SEVERAL: u32 = 5;
/// A case with no loss for this long is laid to its convicted part alone, so that it ends when that
/// one is repaired. A loss after that begins a new case.
const COLD: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Cases {
    open: Vec<Case>,
}

struct Case {
    lane: LaneKey,
    accused: SmallVec<[Accused; 8]>,
    /// The smallest packet lost. Smaller ones that pass prove nothing.
    size: u16,
    /// When its first and its latest lost packet were sent.
    first: Mono,
    last: Mono,
    losses: u16,
}

struct Accused {
    part: PartId,
    credits: u8,
    /// The chance that a faulty part would have earned them.
    luck: f32,
    /// When the last of them came.
    credited: Mono,
    is_named: bool,
}

impl Cases {
    /// A packet of `size` bytes, sent on `lane` at `sent`, was lost by one of `parts`.
    pub fn accuse(&mut self, lane: LaneKey, parts: &[PartId], size: u16, sent: Mono) {
        let accused = |&part: &PartId| Accused {
            part,
            credits: 0,
            luck: 1.0,
            credited: Mono(0),
            is_named: false,
        };
        self.open.retain(|it| it.lane != lane || sent - it.last <= COLD);
        if let Some(case) = self.open.iter_mut().find(|it| it.lane == lane) {
            (case.size, case.last) = (case.size.min(size), case.last.max(sent));
            case.losses = case.losses.saturating_add(1);
            return;
        }
        if self.open.len() >= MOST {
            let quietest = (0..MOST).min_by_key(|&place| self.open[place].last);
            self.open.swap_remove(quietest.unwrap_or_default());
        }
        let accused = parts.iter().map(accused).collect();
        self.open.push(Case { lane, accused, size, first: sent, last: sent, losses: 1 });
    }

    /// A packet that was taken for lost on `lane` had only been slow.
    pub fn forgive(&mut self, lane: LaneKey) {
        self.open.retain_mut(|case| {
            case.losses -= u16::from(case.lane == lane);
            case.losses > 0
        });
    }

    /// Closes the cases that a link which is signed down accounts for. Returns their lanes.
    pub fn close(&mut self, part: PartId) -> Vec<LaneKey> {
        let is_explained = |case: &mut Case| case.accused.iter().any(|it| it.part == part);
        self.open.extract_if(.., is_explained).map(|case| case.lane).collect()
    }

    /// A packet of `size` bytes, sent at `sent`, has been answered, and speaks for `parts`.
    /// Answers that come together count once: they may have shared a receipt or a bundle, and their fate.
    pub fn credit(&mut self, parts: &[PartId], size: u16, sent: Mono, now: Mono) {
        for case in self.open.iter_mut().filter(|it| size >= it.size && sent > it.first) {
            for accused in case.accused.iter_mut().filter(|it| parts.contains(&it.part)) {
                if now - accused.credited >= TOGETHER {
                    (accused.credits, accused.credited) = (accused.credits + 1, now);
                    accused.luck *= PASS_RATE;
                }
            }
            case.accused.retain(|it| it.credits < ACQUITS);
        }
        self.open.retain(|case| !case.accused.is_empty());
    }

    /// Closes the cases that chance may have opened: all but those of a part that is convicted, and
    /// of several losses. Returns their lanes.
    pub fn dismiss(&mut self, is_convicted: impl Fn(PartId) -> bool) -> Vec<LaneKey> {
        let mut losses = BTreeMap::<PartId, u32>::new();
        for case in &self.open {
            for accused in case.accused.iter().filter(|it| is_convicted(it.part)) {
                *losses.entry(accused.part).or_default() += u32::from(case.losses);
            }
        }
        let is_grave = |it: &Accused| losses.get(&it.part).is_some_and(|&losses| losses >= SEVERAL);
        self.open
            .extract_if(.., |case| !case.accused.iter().any(is_grave))
            .map(|case| case.lane)
            .collect()
    }

    /// What the open cases say of each part that they accuse. A notice draws the blame to its link
    /// but settles no case, or a hostile link would clear itself by sending one.
    pub fn judge(
        &mut self,
        is_noticed: impl Fn(PartId) -> bool,
        now: Mono,
    ) -> BTreeMap<PartId, Finding> {
        // One fault is likelier than several, so a part gains steeply with the cases that it fits.
        let mut fits = BTreeMap::<PartId, f32>::new();
        for accused in self.open.iter().flat_map(|case| &case.accused) {
            let notice = if is_noticed(accused.part) { MOST as f32 } else { 0.0 };
            *fits.entry(accused.part).or_insert(notice) += accused.luck;
        }
        let odds = |it: &Accused| f64::from(it.luck) * f64::from(fits[&it.part]).powi(4);
        let mut findings = BTreeMap::<PartId, Finding>::new();
        for case in &mut self.open {
            let all: f64 = case.accused.iter().map(odds).sum();
            let share = |it: &Accused| (odds(it) / all) as f32;
            let is_convicted = |it: &Accused| share(it) >= CONVICTED && !is_noticed(it.part);
            if now - case.last > COLD && case.accused.iter().any(is_convicted) {
                case.accused.retain(|it| is_convicted(it));
            }
            for accused in &mut case.accused {
                let share = share(accused);
                accused.is_named |= share >= NAMED;
                let is_suspect = accused.is_named || share >= SUSPECTED;
                let finding =
                    Finding { chance: share, is_suspect, size: case.size, lost: case.last };
                findings.entry(accused.part).or_default().add(finding);
            }
        }
        findings
    }
}

#[cfg(test)]
mod tests {
    use slotmap::KeyData;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn lane(number: usize) -> LaneKey {
        KeyData::from_ffi(number as u64).into()
    }

    fn losing(lanes: &[&[PartId]], size: u16) -> Cases {
        let mut cases = Cases::default();
        for (number, parts) in lanes.iter().enumerate() {
            cases.accuse(lane(number), parts, size, Mono::START);
        }
        cases
    }

    fn pass(cases: &mut Cases, part: PartId, size: u16, times: u32, gap: Duration) {
        for turn in 0..times {
            cases.credit(&[part], size, Mono::START + MS, Mono::START + gap * turn);
        }
    }

    fn convicted(cases: &mut Cases) -> Vec<PartId> {
        let findings = cases.judge(|_| false, Mono::START);
        findings.into_iter().filter(|(_, it)| it.chance >= CONVICTED).map(|it| it.0).collect()
    }

    #[test]
    fn the_part_common_to_failed_paths_is_convicted() {
        assert_eq!(convicted(&mut losing(&[&[0, 1, 2], &[3, 1, 4], &[5, 1, 6]], 100)), [1]);
    }

    #[test]
    fn blame_moves_on_to_two_faults_once_the_part_that_they_share_proves_sound() {
        let mut cases = losing(&[&[0, 1, 2], &[0, 1, 3], &[0, 4, 5], &[0, 4, 6]], 100);
        assert_eq!(convicted(&mut cases), [0]);
        pass(&mut cases, 0, 100, 10, MS);
        assert_eq!(convicted(&mut cases), [1, 4]);
    }

    #[test]
    fn clearing_takes_many_separate_successes_of_the_lost_size() {
        let mut cases = losing(&[&[0]], 1400);
        pass(&mut cases, 0, 300, 1000, MS);
        pass(&mut cases, 0, 1400, 1000, Duration::ZERO);
        assert_eq!(convicted(&mut cases), [0]);
        pass(&mut cases, 0, 1400, ACQUITS.into(), MS);
        assert!(cases.judge(|_| false, Mono::START).is_empty());
    }
}

//! The lanes that have lost packets, and which of their parts are to blame.
//!
//! A lane that loses a packet opens a case against all its parts. Packets that cross a part on other
//! lanes count in its favour. The blame is shared out afresh from the open cases whenever they
//! change, so it does not depend on the order of events, and none sticks to a part by mistake.

use std::collections::BTreeMap;
use std::time::Duration;

use smallvec::SmallVec;
use tessa_clock::Mono;

use super::doubt::{CONVICTED, Finding, LIKELY};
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
/// Where losses are common, chance is as likely a cause as a part with this many of them in a row.
const NOISE: f32 = 4.0;
/// A case with no loss for this long is laid to its convicted part alone, so that it ends when that
/// one is repaired.
const COLD: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Cases {
    open: Vec<Case>,
    has_changed: bool,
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
    answers: u16,
}

struct Accused {
    part: PartId,
    credits: u8,
    /// When the last of them came.
    credited: Mono,
    is_named: bool,
}

impl Accused {
    /// The chance that a faulty part would have earned its credits.
    fn luck(&self) -> f32 {
        PASS_RATE.powi(self.credits.into())
    }
}

impl Case {
    /// What it counts for. Amid noise, only losses beyond one in seven do.
    fn weight(&self, is_noisy: bool) -> f32 {
        let beyond = f32::from(self.losses) - f32::from(self.answers) / 6.0;
        if is_noisy { beyond.clamp(0.0, 2.0 * NOISE) } else { 1.0 }
    }
}

impl Cases {
    /// A packet of `size` bytes, sent on `lane` at `sent`, was lost by one of `parts`.
    pub fn accuse(&mut self, lane: LaneKey, parts: &[PartId], size: u16, sent: Mono) {
        self.has_changed = true;
        let accused =
            |&part: &PartId| Accused { part, credits: 0, credited: Mono(0), is_named: false };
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
        self.open.push(Case {
            lane,
            accused,
            size,
            first: sent,
            last: sent,
            losses: 1,
            answers: 0,
        });
    }

    /// A packet that was taken for lost on `lane` had only been slow.
    pub fn forgive(&mut self, lane: LaneKey) {
        self.has_changed = true;
        self.open.retain_mut(|case| {
            case.losses -= u16::from(case.lane == lane);
            case.losses > 0
        });
    }

    /// Closes the cases that a part known to have failed accounts for. Returns their lanes.
    pub fn close(&mut self, part: PartId) -> Vec<LaneKey> {
        self.has_changed = true;
        let is_explained = |case: &mut Case| case.accused.iter().any(|it| it.part == part);
        self.open.extract_if(.., is_explained).map(|case| case.lane).collect()
    }

    /// A packet of `size` bytes, sent on `lane` at `sent`, has been answered, and speaks for `parts`.
    /// Answers that come together count once: they may have shared a receipt or a bundle, and their fate.
    pub fn credit(&mut self, lane: LaneKey, parts: &[PartId], size: u16, sent: Mono, now: Mono) {
        for case in self.open.iter_mut().filter(|it| size >= it.size && sent > it.first) {
            case.answers = case.answers.saturating_add(u16::from(case.lane == lane));
            for accused in case.accused.iter_mut().filter(|it| parts.contains(&it.part)) {
                if now - accused.credited >= TOGETHER {
                    (accused.credits, accused.credited) = (accused.credits + 1, now);
                }
            }
            case.accused.retain(|it| it.credits < ACQUITS);
            self.has_changed = true;
        }
        self.open.retain(|case| !case.accused.is_empty());
    }

    /// What the open cases say of each part that they accuse, if they have changed.
    pub fn judge(&mut self, is_noisy: bool, now: Mono) -> Option<BTreeMap<PartId, Finding>> {
        if !std::mem::take(&mut self.has_changed) {
            return None;
        }
        // One fault is likelier than several, so a part gains steeply with the cases that it fits.
        let mut fits = BTreeMap::<PartId, f32>::new();
        for case in &self.open {
            for accused in &case.accused {
                *fits.entry(accused.part).or_default() += case.weight(is_noisy) * accused.luck();
            }
        }
        let mut findings = BTreeMap::<PartId, Finding>::new();
        for case in &mut self.open {
            let weight = case.weight(is_noisy);
            let odds = |it: &Accused| weight.min(1.0) * it.luck() * fits[&it.part].powi(4);
            let chance = if is_noisy { NOISE.powi(4) } else { f32::MIN_POSITIVE };
            let all = chance + case.accused.iter().map(odds).sum::<f32>();
            let is_convicted = |it: &Accused| odds(it) / all >= CONVICTED;
            if now - case.last > COLD && case.accused.iter().any(is_convicted) {
                case.accused.retain(|it| is_convicted(it));
            }
            for accused in &mut case.accused {
                let share = odds(accused) / all;
                accused.is_named = if is_noisy {
                    share >= LIKELY || accused.is_named && weight > NOISE
                } else {
                    accused.is_named || share >= NAMED
                };
                let finding = findings.entry(accused.part).or_default();
                finding.chance = finding.chance.max(share);
                finding.is_suspect |= accused.is_named || share >= SUSPECTED && !is_noisy;
                finding.size = finding.size.max(case.size);
            }
        }
        Some(findings)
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
            cases.credit(lane(99), &[part], size, Mono::START + MS, Mono::START + gap * turn);
        }
    }

    fn convicted(cases: &mut Cases) -> Vec<PartId> {
        let findings = cases.judge(false, Mono::START).unwrap();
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
        assert!(cases.judge(false, Mono::START).unwrap().is_empty());
    }
}

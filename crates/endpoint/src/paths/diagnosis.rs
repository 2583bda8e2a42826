//! How many things must have failed, if a given path is sound.
//!
//! Each lane that loses packets has a faulty part, and few faults are likelier than many. So the
//! path most likely to work is the one whose soundness leaves the simplest account of the losses.
//! This needs no verdict on any part, and so holds where doubts mislead: with several faults, and
//! before the peer has answered at all.

use smallvec::SmallVec;

use super::{PartId, Parts};

/// Some lanes of one route, taken to be faulty. Each is a bit, by its place in the route.
#[derive(Clone, Default)]
pub(super) struct Diagnosis {
    lanes: u64,
    causes: SmallVec<[Cause; 32]>,
}

/// A part, and the lanes that it would account for.
#[derive(Clone, Copy)]
struct Cause {
    part: PartId,
    lanes: u64,
    is_convicted: bool,
}

impl Diagnosis {
    pub fn add(&mut self, place: usize, parts: &[PartId], known: &Parts) {
        let lane = 1 << (place % 64);
        self.lanes |= lane;
        for &part in parts {
            match self.causes.iter_mut().find(|it| it.part == part) {
                Some(cause) => cause.lanes |= lane,
                None => self.causes.push(Cause {
                    part,
                    lanes: lane,
                    is_convicted: known.any_failed(&[part]),
                }),
            }
        }
    }

    /// The faults, beyond those already convicted, that the losses need if `sound` are all sound.
    /// A lane with no other part counts as one.
    pub fn faults_besides(&self, sound: &[PartId]) -> u32 {
        let causes = self.causes.iter().filter(|it| !sound.contains(&it.part));
        let mut open = self.unexplained(sound);
        let mut faults = 0;
        while open.count_ones() > 1
            && let Some(most) = causes
                .clone()
                .map(|it| it.lanes & open)
                .max_by_key(|it| it.count_ones())
                .filter(|it| it.count_ones() > 1)
        {
            (open, faults) = (open & !most, faults + 1);
        }
        faults + open.count_ones()
    }

    /// So many faults are needed whichever parts are sound.
    pub fn fewest_faults(&self) -> u32 {
        u32::from(self.unexplained(&[]) != 0)
    }

    /// The lanes that no convicted part accounts for, if `sound` are all sound.
    fn unexplained(&self, sound: &[PartId]) -> u64 {
        let causes = self.causes.iter().filter(|it| it.is_convicted && !sound.contains(&it.part));
        causes.fold(self.lanes, |open, it| open & !it.lanes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_is_the_likelier_the_fewer_faults_its_soundness_needs() {
        let (mut known, mut diagnosis) = (Parts::default(), Diagnosis::default());
        (0..9).for_each(|asn| _ = known.network(tessa_wire::IsdAs::new(1, asn)));
        for (place, parts) in [[0, 1], [0, 2], [0, 3], [4, 5]].iter().enumerate() {
            diagnosis.add(place, parts, &known);
        }
        let faults = |sound: &[PartId]| diagnosis.faults_besides(sound);
        assert_eq!([faults(&[6, 7]), faults(&[1, 4]), faults(&[0, 8])], [2, 2, 4]);
    }
}

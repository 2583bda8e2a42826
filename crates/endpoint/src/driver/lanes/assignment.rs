//! Which lane each member has, and which members should move.

use std::hash::BuildHasher;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::{Acquire, Release};

use foldhash::quality::FixedState;
use tessa_wire::IsdAs;

use super::{FIRST, LaneId, MAX_THREADS};

/// Members move in groups, by a hash, so that invented names fill no table. Of 1,050 members, most have a
/// group to themselves.
const GROUPS: usize = 4096;
/// Handling a packet costs about so many times what passing it on does (journal/host-lanes.md).
const HANDLING: u64 = MAX_THREADS as u64;

/// The first lane writes it, and every thread that sends reads it. A member moves once, away from the
/// first lane. So its sessions are in two lanes at most, and those that the first lacks are in its own.
pub(crate) struct Assignment {
    lanes: [AtomicU8; GROUPS],
    /// Its hosts answer to the port that a packet came from, with no router between. So it stays.
    own: IsdAs,
}

/// How many packets have come from each group.
pub(super) struct Tally {
    groups: Vec<u64>,
    own: u64,
}

impl Tally {
    pub fn new(each: u64) -> Tally {
        Tally { groups: vec![each; GROUPS], own: 0 }
    }

    pub fn total(&self) -> u64 {
        self.own + self.groups.iter().sum::<u64>()
    }
}

impl Assignment {
    pub fn new(own: IsdAs) -> Assignment {
        Assignment { lanes: [const { AtomicU8::new(FIRST as u8) }; GROUPS], own }
    }

    #[inline]
    pub fn lane_of(&self, member: IsdAs) -> LaneId {
        self.group_of(member).map_or(FIRST, |group| self.lane(group))
    }

    #[inline]
    pub(super) fn count(&self, member: IsdAs, tally: &mut Tally) {
        *self.group_of(member).map_or(&mut tally.own, |group| &mut tally.groups[group]) += 1;
    }

    #[inline]
    fn group_of(&self, member: IsdAs) -> Option<usize> {
        (member != self.own).then(|| FixedState::default().hash_one(member) as usize % GROUPS)
    }

    #[inline]
    fn lane(&self, group: usize) -> LaneId {
        self.lanes[group].load(Acquire).into()
    }

    /// The moves that would share the tallied work out among so many `lanes`: heaviest first, each to the
    /// lane that has least, while that leaves the first with no less. They end once `enough` packets have moved.
    pub(super) fn plan(&self, tally: &Tally, lanes: usize, enough: u64) -> Vec<(usize, LaneId)> {
        let (mut work, mut movable) = (vec![0; lanes], Vec::new());
        work[FIRST] = tally.own * HANDLING;
        for (group, &packets) in tally.groups.iter().enumerate().filter(|it| *it.1 > 0) {
            work[self.lane(group)] += packets * HANDLING;
            match self.lane(group) {
                FIRST => movable.push((packets, group)),
                _ => work[FIRST] += packets,
            }
        }
        movable.sort_unstable_by(|a, b| b.cmp(a));
        let (mut moves, mut moved) = (Vec::new(), 0);
        for (packets, group) in movable {
            let Some(lane) = (FIRST + 1..lanes).min_by_key(|&lane| work[lane]) else { break };
            let (here, there) =
                (work[FIRST] - packets * (HANDLING - 1), work[lane] + packets * HANDLING);
            if there <= here && moved < enough {
                (work[FIRST], work[lane], moved) = (here, there, moved + packets);
                moves.push((group, lane));
            }
        }
        moves
    }

    pub(super) fn carry_out(&self, moves: &[(usize, LaneId)]) {
        for &(group, lane) in moves {
            let before = self.lanes[group].swap(lane as u8, Release);
            assert_eq!(LaneId::from(before), FIRST, "a member moves once");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OWN: IsdAs = IsdAs::new(1, 1);

    /// Each lane's packets once nothing more would move, with one member for each of `packets`.
    fn settled(own: u64, packets: &[u64], lanes: usize) -> Vec<u64> {
        let (assignment, mut tally) = (Assignment::new(OWN), Tally::new(0));
        let members = (2..).map(|asn| IsdAs::new(1, asn)).zip(packets).chain([(OWN, &own)]);
        for (member, &count) in members.clone() {
            (0..count).for_each(|_| assignment.count(member, &mut tally));
        }
        for _ in 0..16 {
            assignment.carry_out(&assignment.plan(&tally, lanes, tally.total() / 8));
        }
        let mut each = vec![0; lanes];
        members.for_each(|(member, count)| each[assignment.lane_of(member)] += count);
        each
    }

    #[test]
    fn nothing_moves_that_would_only_make_another_lane_the_busiest() {
        assert_eq!(settled(0, &[1000], 4), [1000, 0, 0, 0]);
        assert_eq!(settled(0, &[1000, 10], 4), [1000, 10, 0, 0]);
        assert_eq!(settled(0, &[1000, 1000], 2), [1000, 1000]);
    }

    #[test]
    fn the_own_member_stays() {
        assert_eq!(settled(1000, &[1000, 1000], 3), [1000; 3]);
    }

    #[test]
    fn skewed_members_are_shared_out_evenly_and_the_first_lane_keeps_time_to_read() {
        let packets = Vec::from_iter((1..420).map(|rank| (5e3 / f64::from(rank).powf(0.7)) as u64));
        let [first, a, b, c] = settled(0, &packets, 4)[..] else { unreachable!() };
        let work = [first + (a + b + c) / HANDLING, a, b, c];
        assert!(work.iter().all(|it| it.abs_diff(a) < a / 50), "{work:?}");
    }
}

//! Counts open keys by member and age, so that an operator's question never walks through a million.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use tessa_clock::Wall;
use tessa_endpoint::IsdAs;
use tessa_ops::Snapshot;

use super::Record;

const NANOS: u64 = 1_000_000_000;

/// What is counted of one key. Marks sort by member, and then oldest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Mark {
    /// The other end. 0-0 if there is none yet.
    pub member: IsdAs,
    second: u64,
    pub is_overdue: bool,
    pub is_inherited: bool,
    /// It is stored, and its sweep waits for an instance that keeps failing.
    pub is_stuck: bool,
}

#[derive(Clone, Default)]
pub(crate) struct Census(BTreeMap<Mark, usize>);

impl Mark {
    pub fn new(member: IsdAs, taken: Wall) -> Mark {
        let (is_overdue, is_inherited, is_stuck) = Default::default();
        Mark { member, second: taken.0 / NANOS, is_overdue, is_inherited, is_stuck }
    }

    pub fn of(record: &Record) -> Mark {
        let member = record.key.member.or(record.to.first().map(|to| to.isd_as));
        let is_inherited = record.marks.is_inherited;
        Mark { is_inherited, ..Mark::new(member.unwrap_or_default(), record.time) }
    }
}

impl Census {
    pub fn add(&mut self, mark: Mark) {
        *self.0.entry(mark).or_default() += 1;
    }

    pub fn remove(&mut self, mark: Mark) {
        match self.0.entry(mark) {
            Entry::Occupied(entry) if *entry.get() == 1 => _ = entry.remove(),
            Entry::Occupied(entry) => *entry.into_mut() -= 1,
            Entry::Vacant(_) => {
                debug_assert!(false, "a key leaves under the mark that it came with")
            }
        }
    }

    pub fn add_all(&mut self, other: &Census) {
        other.0.iter().for_each(|(mark, count)| *self.0.entry(*mark).or_default() += count);
    }

    /// The other ends, some of them more than once.
    pub fn members(&self) -> impl Iterator<Item = IsdAs> {
        self.0.keys().map(|it| it.member)
    }

    pub fn report(&self, direction: &str, now: Wall, snapshot: &mut Snapshot) {
        let (direction, all) = (("direction", direction), Vec::from_iter(&self.0));
        let total = |keys: &mut dyn Iterator<Item = &(&Mark, &usize)>| {
            keys.map(|(_, count)| *count).sum::<usize>() as f64
        };
        snapshot.gauge("tessa_gateway_open_keys", &[direction], total(&mut all.iter()));
        let inherited = total(&mut all.iter().filter(|(mark, _)| mark.is_inherited));
        if inherited > 0.0 {
            snapshot.alarm(format!(
                "{inherited} sent keys that were open when this log was copied are unknown, and are not being offered; \
                 `tessa gateway audit` lists them last, `tessa gateway resend KEY` sends one that is stored, and \
                 `tessa gateway settle` ends any"
            ));
        }
        for keys in all.chunk_by(|one, next| one.0.member == next.0.member) {
            let (oldest, member) = (keys[0].0.second, keys[0].0.member.to_string());
            let labels = [direction, ("member", &*member)];
            snapshot.gauge("tessa_gateway_member_open_keys", &labels, total(&mut keys.iter()));
            let age = (now.0 / NANOS).saturating_sub(oldest);
            snapshot.gauge("tessa_gateway_oldest_open_key_seconds", &labels, age as f64);
            if keys.iter().any(|(mark, _)| mark.is_stuck) {
                snapshot.alarm(format!(
                    "stored messages to {member} are not offered, since after a restart each of their instances must \
                     say that it lacks them, and one does not; GET of such a key names it"
                ));
            }
            let overdue = total(&mut keys.iter().filter(|(mark, _)| mark.is_overdue));
            if overdue > 0.0 {
                snapshot.gauge("tessa_gateway_overdue_keys", &labels[1..], overdue);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_has_the_age_of_its_oldest_key_that_is_still_open() {
        let mark = |member: &str, second| Mark::new(member.parse().unwrap(), Wall(second * NANOS));
        let (mut census, mut snapshot) = (Census::default(), Snapshot::default());
        let overdue = Mark { is_overdue: true, ..mark("1-1", 5) };
        for mark in [mark("1-1", 2), overdue, mark("1-1", 9), mark("1-1", 9), mark("1-2", 1)] {
            census.add(mark);
        }
        [mark("1-1", 2), mark("1-1", 9)].into_iter().for_each(|mark| census.remove(mark));
        census.report("sent", Wall(10 * NANOS), &mut snapshot);
        let text = snapshot.metrics_text();
        for line in [
            "gateway_open_keys{direction=\"sent\"} 3\n",
            "member_open_keys{direction=\"sent\",member=\"1-1\"} 2\n",
            "seconds{direction=\"sent\",member=\"1-1\"} 5\n",
            "seconds{direction=\"sent\",member=\"1-2\"} 9\n",
            "overdue_keys{member=\"1-1\"} 1\n",
        ] {
            assert!(text.contains(line), "{line}{text}");
        }
    }
}

//! Whether one sequence allows hops that another forbids.
//!
//! Both automata are followed together, breadth first, over one hop of each sort that their
//! predicates tell apart.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::predicate::Predicate;
use super::sequence::{Sequence, States};

/// The most sorts of hop that are tried, and then the most steps. Comparing regular expressions is
/// exponential at worst; this many take about a tenth of a second.
const MAX_STEPS: usize = 200_000;

/// The comparison was given up.
pub(super) struct TooIntricate;

/// The shortest run of hops that `own` matches and `inherited` does not. A 0 in a hop stands for a
/// value that neither names.
pub(super) fn excess(
    own: &Sequence,
    inherited: &Sequence,
) -> Result<Option<Vec<Predicate>>, TooIntricate> {
    if own == inherited {
        return Ok(None);
    }
    let both = [own, inherited];
    let sorts = sorts(both)?;
    let start = both.map(Sequence::start);
    let (mut seen, mut steps) = (BTreeSet::from([start]), 0);
    let mut runs = VecDeque::from([(start, Vec::new())]);
    while let Some((expected, run)) = runs.pop_front() {
        steps += sorts.len();
        if steps > MAX_STEPS {
            return Err(TooIntricate);
        }
        for (matching, &hop) in &sorts {
            let [(own, is_allowed), (inherited, was_allowed)] =
                [0, 1].map(|it| both[it].after(expected[it] & matching[it]));
            let longer = || [&run[..], &[hop]].concat();
            if is_allowed && !was_allowed {
                return Ok(Some(longer()));
            } else if own != 0 && seen.insert([own, inherited]) {
                runs.push_back(([own, inherited], longer()));
            }
        }
    }
    Ok(None)
}

/// A hop for each set of predicates that some hop matches.
fn sorts(both: [&Sequence; 2]) -> Result<BTreeMap<[States; 2], Predicate>, TooIntricate> {
    let named = Vec::from_iter(both.into_iter().flat_map(Sequence::predicates));
    let (mut sorts, mut samples) = (BTreeMap::new(), Predicate::samples(&named));
    for hop in samples.by_ref().take(MAX_STEPS) {
        sorts.entry(both.map(|it| it.matching(&hop))).or_insert(Predicate::of(&hop));
    }
    samples.next().map_or(Ok(sorts), |_| Err(TooIntricate))
}

//! Who gives way when something that others can fill is full.

use std::cmp::Reverse;
use std::collections::BTreeMap;

/// The least seat of the largest holder.
///
/// A holder is named by steps that lead away from us, such as the links of a path or the bytes of
/// an address, and at each step the branch with the most seats is taken. So a party that goes by
/// many names beyond its own branch takes nothing from the other branches. Of equal branches, the
/// one with the least seat gives way.
pub fn gives_way<'a, Step: Ord + 'a, Seat: Ord + Copy>(
    seats: impl IntoIterator<Item = (&'a [Step], Seat)>,
) -> Option<Seat> {
    let mut seats: Vec<_> = seats.into_iter().collect();
    let mut depth = 0;
    loop {
        let mut branches = BTreeMap::new();
        for &(holder, seat) in &seats {
            let (count, least) = branches.entry(holder.get(depth)).or_insert((0, Reverse(seat)));
            (*count, *least) = (*count + 1, Reverse(seat).max(*least));
        }
        let (step, (count, Reverse(least))) = branches.into_iter().max_by_key(|&(_, size)| size)?;
        if step.is_none() || count == 1 {
            return Some(least);
        }
        seats.retain(|(holder, _)| holder.get(depth) == step);
        depth += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn loser(holders: &[&str]) -> Option<usize> {
        gives_way(holders.iter().map(|holder| holder.as_bytes()).zip(0..))
    }

    #[test]
    fn the_largest_branch_loses_its_least_seat() {
        assert_eq!(loser(&[]), None);
        assert_eq!(loser(&["b", "a", "c"]), Some(0));
        assert_eq!(loser(&["a", "b", "b"]), Some(1));
        assert_eq!(loser(&["aa", "aa", "ba", "bb", "bc"]), Some(2), "many names, one branch");
        assert_eq!(loser(&["a", "ab", "ac", "ac"]), Some(2));
    }
}

//! Who gives way when something that others can fill is full.

use std::cmp::Reverse;

/// The least seat of the largest holder.
///
/// A holder is named by steps that lead away from us, such as the links of a path or the bytes of
/// an address, and at each step the branch with the most seats is taken. So a party that goes by
/// many names beyond its own branch takes nothing from the other branches. Of equal branches, the
/// one with the least seat gives way. Seats that come in the order of their holders take one pass a fork.
pub fn gives_way<'a, Step: Ord + 'a, Seat: Ord + Copy>(
    seats: impl IntoIterator<Item = (&'a [Step], Seat)>,
) -> Option<Seat> {
    let mut seats: Vec<_> = seats.into_iter().collect();
    seats.sort_by_key(|&(holder, _)| holder);
    let least = |branch: &[(&[Step], Seat)]| branch.iter().map(|&(_, seat)| seat).min();
    let mut branch = &seats[..];
    loop {
        let (first, last) = (branch.first()?.0, branch.last()?.0);
        if first == last {
            return least(branch);
        }
        let fork = first.iter().zip(last).take_while(|(a, b)| a == b).count();
        let branches = branch.chunk_by(|a, b| a.0.get(fork) == b.0.get(fork));
        branch = branches.max_by_key(|it| (it.len(), Reverse(least(it))))?;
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

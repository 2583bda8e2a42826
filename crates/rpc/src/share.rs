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
    gives_way_among(seats.into_iter().map(|(holder, seat)| (holder, 1, seat)))
}

/// The same for whoever knows how many seats each holder has, and which is its least.
pub fn gives_way_among<'a, Step: Ord + 'a, Seat: Ord + Copy>(
    holders: impl IntoIterator<Item = (&'a [Step], usize, Seat)>,
) -> Option<Seat> {
    let mut holders: Vec<_> = holders.into_iter().collect();
    holders.sort_by_key(|&(holder, ..)| holder);
    let size = |branch: &[(&[Step], usize, Seat)]| branch.iter().map(|it| it.1).sum::<usize>();
    let least = |branch: &[(&[Step], usize, Seat)]| branch.iter().map(|it| it.2).min();
    let mut branch = &holders[..];
    loop {
        let (first, last) = (branch.first()?.0, branch.last()?.0);
        if first == last {
            return least(branch);
        }
        let fork = first.iter().zip(last).take_while(|(a, b)| a == b).count();
        let branches = branch.chunk_by(|a, b| a.0.get(fork) == b.0.get(fork));
        branch = branches.max_by_key(|it| (size(it), Reverse(least(it))))?;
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

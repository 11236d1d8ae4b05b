//! The closed timestamp of a group: the latest that its leader and enough followers have all
//! closed.

/// The latest time that `leader` has closed with half of its `followers`, who are two or four.
///
/// `closed_by` gives what two members have closed while each knew the other's latest incarnation.
/// That must hold for every two of the majority, or one may have forgotten the time before another
/// could tell it.
pub(crate) fn closed_by_majority<M: Copy, T: Ord + Default>(
    leader: M,
    followers: &[M],
    closed_by: impl Fn(M, M) -> T,
) -> T {
    let with = |(place, &one): (usize, &M)| {
        let third = |&other: &M| closed_by(leader, other).min(closed_by(one, other));
        match followers.len() {
            2 => closed_by(leader, one),
            _ => closed_by(leader, one)
                .min(followers[..place].iter().map(third).max().unwrap_or_default()),
        }
    };
    followers.iter().enumerate().map(with).max().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn among_five_it_takes_two_followers_that_know_each_other_too() {
        let closed = |followers: &[u64], strangers: (u64, u64)| {
            let closed_by = |one: u64, other: u64| match (one.min(other), one.max(other)) {
                pair if pair == strangers => 0,
                (earlier, _) => earlier,
            };
            closed_by_majority(9, followers, closed_by)
        };
        assert_eq!(closed(&[3, 7], (0, 0)), 7);
        assert_eq!(closed(&[3, 7, 5, 1], (0, 0)), 5);
        assert_eq!(closed(&[3, 7, 5, 1], (5, 7)), 3);
        assert_eq!(closed(&[], (0, 0)), 0);
    }
}

//! What the readings of one group show, since any one copy may be damaged.
//!
//! The rule by which a backup believes a reading:
//!
//! 1. Two copies *conflict* if they give other contents for the same history, or if they are out of step:
//!    the same entries have brought them to different histories. Both their nodes are then *suspects*.
//! 2. The backup holds the last reading. That is believed if its node is no suspect, or if it has a
//!    *witness*: another node that has given the same. Otherwise the group is disputed.
//! 3. Only a witness clears a suspect. Until then every later backup inherits it, disputed or not.
//! 4. Copies that are [compared at one entry](crate::digests) can conflict, or witness each other, too.
//!    That says nothing for a reading that came before, so one from a suspect is made again.

use crate::copies::is_same_history;
use quillmark_proto::Revision;
use std::collections::BTreeSet;

/// Stands for the node that an older backup did not name, which may be any.
const UNNAMED: u32 = 0;

#[derive(Default)]
pub(crate) struct Evidence {
    /// What the latest earlier backup holds.
    pub(crate) earlier: Option<Revision>,
    /// Those that it left, whether or not it was disputed, as amended by [`Evidence::weigh`].
    pub(crate) earlier_suspects: Vec<u32>,
    /// This backup's, in order.
    pub(crate) readings: Vec<Revision>,
    /// Whether the group has one copy, so that its node can only confirm itself.
    pub(crate) is_alone: bool,
}

impl Evidence {
    /// The nodes to avoid for the first reading, each more than those before it.
    pub(crate) fn avoided_at_first(&self, version: u64) -> Vec<u32> {
        let unconfirmed = self.earlier.filter(|it| it.second_origin == 0 && it.version == version);
        self.earlier_suspects.iter().copied().chain(unconfirmed.map(|it| it.node)).collect()
    }

    /// The same for a further one.
    pub(crate) fn avoided(&self) -> Vec<u32> {
        let suspects = self.all_suspects();
        let earlier = self.earlier.iter().filter(|it| suspects.contains(&it.node));
        let heard = earlier.chain(&self.readings).map(|it| it.node);
        suspects.iter().copied().chain(heard).collect()
    }

    /// The same, if a write has overtaken the reading that was to confirm one of this `version`. That copy
    /// was read only for comparison, and no client may ever have seen it, so the usual one is read instead.
    pub(crate) fn avoided_if_overtaken(&self, version: u64) -> Option<Vec<u32>> {
        let was_to_confirm = self.before().any(|it| it.second_origin == 0 && it.version == version);
        let is_later = self.peers().next().is_none();
        (was_to_confirm && is_later && !self.needs_arbiter())
            .then(|| Vec::from_iter(self.all_suspects()))
    }

    /// Whether the last reading is the only one, and nothing vouches for it.
    pub(crate) fn is_uncompared(&self) -> bool {
        self.readings.len() == 1 && !self.is_alone && self.witness().is_none()
    }

    /// Whether nothing vouches for the last reading, though the group has other copies.
    pub(crate) fn lacks_witness(&self) -> bool {
        !self.is_alone && self.witness().is_none()
    }

    /// Takes in the checksums of several nodes' copies at one entry. If the group must be read again,
    /// it returns the nodes to avoid.
    pub(crate) fn weigh(&mut self, sums: &[(u32, impl PartialEq)]) -> Option<Vec<u32>> {
        let was_disputed = !self.suspects().is_empty();
        for (node, sum) in sums {
            self.earlier_suspects.retain(|it| it != node);
            if sums.iter().all(|other| other.0 == *node || other.1 != *sum) {
                self.earlier_suspects.push(*node);
            }
        }
        let mut avoided = Vec::from_iter(self.all_suspects());
        avoided.sort_by_key(|&it| it == self.last().node);
        let has_cleared = sums.iter().any(|it| !self.earlier_suspects.contains(&it.0));
        let is_news = if was_disputed { has_cleared } else { !self.suspects().is_empty() };
        is_news.then_some(avoided)
    }

    /// The nodes to avoid if the copy that was last read can no longer be compared. A suspect is still worse.
    /// `None` if that reading is disputed. Its arbiters have been asked, and the dissenter must not replace it.
    pub(crate) fn avoided_if_gone(&self) -> Option<Vec<u32>> {
        let avoided = [self.last().node].into_iter().chain(self.all_suspects());
        self.suspects().is_empty().then(|| avoided.collect())
    }

    /// Whether it is disputed, and asking again could change that. A node is asked twice only when
    /// the others fail, so that ends the search.
    pub(crate) fn needs_arbiter(&self) -> bool {
        let (last, before) = self.readings.split_last().expect("it has been read");
        let was_avoided = |it: &&Revision| before.iter().any(|read| is_same_history(*read, **it));
        let is_repeated = before
            .iter()
            .chain(self.earlier.iter().filter(was_avoided))
            .any(|it| it.node == last.node);
        !self.suspects().is_empty() && (before.is_empty() || !is_repeated)
    }

    /// Empty unless the last reading is disputed.
    pub(crate) fn suspects(&self) -> Vec<u32> {
        let suspects = self.all_suspects();
        let is_suspect = suspects.contains(&self.last().node) || suspects.contains(&UNNAMED);
        if is_suspect && self.witness().is_none() { Vec::from_iter(suspects) } else { Vec::new() }
    }

    /// The suspects that are left if it is not.
    pub(crate) fn distrusted(&self) -> Vec<u32> {
        let mut left = self.all_suspects();
        if let Some(witness) = self.witness() {
            let latest = |node| self.readings.iter().rfind(|it| it.node == node);
            let agrees = |node| latest(node).map_or(witness.node == node, |it| self.agrees(it));
            left.retain(|&node| node != UNNAMED && !agrees(node));
        }
        if self.suspects().is_empty() { Vec::from_iter(left) } else { Vec::new() }
    }

    fn all_suspects(&self) -> BTreeSet<u32> {
        let all = || self.earlier.iter().chain(&self.readings);
        let is_contradicted = |one: &&Revision| {
            all().any(|other| is_same_history(**one, *other) && one.checksum != other.checksum)
        };
        let mut suspects = BTreeSet::from_iter(all().filter(is_contradicted).map(|it| it.node));
        suspects.extend(&self.earlier_suspects);
        let out_of_step = || self.readings.iter().filter(|it| it.out_of_step_with != 0);
        for &Revision { node, out_of_step_with: leader, .. } in out_of_step() {
            // A leader that was a suspect already, and that both its followers contradict, takes all the
            // blame. Otherwise a group that never rests would be left with no node to believe.
            let is_explained = self.earlier_suspects.contains(&leader)
                && out_of_step()
                    .any(|it| it.out_of_step_with == leader && ![node, leader].contains(&it.node));
            suspects.insert(leader);
            suspects.extend((!is_explained).then_some(node));
        }
        suspects
    }

    /// The last reading, which names a second origin only if that vouches for it.
    pub(crate) fn conclusion(&self) -> Revision {
        let last = self.last();
        let second_origin = match self.witness() {
            None => 0,
            Some(_) if last.second_origin != 0 => last.second_origin,
            Some(witness) if witness.origin == last.origin => witness.second_origin,
            Some(witness) => witness.origin,
        };
        Revision { second_origin, ..last }
    }

    pub(crate) fn last(&self) -> Revision {
        *self.readings.last().expect("it has been read")
    }

    fn before(&self) -> impl Iterator<Item = &Revision> {
        self.earlier.iter().chain(&self.readings[..self.readings.len() - 1])
    }

    /// The other readings of the same history as the last.
    fn peers(&self) -> impl Iterator<Item = &Revision> {
        self.before().filter(|it| is_same_history(**it, self.last()))
    }

    fn agrees(&self, other: &Revision) -> bool {
        is_same_history(*other, self.last()) && other.checksum == self.last().checksum
    }

    /// One that shows that another node has had the same contents. A restart gives a copy a new origin
    /// but keeps its damage, so no node confirms its own reading. And a copy that is out of step may equal
    /// the earlier backup just because it has missed a write, so it needs a witness from this one.
    fn witness(&self) -> Option<&Revision> {
        let last = self.last();
        let stale = usize::from(last.out_of_step_with != 0 && self.earlier.is_some());
        self.before().skip(stale).filter(|it| self.agrees(it)).find(|it| {
            let was_confirmed = self.earlier == Some(**it) && it.second_origin != 0;
            was_confirmed || self.is_alone || ![last.node, UNNAMED].contains(&it.node)
        })
    }
}

#[cfg(test)]
mod histories;

#[cfg(test)]
mod tests {
    use super::*;

    /// Each reading is a node, a version and a checksum. The first is the earlier backup's.
    fn evidence(earlier_suspects: &[u32], all: &[(u32, u64, u64)]) -> Evidence {
        let mut all = all.iter().map(|&(node, version, checksum)| Revision {
            node,
            version,
            checksum,
            origin: 100 + u64::from(node),
            ..<_>::default()
        });
        let (earlier, earlier_suspects) = (all.next(), earlier_suspects.to_vec());
        Evidence { earlier, earlier_suspects, readings: all.collect(), is_alone: false }
    }

    #[test]
    fn two_copies_that_differ_are_disputed_until_a_third_agrees_with_one() {
        assert!(evidence(&[], &[(1, 5, 7), (2, 5, 8)]).needs_arbiter());
        for again in [(1, 5, 7), (2, 5, 8)] {
            let found = evidence(&[], &[(1, 5, 7), (2, 5, 8), again]);
            assert_eq!((found.suspects(), found.needs_arbiter()), (vec![1, 2], false));
            assert_eq!(found.conclusion().second_origin, 0);
        }
        for (third, second_origin) in [((3, 5, 7), 101), ((3, 5, 8), 102), ((1, 5, 8), 102)] {
            let found = evidence(&[], &[(1, 5, 7), (2, 5, 8), third]);
            assert!(found.suspects().is_empty());
            assert_eq!(found.conclusion().second_origin, second_origin);
        }
        assert_eq!(evidence(&[], &[(1, 5, 7), (2, 5, 8), (3, 5, 9)]).suspects(), [1, 2, 3]);
    }

    #[test]
    fn neither_a_repeated_reading_nor_a_write_ends_a_dispute() {
        assert_eq!(evidence(&[1, 2], &[(1, 5, 7), (1, 5, 7)]).suspects(), [1, 2]);
        assert_eq!(evidence(&[1, 2], &[(1, 5, 7), (1, 6, 3), (2, 7, 4)]).suspects(), [1, 2]);
        assert_eq!(evidence(&[], &[(1, 5, 7), (2, 5, 8), (1, 6, 3)]).suspects(), [1, 2]);
        assert!(evidence(&[1, 2], &[(1, 5, 7), (1, 6, 3), (2, 6, 3)]).suspects().is_empty());
        assert!(evidence(&[1, 2], &[(1, 5, 7), (3, 6, 3)]).suspects().is_empty());
    }

    #[test]
    fn checksums_at_one_entry_make_and_clear_suspects_and_a_suspects_reading_is_made_again() {
        let weighed = |suspects: &[u32], sums: &[(u32, u8)]| {
            let mut found = evidence(suspects, &[(1, 5, 7), (1, 6, 3)]);
            (found.weigh(sums), found.earlier_suspects)
        };
        assert_eq!(weighed(&[], &[(1, 7), (2, 7), (3, 7)]), (None, vec![]));
        assert_eq!(weighed(&[], &[(1, 7), (2, 7), (3, 8)]), (None, vec![3]));
        assert_eq!(weighed(&[2], &[(1, 8), (2, 7), (3, 7)]), (Some(vec![1]), vec![1]));
        assert_eq!(weighed(&[], &[(1, 8), (2, 7)]), (Some(vec![2, 1]), vec![1, 2]));
        assert_eq!(weighed(&[1, 3], &[(1, 7), (2, 7)]), (Some(vec![3]), vec![3]));
        assert_eq!(weighed(&[1, 2], &[(1, 8), (2, 7)]), (None, vec![1, 2]));
    }

    #[test]
    fn a_reading_whose_copy_has_gone_is_made_again_unless_it_is_disputed() {
        assert_eq!(evidence(&[2], &[(1, 5, 7), (1, 6, 3)]).avoided_if_gone(), Some(vec![1, 2]));
        assert_eq!(evidence(&[], &[(1, 5, 7), (2, 5, 8), (1, 5, 7)]).avoided_if_gone(), None);
    }

    #[test]
    fn a_node_that_an_older_backup_did_not_name_may_be_any() {
        let found = evidence(&[], &[(0, 5, 7), (2, 5, 8), (1, 5, 7)]);
        assert!(found.needs_arbiter() && !found.avoided().contains(&3));
    }
}

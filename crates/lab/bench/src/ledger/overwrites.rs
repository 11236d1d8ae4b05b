//! Which value each overwritten entry must end up with.

use std::collections::BTreeMap;

/// Those of one group, by account and by the old entry's number.
#[derive(Debug, Default)]
pub(super) struct Overwrites(BTreeMap<(usize, u32), Overwritten>);

/// The overwrites of one entry, by their stamps.
#[derive(Debug, Clone, Default)]
pub(super) struct Overwritten {
    /// The acknowledged one with the highest version, after that version.
    latest: Option<(u64, u32)>,
    doubtful: Vec<u32>,
}

impl Overwrites {
    pub(super) fn of(&mut self, account: usize, entry: u32) -> &mut Overwritten {
        self.0.entry((account, entry)).or_default()
    }

    pub(super) fn in_account(&self, account: usize) -> impl Iterator<Item = (u32, Overwritten)> {
        self.0.range((account, 0)..(account + 1, 0)).map(|(&(_, entry), it)| (entry, it.clone()))
    }
}

impl Overwritten {
    pub(super) fn acknowledge(&mut self, version: u64, stamp: u32) {
        self.latest = self.latest.max(Some((version, stamp)));
    }

    pub(super) fn doubt(&mut self, stamp: u32) {
        self.doubtful.push(stamp);
    }

    /// Whether the entry may now hold that overwrite's value, or with `None` its first one.
    pub(super) fn may_hold(&self, stamp: Option<u32>) -> bool {
        stamp == self.latest.map(|(_, stamp)| stamp)
            || stamp.is_some_and(|stamp| self.doubtful.contains(&stamp))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_holds_its_last_overwrite_by_version_or_one_in_doubt() {
        let mut entry = Overwritten::default();
        entry.doubt(7);
        assert!(entry.may_hold(None) && entry.may_hold(Some(7)) && !entry.may_hold(Some(8)));
        entry.acknowledge(42, 8);
        entry.acknowledge(41, 9);
        let stamps = [None, Some(7), Some(8), Some(9)];
        assert_eq!(stamps.map(|stamp| entry.may_hold(stamp)), [false, true, true, false]);
    }
}

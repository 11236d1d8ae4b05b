//! The disks that are at fault in each group, until the group has got over them.

use quillmark_model::{Disk, GroupId};
use std::collections::BTreeMap;

#[derive(Debug, Default)]
pub(crate) struct Accidents(BTreeMap<GroupId, Vec<Disk>>);

impl Accidents {
    pub(crate) fn of(&self, group: GroupId) -> impl Iterator<Item = Disk> {
        self.0.get(&group).into_iter().flatten().copied()
    }

    /// Each once for each of its groups.
    pub(crate) fn disks(&self) -> impl Iterator<Item = &Disk> {
        self.0.values().flatten()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether it is new, and not the group's only one.
    pub(crate) fn add(&mut self, group: GroupId, disk: Disk) -> bool {
        let disks = self.0.entry(group).or_default();
        let is_new = !disks.contains(&disk);
        disks.extend(is_new.then_some(disk));
        is_new && disks.len() > 1
    }

    /// Puts each disk in the place of those that its group had.
    pub(crate) fn replace(&mut self, faults: impl Iterator<Item = (GroupId, Disk)>) {
        self.0.extend(faults.map(|(group, disk)| (group, vec![disk])));
    }

    pub(crate) fn retain(&mut self, is_open: impl Fn(GroupId) -> bool) {
        self.0.retain(|&group, _| is_open(group));
    }
}

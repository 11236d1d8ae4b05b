//! What has been sent of the groups that were read only in part, so that reading them again repeats nothing.

use quillmark_ledger::entry_key;
use quillmark_model::GroupId;
use quillmark_proto::Change;
use std::collections::BTreeMap;

#[derive(Default)]
pub(crate) struct SentPages(BTreeMap<GroupId, Vec<PageEnd>>);

/// Of the changes up to `through`, all before `position` have been sent, and those at it with these ids.
struct PageEnd {
    through: u64,
    position: (Vec<u8>, u64),
    request_ids: Vec<Vec<u8>>,
}

impl SentPages {
    /// This page of a reading `through` a time has been sent, as have all before it.
    pub(crate) fn note(&mut self, group: GroupId, page: &[Change], through: u64) {
        let Some(position) = page.last().map(position_of) else { return };
        let tied = page.iter().rev().take_while(|it| position_of(it) == position);
        let request_ids = tied.map(|it| it.request_id.to_vec()).collect();
        let ends = self.0.entry(group).or_default();
        ends.retain(|it| it.through > through || it.position >= position);
        ends.push(PageEnd { through, position, request_ids });
    }

    pub(crate) fn remove_from(&self, changes: &mut Vec<Change>, group: GroupId) {
        let Some(ends) = self.0.get(&group) else { return };
        changes.retain(|change| {
            let position = position_of(change);
            !ends.iter().filter(|end| change.time <= end.through).any(|end| {
                let has_id = || end.request_ids.iter().any(|it| *it == change.request_id);
                position < end.position || position == end.position && has_id()
            })
        });
    }

    /// All the group's changes up to `time` have been sent.
    pub(crate) fn forget_through(&mut self, group: GroupId, time: u64) {
        if let Some(ends) = self.0.get_mut(&group) {
            ends.retain(|it| it.through > time);
            if ends.is_empty() {
                self.0.remove(&group);
            }
        }
    }
}

/// A reading goes through the accounts in the order in which they are stored.
fn position_of(change: &Change) -> (Vec<u8>, u64) {
    (entry_key(&change.account, &[]), change.time)
}

//! The reads of sole voters, for which the metadata group is the voucher.
//!
//! A revived group has no other member to shut out the original of a clone. But the clone speaks only
//! once a majority of the metadata group has stored its boot. So any later verdict comes with a roll
//! that names it, and the original stops before it acts on that verdict.

use quillmark_model::{GroupId, ReadRound};
use quillmark_placement::Map;
use std::{collections::BTreeMap, mem};

#[derive(Debug, Default)]
pub(crate) struct Vouchers {
    /// The rounds that began before the request in flight.
    asked: BTreeMap<GroupId, ReadRound>,
    waiting: BTreeMap<GroupId, ReadRound>,
}

impl Vouchers {
    /// Whether every disk of the metadata group is destroyed. It can then let no clone speak, and a
    /// read that waited for it would leave the group's last copy unreadable for ever.
    pub(super) fn are_gone(map: &Map) -> bool {
        map.is_metadata_destroyed()
    }

    pub(crate) fn wait(&mut self, group: GroupId, round: ReadRound) {
        self.waiting.insert(group, round);
    }

    /// The next request, once the last has ended. Replicas ask again if that had no answer.
    pub(super) fn ask(&mut self) -> bool {
        self.asked = mem::take(&mut self.waiting);
        !self.asked.is_empty()
    }

    pub(super) fn take_answered(&mut self) -> BTreeMap<GroupId, ReadRound> {
        mem::take(&mut self.asked)
    }
}

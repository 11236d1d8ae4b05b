//! Has the metadata group confirm the reads of a group that has only one voter.
//!
//! Raft's ReadIndex relies on other voters to shut out a stale leader. After a forced recovery
//! there are none, so nothing in the group stops the original of a cloned node. But the clone
//! speaks only once a majority of the metadata group has stored its incarnation. So any later
//! answer from that group comes with an incarnation table that names the clone, and the original
//! stops before it acts on that answer.

use quillmark_model::{GroupId, ReadRound};
use quillmark_placement::Map;
use std::{collections::BTreeMap, mem};

#[derive(Debug, Default)]
pub(crate) struct ReadConfirmations {
    /// The rounds that began before the request in flight.
    asked: BTreeMap<GroupId, ReadRound>,
    waiting: BTreeMap<GroupId, ReadRound>,
}

impl ReadConfirmations {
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

//! The one exception to Raft's promises: a revived group forgets what no surviving copy holds.

use super::{Oracle, consensus::decode, requests_in};
use quillmark_model::{Entry, EntryKind, GroupId, LogRecord, METADATA_GROUP, ReplicaId};
use quillmark_replica::{LogWrite, Role, Status};

impl Oracle {
    pub(crate) fn note_loss(&mut self) {
        self.recoveries_at_loss = self.recoveries_at_loss.or(self.recoveries());
    }

    fn recoveries(&self) -> Option<u32> {
        Some(self.maps.latest()?.retention().recoveries)
    }

    /// Takes in the `entries` that a replica commits by its revival, and not by a majority.
    /// Returns whether they have displaced any that were committed.
    pub(crate) fn follow_revival(
        &mut self,
        group: GroupId,
        status: Status,
        writes: &[LogWrite],
        entries: &[(u64, Entry)],
    ) -> bool {
        let Some(own) = status.id else { return false };
        if let Some(index) = writes.iter().find_map(|it| revival_in(it, own))
            && status.role != Role::Leader
        {
            assert!(
                self.recoveries() > self.recoveries_at_loss,
                "group {group} is revived while the feed's cursors from before the loss are good"
            );
            self.revivals.insert((group, own), index);
        }
        let Some(&revived_at) = self.revivals.get(&(group, own)) else { return false };
        let mut has_displaced = false;
        for (index, entry) in entries {
            if *index > revived_at || self.group(group).entry(*index) == Some(entry) {
                continue;
            }
            if *index <= self.group(group).last_committed() {
                self.forget_from(group, *index, own);
                has_displaced = true;
            }
            self.group(group).append(*index, entry, status.term);
            requests_in(group, entry).inspect(|it| self.history.committed(group, *index, it));
            if *index == revived_at {
                self.group(group).begin_anew(entry.term);
            }
        }
        has_displaced
    }

    /// Whether the group has reached `time` only by committed entries that none of the `survivors` holds.
    pub(crate) fn is_beyond(&self, id: GroupId, survivors: &[ReplicaId], time: u64) -> bool {
        let index = self.copies.references[&id].first_to_reach(time);
        index.is_some_and(|index| self.groups[&id].holder(index, survivors).is_none())
    }

    fn forget_from(&mut self, id: GroupId, index: u64, revived: ReplicaId) {
        let map = self.maps.latest().expect("replicas act only on a map");
        let listed = map.assignment(id).into_iter().flat_map(|it| it.replicas());
        let is_left = |replica: &ReplicaId| {
            map.disk_of(*replica).is_some_and(|disk| !self.restarts.destroyed.contains(&disk))
        };
        // What the revived replica has there is another entry, though it may be of the same term.
        let survivors: Vec<_> = listed.filter(|it| *it != revived && is_left(it)).collect();
        let group = self.groups.get_mut(&id).expect("it has committed entries");
        group.forget_from(index, &survivors);
        self.copies.displaced.extend(self.copies.references.remove_entry(&id));
        self.books.is_void |= id != METADATA_GROUP;
        self.restarts.forget_after(id, group.committed_position());
        let batch = |index| Some((index, requests_in(id, group.entry(index)?)?));
        self.history.replay(id, (0..index).filter_map(batch));
    }
}

/// The index at which this write makes `own` the only voter, unless it merely adds learners to that.
fn revival_in(write: &LogWrite, own: ReplicaId) -> Option<u64> {
    let LogRecord::Tail(tail) = &write.record else { return None };
    let (index, entry) = (tail.first_index..).zip(&tail.entries).last()?;
    let membership = (entry.kind == EntryKind::Membership).then(|| decode(entry))?;
    (membership.has_sole_voter() && membership.voters[0] == own && tail.hard_state.commit == index)
        .then_some(index)
}

//! The checksums that a copy has as it passes the [`Landmark`]s of caveats.
//!
//! A witness can be compared with a caveat only at those indexes, and may be far beyond them when it
//! is shelved. So its writer freezes it there, and the checksum is kept among the log's values. It
//! outlasts the copy, since a later snapshot may bring that caveat again.

use super::{SnapshotReader, State, decode, encode, filter::GroupFilter};
use crate::{OpenError, Write};
use bytes::Bytes;
use parking_lot::Mutex;
use quillmark_model::{Applied, CopyId, Data, GroupId, Landmark, Position, ReplicaId};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::OnceLock};

const PREFIX: &str = "readings/";
/// A group has no more readings than this, taken or not.
const MAX_READINGS: usize = 64;

/// An order to read whichever copy of a group passes an index, and what came of it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    /// That index.
    pub index: u64,
    /// The ids of the caveats that call for it.
    pub caveats: Vec<u64>,
    /// Once it has been taken.
    pub found: Option<(Passage, u128)>,
}

/// A copy as it passed a landmark.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Passage {
    pub replica: ReplicaId,
    pub copy: CopyId,
    pub position: Position,
    /// The ids of the caveats that it bore, and so was no witness to.
    pub borne: Vec<u64>,
}

type Reader = Box<dyn Fn(GroupId, Passage, SnapshotReader) + Send + Sync>;

#[derive(Default)]
pub(super) struct Readings {
    filter: GroupFilter,
    by_group: Mutex<BTreeMap<GroupId, Vec<Reading>>>,
    reader: OnceLock<Reader>,
}

impl State {
    /// Says who is to read a copy that has passed a landmark, and call [`State::note_reading`].
    /// `reader` is called by the group's writer, and must not block.
    pub fn read_landmarks_with(
        &self,
        reader: impl Fn(GroupId, Passage, SnapshotReader) + Send + Sync + 'static,
    ) {
        self.0.readings.reader.get_or_init(|| Box::new(reader));
    }

    /// Has the group's copy read as it passes `landmark`, unless it has done so. It never waits.
    pub fn order_reading(&self, group: GroupId, Landmark { caveat, index }: Landmark) {
        if self.0.progress.get(&group).is_some_and(|it| it.2 > index) {
            return;
        }
        self.amend_readings(group, |all| {
            let has_room = all.len() < MAX_READINGS;
            match all.iter_mut().find(|it| it.index == index) {
                Some(known) if known.caveats.contains(&caveat) => return false,
                Some(known) => known.caveats.push(caveat),
                None if has_room => all.push(Reading { index, caveats: vec![caveat], found: None }),
                None => return false,
            }
            true
        });
    }

    /// Stores the checksum of a copy that has passed a landmark.
    pub fn note_reading(&self, group: GroupId, passage: Passage, checksum: u128) {
        self.amend_readings(group, |all| {
            let order = all.iter_mut().find(|it| it.index == passage.position.index);
            order.map(|it| it.found = Some((passage, checksum))).is_some()
        });
    }

    /// The group's readings, taken or not.
    pub fn readings(&self, group: GroupId) -> Vec<Reading> {
        self.0.readings.by_group.lock().get(&group).cloned().unwrap_or_default()
    }

    /// The groups that have any.
    pub fn groups_with_readings(&self) -> Vec<GroupId> {
        self.0.readings.by_group.lock().keys().copied().collect()
    }

    /// Forgets a reading, unless it has changed since.
    pub fn forget_reading(&self, group: GroupId, reading: &Reading) {
        self.amend_readings(group, |all| all.extract_if(.., |it| it == reading).count() > 0);
    }

    /// `amend` says whether it has changed anything.
    fn amend_readings(&self, group: GroupId, amend: impl FnOnce(&mut Vec<Reading>) -> bool) {
        let Readings { filter, by_group, .. } = &self.0.readings;
        let mut by_group = by_group.lock();
        let mut all = by_group.remove(&group).unwrap_or_default();
        let was_awaited = is_awaited(&all);
        if amend(&mut all) {
            filter.update(group, was_awaited, is_awaited(&all));
            let value = (!all.is_empty()).then(|| encode(&(group, &all)).into());
            // Under the lock, so that the log has the changes in their order.
            self.commit_to_log(Write::Values(vec![(format!("{PREFIX}{group}"), value)]), || ());
        }
        by_group.extend((!all.is_empty()).then_some((group, all)));
    }

    /// The index that the copy has applied, and the landmarks from there on, if there are any to be read.
    pub(super) fn landmarks_ahead(&self, group: GroupId) -> Option<(u64, Vec<u64>)> {
        if !self.0.readings.filter.may_contain(group) {
            return None;
        }
        let awaited = self.readings(group).into_iter().filter(|it| it.found.is_none());
        let mut indexes: Vec<u64> = awaited.map(|it| it.index).collect();
        let (.., at) = indexes.first().and_then(|_| self.progress(group))?;
        indexes.retain(|&it| it >= at);
        (!indexes.is_empty()).then_some((at, indexes))
    }

    /// For the group's only writer, before each write.
    pub(super) fn freeze_if_at_landmark(&self, group: GroupId) {
        let is_due = self.landmarks_ahead(group).is_some_and(|(at, all)| all.contains(&at));
        let Some(reader) = self.0.readings.reader.get().filter(|_| is_due) else { return };
        let is_sound = |it: &Applied| !self.is_condemned(group, it.copy);
        let Some(applied) = self.applied(group).filter(is_sound) else { return };
        // The second waits for a flush, but no other moment would do.
        let frozen = self.snapshot_between_writes(group, &applied).or_else(|| self.snapshot(group));
        let Applied { replica, copy, position, .. } = applied;
        let borne = self.caveats(group, copy).iter().map(|it| it.id).collect();
        if let Some(frozen) = frozen {
            reader(group, Passage { replica, copy, position, borne }, frozen);
        }
    }

    /// Takes the readings out of the log's `values` at start-up.
    pub(crate) fn resume_readings(
        &self,
        values: &mut BTreeMap<String, Bytes>,
    ) -> Result<(), OpenError> {
        for (_, value) in values.extract_if(.., |name, _| name.starts_with(PREFIX)) {
            let (group, all): (GroupId, Vec<Reading>) = decode(&value)?;
            self.0.readings.filter.update(group, false, is_awaited(&all));
            self.0.readings.by_group.lock().insert(group, all);
        }
        Ok(())
    }
}

fn is_awaited(readings: &[Reading]) -> bool {
    readings.iter().any(|it| it.found.is_none())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sample_of_a_groups_readings_is_still_read() {
        let position = Position { index: 300, term: 4 };
        let passage = Passage { replica: ReplicaId(3), copy: CopyId(8), position, borne: vec![2] };
        let expected = vec![
            Reading { index: 300, caveats: vec![9], found: Some((passage, 5)) },
            Reading { index: 301, caveats: vec![9], found: None },
        ];
        let sample = include_bytes!("../../tests/samples/readings-1");
        assert_eq!(decode::<(GroupId, Vec<Reading>)>(sample).unwrap(), (7, expected));
    }
}

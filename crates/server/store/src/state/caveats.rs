//! What is known against a copy's descent.
//!
//! A snapshot that goes out without a comparison leaves a [`Caveat`] on both copies, and on every copy
//! that is made from either. They are kept among the log's values, so that a snapshot waits for one sync
//! and not for a flush.

use super::{State, decode, encode, filter::GroupFilter};
use crate::{OpenError, Write};
use bytes::Bytes;
use parking_lot::Mutex;
use quillmark_model::{CopyId, GroupId, Landmark, Position, ReplicaId};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, mem};

const PREFIX: &str = "caveats/";
/// Other members are told of no more than these, the latest.
const MAX_LANDMARKS: usize = 16;

/// Says that the copies which bear it come from one that was not checked, so that their agreement
/// proves nothing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caveat {
    /// Tells it from the others of its group.
    pub id: u64,
    /// Who sent that copy.
    pub from: ReplicaId,
    /// Whom it was for.
    pub to: ReplicaId,
    /// That copy's checksum as it was sent, and then perhaps at `later_index`. There are none if the
    /// snapshot took the place of no other copy.
    pub checksums: Vec<(Position, u128)>,
    /// The last entry that another member may have applied by then: one that its sender had committed,
    /// or had from an earlier leader.
    pub later_index: u64,
}

impl Caveat {
    /// Where it has a checksum, or may get one, if its first is at `first`.
    fn landmarks(&self, first: u64) -> impl Iterator<Item = Landmark> {
        let later = Some(self.later_index).filter(|&it| it > first);
        [first].into_iter().chain(later).map(|index| Landmark { caveat: self.id, index })
    }
}

/// While this lives, a caveat's landmarks are told though its checksum is still being read.
pub struct Draft {
    state: State,
    key: (GroupId, u64),
}

impl Drop for Draft {
    fn drop(&mut self) {
        let Caveats { filter, notes } = &self.state.0.caveats;
        let mut notes = notes.lock();
        filter.update(self.key.0, notes.drafts.remove(&self.key).is_some(), false);
    }
}

#[derive(Default)]
pub(super) struct Caveats {
    /// Of the drafts, and the copies that bear a caveat with a checksum.
    filter: GroupFilter,
    notes: Mutex<Notes>,
}

#[derive(Default)]
struct Notes {
    /// Oldest first.
    by_copy: BTreeMap<(GroupId, CopyId), Vec<Caveat>>,
    /// By group and id, each with the index of its first checksum.
    drafts: BTreeMap<(GroupId, u64), (Caveat, u64)>,
    /// The values that start-up found to have outlived their copies.
    stale: Vec<String>,
}

impl State {
    /// Those that a copy bears, oldest first.
    pub fn caveats(&self, group: GroupId, copy: CopyId) -> Vec<Caveat> {
        self.0.caveats.notes.lock().by_copy.get(&(group, copy)).cloned().unwrap_or_default()
    }

    /// Whether the group's current copy bears a caveat, as far as can be told without waiting.
    pub fn is_known_to_bear(&self, group: GroupId, id: u64) -> bool {
        let Some(copy) = self.0.progress.get(&group).map(|it| it.1) else { return false };
        let notes = self.0.caveats.notes.lock();
        notes.by_copy.get(&(group, copy)).is_some_and(|all| all.iter().any(|it| it.id == id))
    }

    /// Those of the group's caveats to which `replica` may be a witness. It never waits.
    pub fn landmarks(&self, group: GroupId, replica: ReplicaId) -> Vec<Landmark> {
        if !self.0.caveats.filter.may_contain(group) {
            return Vec::new();
        }
        let notes = self.0.caveats.notes.lock();
        let copies = notes.by_copy.range((group, CopyId(0))..=(group, CopyId(u64::MAX)));
        let borne = copies.flat_map(|it| it.1);
        let borne = borne.filter_map(|it| Some((it, it.checksums.first()?.0.index)));
        let drafts = notes.drafts.range((group, 0)..=(group, u64::MAX));
        let all = borne.chain(drafts.map(|(_, (it, first))| (it, *first)));
        let witnessed = all.filter(|(it, _)| it.from != replica);
        let mut landmarks = Vec::from_iter(witnessed.flat_map(|(it, first)| it.landmarks(first)));
        landmarks.sort_by_key(|it| (it.index, it.caveat));
        landmarks.dedup();
        landmarks.split_off(landmarks.len().saturating_sub(MAX_LANDMARKS))
    }

    /// For a caveat whose first checksum is about to be read at `index`. It never waits.
    pub fn draft_caveat(&self, group: GroupId, caveat: &Caveat, index: u64) -> Draft {
        let (Caveats { filter, notes }, key) = (&self.0.caveats, (group, caveat.id));
        let mut notes = notes.lock();
        filter.update(group, notes.drafts.insert(key, (caveat.clone(), index)).is_some(), true);
        Draft { state: self.clone(), key }
    }

    /// The copies that bear any, or have been shelved.
    pub fn unsettled_copies(&self) -> Vec<(GroupId, CopyId)> {
        let mut copies = self.0.shelf.names();
        copies.extend(self.0.caveats.notes.lock().by_copy.keys());
        copies
    }

    /// Changes a copy's caveats, and calls `then`, which must not block, once a restart would find
    /// them so. It never waits.
    pub fn amend_caveats(
        &self,
        group: GroupId,
        copy: CopyId,
        amend: impl FnOnce(&mut Vec<Caveat>),
        then: impl FnOnce() + Send + 'static,
    ) {
        let mut notes = self.0.caveats.notes.lock();
        let mut caveats = notes.by_copy.remove(&(group, copy)).unwrap_or_default();
        let (had_any, had_landmarks) = (!caveats.is_empty(), has_landmarks(&caveats));
        amend(&mut caveats);
        self.0.caveats.filter.update(group, had_landmarks, has_landmarks(&caveats));
        let value = (!caveats.is_empty()).then(|| encode(&(group, copy, &caveats)).into());
        if value.is_some() {
            notes.by_copy.insert((group, copy), caveats);
        } else if !had_any {
            drop(notes);
            return then();
        }
        let mut values =
            Vec::from_iter(mem::take(&mut notes.stale).into_iter().map(|it| (it, None)));
        values.push((format!("{PREFIX}{group}/{}", copy.0), value));
        // Under the lock, so that the log has the changes in their order.
        self.commit_to_log(Write::Values(values), then);
    }

    /// The copy is gone.
    pub(super) fn forget_caveats(&self, group: GroupId, copy: CopyId) {
        self.amend_caveats(group, copy, Vec::clear, || ());
    }

    /// Takes the caveats out of the log's `values` at start-up, and keeps those of copies that are live.
    pub(crate) fn resume_caveats(
        &self,
        values: &mut BTreeMap<String, Bytes>,
        is_live: impl Fn(GroupId, CopyId) -> bool,
    ) -> Result<(), OpenError> {
        let mut notes = self.0.caveats.notes.lock();
        for (name, value) in values.extract_if(.., |name, _| name.starts_with(PREFIX)) {
            let (group, copy, caveats): (_, _, Vec<Caveat>) = decode(&value)?;
            if is_live(group, copy) {
                self.0.caveats.filter.update(group, false, has_landmarks(&caveats));
                notes.by_copy.insert((group, copy), caveats);
            } else {
                notes.stale.push(name);
            }
        }
        Ok(())
    }
}

fn has_landmarks(caveats: &[Caveat]) -> bool {
    caveats.iter().any(|it| !it.checksums.is_empty())
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    pub(in crate::state) fn example() -> Caveat {
        let (from, to) = (ReplicaId(1), ReplicaId(2));
        let checksums = vec![(Position { index: 300, term: 4 }, 5)];
        Caveat { id: 9, from, to, checksums, later_index: 301 }
    }

    #[test]
    fn the_sample_of_a_copys_caveats_is_still_read() {
        let sample = include_bytes!("../../tests/samples/caveats-1");
        let found: (GroupId, CopyId, Vec<Caveat>) = decode(sample).unwrap();
        assert_eq!(found, (7, CopyId(300), vec![example()]));
    }
}

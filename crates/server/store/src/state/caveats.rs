//! What is known against a copy's descent.
//!
//! A snapshot that goes out without a comparison leaves a [`Caveat`] on both copies, and on every copy
//! that is made from either. They are kept among the log's values, so that a snapshot waits for one sync
//! and not for a flush.

use super::{State, decode, encode};
use crate::{OpenError, Write};
use bytes::Bytes;
use parking_lot::Mutex;
use quillmark_model::{CopyId, GroupId, Position, ReplicaId};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, mem};

const PREFIX: &str = "caveats/";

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
    /// The last entry that its sender had from earlier leaders, one of which may have applied it.
    pub later_index: u64,
}

#[derive(Default)]
pub(super) struct Caveats(Mutex<Notes>);

#[derive(Default)]
struct Notes {
    /// Oldest first.
    by_copy: BTreeMap<(GroupId, CopyId), Vec<Caveat>>,
    /// The values that start-up found to have outlived their copies.
    stale: Vec<String>,
}

impl State {
    /// Those that a copy bears, oldest first.
    pub fn caveats(&self, group: GroupId, copy: CopyId) -> Vec<Caveat> {
        self.0.caveats.0.lock().by_copy.get(&(group, copy)).cloned().unwrap_or_default()
    }

    /// The copies that bear any, or have been shelved.
    pub fn unsettled_copies(&self) -> Vec<(GroupId, CopyId)> {
        let mut copies = self.0.shelf.names();
        copies.extend(self.0.caveats.0.lock().by_copy.keys());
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
        let mut notes = self.0.caveats.0.lock();
        let mut caveats = notes.by_copy.remove(&(group, copy)).unwrap_or_default();
        let had_any = !caveats.is_empty();
        amend(&mut caveats);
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
        let mut notes = self.0.caveats.0.lock();
        for (name, value) in values.extract_if(.., |name, _| name.starts_with(PREFIX)) {
            let (group, copy, caveats) = decode(&value)?;
            match is_live(group, copy) {
                true => drop(notes.by_copy.insert((group, copy), caveats)),
                false => notes.stale.push(name),
            }
        }
        Ok(())
    }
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

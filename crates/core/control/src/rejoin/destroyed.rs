//! An operator's declaration that disks are gone for good.
//!
//! The metadata group may itself be waiting for one of them. So each node stores the word for itself,
//! and passes it on to its neighbours until the map has it.

use crate::{
    Action, Committed, StartError, StopReason,
    codec::{self, Recovered},
    outbox::{Actions, Storing},
};
use quillmark_model::{Disk, MapVersion};
use quillmark_placement::{DiskState, Map, Outcome};
use std::collections::BTreeSet;

const KEY: &str = "destroyed";

#[derive(Debug)]
pub(crate) struct Destroyed {
    stored: BTreeSet<Disk>,
    /// Includes what is stored.
    declared: BTreeSet<Disk>,
    /// The operators' commands that wait for the next write.
    waiting: Vec<u64>,
    /// The write in flight, and the commands that wait for it.
    storing: Option<(BTreeSet<Disk>, Vec<u64>)>,
}

impl Destroyed {
    pub(super) fn recover(recovered: &Recovered, own: Disk) -> Result<Destroyed, StartError> {
        let stored: BTreeSet<Disk> = codec::recover(recovered, KEY)?.unwrap_or_default();
        if stored.contains(&own) {
            return Err(StopReason::Destroyed.into());
        }
        Ok(Destroyed { declared: stored.clone(), stored, waiting: Vec::new(), storing: None })
    }

    pub(crate) fn stored(&self) -> &BTreeSet<Disk> {
        &self.stored
    }

    pub(crate) fn contains(&self, disk: Disk) -> bool {
        self.declared.contains(&disk)
    }

    /// Stores that this node's `own` disk is among them.
    pub(crate) fn banish(&mut self, own: Disk, outbox: &mut Actions) {
        self.declared.insert(own);
        outbox.store(Storing::Banishment, vec![(KEY.into(), Some(codec::encode(&self.declared)))]);
    }

    /// Takes the word of a neighbour, or of the operator's `command`.
    pub(crate) fn declare(&mut self, disks: impl IntoIterator<Item = Disk>, command: Option<u64>) {
        self.declared.extend(disks);
        self.waiting.extend(command);
    }

    /// The disks that `map` knows of, but not that they are destroyed.
    pub(crate) fn unrecorded(&self, map: &Map) -> Vec<Disk> {
        let is_news =
            |disk: &Disk| map.state_of(*disk).is_some_and(|it| it != DiskState::Destroyed);
        self.stored.iter().copied().filter(is_news).collect()
    }

    pub(crate) fn begin_store(&mut self, outbox: &mut Actions) {
        if self.storing.is_none() && (self.declared != self.stored || !self.waiting.is_empty()) {
            outbox
                .store(Storing::Destroyed, vec![(KEY.into(), Some(codec::encode(&self.declared)))]);
            self.storing = Some((self.declared.clone(), std::mem::take(&mut self.waiting)));
        }
    }

    pub(crate) fn finish_store(&mut self, version: MapVersion, outbox: &mut Actions) {
        let (stored, commands) = self.storing.take().expect("a store was begun");
        self.stored = stored;
        for token in commands {
            let result = Ok(Committed { outcome: Outcome::Recorded, version });
            outbox.push(Action::Answer { token, result });
        }
    }
}

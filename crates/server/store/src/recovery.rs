//! Start-up: the checkpoint, plus the rest of the log, checked against each other.

use crate::{
    OpenError, Options, Write,
    checkpoint::{Checkpointer, Saved},
    directory::Directory,
    log::{EarlierLog, Record, Stream, Synced},
    state::{Key, Records, State, record::Current},
};
use bytes::Bytes;
use quillmark_model::{CopyId, Data, GroupId, LogRecord, Stored};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;

/// All that a starting node finds in its directory.
#[derive(Debug, Default)]
pub struct Recovered {
    /// Every group with a copy or a record. Records are pruned, and the commit index of one with no
    /// entries left may be below the applied index. A tombstoned replica's copy is already destroyed.
    pub groups: FxHashMap<GroupId, Stored>,
    /// The node's own values.
    pub values: BTreeMap<String, Bytes>,
    /// The groups that [`crate::Legacy::set_unproved`] has listed.
    pub unproved: Vec<GroupId>,
}

#[derive(Default)]
struct Recovery {
    found: Recovered,
    /// The last batch that the checkpoint as a whole includes.
    checkpoint: u64,
    /// Groups that an unfinished checkpoint took further than that.
    ahead: FxHashMap<GroupId, u64>,
    /// The last batch that the state store knows to have been synced.
    synced: u64,
}

/// Reads everything, and brings `checkpointer` up to the end of the log. An earlier log is copied
/// first, and the copy is read.
pub(crate) fn recover(
    directory: &Directory,
    options: &Options,
    state: &State,
    checkpointer: &mut Checkpointer,
) -> Result<(Stream, Recovered), OpenError> {
    let mut recovery = Recovery::default();
    recovery.read_checkpoint(state, checkpointer)?;
    if directory.is_earlier {
        let is_needed = |index, write: &Write| recovery.is_needed(index, write);
        EarlierLog::open(directory)?.copy(directory, options, recovery.checkpoint, is_needed)?;
    }
    let log = Stream::read(directory, &mut |batch| recovery.replay(&batch, checkpointer))?;
    if log.first > recovery.checkpoint {
        return Err(OpenError::damaged("the log starts later than the state store ends"));
    }
    if log.last.index < recovery.synced {
        return Err(OpenError::damaged("the log is older than the state store"));
    }
    if state.engine().flushed() < log.last.flushed {
        return Err(OpenError::damaged("the state store is older than the log"));
    }
    state.engine().note_synced(log.last.index);
    let mut found = recovery.finish(state, checkpointer)?;

    state.legacy().resume_legacy(&mut found.values)?;
    found.unproved = state.legacy().unproved()?;
    state
        .catalogue()
        .resume_cleanup(|group, copy| awaits_install(found.groups.get(&group), copy))?;
    destroy_tombstoned(state, &mut found);
    state.marks().resume_marks(&mut found.groups)?;
    Ok((Stream::open(directory, options, log)?, found))
}

impl Recovery {
    fn read_checkpoint(
        &mut self,
        state: &State,
        checkpointer: &mut Checkpointer,
    ) -> Result<(), OpenError> {
        self.checkpoint = state.engine().read(Key::Checkpoint)?.unwrap_or(1);
        self.synced = self.checkpoint.max(state.engine().synced_at_last_flush()?);
        state.engine().read_all(Records::Current, |key, current: Current| {
            self.synced = self.synced.max(current.synced);
            self.found.groups.entry(Key::group(key)).or_default().applied = Some(current.applied);
        })?;
        let (mut out_of_line, mut outcome) = (FxHashMap::<_, Vec<_>>::default(), Ok(()));
        state.engine().read_all(Records::Entries, |key, entry| {
            out_of_line.entry(Key::group(key)).or_default().push((Key::index(key), entry));
        })?;
        state.engine().read_all(Records::Logs, |key, Saved { through, mut record }| {
            let group = Key::group(key);
            self.synced = self.synced.max(through);
            if through > self.checkpoint {
                self.ahead.insert(group, through);
            }
            if outcome.is_ok() {
                let entries = out_of_line.remove(&group).unwrap_or_default();
                outcome = checkpointer.resume(group, &mut record, entries);
            }
            self.found.groups.entry(group).or_default().record = Some(record);
        })?;
        outcome?;
        state.engine().read_all(Records::Values, |key, value| {
            self.found.values.insert(Key::name(key), value);
        })
    }

    fn replay(
        &mut self,
        batch: &Synced<&[u8]>,
        checkpointer: &mut Checkpointer,
    ) -> Result<(), OpenError> {
        if batch.index <= self.checkpoint {
            return Ok(());
        }
        let writes = Record::all_in(batch.records).map(|record| record?.decode());
        let mut writes = writes.collect::<Result<Vec<_>, _>>()?;
        writes.retain(|write| self.is_needed(batch.index, write));
        for write in &writes {
            let Write::Values(values) = write else { continue };
            for (name, value) in values {
                match value {
                    Some(value) => self.found.values.insert(name.clone(), value.clone()),
                    None => self.found.values.remove(name),
                };
            }
        }
        checkpointer.replay(batch, writes);
        Ok(())
    }

    /// Whether the checkpoint may still lack `write`, which is from a batch after it.
    fn is_needed(&self, index: u64, write: &Write) -> bool {
        let Write::Record(group, _) = write else { return true };
        self.ahead.get(group).is_none_or(|&through| through < index)
    }

    fn finish(
        mut self,
        state: &State,
        checkpointer: &mut Checkpointer,
    ) -> Result<Recovered, OpenError> {
        for (group, record) in checkpointer.records() {
            let stored = self.found.groups.entry(group).or_default();
            if let Some(applied) = &stored.applied {
                record.prune(applied);
                state.catalogue().drop_lapsed_repair(group, record, applied)?;
                stored.is_quarantined = state.is_quarantined(group, applied.copy);
            }
            stored.record = Some(record.clone());
        }
        Ok(self.found)
    }
}

fn awaits_install(stored: Option<&Stored>, copy: CopyId) -> bool {
    let Some(Stored { record: Some(LogRecord::Tail(tail)), .. }) = stored else { return false };
    tail.restore.as_ref().is_some_and(|restore| restore.copy == copy)
}

/// A tombstone is durable before the destruction that follows it, so a crash can part them.
fn destroy_tombstoned(state: &State, found: &mut Recovered) {
    for (&group, stored) in &mut found.groups {
        if let Some(LogRecord::Tombstone(gone)) = stored.record
            && stored.applied.take_if(|applied| applied.replica <= gone).is_some()
        {
            state.destroy(group);
        }
    }
}

//! Folds the log into the state store, so that the log can be truncated.

mod out_of_line;

use crate::log::backlog::Backlog;

use crate::{
    OpenError, Options, Write,
    log::{Outline, Record, Stream, Synced},
    state::{Key, State, record::setting},
};
use bytes::Bytes;
use out_of_line::OutOfLine;
use quillmark_model::{Entry, GroupId, HardState, LogRecord, ReplicaId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet, hash_map::Entry as Slot},
    hint, mem,
    sync::Arc,
    time::Duration,
};

/// A group's record is pruned each time it has grown by this much.
const PRUNE_BYTES: usize = 8 << 10;
/// In the calm they hold a few dozen records.
const PREFETCHED_BATCHES: usize = 8;
/// Between two checkpoints, large records that have not grown again are pruned this many times.
const REVISITS: u64 = 8;
/// To share a flush, a checkpoint may come after only one part in so many of its interval.
const EARLIEST_PART: u64 = 4;
/// How long a checkpoint waits for a flush that would happen anyway.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);
/// How often a disk that is short of room looks for saved entries that have become needless.
const RELEASE_INTERVAL: Duration = Duration::from_secs(1);

/// A group's record in the checkpoint.
///
/// A checkpoint takes many writes, and a crash may keep only the first few. Each record therefore
/// says for itself which batches it includes.
#[derive(Serialize, Deserialize)]
pub(crate) struct Saved {
    pub(crate) through: u64,
    pub(crate) record: LogRecord,
}

struct Folded {
    record: LogRecord,
    /// Its growth since it was last pruned.
    growth: usize,
    /// Whether that pruning had to leave something that was not yet applied.
    has_leftovers: bool,
    out_of_line: OutOfLine,
}

/// What the log adds to the last checkpoint.
pub(crate) struct Checkpointer {
    state: State,
    interval: u64,
    /// The groups written to since, and those whose saved records still hold entries or a snapshot.
    groups: FxHashMap<GroupId, Folded>,
    /// Of the saved records that have one, so that most need be neither read nor written again.
    compact_states: FxHashMap<GroupId, CompactHardState>,
    /// The groups whose saved entries are stored outside their records.
    large: BTreeSet<GroupId>,
    values: BTreeMap<String, Option<Bytes>>,
    /// The last batch folded in.
    index: u64,
    /// What the batches since the last checkpoint take of the log's files.
    bytes: u64,
    /// What has been folded in since the last turn, or replayed before the first.
    new_bytes: usize,
}

impl Checkpointer {
    pub(crate) fn new(state: State, options: &Options) -> Checkpointer {
        let (groups, compact_states, large, values, index, bytes, new_bytes) = Default::default();
        let interval = options.checkpoint_bytes;
        Checkpointer {
            state,
            interval,
            groups,
            compact_states,
            large,
            values,
            index,
            bytes,
            new_bytes,
        }
    }

    /// Takes up a saved record, if later records must be folded into it rather than replace it.
    /// It is first given back the `entries` that were saved out of line, each with its index.
    pub(crate) fn resume(
        &mut self,
        group: GroupId,
        record: &mut LogRecord,
        entries: Vec<(u64, Entry)>,
    ) -> Result<(), OpenError> {
        let out_of_line = OutOfLine::join(record, entries)?;
        self.large.extend((!out_of_line.is_empty()).then_some(group));
        self.compact_states
            .extend(CompactHardState::of(record).map(|compact_state| (group, compact_state)));
        if !is_fully_applied(record) {
            self.groups.insert(group, Folded { out_of_line, ..Folded::new(record.clone(), 0) });
        }
        Ok(())
    }

    /// Waits for batches, folds them in, and makes a checkpoint if one is due. `None` once closed.
    pub(crate) fn turn(&mut self, backlog: &Backlog, stream: &Arc<Stream>) -> Option<()> {
        let revisits_before = self.revisits_due();
        let limit = (!self.large.is_empty()).then_some(RELEASE_INTERVAL);
        for batches in backlog.take(limit)?.chunks(PREFETCHED_BATCHES) {
            self.prefetch(batches);
            for batch in batches {
                self.fold(batch).expect("a commit decodes as it was encoded");
            }
        }
        self.state.engine().note_logged(mem::take(&mut self.new_bytes));
        if backlog.take_wish(self.index) || self.is_due() {
            self.save(Arc::clone(stream));
        } else if self.revisits_due() > revisits_before {
            self.revisit();
        } else if self.state.disk_space().is_short() {
            self.release();
        }
        Some(())
    }

    /// A checkpoint counts only once it is flushed. One that comes just before a flush needs none of its own, and
    /// lets the log go at the earliest moment. So it may come early for that.
    fn is_due(&self) -> bool {
        let may_be_early = self.bytes >= self.interval / EARLIEST_PART;
        self.bytes >= self.interval || may_be_early && self.state.engine().is_near_flush()
    }

    /// Each record is of another group, whose progress and hard state are in no cache. Here those
    /// waits overlap.
    fn prefetch(&self, batches: &[Synced<Box<[u8]>>]) {
        let records = batches.iter().flat_map(|it| Record::all_in(&it.records)).flatten();
        let groups = Vec::from_iter(records.filter_map(|it| Some(it.outline?.group)));
        self.state.engine().prefetch_progress(&groups);
        groups.iter().for_each(|group| _ = hint::black_box(self.compact_states.get(group)));
    }

    fn revisits_due(&self) -> u64 {
        self.bytes * REVISITS / self.interval
    }

    /// Large writes to many groups would otherwise keep a whole interval of the log in memory.
    fn revisit(&mut self) {
        let large = self.groups.iter_mut().filter(|(_, folded)| folded.may_be_large());
        large.for_each(|(&group, folded)| folded.prune(group, &self.state));
    }

    /// Deletes the entries that were saved out of line, of each group that no longer needs to. A
    /// full disk takes few writes, so its next checkpoint may never come.
    fn release(&mut self) {
        for group in self.large.clone() {
            let mut folded =
                self.groups.remove(&group).expect("a large record is not fully applied");
            folded.prune(group, &self.state);
            if out_of_line::is_large(&folded.record) {
                self.groups.insert(group, folded);
            } else {
                self.save_record(group, folded);
            }
        }
    }

    /// Folds in a batch that a start has read, and revisits as often as a running node does.
    /// Nothing is applied meanwhile, so it drops only what the state store has made durable.
    pub(crate) fn replay(&mut self, batch: &Synced<&[u8]>, writes: Vec<Write>) {
        let revisits_before = self.revisits_due();
        self.count(batch);
        writes.into_iter().for_each(|write| self.fold_write(write, false));
        if self.revisits_due() > revisits_before {
            self.revisit();
        }
    }

    fn count(&mut self, batch: &Synced<impl AsRef<[u8]>>) {
        self.index = batch.index;
        self.bytes += batch.used_bytes;
        self.new_bytes += batch.records.as_ref().len();
    }

    /// Most records have been applied, and change no hard state. They are not even decoded.
    fn fold(&mut self, batch: &Synced<impl AsRef<[u8]>>) -> postcard::Result<()> {
        self.count(batch);
        for record in Record::all_in(batch.records.as_ref()) {
            let record = record?;
            let applied = record.outline.as_ref().filter(|outline| self.is_applied(outline));
            let is_applied = applied.is_some();
            if !applied.is_some_and(|outline| self.has_hard_state_of(outline)) {
                self.fold_write(record.decode()?, is_applied);
            }
        }
        Ok(())
    }

    /// Whether pruning would leave it no entries.
    fn is_applied(&self, outline: &Outline) -> bool {
        outline.entry_count == 0
            || self.state.engine().progress(outline.group).is_some_and(|(replica, _, applied)| {
                replica == outline.replica
                    && outline.first_index + outline.entry_count <= applied + 1
            })
    }

    /// Whether the group's record is fully applied, with the same hard state.
    fn has_hard_state_of(&self, outline: &Outline) -> bool {
        let compact_state = match self.groups.get(&outline.group) {
            Some(folded) => CompactHardState::of(&folded.record),
            None => self.compact_states.get(&outline.group).copied(),
        };
        compact_state == Some(CompactHardState::new(outline.replica, outline.hard_state))
    }

    fn fold_write(&mut self, write: Write, is_applied: bool) {
        let cost = write.cost();
        let (group, record) = match write {
            Write::Record(group, record) => (group, record),
            Write::Values(values) => return self.values.extend(values),
        };
        let (folded, is_large) = match self.groups.entry(group) {
            Slot::Vacant(slot) => (slot.insert(Folded::new(record, cost)), false),
            Slot::Occupied(slot) => {
                let folded = slot.into_mut();
                folded.out_of_line.note(&record);
                folded.record.absorb(record);
                folded.growth += cost;
                let is_large = folded.growth >= PRUNE_BYTES;
                (folded, is_large)
            }
        };
        if is_applied || is_large {
            folded.prune(group, &self.state);
        }
    }

    /// The records that differ from the checkpoint's, or may.
    pub(crate) fn records(&mut self) -> impl Iterator<Item = (GroupId, &mut LogRecord)> {
        self.groups.iter_mut().map(|(&group, folded)| (group, &mut folded.record))
    }

    /// Pruning relies on applies that may not be durable yet. That is safe, because the state store
    /// makes writes durable in order, and these come later.
    fn save(&mut self, stream: Arc<Stream>) {
        // In order, so that each block of the state store is read once.
        let mut groups: Vec<_> = mem::take(&mut self.groups).into_iter().collect();
        groups.sort_unstable_by_key(|(group, _)| *group);
        for (group, mut folded) in groups {
            folded.prune(group, &self.state);
            self.save_record(group, folded);
        }
        let (state, through) = (&self.state, self.index);
        for (name, value) in mem::take(&mut self.values) {
            match value {
                Some(value) => state.engine().set(Key::Value(&name), &value),
                None => state.engine().delete(Key::Value(&name)),
            }
        }
        state.engine().set(Key::Checkpoint, &through);
        self.bytes = 0;
        state.engine().after_flush(FLUSH_TIMEOUT, move || stream.ring.truncate_before(through));
    }

    /// Saves a record that has been taken out of `groups`, and puts it back unless it is fully
    /// applied.
    fn save_record(&mut self, group: GroupId, mut folded: Folded) {
        let compact_state = CompactHardState::of(&folded.record);
        let before = match compact_state {
            Some(compact_state) => self.compact_states.insert(group, compact_state),
            None => self.compact_states.remove(&group),
        };
        if compact_state.is_none() || compact_state != before {
            let (record, mut changes) = folded.out_of_line.split(group, &folded.record);
            changes.push(setting(Key::Record(group), &Saved { through: self.index, record }));
            self.state.engine().set_together(group, changes);
            match folded.out_of_line.is_empty() {
                true => self.large.remove(&group),
                false => self.large.insert(group),
            };
        }
        if !is_fully_applied(&folded.record) {
            self.groups.insert(group, folded);
        }
    }
}

impl Folded {
    fn new(record: LogRecord, growth: usize) -> Folded {
        Folded { record, growth, has_leftovers: false, out_of_line: OutOfLine::default() }
    }

    fn may_be_large(&self) -> bool {
        self.growth >= PRUNE_BYTES || self.has_leftovers
    }

    fn prune(&mut self, group: GroupId, state: &State) {
        self.growth = 0;
        if !is_fully_applied(&self.record)
            && let Some((replica, copy, applied)) = state.engine().progress(group)
        {
            self.record.prune_through(replica, copy, applied);
        }
        self.has_leftovers = !is_fully_applied(&self.record);
    }
}

/// Whether nothing in `record` waits to be applied.
fn is_fully_applied(record: &LogRecord) -> bool {
    match record {
        LogRecord::Tail(tail) => tail.entries.is_empty() && tail.restore.is_none(),
        LogRecord::Tombstone(_) => true,
    }
}

/// All that matters of a replica's record once nothing in it waits to be applied: the applied index
/// then stands in for the commit index.
#[derive(Clone, Copy, PartialEq, Eq)]
struct CompactHardState {
    replica: ReplicaId,
    term: u64,
    vote: Option<ReplicaId>,
}

impl CompactHardState {
    fn new(replica: ReplicaId, HardState { term, vote, .. }: HardState) -> CompactHardState {
        CompactHardState { replica, term, vote }
    }

    fn of(record: &LogRecord) -> Option<CompactHardState> {
        match record {
            LogRecord::Tail(tail) if is_fully_applied(record) => {
                Some(CompactHardState::new(tail.replica, tail.hard_state))
            }
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests;

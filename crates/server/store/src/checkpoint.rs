//! Folds the log into the state store, so that the log can be cut.

mod apart;

pub(crate) use crate::log::backlog::Backlog;

use crate::{
    OpenError, Options, Write,
    log::{Outline, Record, Stream, Synced},
    state::{Key, State, record::setting},
};
use apart::Apart;
use bytes::Bytes;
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
const PREFETCHED_COMMITS: usize = 8;
/// Between two checkpoints, large records that have not grown again are pruned this many times.
const REVISITS: u64 = 8;
/// How long a checkpoint waits for a flush that would happen anyway.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);
/// How often a disk that is short of room looks for saved entries that have become needless.
const RELEASE_INTERVAL: Duration = Duration::from_secs(1);

/// A group's record in the checkpoint.
///
/// A checkpoint takes many writes, and a crash may keep only the first few. Each record therefore
/// says for itself which commits it includes.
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
    apart: Apart,
}

/// What the log adds to the last checkpoint.
pub(crate) struct Checkpointer {
    state: State,
    interval: u64,
    /// The groups written to since, and those whose saved records still hold entries or a snapshot.
    groups: FxHashMap<GroupId, Folded>,
    /// Of the saved records that have one, so that most need be neither read nor written again.
    ballots: FxHashMap<GroupId, Ballot>,
    /// The groups whose saved entries are apart from their records.
    large: BTreeSet<GroupId>,
    values: BTreeMap<String, Option<Bytes>>,
    /// The last commit folded in.
    index: u64,
    /// What the commits since the last checkpoint take of the log's files.
    bytes: u64,
    /// What has been folded in since the last turn, or replayed before the first.
    new_bytes: usize,
}

impl Checkpointer {
    pub(crate) fn new(state: State, options: &Options) -> Checkpointer {
        let (groups, ballots, large, values, index, bytes, new_bytes) = Default::default();
        let interval = options.checkpoint_bytes;
        Checkpointer { state, interval, groups, ballots, large, values, index, bytes, new_bytes }
    }

    /// Takes up a saved record, if later records must be folded into it rather than replace it.
    /// It is first given back the `entries` that were saved apart, each with its index.
    pub(crate) fn resume(
        &mut self,
        group: GroupId,
        record: &mut LogRecord,
        entries: Vec<(u64, Entry)>,
    ) -> Result<(), OpenError> {
        let apart = Apart::join(record, entries)?;
        self.large.extend((!apart.is_empty()).then_some(group));
        self.ballots.extend(Ballot::of(record).map(|ballot| (group, ballot)));
        if !is_settled(record) {
            self.groups.insert(group, Folded { apart, ..Folded::new(record.clone(), 0) });
        }
        Ok(())
    }

    /// Waits for commits, folds them in, and makes a checkpoint if one is due. `None` once closed.
    pub(crate) fn turn(&mut self, backlog: &Backlog, stream: &Arc<Stream>) -> Option<()> {
        let revisits_before = self.revisits_due();
        let limit = (!self.large.is_empty()).then_some(RELEASE_INTERVAL);
        for commits in backlog.take(limit)?.chunks(PREFETCHED_COMMITS) {
            self.prefetch(commits);
            for commit in commits {
                self.fold(commit).expect("a commit decodes as it was encoded");
            }
        }
        self.state.engine().note_logged(mem::take(&mut self.new_bytes));
        if backlog.take_wish(self.index) || self.bytes >= self.interval {
            self.save(Arc::clone(stream));
        } else if self.revisits_due() > revisits_before {
            self.revisit();
        } else if self.state.room().is_short() {
            self.release();
        }
        Some(())
    }

    /// Each record is of another group, whose progress and ballot are in no cache. Here those waits overlap.
    fn prefetch(&self, commits: &[Synced<Box<[u8]>>]) {
        let records = commits.iter().flat_map(|it| Record::all_in(&it.records)).flatten();
        let groups = Vec::from_iter(records.filter_map(|it| Some(it.outline?.group)));
        self.state.engine().prefetch_progress(&groups);
        groups.iter().for_each(|group| _ = hint::black_box(self.ballots.get(group)));
    }

    fn revisits_due(&self) -> u64 {
        self.bytes * REVISITS / self.interval
    }

    /// Large writes to many groups would otherwise keep a whole interval of the log in memory.
    fn revisit(&mut self) {
        let large = self.groups.iter_mut().filter(|(_, folded)| folded.may_be_large());
        large.for_each(|(&group, folded)| folded.prune(group, &self.state));
    }

    /// Deletes the entries that were saved apart, of each group that no longer needs to. A full disk
    /// takes few writes, so its next checkpoint may never come.
    fn release(&mut self) {
        for group in self.large.clone() {
            let mut folded = self.groups.remove(&group).expect("a large record is not settled");
            folded.prune(group, &self.state);
            if apart::is_large(&folded.record) {
                self.groups.insert(group, folded);
            } else {
                self.save_record(group, folded);
            }
        }
    }

    /// Folds in a commit that a start has read, and revisits as often as a running node does. Nothing is
    /// applied meanwhile, so it drops only what the state store has made durable.
    pub(crate) fn replay(&mut self, commit: &Synced<&[u8]>, writes: Vec<Write>) {
        let revisits_before = self.revisits_due();
        self.count(commit);
        writes.into_iter().for_each(|write| self.fold_write(write, false));
        if self.revisits_due() > revisits_before {
            self.revisit();
        }
    }

    fn count(&mut self, commit: &Synced<impl AsRef<[u8]>>) {
        self.index = commit.index;
        self.bytes += commit.used_bytes;
        self.new_bytes += commit.records.as_ref().len();
    }

    /// Most records have been applied, and change no ballot. They are not even decoded.
    fn fold(&mut self, commit: &Synced<impl AsRef<[u8]>>) -> postcard::Result<()> {
        self.count(commit);
        for record in Record::all_in(commit.records.as_ref()) {
            let record = record?;
            let applied = record.outline.as_ref().filter(|outline| self.is_applied(outline));
            let is_applied = applied.is_some();
            if !applied.is_some_and(|outline| self.has_ballot_of(outline)) {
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

    /// Whether the group's record is settled, with the same ballot.
    fn has_ballot_of(&self, outline: &Outline) -> bool {
        let ballot = match self.groups.get(&outline.group) {
            Some(folded) => Ballot::of(&folded.record),
            None => self.ballots.get(&outline.group).copied(),
        };
        ballot == Some(Ballot::new(outline.replica, outline.hard_state))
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
                folded.apart.note(&record);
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
        state.engine().after_flush(FLUSH_TIMEOUT, move || stream.ring.cut_before(through));
    }

    /// Saves a record that has been taken out of `groups`, and puts it back unless it is settled.
    fn save_record(&mut self, group: GroupId, mut folded: Folded) {
        let ballot = Ballot::of(&folded.record);
        let before = match ballot {
            Some(ballot) => self.ballots.insert(group, ballot),
            None => self.ballots.remove(&group),
        };
        if ballot.is_none() || ballot != before {
            let (record, mut changes) = folded.apart.split(group, &folded.record);
            changes.push(setting(Key::Record(group), &Saved { through: self.index, record }));
            self.state.engine().set_together(group, changes);
            match folded.apart.is_empty() {
                true => self.large.remove(&group),
                false => self.large.insert(group),
            };
        }
        if !is_settled(&folded.record) {
            self.groups.insert(group, folded);
        }
    }
}

impl Folded {
    fn new(record: LogRecord, growth: usize) -> Folded {
        Folded { record, growth, has_leftovers: false, apart: Apart::default() }
    }

    fn may_be_large(&self) -> bool {
        self.growth >= PRUNE_BYTES || self.has_leftovers
    }

    fn prune(&mut self, group: GroupId, state: &State) {
        self.growth = 0;
        if !is_settled(&self.record)
            && let Some((replica, copy, applied)) = state.engine().progress(group)
        {
            self.record.prune_through(replica, copy, applied);
        }
        self.has_leftovers = !is_settled(&self.record);
    }
}

/// Whether nothing in `record` waits to be applied.
fn is_settled(record: &LogRecord) -> bool {
    match record {
        LogRecord::Tail(tail) => tail.entries.is_empty() && tail.restore.is_none(),
        LogRecord::Tombstone(_) => true,
    }
}

/// All that matters of a replica's record once nothing in it waits to be applied: the applied index
/// then stands in for the commit index.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Ballot {
    replica: ReplicaId,
    term: u64,
    vote: Option<ReplicaId>,
}

impl Ballot {
    fn new(replica: ReplicaId, HardState { term, vote, .. }: HardState) -> Ballot {
        Ballot { replica, term, vote }
    }

    fn of(record: &LogRecord) -> Option<Ballot> {
        match record {
            LogRecord::Tail(tail) if is_settled(record) => {
                Some(Ballot::new(tail.replica, tail.hard_state))
            }
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests;

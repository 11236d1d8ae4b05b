//! Folds the log into the state store, so that the log can be cut.

use crate::{
    Options, Write,
    log::{Commit, Stream},
    signal::Signal,
    state::{Key, State},
};
use bytes::Bytes;
use quillmark_model::{GroupId, HardState, LogRecord, ReplicaId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

/// Replaying a commit costs about as much as this many bytes, however small it is.
const COMMIT_COST: usize = 1024;
/// The checkpointer is woken for this much at a time.
const WAKE_BYTES: usize = 128 << 10;
/// A group's record is pruned each time it has grown by this much.
const PRUNE_BYTES: usize = 8 << 10;
/// Between two checkpoints, large records that have not grown again are pruned this many times.
const SWEEPS: u64 = 8;
/// How long a checkpoint waits for a flush that would happen anyway.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

/// A group's record in the checkpoint.
///
/// A checkpoint takes many writes, and a crash may keep only the first few. Each record therefore
/// says for itself which commits it includes.
#[derive(Serialize, Deserialize)]
pub(crate) struct Saved {
    pub(crate) through: u64,
    pub(crate) record: LogRecord,
}

/// Synced commits on their way from the log's thread to the checkpointer.
pub(crate) struct Backlog {
    commits: Signal<Commits>,
    /// Beyond this much, the log waits for the checkpointer.
    max_bytes: usize,
}

#[derive(Default)]
struct Commits {
    encoded: Vec<(u64, Bytes)>,
    bytes: usize,
}

impl Backlog {
    pub(crate) fn new(max_bytes: usize) -> Backlog {
        Backlog { commits: Signal::default(), max_bytes: max_bytes.max(2 * WAKE_BYTES) }
    }

    /// `None` once closed.
    pub(crate) fn push(&self, index: u64, commit: Bytes) -> Option<()> {
        let mut commits = self.commits.wait(|commits| commits.bytes < self.max_bytes)?;
        commits.bytes += commit.len() + COMMIT_COST;
        commits.encoded.push((index, commit));
        if commits.bytes >= WAKE_BYTES {
            self.commits.notify();
        }
        Some(())
    }

    fn take(&self) -> Option<Commits> {
        let commits = mem::take(&mut *self.commits.wait(|commits| commits.bytes >= WAKE_BYTES)?);
        self.commits.notify();
        Some(commits)
    }

    pub(crate) fn close(&self) {
        self.commits.close();
    }
}

struct Folded {
    record: LogRecord,
    /// Its growth since it was last pruned.
    growth: usize,
    /// Whether that pruning had to leave something that was not yet applied.
    has_leftovers: bool,
}

/// What the log adds to the last checkpoint.
pub(crate) struct Checkpointer {
    state: State,
    stream: Arc<Stream>,
    interval: u64,
    /// The groups written to since, and those whose saved records still hold entries or a snapshot.
    groups: FxHashMap<GroupId, Folded>,
    /// Of the saved records that have one, so that most need be neither read nor written again.
    ballots: FxHashMap<GroupId, Ballot>,
    values: BTreeMap<String, Option<Bytes>>,
    /// The last commit folded in.
    index: u64,
    bytes: u64,
}

impl Checkpointer {
    pub(crate) fn new(state: State, stream: Arc<Stream>, options: &Options) -> Checkpointer {
        let (groups, ballots, values) = Default::default();
        let interval = options.checkpoint_bytes;
        Checkpointer { state, stream, interval, groups, ballots, values, index: 0, bytes: 0 }
    }

    /// Takes up a saved record, if later records must be folded into it rather than replace it.
    pub(crate) fn resume(&mut self, group: GroupId, record: &LogRecord) {
        self.ballots.extend(Ballot::of(record).map(|ballot| (group, ballot)));
        if !is_settled(record) {
            self.groups.insert(group, Folded::new(record.clone(), 0));
        }
    }

    /// Waits for commits, folds them in, and makes a checkpoint if one is due. `None` once closed.
    pub(crate) fn turn(&mut self, backlog: &Backlog) -> Option<()> {
        let sweeps_before = self.sweeps_due();
        for (index, encoded) in backlog.take()?.encoded {
            let commit = self.stream.decode(&encoded, index);
            self.fold(index, commit.expect("a commit decodes as it was encoded"));
        }
        if self.bytes >= self.interval {
            self.save();
        } else if self.sweeps_due() > sweeps_before {
            self.sweep();
        }
        self.stream.purge();
        Some(())
    }

    fn sweeps_due(&self) -> u64 {
        self.bytes * SWEEPS / self.interval
    }

    /// Large writes to many groups would otherwise keep a whole interval of the log in memory.
    fn sweep(&mut self) {
        let large = self.groups.iter_mut().filter(|(_, folded)| folded.may_be_large());
        large.for_each(|(&group, folded)| folded.prune(group, &self.state));
    }

    pub(crate) fn fold(&mut self, index: u64, commit: Commit) {
        self.index = index;
        self.bytes += COMMIT_COST as u64;
        for write in commit.writes {
            let cost = write.cost();
            self.bytes += cost as u64;
            match write {
                Write::Record(group, record) => self.fold_record(group, record, cost),
                Write::Values(values) => self.values.extend(values),
            }
        }
    }

    fn fold_record(&mut self, group: GroupId, record: LogRecord, cost: usize) {
        let Some(folded) = self.groups.get_mut(&group) else {
            self.groups.insert(group, Folded::new(record, cost));
            return;
        };
        folded.record.absorb(record);
        folded.growth += cost;
        if folded.growth >= PRUNE_BYTES {
            folded.prune(group, &self.state);
        }
    }

    /// The records that differ from the checkpoint's, or may.
    pub(crate) fn records(&mut self) -> impl Iterator<Item = (GroupId, &mut LogRecord)> {
        self.groups.iter_mut().map(|(&group, folded)| (group, &mut folded.record))
    }

    /// Pruning relies on applies that may not be durable yet. That is safe, because the state store
    /// makes writes durable in order, and these come later.
    fn save(&mut self) {
        let (state, through) = (&self.state, self.index);
        // In order, so that each block of the state store is read once.
        let mut groups: Vec<_> = mem::take(&mut self.groups).into_iter().collect();
        groups.sort_unstable_by_key(|(group, _)| *group);
        for (group, mut folded) in groups {
            folded.prune(group, state);
            let ballot = Ballot::of(&folded.record);
            let before = match ballot {
                Some(ballot) => self.ballots.insert(group, ballot),
                None => self.ballots.remove(&group),
            };
            if ballot.is_none() || ballot != before {
                state.set(Key::Record(group), &Saved { through, record: folded.record.clone() });
            }
            if !is_settled(&folded.record) {
                self.groups.insert(group, folded);
            }
        }
        for (name, value) in mem::take(&mut self.values) {
            match value {
                Some(value) => state.set(Key::Value(&name), &value),
                None => state.delete(Key::Value(&name)),
            }
        }
        state.set(Key::Checkpoint, &through);
        self.bytes = 0;
        let stream = Arc::clone(&self.stream);
        state.after_flush(FLUSH_TIMEOUT, move || stream.cut_before(through));
    }
}

impl Folded {
    fn new(record: LogRecord, growth: usize) -> Folded {
        Folded { record, growth, has_leftovers: false }
    }

    fn may_be_large(&self) -> bool {
        self.growth >= PRUNE_BYTES || self.has_leftovers
    }

    fn prune(&mut self, group: GroupId, state: &State) {
        self.growth = 0;
        if !is_settled(&self.record)
            && let Some((replica, copy, applied)) = state.progress(group)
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
    fn of(record: &LogRecord) -> Option<Ballot> {
        match record {
            LogRecord::Tail(tail) if is_settled(record) => {
                let HardState { term, vote, .. } = tail.hard_state;
                Some(Ballot { replica: tail.replica, term, vote })
            }
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::directory::Directory;
    use quillmark_model::{Applied, CopyId, Data, Entry, EntryKind, Membership, Position, Tail};

    const GROUP: GroupId = 7;
    const REPLICA: ReplicaId = ReplicaId(1 << 20 | 1);

    fn append(checkpointer: &mut Checkpointer, index: u64, bytes: usize) {
        let entry = Entry { term: 1, kind: EntryKind::Requests, data: vec![0; bytes].into() };
        let tail = Tail {
            replica: REPLICA,
            hard_state: HardState { term: 1, vote: None, commit: index - 1 },
            restore: None,
            first_index: index,
            entries: vec![entry],
        };
        let writes = vec![Write::Record(GROUP, LogRecord::Tail(tail))];
        checkpointer.fold(index, Commit { writes, ..Commit::default() });
    }

    fn apply(state: &State, index: u64) {
        let applied = Applied {
            replica: REPLICA,
            copy: CopyId::BOOTSTRAP,
            position: Position { index, term: 1 },
            membership: Membership::bootstrap([REPLICA].into_iter().collect()),
            summary: Bytes::new(),
        };
        state.write(GROUP, &applied, &[]);
    }

    fn holds_entries_after_sweep(checkpointer: &mut Checkpointer) -> bool {
        checkpointer.sweep();
        !is_settled(&checkpointer.groups[&GROUP].record)
    }

    #[test]
    fn a_sweep_comes_back_for_large_entries_that_were_applied_late() {
        let (path, options) = (tempfile::tempdir().unwrap(), Options::new(1));
        let directory = Directory::open(path.path(), &options).unwrap();
        let state = State::open(&directory, &options).unwrap();
        let stream = Arc::new(Stream::open(&directory, &options).unwrap());
        let mut checkpointer = Checkpointer::new(state.clone(), stream, &options);

        append(&mut checkpointer, 2, 100);
        apply(&state, 2);
        assert!(holds_entries_after_sweep(&mut checkpointer), "a small record is not worth a look");

        // This prunes the record at once, when the new entry cannot have been applied.
        append(&mut checkpointer, 3, PRUNE_BYTES);
        assert!(holds_entries_after_sweep(&mut checkpointer));
        apply(&state, 3);
        assert!(!holds_entries_after_sweep(&mut checkpointer));
    }
}

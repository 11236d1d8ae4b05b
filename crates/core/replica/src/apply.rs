//! The half of a replica that touches data: applies committed entries and answers reads.

mod run;

use crate::{Budget, SnapshotOrder, consensus::memory_of};
use quillmark_ledger::{Batch, Cache, Ledger, Oversized};
use quillmark_model::{Applied, Data, Entry, EntryKind, GroupId, MapVersion, ReplicaId};
use quillmark_proto::{Reply, Request};
use run::{Sweep, pass_over, run_together};

/// A turn that applies more than this leaves the last of the store's buffer to those that do not.
const MAX_SMALL_WRITE_BYTES: usize = 2 << 10;
/// An index up to this size can be rebuilt for each turn. A quiet group's is never larger.
const MAX_SMALL_INDEX_BYTES: usize = 1 << 20;

/// Work for an [`Applier`]. A group's tasks must run in order.
pub enum Task<T> {
    /// Switch to this copy.
    Install(Box<Applied>),
    /// Apply a committed entry.
    Apply {
        /// Its place in the log.
        index: u64,
        /// The entry.
        entry: Entry,
        /// On the leader that proposed it, whoever still waits for each of its requests.
        tickets: Vec<Option<T>>,
    },
    /// Answer reads that a quorum has confirmed.
    Read(Vec<(Request, T)>),
    /// Passed on once the store holds everything before it.
    SendSnapshot(SnapshotOrder),
    /// Neither use nor send the current copy any more.
    Condemn,
    /// Give up the current copy.
    Destroy,
    /// Passed on once nothing before it can still be answered.
    Enforced(MapVersion),
}

impl<T> Task<T> {
    /// Roughly its size in bytes, for the queue that it waits in.
    pub fn cost(&self) -> usize {
        match self {
            Task::Apply { entry, .. } => memory_of(entry),
            Task::Read(reads) => reads.len() * 256,
            _ => 64,
        }
    }
}

/// What comes of a task.
pub enum Outcome<T> {
    /// Requests' answers.
    Replies(Vec<(T, Reply)>),
    /// To be returned to the replica as [`Input::Charge`](crate::Input::Charge).
    Charge(usize),
    /// To be returned as [`Input::Oversized`](crate::Input::Oversized).
    Oversized(Box<Request>, Oversized, T),
    /// To be returned as [`Input::SweepAfter`](crate::Input::SweepAfter).
    SweepAfter(u64),
    /// This replica's copy cannot be read. To be returned as [`Input::Condemn`](crate::Input::Condemn).
    Unreadable(ReplicaId),
    /// See [`Task::SendSnapshot`].
    SendSnapshot(SnapshotOrder),
    /// See [`Task::Enforced`].
    Enforced(MapVersion),
}

/// One group's place in the state store.
#[derive(Default)]
pub struct Applier {
    /// Read from the store when first needed.
    applied: Option<Box<Applied>>,
    cache: Cache,
    /// Entries are passed over until another copy is installed. The log keeps them meanwhile.
    is_condemned: bool,
    /// Whether the replica has been told when to sweep.
    is_sweep_planned: bool,
}

impl Applier {
    /// Runs `tasks`. Replies are emitted before the store is written: they rest on the log.
    pub fn turn<T>(
        &mut self,
        group: GroupId,
        tasks: impl Iterator<Item = Task<T>>,
        data: &dyn Data,
        budget: &Budget,
        emit: &mut dyn FnMut(Outcome<T>),
    ) {
        let (mut tasks, cached_bytes) = (tasks.peekable(), self.cache.bytes());
        while let Some(task) = tasks.next() {
            match task {
                Task::Install(applied) => {
                    data.install(group, &applied);
                    *self = Applier { applied: Some(applied), ..Applier::default() };
                }
                Task::Destroy => {
                    data.destroy(group);
                    *self = Applier::default();
                }
                Task::Condemn => self.is_condemned = true,
                Task::SendSnapshot(_) if self.is_condemned => {}
                Task::SendSnapshot(order) => emit(Outcome::SendSnapshot(order)),
                Task::Enforced(version) => emit(Outcome::Enforced(version)),
                Task::Apply { .. } | Task::Read(_) if self.is_condemned => {
                    emit(Outcome::Replies(pass_over(task, budget)));
                }
                first @ (Task::Apply { .. } | Task::Read(_)) => {
                    let awaited = data.awaited_index(group);
                    let run = std::iter::successors(Some(first), |previous| match previous {
                        Task::Apply { index, .. } if Some(*index) == awaited => None,
                        _ => tasks.next_if(|it| matches!(it, Task::Apply { .. } | Task::Read(_))),
                    });
                    let load =
                        || data.applied(group).expect("a copy is installed before it is used");
                    let applied = self.applied.get_or_insert_with(|| Box::new(load()));
                    let ledger = open(group, applied, data, &mut self.cache);
                    let mut bytes = 0;
                    let run = run.map(|task| {
                        bytes += if matches!(task, Task::Apply { .. }) { task.cost() } else { 0 };
                        (task, None)
                    });
                    let sweep = run_together(group, applied, ledger, run, data, budget, emit);
                    self.is_condemned = data.is_condemned(group, applied.copy);
                    self.plan(sweep, emit);
                    if bytes > MAX_SMALL_WRITE_BYTES {
                        data.spare_reserve();
                    }
                }
            }
        }
        self.account(cached_bytes, budget);
    }

    /// Runs `task` if it is an entry or reads that need only memory, and otherwise gives it back.
    pub fn run_if_cached<T>(
        &mut self,
        group: GroupId,
        task: Task<T>,
        data: &dyn Data,
        budget: &Budget,
        emit: &mut dyn FnMut(Outcome<T>),
    ) -> Option<Task<T>> {
        let (Some(applied), false) = (&mut self.applied, self.is_condemned) else {
            return Some(task);
        };
        let cached_bytes = self.cache.bytes();
        let ledger = open(group, applied, data, &mut self.cache);
        let mut decoded = None;
        let is_cached = match &task {
            Task::Apply { entry, .. } if entry.kind == EntryKind::Requests => {
                let requests = &decoded.insert(Batch::from_bytes(entry.data.clone())).requests;
                // A write that ends in a snapshot may wait for a flush.
                let is_prompt = data.has_buffer_room() && data.awaited_index(group).is_none();
                !requests.is_empty() && is_prompt && ledger.prefetch(requests)
            }
            Task::Read(reads) => ledger.prefetch(reads.iter().map(|(request, _)| request)),
            _ => false,
        };
        if !is_cached {
            return Some(task);
        }
        let run = [(task, decoded)].into_iter();
        let sweep = run_together(group, applied, ledger, run, data, budget, emit);
        self.is_condemned = data.is_condemned(group, applied.copy);
        self.plan(sweep, emit);
        self.account(cached_bytes, budget);
        None
    }

    fn plan<T>(&mut self, sweep: Sweep, emit: &mut dyn FnMut(Outcome<T>)) {
        self.is_sweep_planned &= !sweep.has_passed;
        if let Some(time) = sweep.after.filter(|_| !self.is_sweep_planned) {
            self.is_sweep_planned = true;
            emit(Outcome::SweepAfter(time));
        }
    }

    /// Counts the cache, which held `before`, or drops it if memory is short.
    fn account(&mut self, before: usize, budget: &Budget) {
        let after = self.cache.bytes();
        budget.resize_index(before, after);
        let is_short = || budget.index_bytes() > budget.limits.index_bytes / 4 * 3;
        if (1..=MAX_SMALL_INDEX_BYTES).contains(&after) && is_short() {
            self.cache = Cache::default();
            budget.resize_index(after, 0);
        }
    }
}

fn open<'a>(
    group: GroupId,
    applied: &Applied,
    data: &'a dyn Data,
    cache: &'a mut Cache,
) -> Ledger<'a> {
    Ledger::open(data, group, applied.copy, &applied.summary, cache)
}

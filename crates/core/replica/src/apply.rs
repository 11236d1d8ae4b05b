//! The half of a replica that touches data: applies committed entries and answers reads.

mod outcomes;
mod run;

pub(crate) use outcomes::{Answer, REMEMBERED};
pub use outcomes::{Audience, Outcomes, Question};

use crate::{Budget, SnapshotOrder, consensus::memory_of};
use outcomes::Checksums;
use quillmark_ledger::{Batch, Cache, Ledger, Oversized};
use quillmark_model::{Applied, Data, Entry, EntryKind, Envelope, GroupId, MapVersion, ReplicaId};
use quillmark_proto::{Reply, Request};
use run::{Context, Sweep, pass_over, run_together};
use smallvec::SmallVec;
use std::mem;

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
        /// Who waits for it.
        audience: Audience<T>,
    },
    /// Tell a leader what came of an entry.
    Report(Box<Question>),
    /// Answer reads that a quorum has confirmed.
    Read(Vec<(Request, T)>),
    /// Passed on once the store holds everything before it.
    SendSnapshot(SnapshotOrder),
    /// Neither use nor send the current copy any more.
    Condemn,
    /// Use it again, unless there is a verdict on it, and apply the entries that it has missed.
    Resume,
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

    fn entry(&self) -> Option<(u64, Entry)> {
        let Task::Apply { index, entry, .. } = self else { return None };
        Some((*index, entry.clone()))
    }
}

/// What comes of a task.
pub enum Outcome<T> {
    /// Requests' answers.
    Replies(Vec<(T, Reply)>),
    /// To be returned to the replica as [`Input::Applied`](crate::Input::Applied).
    Applied(Box<Outcomes>),
    /// To be sent. See [`Task::Report`].
    Report(Envelope),
    /// To be returned to the replica as [`Input::Charge`](crate::Input::Charge).
    Charge(usize),
    /// To be returned as [`Input::Oversized`](crate::Input::Oversized).
    Oversized(Box<Request>, Oversized, T),
    /// To be returned as [`Input::SweepAfter`](crate::Input::SweepAfter).
    SweepAfter(u64),
    /// To be returned as [`Input::Backdate`](crate::Input::Backdate).
    Backdate(u64),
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
    checksums: Checksums,
    /// Entries are passed over until the copy is replaced or resumed. The log keeps them meanwhile.
    is_condemned: bool,
    /// The entries that have not reached the store for that reason. They are few, since a condemned
    /// replica takes no more.
    missed: Vec<(u64, Entry)>,
    /// Whether this copy has been put back in service before.
    has_resumed: bool,
    /// Whether the replica has been told when to sweep.
    is_sweep_planned: bool,
}

impl Applier {
    /// Runs `tasks`. Replies are emitted before the store is written: they rest on the log.
    /// Each read's deadline is judged by `unix_micros` just before it would run.
    pub fn turn<T>(
        &mut self,
        group: GroupId,
        tasks: impl Iterator<Item = Task<T>>,
        data: &dyn Data,
        budget: &Budget,
        unix_micros: &dyn Fn() -> u64,
        emit: &mut dyn FnMut(Outcome<T>),
    ) {
        let cached_bytes = self.cache.bytes();
        self.run(Context { group, data, budget, unix_micros }, tasks, emit);
        self.account(cached_bytes, budget);
    }

    fn run<T>(
        &mut self,
        context: Context<'_>,
        tasks: impl Iterator<Item = Task<T>>,
        emit: &mut dyn FnMut(Outcome<T>),
    ) {
        let (Context { group, data, budget, .. }, mut tasks) = (context, tasks.peekable());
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
                Task::Condemn => self.condemn(group, data),
                Task::Resume => {
                    let missed = self.resume(group, data, budget, emit);
                    self.run(context, missed.into_iter(), emit);
                }
                Task::Report(ref question) => {
                    emit(self.report(group, question, task.cost(), budget))
                }
                Task::SendSnapshot(_) if self.is_condemned => {}
                Task::SendSnapshot(order) => emit(Outcome::SendSnapshot(order)),
                Task::Enforced(version) => emit(Outcome::Enforced(version)),
                Task::Apply { .. } | Task::Read(_) if self.is_condemned => {
                    self.missed.extend(task.entry());
                    emit(Outcome::Replies(pass_over(task, budget)));
                }
                first @ (Task::Apply { .. } | Task::Read(_)) => {
                    let mut last = None;
                    let run = std::iter::successors(Some(first), |previous| {
                        if let Task::Apply { index, .. } = previous {
                            last = Some(*index);
                        }
                        // Asked only once the next task is there, as an order may come just before it.
                        let is_awaited = || last.is_some() && data.awaited_index(group) == last;
                        tasks.next_if(|it| {
                            matches!(it, Task::Apply { .. } | Task::Read(_)) && !is_awaited()
                        })
                    });
                    let load =
                        || data.applied(group).expect("a copy is installed before it is used");
                    let applied = self.applied.get_or_insert_with(|| Box::new(load()));
                    let ledger = open(group, applied, data, &mut self.cache);
                    let (mut bytes, mut entries) = (0, SmallVec::<[_; 8]>::new());
                    let run = run.map(|task| {
                        bytes += if matches!(task, Task::Apply { .. }) { task.cost() } else { 0 };
                        entries.extend(task.entry());
                        (task, None)
                    });
                    let sweep =
                        run_together(context, applied, ledger, &mut self.checksums, run, emit);
                    self.is_condemned = data.is_condemned(group, applied.copy);
                    if self.is_condemned {
                        self.missed.extend(entries);
                    }
                    self.plan(sweep, emit);
                    if bytes > MAX_SMALL_WRITE_BYTES {
                        data.spare_reserve();
                    }
                }
            }
        }
    }

    fn report<T>(
        &mut self,
        group: GroupId,
        question: &Question,
        cost: usize,
        budget: &Budget,
    ) -> Outcome<T> {
        budget.finish_applying(cost);
        if self.is_condemned {
            self.checksums = Checksums::default();
        }
        Outcome::Report(self.checksums.answer(group, question))
    }

    fn condemn(&mut self, group: GroupId, data: &dyn Data) {
        self.is_condemned = true;
        // The news may be older than the resumption. Without a mark, nobody would resume it again.
        let is_unmarked = |it: &Applied| !data.is_condemned(group, it.copy);
        if self.has_resumed && self.applied.as_deref().is_some_and(is_unmarked) {
            data.set_unreadable(group, true);
        }
    }

    /// Starts afresh from what the store holds, and returns the entries that this lacks.
    fn resume<T>(
        &mut self,
        group: GroupId,
        data: &dyn Data,
        budget: &Budget,
        emit: &mut dyn FnMut(Outcome<T>),
    ) -> Vec<Task<T>> {
        let applied = data.applied(group).expect("a copy is installed before it is condemned");
        data.set_unreadable(group, false);
        if data.is_condemned(group, applied.copy) {
            emit(Outcome::Unreadable(applied.replica));
            return Vec::new();
        }
        let mut missed = mem::take(&mut self.missed);
        missed.retain(|&(index, _)| index > applied.position.index);
        *self = Applier { applied: Some(applied.into()), has_resumed: true, ..Applier::default() };
        let tasks = missed.into_iter().map(|(index, entry)| {
            budget.begin_applying(memory_of(&entry));
            Task::Apply { index, entry, audience: Audience::Nobody }
        });
        tasks.collect()
    }

    /// Runs `task` if it is a report, or an entry or reads that need only memory, and otherwise gives it back.
    pub fn run_if_cached<T>(
        &mut self,
        group: GroupId,
        task: Task<T>,
        data: &dyn Data,
        budget: &Budget,
        emit: &mut dyn FnMut(Outcome<T>),
    ) -> Option<Task<T>> {
        if let Task::Report(question) = &task {
            emit(self.report(group, question, task.cost(), budget));
            return None;
        }
        let (Some(applied), false) = (&mut self.applied, self.is_condemned) else {
            return Some(task);
        };
        let cached_bytes = self.cache.bytes();
        let ledger = open(group, applied, data, &mut self.cache);
        let mut decoded = None;
        let is_cached = match &task {
            Task::Apply { entry, .. } if entry.kind == EntryKind::Requests => {
                decoded = Batch::from_bytes(entry.data.clone());
                let requests = decoded.as_ref().map_or(&[][..], |it| &it.requests);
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
        let entry = task.entry();
        let run = [(task, decoded)].into_iter();
        // The replica has only just handed it over, so it has had no time to expire.
        let context = Context { group, data, budget, unix_micros: &|| 0 };
        let sweep = run_together(context, applied, ledger, &mut self.checksums, run, emit);
        self.is_condemned = data.is_condemned(group, applied.copy);
        self.missed.extend(entry.filter(|_| self.is_condemned));
        self.plan(sweep, emit);
        self.account(cached_bytes, budget);
        None
    }

    fn plan<T>(&mut self, sweep: Sweep, emit: &mut dyn FnMut(Outcome<T>)) {
        sweep.backdate.into_iter().for_each(|time| emit(Outcome::Backdate(time)));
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

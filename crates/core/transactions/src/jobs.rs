//! The tasks that a coordinator has under way, and their bounds.

use crate::{
    tasks::Task,
    windows::{Windows, crowded},
};
use prost::Message;
use quillmark_ledger::Attempt;
use quillmark_model::{GroupId, Moment};
use quillmark_proto::{Refusal, Reply, Request};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use std::{collections::hash_map::Entry, time::Duration};

/// Roughly what a task takes beside its request.
const TASK_BYTES: usize = 1 << 10;
/// Clients are refused once a node's tasks take this much. Orphans may take as much again.
const MAX_BYTES: usize = 16 << 20;
/// Or once those that wait for one of their groups do. So a group that is slow or dead leaves room for the others.
const MAX_GROUP_BYTES: usize = MAX_BYTES / 4;
/// Once those that wait for late groups take this much, new ones do not wait until their deadlines.
const MAX_LATE_BYTES: usize = MAX_BYTES / 4;
/// For the values that failed conditions have found. Each is copied several times, by a step that cannot be refused.
const MAX_FAILURE_BYTES: usize = MAX_BYTES / 4;
/// How often the tasks are searched for late groups, and for deadlines that have passed. Nearly all end far sooner.
const INSPECTION_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) type Groups = SmallVec<[GroupId; 3]>;

pub(crate) struct Jobs<T> {
    by_owner: FxHashMap<u64, Job<T>>,
    /// The attempts that those see to, each in one group, with their owners.
    in_hand: FxHashMap<(GroupId, Attempt), u64>,
    bytes: usize,
    /// As of the last inspection.
    late_bytes: usize,
    failure_bytes: usize,
    group_bytes: FxHashMap<GroupId, usize>,
    inspect_at: Option<Moment>,
}

pub(crate) struct Job<T> {
    pub(crate) task: Task<T>,
    pub(crate) group: GroupId,
    pub(crate) attempt: Attempt,
    pub(crate) weight: Weight,
}

/// What a client's request counts as.
#[derive(Default)]
pub(crate) struct Weight {
    pub(crate) request_bytes: usize,
    /// The size of the failure that it keeps, if that is large.
    pub(crate) failure_bytes: usize,
    pub(crate) groups: Groups,
    /// A bit for each of those that it counts against now.
    pub(crate) counted: u16,
    /// Itself, if it may have to be begun again.
    pub(crate) request: Option<Request>,
}

impl<T> Default for Jobs<T> {
    fn default() -> Self {
        let (by_owner, in_hand, bytes, late_bytes, group_bytes, inspect_at) = Default::default();
        Jobs { by_owner, in_hand, bytes, late_bytes, failure_bytes: 0, group_bytes, inspect_at }
    }
}

impl<T> Jobs<T> {
    pub(crate) fn len(&self) -> usize {
        self.by_owner.len()
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.len() + self.in_hand.len() + self.bytes + self.group_bytes.len() == 0
    }

    /// Why a client's request may not become a task now.
    pub(crate) fn objection(&self, Weight { groups, .. }: &Weight) -> Option<Refusal> {
        let is_full = |group| self.group_bytes.get(group).is_some_and(|&it| it >= MAX_GROUP_BYTES);
        groups
            .iter()
            .find(|&group| is_full(group))
            .copied()
            .map(crowded)
            .or_else(|| (self.bytes >= MAX_BYTES).then(overloaded))
    }

    /// Whether an orphan needs a task, and can have one.
    pub(crate) fn wants(&self, group: GroupId, attempt: Attempt) -> bool {
        !self.in_hand.contains_key(&(group, attempt)) && self.bytes < 2 * MAX_BYTES
    }

    /// The task that sees to an attempt in `group`.
    pub(crate) fn task_for(&self, group: GroupId, attempt: Attempt) -> Option<&Task<T>> {
        Some(&self.by_owner.get(self.in_hand.get(&(group, attempt))?)?.task)
    }

    pub(crate) fn may_wait(&self) -> bool {
        self.late_bytes.min(self.bytes) < MAX_LATE_BYTES
    }

    pub(crate) fn insert(&mut self, owner: u64, job: Job<T>) {
        self.bytes += TASK_BYTES + job.weight.request_bytes;
        self.in_hand.insert((job.group, job.attempt), owner);
        self.by_owner.insert(owner, job);
    }

    /// Counts a `failure` of another group than the home, which a coordinator keeps until the home has recorded it.
    /// One that does not fit becomes `BUSY`. Neither has had any effect.
    #[cold]
    pub(crate) fn admit_failure(&mut self, owner: u64, failure: Reply) -> Reply {
        let bytes = failure.encoded_len();
        if let Some(Job { task: Task::TwoPhaseCommit(_), weight, .. }) =
            self.by_owner.get_mut(&owner)
            && bytes > TASK_BYTES
            && weight.failure_bytes == 0
        {
            if self.failure_bytes + bytes > MAX_FAILURE_BYTES {
                return overloaded().into();
            }
            self.failure_bytes += bytes;
            weight.failure_bytes = bytes;
        }
        failure
    }

    /// The owners of the tasks that are to be inspected now, oldest first.
    pub(crate) fn take_due(&mut self, now: Moment) -> Vec<u64> {
        let mut due = Vec::new();
        if self.inspect_at.take_if(|at| *at <= now).is_some() {
            let late = self.by_owner.values().filter(|it| it.task.is_late());
            self.late_bytes = late.map(|it| TASK_BYTES + it.weight.request_bytes).sum();
            due.extend(self.by_owner.keys());
            due.sort_unstable();
        }
        due
    }

    /// When [`Jobs::take_due`] must next be called.
    pub(crate) fn timer(&mut self, now: Moment) -> Option<Moment> {
        let next = self.inspect_at.unwrap_or(now + INSPECTION_INTERVAL);
        self.inspect_at = (!self.by_owner.is_empty()).then_some(next);
        self.inspect_at
    }

    pub(crate) fn get_mut(&mut self, owner: u64) -> Option<&mut Job<T>> {
        self.by_owner.get_mut(&owner)
    }

    /// Has a task count against just the groups that it has `awaited`, so that one which waits for a stopped group
    /// takes no room in any other. Returns those in whose windows it has left a place.
    pub(crate) fn recount(
        &mut self,
        (owner, awaited): (u64, u16),
        windows: &mut Windows<T>,
        now: Moment,
    ) -> Groups {
        let Job { task, weight, .. } = self.by_owner.get_mut(&owner).expect("it is under way");
        let (bytes, mut left) = (TASK_BYTES + weight.request_bytes, Groups::new());
        let changed = std::mem::replace(&mut weight.counted, awaited) ^ awaited;
        let has_windows = matches!(task, Task::TwoPhaseCommit(_));
        for (place, &group) in
            weight.groups.iter().enumerate().filter(|it| changed >> it.0 & 1 == 1)
        {
            if awaited >> place & 1 == 1 {
                *self.group_bytes.entry(group).or_default() += bytes;
                if has_windows {
                    windows.begin(group, now);
                }
                continue;
            }
            match self.group_bytes.entry(group) {
                Entry::Occupied(last) if *last.get() == bytes => _ = last.remove(),
                other => _ = other.and_modify(|it| *it -= bytes),
            }
            if has_windows {
                windows.end(group);
                left.push(group);
            }
        }
        left
    }

    /// It must count against no group.
    pub(crate) fn remove(&mut self, owner: u64) -> Job<T> {
        let job = self.by_owner.remove(&owner).expect("it ends once");
        self.bytes -= TASK_BYTES + job.weight.request_bytes;
        self.failure_bytes -= job.weight.failure_bytes;
        self.in_hand.remove(&(job.group, job.attempt));
        job
    }
}

pub(crate) fn overloaded() -> Refusal {
    let message = "this node has too many transactions under way".into();
    Refusal { message, ..Refusal::busy(100_000) }
}

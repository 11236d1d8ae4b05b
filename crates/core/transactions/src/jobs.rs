//! The tasks that a manager has under way, and their bounds.

use crate::{interface::Turn, tasks::Task, windows::crowded};
use quillmark_ledger::Attempt;
use quillmark_model::{GroupId, Moment};
use quillmark_proto::Refusal;
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;
use std::{collections::hash_map::Entry, time::Duration};

/// Roughly what a task takes beside its request.
const TASK_BYTES: usize = 1 << 10;
/// Clients are refused once a node's tasks take this much. Leftovers may take as much again.
const MAX_BYTES: usize = 16 << 20;
/// Or once those with a leg in one of their groups do. So a group that is slow or dead leaves room for the others.
const MAX_GROUP_BYTES: usize = MAX_BYTES / 4;
/// How often the tasks are searched for clients whose deadlines have passed. Nearly all end far sooner.
const INSPECTION_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct Jobs<T> {
    by_owner: FxHashMap<u64, Job<T>>,
    /// The attempts that those see to, each in one group.
    in_hand: FxHashSet<(GroupId, Attempt)>,
    bytes: usize,
    group_bytes: FxHashMap<GroupId, usize>,
    pub(crate) inspect_at: Option<Moment>,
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
    pub(crate) deadline: u64,
    pub(crate) groups: SmallVec<[GroupId; 3]>,
}

impl<T> Default for Jobs<T> {
    fn default() -> Self {
        let (by_owner, in_hand, bytes, group_bytes, inspect_at) = Default::default();
        Jobs { by_owner, in_hand, bytes, group_bytes, inspect_at }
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
        groups.iter().find(|&group| is_full(group)).copied().map(crowded).or_else(|| {
            let message = "this node has too many transactions under way";
            (self.bytes >= MAX_BYTES)
                .then(|| Refusal { message: message.into(), ..Refusal::busy(100_000) })
        })
    }

    /// Whether a leftover needs a task, and can have one.
    pub(crate) fn wants(&self, group: GroupId, attempt: Attempt) -> bool {
        !self.in_hand.contains(&(group, attempt)) && self.bytes < 2 * MAX_BYTES
    }

    pub(crate) fn insert(&mut self, owner: u64, job: Job<T>) {
        let bytes = TASK_BYTES + job.weight.request_bytes;
        self.bytes += bytes;
        job.weight.groups.iter().for_each(|&it| *self.group_bytes.entry(it).or_default() += bytes);
        self.in_hand.insert((job.group, job.attempt));
        self.by_owner.insert(owner, job);
    }

    /// Answers the clients whose deadlines have passed. Their tasks go on, since they hold locks.
    pub(crate) fn ring(&mut self, turn: &mut Turn<'_, T>) {
        let (now, unix_micros) = (turn.outside.now, turn.outside.unix_micros);
        if self.inspect_at.take_if(|at| *at <= now).is_some() {
            let overdue = self.by_owner.values_mut().filter(|it| it.weight.deadline <= unix_micros);
            overdue.for_each(|it| it.task.answer_overdue(turn));
        }
        let next = self.inspect_at.unwrap_or(now + INSPECTION_INTERVAL);
        self.inspect_at = (!self.by_owner.is_empty()).then_some(next);
    }

    pub(crate) fn get_mut(&mut self, owner: u64) -> Option<&mut Job<T>> {
        self.by_owner.get_mut(&owner)
    }

    pub(crate) fn remove(&mut self, owner: u64) -> Weight {
        let Job { group, attempt, weight, .. } =
            self.by_owner.remove(&owner).expect("it ends once");
        let bytes = TASK_BYTES + weight.request_bytes;
        self.bytes -= bytes;
        self.in_hand.remove(&(group, attempt));
        for &group in &weight.groups {
            match self.group_bytes.entry(group) {
                Entry::Occupied(last) if *last.get() == bytes => _ = last.remove(),
                other => _ = other.and_modify(|it| *it -= bytes),
            }
        }
        weight
    }
}

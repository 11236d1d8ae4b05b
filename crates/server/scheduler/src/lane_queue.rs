//! What waits for one lane in particular.

use crate::{
    shared::{Ready, ReadyGroups},
    slot::SlotId,
    time::Time,
};
use parking_lot::Mutex;
use smallvec::SmallVec;
use std::{collections::VecDeque, iter};

pub(crate) type SlotIds = SmallVec<[SlotId; 32]>;

/// Aligned, since each lane changes its own all the time.
#[repr(align(128))]
pub(crate) struct LaneQueue {
    ring: Box<dyn Fn() + Send + Sync>,
    waiting: Mutex<Waiting>,
}

#[derive(Default)]
struct Waiting {
    /// Its next batch.
    ready: Vec<Ready>,
    /// The groups with deferred mail, oldest first. It may have been read since they were listed.
    deferred: VecDeque<(Time, SlotId)>,
}

impl LaneQueue {
    pub(crate) fn new(ring: impl Fn() + Send + Sync + 'static) -> LaneQueue {
        LaneQueue { ring: Box::new(ring), waiting: Mutex::default() }
    }

    /// Takes those of `groups` that are `wanted`, until its next batch has `limit`.
    pub(crate) fn keep(
        &self,
        groups: &mut ReadyGroups,
        wanted: impl Fn(&Ready) -> bool,
        limit: usize,
    ) {
        if !groups.iter().any(&wanted) {
            return;
        }
        let mut waiting = self.waiting.lock();
        let was_empty = waiting.ready.is_empty();
        groups.retain(|group| {
            let is_kept = wanted(group) && waiting.ready.len() < limit;
            waiting.ready.extend(is_kept.then_some(*group));
            !is_kept
        });
        drop(waiting);
        if was_empty {
            (self.ring)();
        }
    }

    pub(crate) fn take_ready(&self, batch: &mut Vec<Ready>) {
        batch.append(&mut self.waiting.lock().ready);
    }

    pub(crate) fn has_work(&self) -> bool {
        let waiting = self.waiting.lock();
        !waiting.ready.is_empty() || !waiting.deferred.is_empty()
    }

    pub(crate) fn defer(&self, ids: impl Iterator<Item = SlotId>, now: Time) {
        self.waiting.lock().deferred.extend(ids.map(|id| (now, id)));
        (self.ring)();
    }

    pub(crate) fn deferred_since(&self) -> Option<Time> {
        self.waiting.lock().deferred.front().map(|&(since, _)| since)
    }

    /// Takes up to `count` of the groups whose time of deferral `is_due`.
    pub(crate) fn take_deferred(&self, count: usize, is_due: impl Fn(Time) -> bool) -> SlotIds {
        let deferred = &mut self.waiting.lock().deferred;
        let old_enough = iter::from_fn(|| deferred.pop_front_if(|(since, _)| is_due(*since)));
        old_enough.take(count).map(|(_, id)| id).collect()
    }
}

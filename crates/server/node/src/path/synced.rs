//! How the jobs of a sync get from the log's thread to the poller.
//!
//! The poller has their groups in its cache, and must write their acknowledgements anyway. Neither
//! holds for hot groups, so the log's thread passes on their jobs itself.

use crate::Node;
use parking_lot::Mutex;
use quillmark_model::{GroupId, Urgency};
use quillmark_store::Sink;
use quillmark_wiring::{self as wiring, AfterSync};
use std::{
    collections::{HashSet, VecDeque},
    mem,
    sync::{
        Weak,
        atomic::{
            AtomicUsize,
            Ordering::{Acquire, Release},
        },
    },
};

/// The jobs that are durable, and left to the poller.
#[derive(Default)]
pub(crate) struct Durable {
    /// In order.
    syncs: Mutex<Vec<Vec<AfterSync>>>,
    /// The groups of each sync that the poller may not have finished. It never takes this lock.
    groups: Mutex<VecDeque<Vec<GroupId>>>,
    /// How many of those it has finished.
    finished: AtomicUsize,
}

impl Durable {
    /// Takes a sync's jobs, and gives back the hot ones. A group's jobs must stay in order, so
    /// while the poller has one of them it gets the others too.
    fn divide(&self, mut done: Vec<AfterSync>) -> Vec<AfterSync> {
        let mut groups = self.groups.lock();
        groups.drain(..self.finished.swap(0, Acquire));
        let is_hot = |job: &&_| matches!(job, AfterSync::Replica { urgency: Urgency::Hot, .. });
        let mut hot: HashSet<_> = done.iter().filter(is_hot).filter_map(group_of).collect();
        if !hot.is_empty() {
            let quiet = done.iter().filter(|job| !is_hot(job)).filter_map(group_of);
            quiet.chain(groups.iter().flatten().copied()).for_each(|group| _ = hot.remove(&group));
        }
        let is_spared = |job: &mut _| group_of(job).is_some_and(|group| hot.contains(&group));
        let spared = done.extract_if(.., is_spared).collect();
        if !done.is_empty() {
            groups.push_back(done.iter().filter_map(group_of).collect());
            self.syncs.lock().push(done);
        }
        spared
    }

    fn take_each(&self, pass_on: impl FnMut(Vec<AfterSync>)) {
        let syncs = mem::take(&mut *self.syncs.lock());
        let count = syncs.len();
        syncs.into_iter().for_each(pass_on);
        self.finished.fetch_add(count, Release);
    }
}

fn group_of(job: &AfterSync) -> Option<GroupId> {
    match job {
        AfterSync::Replica { group, .. } => Some(*group),
        AfterSync::Coordinator(_) | AfterSync::Ceiling(_) => None,
    }
}

pub(crate) struct Synced {
    /// The log starts while the node is being put together, but has no jobs until that is done.
    pub(crate) node: Weak<Node>,
}

impl Sink<AfterSync> for Synced {
    fn synced(&self, done: Vec<AfterSync>) {
        if let Some(node) = self.node.upgrade() {
            let hot = node.durable.divide(done);
            node.wakeup.ring();
            if !hot.is_empty() {
                wiring::synced(&*node, hot);
            }
        }
    }
}

/// Only the poller may call this, so that they stay in order.
pub(super) fn pass_on(node: &Node) {
    node.durable.take_each(|done| wiring::synced(node, done));
}

pub(super) fn is_any(node: &Node) -> bool {
    !node.durable.syncs.lock().is_empty()
}

#[cfg(test)]
mod tests {
    use super::*;
    use Urgency::{Hot, Quiet};

    fn spared(durable: &Durable, jobs: &[(GroupId, Urgency)]) -> Vec<GroupId> {
        let job = |&(group, urgency)| AfterSync::Replica { group, then_send: Vec::new(), urgency };
        durable.divide(jobs.iter().map(job).collect()).iter().filter_map(group_of).collect()
    }

    #[test]
    fn a_hot_job_bypasses_the_poller_unless_that_has_another_of_its_group() {
        let durable = Durable::default();
        assert_eq!(spared(&durable, &[(1, Hot), (2, Hot), (2, Quiet), (3, Quiet)]), [1]);
        assert_eq!(spared(&durable, &[(1, Hot), (3, Hot)]), [1]);
        durable.take_each(|_| assert_eq!(spared(&durable, &[(1, Hot), (2, Hot)]), [1]));
        durable.take_each(drop);
        assert_eq!(spared(&durable, &[(2, Hot), (3, Hot)]), [2, 3]);
    }
}

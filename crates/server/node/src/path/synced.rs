//! What follows a sync. The log's threads only hand each job back to its lane, which does the rest in its next round.
//!
//! A group is pinned to its lane from a job's submission until it has been announced. So one thread announces
//! all of a group's jobs that are under way, in their order, whichever workers wrote them.

use super::port::Port;
use crate::Node;
use quillmark_model::GroupId;
use quillmark_runtime::{self as wiring, AfterSync};
use quillmark_store::Sink;
use quillmark_transport::LaneSet;
use std::sync::Weak;

/// Who waits for a write to the log, and the lane that will tell them.
pub(crate) struct Awaited {
    lane: usize,
    then: AfterSync,
}

impl Awaited {
    pub(super) fn pin(node: &Node, then: AfterSync) -> Awaited {
        Awaited { lane: group_of(&then).map_or(0, |group| node.replicas.pin(group)), then }
    }

    pub(super) fn lane(&self) -> usize {
        self.lane
    }
}

fn group_of(job: &AfterSync) -> Option<GroupId> {
    if let AfterSync::Replica { group, .. } = job { Some(*group) } else { None }
}

pub(crate) struct Synced {
    /// The log starts while the node is being put together, but has no jobs until that is done.
    pub(crate) node: Weak<Node>,
}

impl Sink<Awaited> for Synced {
    fn synced(&self, done: &mut Vec<Awaited>) {
        let Some(node) = self.node.upgrade() else { return };
        let (mut rest, mut lanes) = (done.drain(..), LaneSet::default());
        while let Some(&Awaited { lane, .. }) = rest.as_slice().first() {
            let count = rest.as_slice().iter().take_while(|it| it.lane == lane).count();
            node.lanes.port(lane).publish(rest.by_ref().take(count).map(|it| it.then));
            lanes.insert(lane);
        }
        lanes.for_each(|lane| node.lanes.port(lane).ring());
    }
}

/// A lane's buffers for announcing its jobs.
#[derive(Default)]
pub(super) struct Announcer {
    jobs: Vec<AfterSync>,
    groups: Vec<GroupId>,
}

impl Announcer {
    /// Tells the groups of the jobs that are durable, and queues the messages that waited for those.
    pub(super) fn announce(&mut self, node: &Node, port: &Port) {
        port.take_synced(&mut self.jobs);
        if !self.jobs.is_empty() {
            self.groups.extend(self.jobs.iter().filter_map(group_of));
            wiring::synced(node, &mut self.jobs);
            self.groups.drain(..).for_each(|group| node.replicas.unpin(group));
        }
    }
}

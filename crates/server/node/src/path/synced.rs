//! What follows a sync: its groups are told, and the acknowledgements that waited for it are sent.
//!
//! The log's thread does that itself for a few jobs, which so wait for no lane's round. Many jobs would hold up
//! the next sync's news, so those are left to their lanes, which work side by side.
//!
//! A group is pinned to its lane from a job's submission until it has been announced, and one thread at a time
//! announces a lane's jobs. So a group's jobs are announced in their order, whichever workers wrote them.

use super::{output::flushing_own_output, port::Port};
use crate::Node;
use quillmark_model::GroupId;
use quillmark_runtime::{self as runtime, AfterSync};
use quillmark_store::Sink;
use quillmark_transport::LaneSet;
use std::sync::Weak;

/// The log's thread announces a sync of up to this many jobs, which takes it about 100 µs.
const FEW_JOBS: usize = 64;

/// Who waits for a write to the log, and the lane that their group is pinned to.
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
        let are_few = done.len() <= FEW_JOBS;
        let (mut rest, mut lanes) = (done.drain(..), LaneSet::default());
        while let Some(&Awaited { lane, .. }) = rest.as_slice().first() {
            let count = rest.as_slice().iter().take_while(|it| it.lane == lane).count();
            node.lanes.port(lane).publish(rest.by_ref().take(count).map(|it| it.then));
            lanes.insert(lane);
        }
        flushing_own_output(&node, || {
            for port in lanes.map(|lane| node.lanes.port(lane)) {
                if !(are_few && announce(&node, port)) {
                    port.ring();
                }
            }
        });
    }
}

/// The buffers for announcing a lane's jobs.
#[derive(Default)]
pub(super) struct Announcer {
    jobs: Vec<AfterSync>,
    groups: Vec<GroupId>,
}

/// Tells the groups of the jobs that are durable, and queues the messages that waited for those.
/// Returns false if another thread is doing so, which may have missed the latest jobs.
pub(super) fn announce(node: &Node, port: &Port) -> bool {
    if !port.has_synced() {
        return true;
    }
    let Some(mut announcer) = port.announcer.try_lock() else { return false };
    let Announcer { jobs, groups } = &mut *announcer;
    port.take_synced(jobs);
    groups.extend(jobs.iter().filter_map(group_of));
    runtime::synced(node, jobs);
    groups.drain(..).for_each(|group| node.replicas.unpin(group));
    true
}

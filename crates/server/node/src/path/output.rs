//! Who writes the messages that have been queued on a lane's links.
//!
//! That is the lane, at the end of its round, unless the thread that queues them is about to do it sooner.

use crate::Node;
use quillmark_transport::LaneSet;
use std::cell::Cell;

thread_local! {
    /// The lanes whose links this thread will write, while it is in [`flushing_own_output`].
    static OWN_OUTPUT: Cell<Option<LaneSet>> = const { Cell::new(None) };
}

/// Runs `work`, and then writes the messages that it has queued. No lane is woken for them.
pub(super) fn flushing_own_output(node: &Node, work: impl FnOnce()) {
    OWN_OUTPUT.set(Some(LaneSet::default()));
    work();
    OWN_OUTPUT.take().into_iter().flatten().for_each(|lane| node.transport.flush(lane));
}

/// Sees to it that the links of `lanes` are written.
pub(super) fn note_queued(node: &Node, lanes: LaneSet) {
    match OWN_OUTPUT.get() {
        Some(mut own) => {
            lanes.for_each(|lane| own.insert(lane));
            OWN_OUTPUT.set(Some(own));
        }
        None => lanes.for_each(|lane| node.lanes.port(lane).ring_for_output()),
    }
}

//! Notes from nodes that are not neighbours, which wait until the coordinator has nothing else to do.
//!
//! A whole zone may write to the metadata group's members at once. Their own groups' frames wait for
//! neighbours' notes and for syncs, so those must not queue behind that crowd.

use bytes::Bytes;
use quillmark_coordinator::Event;
use quillmark_model::NodeId;
use std::collections::VecDeque;

/// With a whole roll of a thousand boots in each, these leave the neighbours room in the mailbox.
const MAX_NOTES: usize = 4096;

#[derive(Default)]
pub(super) struct Backlog(VecDeque<(NodeId, Bytes)>);

impl Backlog {
    /// Gives back an event that must not wait.
    pub(super) fn sort(
        &mut self,
        event: Event,
        is_neighbour: impl Fn(NodeId) -> bool,
    ) -> Option<Event> {
        match event {
            Event::ControlMessage { from, bytes } if !is_neighbour(from) => {
                self.0.push_back((from, bytes));
                None
            }
            event => Some(event),
        }
    }

    /// The oldest note, if there are too many. It is lost, as any may be.
    pub(super) fn shed(&mut self) -> Option<Bytes> {
        (self.0.len() > MAX_NOTES).then(|| self.0.pop_front())?.map(|(_, bytes)| bytes)
    }

    pub(super) fn pop(&mut self) -> Option<Event> {
        self.0.pop_front().map(|(from, bytes)| Event::ControlMessage { from, bytes })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn note(from: NodeId) -> Event {
        Event::ControlMessage { from, bytes: Bytes::new() }
    }

    #[test]
    fn neighbours_and_syncs_pass_a_crowd_of_which_the_latest_wait_in_order() {
        let (mut backlog, mut lost) = (Backlog::default(), 0);
        let crowd = 2..MAX_NOTES as NodeId + 12;
        for from in crowd.clone() {
            assert!(backlog.sort(note(from), |node| node == 1).is_none());
            lost += backlog.shed().iter().count();
        }
        for event in [note(1), Event::Stored(1)] {
            assert!(backlog.sort(event, |node| node == 1).is_some());
        }
        assert_eq!(lost, 10);
        for next in crowd.skip(lost) {
            let event = backlog.pop();
            assert!(matches!(event, Some(Event::ControlMessage { from, .. }) if from == next));
        }
        assert!(backlog.pop().is_none());
    }
}

//! When to give up the connections to a neighbour whose heartbeats have stopped.
//!
//! TCP cannot tell. A proxy that has stalled goes on acknowledging, and a stream that waits for an answer has nothing to send.

use quillmark_model::{Moment, NodeId};
use std::{collections::BTreeMap, time::Duration};

/// Longer than the nodes of a new cluster take to follow the first.
const FIRST_WAIT: Duration = Duration::from_secs(3);
/// The wait doubles up to this, so that a link with a very long round trip still comes up.
const LONGEST_WAIT: Duration = Duration::from_secs(24);

/// For each neighbour that is down, when it is next due, and after how long a wait.
#[derive(Debug, Default)]
pub struct Redials(BTreeMap<NodeId, (Moment, Duration)>);

impl Redials {
    /// Of all the neighbours that are `down`, those to dial afresh now.
    pub fn take_due(&mut self, down: impl Iterator<Item = NodeId>, now: Moment) -> Vec<NodeId> {
        let first = (now + FIRST_WAIT, FIRST_WAIT);
        self.0 = down.map(|node| (node, self.0.get(&node).copied().unwrap_or(first))).collect();
        let mut due = Vec::new();
        for (&node, (at, wait)) in self.0.iter_mut().filter(|(_, (at, _))| *at <= now) {
            *wait = (*wait * 2).min(LONGEST_WAIT);
            *at = now + *wait;
            due.push(node);
        }
        due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_neighbour_is_redialed_ever_more_seldom_until_it_has_been_heard() {
        let mut redials = Redials::default();
        let is_due = |&second: &u64| {
            let (down, now) =
                ((second != 100).then_some(2), Moment(0) + Duration::from_secs(second));
            redials.take_due(down.into_iter(), now) == [2]
        };
        assert_eq!(Vec::from_iter((0..105).filter(is_due)), [3, 9, 21, 45, 69, 93, 104]);
    }
}

//! The clocks beyond a node's neighbours. A few wrong ones can be most of one neighbourhood, so these count too.
//!
//! Each question may cost a connection. So they are read only while the present is in question.

use super::{Clocks, PeerClock, Reading};
use quillmark_model::{Moment, NodeId};
use std::{collections::BTreeMap, time::Duration};

const INTERVAL: Duration = Duration::from_millis(500);
/// An answer counts for this long after its question.
const LIFETIME: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(crate) struct Sample {
    /// How many nodes are in it.
    pub(crate) size: usize,
    next_question: Moment,
    /// Each with the moment of its question.
    answers: BTreeMap<NodeId, (Moment, PeerClock)>,
}

impl Sample {
    /// What to ask them all with, if it is time to.
    pub(crate) fn take_question(&mut self, own: &Clocks) -> Option<u64> {
        // A boot mostly gets its present from the first neighbour that it hears.
        let is_wanted = own.present.is_in_question && own.hears_others || own.present.is_overdue();
        (is_wanted && self.size > 0 && self.next_question <= own.now).then(|| {
            self.next_question = own.now + INTERVAL;
            own.now.0
        })
    }

    pub(crate) fn hear(&mut self, from: NodeId, reading: Reading, own: &Clocks) {
        let mut clock = PeerClock::default();
        if let Some(asked) = clock.hear(reading, true, own)
            && self.answers.get(&from).is_none_or(|old| old.0 < asked)
        {
            self.answers.insert(from, (asked, clock));
        }
    }

    /// Drops the answers that are old, or that came from nodes which are neighbours now.
    pub(crate) fn prune(&mut self, own: &Clocks, is_neighbour: impl Fn(NodeId) -> bool) {
        self.answers.retain(|&node, &mut (asked, _)| {
            own.now - asked < LIFETIME && asked >= own.stepped_at && !is_neighbour(node)
        });
    }

    pub(crate) fn clocks(&self) -> impl ExactSizeIterator<Item = &PeerClock> + Clone {
        self.answers.values().map(|it| &it.1)
    }
}

impl Clocks {
    pub(crate) fn answer(&self, question: u64) -> Reading {
        Reading { answers: Some((question, 0)), ..self.reading(None) }
    }
}

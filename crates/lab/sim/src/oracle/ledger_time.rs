//! Ledger time is ahead of the true time, and a write is dated behind it, only as far as two clocks have been.

use crate::event_queue::{MILLISECOND, Micros, SECOND};
use quillmark_model::{FAR_AHEAD, NodeId};
use std::collections::BTreeMap;

/// Clocks that agree may be a second apart, and one that is known only roughly gets three more.
const DOUBT: i64 = 6 * SECOND as i64;

#[derive(Default)]
pub(crate) struct LedgerTime {
    /// The least and the greatest error that each machine's clock has ever had.
    errors: BTreeMap<NodeId, (i64, i64)>,
    /// The greatest lead that it was given outright, as by a restore.
    pushed: i64,
    /// Each begins at a ceiling, up to a second further on.
    boots: i64,
    /// The error that each sole survivor took up, by its node and its start.
    taken: BTreeMap<(NodeId, Micros), i64>,
}

impl LedgerTime {
    pub(crate) fn note_error(&mut self, node: NodeId, error: i64) {
        if error != 0 {
            let (least, most) = self.errors.entry(node).or_default();
            (*least, *most) = (error.min(*least), error.max(*most));
        }
    }

    pub(crate) fn note_boot(&mut self) {
        self.boots += 1;
    }

    /// The only clock that is left has this error, and so most clocks have.
    /// A boot takes it once, and again only if what it took is far behind its ledger `time`.
    pub(crate) fn note_last_clock(
        &mut self,
        boot: (NodeId, Micros),
        error: i64,
        time: u64,
        truth: u64,
    ) {
        let least = lead(time, truth) - FAR_AHEAD.as_micros() as i64;
        if self.taken.get(&boot).is_none_or(|&it| it < least) {
            self.taken.insert(boot, error);
            self.pushed = self.pushed.max(error);
        }
    }

    pub(crate) fn note_push(&mut self, time: u64, truth: u64) {
        self.pushed = self.pushed.max(lead(time, truth));
    }

    /// `node` may give out `time`, while right clocks show `truth`.
    pub(crate) fn check(&self, node: NodeId, time: u64, truth: u64) {
        let lead = lead(time, truth);
        if lead > MILLISECOND as i64 {
            assert!(
                !self.errors.is_empty() || self.pushed > 0,
                "the ledger time of node {node} is ahead, though every clock has been right"
            );
            assert!(
                lead <= self.excused(),
                "the ledger time of node {node} is further ahead than two clocks have been"
            );
        }
    }

    /// `node` has just dated a write by `time`.
    pub(crate) fn check_date(&self, node: NodeId, time: u64, truth: u64) {
        let mut errors = Vec::from_iter(self.errors.values().map(|it| it.0).chain([0; 2]));
        errors.sort_unstable();
        // Of two clocks that are not far apart, it may go by the earlier.
        let excused = errors[0].max(errors[1] - FAR_AHEAD.as_micros() as i64) - DOUBT;
        let lead = lead(time, truth);
        assert!(lead >= excused, "node {node} has dated a write {} µs early", -lead);
    }

    fn excused(&self) -> i64 {
        let mut errors = Vec::from_iter(self.errors.values().copied().chain([(0, 0); 2]));
        errors.sort_unstable_by_key(|&(_, most)| -most);
        let slack = DOUBT + self.boots * SECOND as i64;
        let by_two = errors[1].1.max(self.pushed) + slack;
        // A clock that is far behind ledger time cannot hold another back.
        let lowest_other = errors[1..].iter().map(|it| it.0).min().unwrap_or(0);
        match by_two - lowest_other > FAR_AHEAD.as_micros() as i64 {
            true => by_two.max(errors[0].1 + slack),
            false => by_two,
        }
    }
}

fn lead(time: u64, truth: u64) -> i64 {
    (time / 1_000) as i64 - truth as i64
}

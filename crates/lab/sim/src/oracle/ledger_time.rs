//! Ledger time is ahead of the true time, and a write is dated behind it, only as far as most of the voters' clocks have been.

use crate::event_queue::{MILLISECOND, SECOND};
use quillmark_model::{FAR_AHEAD, NodeId};
use std::collections::BTreeMap;

/// The promise allows three seconds, and the delays of the messages that hand the clock on.
const DOUBT: i64 = 6 * SECOND as i64;
/// What all else may add to the lead of a burst of entries.
const BESIDE_BYTES: i64 = 100;

#[derive(Default)]
pub(crate) struct LedgerTime {
    /// The least and the greatest error that each machine's clock has ever had.
    errors: BTreeMap<NodeId, (i64, i64)>,
    /// The greatest lead that it was given outright, as by a restore.
    pushed: i64,
    /// How far the bytes of entries alone can have taken it. A node that hears one rises by a nanosecond for each.
    by_bytes: u64,
    /// Each begins at a timestamp bound, up to a second further on.
    incarnations: i64,
    /// The least and the greatest error that most of the clocks which counted have had.
    of_most: (i64, i64),
}

impl LedgerTime {
    pub(crate) fn note_error(&mut self, node: NodeId, error: i64) {
        if error != 0 {
            let (least, most) = self.errors.entry(node).or_default();
            (*least, *most) = (error.min(*least), error.max(*most));
        }
    }

    pub(crate) fn note_incarnation(&mut self) {
        self.incarnations += 1;
    }

    pub(crate) fn note_proposed(&mut self, bytes: u64, truth: u64) {
        self.by_bytes = self.by_bytes.max(truth * 1_000) + bytes;
    }

    pub(crate) fn has_errors(&self) -> bool {
        !self.errors.is_empty()
    }

    /// The cluster clock may go by more than half of these `clocks`.
    pub(crate) fn note_vote(&mut self, clocks: &[NodeId]) {
        let errors = clocks.iter().map(|it| self.errors.get(it).copied().unwrap_or_default());
        let (mut leasts, mut mosts): (Vec<_>, Vec<_>) = errors.unzip();
        leasts.sort_unstable();
        mosts.sort_unstable();
        let (least, most) = (leasts[clocks.len() / 2], mosts[(clocks.len() - 1) / 2]);
        self.of_most = (self.of_most.0.min(least), self.of_most.1.max(most));
    }

    /// Whether some clocks have been far off, and nothing has excused a node for going by them.
    pub(crate) fn has_only_outvoted_errors(&self) -> bool {
        let is_far = |it: &(i64, i64)| it.1 - it.0 > FAR_AHEAD.as_micros() as i64;
        self.of_most == (0, 0) && self.pushed == 0 && self.errors.values().any(is_far)
    }

    pub(crate) fn note_push(&mut self, time: u64, truth: u64) {
        self.pushed = self.pushed.max(lead(time, truth));
    }

    /// `node` may give out `time`, while right clocks show `truth`.
    pub(crate) fn check(&self, node: NodeId, time: u64, truth: u64) {
        let (lead, by_bytes) = (lead(time, truth), lead(self.by_bytes, truth).max(0));
        if lead > (by_bytes + BESIDE_BYTES).max(MILLISECOND as i64) {
            assert!(
                self.has_errors() || self.pushed > 0,
                "the ledger time of node {node} is ahead, though every clock has been right"
            );
            assert!(
                lead <= self.of_most.1.max(self.pushed) + DOUBT + self.incarnations * SECOND as i64,
                "the ledger time of node {node} is further ahead than most clocks have been"
            );
        }
    }

    /// `node` has just dated a write by `time`.
    pub(crate) fn check_date(&self, node: NodeId, time: u64, truth: u64) {
        let lead = lead(time, truth);
        assert!(lead >= self.of_most.0 - DOUBT, "node {node} has dated a write {} µs early", -lead);
    }
}

fn lead(time: u64, truth: u64) -> i64 {
    (time / 1_000) as i64 - truth as i64
}

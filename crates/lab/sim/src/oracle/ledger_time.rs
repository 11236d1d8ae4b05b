//! Ledger time is ahead of the true time, and a write is dated behind it, only as far as two clocks have been.
//! Where it is told which clocks count, it takes most of those.

use crate::event_queue::{MILLISECOND, Micros, SECOND};
use quillmark_model::{FAR_AHEAD, NodeId, STEP_PROBATION};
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
    /// Each sole survivor's clock, by its node and its start.
    last_clocks: BTreeMap<(NodeId, Micros), LastClock>,
    /// The least and the greatest error that most of the clocks which counted have allowed.
    of_most: Option<(i64, i64)>,
}

struct LastClock {
    /// The error that its node may have taken up.
    taken: i64,
    /// The one that it has, and since when.
    shown: (i64, u64),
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
    /// A boot takes it up at first, once it has lasted, or if what it took before is far behind its ledger `time`.
    pub(crate) fn note_last_clock(
        &mut self,
        boot: (NodeId, Micros),
        error: i64,
        time: u64,
        truth: u64,
    ) {
        let least = lead(time, truth) - FAR_AHEAD.as_micros() as i64;
        let clock = self
            .last_clocks
            .entry(boot)
            .or_insert(LastClock { taken: i64::MIN, shown: (error, truth) });
        if clock.shown.0 != error {
            clock.shown = (error, truth);
        }
        if clock.taken < least || truth - clock.shown.1 >= STEP_PROBATION.as_micros() as u64 {
            clock.taken = error;
            self.pushed = self.pushed.max(error);
        }
    }

    /// A node whose ledger time is `time` may go by most of these `clocks`.
    pub(crate) fn note_vote(&mut self, clocks: &[NodeId], time: u64, truth: u64) {
        let errors = clocks.iter().map(|it| self.errors.get(it).copied().unwrap_or_default());
        let (mut leasts, mut mosts): (Vec<_>, Vec<_>) = errors.unzip();
        leasts.sort_unstable();
        mosts.sort_unstable();
        let (lower, upper, far) =
            ((clocks.len() - 1) / 2, clocks.len() / 2, FAR_AHEAD.as_micros() as i64);
        // Of two halves, it may go by the earlier if they are near, and by the later if the other is far behind ledger time.
        let least =
            leasts[if leasts[upper] - leasts[lower] <= far + DOUBT { lower } else { upper }];
        let most =
            mosts[if leasts[lower] < lead(time, truth) - far + DOUBT { upper } else { lower }];
        let old = self.of_most.unwrap_or_default();
        self.of_most = Some((old.0.min(least), old.1.max(most)));
    }

    /// Whether some clocks have been far off, and nothing has excused a node for going by them.
    pub(crate) fn has_only_outvoted_errors(&self) -> bool {
        let is_far = |it: &(i64, i64)| it.1 - it.0 > FAR_AHEAD.as_micros() as i64;
        self.of_most == Some((0, 0)) && self.pushed == 0 && self.errors.values().any(is_far)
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
            assert!(
                self.of_most.is_none_or(|it| lead <= it.1.max(self.pushed) + self.slack()),
                "the ledger time of node {node} is further ahead than most clocks have been"
            );
        }
    }

    /// `node` has just dated a write by `time`.
    pub(crate) fn check_date(&self, node: NodeId, time: u64, truth: u64) {
        let mut errors = Vec::from_iter(self.errors.values().map(|it| it.0).chain([0; 2]));
        errors.sort_unstable();
        // Of two clocks that are not far apart, it may go by the earlier.
        let excused = errors[0].max(errors[1] - FAR_AHEAD.as_micros() as i64) - DOUBT;
        let excused = self.of_most.map_or(excused, |it| excused.max(it.0 - DOUBT));
        let lead = lead(time, truth);
        assert!(lead >= excused, "node {node} has dated a write {} µs early", -lead);
    }

    fn slack(&self) -> i64 {
        DOUBT + self.boots * SECOND as i64
    }

    fn excused(&self) -> i64 {
        let mut errors = Vec::from_iter(self.errors.values().copied().chain([(0, 0); 2]));
        errors.sort_unstable_by_key(|&(_, most)| -most);
        let slack = self.slack();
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

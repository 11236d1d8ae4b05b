//! The groups whose history a stream is reading, each from whichever node leads it, since that cannot be done in bulk.

use crate::Answer;
use quillmark_ledger::{Excerpt, HistoryRpc, Place, TimeRange};
use quillmark_model::{GroupId, Moment, NodeId};
use std::{collections::BTreeMap, time::Duration};

const AT_ONCE: usize = 32;
const FIRST_PAUSE: Duration = Duration::from_millis(5);
/// After so many failures in a row it makes way for others, and is begun again later.
const TRIES: u32 = 7;

#[derive(Default)]
pub(crate) struct LeaderReads(BTreeMap<GroupId, LeaderRead>);

struct LeaderRead {
    /// Whether the group must first commit an entry.
    needs_entry: bool,
    time_range: TimeRange,
    /// By the pages so far.
    quiet_through: u64,
    /// Whom to ask, or 0 for any replica.
    node: NodeId,
    failures: u32,
    /// `None` while a call is in flight.
    due: Option<Moment>,
}

impl LeaderReads {
    pub(crate) fn has_room(&self) -> bool {
        self.0.len() < AT_ONCE
    }

    pub(crate) fn has(&self, group: GroupId) -> bool {
        self.0.contains_key(&group)
    }

    /// Whether any has given a page, and has more.
    pub(crate) fn are_under_way(&self) -> bool {
        self.0.values().any(|it| it.time_range.from != Place::default())
    }

    /// It does nothing if the group is being read already.
    pub(crate) fn begin(
        &mut self,
        (group, node): (GroupId, NodeId),
        time_range: TimeRange,
        needs_entry: bool,
    ) {
        let due = Some(Moment(0));
        self.0.entry(group).or_insert(LeaderRead {
            needs_entry,
            time_range,
            quiet_through: u64::MAX,
            node,
            failures: 0,
            due,
        });
    }

    pub(crate) fn next_due(&self) -> Option<Moment> {
        self.0.values().filter_map(|reading| reading.due).min()
    }

    /// With the node to ask, if that is known.
    pub(crate) fn next_history_rpc(
        &mut self,
        now: Moment,
    ) -> Option<(GroupId, NodeId, HistoryRpc)> {
        let (&group, reading) =
            self.0.iter_mut().find(|it| it.1.due.is_some_and(|at| at <= now))?;
        reading.due = None;
        let history_rpc = if reading.needs_entry {
            HistoryRpc::Pass
        } else {
            HistoryRpc::Read(reading.time_range.clone())
        };
        Some((group, reading.node, history_rpc))
    }

    /// Returns the page in an answer, if any. Its `quiet_through` then covers the earlier pages too.
    pub(crate) fn hear(
        &mut self,
        (group, node): (GroupId, NodeId),
        answer: &Answer,
        now: Moment,
    ) -> Option<Excerpt> {
        let reading = self.0.get_mut(&group)?;
        if reading.needs_entry && matches!(answer, Answer::Done(_)) {
            (reading.needs_entry, reading.node, reading.due) = (false, node, Some(now));
            return None;
        }
        let Some(mut excerpt) = answer.result::<Excerpt>() else {
            reading.node = if let &Answer::Again(hint) = answer { hint } else { 0 };
            reading.due = Some(now + FIRST_PAUSE * (1 << reading.failures));
            reading.failures += 1;
            if reading.failures == TRIES {
                self.end(group);
            }
            return None;
        };
        excerpt.quiet_through = excerpt.quiet_through.min(reading.quiet_through);
        if let Some(from) = excerpt.rest.clone() {
            (reading.time_range.through, reading.time_range.from) = (excerpt.through, from);
            (reading.quiet_through, reading.failures) = (excerpt.quiet_through, 0);
            (reading.node, reading.due) = (node, Some(now));
        } else {
            self.end(group);
        }
        Some(excerpt)
    }

    /// It must have no call in flight. Returns the time after which it was reading.
    pub(crate) fn end(&mut self, group: GroupId) -> Option<u64> {
        self.0.remove(&group).map(|it| it.time_range.after)
    }
}

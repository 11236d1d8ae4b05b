//! Which groups a stream reads the history of, and from which nodes.

use super::{ENTRY_PAUSE, Stream, Surroundings};
use crate::bulk_reads::GROUPS;
use quillmark_ledger::{Excerpt, Place, TimeRange};
use quillmark_model::{GroupId, Moment, NodeId};

impl Stream {
    /// Returns whether further pages are of any use.
    pub(super) fn take_excerpt(&mut self, group: GroupId, excerpt: Excerpt) -> bool {
        let (Excerpt { changes, through, quiet_through, last_change, rest }, sent) =
            (excerpt, self.coverage.sent(group));
        let Some(changes) = self.unsent(group, changes) else { return false };
        if !self.windows.admit(&changes) {
            self.consider(group);
            return false;
        }
        if rest.is_some() {
            self.sent_pages.note(group, &changes, through);
        }
        if !changes.is_empty() {
            self.progress_check.note_changes_read();
        }
        self.send_buffer.add(changes);
        if rest.is_none() {
            self.sent_pages.forget_through(group, quiet_through);
            self.coverage.edit(group, |progress| {
                progress.sent = progress.sent.max(quiet_through);
                progress.last_change = progress.last_change.max(last_change);
            });
            self.take_early_recent_changes(group);
        }
        // A group that has lost changes to a recovery would be read without a pause.
        if self.coverage.sent(group) > sent || last_change > sent {
            self.consider(group);
        }
        // Recent changes may have overtaken it.
        through > sent
    }

    /// Begins the next, once the watermark has reached the goal. While some groups hold that up, it is enough that
    /// the others have.
    pub(super) fn begin_window(&mut self) {
        let is_read =
            || self.behind.is_empty() && self.bulk.is_empty() && !self.leader_reads.are_under_way();
        let start = match self.coverage.watermark() {
            watermark if watermark >= self.windows.goal => Some(watermark),
            _ => self.windows.awaited.filter(|_| self.progress_check.is_held_up && is_read()),
        };
        if let Some(start) = start {
            self.windows.go_on_from(start, self.coverage.open().len());
            Vec::from_iter(self.coverage.open()).into_iter().for_each(|it| self.consider(it));
        }
    }

    /// Has a group read, if the present window needs that.
    pub(super) fn consider(&mut self, group: GroupId) {
        let (leader, sent) = (self.coverage.of(group).leader, self.coverage.sent(group));
        match self.needs_reading(group) {
            true if self.sources.has_more_recent(leader) => {
                _ = self.undecided.entry(leader).or_default().insert(group)
            }
            true => _ = self.behind.insert((rank(group), group)),
            false if self.coverage.is_behind(group) && sent < self.through => {
                self.windows.awaited = Some(self.windows.awaited.map_or(sent, |it| it.min(sent)));
            }
            false => {}
        }
    }

    fn needs_reading(&self, group: GroupId) -> bool {
        self.coverage.is_behind(group) && self.coverage.sent(group) < self.goal()
    }

    fn goal(&self) -> u64 {
        self.windows.goal.min(self.through)
    }

    pub(super) fn begin_in_bulk(&mut self, outside: &Surroundings<'_>) {
        while self.bulk.has_room()
            && let Some((_, group)) = self.behind.pop_first()
        {
            let is_begun = self.bulk.has(group)
                || self.left_to_leaders.contains(&group)
                || self.leader_reads.has(group);
            if is_begun || !self.needs_reading(group) {
                continue;
            }
            self.windows.groups_read += 1;
            let holders = self.holders(group, outside);
            let pair = [0, 1].map(|it| holders[((group / GROUPS) as usize + it) % holders.len()]);
            if pair[0] == pair[1] {
                self.left_to_leaders.insert(group);
            } else {
                // Both copies have got that far, though they may differ in what came since.
                let through = self.goal().min(self.coverage.of(group).last_change);
                self.bulk.begin(pair, group, self.time_range(group, through));
            }
        }
    }

    pub(super) fn begin_leader_reads(&mut self, now: Moment) {
        while self.leader_reads.has_room() {
            let stalled =
                self.stalled.pop_if(|_| self.left_to_leaders.is_empty() && self.next_entry <= now);
            let Some(group) = stalled.or_else(|| self.left_to_leaders.pop_first()) else { return };
            let through = match stalled {
                Some(_) if self.is_stalled(group) => {
                    self.next_entry = now + ENTRY_PAUSE;
                    // It only finds out how far the group has got.
                    self.coverage.sent(group)
                }
                None if self.needs_reading(group) => self.goal(),
                _ => continue,
            };
            let leader =
                Some(self.coverage.of(group).leader).filter(|&it| self.sources.answers(it));
            self.leader_reads.begin(
                (group, leader.unwrap_or(0)),
                self.time_range(group, through),
                stalled.is_some(),
            );
        }
    }

    pub(super) fn guess(&mut self, group: GroupId, outside: &Surroundings<'_>) -> NodeId {
        let holders = self.holders(group, outside);
        self.guesses += 1;
        holders[self.guesses % holders.len()]
    }

    fn time_range(&self, group: GroupId, through: u64) -> TimeRange {
        let (after, hashes) = (self.coverage.sent(group), self.send_buffer.hashes.clone());
        TimeRange { after, through, hashes, from: Place::default() }
    }

    /// Those that answer polls, if any does. Among those, the same for reads.
    fn holders(&self, group: GroupId, outside: &Surroundings<'_>) -> Vec<NodeId> {
        let mut holders = Vec::from_iter((outside.holders)(group..group + 1));
        let merit = |&it: &NodeId| (self.sources.answers(it), self.sources.reads(it, outside.now));
        let best = holders.iter().map(merit).max();
        holders.retain(|it| Some(merit(it)) == best);
        holders
    }
}

/// Neighbours share blocks and nodes. So they are read together, and then groups that are far from them.
fn rank(group: GroupId) -> u64 {
    (group / GROUPS).reverse_bits()
}

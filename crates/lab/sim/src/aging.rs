//! Operators and backups that say how long history is kept, while the nodes expire it.

use crate::{
    event_queue::{Micros, SECOND},
    simulation::Simulation,
    world::EPOCH,
};
use quillmark_ledger::{Head, HistoryBounds};
use quillmark_model::{Data, NodeId};
use quillmark_placement::Change;
use quillmark_runtime::expiry::is_hold_taken;
use std::time::Duration;

/// How long a hold lasts here. With the real minute, a storm's restarts would let nothing expire.
pub(crate) const HOLD: Micros = 6 * SECOND;

impl Simulation {
    pub(crate) fn disturb_aging(&mut self) {
        if !self.scenario.ages_history {
            return;
        }
        let (node, time) = (self.any_node(), self.oracle.books.some_time(self.rng.duration(1..64)));
        let kept_for = Duration::from_secs(self.rng.pick(&[1, 1, 2, 5, 30, 86_400]));
        match self.rng.within(0..100) {
            0..12 => self.command("commands: keep", Change::KeepHistory(kept_for).into()),
            12..14 => {
                let time = self.may_expire_through(time);
                self.command("commands: expire", Change::ExpireHistory(time).into())
            }
            14..17 => {
                let is_taken = self.hold_history(node, time);
                self.counts.add("aging: holds", is_taken.into());
            }
            _ => {}
        }
    }

    /// `Now` with `hold_after`, at `node`. Returns whether it succeeds.
    pub(crate) fn hold_history(&mut self, node: NodeId, after: u64) -> bool {
        let mut disks = Vec::new();
        self.advance_aging();
        for other in self.nodes() {
            if let Some(disk) = self.disk_that_answers(node, other) {
                let (now, _) = self.clocks(other);
                self.process(other).budget.protected_timestamps.renew(after, now);
                disks.push(disk);
            }
        }
        let view = self.running(node).and_then(|it| it.view.as_ref());
        let is_taken = view.is_some_and(|view| is_hold_taken(view, &disks));
        // Of two processes with one disk, only one has it.
        if is_taken && self.twin.is_none() {
            self.oracle.aging.note_hold(after, EPOCH + self.event_queue.now() + HOLD);
        }
        is_taken
    }

    pub(crate) fn advance_aging(&mut self) {
        if let Some(latest) = self.oracle.maps.latest().filter(|_| self.scenario.ages_history) {
            let (all, plain) = self.oracle.aging.advance(latest, EPOCH + self.event_queue.now());
            self.oracle.books.allow_expiry(all, plain);
        }
    }

    /// That of each copy on `node`.
    pub(crate) fn extents_on(&self, node: NodeId) -> impl Iterator<Item = HistoryBounds> {
        let head = move |group| Head::of(&self.running(node)?.data.applied(group)?);
        (0..self.scenario.groups).filter_map(head).map(|it| it.bounds)
    }
}

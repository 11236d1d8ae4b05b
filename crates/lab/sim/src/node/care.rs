//! The scrubber, and what a node does about a copy that fails its proof. The rules are the node's own.
//!
//! Reports are gathered in no time, but what follows from them is done later, when they may be out of date.

use crate::{
    event_queue::{MILLISECOND, Micros, SECOND},
    simulation::Simulation,
    world::{Care, Step},
};
use quillmark_integrity::repair_policy::Prospects;
use quillmark_integrity::{CopyReport, Standing, has_failed, repair_policy};
use quillmark_model::{CopyId, Data, GroupId, NodeId};
use quillmark_runtime::snapshots::{quarantine, resume};
use std::time::Duration;

const ROUND: Micros = SECOND;
/// A storm is short, so a stopped copy waits for a snapshot only this fraction of its patience.
const HASTE: u32 = 5;
/// How long a copy that has resumed serves before it stops again.
const REPRIEVE: Micros = 8 * SECOND;

impl Simulation {
    pub(super) fn scrub(&mut self, node: NodeId) {
        for group in self.scenario.all_groups() {
            let Some(own) = self.describe_copy(node, group) else { continue };
            match own.standing() {
                Standing::Damaged | Standing::Stopped => self.tend_copy(node, group),
                Standing::Serving
                    if own.leads
                        && !own.is_adopted
                        && !has_failed(&own)
                        && (self.is_over || !self.scenario.adopts_late) =>
                {
                    self.hold_vote(node, group)
                }
                Standing::Serving if self.rng.percent(self.scenario.scrubbing) => {
                    self.prove_own_copy(node, group);
                }
                _ => {}
            }
        }
        let delay = self.rng.within(ROUND / 2..ROUND);
        self.later(node, delay, Step::Scrub);
    }

    pub(crate) fn verify_soon(&mut self, node: NodeId, group: GroupId) {
        assert!(self.scenario.has_damage(), "two copies of group {group} differ, with no damage");
        let delay = self.rng.duration(MILLISECOND..SECOND);
        self.later(node, delay, Step::Prove(group));
    }

    pub(crate) fn prove_own_copy(&mut self, node: NodeId, group: GroupId) {
        if self.prove_copy(node, group).is_some_and(|it| has_failed(&it)) {
            self.tend_copy(node, group);
        }
    }

    fn tend_copy(&mut self, node: NodeId, group: GroupId) {
        let now = self.event_queue.now();
        let Some(own) = self.describe_copy(node, group) else { return };
        let care = self.care_of(node, group, CopyId(own.copy));
        if own.standing() != Standing::Stopped {
            care.stopped_at = None;
        } else {
            care.stopped_at.get_or_insert(now);
        }
        let can_take_snapshot = care.resumed_at.is_none_or(|at| now - at > REPRIEVE);
        let waited = Duration::from_micros(care.stopped_at.map_or(0, |at| now - at)) * HASTE;
        let rule = |own: &CopyReport, others: &[CopyReport]| {
            let has_waited_in_vain = waited > repair_policy::time_limit(others);
            repair_policy::next_step(
                own,
                others,
                Prospects { can_take_snapshot, has_waited_in_vain },
            )
        };
        if let Some(step) =
            self.rule_on(node, group, rule).filter(|&it| it != repair_policy::Step::Rest)
        {
            let delay = self.rng.duration(100..500 * MILLISECOND);
            self.later(node, delay, Step::Care(group, CopyId(own.copy), step));
        }
    }

    pub(super) fn take_step_of_care(
        &mut self,
        node: NodeId,
        group: GroupId,
        copy: CopyId,
        step: repair_policy::Step,
    ) {
        let Some(applied) = self.process(node).data.applied(group).filter(|it| it.copy == copy)
        else {
            return;
        };
        trace!(self, "node {node} cares for its copy of group {}: {step:?}", group as i64);
        match step {
            repair_policy::Step::Rest => {}
            repair_policy::Step::Stop => {
                self.counts.note("copies: stopped");
                self.process(node).data.set_unreadable(group, true);
                self.wire(node, |io| quarantine(io, group, applied.replica));
            }
            repair_policy::Step::Resume => {
                self.counts.note("copies: resumed");
                let now = self.event_queue.now();
                let care = self.care_of(node, group, copy);
                (care.stopped_at, care.resumed_at) = (None, Some(now));
                self.wire(node, |io| resume(io, group, applied.replica));
            }
            repair_policy::Step::Borrow => self.borrow_records(node, group),
        }
    }

    pub(super) fn care_of(&mut self, node: NodeId, group: GroupId, copy: CopyId) -> &mut Care {
        self.process(node).care.entry((group, copy)).or_default()
    }
}

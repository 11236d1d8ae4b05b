//! The task that expires history. It takes a few groups at each tick, so that faults fall within its rounds.

use crate::{
    event_queue::{MILLISECOND, Micros},
    simulation::Simulation,
    world::{Caller, Expirer, Step},
};
use quillmark_ledger::{Expiry, Head, HistoryRpc, Thresholds};
use quillmark_model::{Data, Disk, GroupId, METADATA_GROUP, NodeId};
use quillmark_placement::Command;
use quillmark_replica::Role;
use quillmark_runtime::expiry::{Permit, due_aging};
use quillmark_time::Purpose;
use std::mem;

const TICK: Micros = 250 * MILLISECOND;
const GROUPS_AT_ONCE: usize = 2;

impl Simulation {
    pub(super) fn tick_expiry(&mut self, node: NodeId) {
        self.later(node, TICK, Step::Expire);
        if self.is_ghost(node) {
            return;
        }
        self.advance_aging();
        self.extents_on(node).for_each(|it| self.oracle.aging.check_loss(it.kept_after));
        // Between storms, the cluster must come to rest.
        let is_at_work = self.is_raging();
        let mut expirer = mem::take(&mut self.process(node).expirer);
        if is_at_work {
            self.count_age(node, &mut expirer);
        }
        if let Some(through) = self.wire(node, |io| expirer.schedule.tick(io)) {
            expirer.round.get_or_insert_with(|| (through, self.due_groups(node, through))).0 =
                through;
        }
        match expirer.round.take() {
            Some((through, mut groups)) if is_at_work && !groups.is_empty() => {
                self.go_on_with_round(node, &mut expirer, through, &mut groups);
                expirer.round = Some((through, groups));
            }
            Some((through, _)) => {
                let is_partial = self.extents_on(node).any(|it| it.is_due(through));
                expirer.permit = None;
                expirer.schedule.end_round(is_partial, self.clocks(node).0);
            }
            None => {}
        }
        self.process(node).expirer = expirer;
    }

    fn count_age(&mut self, node: NodeId, expirer: &mut Expirer) {
        let leads =
            self.replica(node, METADATA_GROUP).is_some_and(|it| it.status().role == Role::Leader);
        if expirer.aging.is_none() {
            let Some((aging, wants_mark)) = self.wire(node, |io| due_aging(io, |_| leads)) else {
                return;
            };
            let mut nodes = self.nodes_with_times();
            nodes.retain(|&other| self.disk_that_answers(node, other).is_some());
            let call = wants_mark.then(|| self.begin_telling(Purpose::Mark, &nodes)).flatten();
            expirer.aging = Some((aging, call));
        }
        let Some((aging, call)) = &mut expirer.aging else { return };
        if let Some(call) = call {
            let Some(is_past) = self.tell_on(call) else { return };
            aging.mark = is_past.then_some(call.time.into());
        }
        self.counts.add("aging: marks", aging.mark.is_some().into());
        self.command_at(node, Command::Age(*aging));
        expirer.aging = None;
    }

    fn due_groups(&mut self, node: NodeId, through: Thresholds) -> Vec<GroupId> {
        let (groups, process) = (0..self.scenario.groups, self.process(node));
        let is_due = |group: &GroupId| {
            let head = process.data.applied(*group).and_then(|it| Head::of(&it));
            process.replicas.get(group).is_some_and(|it| it.replica.status().role == Role::Leader)
                && head.is_some_and(|it| it.bounds.is_due(through))
        };
        groups.filter(is_due).collect()
    }

    fn go_on_with_round(
        &mut self,
        node: NodeId,
        expirer: &mut Expirer,
        wanted: Thresholds,
        groups: &mut Vec<GroupId>,
    ) {
        let limit = expirer.permit.as_mut().and_then(|it| self.wire(node, |io| it.limit(io)));
        let Some(limit) = limit else {
            return expirer.permit = self.ask_for_permit(node);
        };
        for group in groups.split_off(groups.len().saturating_sub(GROUPS_AT_ONCE)) {
            self.counts.note("aging: expiries");
            let history_rpc = HistoryRpc::Expire(Expiry::through(limit.min(wanted)));
            self.run_history_rpc(node, (group, history_rpc, 0), Caller::Expiry(group));
        }
    }

    fn ask_for_permit(&mut self, node: NodeId) -> Option<Permit> {
        let (mut permit, nodes) = self.wire(node, |io| Permit::ask(io))?;
        for other in nodes {
            if let Some(disk) = self.disk_that_answers(node, other) {
                let (now, _) = self.clocks(other);
                permit.hear(disk, self.process(other).budget.protected_timestamps.held(now));
            }
        }
        Some(permit)
    }

    /// That of `other`, if it answers a call from `node`.
    pub(crate) fn disk_that_answers(&self, node: NodeId, other: NodeId) -> Option<Disk> {
        let now = self.event_queue.now();
        let is_cut = node != other && self.network.cut_until[node as usize][other as usize] > now;
        let answers = self.reaches(node, other) && !is_cut && !self.is_ghost(other);
        self.running(other)?.view.as_ref().filter(|_| answers).map(|view| view.disk())
    }
}

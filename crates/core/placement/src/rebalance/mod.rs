//! The moves that nobody asked for: after a node has joined or left, to keep zones apart, and off
//! disks that are filling up. Also which replica should lead: by count, by zone and by load.
//!
//! The rebalancer remembers nothing: each step is worked out from the map and the conditions,
//! counting moves in flight as done, so any leader of the metadata group can carry on where the last one stopped.

mod even;
mod evict;
mod pool;
mod rank;
mod relieve;
mod spread;
mod step;
mod takers;

use crate::{
    Conditions, Delta, MAX_ARRIVING, Map, NodeRecord, Space, Span, draft::Draft,
    rebalancer::Rebalancer,
};
use even::Measure;
use evict::Reason;
use quillmark_model::NodeId;
use step::Step;

type Task = fn(&mut Step<'_>);

/// The next step, if there is one now. Call it again whenever the map or the conditions change.
pub fn rebalance(map: &Map, conditions: &Conditions) -> Option<Delta> {
    let mut draft = Draft::new(map, conditions);
    // These depend on the conditions, which change without any edit to set `has_work`.
    draft.mend_metadata();
    if draft.avoid_full_disks() || draft.avoid_stuck_targets() || draft.spread_hot_groups() {
        return draft.into_delta();
    }
    if !map.rebalancer.has_work {
        if needs_spaces(map, conditions.spaces.values()) {
            let (edits, _) = plan(Step::new(&draft));
            draft.overwrite(edits);
        }
        return draft.into_delta();
    }
    let mut swapped =
        map.nodes.iter().filter(|(_, it)| it.stays() && !it.is_missing() && it.disks().count() > 1);
    let room = |node| MAX_ARRIVING.saturating_sub(map.loads()[node].arriving);
    if draft.put_off_retirements()
        || swapped.any(|(node, _)| draft.rebuild_in_place(*node, room(node)))
        || draft.redirect_stranded_moves()
    {
        return draft.into_delta();
    }
    let (edits, idle) = plan(Step::new(&draft));
    draft.overwrite(edits);
    draft.finish_departures();
    if idle && !map.rebalancer.paused && is_at_rest(&draft) {
        draft.map.rebalancer.has_work = false;
    }
    draft.into_delta()
}

/// Whether nothing that is under way or out of action could yet give the rebalancer more to do.
fn is_at_rest(draft: &Draft) -> bool {
    let present = |(&node, record): (&NodeId, &NodeRecord)| record.is_gone() || draft.is_open(node);
    draft.map.nodes.iter().all(present)
        && draft.map.assignments().all(|(_, assignment)| {
            assignment.moving.is_none() && assignment.wanted.iter().all(|&id| draft.is_sound(id))
        })
}

/// Whether the rebalancer may have replicas to move, and so needs to know of every node's disk. `known`
/// must have those that are filling up.
pub fn needs_spaces<'a>(map: &Map, mut known: impl Iterator<Item = &'a Space>) -> bool {
    map.rebalancer.has_work
        || !map.rebalancer.paused && (known.any(Space::is_filling) || map.is_crowded())
}

/// Works on the most urgent task that has anything to do, so edits never overlap. Returns them, and
/// whether no task had.
fn plan(mut step: Step<'_>) -> (Vec<Span>, bool) {
    let Rebalancer { paused, has_work, .. } = step.topology.draft.map.rebalancer;
    let tasks: [(bool, Task); 8] = [
        (!paused, |step| step.relieve(true)),
        (has_work, |step| step.evict(Reason::Repair)),
        (has_work, |step| step.rank_leader_zones()),
        (!paused && has_work, |step| step.evict(Reason::Retiring)),
        (!paused && step.topology.draft.map.is_crowded(), |step| step.evict(Reason::SharedZone)),
        (!paused, |step| step.relieve(false)),
        (!paused && has_work, |step| step.even_out(Measure::Replicas)),
        (!paused && has_work, |step| step.even_out(Measure::Leaders)),
    ];
    for (is_due, task) in tasks {
        if is_due && !step.is_busy() {
            task(&mut step);
        }
    }
    let is_idle = !step.is_busy();
    (step.edits, is_idle)
}

//! The moves that nobody asked for: after a node has joined or left, to keep zones apart, and off
//! disks that are filling up. Also which replica should lead: by count, by zone and by load.
//!
//! The rebalancer remembers nothing: each step is worked out from the map and the conditions,
//! counting moves in flight as done, so any leader of the metadata group can carry on where the last one stopped.

pub(super) mod blocks;
mod candidates;
mod even;
mod evict;
pub(super) mod load_report;
mod pool;
pub(super) mod projected_usage;
mod rank;
mod relieve;
pub(super) mod space_report;
mod spread;
mod step;
pub(super) mod tally;
pub(super) mod topology;
pub(super) mod usage_range;

use crate::{
    Conditions, Delta, MAX_ARRIVING, Map, NodeRecord, Space, Span,
    map::{edit::MapEdit, rebalancer_state::Rebalancer},
};
use even::Measure;
use evict::Reason;
use quillmark_model::NodeId;
use step::Step;

type Task = fn(&mut Step<'_>);

/// The next step, if there is one now. Call it again whenever the map or the conditions change.
pub fn rebalance(map: &Map, conditions: &Conditions) -> Option<Delta> {
    let mut map_edit = MapEdit::new(map, conditions);
    // These depend on the conditions, which change without any edit to set `has_work`.
    map_edit.mend_metadata();
    if map_edit.avoid_full_disks() || map_edit.avoid_stuck_targets() || map_edit.spread_hot_groups()
    {
        return map_edit.into_delta();
    }
    if !map.rebalancer.has_work {
        if needs_spaces(map, conditions.spaces.values()) {
            let (edits, _) = plan(Step::new(&map_edit));
            map_edit.overwrite(edits);
        }
        return map_edit.into_delta();
    }
    let mut swapped =
        map.nodes.iter().filter(|(_, it)| it.stays() && !it.is_missing() && it.disks().count() > 1);
    let room = |node| MAX_ARRIVING.saturating_sub(map.loads()[node].arriving);
    if map_edit.put_off_retirements()
        || swapped.any(|(node, _)| map_edit.rebuild_in_place(*node, room(node)))
        || map_edit.redirect_stranded_moves()
    {
        return map_edit.into_delta();
    }
    let (edits, idle) = plan(Step::new(&map_edit));
    map_edit.overwrite(edits);
    map_edit.finish_departures();
    if idle && !map.rebalancer.paused && is_at_rest(&map_edit) {
        map_edit.map.rebalancer.has_work = false;
    }
    map_edit.into_delta()
}

/// Whether nothing that is under way or out of action could yet give the rebalancer more to do.
fn is_at_rest(map_edit: &MapEdit) -> bool {
    let present =
        |(&node, record): (&NodeId, &NodeRecord)| record.is_gone() || map_edit.is_open(node);
    map_edit.map.nodes.iter().all(present)
        && map_edit.map.assignments().all(|(_, assignment)| {
            assignment.moving.is_none() && assignment.wanted.iter().all(|&id| map_edit.is_sound(id))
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
    let Rebalancer { paused, has_work, .. } = step.topology.map_edit.map.rebalancer;
    let tasks: [(bool, Task); 8] = [
        (!paused, |step| step.relieve(true)),
        (has_work, |step| step.evict(Reason::Repair)),
        (has_work, |step| step.rank_leader_zones()),
        (!paused && has_work, |step| step.evict(Reason::Retiring)),
        (!paused && step.topology.map_edit.map.is_crowded(), |step| step.evict(Reason::SharedZone)),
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

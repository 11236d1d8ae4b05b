//! The moves that nobody asked for: after a node has joined or left, and to keep zones apart.
//!
//! The rebalancer remembers nothing: each step is worked out from the map alone, counting moves in
//! flight as done, so any leader of the metadata group can carry on where the last one stopped.

mod even;
mod evict;
mod pool;
mod step;

use crate::{Conditions, Delta, MAX_ARRIVING, Map, NodeRecord, Span, draft::Draft};
use even::Measure;
use evict::Reason;
use quillmark_model::NodeId;
use step::Step;

/// The next step, if there is one now. Call it again whenever the map or the conditions change.
pub fn rebalance(map: &Map, conditions: &Conditions) -> Option<Delta> {
    let mut draft = Draft::new(map, conditions);
    // These two depend on the conditions, which change without any edit to set `has_work`.
    draft.mend_metadata();
    if draft.avoid_full_disks() {
        return draft.into_delta();
    }
    if !map.rebalancer.has_work {
        // Zones are kept apart whatever has brought them together.
        if !map.rebalancer.paused && map.is_crowded() {
            let mut step = Step::new(&draft);
            step.evict(Reason::SharedZone);
            let edits = step.edits;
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
    let edits = plan(Step::new(&draft));
    let idle = edits.is_empty();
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

/// Works on the most urgent task that has anything to do, so edits never overlap.
fn plan(mut step: Step<'_>) -> Vec<Span> {
    let tasks: [fn(&mut Step<'_>); 5] = [
        |step| step.evict(Reason::Repair),
        |step| step.evict(Reason::Retiring),
        |step| step.evict(Reason::SharedZone),
        |step| step.even_out(Measure::Replicas),
        |step| step.even_out(Measure::Leaders),
    ];
    let allowed = if step.survey.draft.map.rebalancer.paused { 1 } else { tasks.len() };
    for task in &tasks[..allowed] {
        if !step.is_busy() {
            task(&mut step);
        }
    }
    step.edits
}

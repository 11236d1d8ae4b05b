//! Which nodes keep the directory.

use crate::zones::Zones;
use quillmark_model::NodeId;

/// The members for a cluster of `nodes` nodes: zones apart first, then in the order of `candidates`.
pub(crate) fn choose(zones: &Zones, mut candidates: Vec<NodeId>, nodes: usize) -> Vec<NodeId> {
    let size = if nodes >= 5 && candidates.len() >= 5 { 5 } else { 3 };
    let mut chosen: Vec<NodeId> = Vec::new();
    while chosen.len() < size {
        let company =
            |node| chosen.iter().filter(|&&other| zones.zone(other) == zones.zone(node)).count();
        let Some(best) = (0..candidates.len()).min_by_key(|&index| company(candidates[index]))
        else {
            break;
        };
        chosen.push(candidates.remove(best));
    }
    chosen
}

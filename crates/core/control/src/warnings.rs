//! What an operator should know of where the groups are, even while every one serves.

use crate::waiting::MAX_NAMED;
use quillmark_placement::{Exposure, Map, NodeState};

/// They speak of the whole cluster, so one node's will do.
#[derive(Debug)]
pub struct Warnings {
    /// How many groups would not survive the loss of some zone, the metadata group included.
    pub groups_exposed: u64,
    /// A line for each thing that is amiss.
    pub lines: Vec<String>,
}

impl Warnings {
    /// What is amiss in `map`.
    pub fn of(map: &Map) -> Warnings {
        let exposure = map.exposure();
        let describe = |(zone, &Exposure { groups, metadata })| {
            let stopped = match (groups, metadata) {
                (0, _) => "The metadata group".into(),
                (_, false) => format!("{groups} groups"),
                (_, true) => format!("{groups} groups and the metadata group"),
            };
            format!("{stopped} would not survive the loss of zone {zone:?}")
        };
        let exposed = exposure.iter().take(MAX_NAMED).map(describe);
        let unrepaired = map.unrepaired().into_iter().map(|(copies, groups)| match copies {
            3.. => format!(
                "{groups} groups have only {copies} of their five copies, until their nodes return or others have room"
            ),
            2 if map.replicas() == 3 => format!(
                "{groups} groups have only two copies, until their node returns or another has room for a third"
            ),
            _ => format!("{groups} groups have lost most of their copies to nodes that were given up on"),
        });
        Warnings {
            groups_exposed: exposure.values().map(|it| it.groups + u64::from(it.metadata)).sum(),
            lines: unrepaired
                .chain(held_retirements(map))
                .chain(exposed)
                .chain(map.zone_warnings())
                .collect(),
        }
    }
}

/// The retirements that wait for an operator.
fn held_retirements(map: &Map) -> impl Iterator<Item = String> {
    let retiring = map.nodes().iter().filter(|(_, it)| it.standing == NodeState::Retiring);
    retiring.take(MAX_NAMED).filter_map(|(&node, record)| {
        let awaited = match map.group_with_nowhere_to_go(node) {
            Some(_) => "a node is added, or a drained one is resumed",
            None if map.is_paused() && !record.given_up => "the rebalancer is resumed",
            None => return None,
        };
        Some(format!("Node {node} cannot retire until {awaited}"))
    })
}

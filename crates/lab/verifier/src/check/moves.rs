//! Moves end, and acknowledge their removals. Without those, nothing shows that a removal is final.

use super::{Promise::MovesEnd, REPLICAS, Report};
use crate::record::{Ending, Event};
use crate::recorder::FIRST_CLONE_ID;
use std::collections::HashSet;

pub(super) fn check(events: &[Event], report: &mut Report) {
    let (mut nodes, mut removed, mut moves) = (HashSet::new(), HashSet::new(), Vec::new());
    for event in events {
        match event {
            Event::Roles(seen) if seen.node < FIRST_CLONE_ID => drop(nodes.insert(seen.node)),
            Event::Removal(it) => drop(removed.insert((it.node, it.group, it.asked))),
            Event::Move(it) => moves.push(it),
            _ => {}
        }
    }
    if nodes.len() > REPLICAS {
        report.require(MovesEnd, !removed.is_empty(), || "no removal was acknowledged".into());
    }
    for it in moves {
        let is_removed = |&group: &u64| removed.contains(&(it.node, group, it.asked));
        match it.ending {
            Some(Ending::Refused) => report.count("moves refused", 1),
            Some(Ending::Finished) => {
                report.require(MovesEnd, it.groups.iter().all(is_removed), || {
                    format!("{it:?} left a removal unacknowledged")
                })
            }
            None => report.require(MovesEnd, false, || format!("{it:?} never ended")),
        }
    }
}

//! Which node gets a call's next copy.

use crate::{Map, hints::Hints, links::Links};
use tokio::time::Instant;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Route {
    /// The hinted or interim leader, or else the first of the group's nodes that answers, the unwilling last.
    Leader,
    /// The group's next node after this one, which was no help.
    After(u32),
    /// By way of this node, which has named a leader that is out of reach.
    Through(u32),
}

impl Route {
    /// The node, and whether it is to relay the copy.
    pub(crate) fn choose(
        self,
        group: u64,
        map: &Map,
        hints: &Hints,
        links: &mut Links,
        now: Instant,
    ) -> Option<(u32, bool)> {
        let span = map.span_of(group)?;
        let (nodes, interim) = (&span.nodes, Some(span.interim_leader).filter(|&node| node != 0));
        let (hint, skipped) = match self {
            Route::Through(node) => return links.usable(node, map, now).then_some((node, true)),
            Route::Leader => (hints.get(group).or(interim), 0),
            Route::After(node) => {
                (None, nodes.iter().position(|&other| other == node).map_or(0, |at| at + 1))
            }
        };
        let goes_last = |node: &u32| self == Route::Leader && hints.is_unwilling(*node);
        let in_turn = || rotated(nodes, skipped).copied();
        let first = hint.into_iter().chain(in_turn().filter(|node| !goes_last(node)));
        let mut likely = first.chain(in_turn().filter(goes_last));
        if let Some(node) = likely.find(|&node| links.usable(node, map, now)) {
            return Some((node, false));
        }
        // Counted, so that each is noted now.
        if nodes.iter().filter(|&&node| links.is_out_of_reach(node, now)).count() < nodes.len() {
            return None;
        }
        let all = links.seeds.around(map);
        all.into_iter().find(|&relay| links.usable(relay, map, now)).map(|relay| (relay, true))
    }
}

fn rotated<T>(items: &[T], by: usize) -> impl Iterator<Item = &T> {
    items[by..].iter().chain(&items[..by])
}

//! A removed replica never answers or takes a role again. Its node may be given a new replica of
//! the group at any time, so that excuses an answer, but only once the node may have had it.

use super::{Promise::RemovalsAreFinal, Report, history::Groups};
use crate::record::{Event, Removal, Roles};
use std::{collections::HashMap, ops::Range};

pub(super) fn check(groups: &Groups, events: &[Event], report: &mut Report) {
    let mut roles: HashMap<u32, Vec<&Roles>> = HashMap::new();
    let mut removals: HashMap<(u32, u64, u64), &Removal> = HashMap::new();
    for event in events {
        match event {
            Event::Roles(seen) => roles.entry(seen.node).or_default().push(seen),
            Event::Removal(removal) => {
                removals.entry((removal.node, removal.group, removal.asked)).or_insert(removal);
            }
            _ => {}
        }
    }
    let disowned = disowned(events);
    report.count("removals acknowledged", removals.len() as u64);
    for removal in removals.into_values() {
        let roles = roles.get(&removal.node).map_or(&[][..], Vec::as_slice);
        let replica = |seen: &Roles| {
            let index = seen.replicas.binary_search_by_key(&removal.group, |r| r.0).ok()?;
            Some(seen.replicas[index].1)
        };
        let is_new = |seen: &Roles| replica(seen).is_some_and(|id| id > removal.bound);

        let early = roles.iter().find(|seen| seen.received < removal.asked && is_new(seen));
        report.require(RemovalsAreFinal, early.is_none(), || {
            format!("{removal:?} leaves out a replica from before it was asked for")
        });
        let late = roles.iter().find(|seen| {
            let is_excused = |(node, when): &(u32, Range<u64>)| {
                *node == seen.node
                    && when.contains(&removal.acknowledged)
                    && when.contains(&seen.sent)
            };
            seen.sent > removal.acknowledged
                && replica(seen).is_some()
                && !is_new(seen)
                && !disowned.iter().any(is_excused)
        });
        report.require(RemovalsAreFinal, late.is_none(), || {
            format!("{removal:?} still had a role at {:?}", late.map(|seen| seen.sent))
        });

        // No new replica can have answered before the last look that found none.
        let returned = roles.iter().filter(|seen| is_new(seen)).map(|seen| seen.sent).min();
        let looks = roles.iter().filter(|seen| returned.is_none_or(|at| seen.received < at));
        let absent_until = looks.map(|seen| seen.sent).max().unwrap_or(0);
        let calls =
            groups.get(&removal.group).into_iter().flatten().flat_map(|history| &history.calls);
        for attempt in calls.flat_map(|call| &call.attempts) {
            if attempt.direct
                && attempt.node == removal.node
                && attempt.sent > removal.acknowledged
                && attempt.received < absent_until
            {
                report.require(RemovalsAreFinal, attempt.outcome.version().is_none(), || {
                    format!("{removal:?} answered: {attempt:?}")
                });
            }
        }
    }
}

/// When a node ran on a disk that had been declared destroyed. Removals were then acknowledged on
/// the operator's word, so it may show roles until it hears of that. It still may not answer.
fn disowned(events: &[Event]) -> Vec<(u32, Range<u64>)> {
    let period = |(index, event): (usize, &Event)| {
        let &Event::Disowned { node, until } = event else { return None };
        let line = format!("cluster destroyed {node} ");
        events[..index].iter().rev().find_map(|event| match event {
            Event::Command(command) if command.succeeded() && command.line.starts_with(&line) => {
                Some((node, command.started..until))
            }
            _ => None,
        })
    };
    events.iter().enumerate().filter_map(period).collect()
}

//! A removed replica never answers or takes a role again. Its node may be given a new replica of
//! the group at any time, so that excuses an answer, but only once the node may have had it.

use super::{Promise::RemovalsAreFinal, Report, history::Groups};
use crate::record::{Cloned, Event, Probe, Removal, Roles};
use std::{collections::HashMap, ops::Range};

/// What one process of a node was seen to do.
struct Process<'a> {
    /// Its id in the record, which for a clone is not its node's.
    alias: u32,
    life: Range<u64>,
    roles: Vec<&'a Roles>,
    probes: Vec<&'a Probe>,
    /// When something else could confirm a removal for it. It may show roles until it hears of that.
    unaware: Vec<Range<u64>>,
}

pub(super) fn check(groups: &Groups, events: &[Event], report: &mut Report) {
    let mut removals: HashMap<(u32, u64, u64), &Removal> = HashMap::new();
    for event in events {
        if let Event::Removal(removal) = event {
            removals.entry((removal.node, removal.group, removal.asked)).or_insert(removal);
        }
    }
    report.count("removals acknowledged", removals.len() as u64);
    let mut processes = HashMap::new();
    for removal in removals.into_values() {
        let node = removal.node;
        for process in &*processes.entry(node).or_insert_with(|| processes_of(node, events)) {
            check_removal(removal, process, groups, report);
        }
    }
}

fn processes_of(node: u32, events: &[Event]) -> Vec<Process<'_>> {
    let clones: Vec<Cloned> = (events.iter())
        .filter_map(|event| if let Event::Cloned(it) = event { Some(*it) } else { None })
        .filter(|clone| clone.node == node)
        .collect();
    let disowned = disowned(events).into_iter().filter(|it| it.0 == node).map(|it| it.1);
    let unaware: Vec<_> = disowned.chain(clones.iter().map(|it| it.from..it.ousted)).collect();
    let process = |(alias, life): (u32, Range<u64>)| {
        let is_its = |node, sent| node == alias && life.contains(&sent);
        let (mut roles, mut probes) = (Vec::new(), Vec::new());
        for event in events {
            match event {
                Event::Roles(seen) if is_its(seen.node, seen.sent) => roles.push(seen),
                Event::Probe(probe) if is_its(probe.node, probe.sent) => probes.push(probe),
                _ => {}
            }
        }
        Process { alias, life, roles, probes, unaware: unaware.clone() }
    };
    let lives = clones.iter().map(|clone| (clone.alias, clone.from..clone.to));
    lives.chain([(node, 0..u64::MAX)]).map(process).collect()
}

fn check_removal(removal: &Removal, process: &Process, groups: &Groups, report: &mut Report) {
    let Process { alias, life, roles, probes, unaware } = process;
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
        let is_excused =
            |when: &Range<u64>| when.contains(&removal.acknowledged) && when.contains(&seen.sent);
        seen.sent > removal.acknowledged
            && replica(seen).is_some()
            && !is_new(seen)
            && !unaware.iter().any(is_excused)
    });
    report.require(RemovalsAreFinal, late.is_none(), || {
        format!("{removal:?} still had a role on {alias} at {:?}", late.map(|seen| seen.sent))
    });

    // No new replica can have answered before the last look that found none.
    let returned = roles.iter().filter(|seen| is_new(seen)).map(|seen| seen.sent).min();
    let looks = roles.iter().filter(|seen| returned.is_none_or(|at| seen.received < at));
    let absent_until = looks.map(|seen| seen.sent).max().unwrap_or(0);
    let was_absent =
        |sent, received| sent > removal.acknowledged.max(life.start) && received < absent_until;
    let calls = groups.get(&removal.group).into_iter().flatten().flat_map(|history| &history.calls);
    for attempt in calls.flat_map(|call| &call.attempts) {
        if attempt.direct && attempt.node == *alias && was_absent(attempt.sent, attempt.received) {
            report.require(RemovalsAreFinal, attempt.outcome.version().is_none(), || {
                format!("{removal:?} answered: {attempt:?}")
            });
        }
    }
    for probe in probes.iter().filter(|probe| probe.group == removal.group) {
        if was_absent(probe.sent, probe.received) {
            report.count("times that a removed replica was asked for its copy", 1);
            report.require(RemovalsAreFinal, !probe.was_served, || {
                format!("{removal:?} served its copy: {probe:?}")
            });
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

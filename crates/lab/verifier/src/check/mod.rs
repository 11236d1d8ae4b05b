//! Judges a record against each promise. It does no I/O and no search.

mod effects;
mod exports;
mod history;
mod moves;
mod order;
mod removals;
mod report;
mod service;

pub use report::{Promise, Report};

use crate::record::Event;
use history::by_group;

/// Checks a whole record.
pub fn check(events: &[Event]) -> Report {
    let mut report = Report::default();
    let (groups, pauses) = (by_group(events), pauses(events));
    report.require(Promise::Service, !groups.is_empty(), || "the record is empty".into());
    for (&group, histories) in &groups {
        for history in histories {
            effects::check(history, &pauses, &mut report);
            order::check_account(history, &mut report);
        }
        order::check_group(group, histories, &mut report);
    }
    for event in events {
        if let Event::Export(export) = event {
            exports::check(&groups, export, &mut report);
        }
    }
    moves::check(events, &mut report);
    removals::check(&groups, events, &mut report);
    service::check(&groups, events, &mut report);
    report
}

fn pauses(events: &[Event]) -> Vec<(u32, u64, u64)> {
    let pause = |event: &Event| match *event {
        Event::Paused { node, from, to } => Some((node, from, to)),
        _ => None,
    };
    events.iter().filter_map(pause).collect()
}

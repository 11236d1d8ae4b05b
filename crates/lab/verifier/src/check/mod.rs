//! Judges a record against each promise. It does no I/O and no search.

mod copies;
mod effects;
mod exports;
mod history;
mod moves;
mod order;
mod removals;
mod report;
mod service;
mod timing;

pub use report::{Promise, Report};

use crate::{books, record::Event};
use history::by_group;
use std::collections::BTreeMap;
use timing::Timing;

/// How many copies a group has.
const REPLICAS: usize = 3;

/// Checks a whole record.
pub fn check(events: &[Event]) -> Report {
    let mut report = Report::default();
    let (groups, timing) = (by_group(events), Timing::new(events));
    report.require(Promise::Service, !groups.is_empty(), || "the record is empty".into());
    let mut payments = BTreeMap::new();
    for event in events {
        if let Event::Books(record) = event {
            books::check(record, &mut report);
            payments = books::writes_by_group(record);
        }
    }
    for (&group, histories) in &groups {
        for history in histories {
            effects::check(history, &timing, &mut report);
            order::check_account(history, &mut report);
        }
        order::check_group(group, histories, payments.get(&group).map_or(0, Vec::len), &mut report);
    }
    for event in events {
        if let Event::Export(export) = event {
            exports::check(&groups, export, &mut report);
        }
    }
    copies::check(&groups, events, &mut report);
    moves::check(events, &mut report);
    removals::check(&groups, events, &mut report);
    service::check(&groups, events, &mut report);
    report
}

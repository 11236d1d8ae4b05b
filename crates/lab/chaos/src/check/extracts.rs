//! Holds what an export or a backup says of an account against the writes that ran.
//!
//! It must be the account as it was at one moment, between the start of the command and its end.

use super::terms::{Event, Invocation, Verdict};
use crate::{
    Violation,
    account::State,
    history::{Extract, Found},
};
use std::collections::HashSet;

/// `events` are in the order of their versions. The `unanswered` writes are those that ran.
pub(super) fn check(
    extract: &Extract,
    events: &[Event],
    unanswered: &[Invocation],
    verdict: &mut Verdict,
) {
    verdict.count("accounts checked in exports and backups", 1);
    if let Some(fault) = fault_in(extract, events, unanswered) {
        let Extract { account, began, ended, state, .. } = extract;
        let detail = format_args!("{account:?} was {state:?} between {began} and {ended}: {fault}");
        verdict.report(Violation::WrongExtract, detail);
    }
}

fn fault_in(extract: &Extract, events: &[Event], unanswered: &[Invocation]) -> Option<String> {
    let entries: HashSet<u64> = extract.entries.iter().copied().collect();
    let writes = || events.iter().filter(|event| event.wrote());
    let is_held = |call: &Invocation| entries.contains(&call.number);
    let held = || writes().map(|write| &write.call).chain(unanswered).filter(|call| is_held(call));
    if held().count() != extract.entries.len() {
        return Some("it has an entry that never ran, or has one twice".into());
    }
    if let Some(call) = held().find(|call| call.sent > extract.ended) {
        return Some(format!("it has {call:?}, which came later"));
    }
    if held().map(|call| call.action.amount()).sum::<i64>() != extract.state.balance {
        return Some("its entries do not add up to its balance".into());
    }
    let newest = writes().rfind(|write| is_held(&write.call));
    let is_due = |write: &&Event| {
        write.returned < extract.began || newest.is_some_and(|it| write.version < it.version)
    };
    if let Some(write) = writes().filter(is_due).find(|write| !is_held(&write.call)) {
        return Some(format!("it lacks {write:?}"));
    }
    let State { holder, last, .. } = extract.state;
    let is_right = match newest.map(|write| (write.call, write.found)) {
        Some((call, Found::Done(found))) if call.number == last => {
            found.after(call.number, call.action) == Ok(extract.state)
        }
        _ if entries.is_empty() => extract.state == State::default(),
        // No answer shows where an unanswered write fell, but any that found it shows what it left.
        _ => {
            let agrees = |event: &Event| match event.found {
                Found::Done(found) if found.last == last => {
                    found == extract.state && !(event.wrote() && is_held(&event.call))
                }
                _ => true,
            };
            unanswered.iter().any(|call| call.number == last && is_held(call))
                && (holder == 0 || entries.contains(&holder))
                && events.iter().all(agrees)
        }
    };
    (!is_right).then(|| "its last entry did not leave it so".into())
}

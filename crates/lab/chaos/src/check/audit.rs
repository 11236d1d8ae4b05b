//! Compares the entries that exist in the end with what clients were told.

use super::requests::{first_unrefused, invocation, too_late};
use super::terms::{Invocation, Setting, Verdict};
use crate::Violation;
use crate::account::ACCOUNTS_PER_GROUP;
use crate::history::{Attempt, Found, Record};
use std::collections::HashSet;

/// An account's final contents.
struct Listing {
    entries: HashSet<u64>,
    balance: i64,
}

/// Returns the writes that ran without being answered, or `None` if a listing is unfinished.
pub(super) fn check(
    records: &[Record],
    setting: &Setting,
    verdict: &mut Verdict,
) -> Option<Vec<Invocation>> {
    let mut unanswered = Vec::new();
    for slot in 0..ACCOUNTS_PER_GROUP {
        let records = records.iter().filter(|record| record.account.slot == slot);
        let Listing { mut entries, balance } = listing(records.clone())?;
        let mut sum = 0;
        for write in records.filter(|record| record.action.writes()) {
            let ran = entries.remove(&write.number);
            sum += if ran { write.action.amount() } else { 0 };
            unanswered.extend(check_write(write, ran, setting, verdict));
        }
        if let Some(number) = entries.iter().next() {
            let detail = format_args!("account {slot} holds entry {number}, never sent to it");
            verdict.report(Violation::WrongValue, detail);
        }
        if sum != balance {
            let detail = format_args!("account {slot} ends at {balance}; its entries sum to {sum}");
            verdict.report(Violation::WrongValue, detail);
        }
    }
    Some(unanswered)
}

fn listing<'history>(records: impl Iterator<Item = &'history Record>) -> Option<Listing> {
    let mut entries = HashSet::new();
    for answer in records.flat_map(|record| &record.attempts).filter_map(Attempt::answer) {
        if let (Some(page), Found::Done(state)) = (&answer.page, answer.found) {
            entries.extend(&page.entries);
            if !page.more {
                return Some(Listing { entries, balance: state.balance });
            }
        }
    }
    None
}

/// Returns the write if it ran without being answered.
fn check_write(
    write: &Record,
    ran: bool,
    setting: &Setting,
    verdict: &mut Verdict,
) -> Option<Invocation> {
    let found = write.attempts.iter().find_map(Attempt::answer).map(|answer| answer.found);
    let violation = match (found, first_unrefused(write), ran) {
        (Some(Found::Done(_)), _, true) | (Some(Found::Aborted(_)), _, false) => return None,
        (Some(Found::Done(_)), _, false) => Violation::LostWrite,
        (Some(Found::Aborted(_)), _, true) | (None, None, true) => Violation::RefusedWriteApplied,
        (None, Some(sent), true) if too_late(write, sent, setting) => Violation::ExpiredRequestRun,
        (None, Some(sent), true) => {
            verdict.count("writes of unknown outcome that ran", 1);
            return Some(invocation(write, sent));
        }
        (None, Some(_), false) => {
            verdict.count("writes of unknown outcome that did not run", 1);
            return None;
        }
        (None, None, false) => {
            verdict.count("writes refused at every attempt", 1);
            return None;
        }
    };
    verdict.report(violation, format_args!("{write:?}"));
    None
}

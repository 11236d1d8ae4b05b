//! Which writes ran, by the closing statements, and whether their clients were told so.

use crate::books::record::{Attempt, Books, Call, Outcome};
use crate::check::{Promise::*, Report};
use std::collections::HashMap;

/// A write that ran.
#[derive(Clone, Copy, Debug)]
pub(super) struct Write<'a> {
    pub(super) time: u64,
    pub(super) call: &'a Call,
}

/// One answer to a read, or one abort.
#[derive(Clone, Copy, Debug)]
pub(super) struct Read<'a> {
    pub(super) answer: &'a Attempt,
    pub(super) call: &'a Call,
}

/// In the order of rule 1. One statement is enough here: the replay then demands it of the others.
pub(super) fn writes(books: &Books) -> Vec<Write<'_>> {
    let changes = books.closing.iter().flat_map(|page| &page.changes);
    let times: HashMap<_, _> = changes.map(|change| (change.token, change.time)).collect();
    let calls = books.calls.iter().filter(|call| call.writes());
    let mut writes: Vec<_> =
        calls.filter_map(|call| Some(Write { time: *times.get(&call.token)?, call })).collect();
    writes.sort_by_key(|write| (write.time, write.call.token));
    writes
}

pub(super) fn reads(books: &Books) -> Vec<Read<'_>> {
    let is_read = |read: &Read| match read.answer.outcome {
        Outcome::Done { .. } => !read.call.writes(),
        Outcome::Aborted { .. } => true,
        Outcome::Refused | Outcome::Unknown => false,
    };
    let calls = books.calls.iter();
    calls
        .flat_map(|call| call.attempts.iter().map(move |answer| Read { answer, call }))
        .filter(is_read)
        .collect()
}

pub(super) fn check(books: &Books, writes: &[Write], report: &mut Report) {
    let times: HashMap<_, _> = writes.iter().map(|it| (it.call.token, it.time)).collect();
    for call in books.calls.iter().filter(|call| call.writes()) {
        let ran = times.get(&call.token);
        let describe = || format!("ran at {ran:?}: {call:?}");
        let mut first = None;
        for Attempt { outcome, received, .. } in &call.attempts {
            match outcome {
                Outcome::Done { time, .. } => report.require(Durable, ran == Some(time), describe),
                Outcome::Aborted { .. } => {
                    report.require(RefusalsHaveNoEffect, ran.is_none(), describe)
                }
                Outcome::Refused | Outcome::Unknown => continue,
            }
            if *received <= call.deadline {
                report.require(AtMostOnce, *first.get_or_insert(outcome) == outcome, describe);
            }
        }
        let has = |is: fn(&Outcome) -> bool| call.attempts.iter().any(|it| is(&it.outcome));
        let is_refused = !has(|it| *it != Outcome::Refused);
        if is_refused {
            report.require(RefusalsHaveNoEffect, ran.is_none(), describe);
        }
        let fate = match ran {
            Some(_) if call.acknowledged().is_some() => "payments acknowledged",
            Some(_) => "payments of unknown outcome that ran",
            None if is_refused => "payments refused",
            None if has(|it| matches!(it, Outcome::Aborted { .. })) => "payments aborted",
            None => "payments of unknown outcome that did not run",
        };
        report.count(fate, (call.legs.len() > 1).into());
    }
    let has_paid = writes.iter().any(|write| write.call.legs.len() > 1);
    report.require(Service, has_paid, || "no payment ran".into());
}

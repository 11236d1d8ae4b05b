//! Compares what each posting was told with what the account holds in the end.

use super::{Promise, Report, history::History, timing::Timing};
use crate::record::{
    Attempt, Audit, Call, FULL_GROUP_BYTES, Outcome, Posting, Token, Work, digest, entry_value,
};
use std::collections::HashMap;

pub(super) fn check(history: &History, timing: &Timing, report: &mut Report) {
    let account = history.account;
    for attempt in history.calls.iter().flat_map(|call| &call.attempts) {
        let is_sound = !matches!(attempt.outcome, Outcome::Malformed(_));
        report.require(Promise::Atomic, is_sound, || format!("account {account}: {attempt:?}"));
        match &attempt.outcome {
            Outcome::Refused(reason) => report.count(&format!("attempts refused as {reason}"), 1),
            Outcome::Unknown => report.count("attempts with an unknown outcome", 1),
            _ => report.count("attempts answered", 1),
        }
    }
    report.require(Promise::Durable, history.audit.is_some(), || {
        format!("account {account} could not be read in the end")
    });
    let Some(audit) = history.audit else { return };
    let runs: HashMap<Token, u64> = audit.runs.iter().copied().collect();
    for (posting, call) in history.postings() {
        check_posting(
            posting,
            call,
            runs.get(&posting.token).copied().unwrap_or(0),
            timing,
            report,
        );
    }
    check_contents(history, audit, &runs, report);
    check_entries_read(history, report);
}

impl History<'_> {
    pub(super) fn postings(&self) -> impl Iterator<Item = (Posting, &Call)> {
        self.calls.iter().filter_map(|&call| match call.work {
            Work::Post(posting) => Some((posting, call)),
            Work::Read { .. } => None,
        })
    }
}

impl Call {
    pub(super) fn first_sent(&self) -> u64 {
        self.attempts.iter().map(|attempt| attempt.sent).min().unwrap_or(u64::MAX)
    }

    pub(super) fn acknowledged(&self) -> Option<u64> {
        let done =
            self.attempts.iter().filter(|attempt| matches!(attempt.outcome, Outcome::Done { .. }));
        done.map(|attempt| attempt.received).min()
    }
}

fn check_posting(posting: Posting, call: &Call, runs: u64, timing: &Timing, report: &mut Report) {
    let breach = || format!("ran {runs} times: {call:?}");
    if call.acknowledged().is_some() {
        report.require(Promise::Durable, runs > 0, breach);
    }
    if call.attempts.len() > 1 || runs > 1 {
        let in_time = call.attempts.iter().filter(|attempt| attempt.received <= call.deadline);
        let mut answers =
            in_time.map(|attempt| &attempt.outcome).filter(|outcome| outcome.version().is_some());
        let first = answers.next();
        report.require(
            Promise::AtMostOnce,
            runs <= 1 && answers.all(|answer| Some(answer) == first),
            breach,
        );
    }
    let may_have_run =
        |attempt: &&Attempt| matches!(attempt.outcome, Outcome::Done { .. } | Outcome::Unknown);
    let was_aborted = |attempt: &Attempt| matches!(attempt.outcome, Outcome::Overdrawn { .. });
    let live: Vec<&Attempt> = call.attempts.iter().filter(may_have_run).collect();
    if live.is_empty() || call.attempts.iter().any(was_aborted) {
        report.require(Promise::RefusalsHaveNoEffect, runs == 0, breach);
    }
    let is_late = |attempt: &Attempt| timing.is_late(call, attempt);
    if call.attempts.iter().any(is_late) && live.iter().all(|attempt| is_late(attempt)) {
        report.require(Promise::Deadlines, runs == 0, breach);
        if call.is_relative && call.first_sent() < call.deadline {
            report.count("postings whose gRPC timeout passed on their way", 1);
        }
    }
    if runs > 0 {
        report.count("postings that ran", 1);
        report.count("postings that ran unacknowledged", call.acknowledged().is_none().into());
        report.count("postings that ran and deleted an entry", posting.deletes.is_some().into());
    }
}

/// The account must hold just what the postings that ran would leave.
pub(super) fn check_contents(
    history: &History,
    audit: &Audit,
    runs: &HashMap<Token, u64>,
    report: &mut Report,
) {
    let account = history.account;
    let ran: Vec<Posting> = history
        .postings()
        .map(|(posting, _)| posting)
        .filter(|p| runs.contains_key(&p.token))
        .collect();
    let expected = (ran.len() as u64, ran.iter().map(|posting| posting.delta).sum::<i64>());
    let found = (audit.state.count, audit.state.balance);
    report.require(Promise::Atomic, found == expected, || {
        format!("account {account}: count and balance are {found:?}, not {expected:?}")
    });
    report.require(
        Promise::Atomic,
        ran.len() == audit.runs.len() && audit.strays.is_empty(),
        || format!("account {account} holds keys that nobody wrote: {:?}", audit.strays),
    );
    let mut entries: HashMap<Token, u64> =
        ran.iter().map(|posting| (posting.token, entry_digest(posting))).collect();
    for token in ran.iter().filter_map(|posting| posting.deletes) {
        entries.remove(&token);
    }
    let kept = ran.iter().filter(|posting| entries.contains_key(&posting.token));
    let is_full = kept.map(|posting| posting.size).sum::<usize>() >= FULL_GROUP_BYTES;
    report.count("accounts that ended with 2 MiB or more", is_full.into());
    for &(token, found) in &audit.entries {
        report.require(Promise::Atomic, entries.remove(&token) == Some(found), || {
            format!("account {account}: entry {token} is wrong, or was deleted")
        });
    }
    report.require(Promise::Durable, entries.is_empty(), || {
        format!("account {account} lacks the entries {:?}", entries.keys())
    });
}

/// A read names an acknowledged entry, which must be there unless a delete may have come first.
fn check_entries_read(history: &History, report: &mut Report) {
    let postings: HashMap<Token, Posting> = history.postings().map(|(p, _)| (p.token, p)).collect();
    let deleters: HashMap<Token, &Call> =
        history.postings().filter_map(|(posting, call)| Some((posting.deletes?, call))).collect();
    for call in &history.calls {
        let Work::Read { entry: Some(token), .. } = call.work else { continue };
        for attempt in &call.attempts {
            let Outcome::Done { entry, .. } = attempt.outcome else { continue };
            let deleter = deleters.get(&token);
            let is_right = match entry {
                None => deleter.is_some_and(|call| call.first_sent() <= attempt.received),
                Some(_) => {
                    entry == postings.get(&token).map(entry_digest)
                        && deleter
                            .and_then(|call| call.acknowledged())
                            .is_none_or(|at| at >= attempt.sent)
                }
            };
            report.require(Promise::Linearizable, is_right, || {
                format!("a wrong entry was read: {call:?}")
            });
        }
    }
}

fn entry_digest(posting: &Posting) -> u64 {
    digest(&entry_value(posting.token, posting.size))
}

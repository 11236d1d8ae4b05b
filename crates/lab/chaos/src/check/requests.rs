//! What can be said of one request from its own attempts.

use super::terms::{Event, Invocation, Setting, Verdict};
use crate::Violation;
use crate::history::{Attempt, Call, Found, Micros, Outcome, Record, Refused};

/// Checks `record`, and adds its answers to `events`.
pub(super) fn check(
    record: &Record,
    setting: &Setting,
    events: &mut Vec<Event>,
    verdict: &mut Verdict,
) {
    verdict.count("requests", 1);
    for attempt in &record.attempts {
        check_attempt(record, attempt, setting, verdict);
    }
    let mut answers: Vec<_> =
        record.attempts.iter().filter_map(|it| Some((it, it.answer()?))).collect();
    answers.sort_by_key(|(attempt, _)| attempt.ended);
    if record.action.writes() && !answers.is_empty() {
        verdict.count("writes answered more than once", usize::from(answers.len() > 1));
        if answers.iter().any(|(_, answer)| *answer != answers[0].1) {
            verdict.report(Violation::ResendDiffers, format_args!("{record:?}"));
        }
        answers.truncate(1);
    }
    for (attempt, answer) in answers {
        // A write's answer may be that of an earlier copy. A read's is its own.
        let sent = if record.action.writes() { first_unrefused(record) } else { None };
        let call = invocation(record, sent.unwrap_or(attempt.sent));
        if too_late(record, call.sent, setting) {
            verdict.report(Violation::ExpiredRequestRun, format_args!("{record:?}"));
        }
        let name = match answer.found {
            Found::Aborted(_) => "writes aborted",
            Found::Done(_) if record.action.writes() => "writes acknowledged",
            Found::Done(_) => "reads answered",
        };
        verdict.count(name, 1);
        let (version, found) = (answer.version, answer.found);
        events.push(Event { call, returned: attempt.ended, version, found });
    }
}

fn check_attempt(record: &Record, attempt: &Attempt, setting: &Setting, verdict: &mut Verdict) {
    verdict.count("attempts", 1);
    verdict.count("attempts by Execute", usize::from(attempt.call == Call::Execute));
    verdict.count("attempts sent expired", usize::from(too_late(record, attempt.sent, setting)));
    match attempt.outcome {
        Outcome::Answered(_) => {}
        Outcome::Refused(Refused::Busy) => verdict.count("attempts refused BUSY", 1),
        Outcome::Refused(Refused::Expired) => verdict.count("attempts refused EXPIRED", 1),
        Outcome::Refused(Refused::NotLeader(_)) => verdict.count("attempts refused NOT_LEADER", 1),
        Outcome::Refused(Refused::Unsent) => {
            return verdict.count("attempts with no connection", 1);
        }
        Outcome::Unknown => verdict.count("attempts with unknown outcome", 1),
        Outcome::Malformed(_) => {
            verdict.report(Violation::MalformedReply, format_args!("{record:?}"));
        }
    }
    // Execute may forward to the leader, so only a Pipeline's answer is surely the node's own.
    let mut removals = setting.removals.get(&verdict.group).into_iter().flatten();
    if attempt.call == Call::Pipeline
        && let Some(removal) =
            removals.find(|it| it.covers(attempt.node, attempt.sent, attempt.ended))
    {
        verdict.count("attempts at removed replicas", 1);
        if attempt.answer().is_some() {
            let detail = format_args!("{attempt:?} after {removal:?}");
            verdict.report(Violation::RemovedReplicaAnswered, detail);
        }
    }
}

/// When the first copy that was not refused was sent.
pub(super) fn first_unrefused(record: &Record) -> Option<Micros> {
    record.attempts.iter().filter(|attempt| !attempt.refused()).map(|attempt| attempt.sent).min()
}

/// Whether a copy sent at `sent` had expired by every node's clock.
pub(super) fn too_late(record: &Record, sent: Micros, setting: &Setting) -> bool {
    sent > record.deadline + setting.clock_error
}

pub(super) fn invocation(record: &Record, sent: Micros) -> Invocation {
    let Record { number, account, action, deadline, .. } = *record;
    Invocation { number, slot: account.slot, action, deadline, sent }
}

//! The service that is promised during and after faults, and what the commands said of it.

use super::{
    Promise, Report,
    history::{Groups, History},
};
use crate::record::{Command, Event, Outcome, SECOND};

/// `status` may not succeed throughout this long, while a group answers nobody.
const MAX_UNREPORTED_OUTAGE: u64 = 10 * SECOND;
/// So few unanswered attempts may only mean that the group was rarely asked.
const MIN_ATTEMPTS_IN_OUTAGE: usize = 20;
/// Exit codes of `quillmark`.
const REFUSED: i32 = 1;
const OUTCOME_UNKNOWN: i32 = 4;

pub(super) fn check(groups: &Groups, events: &[Event], report: &mut Report) {
    let mut statuses = Vec::new();
    let mut demands = Vec::new();
    for event in events {
        match event {
            Event::Demand { why, from, to, excused } => demands.push((why, *from, *to, excused)),
            Event::Misbehaved { at, what } => {
                report.require(Promise::Processes, false, || format!("at {at}: {what}"))
            }
            Event::Note { .. } => report.require(Promise::Processes, true, String::new),
            Event::Command(command) => {
                if let Some(held) = ended_as_promised(command) {
                    report.require(Promise::Commands, held, || format!("{command:?}"));
                }
                if command.line.starts_with("status") {
                    report.count("times that `status` failed", (!command.succeeded()).into());
                    statuses.push(command);
                }
            }
            _ => {}
        }
    }
    statuses.sort_by_key(|status| status.started);
    let (mut slowest, mut longest) = (0, 0);
    for (group, histories) in groups {
        let writes = writes(histories);
        for &(why, from, to, _) in demands.iter().filter(|demand| !demand.3.contains(group)) {
            let served = writes.iter().filter(|write| write.0 >= from).map(|write| write.1).min();
            report.require(Promise::Service, served.is_some_and(|at| at <= to), || {
                format!("group {group} took no write from {from} to {to}, {why}")
            });
            slowest = slowest.max(served.unwrap_or(to).min(to) - from);
        }
        for (from, to) in outages(histories) {
            longest = longest.max(to - from);
            report.require(Promise::Commands, !was_unreported(&statuses, from, to), || {
                format!(
                    "`status` kept succeeding while group {group} answered nobody, from {from} to \
                     {to}. The longest pause in its attempts was {} ms, in which it may have served",
                    longest_pause(histories, from, to) / 1000
                )
            });
        }
    }
    report.count("ms for the slowest group to serve, when service was promised", slowest / 1000);
    report.count("ms in the longest outage of a group, promised or not", longest / 1000);
}

/// To hang or to crash is not to refuse. Only `cluster wait` says no by going on waiting.
fn ended_as_promised(&Command { ref line, code, must_succeed, .. }: &Command) -> Option<bool> {
    match must_succeed {
        Some(true) => Some(code == Some(0)),
        Some(false) => Some(code.map_or(line.starts_with("cluster wait"), |code| code == REFUSED)),
        // It is run throughout the faults, and judged by the outages that it reports.
        None if line.starts_with("status") => None,
        None => Some(matches!(code, Some(0 | REFUSED | OUTCOME_UNKNOWN))),
    }
}

/// When each acknowledged write was first sent, and when it was answered.
fn writes(histories: &[History]) -> Vec<(u64, u64)> {
    let calls = histories.iter().flat_map(History::postings).map(|(_, call)| call);
    let done = calls.filter_map(|call| {
        let done =
            call.attempts.iter().find(|attempt| matches!(attempt.outcome, Outcome::Done { .. }));
        Some((call.first_sent(), done?.received))
    });
    done.collect()
}

/// The stretches in which a group was asked many times, and never answered.
fn outages(histories: &[History]) -> Vec<(u64, u64)> {
    let attempts =
        histories.iter().flat_map(|history| &history.calls).flat_map(|call| &call.attempts);
    let mut ends: Vec<_> = attempts.map(|a| (a.received, a.outcome.version().is_some())).collect();
    ends.sort_unstable();
    let stretches =
        ends.split(|&(_, answered)| answered).filter(|s| s.len() >= MIN_ATTEMPTS_IN_OUTAGE);
    stretches.map(|stretch| (stretch[0].0, stretch[stretch.len() - 1].0)).collect()
}

/// The longest time between `from` and `to` in which no attempt was sent.
fn longest_pause(histories: &[History], from: u64, to: u64) -> u64 {
    let attempts = histories.iter().flat_map(|it| &it.calls).flat_map(|call| &call.attempts);
    let sent = attempts.map(|it| it.sent).filter(|it| (from..to).contains(it));
    let mut times = Vec::from_iter(sent.chain([from, to]));
    times.sort_unstable();
    times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or(0)
}

fn was_unreported(statuses: &[&Command], from: u64, to: u64) -> bool {
    let within: Vec<_> = statuses.iter().filter(|s| s.started >= from && s.ended <= to).collect();
    within.split(|status| !status.succeeded()).any(|run| match run {
        [first, .., last] => last.started - first.started >= MAX_UNREPORTED_OUTAGE,
        _ => false,
    })
}

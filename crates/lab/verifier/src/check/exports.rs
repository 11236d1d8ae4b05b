//! An export or a restored backup holds each group as of one moment, after the command began.

use super::{Promise::Backups, Report, effects, history::Groups, history::History};
use crate::record::{Audit, Export, Outcome, Token};
use std::collections::{HashMap, HashSet};

pub(super) fn check(groups: &Groups, export: &Export, report: &mut Report) {
    report.count("exports and restored backups", 1);
    report.require(Backups, export.strays.is_empty(), || {
        format!("{} keys that nobody wrote, such as `{}`", export.strays.len(), export.strays[0])
    });
    for (group, histories) in groups {
        let mut cut = Cut { last_in: 0, first_out: u64::MAX };
        for history in histories {
            check_account(history, &export.audits[history.account], export, &mut cut, report);
        }
        report.require(Backups, cut.last_in < cut.first_out, || {
            format!("group {group} is not as of one moment: {cut:?}")
        });
    }
}

/// The versions of the acknowledged postings on either side of a group's moment.
#[derive(Debug)]
struct Cut {
    last_in: u64,
    first_out: u64,
}

fn check_account(
    history: &History,
    copy: &Audit,
    export: &Export,
    cut: &mut Cut,
    report: &mut Report,
) {
    let held: HashMap<Token, u64> = copy.runs.iter().copied().collect();
    let ran: HashSet<(Token, u64)> =
        history.audit.iter().flat_map(|audit| audit.runs.iter().copied()).collect();
    let mut contents = Report::default();
    effects::check_contents(history, copy, &held, &mut contents);
    let is_whole = contents.passed()
        && copy.runs.iter().all(|run| ran.contains(run))
        && copy.state.last.map_or(held.is_empty(), |last| held.contains_key(&last));
    report.require(Backups, is_whole, || {
        format!("account {} is not what its postings would leave", history.account)
    });
    report.count("postings in those", held.len() as u64);
    for (posting, call) in history.postings() {
        let is_held = held.contains_key(&posting.token);
        let is_timely = match is_held {
            true => call.first_sent() <= export.to,
            false => call.acknowledged().is_none_or(|at| at >= export.from),
        };
        report.require(Backups, is_timely, || format!("held: {is_held}, {call:?}"));
        for attempt in &call.attempts {
            let Outcome::Done { version, state, .. } = attempt.outcome else { continue };
            match is_held {
                true => cut.last_in = cut.last_in.max(version),
                false => cut.first_out = cut.first_out.min(version),
            }
            let is_last = copy.state.last == Some(posting.token);
            report.require(Backups, is_last == (state.count == copy.state.count), || {
                format!("{:?} does not follow from {call:?}", copy.state)
            });
        }
    }
}

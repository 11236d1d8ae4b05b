//! Rule 4, for the feed: each account's changes in order, at least once, and none behind a watermark.

use super::replay::Replay;
use crate::books::record::{Batch, Books};
use crate::check::{Promise::Feed, Promise::Service, Report};

pub(super) fn check(Books { feed, closing, .. }: &Books, replay: &Replay, report: &mut Report) {
    let due = |time| replay.accounts.iter().map(move |past| past.count_through(time));
    let (mut seen, mut previous): (Vec<_>, _) = (due(feed.after).collect(), feed.after);
    for &Batch { ref changes, watermark } in &feed.batches {
        report.count("changes in the feed compared", changes.len() as u64);
        for &(account, ref change) in changes {
            let past = &replay.accounts[account];
            let mut alike =
                past.count_through(change.time.saturating_sub(1))..past.count_through(change.time);
            let place = alike.find(|&place| past.changes[place] == *change);
            let fits = change.time > feed.after && place.is_some_and(|it| it <= seen[account]);
            report.require(Feed, fits, || {
                format!(
                    "after {} changes of account {account} came {place:?}: {change:?}",
                    seen[account]
                )
            });
            seen[account] = seen[account].max(place.map_or(0, |it| it + 1));
        }
        let lacking = due(watermark).zip(&seen).position(|(due, &seen)| seen < due);
        report.require(Feed, lacking.is_none() && watermark >= previous, || {
            format!(
                "the watermark went from {previous} to {watermark}, past a change of {lacking:?}"
            )
        });
        previous = watermark;
    }
    let end = closing.last().map_or(0, |page| page.through);
    report.require(Service, previous >= end, || {
        format!("the feed stood at {previous}, short of {end}")
    });
}

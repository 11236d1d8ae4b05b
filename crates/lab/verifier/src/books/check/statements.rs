//! Rule 4: statements show exactly the writes of the replay, and are final.

use super::replay::{Past, Replay};
use crate::books::record::{Books, Change, MONEY, Page};
use crate::check::{Promise, Report};

/// Whether each account's history was read to its end.
pub(super) fn are_whole(pages: &[Page], books: &Books) -> bool {
    pages.iter().filter(|page| !page.more).count() == books.accounts.len()
}

pub(super) fn check(books: &Books, replay: &Replay, report: &mut Report) {
    let mut judge = |promise, page: &Page, until: u64| {
        let fault = fault_in(page, &replay.accounts[page.asked.account], until);
        report.count("statements compared with the payments", 1);
        report.count("statements' lines compared", page.changes.len() as u64);
        report.require(promise, fault.is_none(), || {
            let Page { asked, sent, after, through, .. } = page;
            format!(
                "{asked:?}, sent at {sent}, covers ({after}, {through}], {}",
                fault.unwrap_or_default()
            )
        });
    };
    books
        .pages
        .iter()
        .chain(&books.closing)
        .for_each(|page| judge(Promise::History, page, u64::MAX));
    if let Some((time, pages)) = &books.restored {
        pages.iter().for_each(|page| judge(Promise::Backups, page, *time));
        report.require(Promise::Backups, are_whole(pages, books), || {
            "the restored cluster's history could not be read".into()
        });
    }
}

/// The page's cluster has only the writes with times up to `until`.
fn fault_in(page: &Page, past: &Past, until: u64) -> Option<String> {
    let &Page { asked, sent, after, through, more, .. } = page;
    let is_as_asked = [0, after].contains(&asked.after) && [0, through].contains(&asked.through);
    if !is_as_asked || after > through {
        return Some("which is another span".into());
    }
    let [start, end] = [after, through].map(|time| past.count_through(time.min(until)));
    if asked.after == 0 && start > 0 {
        return Some(format!("and has lost {start} changes"));
    }
    if asked.through == 0 && end < past.count_through(until) && past.known_since[end] < sent {
        return Some("and ends before a write that had been acknowledged".into());
    }
    let values = MONEY.map(|key| past.value_at(key, through.min(until)));
    if page.values != values {
        return Some(format!("and has {:?} for {values:?}", page.values));
    }
    let mut span = past.changes[start..end].iter();
    let mut next = || if asked.reverse { span.next_back() } else { span.next() };
    if let Some((shown, truth)) =
        page.changes.iter().map(|it| (it, next())).find(|it| Some(it.0) != it.1)
    {
        return Some(format!("and has {shown:?} for {truth:?}"));
    }
    let (last, left_out) = (page.changes.last(), next());
    let time = |change: Option<&Change>| change.map(|it| it.time);
    let ends_well = match asked.limit as usize {
        0 => last.is_none() && !more,
        limit => {
            let is_within_limit = time(page.changes.get(limit - 1).or(last)) == time(last);
            let may_stop = left_out.is_none() || last.is_some() && time(last) != time(left_out);
            is_within_limit && may_stop && more == left_out.is_some()
        }
    };
    (!ends_well).then(|| format!("and ends with {last:?}, before {left_out:?}, with more: {more}"))
}

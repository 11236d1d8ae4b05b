//! Answers a `Statement`.

use super::{
    BALANCE, Group, RECORD,
    cutoff::Cutoff,
    page::{self, Line, Page, Value},
    preimages, time_of,
};
use crate::{
    keys::Account,
    overlay::{Overlay, Span},
    summary::Summary,
};
use bytes::Bytes;
use prost::Message;
use quillmark_proto::{
    Change, Entry, KeyChange, OpResult, Refusal, Reply, Statement, StatementResult,
    limits::{Invalid, RESULT_BYTES},
    refusal::Reason,
};
use std::ops::RangeInclusive;

const MAX_CHANGES: u32 = 1000;
/// It stops once its changes are this large, which keeps a turn short.
pub(super) const CHANGES_BYTES: usize = 128 << 10;

/// A change, and the places of its keys whose values are still to be found.
pub(super) type Sketch = (Change, Vec<usize>);

/// One that cannot be final yet is [held](Refusal::held), with the group's time.
pub(crate) fn answer(
    account: Account<'_>,
    asked: &Statement,
    summary: &Summary,
    overlay: &mut Overlay<'_>,
) -> Reply {
    let may_have_lost = asked.after < summary.extent.kept_after;
    let cutoff = if may_have_lost { Cutoff::of(account, overlay) } else { Cutoff::default() };
    // A balance is known for as long as no change of its own is lost.
    let is_of_balance = asked.limit == 0
        && asked.keys == [BALANCE]
        && (1..cutoff.kept_after).contains(&asked.through);
    let kept_after = if is_of_balance { cutoff.balance_after } else { cutoff.kept_after };
    let (after, through) = match span(asked, summary, kept_after) {
        Ok(span) => span,
        Err(refusal) => {
            let reply = Reply::from(refusal);
            return Reply { time: if reply.is_held() { summary.time } else { 0 }, ..reply };
        }
    };
    let (settlement, extent) = &mut (summary.settlement, summary.extent);
    let group = Group { overlay, settlement, extent, numbers: summary.numbers };
    let mut past = Past { account, group };
    let (changes, more) = match asked.limit.min(MAX_CHANGES) as usize {
        limit @ 1.. if after < through => past.changes(after + 1..=through, limit, asked.reverse),
        _ => (Vec::new(), false),
    };
    // Copies differ in what they still store of expired pages.
    let time = through.max(cutoff.kept_after);
    let entry = |key: &Bytes| Some(Entry { key: key.clone(), value: past.value_at(key, time)? });
    let values = asked.keys.iter().filter_map(entry).collect();
    let mut result = StatementResult { after, through, changes, more, values };
    while result.encoded_len() > RESULT_BYTES {
        let last = result.changes.last().map(|it| it.time);
        let Some(end) = result.changes.iter().rposition(|it| Some(it.time) != last) else {
            let message =
                "these keys and the changes of one time would exceed 1 MiB: ask for them apart";
            return Refusal::new(Reason::Invalid, message).into();
        };
        result.changes.truncate(end + 1);
        result.more = true;
    }
    Reply::done(OpResult { statement: Some(result.into()), ..OpResult::default() }, through)
}

/// The span, with any 0 filled in.
fn span(
    &Statement { after, through, .. }: &Statement,
    summary: &Summary,
    kept_after: u64,
) -> Result<(u64, u64), Refusal> {
    if through != 0 && after > through {
        return Err(Refusal::new(Reason::Invalid, Invalid::Span.to_string()));
    }
    if [after, through].iter().any(|it| (1..kept_after).contains(it)) {
        let message = format!("this account keeps only its changes after {kept_after}");
        return Err(Refusal::new(Reason::TooOld, message));
    }
    let through = if through == 0 { summary.time.max(after) } else { through };
    if through > summary.final_through() {
        return Err(Refusal::held(false));
    }
    Ok((after.max(kept_after), through))
}

/// One account's settled history.
struct Past<'a, 'b> {
    account: Account<'a>,
    group: Group<'a, 'b>,
}

impl Past<'_, '_> {
    /// The first changes of a span, and whether it has more.
    fn changes(
        &mut self,
        times: RangeInclusive<u64>,
        limit: usize,
        reverse: bool,
    ) -> (Vec<Change>, bool) {
        let is_full = |count, bytes| count >= limit || bytes >= CHANGES_BYTES;
        let (mut sketches, mut bytes, mut more) = (Vec::<Sketch>::new(), 0, false);
        self.scan_changes(times, reverse, &mut |line| {
            let is_tied = sketches.last().is_none_or(|it| it.0.time == line.label.time);
            more = !is_tied && is_full(sketches.len(), bytes);
            if !more {
                sketches.push(sketch(self.account, line));
                bytes += sketches[sketches.len() - 1].0.encoded_len();
            }
            !more
        });
        let (mut changes, mut bytes) = (Vec::<Change>::with_capacity(sketches.len()), 0);
        for sketch in sketches {
            if bytes >= CHANGES_BYTES && changes.last().is_some_and(|it| it.time != sketch.0.time) {
                return (changes, true);
            }
            let change = self.complete(sketch);
            bytes += change.encoded_len();
            changes.push(change);
        }
        (changes, more)
    }

    /// Finds the long values of a change.
    fn complete(&mut self, (mut change, long): Sketch) -> Change {
        for place in long {
            change.keys[place].value = self.unpaged_value_at(&change.keys[place].key, change.time);
        }
        change
    }

    /// Shows `visit` the changes of a span, until it returns false.
    fn scan_changes(
        &self,
        times: RangeInclusive<u64>,
        reverse: bool,
        visit: &mut dyn FnMut(&Line<'_>) -> bool,
    ) {
        // The page that holds the end of the span may be kept under a later time.
        let mut last = *times.end();
        self.scan_pages(last..=u64::MAX, false, &mut |time, _| {
            last = time;
            false
        });
        self.scan_pages(*times.start()..=last, reverse, &mut |_, page| {
            let mut within = page.changes.iter().filter(|it| times.contains(&it.label.time));
            if reverse { within.rev().all(&mut *visit) } else { within.all(&mut *visit) }
        });
    }

    /// Shows `visit` the pages that end in a span, each with its last time, until it returns false.
    fn scan_pages(
        &self,
        times: RangeInclusive<u64>,
        reverse: bool,
        visit: &mut dyn FnMut(u64, Page<'_>) -> bool,
    ) {
        let [start, end] =
            [*times.start(), times.end().saturating_add(1)].map(|it| page::key(self.account, it));
        let overlay = &*self.group.overlay;
        overlay.scan(Span { start: &start, end: &end, reverse }, &mut |key, value| {
            let page = time_of(key).and_then(|time| Some((time, page::decode(time, value)?)));
            overlay.demand(RECORD, page).is_some_and(|(time, page)| visit(time, page))
        });
    }

    fn value_at(&mut self, key: &[u8], time: u64) -> Option<Bytes> {
        let paged = (key == BALANCE).then(|| self.balance_at(time)).flatten();
        paged.unwrap_or_else(|| self.unpaged_value_at(key, time))
    }

    /// `None` if it is long, or if the account has no later change.
    fn balance_at(&self, time: u64) -> Option<Option<Bytes>> {
        let mut found = None;
        self.scan_pages(time.saturating_add(1)..=u64::MAX, false, &mut |_, page| {
            found = page.balance_at(time).map(|it| it.map(Bytes::copy_from_slice));
            false
        });
        found
    }

    fn unpaged_value_at(&mut self, key: &[u8], time: u64) -> Option<Bytes> {
        let has_backlog = self.group.settlement.first_unsettled.is_some();
        match preimages::first_after(self.account, key, time, self.group.overlay) {
            Some(replaced) => replaced.map(Bytes::from),
            None => {
                self.group.settled_value(self.account, key, has_backlog).map(Bytes::copy_from_slice)
            }
        }
    }
}

pub(super) fn sketch(account: Account<'_>, Line { label, keys, .. }: &Line<'_>) -> Sketch {
    let (own, mut long) = (Bytes::copy_from_slice, Vec::new());
    let keys = keys.iter().enumerate().map(|(place, &(key, value, added))| {
        let value = match value {
            Value::Known(value) => value.map(own),
            Value::Long => {
                long.push(place);
                None
            }
        };
        KeyChange { key: own(key), value, delta: added.one(), delta_sum: added.several() }
    });
    let change = Change {
        account: own(account.name),
        time: label.time,
        request_id: own(label.id),
        accounts: label.accounts,
        memo: own(label.memo),
        keys: keys.collect(),
    };
    (change, long)
}

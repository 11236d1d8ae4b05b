//! Answers a `Statement`.

use super::{
    BALANCE, Group, RECORD,
    cutoff::Cutoff,
    page::{self, Line, Page, Value},
    parties::ListedLeg,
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
    Change, ChangedLeg, Entry, KeyChange, OpResult, Refusal, Reply, Statement, StatementResult,
    limits::{Invalid, RESULT_BYTES},
    refusal::Reason,
};
use std::ops::RangeInclusive;

const MAX_CHANGES: u32 = 1000;
/// Each change of one key takes seeks of its own.
const MAX_CHANGES_OF_KEY: u32 = 32;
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
    // Going forwards, the rest of a split time lies at `after` itself.
    let is_resumed = resumed_at(asked).is_some() && !asked.reverse;
    let may_have_lost = asked.after - u64::from(is_resumed) < summary.bounds.kept_after;
    let cutoff = if may_have_lost { Cutoff::of(account, overlay) } else { Cutoff::default() };
    // A balance is known for as long as no change of its own is lost.
    let is_of_balance = asked.limit == 0
        && asked.keys == [BALANCE]
        && (1..cutoff.kept_after).contains(&asked.through);
    let kept_after = if is_of_balance { cutoff.balance_after } else { cutoff.kept_after };
    let (after, through) = match span(asked, is_resumed, summary, kept_after) {
        Ok(span) => span,
        Err(refusal) => {
            let reply = Reply::from(refusal);
            return Reply { time: if reply.is_held() { summary.time } else { 0 }, ..reply };
        }
    };
    let (finalization, bounds) = &mut (summary.finalization, summary.bounds);
    let group = Group { overlay, finalization, bounds, numbers: summary.numbers };
    let mut past = Past { account, group };
    let times = after + u64::from(!is_resumed)..=through;
    let (changes, next_time) = match asked.limit > 0 && !times.is_empty() {
        true => past.changes(times, asked),
        false => (Vec::new(), None),
    };
    let more = next_time.is_some();
    let is_split = more && next_time == changes.last().map(|it| it.time);
    // Copies differ in what they still store of expired pages.
    let time = through.max(cutoff.kept_after);
    let entry = |key: &Bytes| Some(Entry { key: key.clone(), value: past.value_at(key, time)? });
    let values = asked.keys.iter().filter_map(entry).collect();
    let mut result = StatementResult { after, through, changes, more, values, is_split };
    while result.encoded_len() > RESULT_BYTES {
        let last = result.changes.last().map(|it| it.time);
        let Some(end) = result.changes.iter().rposition(|it| Some(it.time) != last) else {
            let message =
                "these keys and the changes of one time would exceed 1 MiB: set `may_split`";
            return Refusal::new(Reason::Invalid, message).into();
        };
        result.changes.truncate(end + 1);
        result.more = true;
    }
    Reply::done(OpResult { statement: Some(result.into()), ..OpResult::default() }, through)
}

/// The time and id of the change that the page before ended with, if that was split.
fn resumed_at(asked: &Statement) -> Option<(u64, &[u8])> {
    let time = if asked.reverse { asked.through } else { asked.after };
    asked.after_request_id.as_deref().filter(|_| time != 0).map(|id| (time, id))
}

/// The span, with any 0 filled in.
fn span(
    &Statement { after, through, .. }: &Statement,
    is_resumed: bool,
    summary: &Summary,
    kept_after: u64,
) -> Result<(u64, u64), Refusal> {
    if through != 0 && after > through {
        return Err(Refusal::new(Reason::Invalid, Invalid::Span.to_string()));
    }
    if [after, through].iter().any(|it| (1..kept_after).contains(it))
        || is_resumed && after == kept_after
    {
        let message = format!("this account keeps only its changes after {kept_after}");
        return Err(Refusal::new(Reason::TooOld, message));
    }
    let through = if through == 0 { summary.time.max(after) } else { through };
    if through > summary.final_through() {
        return Err(Refusal::held(false));
    }
    Ok((after.max(kept_after), through))
}

/// One account's finalized history.
struct Past<'a, 'b> {
    account: Account<'a>,
    group: Group<'a, 'b>,
}

impl Past<'_, '_> {
    /// The first changes of a span, and the time of the next if it has more.
    fn changes(
        &mut self,
        times: RangeInclusive<u64>,
        asked: &Statement,
    ) -> (Vec<Change>, Option<u64>) {
        let only_key = asked.keys.first().filter(|_| asked.of_key);
        let limit = asked.limit.min(only_key.map_or(MAX_CHANGES, |_| MAX_CHANGES_OF_KEY)) as usize;
        let is_full = |last: Option<&Change>, next_time, count, bytes| match last {
            None => false,
            Some(last) if last.time == next_time => asked.may_split && bytes >= CHANGES_BYTES,
            Some(_) => count >= limit || bytes >= CHANGES_BYTES,
        };
        let was_given = |line: &Line<'_>| {
            let own = (line.label.time, line.label.id);
            resumed_at(asked)
                .is_some_and(|last| if asked.reverse { own >= last } else { own <= last })
        };
        let (mut sketches, mut bytes, mut next_time) = (Vec::<Sketch>::new(), 0, None);
        let mut take = |line: &Line<'_>| {
            if only_key.is_some_and(|key| line.keys.iter().all(|it| it.0 != key)) {
                return true;
            }
            if is_full(sketches.last().map(|it| &it.0), line.label.time, sketches.len(), bytes) {
                next_time = Some(line.label.time);
            } else if !was_given(line) {
                sketches.push(sketch(self.account, line));
                bytes += sketches[sketches.len() - 1].0.encoded_len();
            }
            next_time.is_none()
        };
        match only_key {
            None => _ = self.scan_changes(times, asked.reverse, &mut take),
            Some(key) => {
                // The first time may have been given already, and one beyond the limit shows that there is more.
                let order = (asked.reverse, limit + 2);
                let times =
                    preimages::times_of((self.account, key), times, order, self.group.overlay);
                times.into_iter().all(|it| self.scan_changes(it..=it, asked.reverse, &mut take));
            }
        }
        let (mut changes, mut bytes) = (Vec::<Change>::with_capacity(sketches.len()), 0);
        for sketch in sketches {
            if is_full(changes.last(), sketch.0.time, changes.len(), bytes) {
                return (changes, Some(sketch.0.time));
            }
            let change = self.complete(sketch);
            bytes += change.encoded_len();
            changes.push(change);
        }
        (changes, next_time)
    }

    /// Finds the long values of a change.
    fn complete(&mut self, (mut change, long): Sketch) -> Change {
        for place in long {
            change.keys[place].value = self.unpaged_value_at(&change.keys[place].key, change.time);
        }
        change
    }

    /// Shows `visit` the changes of a span, until it returns false. Says whether it took them all.
    fn scan_changes(
        &self,
        times: RangeInclusive<u64>,
        reverse: bool,
        visit: &mut dyn FnMut(&Line<'_>) -> bool,
    ) -> bool {
        // The page that holds the end of the span may be kept under a later time.
        let (mut last, mut took_all) = (*times.end(), true);
        self.scan_pages(last..=u64::MAX, false, &mut |time, _| {
            last = time;
            false
        });
        self.scan_pages(*times.start()..=last, reverse, &mut |_, page| {
            let mut within = page.changes.iter().filter(|it| times.contains(&it.label.time));
            took_all =
                if reverse { within.rev().all(&mut *visit) } else { within.all(&mut *visit) };
            took_all
        });
        took_all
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
        let has_backlog = self.group.finalization.first_unfinalized.is_some();
        match preimages::first_after(self.account, key, time, self.group.overlay) {
            Some(replaced) => replaced.map(Bytes::from),
            None => self
                .group
                .finalized_value(self.account, key, has_backlog)
                .map(Bytes::copy_from_slice),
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
    let (text, mut legs) = (|it| String::from_utf8_lossy(it).into_owned(), Vec::new());
    label.visit_legs(account.name, |ListedLeg { account, currency, delta }| {
        legs.push(ChangedLeg { account: own(account), currency: text(currency), delta });
    });
    let change = Change {
        account: own(account.name),
        time: label.time,
        request_id: own(label.id),
        accounts: label.accounts,
        memo: own(label.memo),
        keys: keys.collect(),
        first_account: own(label.parties.first_account(account.name)),
        caller: text(label.parties.caller),
        legs,
    };
    (change, long)
}

//! Actions as operations, and replies as outcomes.

use crate::account::{Action, State};
use crate::history::{Answer, Found, Outcome, Page, Refused};
use bytes::Bytes;
use quillmark_proto::{Aborted, Entry, Op, OpResult, REFUSAL_TRAILER, Refusal, Reply};
use quillmark_proto::{aborted, refusal::Reason, reply};
use rand::{Rng, RngCore, SeedableRng, rngs::SmallRng};
use std::str::FromStr;

const BALANCE: &str = "balance";
const HOLDER: &str = "holder";
const LAST: &str = "last";
/// Entries' keys begin with this, and sort after the other keys.
const ENTRIES: &str = "posted/";
const PAGE_ENTRIES: u32 = 2000;
/// A write's deciding operation comes last, so that an abort has changes to take back.
const DECIDING_OPERATION: usize = 5;

pub(super) fn operations(number: u64, action: Action) -> Vec<Op> {
    let mut operations = vec![Op::get(BALANCE), Op::get(HOLDER), Op::get(LAST)];
    if action.writes() {
        operations.push(Op::put(LAST, number.to_string()));
        operations.push(Op::put(entry_key(number), entry_value(number)));
    }
    match action {
        Action::Read => {}
        Action::Scan => operations = [BALANCE, HOLDER, LAST].map(scan_for).into(),
        Action::List(from) => operations.push(Op::scan(entry_key(from), "", PAGE_ENTRIES)),
        Action::Post(amount) => operations.push(Op::add(BALANCE, amount, Some(0))),
        Action::Hold => {
            operations.extend([Op::expect_missing(HOLDER), Op::put(HOLDER, number.to_string())]);
        }
        Action::Release => operations.push(Op::delete(HOLDER)),
    }
    operations
}

/// A node may end any scan after one entry, so each key gets a scan of its own.
fn scan_for(key: &'static str) -> Op {
    Op::scan(key, format!("{key}~"), 0)
}

fn entry_key(number: u64) -> String {
    format!("{ENTRIES}{number:012}")
}

/// Follows from the number, so that any listing can be checked byte for byte.
fn entry_value(number: u64) -> Vec<u8> {
    let mut random = SmallRng::seed_from_u64(number);
    let longest = if random.random_ratio(1, 200) { 8192 } else { 100 };
    let mut value = vec![0; random.random_range(0..longest)];
    random.fill_bytes(&mut value);
    value
}

/// The outcome of a request of `operations` operations that got `reply`.
pub(super) fn outcome(action: Action, operations: usize, reply: Reply) -> Outcome {
    let parsed = match &reply.outcome {
        Some(reply::Outcome::Refusal(refusal)) => return refusal_outcome(refusal),
        Some(reply::Outcome::Done(done)) if done.results.len() == operations => {
            parse_done(action, &done.results)
        }
        Some(reply::Outcome::Aborted(aborted)) => {
            parse_abort(action, aborted).map(|current| (Found::Aborted(current), None))
        }
        _ => None,
    };
    match parsed {
        Some((found, page)) => Outcome::Answered(Answer { version: reply.version, found, page }),
        None => Outcome::Malformed(format!("{:.1000}", format!("{reply:?}"))),
    }
}

/// The outcome of an Execute that failed.
pub(super) fn status_outcome(status: &tonic::Status) -> Outcome {
    let Some(name) = status.metadata().get(REFUSAL_TRAILER) else { return Outcome::Unknown };
    let reason = name.to_str().ok().and_then(Reason::from_str_name).unwrap_or_default();
    refusal_outcome(&Refusal::new(reason, status.message()))
}

fn refusal_outcome(refusal: &Refusal) -> Outcome {
    match refusal.reason() {
        Reason::Busy => Outcome::Refused(Refused::Busy),
        Reason::Expired => Outcome::Refused(Refused::Expired),
        Reason::NotLeader => Outcome::Refused(Refused::NotLeader(refusal.leader)),
        Reason::OutcomeUnknown => Outcome::Unknown,
        Reason::Invalid | Reason::Denied | Reason::TooOld | Reason::Unspecified => {
            Outcome::Malformed(format!("{refusal:?}"))
        }
    }
}

fn parse_done(action: Action, results: &[OpResult]) -> Option<(Found, Option<Box<Page>>)> {
    let value = |index: usize, key: &str| match (action, &results[index].entries[..]) {
        (Action::Scan, [entry]) if entry.key == key => Some(Some(&entry.value)),
        (Action::Scan, []) if !results[index].more => Some(None),
        (Action::Scan, _) => None,
        _ => Some(results[index].value.as_ref()),
    };
    let state = State {
        balance: parse_number(value(0, BALANCE)?)?,
        holder: parse_number(value(1, HOLDER)?)?,
        last: parse_number(value(2, LAST)?)?,
    };
    let page = match action {
        Action::List(from) => Some(Box::new(parse_page(from, results.last()?)?)),
        Action::Post(amount) => {
            let sum: i64 = parse_number(Some(results.last()?.value.as_ref()?))?;
            (state.balance.checked_add(amount)? == sum).then_some(None)?
        }
        _ => None,
    };
    Some((Found::Done(state), page))
}

fn parse_abort(action: Action, abort: &Aborted) -> Option<i64> {
    let fits = matches!(
        (action, abort.reason()),
        (Action::Post(..0), aborted::Reason::BelowFloor)
            | (Action::Hold, aborted::Reason::Mismatch)
    );
    (fits && abort.op as usize == DECIDING_OPERATION)
        .then(|| parse_number(abort.current.as_ref()))?
}

fn parse_page(from: u64, result: &OpResult) -> Option<Page> {
    let entries: Vec<u64> = result.entries.iter().map(parse_entry).collect::<Option<_>>()?;
    let starts_well = entries.first().map_or(!result.more, |&first| first >= from);
    let ascends = entries.is_sorted_by(|earlier, later| earlier < later);
    (starts_well && ascends).then_some(Page { entries, more: result.more })
}

fn parse_entry(entry: &Entry) -> Option<u64> {
    let number = str::from_utf8(&entry.key).ok()?.strip_prefix(ENTRIES)?.parse().ok()?;
    (entry.value == entry_value(number)).then_some(number)
}

/// Adds one key of an account to what is known of it. `None` if no client can have written that.
pub(crate) fn take_record(record: &Entry, state: &mut State, entries: &mut Vec<u64>) -> Option<()> {
    let value = Some(&record.value);
    match str::from_utf8(&record.key).ok()? {
        BALANCE => state.balance = parse_number(value)?,
        HOLDER => state.holder = parse_number(value)?,
        LAST => state.last = parse_number(value)?,
        _ => entries.push(parse_entry(record)?),
    }
    Some(())
}

/// A missing key counts as 0.
fn parse_number<T: FromStr + Default>(value: Option<&Bytes>) -> Option<T> {
    value.map_or(Some(T::default()), |text| str::from_utf8(text).ok()?.parse().ok())
}

#[cfg(test)]
mod tests {
    use super::*;
    use quillmark_proto::Done;

    fn outcome_ending_with(action: Action, last: OpResult) -> Outcome {
        let mut results = vec![OpResult::default(); operations(1, action).len() - 1];
        results.push(last);
        let count = results.len();
        let done = Some(reply::Outcome::Done(Done { results }));
        outcome(action, count, Reply { outcome: done, ..Reply::default() })
    }

    #[test]
    fn a_wrong_sum_is_malformed() {
        let post = |sum: &'static str| {
            let result = OpResult { value: Some(sum.into()), ..OpResult::default() };
            outcome_ending_with(Action::Post(5), result)
        };
        assert!(matches!(post("5"), Outcome::Answered(_)));
        assert!(matches!(post("10"), Outcome::Malformed(_)));
    }

    #[test]
    fn a_damaged_entry_is_malformed() {
        let list = |value: Vec<u8>| {
            let entries = vec![Entry { key: entry_key(7).into(), value: value.into() }];
            outcome_ending_with(Action::List(0), OpResult { entries, ..OpResult::default() })
        };
        assert!(matches!(list(entry_value(7)), Outcome::Answered(_)));
        assert!(matches!(list(entry_value(8)), Outcome::Malformed(_)));
    }

    #[test]
    fn only_the_trailer_makes_an_error_a_refusal() {
        assert_eq!(status_outcome(&Refusal::busy(1).into()), Outcome::Refused(Refused::Busy));
        assert_eq!(status_outcome(&tonic::Status::resource_exhausted("")), Outcome::Unknown);
    }
}

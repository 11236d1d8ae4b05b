//! Runs one request's operations, all or nothing.

use crate::{
    keys::{Account, as_entry, as_number},
    numbers::NumberNames,
    overlay::{Changes, Edits, Overlay, Span, Visit, scan_through},
};
use bytes::Bytes;
use prost::Message;
use quillmark_model::{Change, METADATA_GROUP};
use quillmark_proto::{
    Aborted, Add, Done, Entry, OpResult, Refusal, Request, Scan, aborted::Reason, limits, op::Kind,
    refusal, reply::Outcome,
};

const DEFAULT_SCAN_ENTRIES: u32 = 100;
/// Scans stop once a reply is this large, which keeps a turn short.
const SCAN_BYTES: usize = 128 << 10;
/// Leaves room in a batch for the framing around the results.
const RESULT_BYTES: usize = limits::BATCH_BYTES - (4 << 10);

/// The outcome, and the changes to make. There are none unless it is `Done`.
pub(crate) fn run(
    request: &Request,
    overlay: &Overlay<'_>,
    names: &mut NumberNames,
) -> (Outcome, Edits) {
    let account = Account::new(&request.account);
    let (edits, last_read) = Default::default();
    let mut attempt =
        Attempt { overlay, account, names: *names, edits, last_read, result_bytes: 0 };
    let mut results = Vec::with_capacity(request.ops.len());
    for (index, kind) in request.ops.iter().filter_map(|op| op.kind.as_ref()).enumerate() {
        let result = match attempt.run(kind) {
            Ok(result) => result,
            Err(Failure { reason, current }) => {
                let aborted = Aborted { reason: reason.into(), op: index as u32, current, leg: 0 };
                return (Outcome::Aborted(aborted), Edits::default());
            }
        };
        attempt.result_bytes += result.encoded_len();
        // A record of the map can be larger, and goes to no client.
        if attempt.result_bytes > RESULT_BYTES && overlay.group != METADATA_GROUP {
            let refusal = Refusal::new(refusal::Reason::Invalid, "the results would exceed 1 MiB");
            return (Outcome::Refusal(refusal), Edits::default());
        }
        results.push(result);
    }
    *names = attempt.names;
    (Outcome::Done(Done { results }), attempt.edits)
}

struct Failure {
    reason: Reason,
    current: Option<Bytes>,
}

struct Attempt<'a> {
    overlay: &'a Overlay<'a>,
    account: Account,
    names: NumberNames,
    edits: Edits,
    /// The entry that the overlay was last asked for. A guarded write needs it again.
    last_read: Option<Change>,
    result_bytes: usize,
}

impl Attempt<'_> {
    fn run(&mut self, kind: &Kind) -> Result<OpResult, Failure> {
        let mut result = OpResult::default();
        match kind {
            Kind::Get(get) => result.value = self.get(&get.key),
            Kind::Put(put) => self.set(&put.key, Some(put.value.clone())),
            Kind::Delete(delete) => self.set(&delete.key, None),
            Kind::Add(add) => result.value = Some(self.add(add)?),
            Kind::Scan(scan) => result = self.scan(scan),
            Kind::Transact(_) | Kind::Statement(_) | Kind::Step(_) => {}
            Kind::Expect(expect) => {
                let current = self.get(&expect.key);
                if current != expect.value {
                    return Err(Failure { reason: Reason::Mismatch, current });
                }
            }
        }
        Ok(result)
    }

    fn get(&mut self, key: &[u8]) -> Option<Bytes> {
        self.number(key).or_else(|| {
            let key = self.account.key(key);
            let value = self.stored(&key);
            self.last_read = Some((key, value.clone()));
            value
        })
    }

    fn number(&self, key: &[u8]) -> Option<Bytes> {
        self.names.may_contain(key).then(|| self.stored(&self.account.number_key(key)))?
    }

    fn stored(&self, key: &[u8]) -> Option<Bytes> {
        let last_read = || self.last_read.as_ref().filter(|it| it.0 == key).map(|it| &it.1);
        let known = self.edits.changes.get(key).or_else(last_read);
        known.cloned().unwrap_or_else(|| self.overlay.get(key))
    }

    fn replace(&mut self, key: Vec<u8>, old: Option<&[u8]>, new: Option<Bytes>) {
        self.edits.difference.replace(&key, old, new.as_deref());
        self.edits.changes.insert(key, new);
    }

    /// It reads what it replaces, which must be taken from the sums. No key is both a number and an entry.
    fn set(&mut self, key: &[u8], value: Option<Bytes>) {
        let (number, entry_key) = (self.number(key), self.account.key(key));
        let entry = if number.is_none() { self.stored(&entry_key) } else { None };
        if let Some(number) = number {
            self.replace(self.account.number_key(key), Some(&number), None);
        }
        self.replace(entry_key, entry.as_deref(), value);
    }

    fn add(&mut self, add: &Add) -> Result<Bytes, Failure> {
        let number = self.number(&add.key);
        let entry = if number.is_none() { self.stored(&self.account.key(&add.key)) } else { None };
        let current = number.as_ref().or(entry.as_ref());
        let fail = |reason| Failure { reason, current: current.cloned() };
        let text = Bytes::from(sum(current.map(|it| &it[..]), add).map_err(fail)?.to_string());
        self.names.insert(&add.key);
        self.replace(self.account.number_key(&add.key), number.as_deref(), Some(text.clone()));
        if let Some(entry) = entry {
            self.replace(self.account.key(&add.key), Some(&entry), None);
        }
        Ok(text)
    }

    fn scan(&self, scan: &Scan) -> OpResult {
        let start = self.account.key(&scan.start);
        let end =
            if scan.end.is_empty() { self.account.end() } else { self.account.key(&scan.end) };
        let limit = if scan.limit == 0 { DEFAULT_SCAN_ENTRIES } else { scan.limit } as usize;
        let mut result = OpResult::default();
        let mut bytes = self.result_bytes;
        let span = Span { start: &start, end: &end, reverse: scan.reverse };
        let numbers = self.first_numbers(span, limit);
        let entries = |visit: Visit<'_>| self.scan_stored(span, visit);
        scan_through(&numbers, span, entries, &mut |key, value| {
            let found = result.entries.len();
            result.more = found == limit || (found > 0 && bytes >= SCAN_BYTES);
            if !result.more {
                bytes += key.len() + value.len();
                let key = Bytes::copy_from_slice(self.account.strip(key));
                result.entries.push(Entry { key, value: Bytes::copy_from_slice(value) });
            }
            !result.more
        });
        result
    }

    /// The numbers in a range of entries, as if they were entries: more than one reply can hold.
    fn first_numbers(&self, span: Span<'_>, limit: usize) -> Changes {
        let (mut numbers, mut bytes) = (Changes::new(), 0);
        if !self.names.is_empty() {
            let (start, end) = (as_number(span.start), as_number(span.end));
            self.scan_stored(Span { start: &start, end: &end, ..span }, &mut |key, value| {
                let wants_more = numbers.len() < limit && bytes < SCAN_BYTES;
                bytes += key.len() + value.len();
                numbers.insert(as_entry(key), Some(Bytes::copy_from_slice(value)));
                wants_more
            });
        }
        numbers
    }

    fn scan_stored(&self, span: Span<'_>, visit: Visit<'_>) {
        let below = |visit: Visit<'_>| self.overlay.scan(span, visit);
        scan_through(&self.edits.changes, span, below, visit);
    }
}

fn sum(current: Option<&[u8]>, add: &Add) -> Result<i64, Reason> {
    let parse = |text| str::from_utf8(text).ok()?.parse::<i64>().ok();
    let number = current.map_or(Some(0), parse).ok_or(Reason::NotANumber)?;
    let sum = number.checked_add(add.delta).ok_or(Reason::Overflow)?;
    if add.floor.is_some_and(|floor| sum < floor) { Err(Reason::BelowFloor) } else { Ok(sum) }
}

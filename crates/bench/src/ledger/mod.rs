//! The workload's accounts: what is sent to them, and the check of every answer.

mod audit;
mod contents;
mod preload;
mod tally;

pub(crate) use audit::audit;
pub(crate) use contents::BALANCE;
pub(crate) use preload::preload;

use crate::{plan::Seat, record::Checks, scenario::ENTRY_BYTES, target::Answer};
use bytes::Bytes;
use contents::{Key, Name};
use parking_lot::Mutex;
use quillmark_proto::{Op, OpResult, Request};
use tally::{Seen, Tally};

/// How many old entries a read scans.
const SCAN_ENTRIES: u32 = 100;

/// One account in each group that this load machine writes to, in the order of the plan's seats.
pub(crate) struct Books {
    pub accounts: Vec<Account>,
    checks: Mutex<Checks>,
}

pub(crate) struct Account {
    pub seat: Seat,
    name: Name,
    tally: Mutex<Tally>,
}

/// What must be remembered about a request to check its answer.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Stub {
    asked: Asked,
    known_before: u32,
}

#[derive(Debug, Clone, Copy)]
enum Asked {
    Posting { entry: u32 },
    Statement { from: u32 },
}

impl Books {
    pub(crate) fn open(seats: &[Seat], groups: u64) -> Books {
        let names = Name::find(seats.iter().map(|seat| seat.group), groups);
        let account = |(&seat, name)| Account { seat, name, tally: Mutex::default() };
        Books { accounts: seats.iter().zip(names).map(account).collect(), checks: Mutex::default() }
    }

    /// Checks an answer, and says whether the request was carried out correctly.
    pub(crate) fn settle(&self, account: &Account, stub: Stub, answer: &Answer) -> bool {
        let verdict = match (answer, stub.asked) {
            (Answer::Done { results, version }, _) => account.check(stub, results, *version),
            (Answer::Unexpected(what), _) => Err(what.clone()),
            (_, Asked::Statement { .. }) => return false,
            (Answer::Busy | Answer::Refused, Asked::Posting { entry }) => {
                account.tally.lock().refused.push(entry);
                return false;
            }
            (Answer::Unknown, Asked::Posting { entry }) => {
                account.tally.lock().doubt(entry);
                return false;
            }
        };
        verdict.map_err(|reason| self.note_wrong(account, &reason)).is_ok()
    }

    fn note_wrong(&self, account: &Account, reason: &str) {
        let (group, name) = (account.seat.group, account.name.bytes());
        self.checks.lock().note_wrong(format!("group {group}, account {name:?}: {reason}"));
    }
}

impl Account {
    /// A ledger posting: a new entry, guarded against duplicates, and an addition to the balance.
    pub(crate) fn posting(&self, value_bytes: usize, keep: Option<u32>) -> (Request, Stub) {
        let mut tally = self.tally.lock();
        let entry = tally.issue();
        let expired = keep.and_then(|keep| entry.checked_sub(keep));
        tally.deleted_below = tally.deleted_below.max(expired.map_or(0, |expired| expired + 1));
        let stub = Stub { asked: Asked::Posting { entry }, known_before: tally.highest };
        drop(tally);

        let key = Key::Entry(entry).bytes();
        let mut ops = vec![
            Op::expect_missing(key.clone()),
            Op::put(key, self.name.value(Key::Entry(entry), value_bytes)),
            Op::add(BALANCE, 1, None),
        ];
        ops.extend(expired.map(|expired| Op::delete(Key::Entry(expired).bytes())));
        let request_id = Bytes::copy_from_slice(&rand::random::<u128>().to_le_bytes());
        (Request { request_id, ..self.request(ops) }, stub)
    }

    /// A read of the balance and of a page of old entries.
    pub(crate) fn statement(&self) -> (Request, Stub) {
        let from = rand::random_range(0..self.archive_entries());
        let page = Op::scan(Key::Archive(from).bytes(), BALANCE, SCAN_ENTRIES);
        let known_before = self.tally.lock().highest;
        let stub = Stub { asked: Asked::Statement { from }, known_before };
        (self.request(vec![Op::get(BALANCE), page]), stub)
    }

    fn archive_entries(&self) -> u32 {
        self.seat.fill_bytes.div_ceil(ENTRY_BYTES) as u32
    }

    fn request(&self, ops: Vec<Op>) -> Request {
        Request { account: self.name.bytes(), ops, ..Request::default() }
    }

    fn check(&self, stub: Stub, results: &[OpResult], version: u64) -> Result<(), String> {
        let known_before = stub.known_before;
        let seen =
            |op| balance(results.get(op)).map(|balance| Seen { balance, version, known_before });
        match stub.asked {
            Asked::Posting { .. } => self.tally.lock().acknowledge(seen(2)?),
            Asked::Statement { from } => {
                self.tally.lock().read(seen(0)?)?;
                self.check_page(from, results.get(1).ok_or("the scan has no result")?)
            }
        }
    }

    fn check_page(&self, from: u32, page: &OpResult) -> Result<(), String> {
        let right = page.entries.iter().zip((from..).map(Key::Archive)).all(|(entry, key)| {
            entry.key == key.bytes() && entry.value == self.name.value(key, ENTRY_BYTES)
        });
        let end = from + page.entries.len() as u32;
        if right && end > from && page.more == (end < self.archive_entries()) {
            return Ok(());
        }
        Err(format!("the scan from old entry {from} is wrong"))
    }
}

fn balance(result: Option<&OpResult>) -> Result<u32, String> {
    let text = result.and_then(|result| result.value.as_deref());
    let number = text.and_then(|text| str::from_utf8(text).ok()?.parse().ok());
    number.ok_or_else(|| format!("the balance is {text:?}"))
}

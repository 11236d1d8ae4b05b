//! Runs one request's operations, all or nothing.

mod scan;

pub use scan::SCAN_BYTES;

use crate::{
    encoding::{OpenField, Writer, string_key},
    entry::OpRef,
    history::{KeyChange, Trail},
    keys::Account,
    numbers::{self, NumberNames},
    overlay::{Overlay, Slot},
    reply,
};
use bytes::Bytes;
use quillmark_model::{
    METADATA_GROUP,
    section::{ENTRIES, NUMBERS},
};
use quillmark_proto::{
    Aborted, Refusal, aborted::Reason, limits::RESULT_BYTES, refusal, reply::Outcome,
};

/// What came of some operations.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Ending {
    /// All ran, and one was a `Put`, a `Delete` or an `Add`.
    Changed,
    /// They only read, or were aborted or refused.
    Unchanged,
    /// They were refused, since one is of a kind that cannot run here.
    Malformed,
}

/// Makes their changes in the overlay, unless one fails, and notes them in `trail`.
/// `out` then holds just the encoded outcome.
pub(crate) fn run<'a>(
    account: Account<'a>,
    ops: impl Iterator<Item = OpRef<'a>>,
    overlay: &mut Overlay<'_>,
    names: &mut NumberNames,
    trail: Option<&mut Trail>,
    out: &mut Vec<u8>,
) -> Ending {
    out.clear();
    let (savepoint, done) = (overlay.edits.savepoint(), OpenField::new(out, reply::DONE));
    let mut attempt = Attempt {
        overlay,
        account,
        names: *names,
        trail,
        out,
        last: None,
        ending: Ending::Unchanged,
    };
    let Err(failure) = attempt.run_all(ops) else {
        *names = attempt.names;
        done.close(attempt.out);
        return attempt.ending;
    };
    attempt.overlay.edits.roll_back(savepoint);
    attempt.out.clear();
    failure.encode(attempt.out);
    if attempt.ending == Ending::Malformed { Ending::Malformed } else { Ending::Unchanged }
}

/// Reads a key, and returns where it is: among the numbers, or else among the entries. No key is in both.
#[inline]
pub(crate) fn locate(
    account: Account<'_>,
    key: &[u8],
    names: NumberNames,
    overlay: &mut Overlay<'_>,
) -> Slot {
    let number = names.may_contain(key).then(|| overlay.load(NUMBERS, account, key));
    let number = number.filter(|&slot| overlay.edits.value(slot).is_some());
    number.unwrap_or_else(|| overlay.load(ENTRIES, account, key))
}

struct Attempt<'a, 'b, 'c> {
    overlay: &'b mut Overlay<'c>,
    account: Account<'a>,
    names: NumberNames,
    trail: Option<&'b mut Trail>,
    out: &'b mut Vec<u8>,
    /// The last key that was used, and where it is. A guarded write needs it again.
    last: Option<(&'a [u8], Slot)>,
    ending: Ending,
}

impl<'a> Attempt<'a, '_, '_> {
    fn run_all(&mut self, ops: impl Iterator<Item = OpRef<'a>>) -> Result<(), Box<Outcome>> {
        let mut result_bytes = 0;
        for (index, op) in ops.enumerate() {
            let result = OpenField::new(self.out, 1);
            self.run(op, index as u32, result_bytes)?;
            result_bytes += result.close(self.out);
            // A record of the map can be larger, and goes to no client.
            if result_bytes > RESULT_BYTES && self.overlay.group() != METADATA_GROUP {
                return Err(invalid("the results would exceed 1 MiB"));
            }
        }
        Ok(())
    }

    /// Appends the fields of its result.
    #[inline]
    fn run(&mut self, op: OpRef<'a>, index: u32, result_bytes: usize) -> Result<(), Box<Outcome>> {
        match op {
            OpRef::Get { key } => {
                let slot = self.locate(key);
                self.overlay.edits.value(slot).inspect(|value| put_value(self.out, value));
            }
            OpRef::Put { key, value } => self.set(key, Some(value), None),
            OpRef::Delete { key } => self.set(key, None, None),
            OpRef::Add { key, delta, floor } => {
                let slot = self.locate(key);
                let current = self.overlay.edits.value(slot);
                let sum = sum(current, delta, floor).map_err(|why| abort(why, index, current))?;
                let mut digits = itoa::Buffer::new();
                let text = digits.format(sum).as_bytes();
                self.set(key, Some(text), Some(delta));
                put_value(self.out, text);
            }
            OpRef::Expect { key, value } => {
                let slot = self.locate(key);
                let current = self.overlay.edits.value(slot);
                if current != value {
                    return Err(abort(Reason::Mismatch, index, current));
                }
            }
            OpRef::Scan { start, end, limit, reverse } => {
                self.scan(start..end, limit, reverse, result_bytes);
            }
            OpRef::Load(_) | OpRef::Step(_) | OpRef::Malformed => {
                self.ending = Ending::Malformed;
                return Err(invalid("an operation is of no known kind"));
            }
        }
        Ok(())
    }

    fn locate(&mut self, key: &'a [u8]) -> Slot {
        if let Some((_, slot)) = self.last.filter(|it| it.0 == key) {
            return slot;
        }
        self.overlay.edits.release();
        let slot = locate(self.account, key, self.names, self.overlay);
        self.last = Some((key, slot));
        slot
    }

    /// It reads what it replaces, which must be taken from the sums.
    fn set(&mut self, key: &'a [u8], value: Option<&[u8]>, delta: Option<i64>) {
        let (old, edits) = (self.locate(key), &mut *self.overlay.edits);
        let section = if delta.is_some() { NUMBERS } else { ENTRIES };
        self.ending = Ending::Changed;
        if let Some(trail) = &mut self.trail {
            trail.note(KeyChange { key, before: edits.value(old), after: value, delta });
        }
        if edits.key(old)[0] == section {
            return edits.set(old, value);
        }
        edits.set(old, None);
        let new = edits.slot(|out| self.account.write_key(section, key, out));
        edits.overwrite(new, 0, value);
        self.last = Some((key, new));
        if section == NUMBERS {
            self.names.insert(key);
        }
    }
}

#[inline]
fn put_value(result: &mut Vec<u8>, value: &[u8]) {
    result.push(string_key(1));
    result.string(value);
}

#[inline]
fn sum(current: Option<&[u8]>, delta: i64, floor: Option<i64>) -> Result<i64, Reason> {
    let number = numbers::parse(current).ok_or(Reason::NotANumber)?;
    let sum = number.checked_add(delta).ok_or(Reason::Overflow)?;
    if floor.is_some_and(|floor| sum < floor) { Err(Reason::BelowFloor) } else { Ok(sum) }
}

fn abort(reason: Reason, op: u32, current: Option<&[u8]>) -> Box<Outcome> {
    let current = current.map(Bytes::copy_from_slice);
    Box::new(Outcome::Aborted(Aborted { reason: reason.into(), op, current, leg: 0 }))
}

fn invalid(why: &str) -> Box<Outcome> {
    Box::new(Outcome::Refusal(Refusal::new(refusal::Reason::Invalid, why)))
}

//! Runs one request's operations, all or nothing.

mod holds;
mod rules;
mod scan;

pub(crate) use rules::Context;
pub use scan::SCAN_BYTES;

use crate::{
    encoding::OpenField,
    entry::OpRef,
    history::{Added, ChangedKeys, KeyChange},
    keys::Account,
    numbers::{self, NumberNames},
    overlay::{Overlay, Slot},
    reply::{self, put_value},
};
use bytes::Bytes;
use quillmark_model::{
    METADATA_GROUP,
    section::{ENTRIES, NUMBERS},
};
use quillmark_proto::{
    Aborted, Done, OpResult, Refusal, aborted::Reason, limits::RESULT_BYTES, refusal,
    reply::Outcome, rules::BALANCE,
};

/// Results up to this size cost no more than the request that asked for them.
const MAX_SMALL_RESULT_BYTES: usize = 1 << 10;

/// What came of some operations.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Ending {
    /// All ran, and one was a write.
    Changed,
    /// They only read, or were aborted or refused.
    Unchanged,
    /// They were refused, since one is of a kind that cannot run here.
    Malformed,
}

/// Makes their changes in the overlay, unless one fails, and notes them in `changed_keys`.
/// `out` then holds just the encoded outcome. Unless it `puts_numbers`, only an `Add` makes a number.
pub(crate) fn run<'a>(
    (account, context): (Account<'a>, Context<'a>),
    ops: impl Iterator<Item = OpRef<'a>>,
    overlay: &mut Overlay<'_>,
    (names, puts_numbers): (&mut NumberNames, bool),
    changed_keys: Option<&mut ChangedKeys>,
    out: &mut Vec<u8>,
) -> Ending {
    let mut attempt = Attempt {
        changed_keys,
        puts_numbers,
        ..Attempt::new(account, context, overlay, *names, out)
    };
    let (Ok(ending) | Err(ending)) = attempt.run_or_undo(ops).inspect(|_| *names = attempt.names);
    ending
}

/// Leaves the same outcome in `out` as [`run`] would, but changes nothing, and does not read what a
/// `Put` or a `Delete` replaces. It is an error if they fail.
#[inline(never)]
pub(crate) fn dry_run<'a>(
    (account, context): (Account<'a>, Context<'a>),
    ops: impl Iterator<Item = OpRef<'a>>,
    overlay: &mut Overlay<'_>,
    names: NumberNames,
    out: &mut Vec<u8>,
) -> Result<Ending, Ending> {
    let savepoint = overlay.edits.savepoint();
    let result = Attempt { is_dry: true, ..Attempt::new(account, context, overlay, names, out) }
        .run_or_undo(ops);
    overlay.edits.roll_back(savepoint);
    result
}

/// What `GetAccount` finds at a `time`.
pub(crate) fn summarize(
    account: Account<'_>,
    time: u64,
    overlay: &mut Overlay<'_>,
    names: NumberNames,
) -> Outcome {
    let context = Context { time, ..Context::default() };
    match Attempt::new(account, context, overlay, names, &mut Vec::new()).summary() {
        Ok(summary) => {
            let result = OpResult { account: Some(summary.into()), ..OpResult::default() };
            Outcome::Done(Done { results: vec![result] })
        }
        Err(failure) => *failure,
    }
}

/// Whether they might read what they replace, and then fail.
pub(crate) fn may_replace_in_vain<'a>(mut ops: impl Iterator<Item = OpRef<'a>>) -> bool {
    ops.any(OpRef::replaces) && !ops.all(OpRef::replaces)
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
    changed_keys: Option<&'b mut ChangedKeys>,
    out: &'b mut Vec<u8>,
    /// The last key that was used, and where it is. A guarded write needs it again.
    last: Option<(&'a [u8], Slot)>,
    ending: Ending,
    /// Whether it will be undone in any case, so that the sums do not matter.
    is_dry: bool,
    puts_numbers: bool,
    context: Context<'a>,
    /// Whether a rule could decline a change of the balance.
    has_rules_to_check: bool,
    /// Whether it has the locks to sweep expired holds, and there may be some.
    may_sweep: bool,
}

impl<'a, 'b, 'c> Attempt<'a, 'b, 'c> {
    #[inline]
    fn new(
        account: Account<'a>,
        context: Context<'a>,
        overlay: &'b mut Overlay<'c>,
        names: NumberNames,
        out: &'b mut Vec<u8>,
    ) -> Self {
        let ending = Ending::Unchanged;
        let may_be_ruled = names.may_have_rules() || !context.currency.is_empty();
        Attempt {
            overlay,
            account,
            names,
            changed_keys: None,
            out,
            last: None,
            ending,
            is_dry: false,
            puts_numbers: false,
            context,
            has_rules_to_check: may_be_ruled && !context.is_decided,
            may_sweep: false,
        }
    }

    #[inline]
    fn run_or_undo(&mut self, ops: impl Iterator<Item = OpRef<'a>>) -> Result<Ending, Ending> {
        self.out.clear();
        let savepoint = self.overlay.edits.savepoint();
        let done = OpenField::new(self.out, reply::DONE);
        let Err(failure) = self.run_all(ops) else {
            done.close(self.out);
            return Ok(self.ending);
        };
        self.overlay.edits.roll_back(savepoint);
        if self.out.len() > MAX_SMALL_RESULT_BYTES {
            self.overlay.discarded_bytes += self.out.len();
        }
        self.out.clear();
        failure.encode(self.out);
        Err(if self.ending == Ending::Malformed { Ending::Malformed } else { Ending::Unchanged })
    }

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
        if self.may_sweep && self.context.is_decided {
            self.sweep();
        }
        Ok(())
    }

    /// Appends the fields of its result.
    #[inline(always)]
    fn run(&mut self, op: OpRef<'a>, index: u32, result_bytes: usize) -> Result<(), Box<Outcome>> {
        if self.has_rules_to_check {
            match op {
                OpRef::Add { key: BALANCE, delta, .. } => self.check_add(delta, index)?,
                OpRef::Put { key: BALANCE, .. } | OpRef::Delete { key: BALANCE } => {
                    self.check_replacement(index)?;
                }
                _ => {}
            }
        }
        match op {
            OpRef::Get { key } => {
                let slot = self.locate(key);
                self.overlay.edits.value(slot).inspect(|value| put_value(self.out, value));
            }
            OpRef::Put { key, value } if self.is_dry => self.set_unread(key, Some(value)),
            OpRef::Delete { key } if self.is_dry => self.set_unread(key, None),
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
            OpRef::OpenAccount(asked) => self.open_account(asked, index)?,
            OpRef::SetRules(asked) => self.set_rules(asked, index)?,
            OpRef::Hold(asked) => self.hold(asked, index)?,
            OpRef::Release(asked) => self.release(asked, index)?,
            OpRef::Load(_) | OpRef::Step(_) | OpRef::Malformed => {
                self.ending = Ending::Malformed;
                return Err(invalid("an operation is of no known kind"));
            }
        }
        Ok(())
    }

    #[inline(always)]
    fn locate(&mut self, key: &'a [u8]) -> Slot {
        match self.last {
            Some((last, slot)) if std::ptr::eq(last, key) || last == key => slot,
            _ => self.locate_other(key),
        }
    }

    fn locate_other(&mut self, key: &'a [u8]) -> Slot {
        self.overlay.edits.release();
        let slot = locate(self.account, key, self.names, self.overlay);
        self.last = Some((key, slot));
        slot
    }

    #[cold]
    fn set_unread(&mut self, key: &[u8], value: Option<&[u8]>) {
        let (edits, number) = (&mut *self.overlay.edits, self.names.may_contain(key));
        for (section, value) in
            number.then_some((NUMBERS, None)).into_iter().chain([(ENTRIES, value)])
        {
            let slot = edits.slot(|out| self.account.write_key(section, key, out));
            edits.overwrite(slot, 0, value);
        }
        self.last = None;
    }

    /// It reads what it replaces, which must be taken from the sums.
    fn set(&mut self, key: &'a [u8], value: Option<&[u8]>, delta: Option<i64>) {
        let old = self.locate(key);
        let is_number = |value| self.puts_numbers && self.names.calls_for_number(key, value);
        let section =
            if delta.is_some() || value.is_some_and(is_number) { NUMBERS } else { ENTRIES };
        if section == ENTRIES && value.is_some() {
            self.names.note_entry(key);
        }
        self.last = Some((key, self.replace(old, section, key, value, delta)));
    }

    /// The same for a reserved key, whose section is given.
    fn store(&mut self, section: u8, key: &[u8], value: Option<&[u8]>, delta: Option<i64>) {
        let old = locate(self.account, key, self.names, self.overlay);
        self.replace(old, section, key, value, delta);
        self.last = None;
    }

    /// Changes the key that was found in `old`, and returns where it is now.
    #[inline(always)]
    fn replace(
        &mut self,
        old: Slot,
        section: u8,
        key: &[u8],
        value: Option<&[u8]>,
        delta: Option<i64>,
    ) -> Slot {
        let edits = &mut *self.overlay.edits;
        self.ending = Ending::Changed;
        if let Some(changed_keys) = &mut self.changed_keys {
            changed_keys.note(KeyChange {
                key,
                before: edits.value(old),
                after: value,
                added: delta.map_or(Added::Unknown, Added::One),
            });
        }
        if edits.key(old)[0] == section {
            edits.set(old, value);
            return old;
        }
        edits.set(old, None);
        let new = edits.slot(|out| self.account.write_key(section, key, out));
        edits.overwrite(new, 0, value);
        if section == NUMBERS {
            self.names.insert(key);
        }
        new
    }
}

#[inline]
fn sum(current: Option<&[u8]>, delta: i64, floor: Option<i64>) -> Result<i64, Reason> {
    let number = numbers::parse(current).ok_or(Reason::NotANumber)?;
    let sum = number.checked_add(delta).ok_or(Reason::Overflow)?;
    if floor.is_some_and(|floor| sum < floor) { Err(Reason::BelowFloor) } else { Ok(sum) }
}

#[cold]
fn abort(reason: Reason, op: u32, current: Option<&[u8]>) -> Box<Outcome> {
    let current = current.map(Bytes::copy_from_slice);
    Box::new(Outcome::Aborted(Aborted { reason: reason.into(), op, current, leg: 0 }))
}

#[cold]
fn invalid(why: &str) -> Box<Outcome> {
    Box::new(Outcome::Refusal(Refusal::new(refusal::Reason::Invalid, why)))
}

//! All the writes before one moment, in the order in which a flush takes them.

use super::{
    layer::Layer,
    order::{Numbered, sort},
};
use crate::state::keys::{TABLES, Table};
use quillmark_model::{PackedChanges, section};
use std::{hint, sync::Arc};

/// So many changes are brought into the processor's cache together.
const FETCHED_CHANGES: usize = 64;
/// Beyond this much of one, the processor reads ahead by itself.
const FETCHED_BYTES: usize = 512;
const CACHE_LINE_BYTES: usize = 64;

/// The writes that a freeze has set apart.
pub(in crate::state) struct Frozen(pub(super) Vec<Arc<Layer>>);

/// Those to one table.
pub(in crate::state) struct Share<'a> {
    pub(in crate::state) table: Table,
    /// It has only these or only those, in the order in which they were made.
    records: Vec<Numbered<'a>>,
    data: Vec<Stretch<'a>>,
}

/// What one write changes in one table of a copy.
struct Stretch<'a> {
    copy: u64,
    number: u32,
    /// Whether it was made beneath the ledger.
    is_patch: bool,
    packed: &'a [u8],
}

impl Frozen {
    /// In the order of their tables. This goes once through the memory, as it lies.
    pub(in crate::state) fn shares(&self) -> [Share<'_>; TABLES] {
        let mut shares =
            Table::ALL.map(|table| Share { table, records: Vec::new(), data: Vec::new() });
        for write in self.0.iter().flat_map(|layer| layer.writes()) {
            let mut rest = write.data;
            while let Some((table, packed)) = take_stretch(&mut rest) {
                let data = &mut shares[table as usize].data;
                let (number, is_patch) = (data.len() as u32, write.records.is_empty());
                data.push(Stretch { copy: write.copy, number, is_patch, packed });
            }
            for change in PackedChanges::new(write.records) {
                let records = &mut shares[usize::from(change.0[0])].records;
                records.push(Numbered::new(records.len() as u32, change));
            }
        }
        shares
    }
}

/// Takes the first changes, for as long as they are of one table.
fn take_stretch<'a>(packed: &mut &'a [u8]) -> Option<(Table, &'a [u8])> {
    let ((key, _), mut rest) = PackedChanges::split_first(packed)?;
    while let Some(((next, _), after)) = PackedChanges::split_first(rest)
        && Table::of(next) == Table::of(key)
    {
        rest = after;
    }
    Some((Table::of(key), packed.split_off(..packed.len() - rest.len())?))
}

impl Share<'_> {
    /// Shows `add` the last change to each key, by ascending encoded key.
    pub(in crate::state) fn drain(self, mut add: impl FnMut(&[u8], Option<&[u8]>)) {
        let Share { table, records: mut changes, mut data } = self;
        keep_last(&mut changes, |_| true);
        show(&changes, &mut add);

        data.sort_unstable_by_key(|it| u128::from(it.copy) << 32 | u128::from(it.number));
        let (mut ahead, mut fetched, mut key) = (data.chunks(FETCHED_CHANGES), 0, Vec::new());
        for copy in data.chunk_by(|one, next| one.copy == next.copy) {
            changes.clear();
            for stretch in copy {
                if fetched == 0 {
                    fetch(ahead.next().into_iter().flatten().map(|it| it.packed));
                    fetched = FETCHED_CHANGES;
                }
                fetched -= 1;
                for change in PackedChanges::new(stretch.packed) {
                    changes.push(Numbered::new(changes.len() as u32, change));
                }
            }
            let is_patched = copy.iter().any(|it| it.is_patch);
            keep_last(&mut changes, |all| is_patched || !cancel_out(all));
            show(&changes, |rest, value| {
                key.clear();
                key.extend_from_slice(&table.prefix(copy[0].copy));
                key.extend_from_slice(rest);
                add(&key, value);
            });
        }
    }
}

/// Sorts `changes`, and keeps the last to each key, if all those to it `matter`.
fn keep_last(changes: &mut Vec<Numbered<'_>>, matter: impl Fn(&[Numbered<'_>]) -> bool) {
    sort(changes);
    let (mut kept, mut first) = (0, 0);
    for last in 0..changes.len() {
        if changes.get(last + 1).is_none_or(|next| !next.has_key_of(&changes[last])) {
            if matter(&changes[first..=last]) {
                changes[kept] = changes[last];
                kept += 1;
            }
            first = last + 1;
        }
    }
    changes.truncate(kept);
}

/// The ledger sets a record of outcomes only once. So if that was here, no file has one to delete.
fn cancel_out(changes: &[Numbered<'_>]) -> bool {
    let [first, .., last] = changes else { return false };
    matches!((first.change, last.change), (([section::OUTCOMES, ..], Some(_)), (_, None)))
}

fn show(changes: &[Numbered<'_>], mut add: impl FnMut(&[u8], Option<&[u8]>)) {
    for slice in changes.chunks(FETCHED_CHANGES) {
        if changes.len() > FETCHED_CHANGES {
            fetch(slice.iter().flat_map(|it| [it.change.0, it.change.1.unwrap_or_default()]));
        }
        slice.iter().for_each(|it| add(it.change.0, it.change.1));
    }
}

/// The processor can wait for many lines at once in so short a loop.
fn fetch<'a>(parts: impl Iterator<Item = &'a [u8]>) {
    let samples = parts.flat_map(|part| {
        part.iter().take(FETCHED_BYTES).step_by(CACHE_LINE_BYTES).chain(part.last())
    });
    hint::black_box(samples.fold(0, |all, byte| all ^ byte));
}

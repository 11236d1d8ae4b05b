//! All the writes before one moment, in the order in which a flush takes them.

use super::{
    layer::Layer,
    order::{Numbered, sort},
};
use crate::state::keys::{TABLES, Table};
use quillmark_model::{PackedChanges, section};
use quillmark_scheduler::prefetch;
use std::sync::Arc;

/// Memory is asked for so many changes at a time, one such batch before it is used.
const AHEAD: usize = 16;
/// Beyond this much of one, the processor reads ahead by itself.
const FETCHED_BYTES: usize = 512;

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
    /// About the size of its changes, including those that later ones replace.
    pub(in crate::state) fn bytes(&self) -> usize {
        let records =
            self.records.iter().map(|it| PackedChanges::size_of(it.change.0, it.change.1));
        records.chain(self.data.iter().map(|it| it.packed.len())).sum()
    }

    /// Shows `add` the last change to each key, by ascending encoded key.
    pub(in crate::state) fn drain(self, mut add: impl FnMut(&[u8], Option<&[u8]>)) {
        let Share { table, records: mut changes, mut data } = self;
        keep_last(&mut changes, |_| true);
        show(&changes, &mut add);

        data.sort_unstable_by_key(|it| u128::from(it.copy) << 32 | u128::from(it.number));
        let (mut place, mut key) = (0, Vec::new());
        for copy in data.chunk_by(|one, next| one.copy == next.copy) {
            changes.clear();
            for stretch in copy {
                fetch_ahead(&data, place, |it| it.packed);
                place += 1;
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
    for (place, &Numbered { change: (key, value), .. }) in changes.iter().enumerate() {
        // A key lies just before its value.
        fetch_ahead(changes, place, |it| it.change.1.unwrap_or(it.change.0));
        add(key, value);
    }
}

/// Each item is on another page, and the processor waits for a page's address even to prefetch from it.
/// Those waits overlap only if the requests come one right after another.
fn fetch_ahead<'a, T>(items: &[T], place: usize, bytes: impl Fn(&T) -> &'a [u8]) {
    if place.is_multiple_of(AHEAD) {
        let next = || items.iter().skip(place + AHEAD).take(AHEAD).map(&bytes);
        next().for_each(|it| prefetch(&it[..0]));
        next().for_each(|it| prefetch(&it[..it.len().min(FETCHED_BYTES)]));
    }
}

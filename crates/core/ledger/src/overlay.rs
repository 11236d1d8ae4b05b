//! Reading through changes that have not been stored yet.

use crate::{Draft, Sums, scanned::Scanned};
use bytes::Bytes;
use quillmark_model::{Change, CopyId, Data, GroupId};
use std::{
    cell::{LazyCell, RefCell},
    collections::BTreeMap,
    iter,
    ops::Bound,
};
use xxhash_rust::xxh3::xxh3_64;

/// New values by key. `None` is a deletion.
pub(crate) type Changes = BTreeMap<Vec<u8>, Option<Bytes>>;

/// Changes, and what they add to the copy's sums.
#[derive(Default)]
pub(crate) struct Edits {
    pub(crate) changes: Changes,
    pub(crate) difference: Sums,
}

/// Sees one key and value of a scan, and says whether to go on.
pub(crate) type Visit<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> bool;

/// A prefetch gives up beyond this, since it is meant for small requests.
const MAX_PREFETCH_BYTES: usize = 8 << 10;

/// The keys in `[start, end)`, and the order to visit them in.
#[derive(Clone, Copy)]
pub(crate) struct Span<'a> {
    pub(crate) start: &'a [u8],
    pub(crate) end: &'a [u8],
    pub(crate) reverse: bool,
}

impl<'a> Span<'a> {
    pub(crate) fn ascending(start: &'a [u8], end: &'a [u8]) -> Span<'a> {
        Span { start, end, reverse: false }
    }
}

/// A stored copy with drafts on top, and then the changes of the present entry.
pub(crate) struct Overlay<'a> {
    data: &'a dyn Data,
    pub(crate) group: GroupId,
    copy: CopyId,
    drafts: &'a [Draft],
    is_careful: bool,
    edits: Edits,
    prefetch: RefCell<Prefetch>,
    scanned: RefCell<Scanned>,
}

/// What has been read ahead from the store's memory. It is kept here, since the store may evict it.
#[derive(Default)]
struct Prefetch {
    is_under_way: bool,
    has_missed: bool,
    found: Vec<Change>,
    bytes: usize,
}

impl<'a> Overlay<'a> {
    pub(crate) fn new(data: &'a dyn Data, group: GroupId, copy: CopyId) -> Overlay<'a> {
        let (edits, prefetch, scanned) = Default::default();
        Overlay { data, group, copy, drafts: &[], is_careful: false, edits, prefetch, scanned }
    }

    pub(crate) fn over(self, drafts: &'a [Draft], is_careful: bool) -> Overlay<'a> {
        Overlay { drafts, is_careful, ..self }
    }

    pub(crate) fn get(&self, key: &[u8]) -> Option<Bytes> {
        let hash = LazyCell::new(|| xxh3_64(key));
        let in_draft = |Draft { changes, filter, .. }: &'a Draft| {
            if !self.is_careful && !filter.may_contain(|| *hash) {
                return None;
            }
            changes.binary_search_by(|(it, _)| it[..].cmp(key)).ok().map(|at| &changes[at].1)
        };
        match self.edits.changes.get(key).or_else(|| self.drafts.iter().rev().find_map(in_draft)) {
            Some(changed) => changed.clone(),
            None => self.stored(key),
        }
    }

    /// Passes on what is `found`. If that is nothing, the copy is marked as unreadable for `what`.
    pub(crate) fn demand<T>(&self, what: &'static str, found: Option<T>) -> Option<T> {
        if found.is_none() {
            self.data.note_malformed(self.group, what);
        }
        found
    }

    /// Runs `read` without waiting for the store, and keeps what it reads. Returns false, having
    /// shown `read` less than there is, if that would have taken a scan or a read of a file.
    pub(crate) fn prefetch(&self, read: impl FnOnce()) -> bool {
        self.prefetch.borrow_mut().is_under_way = true;
        read();
        let mut prefetch = self.prefetch.borrow_mut();
        prefetch.is_under_way = false;
        !prefetch.has_missed
    }

    /// From now on, a read that would wait finds nothing, and is noted.
    pub(crate) fn stay_in_memory(&self) {
        self.prefetch.borrow_mut().is_under_way = true;
    }

    pub(crate) fn has_missed(&self) -> bool {
        self.prefetch.borrow().has_missed
    }

    fn stored(&self, key: &[u8]) -> Option<Bytes> {
        let mut prefetch = self.prefetch.borrow_mut();
        if let Some((_, value)) = prefetch.found.iter().find(|(found, _)| found == key) {
            return value.clone();
        }
        if !prefetch.is_under_way && self.is_careful {
            return self.data.get_uncached(self.group, self.copy, key);
        }
        if !prefetch.is_under_way {
            return self.data.get(self.group, self.copy, key);
        }
        prefetch.has_missed |= self.is_careful || prefetch.bytes > MAX_PREFETCH_BYTES;
        let cached =
            (!prefetch.has_missed).then(|| self.data.get_cached(self.group, self.copy, key));
        let Some(value) = cached.flatten() else {
            prefetch.has_missed = true;
            return None;
        };
        prefetch.bytes += key.len() + value.as_ref().map_or(0, Bytes::len);
        prefetch.found.push((key.to_vec(), value.clone()));
        value
    }

    pub(crate) fn scan(&self, span: Span<'_>, visit: Visit<'_>) {
        if self.prefetch.borrow().is_under_way {
            return self.prefetch.borrow_mut().has_missed = true;
        }
        let stored = |Span { start, end, reverse }: Span<'_>, visit: Visit<'_>| match reverse {
            false => self.data.scan(self.group, self.copy, start, end, visit),
            true => self.data.scan_reverse(self.group, self.copy, start, end, visit),
        };
        let stored = |visit: Visit<'_>| self.scanned.borrow_mut().scan(span, stored, visit);
        let below = |visit: Visit<'_>| scan_drafts(self.drafts, span, &stored, visit);
        scan_through(&self.edits.changes, span, below, visit);
    }

    /// Makes one change, which adds `weight` to the copy's sums.
    pub(crate) fn set(&mut self, key: Vec<u8>, value: Option<Bytes>, weight: u64) {
        self.edits.difference.add_weight(&key, weight);
        self.edits.changes.insert(key, value);
    }

    pub(crate) fn extend(&mut self, Edits { changes, difference }: Edits) {
        self.edits.difference = self.edits.difference.plus(difference);
        if self.edits.changes.is_empty() {
            self.edits.changes = changes;
        } else {
            self.edits.changes.extend(changes);
        }
    }

    pub(crate) fn into_changes(self) -> (Vec<Change>, Sums) {
        (self.edits.changes.into_iter().collect(), self.edits.difference)
    }
}

/// Scans a span of what is `stored`, as amended by `drafts`.
fn scan_drafts(drafts: &[Draft], span: Span<'_>, stored: &dyn Fn(Visit<'_>), visit: Visit<'_>) {
    for (place, Draft { changes, .. }) in drafts.iter().enumerate().rev() {
        let first_from = |bound: &[u8]| changes.partition_point(|(key, _)| **key < *bound);
        let within = changes.get(first_from(span.start)..first_from(span.end)).unwrap_or_default();
        if !within.is_empty() {
            let below = |visit: Visit<'_>| scan_drafts(&drafts[..place], span, stored, visit);
            return amend(within.iter().map(|(key, it)| (key, it)), span.reverse, below, visit);
        }
    }
    stored(visit);
}

/// Scans a span of what `below` scans, as amended by `changes`.
pub(crate) fn scan_through(
    changes: &Changes,
    Span { start, end, reverse }: Span<'_>,
    below: impl FnOnce(Visit<'_>),
    visit: Visit<'_>,
) {
    if start < end {
        let range = (Bound::Included(start), Bound::Excluded(end));
        amend(changes.range::<[u8], _>(range), reverse, below, visit);
    }
}

/// The same, given just the changes `within` the span, ascending.
fn amend<'a>(
    mut within: impl DoubleEndedIterator<Item = (&'a Vec<u8>, &'a Option<Bytes>)>,
    reverse: bool,
    below: impl FnOnce(Visit<'_>),
    visit: Visit<'_>,
) {
    let mut changed =
        iter::from_fn(|| if reverse { within.next_back() } else { within.next() }).peekable();
    let is_reached = |next: &[u8], key: &[u8]| if reverse { next >= key } else { next <= key };
    let mut wanted = true;
    below(&mut |key, value| {
        let mut replaced = false;
        while wanted
            && let Some((next, change)) = changed.next_if(|(next, _)| is_reached(next, key))
        {
            replaced = next == key;
            wanted = change.as_ref().is_none_or(|value| visit(next, value));
        }
        wanted = wanted && (replaced || visit(key, value));
        wanted
    });
    while wanted && let Some((key, change)) = changed.next() {
        wanted = change.as_ref().is_none_or(|value| visit(key, value));
    }
}

//! Scans of keys with changes on top.

use bytes::Bytes;
use quillmark_model::ChangeRef;
use std::{collections::BTreeMap, iter, ops::Bound};

/// New values by key. `None` is a deletion.
pub(crate) type Changes = BTreeMap<Vec<u8>, Option<Bytes>>;

/// Sees one key and value of a scan, and says whether to go on.
pub(crate) type Visit<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> bool;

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

/// Scans a span of what `below` scans, as amended by `changes`.
pub(crate) fn scan_through(
    changes: &Changes,
    Span { start, end, reverse }: Span<'_>,
    below: impl FnOnce(Visit<'_>),
    visit: Visit<'_>,
) {
    if start < end {
        let range = (Bound::Included(start), Bound::Excluded(end));
        amend(
            changes.range::<[u8], _>(range).map(|(key, it)| (&key[..], it.as_deref())),
            reverse,
            below,
            visit,
        );
    }
}

/// The same, given just the changes `within` the span, ascending.
pub(super) fn amend<'a>(
    mut within: impl DoubleEndedIterator<Item = ChangeRef<'a>>,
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
            wanted = change.is_none_or(|value| visit(next, value));
        }
        wanted = wanted && (replaced || visit(key, value));
        wanted
    });
    while wanted && let Some((key, change)) = changed.next() {
        wanted = change.is_none_or(|value| visit(key, value));
    }
}

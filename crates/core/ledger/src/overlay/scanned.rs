//! What scans have already found in the store, so that they pass over no stretch of it twice.
//!
//! A store steps over deleted keys one by one until it has compacted them, so even a scan for one
//! key can take long. How long differs between replicas, and so may not limit what a write does.

use crate::overlay::{Span, Visit};
use std::{collections::BTreeMap, ops::Bound};

/// More than one request can return.
const MAX_BYTES: usize = 4 << 20;
const OVERHEAD_BYTES: usize = 64;

type Pair = (Vec<u8>, Vec<u8>);

/// It is true for as long as the stored copy does not change.
#[derive(Default)]
pub(crate) struct Scanned {
    /// By their starts. They do not overlap.
    stretches: BTreeMap<Vec<u8>, Stretch>,
    bytes: usize,
}

struct Stretch {
    end: Vec<u8>,
    /// All that is stored in it, ascending.
    pairs: Vec<Pair>,
}

impl Scanned {
    /// Shows `visit` what `stored` would, but asks that only about the parts that are not known.
    pub(crate) fn scan(
        &mut self,
        span: Span<'_>,
        stored: impl Fn(Span<'_>, Visit<'_>),
        visit: Visit<'_>,
    ) {
        if self.bytes > MAX_BYTES {
            *self = Scanned::default();
        }
        let (mut start, mut end) = (span.start.to_vec(), span.end.to_vec());
        while start < end {
            let rest = Span { start: &start, end: &end, ..span };
            let (edge, is_known) = self.first_part(rest);
            let part = match span.reverse {
                false => Span { end: &edge, ..rest },
                true => Span { start: &edge, ..rest },
            };
            if !if is_known { self.replay(part, visit) } else { self.read(part, &stored, visit) } {
                return;
            }
            *if span.reverse { &mut end } else { &mut start } = edge;
        }
    }

    /// How far a scan of `span` goes before it enters or leaves a stretch, and whether it begins in one.
    fn first_part(&self, Span { start, end, reverse }: Span<'_>) -> (Vec<u8>, bool) {
        let within = |from, to| self.stretches.range::<[u8], _>((from, to));
        let (edge, is_known) = if reverse {
            match within(Bound::Unbounded, Bound::Excluded(end)).next_back() {
                Some((first, stretch)) if *stretch.end >= *end => (&first[..], true),
                before => (before.map_or(start, |(_, stretch)| &stretch.end), false),
            }
        } else {
            match within(Bound::Unbounded, Bound::Included(start)).next_back() {
                Some((_, stretch)) if *stretch.end > *start => (&stretch.end[..], true),
                _ => {
                    let after = within(Bound::Excluded(start), Bound::Unbounded).next();
                    (after.map_or(end, |(first, _)| first), false)
                }
            }
        };
        (edge.clamp(start, end).to_vec(), is_known)
    }

    /// Returns whether `visit` wants more.
    fn replay(&self, Span { start, end, reverse }: Span<'_>, visit: Visit<'_>) -> bool {
        let mut earlier =
            self.stretches.range::<[u8], _>((Bound::Unbounded, Bound::Included(start)));
        let pairs = &earlier.next_back().expect("the part lies in a stretch").1.pairs;
        let place = |bound: &[u8]| pairs.partition_point(|(key, _)| **key < *bound);
        let (mut pairs, show) =
            (pairs[place(start)..place(end)].iter(), |(key, value): &Pair| visit(key, value));
        if reverse { pairs.rev().all(show) } else { pairs.all(show) }
    }

    /// Returns whether `visit` wants more. The stretch stops short of a pair that it has declined,
    /// which may be large, and is found again at once.
    fn read(
        &mut self,
        part: Span<'_>,
        stored: &impl Fn(Span<'_>, Visit<'_>),
        visit: Visit<'_>,
    ) -> bool {
        let (mut start, mut end) = (part.start.to_vec(), part.end.to_vec());
        let (mut pairs, mut is_wanted, mut bytes) = (Vec::new(), true, 0);
        stored(part, &mut |key, value| {
            is_wanted = visit(key, value);
            if is_wanted && bytes <= MAX_BYTES {
                bytes += key.len() + value.len() + OVERHEAD_BYTES;
                pairs.push((key.to_vec(), value.to_vec()));
            } else if part.reverse && *start == *part.start {
                start = [key, &[0]].concat();
            } else if !part.reverse && *end == *part.end {
                end = key.to_vec();
            }
            is_wanted
        });
        if start < end {
            if part.reverse {
                pairs.reverse();
            }
            self.bytes += bytes + start.len() + end.len() + OVERHEAD_BYTES;
            self.stretches.insert(start, Stretch { end, pairs });
        }
        is_wanted
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::{
        collection::{btree_set, vec},
        prelude::*,
    };

    proptest! {
        #[test]
        fn any_scans_find_what_the_store_holds(
            keys in btree_set(vec(0..4u8, 0..4), 0..30),
            scans in vec((vec(0..4u8, 0..4), vec(0..4u8, 0..4), any::<bool>(), 1..8usize), 0..30),
        ) {
            let stored = |span: Span<'_>, visit: Visit<'_>| {
                let mut found: Vec<_> =
                    keys.iter().filter(|key| (span.start..span.end).contains(&&key[..])).collect();
                if span.reverse {
                    found.reverse();
                }
                found.into_iter().all(|key| visit(key, key));
            };
            let mut scanned = Scanned::default();
            for (start, end, reverse, limit) in scans {
                let span = Span { start: &start, end: &end, reverse };
                let [mut found, mut expected] = [Vec::new(), Vec::new()];
                let note = |seen: &mut Vec<Pair>, key: &[u8], value: &[u8]| {
                    seen.push((key.to_vec(), value.to_vec()));
                    seen.len() < limit
                };
                scanned.scan(span, stored, &mut |key, value| note(&mut found, key, value));
                stored(span, &mut |key, value| note(&mut expected, key, value));
                prop_assert_eq!(found, expected);
            }
        }
    }
}

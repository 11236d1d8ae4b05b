//! One section of a frozen copy, read a little ahead, so that several can be gone through side by side.

use crate::{ContentChecksum, Scanner};
use std::collections::VecDeque;

const AHEAD_BYTES: usize = 32 << 10;

#[derive(Clone, Default)]
pub(super) struct Section {
    /// Where reading goes on, unless the end has been read.
    next: Option<Vec<u8>>,
    bytes: Vec<u8>,
    /// Where each key begins, where its value does, and where that ends.
    places: VecDeque<[usize; 3]>,
}

impl Section {
    /// One that is not wanted seems empty.
    pub(super) fn new(section: u8, is_wanted: bool) -> Section {
        Section { next: is_wanted.then(|| vec![section]), ..Section::default() }
    }

    /// Sees to it that the first record is at hand, if any is left.
    pub(super) fn fill(&mut self, scan: Scanner<'_>) {
        let Some(start) = self.next.take_if(|_| self.places.is_empty()) else { return };
        self.bytes.clear();
        scan(&start, &[start[0] + 1], &mut |key, value| {
            let at = self.bytes.len();
            self.bytes.extend_from_slice(key);
            self.bytes.extend_from_slice(value);
            self.places.push_back([at, at + key.len(), self.bytes.len()]);
            if self.bytes.len() >= AHEAD_BYTES {
                self.next = Some([key, &[0]].concat());
            }
            self.next.is_none()
        });
    }

    /// The first key, without its section.
    pub(super) fn name(&self) -> Option<&[u8]> {
        self.places.front().map(|&[start, middle, _]| &self.bytes[start + 1..middle])
    }

    /// Takes the first key and its value, and counts those very bytes.
    pub(super) fn take(&mut self, found: &mut Found) -> Option<(&[u8], &[u8])> {
        let [start, middle, end] = self.places.pop_front()?;
        let (key, value) = (&self.bytes[start..middle], &self.bytes[middle..end]);
        found.sums.add(key, value);
        found.bytes += end - start;
        Some((key, value))
    }

    /// The same, but only if it has this name.
    pub(super) fn take_named(&mut self, name: &[u8], found: &mut Found) -> Option<&[u8]> {
        if self.name() == Some(name) { self.take(found).map(|it| it.1) } else { None }
    }
}

/// All the records that have been taken.
#[derive(Clone, Default)]
pub(super) struct Found {
    pub(super) sums: ContentChecksum,
    pub(super) bytes: usize,
}

//! Since when a stream's batches may have waited for its reader. Free of I/O.
//!
//! While a client leaves its replies unread, HTTP/2 goes on taking its batches, and keeps no time for
//! them. A default deadline runs from the arrival, so theirs must run from when the reader stopped.
//! The whole node may stop too, with no notice, while batches wait.

use std::collections::VecDeque;

/// Arrivals this close share a record, which bounds their number.
const CLOSE_MICROS: u64 = 10_000;

#[derive(Debug, Default)]
pub(crate) struct Stalls {
    /// How many bytes of the stream have been read.
    read: u64,
    /// For each stall, how far the bytes reach that may have waited through it, and when it began.
    open: VecDeque<(u64, u64)>,
}

impl Stalls {
    /// The reader has stood still from `since`, and at most `backlog` bytes now wait for it.
    pub(crate) fn note(&mut self, since: u64, backlog: usize) {
        let end = self.read + backlog as u64;
        if self.open.back().is_none_or(|&(earlier, _)| earlier < end) {
            self.open.push_back((end, since));
        }
    }

    /// At most `backlog` bytes wait, and they had all come by `arrival`.
    pub(crate) fn note_backlog(&mut self, arrival: u64, backlog: usize) {
        match self.open.back_mut() {
            Some((end, since)) if arrival.abs_diff(*since) < CLOSE_MICROS => {
                *end = (self.read + backlog as u64).max(*end);
            }
            _ => self.note(arrival, backlog),
        }
    }

    /// Nothing waits any more.
    pub(crate) fn clear(&mut self) {
        self.open.clear();
    }

    /// Counts the next `bytes` as read. Returns when the first stall began that they may have met.
    pub(crate) fn take(&mut self, bytes: usize) -> Option<u64> {
        self.read += bytes as u64;
        while self.open.front().is_some_and(|&(end, _)| end < self.read) {
            self.open.pop_front();
        }
        self.open.front().map(|&(_, since)| since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_ages_only_the_bytes_that_can_have_waited_through_it() {
        let mut stalls = Stalls::default();
        stalls.note(1, 100);
        assert_eq!(stalls.take(50), Some(1));
        stalls.note(2, 100);
        assert_eq!([50, 50, 1].map(|bytes| stalls.take(bytes)), [Some(1), Some(2), None]);
    }
}

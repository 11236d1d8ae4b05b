//! Which spares there are, which one a table should overwrite, and which is freed next. It does no I/O.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

/// Each takes an inode, and a place in every listing of the directory.
const MAX_SPARES: usize = 2048;
const PAGE_BYTES: u64 = 4096;

/// Spares are numbered in the order in which they were made.
pub(crate) type Ticket = u64;

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Spare {
    pub(super) ticket: Ticket,
    pub(super) name: String,
    pub(super) bytes: u64,
    since: Instant,
}

/// What may be kept.
#[derive(Clone, Copy)]
pub(super) struct Limits {
    pub(super) bytes: u64,
    pub(super) age: Duration,
}

#[derive(Default)]
pub(super) struct Pool {
    by_ticket: BTreeMap<Ticket, Spare>,
    by_size: BTreeSet<(u64, Ticket)>,
    bytes: u64,
    /// Those that are being overwritten or freed, and so still hold some of their old bytes.
    leaving: BTreeSet<Ticket>,
    next_ticket: Ticket,
    /// Those that hold data which is being erased, wherever they are.
    erasing: BTreeSet<Ticket>,
}

impl Pool {
    pub(super) fn bytes(&self) -> u64 {
        self.bytes
    }

    pub(super) fn is_empty(&self) -> bool {
        self.by_ticket.is_empty()
    }

    pub(super) fn add(&mut self, name: String, bytes: u64, is_erased: bool, now: Instant) {
        let ticket = self.next_ticket;
        self.erasing.extend(is_erased.then_some(ticket));
        self.by_ticket.insert(ticket, Spare { ticket, name, bytes, since: now });
        self.by_size.insert((bytes, ticket));
        (self.bytes, self.next_ticket) = (self.bytes + bytes, ticket + 1);
    }

    /// The one that is nearest to `bytes`, unless it would have to double, or lose over an eighth.
    /// If spares only ever grew, the large ones would pile up, and be freed whole.
    pub(super) fn take_fitting(&mut self, bytes: u64) -> Option<Spare> {
        let below = self.by_size.range((bytes / 2, 0)..(bytes, 0)).next_back();
        let above = self.by_size.range((bytes, 0)..(bytes + bytes / 8 + PAGE_BYTES, 0)).next();
        let &(size, _) = below.into_iter().chain(above).min_by_key(|it| it.0.abs_diff(bytes))?;
        let &(_, oldest) = self.by_size.range((size, 0)..).next()?;
        self.take(oldest)
    }

    /// One that is being erased, or else the oldest if it may not be kept.
    pub(super) fn take_unwanted(&mut self, limits: Limits, now: Instant) -> Option<Spare> {
        if let Some(&ticket) = self.erasing.difference(&self.leaving).next() {
            return self.take(ticket);
        }
        let (&ticket, oldest) = self.by_ticket.first_key_value()?;
        let is_unwanted = self.bytes > limits.bytes
            || self.by_ticket.len() > MAX_SPARES
            || now.saturating_duration_since(oldest.since) >= limits.age;
        if is_unwanted { self.take(ticket) } else { None }
    }

    fn take(&mut self, ticket: Ticket) -> Option<Spare> {
        let spare = self.by_ticket.remove(&ticket)?;
        self.by_size.remove(&(spare.bytes, ticket));
        self.bytes -= spare.bytes;
        self.leaving.insert(ticket);
        Some(spare)
    }

    /// None of the old bytes of a spare that was taken are left.
    pub(super) fn note_gone(&mut self, ticket: Ticket) {
        self.leaving.remove(&ticket);
        self.erasing.remove(&ticket);
    }

    /// Makes all present spares unwanted.
    pub(super) fn erase(&mut self) {
        self.erasing.extend(self.by_ticket.keys().chain(&self.leaving));
    }

    pub(super) fn is_erased(&self) -> bool {
        self.erasing.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const AMPLE: Limits = Limits { bytes: u64::MAX, age: Duration::MAX };

    fn pool_of(sizes: &[u64], now: Instant) -> Pool {
        let mut pool = Pool::default();
        sizes.iter().for_each(|&bytes| pool.add(String::new(), bytes, false, now));
        pool
    }

    #[test]
    fn a_table_takes_the_nearest_spare_unless_that_is_far_off() {
        let mut pool = pool_of(&[10, 60, 90, 104, 120].map(|it| it << 20), Instant::now());
        let taken = [(); 4].map(|()| pool.take_fitting(100 << 20).map(|it| it.bytes >> 20));
        assert_eq!((taken, pool.bytes() >> 20), ([Some(104), Some(90), Some(60), None], 130));
    }

    #[test]
    fn the_oldest_go_while_there_are_too_many_or_they_are_too_old() {
        let now = Instant::now();
        let mut pool = pool_of(&[30, 20, 10], now);
        let limits = Limits { bytes: 30, age: Duration::from_secs(5) };
        let taken = [now, now, now + limits.age].map(|at| pool.take_unwanted(limits, at));
        assert_eq!(taken.map(|it| it.map(|it| it.bytes)), [Some(30), None, Some(20)]);

        let mut pool = pool_of(&[1; MAX_SPARES + 1], now);
        assert_eq!([(); 2].map(|()| pool.take_unwanted(AMPLE, now).is_some()), [true, false]);
    }

    #[test]
    fn an_erasure_ends_once_every_earlier_spare_is_overwritten_or_freed() {
        let now = Instant::now();
        let mut pool = pool_of(&[10, 100], now);
        let reused = pool.take_fitting(100).unwrap();
        pool.erase();
        pool.add(String::new(), 5, false, now);
        let freed = pool.take_unwanted(AMPLE, now).unwrap();
        assert_eq!(pool.take_unwanted(AMPLE, now), None);
        pool.note_gone(freed.ticket);
        assert!(!pool.is_erased());
        pool.note_gone(reused.ticket);
        assert!(pool.is_erased());
    }
}

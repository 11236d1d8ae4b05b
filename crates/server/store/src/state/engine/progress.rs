//! Whether a flush can take its time.
//!
//! A burst of writing holds up the log's syncs. So a flush goes only as fast as it must to end before the writes
//! that arrive meanwhile have filled their room, as PostgreSQL spreads a checkpoint over the log's growth.

use std::time::Instant;

/// How far one of a flush's threads has got with its bytes.
pub(super) struct Progress {
    pub(super) began: Instant,
    done: usize,
    /// Where the table that it is writing ends.
    table_end: usize,
    total: usize,
}

impl Progress {
    pub(super) fn of(total: usize) -> Progress {
        Progress { began: Instant::now(), done: 0, table_end: 0, total }
    }

    /// The last table counts as whole, though it may have written less, since overwritten values are left out.
    pub(super) fn begin_table(&mut self, bytes: usize) {
        (self.done, self.table_end) = (self.table_end, self.table_end + bytes);
    }

    pub(super) fn advance(&mut self, bytes: usize) {
        self.done = self.table_end.min(self.done + bytes);
    }

    /// Whether it is further on than the new writes are, which have filled this `part` of their room.
    pub(super) fn is_ahead_of(&self, part: f64) -> bool {
        part < self.done as f64 / self.total as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A flush of 1,000 bytes, in steps. It writes 1 in each while it is ahead, and otherwise 20.
    /// Returns how full the new writes' room is at its end, and the most that it wrote in 50 steps.
    fn flush_beside(part_in_each_step: f64) -> (f64, usize) {
        let (mut progress, mut part, mut written) = (Progress::of(1_000), 0.0, Vec::new());
        progress.begin_table(1_000);
        while progress.done < progress.total {
            let bytes = if progress.is_ahead_of(part) { 1 } else { 20 };
            progress.advance(bytes);
            written.push(bytes);
            part += part_in_each_step;
        }
        (part, written.chunks(50).map(|it| it.iter().sum()).max().unwrap())
    }

    #[test]
    fn a_flush_ends_in_time_and_goes_hardly_faster_than_that_needs() {
        for (part_in_each_step, needed) in [(0.0, 50), (0.002, 100), (0.01, 500)] {
            let (part, most) = flush_beside(part_in_each_step);
            assert!(part <= 1.02 && most <= needed + 20, "{part}, {most}");
        }
    }

    #[test]
    fn a_table_that_was_mostly_overwritten_counts_as_whole_once_it_has_ended() {
        let mut progress = Progress::of(1_000);
        progress.begin_table(600);
        progress.advance(10);
        assert!(!progress.is_ahead_of(0.5));
        progress.begin_table(400);
        assert!(progress.is_ahead_of(0.5));
        progress.advance(5_000);
        assert!(!progress.is_ahead_of(1.0));
    }
}

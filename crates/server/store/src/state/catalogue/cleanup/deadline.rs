//! Spreads the purge of lingering copies over the second half of their time.
//!
//! Merges have the first half to drop them for nothing. The files that are left are then rewritten
//! earliest deadline first, at the least steady rate that meets every deadline.

use super::{Cleanup, lingering::unix_seconds};
use crate::state::{
    file::File,
    keys::Table,
    tables::compaction::{
        pace::{MIN_BYTES_PER_SECOND, Speed},
        step::bound_to,
    },
};
use std::{
    cmp::Reverse,
    mem,
    time::{Duration, Instant},
};

/// A longer pause is not made up for at once. It raises the rate instead.
const MAX_PAUSE: Duration = Duration::from_secs(30);

/// The bytes that may be rewritten now, and when that was worked out.
pub(super) struct Allowance(f64, Instant);

impl Default for Allowance {
    fn default() -> Allowance {
        Allowance(0.0, Instant::now())
    }
}

impl Cleanup {
    /// Rewrites the files whose turn has come. `None` once closed.
    pub(super) fn purge_by_deadline(&self, Allowance(bytes, at): &mut Allowance) -> Option<()> {
        let pause = mem::replace(at, Instant::now()).elapsed().min(MAX_PAUSE);
        let (tables, due) = (&self.engine.tables, self.due_files());
        let rate = least_rate(due.iter().map(|(seconds, _, file)| (*seconds, file.bytes)));
        *bytes = bytes.min(0.0) + rate * pause.as_secs_f64();
        for (_, table, file) in &due {
            let inputs = bound_to(&tables.compaction.files(*table), file).to_vec();
            if *bytes <= 0.0 || tables.disk_space().is_short() || tables.has_damaged_file() {
                break;
            } else if !inputs.is_empty() {
                *bytes -= file.bytes as f64;
                // If a merge has taken the file, that drops the copies instead.
                let speed = Speed::BytesPerSecond(rate.max(MIN_BYTES_PER_SECOND));
                tables.compact(&Vec::from_iter(&inputs), file.level, u64::MAX, speed)?;
            }
        }
        Some(())
    }

    /// Those that hold a copy in the second half of its time, each with the seconds that are left, most urgent first.
    fn due_files(&self) -> Vec<(u64, Table, File)> {
        let left = self.lingering.in_second_half(unix_seconds());
        let (numbers, mut due) = (left.keys().copied().collect(), Vec::new());
        for table in Table::DATA.into_iter().filter(|_| !left.is_empty()) {
            for file in self.engine.tables.compaction.files(table).iter() {
                let held = self.lingering.held_in(file, &numbers).into_iter();
                due.extend(held.map(|it| left[&it]).min().map(|it| (it, table, file.clone())));
            }
        }
        // From the bottom up, as any purge goes.
        due.sort_by_key(|(seconds, _, file)| (*seconds, Reverse(file.level)));
        due
    }
}

/// In bytes a second, given the seconds that are left for each file and its size, by ascending deadline.
fn least_rate(files: impl Iterator<Item = (u64, u64)>) -> f64 {
    let rates = files.scan(0, |total, (seconds, bytes)| {
        *total += bytes;
        Some(*total as f64 / seconds.max(1) as f64)
    });
    rates.fold(0.0, f64::max)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Options,
        directory::Directory,
        state::{
            State,
            garbage::{Garbage, Leftover, Reason},
        },
    };
    use quillmark_model::{CopyId, Data, section::ENTRIES};

    #[test]
    fn the_rate_is_that_of_the_tightest_deadline() {
        assert_eq!(least_rate([(10, 100), (100, 100)].into_iter()), 10.0);
        assert_eq!(least_rate([(10, 100), (20, 900)].into_iter()), 50.0);
        assert_eq!(least_rate([].into_iter()), 0.0);
    }

    #[test]
    fn files_are_rewritten_a_few_at_a_time_and_only_in_the_second_half() {
        let (path, options) = (tempfile::tempdir().unwrap(), Options::new(1));
        let directory = Directory::open(path.path(), &options).unwrap();
        let state = State::open(&directory, &options).unwrap();
        let (copy, cleanup, keys) =
            (CopyId::BOOTSTRAP, state.cleanup(), [0, 1, 2].map(|it| [ENTRIES, it]));
        for key in &keys {
            (1..=2).for_each(|group| state.patch(group, copy, [(&key[..], Some(&b"value"[..]))]));
            state.engine().flush();
        }
        let last_file =
            state.tables().compaction.files(Table::Entries).iter().map(File::number).max();
        let held = |group| keys.iter().filter(|key| state.get(group, copy, *key).is_some()).count();
        let turn_after = |quarters: u64| {
            let since = unix_seconds() - options.max_lingering.as_secs() / 4 * quarters;
            let leftover = Leftover { since, last_file: last_file.unwrap(), bytes: 1 };
            let garbage = Garbage { group: 1, copy, reason: Reason::Lingering(leftover) };
            cleanup.lingering.add(garbage, leftover);
            cleanup.drop_copies(&<_>::default());
            let mut allowance = Allowance(0.0, Instant::now() - Duration::from_millis(1));
            cleanup.purge_by_deadline(&mut allowance).unwrap();
            held(1)
        };
        assert_eq!([1, 3, 3, 3].map(turn_after), [3, 2, 1, 0]);
        assert_eq!(held(2), 3);
    }
}

//! Carries out one merge, a step at a time.

use super::{
    BOTTOM, FILES_PER_STEP, File, RECHECK_INTERVAL, RETRY_INTERVAL, Speed, Table,
    plan::{Levels, Stack},
    step::{self, Step, next_step},
};
use crate::state::tables::Tables;
use std::sync::Arc;

const MAX_WIDENING_DEBT: u32 = 18;

impl Tables {
    /// Merges all of a table, so that no file holds what has been overwritten or deleted so far.
    /// It waits for the readers that could still see that. `None` once closed.
    pub(in crate::state) fn merge_whole(&self, table: Table) -> Option<()> {
        let (shared, latest) = (&self.compaction.shared, self.database.db.latest_sequence_number());
        while self.seen_by_all() < latest {
            shared.pause(RETRY_INTERVAL)?;
        }
        loop {
            let mut idle = shared.wait(|it| it.claimed[table as usize].is_empty())?;
            let Some(top) = idle.files[table as usize].first().map(|it| it.level) else {
                return Some(());
            };
            idle.claimed[table as usize].push(top..=BOTTOM);
            // Only a merge that comes to its end, with no step left out, takes this back.
            idle.has_skipped[table as usize] = true;
            drop(idle);
            self.take_steps(table, &mut Some(BOTTOM))?;
            let has_skipped = self.compaction.change(|shared| {
                shared.claimed[table as usize].retain(|it| *it.end() != BOTTOM);
                shared.has_skipped[table as usize]
            });
            if !has_skipped {
                return Some(());
            }
            shared.pause(RECHECK_INTERVAL)?;
        }
    }

    /// Merges `levels`, which must have been claimed, and gives up the claim. `None` once closed.
    pub(super) fn merge(&self, table: Table, levels: Levels) -> Option<()> {
        let mut claim = Some(*levels.end());
        self.take_steps(table, &mut claim)?;
        let is_own = |it: &Levels| Some(*it.end()) == claim;
        self.compaction.change(|shared| shared.claimed[table as usize].retain(|it| !is_own(it)));
        Some(())
    }

    /// The levels for the next step of the merge whose `claim` ends at that level. On a full disk it
    /// may be widened, or be given to the merge into the bottom, and then there are none.
    fn renew_claim(&self, table: Table, claim: &mut Option<i32>) -> Option<Levels> {
        let (compaction, room, end) = (&self.compaction, self.disk_space(), (*claim)?);
        let mut shared = compaction.shared.lock();
        let files = Arc::clone(&shared.files[table as usize]);
        // Wide steps need more room, and put off the narrow merges that flushes may wait for.
        let may_widen = room.calls_for_wide_merges()
            && !shared.has_skipped[table as usize]
            && compaction.debt() < MAX_WIDENING_DEBT;
        let claimed = &mut shared.claimed[table as usize];
        let own = claimed.iter().find(|it| *it.end() == end).expect("it has a claim").clone();
        let is_other = |it: &Levels| ![end, BOTTOM].contains(it.end());
        let widen = || {
            let damaged = self.damaged_levels(&files).map(|level| level..=level);
            let barred =
                Vec::from_iter(claimed.iter().filter(|it| is_other(it)).cloned().chain(damaged));
            Stack::of(&files).widen(&own, &barred)
        };
        let Some(wider) = may_widen.then(widen).flatten() else { return Some(own) };
        let is_given = end != BOTTOM && claimed.iter().any(|it| *it.end() == BOTTOM);
        claimed.retain(is_other);
        claimed.push(wider.clone());
        *claim = (!is_given).then_some(BOTTOM);
        claim.map(|_| wider)
    }

    fn take_steps(&self, table: Table, claim: &mut Option<i32>) -> Option<()> {
        let compaction = &self.compaction;
        let (mut done, mut has_skipped) = (Vec::new(), false);
        while let Some(levels) = &self.renew_claim(table, claim) {
            let files = compaction.files(table);
            // Trying again would fail for ever, and the runs above would wait for this merge.
            if self.damaged_levels(&files).any(|level| levels.contains(&level)) {
                return Some(());
            }
            let promised_bytes = compaction.shared.lock().running_bytes;
            let rewrite_bytes = self.disk_space().rewrite_bytes(promised_bytes);
            let max_bytes = (compaction.file_bytes * FILES_PER_STEP)
                .min(self.disk_space().step_bytes(promised_bytes));
            let next = next_step(&files, levels, &done, max_bytes);
            if next.is_none() {
                compaction.shared.lock().has_skipped[table as usize] = has_skipped;
            }
            match next {
                None if has_skipped => return compaction.shared.pause(10 * RETRY_INTERVAL),
                None => return Some(()),
                // Splitting takes room too, and another step may be about to give some back.
                Some(Step::Split(file)) if file.bytes > rewrite_bytes => {
                    return compaction.shared.pause(10 * RETRY_INTERVAL);
                }
                Some(Step::Split(file)) => self.split(table, file)?,
                Some(Step::Merge { files, through }) => {
                    let is_skipped = step::bytes(&files) > rewrite_bytes;
                    has_skipped |= is_skipped;
                    if is_skipped
                        || self.take_step(table, &files, *levels.end(), compaction.file_bytes)?
                    {
                        done = through.to_vec();
                    }
                }
            }
        }
        Some(())
    }

    /// No file loses its expired history while a merge has claimed it. So where room is short, the
    /// merge does that itself.
    fn take_step(
        &self,
        table: Table,
        files: &[&File],
        level: i32,
        file_bytes: u64,
    ) -> Option<bool> {
        let rewrite = || self.compact(files, level, file_bytes, Speed::Table(table as usize));
        match table == Table::History && self.disk_space().is_short() {
            true => self.with_cutoffs(files, rewrite),
            false => rewrite(),
        }
    }

    /// Cuts a file into eighths, or else into its blocks, or else into its keys. A few deletions
    /// in a single block may cover a whole disk of large values.
    fn split(&self, table: Table, file: &File) -> Option<()> {
        let is_same =
            |it: &&File| (it.level, &it.first, &it.last) == (file.level, &file.first, &file.last);
        for piece_bytes in [file.bytes / 8, 1, 0] {
            let files = self.compaction.files(table);
            let Some(whole) = files.iter().find(is_same) else { break };
            if !self.take_step(table, &[whole], file.level, piece_bytes)? {
                break;
            }
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Options, directory::Directory, state::State};
    use quillmark_model::{CopyId, section::HISTORY};

    #[test]
    fn a_merge_that_is_short_of_room_drops_what_a_newer_run_has_expired() {
        let path = tempfile::tempdir().unwrap();
        let options = Options { reserve_bytes: 1 << 60, ..Options::new(1) };
        let directory = Directory::open(path.path(), &options).unwrap();
        let state = State::open(&directory, &options).unwrap();
        let flush = |rest: &[u8], value: u64| {
            let key = [&[HISTORY][..], &[1; 8], &[0, 1, 1, 0], rest].concat();
            state.patch(1, CopyId::BOOTSTRAP, [(&key[..], Some(&value.to_be_bytes()[..]))]);
            state.engine().flush();
        };
        let files = || state.tables().compaction.files(Table::History);
        (0..2).for_each(|value| flush(&5_u64.to_be_bytes(), value));
        let pages = files();
        flush(&[], 5);
        let step =
            state.tables().take_step(Table::History, &Vec::from_iter(&*pages), BOTTOM, u64::MAX);
        assert_eq!(step, Some(true));
        assert_eq!(files().iter().map(|it| it.entries).sum::<u64>(), 1, "only the cutoff is left");
    }
}

//! Has RocksDB carry out one step, and deals with its failure.

use super::cancellation::Cancellation;
use super::{File, RETRY_INTERVAL, Speed, Table, ffi, pace, step};
use crate::{
    error::{OrFatal, fatal},
    state::tables::{
        Tables,
        spares::{Job, Writer},
    },
};
use std::sync::Arc;

impl Tables {
    /// Rewrites `files` into `level`. Returns false, after a pause, if another compaction has taken
    /// some of them, or one is damaged, or the room has gone. `None` once closed.
    pub(in crate::state) fn compact(
        &self,
        files: &[&File],
        level: i32,
        file_bytes: u64,
        speed: Speed,
    ) -> Option<bool> {
        let compaction = &self.compaction;
        let mut shared = compaction.shared.wait(|_| true)?;
        shared.begun += 1;
        let number = shared.begun;
        shared.running.insert(number);
        shared.running_bytes += step::bytes(files);
        drop(shared);

        files.iter().for_each(|file| self.database.open_again(file));
        pace::SPEED.set(speed);
        self.caches.choose_filters(files[0].first[0], files[0].level..=level);
        let names = files.iter().map(|file| &file.name[..]);
        let cancellation = Cancellation {
            room: Arc::clone(&self.space),
            floor_bytes: self.disk_space().compaction_floor_bytes(),
            has_stopped: false,
        };
        let (table, input_bytes) = (files[0].first[0], step::bytes(files));
        let writer = if files[0].level == level { Writer::Rewrite } else { Writer::Merge };
        let job = Job { writer, table, input_bytes, file_bytes };
        let compact = || ffi::compact_files(&self.database.db, names, level, file_bytes);
        let (outcome, has_stopped) =
            cancellation.run(|| self.spares.forecasts.during(job, compact));
        self.list_files();
        compaction.change(|shared| {
            shared.running.remove(&number);
            shared.running_bytes -= step::bytes(files);
        });
        match outcome {
            Ok(()) => {
                assert!(
                    !has_stopped,
                    "RocksDB has kept the output of a compaction that was stopped"
                );
                return Some(true);
            }
            Err(error)
                if error.starts_with("Operation aborted")
                    || error.contains("does not exist in") => {}
            Err(_) if has_stopped => {
                tracing::info!("a compaction was stopped, since flushes may need its room");
                self.delete_abandoned_output()?;
            }
            Err(error) if self.database.blame_inputs(&error, files) => {
                self.delete_abandoned_output()?
            }
            Err(error) => fatal("compact the state store", error),
        }
        compaction.shared.pause(RETRY_INTERVAL).map(|()| false)
    }

    /// Tries once more to rewrite each damaged file that holds no copies, since no merge can pass it. Returns
    /// whether there was one. `None` once closed.
    pub(in crate::state) fn retry_damaged_records(&self) -> Option<bool> {
        let mut has_tried = false;
        for table in [Table::Meta, Table::Garbage] {
            let files = self.compaction.files(table);
            for file in files.iter().filter(|it| self.database.damage.has_file(&it.name)) {
                self.compact(&[file], file.level, u64::MAX, Speed::Table(table as usize))?;
                has_tried = true;
            }
        }
        Some(has_tried)
    }

    /// RocksDB looks for what a failed step has written just once, and spares it if an earlier step
    /// is still under way. Allowing deletions makes it look again.
    fn delete_abandoned_output(&self) -> Option<()> {
        self.compaction.wait_for_steps()?;
        let database = &self.database.db;
        let outcome =
            database.disable_file_deletions().and_then(|()| database.enable_file_deletions());
        outcome.or_fatal("delete what a compaction has abandoned");
        Some(())
    }
}

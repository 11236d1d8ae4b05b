//! Foretells the size of a table, which must choose its spare before its first byte is written.
//!
//! What a job writes is nearly in proportion to what it is given. The ratio is that of the last few
//! jobs of the same kind on the same table.

use crate::state::keys::TABLES;
use parking_lot::Mutex;
use std::cell::Cell;

/// What writes tables.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Writer {
    Flush,
    Snapshot,
    Merge,
    /// It rewrites files within their level, mostly to leave much of them out.
    Rewrite,
}

/// Some tables that one thread writes, one after another.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Job {
    pub(crate) writer: Writer,
    pub(crate) table: u8,
    pub(crate) input_bytes: u64,
    /// A file ends once its data has this size.
    pub(crate) file_bytes: u64,
}

#[derive(Clone, Copy, Default)]
struct Progress {
    expected_bytes: u64,
    written_bytes: u64,
    file_bytes: u64,
}

thread_local! {
    /// RocksDB writes on the thread that asks for it, and passes nothing of ours along.
    static PROGRESS: Cell<Progress> = Cell::default();
}

/// By writer and table, the bytes that recent jobs were given and wrote.
#[derive(Default)]
pub(crate) struct Forecasts(Mutex<[[(u64, u64); TABLES]; 4]>);

impl Forecasts {
    /// Runs `write`, which does the job on this thread.
    pub(crate) fn during<T>(&self, job: Job, write: impl FnOnce() -> T) -> T {
        let (writer, table) = (job.writer as usize, usize::from(job.table));
        let (given, written) = self.0.lock()[writer][table];
        let expected_bytes = (job.input_bytes as f64 * written as f64 / given.max(1) as f64) as u64;
        PROGRESS.set(Progress { expected_bytes, written_bytes: 0, file_bytes: job.file_bytes });
        let outcome = write();
        // RocksDB refuses a step at once while another has one of its files. That tells nothing of the next.
        if let bytes @ 1.. = PROGRESS.take().written_bytes {
            let (given, written) = &mut self.0.lock()[writer][table];
            (*given, *written) = (*given / 2 + job.input_bytes, *written / 2 + bytes);
        }
        outcome
    }
}

pub(super) fn note_written(bytes: u64) {
    PROGRESS
        .set(Progress { written_bytes: PROGRESS.get().written_bytes + bytes, ..PROGRESS.get() });
}

/// About how large this thread's next table will be.
pub(super) fn next_table_bytes() -> u64 {
    let Progress { expected_bytes, written_bytes, file_bytes } = PROGRESS.get();
    expected_bytes.saturating_sub(written_bytes).min(file_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    #[test]
    fn a_job_expects_full_tables_and_then_the_rest_of_what_the_last_one_would_have_written() {
        let forecasts = Forecasts::default();
        let job =
            Job { writer: Writer::Flush, table: 2, input_bytes: 40 * MIB, file_bytes: 8 * MIB };
        let write = || {
            [8, 8, 4].map(|mebibytes| {
                let expected = next_table_bytes();
                note_written(mebibytes * MIB);
                expected
            })
        };
        assert_eq!(forecasts.during(job, write), [0; 3]);
        assert_eq!(forecasts.during(job, write), [8 * MIB, 8 * MIB, 4 * MIB]);
        assert_eq!(forecasts.during(Job { table: 3, ..job }, write), [0; 3]);
    }

    #[test]
    fn a_merge_still_expects_full_tables_after_a_purge_and_after_steps_that_were_refused() {
        let forecasts = Forecasts::default();
        let merge =
            Job { writer: Writer::Merge, table: 2, input_bytes: 40 * MIB, file_bytes: 8 * MIB };
        forecasts.during(merge, || note_written(40 * MIB));
        for _ in 0..20 {
            forecasts.during(Job { writer: Writer::Rewrite, ..merge }, || note_written(MIB));
            forecasts.during(merge, || ());
        }
        assert_eq!(forecasts.during(merge, next_table_bytes), 8 * MIB);
    }
}

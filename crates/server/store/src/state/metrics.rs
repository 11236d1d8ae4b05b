//! The state store's gauges.

use super::{Mark, State};
use quillmark_telemetry::Telemetry;
use std::sync::{Arc, atomic::Ordering};

impl State {
    pub(crate) fn report_to(&self, telemetry: &Telemetry) {
        let gauge = |name, help, read: fn(&State) -> u64| {
            let inner = Arc::downgrade(&self.0);
            telemetry
                .gauge_with(name, help, move || inner.upgrade().map_or(0, |it| read(&State(it))));
        };
        gauge("state_file_bytes", "Size of the state store's files.", |state| {
            state.tables().database.property("rocksdb.live-sst-files-size")
        });
        let help = "Size of deleted tables that wait to be overwritten. It counts as free space.";
        gauge("state_spare_bytes", help, |state| state.tables().spares.bytes());
        let help = "Bytes that flushes, merges and incoming copies wrote past the page cache.";
        gauge("state_written_bytes_total", help, |state| {
            state.tables().spares.counts.written.get()
        });
        let help = "Bytes of deleted tables that were taken to be overwritten.";
        gauge("state_reused_bytes_total", help, |state| state.tables().reused_bytes());
        let help = "Bytes of deleted tables that were given back to the file system in steps.";
        gauge("state_freed_bytes_total", help, |state| state.tables().spares.counts.freed.get());
        gauge("state_buffer_bytes", "Memory held by writes that wait for a flush.", |state| {
            state.engine().buffer.bytes() as u64
        });
        gauge("state_cache_bytes", "Memory in the state store's block cache.", |state| {
            state.tables().database.property("rocksdb.block-cache-usage")
        });
        gauge("state_filter_bytes", "Memory in the filters of the state store's files.", |state| {
            state.tables().caches.filter_index.bytes() as u64
        });
        let help = "Size of the filters that do not fit in memory, so that postings read the disk.";
        gauge("state_missing_filter_bytes", help, |state| {
            let filter_index = &state.tables().caches.filter_index;
            filter_index.wanted_bytes().saturating_sub(filter_index.bytes()) as u64
        });
        gauge("state_index_bytes", "Size of the indexes of the state store's files.", |state| {
            state.tables().caches.filter_index.index_bytes() as u64
        });
        let help = "Memory that filters and indexes have borrowed, beyond the store's share.";
        gauge("state_borrowed_bytes", help, |state| {
            state.tables().borrowed_memory().map_or(0, |it| it.held)
        });
        let help = "Balances in the state store's files, counting overwritten ones until a merge.";
        gauge("state_balances", help, |state| state.tables().usage().numbers);
        let help = "How many balances fit in this node's memory.";
        gauge("state_balances_limit", help, |state| state.tables().room_for_numbers());
        let help = "Whether more balances are stored than fit, so that postings read the disk.";
        gauge("state_balances_overflow", help, |state| {
            state.tables().has_too_many_numbers().into()
        });
        gauge("state_lookups_total", "Keys looked up in RocksDB.", |state| {
            state.engine().lookups.all.get()
        });
        let help = "Lookups that sent a waiting request to the apply pool, to read the disk.";
        gauge("state_uncached_lookups_total", help, |state| state.engine().lookups.uncached.get());
        let help = "Keys that were read from the disk in parallel, ahead of their requests.";
        gauge("state_read_ahead_total", help, |state| state.engine().lookups.ahead.get());
        gauge("state_read_errors_total", "Reads that met a bad block.", |state| {
            state.tables().database.damage.read_errors.load(Ordering::Relaxed)
        });
        gauge("state_damaged_files", "Files found damaged since the start.", |state| {
            state.tables().database.damaged_files() as u64
        });
        gauge("scrub_damaged_total", "Copies here that have been found damaged.", |state| {
            state.marks().found.load(Ordering::Relaxed)
        });
        gauge("damaged_copies", "Copies here that fail their proofs, and still serve.", |state| {
            state.marks().groups_marked(Mark::Damaged).len() as u64
        });
        gauge("state_shelved_copies", "Replaced copies that wait for an operator.", |state| {
            state.legacy().shelved_groups().len() as u64
        });
        let help = "Removed replicas whose bytes may still lie among other data.";
        gauge("state_lingering_copies", help, |state| state.cleanup().lingering_copies() as u64);
        gauge("state_inherited", "Whether version 0.2 has used this store.", |state| {
            state.legacy().is_inherited().into()
        });
        let help = "Sorted runs in the state store. They pile up when compaction is behind.";
        gauge("state_sorted_runs", help, |state| state.tables().compaction.runs().into());
        let help = "Sorted runs beyond those usual for the store's size. They slow large writes.";
        gauge("state_compaction_debt", help, |state| state.tables().compaction.debt().into());
    }
}

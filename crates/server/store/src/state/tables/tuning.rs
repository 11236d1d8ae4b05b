//! RocksDB's settings. They serve a posting that reads nothing, and the log's syncs on the same disk.

use super::compaction::{Filters, allow_cancellation};
use crate::files::REQUEST_BYTES;
use crate::state::caches::filter_index::accounts::name_accounts;
use crate::state::caches::filter_index::building::{BLOOM_BITS, sample_keys, vary_filters};
use crate::state::file::LEVELS;
use crate::state::keys::COPY_PREFIX_BYTES;
use crate::state::readers::wrap_tables;
use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, DBCompressionType, Error, LogLevel, Options,
    SliceTransform,
};

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;
const BLOCK_BYTES: usize = 8 * KIB;
/// For each account, in a filter of history.
const ACCOUNT_BITS: f64 = 10.0;
/// It halves the time that LZ4 takes. A merge soon compresses those blocks anew.
const FLUSH_ACCELERATION: i32 = 4;
/// By default a block is compressed only if that saves an eighth. Where values are random only the keys shrink,
/// which saves less, so the work of compressing was done and thrown away. This asks for a fiftieth.
const LEAST_SAVING: &str = "compression_opts={max_compressed_bytes_per_kb=1000}";

/// For the database, and for the files of incoming copies.
pub(super) fn options(cache: &Cache, filters: Filters, is_direct: bool) -> Result<Options, Error> {
    let without_setters = [
        // Reserving space would gain files in fewer pieces, which was not measured. Off because
        // what is not used would be freed in one go, and hold up syncs. Turn it on only if the log
        // has a disk of its own: journal/43-disk-requests.md.
        "allow_fallocate=false",
        // Each piece of a file waits for the last, or they would queue in front of the log's syncs.
        "strict_bytes_per_sync=true",
        // Or the blocks of deleted files would stay, and in time fill a cache of any size.
        "uncache_aggressiveness=10000",
        // Only a bypass consults the filters of copies.
        "prefix_seek_opt_in_only=true",
        LEAST_SAVING,
    ];
    let mut options = Options::default().get_options_from_string(without_setters.join(";"))?;
    let mut files = BlockBasedOptions::default();
    files.set_block_size(BLOCK_BYTES);
    // Indexes and filters are in parts, so that one which is not cached costs a single small read.
    files.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    files.set_partition_filters(true);
    files.set_metadata_block_size(16 * KIB);
    files.set_bloom_filter(BLOOM_BITS, false);
    files.set_block_cache(cache);
    // Or memory would grow with the data.
    files.set_cache_index_and_filter_blocks(true);
    files.set_pin_top_level_index_and_filter(true);
    options.set_block_based_table_factory(&files);
    vary_filters(&mut options);
    wrap_tables(&mut options);
    options.set_compression_type(DBCompressionType::Lz4);

    // This would gain an early stop at any damage, and there is nothing to measure. Off because a
    // compaction that meets a bad block would stop all writes. Blocks are checked regardless. Turn
    // it on only to debug a damaged store: journal/33-scrubber.md.
    options.set_paranoid_checks(false);

    // Nothing is written to the memtable, and levels are only places for runs. RocksDB's own
    // compactions and sizing of levels would gain a store without a planner. They are off because
    // the first store, which had its compactions, wrote 2,997 bytes a posting where this one writes
    // 529, and could fill a disk. Never turn them on beside the planner: journal/07-state-store.md.
    options.set_write_buffer_size(64 * KIB);
    options.set_disable_auto_compactions(true);
    options.set_num_levels(LEVELS);
    options.set_level_compaction_dynamic_level_bytes(false);
    options.set_max_bytes_for_level_multiplier(1.0);
    options.set_compaction_filter_factory(filters);
    allow_cancellation(&mut options);
    filter_by_copy(&mut options);
    name_accounts(&mut options);
    sample_keys(&mut options);

    // The page cache reads megabytes ahead and writes back in bursts, and syncs queue behind that.
    options.set_use_direct_reads(is_direct);
    options.set_use_direct_io_for_flush_and_compaction(is_direct);
    options.set_bytes_per_sync(REQUEST_BYTES as u64);
    options.set_writable_file_max_buffer_size(REQUEST_BYTES as u64);
    options.set_compaction_readahead_size(REQUEST_BYTES);
    options.set_avoid_unnecessary_blocking_io(true);

    // An idle node stays idle.
    options.set_stats_dump_period_sec(0);
    options.set_stats_persist_period_sec(0);
    options.set_log_level(LogLevel::Warn);
    options.set_max_log_file_size(MIB);
    options.set_keep_log_file_num(2);
    options.set_max_manifest_file_size(4 * MIB);
    Ok(options)
}

/// For the files of a flush. Every posting probes them, so their filters are whole, which is quicker.
/// History is only ever scanned, so its filters name accounts, and tell nothing `of_keys`.
pub(super) fn flush_options(of_keys: bool) -> Result<Options, Error> {
    let mut options = Options::default().get_options_from_string(LEAST_SAVING)?;
    let mut files = BlockBasedOptions::default();
    files.set_block_size(BLOCK_BYTES);
    files.set_bloom_filter(if of_keys { BLOOM_BITS } else { ACCOUNT_BITS }, false);
    options.set_block_based_table_factory(&files);
    options.set_compression_type(DBCompressionType::Lz4);
    options.set_compression_options(0, -FLUSH_ACCELERATION, 0, 0);
    filter_by_copy(&mut options);
    name_accounts(&mut options);
    sample_keys(&mut options);
    Ok(options)
}

/// Has a file's filter also tell which copies have keys in it.
fn filter_by_copy(options: &mut Options) {
    options.set_prefix_extractor(SliceTransform::create_fixed_prefix(COPY_PREFIX_BYTES));
}

//! What each new file is given for the filter index: a filter as strong as its run deserves, and a
//! sample of its keys.
//!
//! A missing key is sought in every run, and a mistake costs a read however small the run is. So the mistakes
//! are shared out by the runs' sizes. Small runs, which are many and cheap to filter, then make almost none.

#![expect(unsafe_code, reason = "it calls building.cc")]

use super::probed;
use crate::state::{caches::Caches, keys::Table};
use librocksdb_sys as sys;
use rocksdb::{AsRawPtr, Options};
use std::{
    ffi::{CStr, c_char},
    iter,
    ops::RangeInclusive,
};

/// Of a Bloom filter, which is quick to build and is wrong for about one key in 40,000.
pub(crate) const BLOOM_BITS: f64 = 28.0;
/// A run has those while they take no more than one part in so many of the filters' memory.
const BLOOM_PART: f64 = 64.0;
/// All the ribbon filters together are wrong for one key in two to such a power.
const STRENGTHS: RangeInclusive<f64> = 8.0..=12.0;
/// What a key takes beyond that many bits, with the smaller runs' share and room to grow.
const EXTRA_BITS: f64 = 4.0;
/// The property of a file that holds its sample.
pub(super) const SAMPLE: &CStr = c"quillmark.sample";

/// A key of a file. Each was drawn with a chance in proportion to the size of its record.
pub(super) struct Sample<'a> {
    pub(super) key: &'a [u8],
    pub(super) is_deletion: bool,
}

unsafe extern "C" {
    fn quillmark_vary_filters(options: *mut sys::rocksdb_options_t, bloom_bits: f64);
    fn quillmark_sample_keys(options: *mut sys::rocksdb_options_t, name: *const c_char);
    safe fn quillmark_set_strength(bits: f64);
}

/// The options must already have their factory of tables.
pub(crate) fn vary_filters(options: &mut Options) {
    // SAFETY: the options are alive, and nothing else is using them.
    unsafe { quillmark_vary_filters(options.as_raw_ptr(), BLOOM_BITS) }
}

pub(crate) fn sample_keys(options: &mut Options) {
    // SAFETY: as above, and the name lives for ever.
    unsafe { quillmark_sample_keys(options.as_raw_ptr(), SAMPLE.as_ptr()) }
}

/// Each key follows a little-endian word: twice its length, plus one for a deletion.
pub(super) fn samples_in(mut property: &[u8]) -> impl Iterator<Item = Sample<'_>> + Clone {
    iter::from_fn(move || {
        let (word, rest) = property.split_first_chunk()?;
        let (word, key) = (u32::from_le_bytes(*word) as usize, rest);
        property = rest.get(word / 2..)?;
        Some(Sample { key: &key[..word / 2], is_deletion: word % 2 == 1 })
    })
}

impl Caches {
    /// Chooses the filters of the files that this thread writes next, for the run that these `levels` become.
    pub(in crate::state) fn choose_filters(&self, table: u8, levels: RangeInclusive<i32>) {
        if table == Table::History as u8 {
            return quillmark_set_strength(*STRENGTHS.start());
        }
        let Some(tables) = self.filter_index.tables() else { return };
        let runs = tables.get(usize::from(table)).into_iter().flatten();
        let own = runs.filter(|run| levels.contains(&run.level)).map(|run| run.keys).sum();
        let all = probed(&tables).map(|run| run.keys).sum();
        quillmark_set_strength(strength(own, all, self.own_share_of_filters()).unwrap_or(0.0));
    }
}

/// Of the ribbon filter for a run that has `own` of `all` the keys. `None` if it is to have a Bloom filter.
fn strength(own: u64, all: u64, max_bytes: usize) -> Option<f64> {
    let (own, all, max_bits) = (own as f64, all as f64, 8.0 * max_bytes as f64);
    let shared = (max_bits / all - EXTRA_BITS).clamp(*STRENGTHS.start(), *STRENGTHS.end());
    (own * BLOOM_BITS > max_bits / BLOOM_PART).then(|| shared + (all / own).log2())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of missing keys that a full node reads the disk for, and its filters' share of their memory.
    fn full_node(max_bytes: usize) -> (f64, f64) {
        let tiers = [400_000, 2_800_000, 20_000_000, 140_000_000];
        let runs = Vec::from_iter(tiers.iter().flat_map(|&it| [it; 4]).chain([1_500_000_000]));
        let cost = |&own: &u64| match strength(own, runs.iter().sum(), max_bytes) {
            Some(bits) => ((-bits).exp2(), 1.05 * bits * own as f64),
            None => (1.0 / 40_000.0, BLOOM_BITS * own as f64),
        };
        let (reads, bits) = runs.iter().map(cost).fold((0.0, 0.0), |a, b| (a.0 + b.0, a.1 + b.1));
        (reads, bits / 8.0 / max_bytes as f64)
    }

    #[test]
    fn a_full_nodes_filters_are_as_strong_as_fits_their_memory() {
        let [(ample_reads, ample_use), (tight_reads, tight_use)] =
            [6 << 30, 3 << 30].map(full_node);
        assert!(ample_reads < 0.001 && ample_use < 1.0, "{ample_reads} {ample_use}");
        assert!(tight_reads < 0.005 && tight_use < 1.0, "{tight_reads} {tight_use}");
    }
}

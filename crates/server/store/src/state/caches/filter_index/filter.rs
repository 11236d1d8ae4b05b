//! One file's filter, read out of the file and kept in memory.

#![expect(unsafe_code, reason = "it calls, and is called by, filter.cc")]

use super::bounds::{Bounds, PerRun, Probe};
use crate::files::REQUEST_BYTES;
use librocksdb_sys as sys;
use rocksdb::{AsRawPtr, DB};
use std::{ffi::c_void, ops::Range, ptr::null, slice};
use xxhash_rust::xxh3::xxh3_64;

const CACHE_LINE_BYTES: usize = 64;

/// It is in parts, each for a range of keys.
pub(crate) struct Filter {
    bounds: Bounds,
    /// RocksDB's reader of each, and its place in `bits`.
    parts: Vec<(*mut c_void, Range<usize>)>,
    bits: Box<[u8]>,
    checksums: Vec<u64>,
}

// SAFETY: the readers only read, and belong to no thread.
unsafe impl Send for Filter {}
// SAFETY: as above.
unsafe impl Sync for Filter {}

/// What one file's filter says of a key.
#[repr(C)]
pub(super) struct Verdict {
    pub(super) file: u64,
    reader: *mut c_void,
    bits: *const u8,
    bytes: usize,
    pub(super) may_hold: bool,
}

pub(super) type Verdicts = PerRun<Verdict>;
type Pairs<'a> = &'a mut dyn FnMut(&[u8], &[u8]);
type Sink = unsafe extern "C" fn(*mut c_void, *const u8, usize, *const u8, usize);

unsafe extern "C" {
    fn quillmark_describe_table(
        database: *mut sys::rocksdb_t,
        file: u64,
        filter_bytes: &mut u64,
        index_bytes: &mut u64,
        properties: *mut c_void,
        add: Sink,
    ) -> bool;
    fn quillmark_read_filter(
        database: *mut sys::rocksdb_t,
        file: u64,
        request_bytes: usize,
        parts: *mut c_void,
        add: Sink,
    ) -> bool;
    fn quillmark_open_filter(bits: *const u8, bytes: usize) -> *mut c_void;
    fn quillmark_close_filter(reader: *mut c_void);
    fn quillmark_probe_filters(key: *const u8, bytes: usize, first: *mut Verdict, count: usize);
    fn quillmark_set_verdicts(first: *const Verdict, count: usize);
}

impl Filter {
    /// `None` if the file has gone, or its filter is damaged. It reads the disk.
    pub(super) fn read(database: &DB, file: u64) -> Option<Filter> {
        let (mut lasts, mut places, mut bits) = (Vec::new(), Vec::new(), Vec::new());
        let mut add: Pairs = &mut |last, part| {
            lasts.push(last.to_vec());
            bits.resize(bits.len().next_multiple_of(CACHE_LINE_BYTES), 0);
            places.push(bits.len()..bits.len() + part.len());
            bits.extend_from_slice(part);
        };
        let parts = (&raw mut add).cast();
        // SAFETY: the database is open, and `pass_on` is given what it expects.
        unsafe {
            quillmark_read_filter(database.as_raw_ptr(), file, REQUEST_BYTES, parts, pass_on)
        }
        .then_some(())?;
        let bits = Box::<[u8]>::from(&bits[..]);
        // SAFETY: the bits stay where they are until the readers have been closed.
        let open = |part: &[u8]| unsafe { quillmark_open_filter(part.as_ptr(), part.len()) };
        let checksums = places.iter().map(|place| xxh3_64(&bits[place.clone()])).collect();
        let parts = places.into_iter().map(|place| (open(&bits[place.clone()]), place)).collect();
        // The last part takes all that the others do not.
        lasts.pop();
        Some(Filter { bounds: Bounds::of(lasts.iter().map(|it| &it[..])), parts, bits, checksums })
    }

    pub(super) fn part_for(&self, key: Probe) -> usize {
        self.bounds.find(key)
    }

    /// Whether a part is still as it was read.
    pub(super) fn is_intact(&self, part: usize) -> bool {
        xxh3_64(&self.bits[self.parts[part].1.clone()]) == self.checksums[part]
    }

    pub(super) fn bytes(&self) -> usize {
        self.bits.len() + self.bounds.bytes() + size_of_val(&self.parts[..])
    }
}

impl Drop for Filter {
    fn drop(&mut self) {
        // SAFETY: nothing else closes them.
        self.parts.iter().for_each(|part| unsafe { quillmark_close_filter(part.0) });
    }
}

/// Asks each of `filters` about a key. They come with the numbers of their files.
pub(super) fn probe(key: Probe, filters: &[(u64, &Filter)], verdicts: &mut Verdicts) {
    probe_at(key, key.bytes, filters, verdicts);
}

/// The same, but it asks the parts that cover `place`.
pub(super) fn probe_at(
    place: Probe,
    key: &[u8],
    filters: &[(u64, &Filter)],
    verdicts: &mut Verdicts,
) {
    verdicts.clear();
    Bounds::find_all(
        place,
        filters.iter().map(|it| (it, &it.1.bounds)),
        |&(file, filter), part| {
            let (reader, place) = &filter.parts[part];
            let bits = filter.bits[place.start..].as_ptr();
            verdicts.push(Verdict {
                file,
                reader: *reader,
                bits,
                bytes: place.len(),
                may_hold: true,
            });
        },
    );
    let count = verdicts.len();
    // SAFETY: the key and the filters outlive the call.
    unsafe { quillmark_probe_filters(key.as_ptr(), key.len(), verdicts.as_mut_ptr(), count) };
}

/// Runs `look_up`, which must seek the key of these `verdicts` and no other. RocksDB takes them for its own.
pub(super) fn going_by<T>(verdicts: &[Verdict], look_up: impl FnOnce() -> T) -> T {
    // SAFETY: they stay until they have been taken back, and their pointers are not followed.
    unsafe { quillmark_set_verdicts(verdicts.as_ptr(), verdicts.len()) };
    let outcome = look_up();
    // SAFETY: this points to nothing.
    unsafe { quillmark_set_verdicts(null(), 0) };
    outcome
}

/// Shows `visit` a file's properties by name, and returns the sizes of its filter and index. It does not read the disk.
pub(super) fn describe(database: &DB, file: u64, mut visit: Pairs) -> Option<(usize, usize)> {
    let (mut filter, mut index, visit) = (0, 0, (&raw mut visit).cast());
    // SAFETY: the database is open, and `pass_on` is given what it expects.
    unsafe {
        quillmark_describe_table(
            database.as_raw_ptr(),
            file,
            &mut filter,
            &mut index,
            visit,
            pass_on,
        )
    }
    .then_some((filter as usize, index as usize))
}

unsafe extern "C" fn pass_on(
    pairs: *mut c_void,
    key: *const u8,
    key_bytes: usize,
    value: *const u8,
    bytes: usize,
) {
    // SAFETY: the caller has passed its own closure. A slice of RocksDB's is never null, and outlives this call.
    unsafe {
        let (key, value) =
            (slice::from_raw_parts(key, key_bytes), slice::from_raw_parts(value, bytes));
        (*pairs.cast::<Pairs>())(key, value);
    }
}

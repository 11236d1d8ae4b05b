//! Reads what postings need into memory: after a start, and for each copy that arrives.
//!
//! Until the filters of entries are there, every posting reads the disk several times, and a full node
//! cannot keep up with the groups that it would lead. A part of a filter covers about one group of the
//! usual size, so one look for a missing key in each copy brings in nearly all of them.
//!
//! Numbers are loaded too. Most accounts are written so seldom that use alone would take hours.

use super::{
    State,
    caching::uncached,
    keys::{Table, number_in, number_of},
};
use crate::{
    files::REQUEST_BYTES,
    signal::{self, Signal},
};
use quillmark_model::{CopyId, GroupId, section};
use std::{
    collections::BTreeMap,
    mem,
    ops::ControlFlow,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread::JoinHandle,
};

/// How many keys are sought between two looks at the cache.
const SLICE: usize = 256;
/// How many numbers are read with one iterator, which keeps old files on the disk.
const PAGE: usize = 1 << 16;
/// So many numbers of copies that are not wanted are passed, before a seek is thought cheaper.
const MAX_PASSED: usize = 1024;
/// One copy that arrives may take one part in so many of the room for numbers.
const ARRIVAL_PART: usize = 16;

/// Their groups, by the copies' numbers.
type Copies = BTreeMap<u64, GroupId>;

#[derive(Default)]
pub(super) struct Warming {
    arrived: Signal<Copies>,
    /// Whether all that the start found has been read.
    is_warm: AtomicBool,
}

impl Warming {
    pub(super) fn close(&self) {
        self.arrived.close();
    }

    pub(super) fn note_arrival(&self, group: GroupId, copy: CopyId) {
        if copy != CopyId::BOOTSTRAP {
            self.arrived.lock().insert(number_of(group, copy), group);
            self.arrived.notify();
        }
    }
}

impl State {
    /// Whether filters and numbers are still being read in after the start. It never waits.
    pub fn is_warming(&self) -> bool {
        !self.0.warming.is_warm.load(Relaxed)
    }

    pub(crate) fn start_warming(
        &self,
        copies: impl Iterator<Item = (GroupId, CopyId)>,
    ) -> JoinHandle<()> {
        let copies = Copies::from_iter(copies.map(|(group, it)| (number_of(group, it), group)));
        let state = self.clone();
        signal::spawn("warming", move || {
            let (other, same, capacity) =
                (state.clone(), copies.clone(), state.0.balances.capacity());
            let filters = signal::spawn("warming", move || other.load_filters(&same));
            state.load_numbers(copies, capacity);
            filters.join().expect("it does not panic");
            state.0.warming.is_warm.store(true, Relaxed);
            while let Some(mut arrived) = state.0.warming.arrived.wait(|it| !it.is_empty()) {
                let copies = mem::take(&mut *arrived);
                drop(arrived);
                let most = capacity.min(copies.len() * (capacity / ARRIVAL_PART));
                state.load_filters(&copies);
                state.load_numbers(copies, most);
            }
        })
    }

    /// Loads the filters of `copies`, while the cache has room.
    fn load_filters(&self, copies: &Copies) {
        let start_of = |&copy| Table::Entries.key(copy, &[section::ENTRIES]);
        let mut keys = Vec::from_iter(copies.keys().map(start_of));
        // The start of its first copy lies before a file, which would not be looked into for that.
        let files = self.0.compaction.files(Table::Entries);
        let is_wanted = |key: &&[u8]| number_in(key).is_some_and(|it| copies.contains_key(&it));
        let firsts = files.iter().map(|file| &file.first[..]).filter(is_wanted);
        keys.extend(firsts.map(|first| [first, &[0]].concat()));
        keys.sort_unstable();
        let goes_on =
            |_: &&[Vec<u8>]| !self.0.warming.arrived.is_closed() && self.has_cache_to_spare();
        for key in keys.chunks(SLICE).take_while(goes_on).flatten() {
            // A bad block is left for a read that needs it.
            _ = self.0.database.get_pinned(key);
        }
    }

    fn has_cache_to_spare(&self) -> bool {
        let capacity = self.property("rocksdb.block-cache-capacity");
        self.property("rocksdb.block-cache-usage") < capacity / 8 * 7
    }

    /// Loads the numbers of `copies`, until `room` of them have been read.
    fn load_numbers(&self, copies: Copies, mut room: usize) {
        let start_of = |copy: u64| Table::Numbers.key(copy, &[]);
        let first_from = |copy| copies.range(copy..).next().map(|it| start_of(*it.0));
        let mut next = first_from(0);
        while let Some(from) = next.filter(|_| room > 0 && !self.0.warming.arrived.is_closed()) {
            next = match self.load_page(&copies, from, &mut room) {
                ControlFlow::Continue(key) => Some(key),
                ControlFlow::Break(copy) => first_from(copy + 1),
            };
        }
    }

    /// Returns the key to go on from, or a copy up to which there is no more to load.
    fn load_page(
        &self,
        copies: &Copies,
        from: Vec<u8>,
        room: &mut usize,
    ) -> ControlFlow<u64, Vec<u8>> {
        let copy_of = |key: &[u8]| number_in(key).expect("it is within a copy");
        let (buffer, last) = (&self.0.buffer, copies.last_key_value().map_or(0, |it| *it.0));
        let (mut options, mut copy, mut passed) = (uncached(), copy_of(&from), 0);
        options.set_iterate_upper_bound(Table::Numbers.key(last + 1, &[]));
        // A few copies have too few numbers for that.
        options.set_readahead_size(if copies.len() > SLICE { REQUEST_BYTES } else { 0 });
        // Whatever is newer than the iterator stays in the buffer until this count rises.
        let releases = buffer.releases();
        let mut cursor = self.0.database.raw_iterator_opt(options);
        cursor.seek(from);
        for read in 0.. {
            let Some((key, value)) = cursor.item() else { break };
            copy = copy_of(key);
            if let Some(&group) = copies.get(&copy) {
                let stripe = buffer.stripe(group);
                if read >= PAGE || *room == 0 || buffer.releases() != releases {
                    return ControlFlow::Continue(key.to_vec());
                }
                if stripe.get(group, key).is_none() {
                    self.0.balances.offer(key, value);
                }
                (*room, passed) = (*room - 1, 0);
            } else if passed == MAX_PASSED {
                return ControlFlow::Break(copy);
            } else {
                passed += 1;
            }
            cursor.next();
        }
        // A bad block is left for a read that needs it.
        ControlFlow::Break(if cursor.status().is_ok() { last } else { copy })
    }
}

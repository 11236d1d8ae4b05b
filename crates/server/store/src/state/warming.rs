//! Reads numbers into memory: after a start, and for each copy that arrives.
//!
//! Most accounts are written so seldom that use alone would take hours. The `filter_index` loads
//! the filters.

use super::{
    caches::uncached,
    engine::Engine,
    keys::{Table, number_in, number_of},
};
use crate::{
    files::REQUEST_BYTES,
    signal::{self, Signal},
};
use itertools::Itertools;
use parking_lot::Mutex;
use quillmark_model::{CopyId, GroupId};
use std::{
    collections::BTreeMap,
    mem,
    ops::ControlFlow,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
};

/// At a start, there is one for each core up to this. One alone would take two minutes for a full node's numbers.
const MAX_THREADS: usize = 16;
/// Fewer copies have too few numbers to be worth reading ahead for.
const MANY_COPIES: usize = 256;
/// How many numbers are read with one iterator, which keeps old files on the disk.
const PAGE: usize = 1 << 16;
/// So many numbers of copies that are not wanted are passed, before a seek is thought cheaper.
const MAX_PASSED: usize = 1024;
/// One copy that arrives may take one part in so many of the room for numbers.
const ARRIVAL_PART: usize = 16;

/// Their groups, by the copies' numbers.
type Copies = BTreeMap<u64, GroupId>;

/// The copies whose numbers have yet to be read.
pub struct Warming {
    engine: Arc<Engine>,
    arrived: Signal<Copies>,
    /// Whether all that the start found has been read.
    is_warm: AtomicBool,
}

impl Warming {
    pub(super) fn new(engine: Arc<Engine>) -> Warming {
        Warming { engine, arrived: Signal::default(), is_warm: false.into() }
    }

    pub(super) fn close(&self) {
        self.arrived.close();
    }

    pub(super) fn note_arrival(&self, group: GroupId, copy: CopyId) {
        if copy != CopyId::BOOTSTRAP {
            self.arrived.lock().insert(number_of(group, copy), group);
            self.arrived.notify();
        }
    }

    /// Whether filters and numbers are still being read in after the start. It never waits.
    pub fn is_warming(&self) -> bool {
        !self.is_warm.load(Relaxed) || !self.engine.tables.caches.filter_index.is_loaded()
    }

    pub(crate) fn start_warming(
        self: &Arc<Self>,
        copies: impl Iterator<Item = (GroupId, CopyId)>,
    ) -> JoinHandle<()> {
        let copies = Copies::from_iter(copies.map(|(group, it)| (number_of(group, it), group)));
        let warming = self.clone();
        signal::spawn("warming", move || {
            let capacity = warming.engine.tables.caches.balances.capacity();
            warming.load_side_by_side(&copies, capacity);
            drop(copies);
            // Some filters may have to make room.
            warming.engine.tables.list_files();
            warming.is_warm.store(true, Relaxed);
            while let Some(mut arrived) = warming.arrived.wait(|it| !it.is_empty()) {
                let copies = mem::take(&mut *arrived);
                drop(arrived);
                let most = capacity.min(copies.len() * (capacity / ARRIVAL_PART));
                warming.load_numbers(copies, &Mutex::new(most));
            }
        })
    }

    fn load_side_by_side(&self, copies: &Copies, room: usize) {
        let threads = thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS);
        let (room, each) = (&Mutex::new(room), copies.len().div_ceil(threads).max(2 * MANY_COPIES));
        thread::scope(|scope| {
            for part in &copies.iter().map(|(&copy, &group)| (copy, group)).chunks(each) {
                let part = Copies::from_iter(part);
                // It inherits this thread's name and priority.
                scope.spawn(move || self.load_numbers(part, room));
            }
        });
    }

    /// Loads the numbers of `copies`, until `room` of them have been read.
    fn load_numbers(&self, copies: Copies, room: &Mutex<usize>) {
        let start_of = |copy: u64| Table::Numbers.key(copy, &[]);
        let first_from = |copy| copies.range(copy..).next().map(|it| start_of(*it.0));
        let mut next = first_from(0);
        while let Some(from) = next.filter(|_| !self.arrived.is_closed()) {
            let before = *room.lock();
            if before == 0 {
                return;
            }
            let mut left = before;
            next = match self.load_page(&copies, from, &mut left) {
                ControlFlow::Continue(key) => Some(key),
                ControlFlow::Break(copy) => first_from(copy + 1),
            };
            self.engine.tables.caches.fit_blocks();
            let mut room = room.lock();
            *room = room.saturating_sub(before - left);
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
        let (buffer, last) = (&self.engine.buffer, copies.last_key_value().map_or(0, |it| *it.0));
        let (mut options, mut copy, mut passed) = (uncached(), copy_of(&from), 0);
        options.set_iterate_upper_bound(Table::Numbers.key(last + 1, &[]));
        options.set_readahead_size(if copies.len() > MANY_COPIES { REQUEST_BYTES } else { 0 });
        // Whatever is newer than the iterator stays in the buffer until this count rises.
        let releases = buffer.releases();
        let mut cursor = self.engine.tables.database.db.raw_iterator_opt(options);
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
                    self.engine.tables.caches.balances.offer(key, value);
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

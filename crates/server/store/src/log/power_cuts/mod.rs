//! The log's files on a simulated disk. A seed decides how the steps of four overlapping syncs and
//! of the work on files follow each other, and at which call the process dies or the power fails.

mod disk;

use super::batch::{BatchInfo, HEADER_BYTES, LogBatch};
use super::block::PAGE_BYTES;
use super::disk::Disk;
use super::reader::Contents;
use super::ring::{Place, Ring, Sizes, file_name};
use super::stream::{Appender, Stream};
use super::{Write, reader};
use crate::{OpenError, ownership::SYNCED_MARKER};
use disk::{Image, SECTOR_BYTES, SimulatedDisk};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::{
    collections::{BTreeMap, VecDeque},
    env,
    sync::Arc,
};

const STORE: u64 = 7;
const OVERLAP: usize = 4;
const PAGE: u64 = PAGE_BYTES as u64;

struct World {
    seed: u64,
    random: StdRng,
    sizes: Sizes,
    image: Image,
    /// The latest batch that was begun under each index.
    batches: BTreeMap<u64, Begun>,
    /// The last batch that someone has been told of, by its sync or by a start.
    told: u64,
    truncated: u64,
    /// How often a batch was synced and yet lost, since one before it was not.
    overtakers: u64,
    /// Whether each life begins by retiring the files.
    retires: bool,
}

struct Begun {
    info: BatchInfo,
    place: Place,
    records: Vec<u8>,
    is_written: bool,
    is_synced: bool,
}

impl World {
    fn new(seed: u64) -> World {
        let mut random = StdRng::seed_from_u64(seed);
        let sizes = Sizes {
            file_bytes: random.random_range(2..16) * PAGE,
            max_spares: random.random_range(1..4),
            request_bytes: random.random_range(1..6) * PAGE,
        };
        let (image, batches, overtakers, retires) = Default::default();
        let mut world = World {
            seed,
            random,
            sizes,
            image,
            batches,
            told: 1,
            truncated: 1,
            overtakers,
            retires,
        };
        let disk = SimulatedDisk::new(Image::default(), u64::MAX);
        let stream = Stream::new(Ring::create(Arc::new(disk.clone()), sizes), STORE).unwrap();
        let (mut batch, mut appender) = (LogBatch::default(), stream.appender());
        world.begin(&stream, BatchInfo { index: 1, ..BatchInfo::default() }, &mut batch);
        (0..2).for_each(|_| world.advance(1, &mut appender, &mut batch));
        world.image = disk.remains();
        world.image.cut_power(&mut world.random);
        world
    }

    /// One life of a process.
    fn live(&mut self) {
        let most_calls = [20, 300][self.random.random_range(0..2)];
        let disk = SimulatedDisk::new(self.image.clone(), self.random.random_range(0..most_calls));
        let log = self.read(&disk).unwrap_or_else(|error| panic!("seed {}: {error}", self.seed));
        if !disk.is_dead() {
            self.told = log.last.index;
            let lost = self.batches.split_off(&(self.told + 1));
            self.overtakers += lost.values().filter(|batch| batch.is_synced).count() as u64;
            if self.random.random_bool(0.1) {
                self.sizes.file_bytes = self.random.random_range(2..16) * PAGE;
            }
            let ring = Ring::open(Arc::new(disk.clone()), self.sizes, log.extent);
            self.work(&Stream::new(ring, STORE).unwrap(), &disk);
        }
        self.image = disk.remains();
    }

    /// Demands all that anyone was told of, and nothing but the latest batch of each index.
    fn read(&self, disk: &SimulatedDisk) -> Result<Contents, OpenError> {
        let (seed, mut next) = (self.seed, None);
        let log = reader::read(disk, STORE, &mut |batch| {
            let (index, begun) = (batch.index, self.batches.get(&batch.index));
            assert!(begun.is_some_and(|it| it.records == batch.records), "seed {seed}: {index}");
            assert_eq!(next.replace(index + 1).unwrap_or(index), index, "seed {seed}");
            Ok(())
        })?;
        assert!(
            log.first <= self.truncated && log.last.index >= self.told,
            "seed {seed} lost a commit"
        );
        Ok(log)
    }

    fn work(&mut self, stream: &Stream, disk: &SimulatedDisk) {
        let mut idle =
            Vec::from_iter((0..OVERLAP).map(|_| (stream.appender(), LogBatch::default())));
        let (mut busy, tending) = (VecDeque::new(), self.random.random_range(0..6));
        if self.retires {
            stream.ring.retire_files();
        }
        while !disk.is_dead() {
            stream.ring.leave_retired_file();
            match self.random.random_range(0..12 + tending) {
                0..3 => {
                    let Some((appender, mut batch)) = idle.pop() else { continue };
                    let index = self.told + 1 + busy.len() as u64;
                    self.begin(
                        stream,
                        BatchInfo { index, synced: self.told, flushed: 0 },
                        &mut batch,
                    );
                    busy.push_back((appender, batch));
                }
                3..9 => {
                    let chosen = self.random.random_range(0..OVERLAP);
                    let Some((appender, batch)) = busy.get_mut(chosen) else { continue };
                    self.advance(self.told + 1 + chosen as u64, appender, batch);
                }
                9..11 if self.batches.get(&(self.told + 1)).is_some_and(|it| it.is_synced) => {
                    stream.synced_marker.note(self.told + 1);
                    self.told += u64::from(!disk.is_dead());
                    idle.extend(busy.pop_front());
                }
                11 if self.random.random_bool(0.1) => {
                    self.truncated = self.random.random_range(self.truncated..=self.told);
                    stream.ring.truncate_before(self.truncated);
                }
                12.. => _ = stream.ring.work(),
                _ => {}
            }
        }
    }

    /// Contents come from a few kinds, so that a batch is often the same as the one that it
    /// replaces.
    fn begin(&mut self, stream: &Stream, info: BatchInfo, batch: &mut LogBatch) {
        let bytes = [0, 0, 900, 900, 4000, 6000, 6000, 20_000][self.random.random_range(0..8)];
        let value = vec![self.random.random_range(1..3); bytes];
        batch.clear();
        batch.push(&Write::Values(vec![(String::new(), Some(value.into()))]));
        let place = stream.ring.place(info.index, batch.bytes());
        let records = batch.records().to_vec();
        let begun = Begun { info, place, records, is_written: false, is_synced: false };
        self.batches.insert(info.index, begun);
    }

    fn advance(&mut self, index: u64, appender: &mut Appender, batch: &mut LogBatch) {
        let begun = self.batches.get_mut(&index).unwrap();
        match (begun.is_written, begun.is_synced) {
            (false, _) => appender.write(begun.info, begun.place, batch),
            (true, false) => appender.sync(),
            (true, true) => {}
        }
        (begun.is_written, begun.is_synced) = (true, begun.is_written);
    }

    fn live_and_die(&mut self, lives: u32) {
        for _ in 0..lives {
            self.live();
            if self.random.random_bool(0.7) {
                self.image.cut_power(&mut self.random);
            }
        }
    }
}

fn worlds() -> impl Iterator<Item = World> {
    (0..env::var("SEEDS").map_or(2_000, |seeds| seeds.parse().unwrap())).map(World::new)
}

#[test]
fn no_power_cut_loses_what_anyone_was_told_of_or_brings_back_what_was_lost() {
    let (mut seeds, mut overtakers, mut reused) = (0, 0, 0);
    for mut world in worlds() {
        world.live_and_die(12);
        let log = world.read(&SimulatedDisk::new(world.image.clone(), u64::MAX)).unwrap();
        seeds += 1;
        overtakers += world.overtakers;
        reused += log.extent.oldest - 1;
    }
    assert!(overtakers.min(reused) > seeds, "{overtakers} overtakers, {reused} files cut off");
}

#[test]
fn no_power_cut_loses_anything_while_the_files_are_replaced() {
    for mut world in worlds().take(500).map(|it| World { retires: true, ..it }) {
        world.live_and_die(12);
        world.read(&SimulatedDisk::new(world.image.clone(), u64::MAX)).unwrap();
    }
}

#[test]
fn damage_to_a_commit_is_reported_if_the_tip_or_a_later_commit_knows_of_it() {
    for mut world in worlds() {
        world.live_and_die(3);
        let told_before = world.told;
        while world.told == told_before {
            world.live();
        }
        let (random, last) = (&mut world.random, &world.batches[&world.told]);
        let mut known = last.info.synced;
        match world.image.contents(SYNCED_MARKER) {
            synced_marker if random.random() => synced_marker.clear(),
            synced_marker => {
                known =
                    known.max(synced_marker.first_chunk().map_or(0, |it| u64::from_le_bytes(*it)))
            }
        }
        // The last few are the hardest to tell from a torn write.
        let index =
            known.saturating_sub([0, 1, 5, 30][random.random_range(0..4)]).max(world.truncated);
        if index > known {
            continue;
        }
        let Begun { place, records, .. } = &world.batches[&index];
        let file = world.image.contents(&file_name(place.file));
        let start = place.offset as usize;
        let byte = start + random.random_range(0..HEADER_BYTES + records.len());
        match random.random_range(0..3) {
            0 => file[byte] ^= 1 << random.random_range(0..8),
            1 => file[start..][..SECTOR_BYTES].fill(0),
            _ => random.fill(file.chunks_mut(PAGE_BYTES).nth(byte / PAGE_BYTES).unwrap()),
        }
        let error = world.read(&SimulatedDisk::new(world.image.clone(), u64::MAX)).err();
        assert!(matches!(error, Some(OpenError::Damaged(_))), "seed {}", world.seed);
    }
}

/// Lets `spoil` change the pages of a synced batch, given those of the one before it. Only the
/// headers that follow then tell of that batch, and the log must not end there as if it had been
/// torn.
fn assert_later_labels_report(spoil: impl Fn(&mut [u8], &[u8], &mut StdRng)) {
    let mut spoilt = 0;
    for mut world in (0..500).map(World::new) {
        world.live_and_die(3);
        let index = world.batches[&world.told].info.synced;
        if index <= world.truncated {
            continue;
        }
        let [earlier, victim] = [index - 1, index].map(|index| {
            let Begun { place, records, .. } = &world.batches[&index];
            let start = place.offset as usize;
            let bytes = (HEADER_BYTES + records.len()).next_multiple_of(PAGE_BYTES);
            (file_name(place.file), start..start + bytes)
        });
        let earlier = world.image.contents(&earlier.0)[earlier.1].to_vec();
        spoil(&mut world.image.contents(&victim.0)[victim.1], &earlier, &mut world.random);
        world.image.contents(SYNCED_MARKER).clear();
        let error = world.read(&SimulatedDisk::new(world.image.clone(), u64::MAX)).err();
        assert!(matches!(error, Some(OpenError::Damaged(_))), "seed {}", world.seed);
        spoilt += 1;
    }
    assert!(spoilt > 200, "only {spoilt} logs were long enough");
}

#[test]
fn a_whole_commit_counts_only_in_its_own_place() {
    assert_later_labels_report(|pages, earlier, _| {
        pages.iter_mut().zip(earlier).for_each(|(byte, earlier)| *byte = *earlier);
    });
}

#[test]
fn a_later_commit_is_found_beyond_wreckage() {
    assert_later_labels_report(|pages, _, random| random.fill(pages));
}

#[test]
fn a_ring_keeps_no_more_spares_than_it_may() {
    for mut world in worlds().take(100) {
        world.live_and_die(6);
        let disk = SimulatedDisk::new(world.image.clone(), u64::MAX);
        let log = world.read(&disk).unwrap();
        // Files that hold only lost batches have become spares.
        let most = world.sizes.max_spares.max(log.extent.newest - log.extent.current());
        let ring = Ring::open(Arc::new(disk.clone()), world.sizes, log.extent);
        ring.truncate_before(log.last.index);
        while ring.work().is_some() {}
        assert!(disk.names().unwrap().len() as u64 <= most + 2, "seed {}", world.seed);
    }
}

#[test]
fn a_log_whose_length_swings_by_three_checkpoints_frees_no_file_on_a_large_disk() {
    let files_after_a_swing = |spare_log_files| {
        let (log_file_bytes, checkpoint_bytes) = (PAGE, 8 * PAGE);
        let options = crate::Options::new(1);
        let options =
            crate::Options { log_file_bytes, checkpoint_bytes, spare_log_files, ..options };
        let disk = SimulatedDisk::new(Image::default(), u64::MAX);
        let ring = Ring::create(Arc::new(disk), Sizes::new(&options));
        (1..=24).for_each(|index| _ = ring.place(index, PAGE));
        let before = ring.disk.names().unwrap().len();
        ring.truncate_before(24);
        while ring.work().is_some() {}
        (before, ring.disk.names().unwrap().len())
    };
    assert_eq!([0, 32].map(files_after_a_swing), [(24, 11), (24, 24)]);
}

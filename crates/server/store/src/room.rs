//! Watches the disk's free space, so that the node can stop adding data before it runs out.

use crate::{
    Descriptors,
    files::names,
    ownership::{LOG, STATE},
    signal::{self, Signal},
};
use parking_lot::Mutex;
use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    thread::JoinHandle,
    time::Duration,
};

/// The time between looks is what it would take to write the room that is left at this rate.
const FASTEST_BYTES_PER_SECOND: f64 = 2e9;
const MIN_INTERVAL: Duration = Duration::from_millis(20);
const MAX_INTERVAL: Duration = Duration::from_secs(1);

/// The space on the store's disk, or if it has several, on the one with the least free.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct Room {
    /// The size of the file system.
    pub total_bytes: u64,
    /// What the store could still write.
    pub free_bytes: u64,
    /// See [`Options::reserve_bytes`](crate::Options::reserve_bytes).
    pub reserve_bytes: u64,
    /// Whether writes that add data, and incoming snapshots, must be refused.
    pub is_full: bool,
}

impl Room {
    /// What entries may still take, deletes included, once `buffered_bytes` have been flushed.
    pub(crate) fn headroom_bytes(&self, buffered_bytes: usize) -> u64 {
        self.free_bytes.saturating_sub(self.reserve_bytes / 8 * 3 + buffered_bytes as u64)
    }

    /// What a compaction that begins now must leave free, for the entries that have been taken. It
    /// may always use half, since it may be all that can empty the disk.
    pub(crate) fn compaction_floor_bytes(&self) -> u64 {
        (self.reserve_bytes / 8 * 3).min(self.free_bytes / 2)
    }

    /// The most that the next step of a merge may take, beside the `promised_bytes` of those under way.
    /// Together they keep out of the reserve if they can, since the disk would then count as full.
    pub(crate) fn step_bytes(&self, promised_bytes: u64) -> u64 {
        let most = self.free_bytes.saturating_sub(promised_bytes) / 5;
        let spare = self.spare_bytes().saturating_sub(promised_bytes) / 4;
        if self.is_full { most } else { most.min(spare.max(self.reserve_bytes / 8)) }
    }

    /// What snapshots may take together on a full disk, if they replace copies. It reaches below
    /// the headroom, since nothing else can empty a disk that has none. It is only half of what is
    /// there, so that those which turn out larger than the old copies leave room for smaller ones.
    pub fn replacement_bytes(&self) -> u64 {
        self.free_bytes.saturating_sub(self.reserve_bytes / 4) / 2
    }

    /// What one snapshot that replaces a copy may take: what is spare, and then its share of a full disk.
    /// That share shrinks by half of what is written, so only two thirds of it can be had.
    pub fn second_copy_bytes(&self) -> u64 {
        let spare_bytes = if self.is_full { 0 } else { self.spare_bytes() };
        let when_full = Room { free_bytes: self.free_bytes - spare_bytes, ..*self };
        spare_bytes + when_full.replacement_bytes() / 3 * 2
    }

    /// Whether more may be written of a snapshot whose copy was deleted to make room for it.
    pub fn takes_surrendered(&self) -> bool {
        self.free_bytes > self.reserve_bytes / 16 * 5
    }

    /// Whether space must be given back at once, even at the cost of some slow syncs.
    pub fn is_short(&self) -> bool {
        self.spare_bytes() < self.reserve_bytes
    }

    /// What is free beyond the reserve.
    pub fn spare_bytes(&self) -> u64 {
        self.free_bytes.saturating_sub(self.reserve_bytes)
    }

    /// A full disk stays so until it has a little more than the reserve, so that it does not flap.
    fn with_free(self, free_bytes: u64) -> Room {
        let margin = if self.is_full { self.reserve_bytes / 16 } else { 0 };
        Room { free_bytes, is_full: free_bytes < self.reserve_bytes + margin, ..self }
    }
}

/// The latest [`Room`]. Asking a busy file system can block, so a thread of its own does that.
pub(crate) struct RoomWatch {
    disks: Vec<PathBuf>,
    room: Mutex<Room>,
    /// The same as in `room`, for those who ask very often.
    free_bytes: AtomicU64,
    /// Whether the tables have used up their share of the descriptors.
    has_many_tables: AtomicBool,
    stop: Signal<()>,
}

impl RoomWatch {
    pub(crate) fn new(disks: Vec<PathBuf>, reserve_bytes: u64) -> io::Result<RoomWatch> {
        let room = Mutex::new(Room { reserve_bytes, ..Room::default() });
        let (free_bytes, has_many_tables, stop) = Default::default();
        let watch = RoomWatch { disks, room, free_bytes, has_many_tables, stop };
        watch.look()?;
        Ok(watch)
    }

    pub(crate) fn room(&self) -> Room {
        let room = *self.room.lock();
        Room { is_full: room.is_full || self.has_many_tables.load(Relaxed), ..room }
    }

    pub(crate) fn free_bytes(&self) -> u64 {
        self.free_bytes.load(Relaxed)
    }

    pub(crate) fn note_tables(&self, count: usize) {
        let are_many = count > Descriptors::now().tables();
        if !self.has_many_tables.swap(are_many, Relaxed) && are_many {
            tracing::warn!(
                tables = count,
                "the limit on open files allows no more tables, so the disk counts as full: raise \
                 it and restart the node, or delete data"
            );
        }
    }

    pub(crate) fn start(self: Arc<Self>) -> JoinHandle<()> {
        signal::repeat("room", move || {
            if let Err(error) = self.look() {
                tracing::warn!(%error, "could not read the disk's free space");
            }
            let seconds = self.room().spare_bytes() as f64 / FASTEST_BYTES_PER_SECOND;
            self.stop.pause(Duration::from_secs_f64(seconds).clamp(MIN_INTERVAL, MAX_INTERVAL))
        })
    }

    pub(crate) fn close(&self) {
        self.stop.close();
    }

    fn look(&self) -> io::Result<()> {
        let all: Vec<_> = self.disks.iter().map(rustix::fs::statvfs).collect::<Result<_, _>>()?;
        let figures = all.iter().min_by_key(|it| it.f_bavail * it.f_frsize).expect("it has a disk");
        let before = *self.room.lock();
        let room = Room { total_bytes: figures.f_blocks * figures.f_frsize, ..before }
            .with_free(figures.f_bavail * figures.f_frsize);
        *self.room.lock() = room;
        self.free_bytes.store(room.free_bytes, Relaxed);
        match (before.is_full, room.is_full) {
            (false, true) => tracing::warn!(
                room.free_bytes,
                "the disk is full, so writes that add data are refused: delete data, move groups \
                 away, or enlarge the disk"
            ),
            (true, false) => tracing::info!(room.free_bytes, "the disk has room again"),
            _ => {}
        }
        Ok(())
    }
}

/// What a store in `directory`, which need not exist yet, could grow to. If its parts are on disks
/// of their own, the smallest decides.
pub(crate) fn capacity(directory: &Path) -> Option<u64> {
    let directory = std::path::absolute(directory).ok()?;
    let disk = directory.ancestors().find_map(|path| rustix::fs::statvfs(path).ok())?;
    let whole = disk.f_bavail * disk.f_frsize + size_of_tree(&directory);
    let log = directory.join(LOG);
    let lanes = names(&log).into_iter().flatten().map(|lane| log.join(lane));
    let parts = lanes.chain([directory.join(STATE), log.clone()]);
    Some(parts.filter_map(|part| capacity_if_apart(&part)).fold(whole, u64::min))
}

/// What `part` could grow to, if it is a mount point or leads to another disk.
fn capacity_if_apart(part: &Path) -> Option<u64> {
    let device = |path: &Path| fs::metadata(path).ok().map(|it| it.dev());
    let disk = rustix::fs::statvfs(part).ok()?;
    (device(part)? != device(part.parent()?)?)
        .then(|| disk.f_bavail * disk.f_frsize + size_of_tree(part))
}

pub(crate) fn size_of_tree(path: &Path) -> u64 {
    names(path).into_iter().flatten().map(|name| size_of_entry(&path.join(name))).sum()
}

fn size_of_entry(path: &Path) -> u64 {
    match fs::symlink_metadata(path) {
        Ok(metadata) if metadata.is_dir() => size_of_tree(path),
        metadata => metadata.map_or(0, |metadata| metadata.len()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_disk_needs_a_margin_before_it_has_room_again() {
        let mut room = Room { reserve_bytes: 1600, ..Room::default() };
        let verdicts = [1650, 1599, 1650, 1700, 1650].map(|free| {
            room = room.with_free(free);
            room.is_full
        });
        assert_eq!(verdicts, [false, true, true, false, false]);
    }

    #[test]
    fn four_steps_at_once_do_not_fill_a_disk_that_has_its_reserve_to_spare() {
        let room = Room { reserve_bytes: 1600, ..Room::default() }.with_free(3200);
        let promised = (0..4).fold(0, |promised, _| promised + room.step_bytes(promised));
        assert!(promised < room.spare_bytes() * 3 / 4, "{promised}");
    }

    #[test]
    fn the_room_for_a_second_copy_is_what_a_snapshot_gets_as_the_disk_fills() {
        for free in [400, 1000, 1600, 5000] {
            let before = Room { reserve_bytes: 1600, ..Room::default() }.with_free(free);
            let (mut room, mut taken) = (before, 0);
            while !room.is_full || taken < room.replacement_bytes() {
                taken += u64::from(room.is_full);
                room = room.with_free(room.free_bytes - 1);
            }
            assert!(before.second_copy_bytes().abs_diff(free - room.free_bytes) <= 1, "{free}");
        }
    }
}

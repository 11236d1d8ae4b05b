//! Watches the disk's free space, so that the node can stop adding data before it runs out.

use super::Room;
use crate::{
    Descriptors,
    signal::{self, Signal},
};
use parking_lot::Mutex;
use rustix::fs::StatVfs;
use std::{
    io,
    path::PathBuf,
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
/// The reserve holds half as many tables of the full size.
const RESERVE_INODES: u64 = 512;

/// The latest [`Room`]. Asking a busy file system can block, so a thread of its own does that.
pub(crate) struct RoomWatch {
    disks: Vec<Disk>,
    room: Mutex<Room>,
    /// The same as in `room`, for those who ask very often.
    free_bytes: AtomicU64,
    /// Whether the tables have used up their share of the descriptors.
    has_many_tables: AtomicBool,
    stop: Signal<()>,
}

struct Disk {
    path: PathBuf,
    /// A file system without a limit on inodes may say that it has none, or that none is free.
    has_had_free_inodes: AtomicBool,
}

impl RoomWatch {
    pub(crate) fn new(disks: Vec<PathBuf>, reserve_bytes: u64) -> io::Result<RoomWatch> {
        let room = Mutex::new(Room { reserve_bytes, ..Room::default() });
        let (free_bytes, has_many_tables, stop) = Default::default();
        let disks = disks.into_iter().map(Disk::new).collect();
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
        let before = *self.room.lock();
        let measure = |disk: &Disk| {
            let figures = rustix::fs::statvfs(&disk.path)?;
            Ok((disk.usable_bytes(&figures, before.reserve_bytes), figures))
        };
        let all: Vec<_> = self.disks.iter().map(measure).collect::<io::Result<_>>()?;
        let (usable, figures) = all.into_iter().min_by_key(|it| it.0).expect("it has a disk");
        let room =
            Room { total_bytes: figures.f_blocks * figures.f_frsize, ..before }.with_free(usable);
        *self.room.lock() = room;
        self.free_bytes.store(room.free_bytes, Relaxed);
        match (before.is_full, room.is_full) {
            (false, true) if room.free_bytes < figures.f_bavail * figures.f_frsize => {
                tracing::warn!(
                    free_inodes = figures.f_favail,
                    "the disk is full, since it has few inodes left, so writes that add data are refused: \
                 delete other files, or move groups away"
                )
            }
            (false, true) => tracing::warn!(
                room.free_bytes,
                "the disk is full, so writes that add data are refused: expire history, move \
                 groups away, or enlarge the disk"
            ),
            (true, false) => tracing::info!(room.free_bytes, "the disk has room again"),
            _ => {}
        }
        Ok(())
    }
}

impl Disk {
    fn new(path: PathBuf) -> Disk {
        Disk { path, has_had_free_inodes: false.into() }
    }

    /// The free bytes that there are inodes for, once those are few.
    fn usable_bytes(&self, figures: &StatVfs, reserve_bytes: u64) -> u64 {
        let (free_bytes, inodes) = (figures.f_bavail * figures.f_frsize, figures.f_favail);
        self.has_had_free_inodes.fetch_or(figures.f_files > 0 && inodes > 0, Relaxed);
        match self.has_had_free_inodes.load(Relaxed) && inodes < 4 * RESERVE_INODES {
            true => free_bytes.min((reserve_bytes / RESERVE_INODES).saturating_mul(inodes)),
            false => free_bytes,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inodes_count_only_where_some_have_been_free() {
        let (disk, mut figures) = (Disk::new(".".into()), rustix::fs::statvfs(".").unwrap());
        (figures.f_bavail, figures.f_frsize, figures.f_files) = (1 << 20, 1, 100);
        let usable = [0, 7, 0].map(|inodes| {
            figures.f_favail = inodes;
            disk.usable_bytes(&figures, RESERVE_INODES)
        });
        assert_eq!(usable, [1 << 20, 7, 0]);
    }
}

//! Watches the disk's free space, so that the node can stop adding data before it runs out.

use super::DiskSpace;
use crate::{
    Descriptors,
    signal::{self, Signal},
};
use parking_lot::Mutex;
use rustix::fs::StatVfs;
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
/// The reserve holds half as many tables of the full size.
const RESERVE_INODES: u64 = 512;
/// Deleted tables are kept only while this much is really free beyond the reserve, and a reserve at least.
const AMPLE_BYTES: u64 = 2 << 30;

/// The latest [`DiskSpace`]. Asking a busy file system can block, so a thread of its own does that.
pub(crate) struct SpaceMonitor {
    disks: Vec<Disk>,
    room: Mutex<DiskSpace>,
    /// The same as in `room`, for those who ask very often.
    free_bytes: AtomicU64,
    /// What the state store keeps of deleted tables, and the most that it may.
    spares_bytes: AtomicU64,
    max_spares_bytes: AtomicU64,
    /// Whether the tables have used up their share of the descriptors.
    has_many_tables: AtomicBool,
    stop: Signal<()>,
}

struct Disk {
    path: PathBuf,
    has_tables: bool,
    /// A file system without a limit on inodes may say that it has none, or that none is free.
    has_had_free_inodes: AtomicBool,
}

impl SpaceMonitor {
    /// The state store's `tables` are on one of the `disks`.
    pub(crate) fn new(
        disks: Vec<PathBuf>,
        tables: &Path,
        reserve_bytes: u64,
    ) -> io::Result<SpaceMonitor> {
        let room = Mutex::new(DiskSpace { reserve_bytes, ..DiskSpace::default() });
        let (free_bytes, spares_bytes, max_spares_bytes, has_many_tables, stop) =
            Default::default();
        let device = |path: &Path| fs::metadata(path).map(|it| it.dev());
        let disk = |path: PathBuf| {
            Ok(Disk { has_tables: device(&path)? == device(tables)?, ..Disk::new(path) })
        };
        let disks = disks.into_iter().map(disk).collect::<io::Result<_>>()?;
        let watch = SpaceMonitor {
            disks,
            room,
            free_bytes,
            spares_bytes,
            max_spares_bytes,
            has_many_tables,
            stop,
        };
        watch.look()?;
        Ok(watch)
    }

    pub(crate) fn disk_space(&self) -> DiskSpace {
        let room = *self.room.lock();
        DiskSpace { is_full: room.is_full || self.has_many_tables.load(Relaxed), ..room }
    }

    pub(crate) fn free_bytes(&self) -> u64 {
        self.free_bytes.load(Relaxed)
    }

    pub(crate) fn note_spares(&self, bytes: u64) {
        self.spares_bytes.store(bytes, Relaxed);
    }

    /// How much of deleted tables the state store may keep. That counts as free.
    pub(crate) fn max_spares_bytes(&self) -> u64 {
        self.max_spares_bytes.load(Relaxed)
    }

    pub(crate) fn has_room_for_spares(&self) -> bool {
        self.max_spares_bytes() > 0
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
            let seconds = self.disk_space().spare_bytes() as f64 / FASTEST_BYTES_PER_SECOND;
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
            let mut usable = disk.usable_bytes(&figures, before.reserve_bytes);
            if disk.has_tables {
                let kept = self.spares_bytes.load(Relaxed);
                let most = max_spares_bytes(usable, kept, before.reserve_bytes);
                self.max_spares_bytes.store(most, Relaxed);
                usable += kept.min(most);
            }
            Ok((usable, figures))
        };
        let all: Vec<_> = self.disks.iter().map(measure).collect::<io::Result<_>>()?;
        let (usable, figures) = all.into_iter().min_by_key(|it| it.0).expect("it has a disk");
        let room = DiskSpace { total_bytes: figures.f_blocks * figures.f_frsize, ..before }
            .with_free(usable);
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

/// A step of a merge frees up to half of the reserve, and a few may end together. They take at most
/// half of the room that is ample without them.
fn max_spares_bytes(free_bytes: u64, kept_bytes: u64, reserve_bytes: u64) -> u64 {
    let ample =
        free_bytes.checked_sub(reserve_bytes.saturating_add(reserve_bytes.max(AMPLE_BYTES)));
    ample.map_or(0, |ample| ((ample + kept_bytes) / 2).min(reserve_bytes))
}

impl Disk {
    fn new(path: PathBuf) -> Disk {
        Disk { path, has_tables: false, has_had_free_inodes: false.into() }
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
    fn spares_give_way_as_the_disk_fills_and_are_gone_long_before_it_is_short() {
        const GIB: u64 = 1 << 30;
        let most = |free, kept| max_spares_bytes(free * GIB, kept * GIB, 4 * GIB) / GIB;
        assert_eq!(
            [most(100, 0), most(12, 0), most(10, 2), most(8, 2), most(7, 2)],
            [4, 2, 2, 1, 0]
        );
    }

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

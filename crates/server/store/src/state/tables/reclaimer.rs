//! Gives back the space of RocksDB's deleted tables a little at a time.
//!
//! Unlinking a table frees all its blocks at once, and on a disk mounted with `discard` that holds
//! up every sync for about a millisecond per megabyte. RocksDB cannot be told to go in small steps through
//! its C interface. So tables are held open here, which makes unlinking them free nothing, and are
//! then shrunk step by step. A crash merely frees them at once.

use super::Tables;
use crate::{
    Descriptors,
    files::shrink_slowly,
    signal::{self, Signal},
};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    fs::File,
    os::unix::fs::MetadataExt,
    sync::Arc,
    thread::JoinHandle,
    time::Duration,
};

/// How long a table that a reader still uses is left alone.
const RETRY: Duration = Duration::from_millis(100);
/// The pace is 32 MB/s, and that again for each such amount that waits, up to a limit.
const STEP_PAUSE: Duration = Duration::from_millis(4);
const HASTENING_BYTES: u64 = 384 << 20;
const MAX_HASTE: f64 = 20.0;
/// It yields to quiet requests as compaction does, but keeps at least this much of its pace.
const MIN_SHARE: f64 = 0.25;
/// There are no pauses unless the disk has this much to spare, and as much again as waits.
const SPARE_BYTES: u64 = 2 << 30;

#[derive(Default)]
pub(crate) struct Reclaimer(Signal<Held>);

#[derive(Default)]
struct Held {
    live: BTreeMap<String, File>,
    /// With their sizes.
    obsolete: VecDeque<(File, u64)>,
}

impl Reclaimer {
    pub(super) fn close(&self) {
        self.0.close();
    }
}

impl Tables {
    pub(super) fn start_reclaimer(self: &Arc<Self>) -> JoinHandle<()> {
        let tables = self.clone();
        signal::repeat("reclaimer", move || tables.reclaim_next())
    }

    /// Holds the tables that are new among `live`, and queues those that have left it.
    pub(super) fn hold_tables<'a>(&self, live: impl Iterator<Item = &'a str>) {
        let mut new = BTreeSet::from_iter(live);
        let most = Descriptors::now().held_tables(self.database.db.path());
        let mut held = self.reclaimer.0.lock();
        let Held { live, obsolete } = &mut *held;
        for (_, file) in live.extract_if(.., |name, _| !new.remove(&name[..])) {
            let bytes = file.metadata().map_or(0, |metadata| metadata.len());
            obsolete.push_back((file, bytes));
        }
        // Tables beyond this are freed at once, rather than use up all descriptors.
        while live.len() + obsolete.len() > most && live.pop_first().is_some() {}
        let mut room = most.saturating_sub(live.len() + obsolete.len());
        if self.room().spare_bytes() < SPARE_BYTES {
            live.clear();
            room = 0;
        }
        for name in new.into_iter().take(room) {
            let path = self.database.db.path().join(name.trim_start_matches('/'));
            // A table that is already gone needs no holding.
            live.extend(File::options().write(true).open(path).map(|file| (name.into(), file)));
        }
        self.reclaimer.0.notify();
    }

    /// `None` once closed.
    fn reclaim_next(&self) -> Option<()> {
        let signal = &self.reclaimer.0;
        let mut held = signal.wait(|held| !held.obsolete.is_empty())?;
        let waiting_bytes = held.obsolete.iter().map(|(_, bytes)| bytes).sum();
        // One that still has a name is being read, or has been linked into someone's copy.
        let is_unlinked = |file: &File| file.metadata().is_ok_and(|it| it.nlink() == 0);
        let place = held.obsolete.iter().position(|(file, _)| is_unlinked(file));
        let Some((file, _)) = place.and_then(|place| held.obsolete.remove(place)) else {
            drop(held);
            return signal.pause(RETRY);
        };
        drop(held);
        let (free_bytes, share) = (self.room().spare_bytes(), self.compaction.share());
        let pause = pause_between_steps(waiting_bytes, free_bytes, share);
        if let Err(error) = shrink_slowly(&file, pause, &|| signal.is_closed()) {
            tracing::warn!(%error, "could not pace the deletion of an old table");
        }
        Some(())
    }
}

/// A full disk would stop the node, which is worse than any slow sync.
fn pause_between_steps(waiting_bytes: u64, free_bytes: u64, share: f64) -> Duration {
    let haste = (1 + waiting_bytes / HASTENING_BYTES) as f64 * share.max(MIN_SHARE);
    match free_bytes >= SPARE_BYTES + waiting_bytes {
        true => STEP_PAUSE.div_f64(haste.min(MAX_HASTE)),
        false => Duration::ZERO,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn space_comes_back_faster_as_more_waits_and_at_once_on_a_full_disk() {
        const GIB: u64 = 1 << 30;
        let micros = |waiting, free, share| {
            (pause_between_steps(waiting * GIB, free * GIB, share).as_secs_f64() * 1e6).round()
                as u64
        };
        assert_eq!([0, 1, 40].map(|waiting| micros(waiting, 100, 1.0)), [4_000, 1_333, 200]);
        assert_eq!([0, 1, 40].map(|waiting| micros(waiting, 100, 0.0)), [16_000, 5_333, 200]);
        assert_eq!([micros(40, 30, 0.0), micros(0, 1, 0.0)], [0, 0]);
    }
}

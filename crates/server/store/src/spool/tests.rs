use super::*;
use quillmark_model::{Entry, EntryKind, Position};
use std::{fs, ops::Range};
use tempfile::TempDir;

const LIMIT: u64 = 1 << 20;
const RESERVE: u64 = 1 << 30;

struct Fixture {
    spool: Spool,
    free_bytes: Arc<AtomicU64>,
    directory: TempDir,
}

impl Fixture {
    fn new() -> Fixture {
        Fixture::on(tempfile::tempdir().unwrap())
    }

    fn on(directory: TempDir) -> Fixture {
        let options =
            Options { spool_bytes: LIMIT, spool_buffer_bytes: 16 << 10, ..Options::new(1) };
        let free_bytes = Arc::new(AtomicU64::new(100 * RESERVE));
        let free = Arc::clone(&free_bytes);
        let room = move || DiskSpace {
            free_bytes: free.load(Relaxed),
            reserve_bytes: RESERVE,
            ..DiskSpace::default()
        };
        let spool = Spool::open(directory.path(), &options, room).unwrap();
        Fixture { spool, free_bytes, directory }
    }

    /// Gives three groups the entries at `indexes`.
    fn keep(&self, indexes: Range<u64>) {
        for index in indexes {
            for group in 0..3 {
                let previous = Position { index: index - 1, term: index - 1 };
                self.spool.keep(group, Excerpt { previous, entries: vec![entry(group, index)] });
            }
            self.settle();
        }
    }

    /// Does what the threads would.
    fn settle(&self) {
        self.spool.write();
        while self.spool.0.segments.lock().next_doomed().is_some() {
            self.spool.delete_next();
        }
    }

    /// How far the entries after `after` reach. All that are there must be right.
    fn reach(&self, group: GroupId, after: u64) -> Option<u64> {
        let mut reach = None;
        for mut excerpt in self.spool.read(group, after) {
            excerpt.take_through(after);
            let from = reach.unwrap_or(after);
            assert_eq!(excerpt.previous, Position { index: from, term: from });
            assert!((from + 1..).zip(&excerpt.entries).all(|(at, it)| *it == entry(group, at)));
            reach = Some(excerpt.last().index);
        }
        reach
    }

    fn files(&self) -> Vec<fs::DirEntry> {
        fs::read_dir(self.directory.path()).unwrap().map(Result::unwrap).collect()
    }
}

fn entry(group: GroupId, index: u64) -> Entry {
    let data = format!("{group:>100}{index:>100}").into();
    Entry { term: index, kind: EntryKind::Requests, data }
}

#[test]
fn entries_are_read_from_any_position_whether_on_disk_or_in_the_buffer() {
    let fixture = Fixture::new();
    fixture.keep(10..300);
    assert!(fixture.spool.disk_bytes() > 0);
    assert!((9..300).all(|after| fixture.reach(1, after) == Some(299)));
    assert_eq!([8, 300].map(|after| fixture.reach(1, after)), [None, None]);
}

#[test]
fn a_gap_begins_a_new_chain() {
    let fixture = Fixture::new();
    fixture.keep(10..100);
    fixture.keep(101..200);
    assert_eq!([50, 100].map(|after| fixture.reach(1, after)), [None, Some(199)]);
}

#[test]
fn the_oldest_entries_go_at_the_limit_and_memory_stays_small() {
    let fixture = Fixture::new();
    fixture.keep(10..3_000);
    let size: u64 = fixture.files().iter().map(|file| file.metadata().unwrap().len()).sum();
    assert!(size <= LIMIT && size == fixture.spool.disk_bytes());
    assert!(fixture.spool.0.chains.lock().buffered_bytes() <= 16 << 10);
    assert_eq!([10, 2_500].map(|after| fixture.reach(1, after)), [None, Some(2_999)]);
    assert!(fixture.spool.lost_bytes() > 0);
}

#[test]
fn not_even_the_start_is_read_of_entries_that_are_lost() {
    let fixture = Fixture::new();
    fixture.keep(10..300);
    assert_eq!(fixture.reach(1, 9), Some(299));
    fixture.keep(300..3_000);
    assert_eq!(fixture.reach(1, 9), None);
}

#[test]
fn files_go_once_every_group_has_been_released() {
    let fixture = Fixture::new();
    fixture.keep(10..300);
    for group in 0..3 {
        assert_eq!(fixture.reach(group, 9), Some(299));
        fixture.spool.release(group);
        fixture.settle();
    }
    assert_eq!((fixture.files().len(), fixture.spool.lost_bytes()), (0, 0));
}

#[test]
fn it_gives_way_before_the_disk_is_full_and_goes_on_once_there_is_room() {
    let fixture = Fixture::new();
    fixture.keep(10..300);
    fixture.free_bytes.store(RESERVE * 3 / 2, Relaxed);
    fixture.keep(300..400);
    assert_eq!(fixture.files().len(), 0);
    fixture.free_bytes.store(RESERVE * 3, Relaxed);
    fixture.keep(400..600);
    assert_eq!([20, 320, 400].map(|after| fixture.reach(1, after)), [None, None, Some(599)]);
}

#[test]
fn damage_ends_the_entries_early() {
    let fixture = Fixture::new();
    fixture.keep(10..300);
    let path = fixture.files()[0].path();
    let bytes = fs::read(&path).unwrap();
    for at in (0..bytes.len()).step_by(1_999) {
        let mut damaged = bytes.clone();
        damaged[at] ^= 1;
        fs::write(&path, damaged).unwrap();
        assert!((0..3).any(|group| fixture.reach(group, 9) < Some(299)));
    }
}

#[test]
fn a_new_boot_deletes_what_the_last_one_kept() {
    let fixture = Fixture::new();
    fixture.keep(10..300);
    let fixture = Fixture::on(fixture.directory);
    fixture.settle();
    assert_eq!((fixture.reach(1, 9), fixture.files().len()), (None, 0));
}

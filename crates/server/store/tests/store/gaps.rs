//! Syncs overlap, so a crash can keep a later commit and lose an earlier one.

use crate::fixture::*;
use quillmark_model::{Data, Entry, LogRecord, Tail, Urgency};
use quillmark_store::{Job, Options, Write};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::{
    collections::HashMap,
    fs,
    io::Read,
    ops::Range,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};
use tempfile::tempdir;

const OVERLAP: u64 = 4;

/// Files are changed often, and the log is never cut.
fn open(directory: &Path) -> Node {
    let (log_file_bytes, checkpoint_bytes) = (16 << 10, u64::MAX);
    let overlapping_syncs = OVERLAP as usize;
    let options = Options { log_file_bytes, checkpoint_bytes, overlapping_syncs, ..small() };
    Node::open_with(directory, options).unwrap()
}

/// A commit of one entry, and where it lies.
struct Written {
    entry: Entry,
    file: PathBuf,
    bytes: Range<usize>,
}

/// The files of a log as they once were, by their inodes, since they change their names.
struct Earlier(HashMap<u64, Vec<u8>>);

impl Earlier {
    fn of(directory: &Path) -> Earlier {
        let read = |path| {
            let (mut file, mut contents) = (fs::File::open(path).ok()?, Vec::new());
            file.read_to_end(&mut contents).unwrap();
            Some((file.metadata().unwrap().ino(), contents))
        };
        Earlier(files(directory.join("log/0"), "").into_iter().filter_map(read).collect())
    }

    fn contents(&self, file: &Path) -> Vec<u8> {
        self.0.get(&file.metadata().unwrap().ino()).cloned().unwrap_or_default()
    }

    /// The commit's file, had the commit never reached it. The state hash is put back too.
    fn without(&self, Written { file, bytes, .. }: &Written) -> Vec<u8> {
        let state_hash = file.with_file_name("receipt");
        fs::write(&state_hash, self.contents(&state_hash)).unwrap();
        let (mut before, mut now) = (self.contents(file), fs::read(file).unwrap());
        before.resize(now.len(), 0);
        now[bytes.clone()].copy_from_slice(&before[bytes.clone()]);
        now
    }

    fn lose(&self, commit: &Written) {
        fs::write(&commit.file, self.without(commit)).unwrap();
    }
}

/// Submits entry `index` of group 1, and waits until it is in some file.
fn begin(node: &Node, directory: &Path, index: u64, random: &mut StdRng) -> Written {
    let mut tail = tail(index, 0);
    tail.entries[0].data = (0..random.random_range(16..6000)).map(|_| random.random()).collect();
    let entry = tail.entries[0].clone();
    let write = Write::Record(1, LogRecord::Tail(tail));
    node.log.submit(vec![Job { write, urgency: Urgency::Quiet, then: 0 }]);
    let find = |file: PathBuf| {
        let bytes = commit_around(&fs::read(&file).ok()?, &entry.data)?;
        Some(Written { entry: entry.clone(), file, bytes })
    };
    let mut written = None;
    eventually(|| {
        written = files(directory.join("log/0"), ".commits").into_iter().rev().find_map(find);
        written.is_some()
    });
    written.unwrap()
}

/// Adds one entry to `kept`, and notes the log as it then is. Then it begins a commit on every other
/// thread before any has finished.
fn stop_in_flight(
    directory: &Path,
    kept: &mut Vec<Entry>,
    random: &mut StdRng,
) -> (Earlier, Vec<Written>) {
    let node = open(directory);
    let _held = node.finishing.lock();
    let first = kept.len() as u64 + 2;
    kept.push(begin(&node, directory, first, random).entry);
    let others = (first + 1..first + OVERLAP).map(|index| begin(&node, directory, index, random));
    (Earlier::of(directory), others.collect())
}

#[test]
fn a_commit_that_overtook_a_lost_one_never_counts() {
    let directory = tempdir().unwrap();
    let directory = directory.path();
    let (mut random, mut kept, mut overtakers) = (StdRng::seed_from_u64(1), Vec::new(), 0);
    for round in 0..40 {
        let (earlier, in_flight) = stop_in_flight(directory, &mut kept, &mut random);
        let mut gap = None;
        for commit in in_flight {
            if random.random_bool(0.4) {
                earlier.lose(&commit);
                gap = gap.or(Some(commit.entry));
            } else if gap.is_some() {
                overtakers += 1;
            } else {
                kept.push(commit.entry);
            }
        }
        // Now and then the very same entry comes again, fills the gap exactly, and is the last.
        if let Some(entry) = gap.filter(|_| round % 2 == 0) {
            let again =
                Tail { entries: vec![entry.clone()].into(), ..tail(kept.len() as u64 + 2, 0) };
            open(directory).sync(Write::Record(1, LogRecord::Tail(again)));
            kept.push(entry);
        }
        for _ in 0..2 {
            assert_eq!(open(directory).recovered_tail(1).entries[..], kept);
        }
    }
    assert!(overtakers >= 15, "only {overtakers} commits overtook a lost one");
}

/// Logs other things until the log has given up the file that is now its oldest.
fn cut(directory: &Path) {
    let options = Options { log_file_bytes: 16 << 10, checkpoint_bytes: 64 << 10, ..small() };
    let node = Node::open_with(directory, options).unwrap();
    let oldest = files(directory.join("log/0"), ".commits").remove(0);
    let fill = |bytes| node.sync(Write::Values(vec![("filler".into(), Some(payload(0, bytes)))]));
    (0..3 * OVERLAP).for_each(|_| fill(4000));
    eventually(|| {
        (0..130).for_each(|_| fill(1));
        node.flush();
        !oldest.exists()
    });
}

/// Power fails while three commits are in flight. Each may be whole, torn or not written at all.
fn assert_power_cuts_lose_only_what_follows_a_gap(now_and_then: impl Fn(&Path)) {
    let directory = tempdir().unwrap();
    let directory = directory.path();
    let (mut random, mut kept) = (StdRng::seed_from_u64(1), Vec::new());
    let (mut torn, mut overtakers) = (0, 0);
    for round in 0..40 {
        if round % 8 == 0 {
            now_and_then(directory);
        }
        let (earlier, in_flight) = stop_in_flight(directory, &mut kept, &mut random);
        let mut has_gap = false;
        for commit in in_flight {
            let is_lost = random.random_bool(0.4)
                && tear(&commit.file, earlier.without(&commit), &mut random);
            torn += u64::from(is_lost);
            overtakers += u64::from(has_gap && !is_lost);
            has_gap |= is_lost;
            kept.extend((!has_gap).then_some(commit.entry));
        }
        for _ in 0..2 {
            assert_eq!(open(directory).recovered_tail(1).entries[..], kept);
        }
    }
    assert!(torn.min(overtakers) >= 8, "only {torn} torn, and {overtakers} overtakers");
}

#[test]
fn a_torn_commit_is_a_gap() {
    assert_power_cuts_lose_only_what_follows_a_gap(|_| {});
}

#[test]
fn a_gap_is_closed_in_a_log_that_has_been_cut() {
    assert_power_cuts_lose_only_what_follows_a_gap(cut);
}

#[test]
fn a_log_that_has_been_cut_still_reports_a_missing_commit() {
    let directory = tempdir().unwrap();
    cut(directory.path());
    let (node, earlier) = (open(directory.path()), Earlier::of(directory.path()));
    let commit = begin(&node, directory.path(), 2, &mut StdRng::seed_from_u64(1));
    node.done.recv_timeout(TIMEOUT).unwrap();
    node.append(1, 3, 15);
    drop(node);
    earlier.lose(&commit);
    assert_damaged(&directory);
}

#[test]
fn a_log_that_lacks_an_acknowledged_commit_is_reported() {
    for (later_commits, is_applied) in [(1, false), (3, false), (9, false), (0, true)] {
        let directory = tempdir().unwrap();
        let (node, earlier) = (open(directory.path()), Earlier::of(directory.path()));
        let commit = begin(&node, directory.path(), 2, &mut StdRng::seed_from_u64(1));
        node.done.recv_timeout(TIMEOUT).unwrap();
        (3..3 + later_commits).for_each(|index| node.append(1, index, 15));
        if is_applied {
            node.state.write(1, &applied(2), &[]);
            node.flush();
        }
        drop(node);
        earlier.lose(&commit);
        assert_damaged(&directory);
    }
}

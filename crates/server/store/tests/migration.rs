//! Logs of earlier formats. Those of whole clusters are among the samples of the `quillmark` command.
//!
//! `samples/lanes.tar.gz` has three stores that raft-engine 0.4.2 wrote, as the releases used it, with
//! four lanes and files of 8 KiB. They had been through many power cuts and checkpoints, so they hold
//! used files, rewritten entries and blanked commits. In `torn` and `lost`, the last commit overtook
//! two such. Beside each name below is what that engine read.
//!
//! As in `fatal.rs`, a test here starts children, so they take turns.

#[expect(dead_code, reason = "it is made for the other tests")]
#[path = "store/fixture.rs"]
mod fixture;

use fixture::*;
use parking_lot::Mutex;
use quillmark_store::{OpenError, Options, exit_at_once};
use std::{
    env, fs,
    path::{Path, PathBuf},
    process::Command,
    sync::atomic::{AtomicI64, Ordering::Relaxed},
    thread,
};
use tempfile::{TempDir, tempdir};

/// How many entries group 1 has, and the checksum of their data.
type Found = (usize, u32);
const SAMPLES: [(&str, Found); 3] =
    [("torn", (50, 3562811377)), ("lost", (68, 77978893)), ("mended", (72, 4243236122))];
const CRASHED: i32 = 9;

static TURN: Mutex<()> = Mutex::new(());
static CALLS_UNTIL_CRASH: AtomicI64 = AtomicI64::new(-1);

/// Takes the place of a function of the C library, so that the process can die just before it.
macro_rules! crash_before {
    ($name:ident($argument:ident) => $($call:expr),+) => {
        #[expect(unsafe_code, reason = "a filter in the kernel cannot count calls")]
        #[unsafe(no_mangle)]
        extern "C" fn $name($argument: usize) -> i32 {
            if CALLS_UNTIL_CRASH.fetch_sub(1, Relaxed) == 0 {
                exit_at_once(CRASHED);
            }
            // SAFETY: the argument is passed on as it came.
            unsafe { libc::syscall($($call),+) as i32 }
        }
    };
}
crash_before!(fsync(file) => libc::SYS_fsync, file);
crash_before!(fdatasync(file) => libc::SYS_fdatasync, file);
crash_before!(unlink(path) => libc::SYS_unlinkat, libc::AT_FDCWD, path, 0);

fn unpack(name: &str) -> TempDir {
    let (directory, mut tar) = (tempdir().unwrap(), Command::new("tar"));
    tar.args(["-xf", concat!(env!("CARGO_MANIFEST_DIR"), "/tests/samples/lanes.tar.gz"), "-C"]);
    assert!(
        tar.arg(directory.path()).args(["--strip-components=1", name]).status().unwrap().success()
    );
    directory
}

fn found_in(directory: impl AsRef<Path>) -> Result<Found, OpenError> {
    let node = Node::open_with(directory, small())?;
    let entries = &node.recovered_tail(1).entries;
    let data = Vec::from_iter(entries.iter().flat_map(|entry| entry.data.clone()));
    Ok((entries.len(), crc32fast::hash(&data)))
}

fn log_files(directory: &TempDir) -> Vec<(PathBuf, Vec<u8>)> {
    let all = files(directory.path().join("log"), "").into_iter().flat_map(|lane| files(lane, ""));
    all.map(|file| (file.clone(), fs::read(file).unwrap())).collect()
}

fn assert_is_migrated(directory: &TempDir) {
    let log = directory.path().join("log");
    assert_eq!(files(&log, ""), [log.join("0")]);
    let others = files(log.join("0"), "").len() - files(log.join("0"), ".commits").len();
    assert_eq!(others, 2, "a marker and a receipt");
    assert!(format_of(directory) > 9);
}

#[test]
fn an_earlier_log_opens_whole_and_goes_on() {
    let _turn = TURN.lock();
    for (name, found) in SAMPLES {
        let directory = unpack(name);
        (0..2).for_each(|_| assert_eq!(found_in(&directory).unwrap(), found));
        assert_is_migrated(&directory);
        Node::open(&directory).append(1, found.0 as u64 + 2, 10);
        assert_eq!(found_in(&directory).unwrap().0, found.0 + 1);
    }
}

#[test]
fn an_earlier_store_gets_the_new_format_once_it_has_been_accepted() {
    let (_turn, (name, found)) = (TURN.lock(), SAMPLES[0]);
    for earlier in 5..=9 {
        let directory = unpack(name);
        set_format(&directory, earlier);
        // As if an earlier try had been cut short.
        fs::write(directory.path().join("identity.new"), "quill").unwrap();

        assert!(Node::open_with(&directory, Options { node: 2, ..small() }).is_err());
        assert_eq!(format_of(&directory), earlier);
        assert_eq!(found_in(&directory).unwrap(), found);
        assert_is_migrated(&directory);
    }
}

#[test]
fn an_earlier_store_takes_no_record_while_its_release_would_still_open_it() {
    let (_turn, (name, found)) = (TURN.lock(), SAMPLES[0]);
    let directory = unpack(name);
    let before = log_files(&directory);
    set_format(&directory, 5);
    // The new identity cannot be written.
    fs::create_dir(directory.path().join("identity.new")).unwrap();
    assert!(Node::open_with(&directory, small()).is_err());
    let after = log_files(&directory);
    assert!(format_of(&directory) == 5 && before.iter().all(|file| after.contains(file)));

    fs::remove_dir(directory.path().join("identity.new")).unwrap();
    assert_eq!(found_in(&directory).unwrap(), found);
    assert_is_migrated(&directory);
}

#[test]
fn a_migration_survives_a_crash_before_any_sync_or_deletion() {
    const VICTIM: &str = "QUILLMARK_TEST_VICTIM";
    if let Ok(victim) = env::var(VICTIM) {
        let (calls, directory) = victim.split_once(' ').unwrap();
        CALLS_UNTIL_CRASH.store(calls.parse().unwrap(), Relaxed);
        let _node = Node::open(directory);
        exit_at_once(0);
    }
    let (_turn, (name, found)) = (TURN.lock(), SAMPLES[0]);
    let crashes_at = |calls: &u32| {
        let (directory, mut child) = (unpack(name), Command::new(env::current_exe().unwrap()));
        child.env(VICTIM, format!("{calls} {}", directory.path().display()));
        let output = child.args(["--exact", thread::current().name().unwrap()]).output().unwrap();
        assert!(matches!(output.status.code(), Some(0 | CRASHED)), "{output:?}");
        assert_eq!(found_in(&directory).unwrap(), found, "after {calls} calls");
        assert_is_migrated(&directory);
        !output.status.success()
    };
    let crashes = (0..).take_while(crashes_at).count();
    assert!(crashes > 50, "only {crashes} crashes");
}

#[test]
fn damage_to_an_earlier_log_is_harmless_or_reported_and_changes_nothing() {
    let (_turn, (name, found)) = (TURN.lock(), SAMPLES[2]);
    let (sound, directory, mut reported) = (unpack(name), tempdir().unwrap(), 0);
    for file in files(sound.path().join("log/1"), ".raftlog") {
        let contents = fs::read(&file).unwrap();
        let file = directory.path().join(file.strip_prefix(&sound).unwrap());
        for offset in (70..contents.len()).step_by(1_999) {
            for is_cut_short in [false, true] {
                copy_tree(&sound, &directory);
                match is_cut_short {
                    true => fs::write(&file, &contents[..offset]).unwrap(),
                    false => flip_byte(&file, offset),
                }
                let before = log_files(&directory);
                match found_in(&directory) {
                    Err(OpenError::Damaged(_)) if log_files(&directory) == before => reported += 1,
                    other => assert_eq!(other.unwrap(), found),
                }
            }
        }
    }
    assert!(reported > 10, "only {reported} were reported");
}

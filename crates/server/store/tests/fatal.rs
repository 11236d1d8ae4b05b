//! A disk that fails under a running store ends the process, before any wrong answer.
//!
//! These tests run themselves again as child processes. They have a binary of their own because a
//! child briefly shares the directory locks of every other test beside it.

#[allow(dead_code)]
#[path = "store/fixture.rs"]
mod fixture;

use fixture::*;
use quillmark_model::CopyId;
use quillmark_store::{FATAL_EXIT_CODE, Options};
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule,
};
use std::{
    env, fs,
    os::unix::fs::MetadataExt,
    path::Path,
    process::Command,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
};
use tempfile::TempDir;

/// Whether to fail the next sync of the manifest that adds incoming files to the state store.
static FAILS_INGESTION: AtomicBool = AtomicBool::new(false);

/// Takes the place of the C library's. A filter in the kernel could not tell the calls apart.
#[expect(unsafe_code, reason = "RocksDB has no other way to have a single sync fail")]
#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: i32) -> i32 {
    let path = fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap_or_default();
    let is_linked_in = |file: &_| fs::metadata(file).is_ok_and(|it| it.nlink() == 2);
    if path.to_string_lossy().contains("/MANIFEST-")
        && files(path.parent().unwrap(), ".sst").iter().any(is_linked_in)
        && FAILS_INGESTION.swap(false, Relaxed)
    {
        nix::errno::Errno::EIO.set();
        return -1;
    }
    // SAFETY: the call takes no pointer.
    unsafe { libc::syscall(libc::SYS_fdatasync, descriptor) as i32 }
}

/// Whether to fail every sync of a directory that holds files of the log.
static FAILS_LOG_DIRECTORY: AtomicBool = AtomicBool::new(false);

/// Takes the place of the C library's too.
#[expect(unsafe_code, reason = "a filter in the kernel cannot tell a directory from a file")]
#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: i32) -> i32 {
    let path = std::path::PathBuf::from(format!("/proc/self/fd/{descriptor}"));
    if FAILS_LOG_DIRECTORY.load(Relaxed) && path.is_dir() && !files(path, ".commits").is_empty() {
        nix::errno::Errno::EIO.set();
        return -1;
    }
    // SAFETY: the call takes no pointer.
    unsafe { libc::syscall(libc::SYS_fsync, descriptor) as i32 }
}

/// Runs `victim` in a child process, which must die with `message`. Returns the directory that it left.
fn assert_fatal(message: &str, victim: impl FnOnce(&Path)) -> TempDir {
    const VICTIM: &str = "QUILLMARK_TEST_VICTIM";
    if let Some(directory) = env::var_os(VICTIM) {
        victim(directory.as_ref());
        panic!("the victim has survived");
    }
    let directory = tempfile::tempdir().unwrap();
    let mut child = Command::new(env::current_exe().unwrap());
    child.args(["--exact", thread::current().name().unwrap()]).env(VICTIM, directory.path());
    let output = child.output().unwrap();
    assert_eq!(output.status.code(), Some(FATAL_EXIT_CODE), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains(message), "{output:?}");
    directory
}

/// Makes writes past `bytes` into any file fail, as on a full disk.
fn limit_files(bytes: u64) {
    use nix::sys::{resource, signal};
    signal::SigSet::from(signal::SIGXFSZ).thread_block().unwrap();
    resource::setrlimit(resource::Resource::RLIMIT_FSIZE, bytes, bytes).unwrap();
}

/// Makes system calls fail with EIO in every thread, if one of their rules matches or they have
/// none. It needs no privilege.
fn fail_where(calls: impl IntoIterator<Item = (i64, Vec<SeccompRule>)>) {
    let (fail, machine) = (SeccompAction::Errno(libc::EIO as u32), env::consts::ARCH.try_into());
    let filter = SeccompFilter::new(
        calls.into_iter().collect(),
        SeccompAction::Allow,
        fail,
        machine.unwrap(),
    );
    seccompiler::apply_filter_all_threads(&BpfProgram::try_from(filter.unwrap()).unwrap()).unwrap();
}

#[test]
fn a_failed_sync() {
    assert_fatal("could not sync the log", |directory| {
        let node = Node::open(directory);
        node.log.fail_next_sync();
        node.append(1, 2, 10);
    });
}

/// An append that is acknowledged although the kernel refuses every sync was never synced.
#[test]
fn the_kernel_fails_a_sync() {
    assert_fatal("could not sync the log", |directory| {
        // The files are large, so that nothing else has a reason to sync.
        let node = Node::open_with(directory, Options::new(1)).unwrap();
        fail_where([(libc::SYS_fdatasync, vec![]), (libc::SYS_fsync, vec![])]);
        node.append(1, 2, 10);
    });
}

/// The directory is synced for each new file.
#[test]
fn a_failed_sync_of_the_directory_of_the_log() {
    let directory = assert_fatal("could not sync the log's directory", |directory| {
        // No checkpoint comes, so that nothing else has a reason to sync it.
        let options = Options { checkpoint_bytes: 1 << 30, ..small() };
        let node = Node::open_with(directory, options).unwrap();
        node.append(1, 2, 10);
        FAILS_LOG_DIRECTORY.store(true, Relaxed);
        (3..30).for_each(|index| node.append(1, index, 100 << 10));
    });
    let node = Node::open(&directory);
    assert_eq!(node.recovered_tail(1).entries[0], tail(2, 10).entries[0]);
}

/// It must not pass for the end of the log, and the rest for damage.
#[test]
fn a_failed_read_of_the_log_at_start_up() {
    assert_fatal("could not read the log", |directory| {
        Node::open(directory).append(1, 2, 10);
        // Only the log is read in blocks of this size.
        let size = SeccompCondition::new(2, SeccompCmpArgLen::Qword, SeccompCmpOp::Eq, 128 << 10);
        fail_where([(libc::SYS_pread64, vec![SeccompRule::new(vec![size.unwrap()]).unwrap()])]);
        Node::open(directory);
    });
}

#[test]
fn no_room_for_the_log() {
    assert_fatal("could not write the log", |directory| {
        limit_files(1 << 20);
        Node::open(directory).append(1, 2, 2 << 20);
    });
}

#[test]
fn no_room_for_the_state() {
    assert_fatal("could not flush the state store", |directory| {
        limit_files(1 << 20);
        let node = Node::open(directory);
        node.fill(1, 20_000);
        node.flush();
    });
}

/// The record is in the file although its sync has failed, so its tables must stay.
#[test]
fn a_failed_sync_of_the_manifest_costs_only_a_restart() {
    let directory = assert_fatal("Input/output error", |directory| {
        let node = Node::open(directory);
        node.fill(1, 100);
        node.flush();
        node.append(1, 3, 10);
        FAILS_INGESTION.store(true, Relaxed);
        node.fill(2, 100);
        node.flush();
    });
    // Another test's child may briefly share the lock of a store that this process has open, so
    // the store is opened here only once.
    let node = Node::open(&directory);
    assert_eq!(node.contents(1, CopyId::BOOTSTRAP).len(), 100);
    assert_eq!(node.recovered_tail(1).entries.len(), 1);
}

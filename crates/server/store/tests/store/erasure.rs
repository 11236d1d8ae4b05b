//! A removed replica counts as lingering for as long as any file holds its entries.

use crate::fixture::*;
use quillmark_model::*;
use quillmark_store::{Options, Write};
use std::{fs, path::Path, time::Duration};
use tempfile::tempdir;

/// It is random, so that it stays whole in a compressed file.
fn secret(bytes: usize) -> Entry {
    let data = (0..bytes).map(|_| rand::random::<u8>()).collect();
    Entry { term: 1, kind: EntryKind::Requests, data }
}

fn holds(path: &Path, entry: &Entry) -> bool {
    if path.is_dir() {
        return files(path, "").iter().any(|it| holds(it, entry));
    }
    fs::read(path).is_ok_and(|it| memchr::memmem::find(&it, &entry.data[100..132]).is_some())
}

fn log(node: &Node, group: GroupId, entry: &Entry) {
    let record = Tail { entries: vec![entry.clone()].into(), ..tail(3, 0) };
    node.sync(Write::Record(group, LogRecord::Tail(record)));
}

fn remove(node: &Node, group: GroupId) {
    node.sync(Write::Record(group, LogRecord::Tombstone(REPLICA)));
    node.state.destroy(group);
}

fn is_said_to_be_gone(node: &Node) -> bool {
    node.state.cleanup().cleanups_pending() == 0 && node.state.cleanup().lingering_copies() == 0
}

#[test]
fn entries_leave_the_log_its_spares_and_old_checkpoints_though_the_store_restarts() {
    let directory = tempdir().unwrap();
    let node = Node::open(&directory);
    let secrets = [secret(1000), secret(100 << 10), secret(1000)];
    log(&node, 0, &secrets[0]);
    log(&node, 1, &secrets[1]);
    (3..12).for_each(|index| node.append(9, index, 100 << 10));
    eventually(|| secrets[..2].iter().all(|it| holds(&directory.path().join("state"), it)));
    log(&node, 2, &secrets[2]);
    (0..3).for_each(|group| remove(&node, group));
    eventually(|| node.state.cleanup().cleanups_pending() == 0);
    drop(node);

    let node = Node::open(&directory);
    eventually(|| is_said_to_be_gone(&node));
    assert_eq!(secrets.map(|it| holds(directory.path(), &it)), [false; 3]);
    drop(node);
    assert_eq!(Node::open(&directory).recovered_tail(9).entries.len(), 9);
}

#[test]
fn entries_leave_an_idle_log_each_time_that_history_expires() {
    let directory = tempdir().unwrap();
    let node = Node::open(&directory);
    for time in 1..=2_u64 {
        let entry = secret(1000);
        log(&node, time, &entry);
        assert!(holds(&directory.path().join("log"), &entry));
        let cutoff = [&[section::HISTORY][..], &[1; 8], &[0, 1, 1, 0]].concat();
        node.state.write(time, &applied(3), &[(cutoff, Some(time.to_be_bytes().to_vec().into()))]);
        node.flush();
        eventually(|| !holds(directory.path(), &entry));
    }
}

#[test]
fn entries_leave_the_spool_once_no_other_group_needs_their_segment_or_their_time_is_up() {
    for is_released in [true, false] {
        let directory = tempdir().unwrap();
        let max_lingering = Duration::from_secs(if is_released { 3600 } else { 3 });
        let options = Options { max_lingering, spool_buffer_bytes: 64 << 10, ..small() };
        let node = Node::open_with(&directory, options).unwrap();
        let (spool, entry) = (node.store.spool(), secret(100 << 10));
        for (group, entry) in [(2, secret(1000)), (1, entry.clone())] {
            log(&node, group, &entry);
            spool.keep(group, Excerpt { previous: applied(2).position, entries: vec![entry] });
        }
        eventually(|| holds(&directory.path().join("spool"), &entry));
        spool.release(1);
        remove(&node, 1);
        if is_released {
            eventually(|| {
                is_said_to_be_gone(&node) || !holds(&directory.path().join("log"), &entry)
            });
            assert!(!is_said_to_be_gone(&node) && spool.read(2, 2).count() == 2);
            spool.release(2);
        }
        eventually(|| is_said_to_be_gone(&node));
        assert!(!holds(directory.path(), &entry));
    }
}

use crate::fixture::*;
use quillmark_model::*;
use quillmark_store::{Job, Write};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::time::Duration;
use tempfile::tempdir;

#[test]
fn a_groups_jobs_finish_in_order_whatever_their_urgency() {
    let directory = tempdir().unwrap();
    let node = Node::open(&directory);
    let (mut random, mut last) = (StdRng::seed_from_u64(1), [1; 8]);
    let job = |_| {
        let group = random.random_range(0..last.len());
        last[group] += 1;
        let record = LogRecord::Tail(tail(last[group], random.random_range(0..40_000)));
        Job {
            write: Write::Record(group as u64, record),
            urgency: [Urgency::Quiet, Urgency::Hot, Urgency::Lazy][random.random_range(0..3)],
            then: last[group] * 8 + group as u64,
        }
    };
    node.log.submit((0..500).map(job).collect());
    let mut last = [1; 8];
    for done in node.done.iter().take(500) {
        last[done as usize % 8] += 1;
        assert_eq!(last[done as usize % 8], done / 8);
    }
    assert_eq!(node.log.queued_bytes(), 0);
}

#[test]
fn a_quiet_job_overtakes_hot_ones() {
    let directory = tempdir().unwrap();
    let node = Node::open(&directory);
    let job = |group, urgency| Job {
        write: Write::Record(group, LogRecord::Tail(tail(2, 300_000))),
        urgency,
        then: group,
    };
    let (hot, quiet) = (Urgency::Hot, Urgency::Quiet);
    node.log.submit(vec![job(1, hot), job(2, hot), job(3, quiet)]);
    assert_eq!(node.done.iter().take(3).collect::<Vec<_>>(), [1, 3, 2]);
}

#[test]
fn a_lazy_job_is_synced_even_if_nothing_else_comes() {
    let directory = tempdir().unwrap();
    let node = Node::open(&directory);
    node.log.submit(vec![Job { write: Write::Values(vec![]), urgency: Urgency::Lazy, then: 0 }]);
    node.done.recv_timeout(TIMEOUT).unwrap();
}

#[test]
fn health_shows_a_slow_disk() {
    let directory = tempdir().unwrap();
    let node = Node::open(&directory);
    let delay = Duration::from_millis(20);
    node.log.set_sync_delay(delay);
    (2..9).for_each(|index| node.append(1, index, 10));
    assert!(node.log.health().recent_sync >= delay);
    assert_eq!(node.log.health().oldest_unsynced, Duration::ZERO);

    node.log.set_sync_delay(delay * 25);
    node.log.submit(vec![Job { write: Write::Values(vec![]), urgency: Urgency::Quiet, then: 0 }]);
    eventually(|| node.log.health().oldest_unsynced > delay);
}

#[test]
fn the_disk_stays_bounded_under_endless_overwrites() {
    let directory = tempdir().unwrap();
    let node = Node::open(&directory);
    // Never applied, so the checkpoint must carry it for the log to be cut.
    node.append(2, 2, 100);
    let mut index = 1;
    let mut overwrite = || {
        index += 1;
        node.append(1, index, 16 << 10);
        node.state.write(1, &applied(index), &[(vec![0], Some(payload(index, 16 << 10)))]);
    };
    for _ in 0..5 {
        (0..256).for_each(|_| overwrite());
        eventually(|| {
            node.flush();
            (0..16).for_each(|_| overwrite());
            let lanes = files(directory.path().join("log"), "");
            lanes.iter().map(|lane| size(lane, "")).sum::<u64>() < 4 << 20
        });
    }
    assert!(size(directory.path().join("state"), ".sst") < 1 << 20);
    drop(node);
    assert_eq!(Node::open(&directory).recovered_tail(2).entries, tail(2, 100).entries);
}

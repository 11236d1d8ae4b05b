//! While the apply pool is backed up, a leader refuses the requests that would need it, and no others.

use crate::fixture::{Group, written_once};
use std::time::Duration;

/// Has the leader's pool report seconds of work, for long enough to count.
fn crowd(group: &mut Group) {
    for _ in 0..4 {
        group.wait(Duration::from_millis(60));
        let now = group.now;
        group.node(1).budget.backlogs.observe(100_000, now);
    }
}

/// How many of so many requests are served. They are sent one after the other.
fn served(group: &mut Group, count: usize, send: impl Fn(&mut Group)) -> usize {
    group.replies.clear();
    for _ in 0..count {
        send(group);
        group.deliver_all();
    }
    assert_eq!(group.replies.len(), count);
    group.versions().iter().flatten().count()
}

/// A group whose leader has just read the disk for so many requests, and now has all in memory.
fn after_cold(count: usize, send: impl Fn(&mut Group)) -> Group {
    let mut group = written_once();
    group.node(1).data.set_cached(false);
    assert_eq!(served(&mut group, count, send), count);
    group.node(1).data.set_cached(true);
    crowd(&mut group);
    group
}

#[test]
fn cold_reads_get_further_reads_refused_but_no_write() {
    let mut group = after_cold(3, |group| group.read(1));
    assert_eq!(served(&mut group, 10, |group| group.write(1)), 10);
    assert_eq!(served(&mut group, 10, |group| group.read(1)), 0);
}

#[test]
fn writes_are_refused_after_two_cold_ones_and_not_after_one() {
    for (cold, expected) in [(1, 10), (2, 0)] {
        let mut group = after_cold(cold, |group| group.write(1));
        assert_eq!(served(&mut group, 10, |group| group.write(1)), expected);
    }
}

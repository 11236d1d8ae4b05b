use crate::fixture::*;
use quillmark_model::*;
use quillmark_store::{Mark, Options, Write};
use std::time::{Duration, Instant};
use tempfile::tempdir;

#[test]
fn cleanup_resumes_after_a_restart_and_spares_a_successor() {
    let directory = tempdir().unwrap();
    let never = Options { delete_delay: Duration::from_secs(3600), ..small() };
    let node = Node::open_with(&directory, never).unwrap();
    (1..4).for_each(|group| node.fill(group, 1000));
    node.state.destroy(1);
    let successor = Applied { replica: SUCCESSOR, ..node.stage(3, 1) };
    node.state.install(1, &successor);
    node.flush();
    assert_eq!(node.state.cleanup().cleanups_pending(), 1);
    // The crash comes between this tombstone and its destruction.
    node.sync(Write::Record(2, LogRecord::Tombstone(REPLICA)));
    drop(node);

    let node = Node::open(&directory);
    let tombstone = Stored { record: Some(LogRecord::Tombstone(REPLICA)), ..Stored::default() };
    assert_eq!(node.recovered.groups[&2], tombstone);
    eventually(|| node.state.cleanup().cleanups_pending() == 0);
    drop(node);

    let node = Node::open(&directory);
    assert_eq!(
        (&node.recovered.groups[&2], node.state.cleanup().cleanups_pending()),
        (&tombstone, 0)
    );
    assert!((1..3).all(|group| node.contents(group, CopyId::BOOTSTRAP).is_empty()));
    assert_eq!(node.contents(1, successor.copy), node.contents(3, CopyId::BOOTSTRAP));
}

#[test]
fn a_replica_without_data_is_delayed_too() {
    let directory = tempdir().unwrap();
    let delete_delay = Duration::from_millis(1500);
    let node = Node::open_with(&directory, Options { delete_delay, ..small() }).unwrap();
    let started = Instant::now();
    node.state.destroy(1);
    eventually(|| node.state.cleanup().cleanups_pending() == 0);
    assert!(started.elapsed() >= delete_delay);
}

#[test]
fn cleanup_gives_the_space_back() {
    let directory = tempdir().unwrap();
    let node = Node::open(&directory);
    (0..20).for_each(|group| node.fill(group, 10_000));
    node.flush();
    let on_disk = || size(directory.path().join("state"), ".sst");
    assert!(on_disk() > 20_000_000);
    (1..20).for_each(|group| node.state.destroy(group));
    eventually(|| on_disk() < 2_000_000);
    assert_eq!(node.contents(0, CopyId::BOOTSTRAP).len(), 10_000);
}

#[test]
fn a_surrendered_copy_gives_its_space_back_and_is_condemned_until_it_is_replaced() {
    let (directory, copy) = (tempdir().unwrap(), CopyId::BOOTSTRAP);
    let node = Node::open(&directory);
    node.fill(1, 20_000);
    node.fill(2, 100);
    node.flush();
    node.state.marks().surrender(1, &applied(2), || ());
    node.state.marks().amend_mark(1, copy, |_| None);
    eventually(|| size(directory.path().join("state"), ".sst") < 500_000);
    drop(node);

    let node = Node::open(&directory);
    assert!(
        node.recovered.groups[&1].is_quarantined
            && node.state.marks().mark(1, copy) == Some(Mark::Surrendered)
    );
    let replacement = node.stage(2, 1);
    node.state.install(1, &replacement);
    eventually(|| node.state.cleanup().cleanups_pending() == 0);
    drop(node);

    let node = Node::open(&directory);
    assert!(!node.recovered.groups[&1].is_quarantined && !node.state.marks().holds_quarantined(1));
    assert_eq!(node.contents(1, replacement.copy), node.contents(2, copy));
}

/// The log forgets what a copy has applied, and the other voters are known to hold only so much.
#[test]
fn a_surrendered_copy_gets_no_further_than_was_allowed() {
    let (directory, copy) = (tempdir().unwrap(), CopyId::BOOTSTRAP);
    let node = Node::open(&directory);
    node.fill(1, 100);
    node.fill(2, 100);
    // Of two writes that were under way, one lands just after the surrender, and one just before.
    assert!(node.state.marks().surrender(1, &applied(2), || ()));
    node.state.write(1, &applied(3), &[]);
    node.state.write(2, &applied(3), &[]);
    assert!(!node.state.marks().surrender(2, &applied(2), || ()));
    node.flush();
    eventually(|| node.contents(1, copy).is_empty());
    drop(node);

    let node = Node::open(&directory);
    assert_eq!(node.state.applied(1), Some(applied(2)));
    assert!(!node.recovered.groups[&2].is_quarantined && node.contents(2, copy).len() == 100);
}

#[test]
fn a_surrender_that_comes_after_the_replacement_condemns_nothing() {
    let directory = tempdir().unwrap();
    let node = Node::open(&directory);
    node.fill(1, 100);
    node.state.install(1, &node.stage(1, 1));
    assert!(!node.state.marks().surrender(1, &applied(2), || ()));
    assert!(!node.state.marks().holds_quarantined(1));
}

#[test]
fn a_stopped_copy_gets_no_further_until_its_mark_is_lifted_and_its_applier_has_resumed() {
    let (directory, copy) = (tempdir().unwrap(), CopyId::BOOTSTRAP);
    let node = Node::open(&directory);
    node.fill(1, 100);
    let takes_a_write = |index| {
        node.state.write(1, &applied(index), &[]);
        node.state.applied(1) == Some(applied(index))
    };
    let stop = || node.state.marks().amend_mark(1, copy, |_| Some(Mark::Stopped));
    assert!(stop() && !takes_a_write(3) && node.state.marks().troubled_groups().contains(&1));
    node.state.set_unreadable(1, false);
    assert!(node.state.is_quarantined(1, copy) && !takes_a_write(3));

    node.state.marks().amend_mark(1, copy, |_| None);
    assert!(node.state.is_quarantined(1, copy) && !takes_a_write(3));
    node.state.set_unreadable(1, false);
    assert!(takes_a_write(3) && node.state.marks().troubled_groups().is_empty());

    node.state.install(1, &node.stage(1, 1));
    assert!(!stop() && !node.state.marks().holds_quarantined(1));
}

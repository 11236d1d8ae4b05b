use crate::fixture::*;
use quillmark_model::*;
use quillmark_store::{BadChunk, Mark, Origin, Write};
use std::sync::mpsc;
use tempfile::{TempDir, tempdir};

#[test]
fn a_snapshot_is_of_one_moment() {
    let directory = tempdir().unwrap();
    let node = Node::open(&directory);
    assert!(node.state.snapshot(1).is_none());
    (0..3).for_each(|group| node.fill(group, 1000));
    let expected = node.contents(1, CopyId::BOOTSTRAP);

    let mut reader = node.state.snapshot(1).unwrap();
    node.state.write(1, &applied(3), &[(vec![9], Some(payload(3, 5)))]);
    node.state.destroy(1);
    // The purge of another copy shows that this one's turn has come and gone.
    node.state.destroy(2);
    eventually(|| node.state.cleanup().cleanups_pending() == 1);

    let mut staging = node.state.stage(1);
    while let Some(chunk) = reader.next_chunk(4096).unwrap() {
        assert!(chunk.len() <= 4096);
        assert_eq!(staging.write_chunk(&chunk[1..]), Err(BadChunk));
        staging.write_chunk(&chunk).unwrap();
    }
    assert_eq!(reader.applied(), &applied(2));
    let (copy, (sender, durable)) = (staging.copy(), mpsc::channel());
    staging.finish(move || sender.send(()).unwrap());
    durable.recv().unwrap();
    assert_eq!(node.contents(1, copy), expected);

    drop(reader);
    node.state.cleanup().discard(1, copy);
    eventually(|| node.state.cleanup().cleanups_pending() == 0);
    assert!([copy, CopyId::BOOTSTRAP].iter().all(|&copy| node.contents(1, copy).is_empty()));
}

#[test]
fn a_copy_that_is_abandoned_halfway_is_purged() {
    let directory = tempdir().unwrap();
    let node = Node::open(&directory);
    node.fill(1, 200_000);
    let (mut reader, mut staging) = (node.state.snapshot(1).unwrap(), node.state.stage(2));
    let copy = staging.copy();
    while node.contents(2, copy).is_empty() {
        staging
            .write_chunk(&reader.next_chunk(64 << 10).unwrap().expect("some reaches the disk"))
            .unwrap();
    }
    drop(staging);
    eventually(|| node.contents(2, copy).is_empty());
}

#[test]
fn an_empty_copy_is_durable_at_once() {
    let directory = tempdir().unwrap();
    let (sender, durable) = mpsc::channel();
    Node::open(&directory).state.stage(1).finish(move || sender.send(()).unwrap());
    assert!(durable.try_recv().is_ok());
}

#[test]
fn a_restart_keeps_only_the_staged_copy_that_the_log_names() {
    let directory = tempdir().unwrap();
    let node = Node::open(&directory);
    node.fill(1, 500);
    node.fill(2, 10);
    let expected = node.contents(1, CopyId::BOOTSTRAP);
    let (named, unnamed) = (node.stage(1, 2), node.stage(1, 2));
    let named = Applied { position: Position { index: 9, term: 1 }, ..named };
    let restore = Tail { restore: Some(Box::new(named.clone())), ..tail(10, 10) };
    node.sync(Write::Record(2, LogRecord::Tail(restore.clone())));
    drop(node);

    let node = Node::open(&directory);
    assert_eq!(node.recovered_tail(2), &restore);
    eventually(|| node.state.cleanup().cleanups_pending() == 0);
    assert!(node.contents(2, unnamed.copy).is_empty());
    node.state.install(2, &named);
    node.state.cleanup().discard(2, named.copy);
    node.flush();
    eventually(|| node.state.cleanup().cleanups_pending() == 0);
    drop(node);

    let node = Node::open(&directory);
    assert_eq!(
        (&node.recovered_tail(2).restore, node.state.cleanup().cleanups_pending()),
        (&None, 0)
    );
    assert_eq!(node.contents(2, named.copy), expected);
    assert!(node.contents(2, CopyId::BOOTSTRAP).is_empty());
}

#[test]
fn a_restart_keeps_a_repair_at_the_index_of_the_copy_that_it_replaces() {
    let directory = tempdir().unwrap();
    let node = Node::open(&directory);
    node.fill(1, 500);
    node.flush();
    let sound = node.stage(1, 1);
    let restore = Tail { restore: Some(Box::new(sound.clone())), ..tail(3, 10) };
    node.sync(Write::Record(1, LogRecord::Tail(restore)));
    // Enough for a checkpoint, which prunes the record too.
    (2..40).for_each(|index| node.append(2, index, 30_000));
    node.flush();
    drop(node);

    let node = Node::open(&directory);
    assert_eq!(node.recovered_tail(1).restore.as_deref(), Some(&sound));
    assert_eq!(node.contents(1, sound.copy).len(), 500);
}

#[test]
fn a_mark_outlives_a_restart_but_not_its_copy() {
    let directory = tempdir().unwrap();
    let mut node = Node::open(&directory);
    (1..=3).for_each(|group| node.fill(group, 10));
    for group in 1..=3 {
        assert!(node.state.marks().amend_mark(group, CopyId::BOOTSTRAP, |_| Some(Mark::Stopped)));
    }
    node.state.install(2, &node.stage(1, 2));
    node.state.marks().amend_mark(3, CopyId::BOOTSTRAP, |_| Some(Mark::Damaged));
    assert!(node.state.is_quarantined(3, CopyId::BOOTSTRAP));
    node.flush();
    drop(node);

    node = Node::open(&directory);
    let found = [1, 2, 3].map(|group| node.recovered.groups[&group].is_quarantined);
    assert_eq!(found, [true, false, false]);
    assert!(node.state.is_quarantined(1, CopyId::BOOTSTRAP));
    let marks = [1, 2, 3].map(|group| node.state.marks().mark(group, CopyId::BOOTSTRAP));
    assert_eq!(marks, [Some(Mark::Stopped), None, Some(Mark::Damaged)]);
}

#[test]
fn a_snapshot_never_sees_part_of_a_write() {
    let directory = tempdir().unwrap();
    let node = Node::open(&directory);
    let state = &node.state;
    let write = |index| {
        let changes: Vec<_> = (0..200).map(|key| (vec![key], Some(payload(index, 15)))).collect();
        state.write(1, &applied(index), &changes);
    };
    write(2);
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| (3..1000).for_each(write));
        while !writer.is_finished() {
            let mut reader = state.snapshot(1).unwrap();
            let expected = payload(reader.applied().position.index, 15);
            let chunk = reader.next_chunk(usize::MAX).unwrap().unwrap();
            assert_eq!(memchr::memmem::find_iter(&chunk, &expected).count(), 200);
        }
    });
}

/// Stages most of group 1 as group 2, and restarts.
fn interrupt(directory: &TempDir, origin: Origin, give_up: bool) -> Node {
    let node = Node::open(directory);
    let changes: Vec<_> = (0..80).map(|key| (vec![key], Some(payload(1, 1 << 20)))).collect();
    changes.chunks(4).for_each(|changes| node.state.write(1, &applied(2), changes));
    let mut reader = node.state.snapshot(1).unwrap();
    let mut staging = node.state.stage(2).resumable(origin);
    for _ in 0..70 {
        staging.write_chunk(&reader.next_chunk(4096).unwrap().unwrap()).unwrap();
    }
    let kept = (!give_up).then_some(staging);
    node.flush();
    drop(node);
    drop((reader, kept));
    Node::open(directory)
}

#[test]
fn a_copy_goes_on_after_a_restart_unless_it_was_given_up() {
    let origin = Origin {
        to: applied(2).replica,
        incarnation: IncarnationId(7),
        position: applied(2).position,
    };
    let directory = tempdir().unwrap();
    assert!(
        interrupt(&directory, origin, true).state.arrivals().take_unfinished_copies().is_empty()
    );

    let node = interrupt(&directory, origin, false);
    let mut staging = node.state.arrivals().take_unfinished_copies().pop().unwrap();
    assert_eq!((staging.group(), staging.origin()), (2, Some(origin)));
    let mut reader = node.state.snapshot(1).unwrap();
    reader.seek(&[staging.last_key().unwrap(), &[0]].concat());
    while let Some(chunk) = reader.next_chunk(4096).unwrap() {
        staging.write_chunk(&chunk).unwrap();
    }
    let (copy, (sender, durable)) = (staging.copy(), mpsc::channel());
    staging.finish(move || sender.send(()).unwrap());
    durable.recv().unwrap();
    assert!(node.contents(2, copy) == node.contents(1, CopyId::BOOTSTRAP));
}

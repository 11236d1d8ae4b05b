//! Damage that keeps a file from being opened.

use crate::fixture::*;
use quillmark_model::*;
use quillmark_store::OpenError;
use std::{fs, path::PathBuf};
use tempfile::{TempDir, tempdir};

/// A file ends with its index, properties and footer.
#[test]
fn damage_to_the_end_of_a_file_is_reported_or_spares_later_copies() {
    let (sound, directory) = (tempdir().unwrap(), tempdir().unwrap());
    let node = Node::open(&sound);
    node.fill(1, 50);
    node.flush();
    let older = files(sound.path().join("state"), ".sst");
    node.state.write(2, &applied(2), &[(vec![section::NUMBERS], Some(vec![7; 8].into()))]);
    node.flush();
    drop(node);
    let newer = files(sound.path().join("state"), ".sst").into_iter();
    for table in newer.filter(|it| !older.contains(it)) {
        let bytes = table.metadata().unwrap().len() as usize;
        for from_end in [3, 12, 40, 53, 70, 200, 600] {
            copy_tree(&sound, &directory);
            let table = directory.path().join("state").join(table.file_name().unwrap());
            flip_byte(&table, bytes - from_end);
            match Node::open_with(&directory, small()) {
                Ok(node) => {
                    let copy = node.stage(1, 3);
                    node.state.install(3, &copy);
                    assert_eq!(node.contents(3, copy.copy).len(), 50, "{table:?}, {from_end}");
                }
                Err(error) => assert!(matches!(error, OpenError::Damaged(_)), "{error:?}"),
            }
        }
    }
}

/// If this befell most of a group's nodes, to set their stores aside would lose the group.
#[test]
fn a_bad_footer_costs_neither_the_log_nor_other_copies_and_goes_with_its_own() {
    let directory = tempdir().unwrap();
    let node = Node::open(&directory);
    let tables = || files(directory.path().join("state"), ".sst");
    let balance: Vec<u8> = (0..64).map(|_| rand::random()).collect();
    node.fill(1, 50);
    node.state.write(2, &applied(2), &[(vec![section::NUMBERS], Some(balance.clone().into()))]);
    node.flush();
    node.append(1, 3, 100);
    let contents = node.contents(1, CopyId::BOOTSTRAP);
    drop(node);
    let holds = |bytes: Vec<u8>| memchr::memmem::find(&bytes, &balance).is_some();
    let table = tables().into_iter().find(|it| holds(fs::read(it).unwrap())).unwrap();
    flip_byte(&table, table.metadata().unwrap().len() as usize - 3);

    let node = Node::open(&directory);
    assert_eq!(node.state.tables().damaged_files(), 1);
    assert_eq!(node.recovered_tail(1).entries, tail(3, 100).entries);
    node.state.destroy(2);
    eventually(|| !table.exists());
    assert_eq!(node.contents(1, CopyId::BOOTSTRAP), contents);
    let copy = node.stage(1, 3);
    node.state.install(3, &copy);
    assert!(node.contents(3, copy.copy) == contents && !node.state.marks().holds_quarantined(3));
}

type Contents = Vec<(Vec<u8>, Vec<u8>)>;

/// Of groups 1 to 5, the newer run holds keys of 2 and 4, which hide older ones. Its file is returned.
fn store_with_two_runs() -> (TempDir, PathBuf, [Contents; 5]) {
    let directory = tempdir().unwrap();
    let node = Node::open(&directory);
    let tables = || files(directory.path().join("state"), ".sst");
    (1..=5).for_each(|group| node.fill(group, 2_000));
    node.flush();
    let older = tables();
    [2, 4].into_iter().for_each(|group| node.fill(group, 200));
    node.state.write(2, &applied(2), &[(1_000_u32.to_be_bytes().to_vec(), None)]);
    node.flush();
    let contents = [1, 2, 3, 4, 5].map(|group| node.contents(group, CopyId::BOOTSTRAP));
    drop(node);
    let newer = tables().into_iter().filter(|it| !older.contains(it));
    let table = newer.max_by_key(|it| it.metadata().unwrap().len()).unwrap();
    (directory, table, contents)
}

/// Scans in both directions, and through a snapshot.
#[track_caller]
fn assert_holds(node: &Node, group: GroupId, copy: CopyId, contents: &Contents) {
    let (mut backwards, mut frozen) = (Vec::new(), Vec::new());
    node.state.scan_reverse(group, copy, &[], &[0xff; 8], &mut |key, value| {
        backwards.insert(0, (key.to_vec(), value.to_vec()));
        true
    });
    let mut reader = node.state.snapshot(group).unwrap();
    let read = reader.read_on(&mut |key, value| {
        frozen.push((key.to_vec(), value.to_vec()));
        true
    });
    assert!(read.unwrap() && frozen == *contents && backwards == *contents, "group {group}");
    assert!(
        node.contents(group, copy) == *contents && !node.state.marks().holds_quarantined(group)
    );
}

#[test]
fn a_bad_footer_costs_only_the_copies_in_its_range_and_each_of_them_once() {
    let (directory, table, contents) = store_with_two_runs();
    flip_byte(&table, table.metadata().unwrap().len() as usize - 3);
    let node = Node::open(&directory);
    let in_the_way =
        || Vec::from_iter(node.state.cleanup().copies_in_the_way().iter().map(|it| it.0));
    assert_holds(&node, 1, CopyId::BOOTSTRAP, &contents[0]);
    assert_holds(&node, 5, CopyId::BOOTSTRAP, &contents[4]);
    // What the file hides must not show.
    let key = 7_u32.to_be_bytes();
    assert_eq!(node.state.get_cached(2, CopyId::BOOTSTRAP, &key), None);
    assert!(node.state.get(2, CopyId::BOOTSTRAP, &key).is_none() && node.state.is_unreadable(2));
    assert!(node.state.snapshot(4).unwrap().next_chunk(usize::MAX).is_err());

    for group in 2..=4 {
        eventually(|| in_the_way() == Vec::from_iter(group..=4));
        assert!(table.exists());
        let copy = node.stage(1, group);
        node.state.install(group, &copy);
        assert_holds(&node, group, copy.copy, &contents[0]);
    }
    eventually(|| node.state.cleanup().cleanups_pending() == 0 && !table.exists());
    assert_eq!(in_the_way(), [0; 0]);
    assert_holds(&node, 5, CopyId::BOOTSTRAP, &contents[4]);
}

#[test]
fn a_file_that_could_not_be_opened_for_a_while_loses_nothing() {
    let (directory, table, contents) = store_with_two_runs();
    let flip = || flip_byte(&table, table.metadata().unwrap().len() as usize - 3);
    flip();
    let mut node = Node::open(&directory);
    node.state.destroy(3);
    eventually(|| node.state.cleanup().copies_in_the_way().len() == 2);
    flip();
    for step in 0..3 {
        for group in [1, 2, 4, 5] {
            assert_holds(&node, group, CopyId::BOOTSTRAP, &contents[group as usize - 1]);
        }
        eventually(|| node.state.cleanup().cleanups_pending() == 0 && !table.exists());
        if step == 1 {
            drop(node);
            node = Node::open(&directory);
        }
    }
}

#[test]
fn a_new_copy_that_cannot_be_scanned_does_not_pass_for_sound() {
    let (directory, table, _) = store_with_two_runs();
    let node = Node::open(&directory);
    let new = node.stage_for_good(1, 6);
    let (_, value) = node.contents(1, CopyId::BOOTSTRAP).remove(0);
    drop(node);
    flip_byte(&table, 100);
    // The later of the two files that have this value.
    let holds = |it: &PathBuf| memchr::memmem::find(&fs::read(it).unwrap(), &value[40..56]);
    let mut tables = files(directory.path().join("state"), ".sst").into_iter().rev();
    let (place, own) = tables.find_map(|it| Some((holds(&it)?, it))).unwrap();
    flip_byte(&own, place);

    let node = Node::open(&directory);
    node.contents(2, CopyId::BOOTSTRAP);
    node.state.install(6, &new);
    let is_marked = node.state.marks().holds_quarantined(6);
    node.contents(6, new.copy);
    assert!(node.state.is_unreadable(6), "the block was not read");
    assert!(is_marked);
}

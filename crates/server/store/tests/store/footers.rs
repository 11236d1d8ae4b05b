//! Damage that no scan can be led around.

use crate::fixture::*;
use quillmark_model::*;
use quillmark_store::OpenError;
use std::{fs, sync::mpsc};
use tempfile::tempdir;

/// Expected to fail: this part of bug 148 is open. A file ends with its index, properties and footer.
#[test]
#[should_panic(expected = "Bad table magic number")]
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
    assert_eq!(node.state.damaged_files(), 1);
    assert_eq!(node.recovered_tail(1).entries, tail(3, 100).entries);
    node.state.destroy(2);
    eventually(|| !table.exists());
    assert_eq!(node.contents(1, CopyId::BOOTSTRAP), contents);
    let copy = node.stage(1, 3);
    node.state.install(3, &copy);
    assert!(node.contents(3, copy.copy) == contents && !node.state.holds_condemned(3));
}

/// A detour tells files apart by their filters, of which one is bad here, and by their counts of
/// entries, which are equal.
#[test]
fn a_new_copy_that_cannot_be_scanned_does_not_pass_for_sound() {
    let directory = tempdir().unwrap();
    let node = Node::open(&directory);
    let balance: Vec<u8> = (0..64).map(|_| rand::random()).collect();
    node.fill(1, 1);
    node.state.write(2, &applied(2), &[(vec![section::NUMBERS], Some(balance.clone().into()))]);
    node.flush();
    let mut reader = node.state.snapshot(1).unwrap();
    let chunk = reader.next_chunk(1 << 10).unwrap().unwrap();
    drop((reader, node));
    for table in files(directory.path().join("state"), ".sst") {
        let place = memchr::memmem::find(&fs::read(&table).unwrap(), &balance);
        // The filter follows the only block.
        place.into_iter().flat_map(|it| [it, it + 100]).for_each(|it| flip_byte(&table, it));
    }

    let node = Node::open(&directory);
    node.contents(2, CopyId::BOOTSTRAP);
    let mut staging = node.state.stage(4);
    staging.write_chunk(&chunk).unwrap();
    let new = Applied { copy: staging.copy(), ..applied(2) };
    let (sender, durable) = mpsc::channel();
    staging.finish(move || sender.send(()).unwrap());
    durable.recv().unwrap();
    node.state.install(4, &new);
    let is_marked = node.state.holds_condemned(4);
    node.contents(4, new.copy);
    assert!(node.state.is_unreadable(4), "a detour has got around the block");
    assert!(is_marked);
}

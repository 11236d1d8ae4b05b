//! Damage that no scan can be led around.

use crate::fixture::*;
use quillmark_model::*;
use quillmark_store::OpenError;
use std::{fs, sync::mpsc};
use tempfile::tempdir;

/// The end of a file holds its index, its properties and its footer.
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

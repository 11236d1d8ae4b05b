//! A try at a salvage costs a wanted copy nothing, whether it succeeds or fails.

use crate::fixture::*;
use quillmark_model::*;
use std::path::{Path, PathBuf};
use tempfile::{TempDir, tempdir};

const KEYS: u32 = 600;
/// Group 3 has no key in the newer run. Groups 1 and 5 are destroyed.
const WANTED: [GroupId; 3] = [2, 3, 4];

type Contents = Vec<(Vec<u8>, Vec<u8>)>;

fn tables(directory: &TempDir) -> Vec<PathBuf> {
    files(directory.path().join("state"), ".sst")
}

fn largest(tables: impl IntoIterator<Item = PathBuf>) -> PathBuf {
    tables.into_iter().max_by_key(|it| it.metadata().unwrap().len()).unwrap()
}

fn random_value(bytes: usize) -> bytes::Bytes {
    (0..bytes).map(|_| rand::random::<u8>()).collect()
}

fn wanted_contents(node: &Node) -> [Contents; 3] {
    WANTED.map(|group| node.contents(group, CopyId::BOOTSTRAP))
}

/// The newer of two runs is one file, which deletes or overwrites every key of groups 1, 2 and 4. It has
/// been rewritten, and its keys are long, so that its index has several parts.
fn store_with_deletions() -> (TempDir, PathBuf, [Contents; 3]) {
    let directory = tempdir().unwrap();
    let node = Node::open(&directory);
    let write = |group, is_put: &dyn Fn(u32) -> bool| {
        let key = |number: u32| [&[0; 1_000][..], &number.to_be_bytes()].concat();
        let changes = (0..KEYS).map(|it| (key(it), is_put(it).then(|| random_value(2_000))));
        node.state.write(group, &applied(2), &Vec::from_iter(changes));
    };
    (1..=4).for_each(|group| write(group, &|_| true));
    node.flush();
    let older = tables(&directory);
    [1, 2, 4].into_iter().for_each(|group| write(group, &|key| key % 3 == 0));
    node.fill(5, 1);
    node.flush();
    node.state.destroy(5);
    eventually(|| node.state.cleanup().cleanups_pending() == 0);
    let contents = wanted_contents(&node);
    drop(node);
    let table = largest(tables(&directory).into_iter().filter(|it| !older.contains(it)));
    (directory, table, contents)
}

#[test]
fn no_key_is_lost_or_returns_whichever_part_of_a_file_was_bad_during_a_salvage() {
    let (sound, table, contents) = store_with_deletions();
    let bytes = table.metadata().unwrap().len() as usize;
    // In the blocks of each copy, and then among the filters, indexes, properties and footer.
    let blocks = [1, 3, 5].map(|sixths| bytes * sixths / 6);
    for place in blocks.into_iter().chain([8_000, 4_000, 2_500, 600, 3].map(|it| bytes - it)) {
        damage_for_a_while(&sound, &table, place, &contents);
    }
}

fn damage_for_a_while(sound: &TempDir, table: &Path, place: usize, contents: &[Contents; 3]) {
    let directory = tempdir().unwrap();
    copy_tree(sound, &directory);
    let table = directory.path().join("state").join(table.file_name().unwrap());
    flip_byte(&table, place);
    let node = Node::open(&directory);
    node.state.destroy(1);
    eventually(|| {
        node.state.cleanup().cleanups_pending() == 0
            || !node.state.cleanup().copies_in_the_way().is_empty()
    });
    for ((group, found), wanted) in WANTED.into_iter().zip(wanted_contents(&node)).zip(contents) {
        assert!(node.state.is_unreadable(group) || found == *wanted, "group {group}, at {place}");
    }
    drop(node);
    if table.exists() {
        flip_byte(&table, place);
    }
    assert!(wanted_contents(&Node::open(&directory)) == *contents, "at {place}");
}

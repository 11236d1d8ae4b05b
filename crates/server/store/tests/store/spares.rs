//! New tables overwrite the files of deleted ones.

use crate::fixture::*;
use quillmark_model::*;
use quillmark_store::{Options, Write};
use std::{fs, time::Duration};
use tempfile::{TempDir, tempdir};

/// Overwrites a group until so much more has gone into spares.
fn reuse(node: &Node, bytes: u64) {
    let before = node.state.tables().reused_bytes();
    eventually(|| {
        node.overwrite();
        node.state.tables().reused_bytes() >= before + bytes
    });
}

fn with_spares() -> (TempDir, Node) {
    let directory = tempdir().unwrap();
    let node = Node::open_with(&directory, keeping_spares()).unwrap();
    eventually(|| node.overwrite() > 0 && spares(&directory).len() > 8);
    (directory, node)
}

#[test]
fn tables_overwrite_spares_and_are_whole_after_a_restart() {
    let (directory, node) = with_spares();
    reuse(&node, 10 << 20);
    let round = node.checked_round();
    drop(node);
    assert_eq!(Node::open(&directory).checked_round(), round);
}

#[test]
fn an_idle_store_frees_the_spares_of_its_last_boot() {
    let (directory, node) = with_spares();
    drop(node);
    let options = Options { idle_spare_lifetime: Duration::from_millis(100), ..small() };
    let _node = Node::open_with(&directory, options).unwrap();
    eventually(|| spares(&directory).is_empty());
}

#[test]
fn a_table_or_a_spare_that_has_another_name_is_never_changed() {
    let (directory, node) = with_spares();
    drop(node);
    let (copy, state) = (tempdir().unwrap(), directory.path().join("state"));
    let link = |file: std::path::PathBuf| {
        let link = copy.path().join(file.file_name().unwrap());
        fs::hard_link(&file, &link).unwrap();
        (fs::read(file).unwrap(), link)
    };
    let linked =
        Vec::from_iter(files(state, ".sst").into_iter().chain(spares(&directory)).map(link));
    reuse(&Node::open_with(&directory, keeping_spares()).unwrap(), 5 << 20);
    let _node = Node::open(&directory);
    eventually(|| spares(&directory).is_empty());
    assert!(linked.iter().all(|(contents, link)| fs::read(link).unwrap() == *contents));
}

#[test]
fn a_removed_replica_lingers_until_no_spare_holds_its_values() {
    let (directory, node) = with_spares();
    let secrets = Vec::from_iter((1..=node.checked_round()).map(|it| values_of(it).remove(7).1));
    let holds_any = |file: &_| {
        let contents = fs::read(file).unwrap_or_default();
        secrets.iter().any(|it| memchr::memmem::find(&contents, &it[100..132]).is_some())
    };
    node.sync(Write::Record(1, LogRecord::Tombstone(REPLICA)));
    node.state.destroy(1);
    let cleanup = node.state.cleanup();
    eventually(|| cleanup.cleanups_pending() == 0 && cleanup.lingering_copies() == 0);
    assert!(!spares(&directory).iter().any(holds_any));
}

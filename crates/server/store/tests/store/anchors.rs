//! Paths that come to lead elsewhere while the store is open.

use crate::{directory::tree, fixture::*};
use quillmark_model::CopyId;
use std::fs;
use tempfile::tempdir;

/// Makes, renames and deletes files of the log and of the state store.
fn work(node: &Node) {
    for round in 0..4 {
        node.fill(1, 1000);
        (0..8).for_each(|step| node.append(2, 2 + round * 8 + step, 100 << 10));
        node.stage(1, 3);
        node.flush();
    }
}

#[test]
fn a_store_that_takes_the_place_of_an_open_one_is_left_alone() {
    for part in ["data", "data/log", "data/log/0", "data/state"] {
        let (home, other) = (tempdir().unwrap(), tempdir().unwrap());
        work(&Node::open(other.path().join("data")));
        let (data, place) = (home.path().join("data"), home.path().join(part));
        let (node, hidden) = (Node::open(&data), home.path().join("hidden"));
        fs::rename(&place, &hidden).unwrap();
        fs::rename(other.path().join(part), &place).unwrap();
        let before = tree(&place);
        work(&node);
        let contents = node.contents(1, CopyId::BOOTSTRAP);
        drop(node);
        assert!(tree(&place) == before, "{part} of the other store has changed");

        fs::remove_dir_all(&place).unwrap();
        fs::rename(&hidden, &place).unwrap();
        let node = Node::open(&data);
        assert!(node.contents(1, CopyId::BOOTSTRAP) == contents);
        assert_eq!(node.recovered_tail(2).entries.last().unwrap().data, payload(33, 100 << 10));
    }
}

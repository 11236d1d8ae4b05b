//! A store stays within the process's limit on open files. Lowering that takes a binary of its own.

#[allow(dead_code)]
#[path = "store/fixture.rs"]
mod fixture;

use fixture::*;
use nix::sys::resource::{Resource, setrlimit};
use quillmark_model::Data;
use quillmark_store::Options;

#[test]
fn a_store_is_full_before_its_tables_use_up_the_descriptors() {
    setrlimit(Resource::RLIMIT_NOFILE, 256, 256).unwrap();
    let directory = tempfile::tempdir().unwrap();
    // That makes for tables of a few kilobytes.
    let options = || Options { reserve_bytes: 1 << 20, ..small() };
    let node = Node::open_with(&directory, options()).unwrap();
    let mut groups = 0;
    while !node.state.room().is_full {
        groups += 1;
        node.fill(groups, 500);
        node.flush();
    }
    (1..=groups).for_each(|group| node.state.destroy(group));
    eventually(|| !node.state.room().is_full);
}

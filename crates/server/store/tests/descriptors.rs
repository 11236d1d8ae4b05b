//! A store stays within the process's limit on open files. Lowering that takes a binary of its own.

#[allow(dead_code)]
#[path = "store/fixture.rs"]
mod fixture;

use fixture::*;
use nix::sys::resource::{Resource, setrlimit};
use quillmark_model::{CopyId, Data};
use quillmark_store::Options;

#[test]
fn a_store_is_full_before_its_tables_use_up_the_descriptors() {
    setrlimit(Resource::RLIMIT_NOFILE, 256, 256).unwrap();
    fill_and_empty(|_, empty| empty());
    // A reader keeps open every table that there was when it began.
    fill_and_empty(|node, empty| {
        node.state.scan(1, CopyId::BOOTSTRAP, &[], &[0xff; 8], &mut |_, _| {
            empty();
            false
        });
    });
}

fn fill_and_empty(around: impl Fn(&Node, &dyn Fn())) {
    let directory = tempfile::tempdir().unwrap();
    // That makes for tables of a few kilobytes.
    let options = || Options { reserve_bytes: 1 << 20, ..small() };
    let node = Node::open_with(&directory, options()).unwrap();
    let mut groups = 0;
    while !node.state.disk_space().is_full {
        groups += 1;
        node.fill(groups, 500);
        node.flush();
    }
    around(&node, &|| {
        (1..=groups).for_each(|group| node.state.destroy(group));
        eventually(|| !node.state.disk_space().is_full);
        eventually(|| node.state.cleanup().cleanups_pending() == 0);
    });
}

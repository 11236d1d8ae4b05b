//! Small tables do not use up a low limit on open files. Lowering that takes a binary of its own.

#[expect(dead_code, reason = "it is made for the other tests")]
#[path = "store/fixture.rs"]
mod fixture;

use fixture::*;
use nix::sys::resource::{Resource, setrlimit};
use quillmark_model::CopyId;

#[test]
fn small_groups_that_come_one_at_a_time_do_not_make_a_store_full() {
    setrlimit(Resource::RLIMIT_NOFILE, 256, 256).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let (node, mut expected) = (Node::open(&directory), Vec::new());
    for group in 1..=160 {
        node.fill(group, 3);
        expected.push((group, node.contents(group, CopyId::BOOTSTRAP)));
        node.flush();
        eventually(|| !node.state.disk_space().is_full);
    }
    for (group, contents) in expected {
        assert!(contents.len() == 3 && node.contents(group, CopyId::BOOTSTRAP) == contents);
    }

    // A copy that arrives also brings a table with nothing but its record.
    let tables = || files(directory.path().join("state"), ".sst").len();
    for group in 200..270 {
        node.stage(1, group);
    }
    eventually(|| tables() <= 64);
}

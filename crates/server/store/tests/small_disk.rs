//! A store on a disk of its own. RocksDB's threads serve the whole process, and see the mount only
//! if this test has started them, so no other may share its program.

#[expect(dead_code, reason = "it is made for the other tests")]
#[path = "store/fixture.rs"]
mod fixture;

use fixture::*;
use nix::{
    mount::{MntFlags, MsFlags, mount, umount2},
    sched::{CloneFlags, unshare},
};
use quillmark_model::*;
use quillmark_store::Options;
use tempfile::tempdir;

/// Without a floor, the step runs out of space, and that ends the process.
#[test]
fn a_merge_gives_up_its_step_when_the_room_for_that_has_gone() {
    if let Err(error) = unshare(CloneFlags::CLONE_NEWNS) {
        return eprintln!("skipped, for lack of the right to mount: {error}");
    }
    let (directory, nothing) = (tempdir().unwrap(), None::<&str>);
    mount(nothing, "/", nothing, MsFlags::MS_REC | MsFlags::MS_PRIVATE, nothing).unwrap();
    mount(Some("tmpfs"), directory.path(), Some("tmpfs"), MsFlags::empty(), Some("size=256m"))
        .unwrap();
    let node = Node::open_with(&directory, Options { reserve_bytes: 64 << 20, ..small() }).unwrap();
    node.state.tables().set_compaction_share(0.01, false);
    let tables = || files(directory.path().join("state"), ".sst");
    node.fill(1, 200_000);
    node.flush();
    // Deleting over half of the keys makes a merge due, which has 10 MB to write.
    let doomed = (0..200_000_u32).filter(|key| key % 20 < 11);
    let deletes = Vec::from_iter(doomed.map(|key| (key.to_be_bytes().to_vec(), None)));
    node.state.write(1, &applied(3), &deletes);
    node.flush();
    let (inputs, expected) = (tables(), node.contents(1, CopyId::BOOTSTRAP));
    let outputs = || Vec::from_iter(tables().into_iter().filter(|it| !inputs.contains(it)));
    eventually(|| outputs().len() > 2);

    let (ballast, written) = (directory.path().join(".other-program"), outputs());
    let disk = nix::sys::statvfs::statvfs(directory.path()).unwrap();
    let free_bytes = (disk.blocks_available() * disk.fragment_size()) as usize;
    std::fs::write(&ballast, vec![1; free_bytes - (6 << 20)]).unwrap();
    eventually(|| node.state.disk_space().free_bytes < 20 << 20);
    node.state.tables().set_compaction_share(1.0, false);
    eventually(|| written.iter().any(|it| !it.exists()));
    assert!(node.contents(1, CopyId::BOOTSTRAP) == expected);

    std::fs::remove_file(ballast).unwrap();
    let deletes = Vec::from_iter(expected[100..].iter().map(|(key, _)| (key.clone(), None)));
    node.state.write(1, &applied(4), &deletes);
    node.flush();
    eventually(|| size(directory.path().join("state"), ".sst") < 200_000);
    assert!(
        node.contents(1, CopyId::BOOTSTRAP) == expected[..100]
            && node.state.tables().damaged_files() == 0
    );
    drop(node);
    umount2(directory.path(), MntFlags::MNT_DETACH).unwrap();
}

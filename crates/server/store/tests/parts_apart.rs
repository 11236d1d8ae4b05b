//! A store whose parts are on disks of their own. As in `small_disk.rs`, no other test may share
//! its program.

#[expect(dead_code, reason = "it is made for the other tests")]
#[path = "store/fixture.rs"]
mod fixture;

use fixture::*;
use nix::{
    mount::{MntFlags, MsFlags, mount, umount2},
    sched::{CloneFlags, unshare},
};
use quillmark_store::Options;
use std::{fs, os::unix::fs::symlink, process::Command};
use tempfile::tempdir;

#[test]
fn a_store_is_full_when_the_disk_of_any_part_is() {
    if let Err(error) = unshare(CloneFlags::CLONE_NEWNS) {
        return eprintln!("skipped, for lack of the right to mount: {error}");
    }
    let nothing = None::<&str>;
    mount(nothing, "/", nothing, MsFlags::MS_REC | MsFlags::MS_PRIVATE, nothing).unwrap();
    for part in ["state", "log", "log/0"] {
        let (home, disk) = (tempdir().unwrap(), tempdir().unwrap());
        for (at, size) in [(&home, "size=4g"), (&disk, "size=128m")] {
            mount(Some("tmpfs"), at.path(), Some("tmpfs"), MsFlags::empty(), Some(size)).unwrap();
        }
        let options = || Options { reserve_bytes: 64 << 20, ..small() };
        drop(Node::open_with(&home, options()).unwrap());
        let (place, moved) = (home.path().join(part), disk.path().join("part"));
        assert!(Command::new("mv").args([&place, &moved]).status().unwrap().success());
        symlink(&moved, &place).unwrap();

        let node = Node::open_with(&home, options()).unwrap();
        assert!(!node.state.disk_space().is_full);
        let ballast = disk.path().join("other-program");
        fs::write(&ballast, vec![1; 80 << 20]).unwrap();
        eventually(|| node.state.disk_space().is_full);
        assert_eq!(node.state.disk_space().total_bytes, 128 << 20);
        fs::remove_file(ballast).unwrap();
        eventually(|| !node.state.disk_space().is_full);
        drop(node);
        let sizes = Options::fitting(1, 1 << 30, home.path());
        assert!(sizes.reserve_bytes < 72 << 20, "its reserve does not fit the disk of {part}");

        let fresh = home.path().join("fresh");
        let point = fresh.join(part);
        fs::create_dir_all(&point).unwrap();
        mount(Some("tmpfs"), &point, Some("tmpfs"), MsFlags::empty(), Some("size=128m")).unwrap();
        let node = Node::open_with(&fresh, options()).unwrap();
        assert_eq!(
            node.state.disk_space().total_bytes,
            128 << 20,
            "{part} was mounted from the start"
        );
        drop(node);
        for at in [&home, &disk] {
            umount2(at.path(), MntFlags::MNT_DETACH).unwrap();
        }
    }
}

//! A disk that is mounted late, over the directory of a node that is already running.

use crate::harness::{Cluster, Filling, UNTHROTTLED};
use nix::{
    mount::{MntFlags, MsFlags, mount, umount2},
    sched::{CloneFlags, unshare},
};
use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    time::SystemTime,
};

/// When each file and directory under `directory` was last changed.
fn changes(directory: &Path) -> BTreeMap<PathBuf, SystemTime> {
    let mut found = BTreeMap::new();
    for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            found.extend(changes(&path));
        }
        // That one is opened by its name for each batch of lines, and only ever added to.
        if !path.ends_with("audit.jsonl") {
            found.insert(path.clone(), path.metadata().unwrap().modified().unwrap());
        }
    }
    found
}

#[tokio::test]
async fn a_disk_that_is_mounted_over_a_running_node_is_left_alone() {
    if let Err(error) = unshare(CloneFlags::CLONE_NEWNS) {
        return eprintln!("skipped, for lack of the right to mount: {error}");
    }
    let nothing = None::<&str>;
    mount(nothing, "/", nothing, MsFlags::MS_REC | MsFlags::MS_PRIVATE, nothing).unwrap();
    let mut cluster = Cluster::start_with(3, &[UNTHROTTLED, "--memory=256MiB"]).await;
    let (data, disk) = (cluster.nodes.data_directory(3), cluster.path("disk"));
    let earlier = Filling::write(&cluster, 0, 1).await;
    cluster.kill(3).await;
    fs::rename(&data, &disk).unwrap();
    let before = changes(&disk);
    cluster.restart(3).await;

    mount(Some(&disk), &data, nothing, MsFlags::MS_BIND, nothing).unwrap();
    let later = Filling::write(&cluster, 1, 64).await;
    assert_eq!(changes(&disk), before);
    cluster.restart(3).await;
    earlier.verify(&cluster).await;
    later.verify(&cluster).await;
    umount2(&data, MntFlags::MNT_DETACH).unwrap();
}

//! No copy stops for a snapshot that its disk has no room for.

use crate::{
    full_disk_snapshots::{KEYS_PER_MIB, write},
    harness::{Cluster, UNTHROTTLED, account_in, until},
    scrub::{alter, await_all_alike, await_all_like, total},
};
use nix::{
    mount::{MntFlags, MsFlags, mount, umount2},
    sched::{CloneFlags, unshare},
};
use std::{fs, path::Path};

fn mount_disk(path: &Path, flags: MsFlags, size: &str) {
    mount(Some("tmpfs"), path, Some("tmpfs"), flags, Some(size)).unwrap();
}

#[tokio::test]
async fn two_damaged_copies_with_no_room_for_a_second_are_mended_in_place() {
    if let Err(error) = unshare(CloneFlags::CLONE_NEWNS) {
        return eprintln!("skipped, for lack of the right to mount: {error}");
    }
    let nothing = None::<&str>;
    mount(nothing, "/", nothing, MsFlags::MS_REC | MsFlags::MS_PRIVATE, nothing).unwrap();
    let disks = ["node-1", "node-2", "node-3"];
    let cluster = Cluster::launch(3, |options| {
        let flags = [UNTHROTTLED, "--memory=1GiB", "--scrub-every=0s", "--allow-fault-injection"];
        options.node_arguments = flags.map(Into::into).into();
        for disk in disks.map(|it| options.directory.join(it)) {
            fs::create_dir(&disk).unwrap();
            mount_disk(&disk, MsFlags::empty(), "size=600m");
        }
    })
    .await;
    let resize = async |mib: u64| {
        for node in [2, 3] {
            let disk = cluster.path(&format!("node-{node}"));
            mount_disk(&disk, MsFlags::MS_REMOUNT, &format!("size={mib}m"));
            let is_seen = async || cluster.status(node, &[]).await.disk_bytes == mib << 20;
            until("the new size is seen", is_seen).await;
        }
    };
    let account = account_in(0, "large");
    write(&cluster, &account, 0..160 * KEYS_PER_MIB).await;
    let sound = await_all_alike(&cluster, &[1, 2, 3], 0).await.remove(0);
    resize(340).await;

    for node in [2, 3] {
        alter(&cluster, node, 0).await;
        cluster.scrub(node, 0).await;
    }
    // On disks this full the large account may add no data, but its group must serve the others.
    let neighbour = account_in(0, "small");
    write(&cluster, &neighbour, 0..1).await;
    await_all_like(&cluster, &[1, 2, 3], 0, &sound).await;
    assert_eq!(total(&cluster, "scrub_mended_total").await, 2);
    write(&cluster, &neighbour, 0..1).await;
    disks.iter().for_each(|it| umount2(&cluster.path(it), MntFlags::MNT_DETACH).unwrap());
}

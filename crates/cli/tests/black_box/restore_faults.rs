//! A restore that succeeds has left just the backup's keys, and nothing of it writes afterwards.

use crate::backup::{export, replace};
use crate::backup_faults::Running;
use crate::harness::{Cluster, GROUPS, scratch};
use quillmark_client::Op;
use std::{fs, path::Path};

/// Backs up the account that this returns. Then pauses a restore at the worst moment: the write of
/// that account has its deadline, and is about to be sent.
async fn paused_restore(path: &Path) -> (Cluster, Running, &'static str) {
    paused_restore_into(path, async |old| replace(old, 3, GROUPS).await).await
}

async fn paused_restore_into(
    path: &Path,
    replace: impl AsyncFnOnce(Cluster) -> Cluster,
) -> (Cluster, Running, &'static str) {
    let (cluster, shop) = (Cluster::start(3).await, "shop");
    cluster.client.execute(shop, [Op::put("active", "yes"), Op::put("owed", "30")]).await.unwrap();
    cluster.shell(&format!("backup {}", path.display())).await.succeeds();
    let cluster = replace(cluster).await;
    let mut restore = cluster.command("restore --no-wait");
    let restore = Running::until_fault(restore.arg(path), "stop-at-send", "active").await;
    assert_eq!(cluster.client.get(shop, "owed").await.unwrap(), None);
    (cluster, restore, shop)
}

#[tokio::test]
async fn a_paused_restore_does_not_put_back_keys_that_were_deleted_after_another_had_finished() {
    let directory = scratch();
    let (cluster, first, shop) = paused_restore(directory.path()).await;
    cluster.shell(&format!("restore --no-wait {}", directory.path().display())).await.succeeds();
    cluster.client.execute(shop, [Op::delete("active"), Op::delete("owed")]).await.unwrap();
    let (expected, woken) = (export(&cluster).await, first.finish().await);
    assert!(export(&cluster).await == expected, "it has written");
    woken.fails_with("another command has taken this restore over");
}

#[tokio::test]
async fn a_paused_restore_puts_nothing_back_though_a_leaders_clock_has_gone_back() {
    let directory = scratch();
    let with_clocks = async |old| {
        drop(old);
        Cluster::start_with_clocks(3).await
    };
    let (cluster, first, shop) = paused_restore_into(directory.path(), with_clocks).await;
    cluster.shell(&format!("restore --no-wait {}", directory.path().display())).await.succeeds();
    cluster.client.execute(shop, [Op::delete("active"), Op::delete("owed")]).await.unwrap();
    let (expected, map) = (export(&cluster).await, cluster.client.map());
    let leader = map.nodes_of(map.group_of(shop.as_bytes()))[0];
    cluster.set_clock(leader, -45);
    first.finish().await;
    cluster.set_clock(leader, 0);
    assert!(export(&cluster).await == expected, "it has written");
}

#[tokio::test]
async fn a_restore_does_not_skip_keys_because_a_client_has_written_the_first_of_them() {
    let directory = scratch();
    let (cluster, restore, shop) = paused_restore(directory.path()).await;
    cluster.client.put(shop, "active", "yes").await.unwrap();
    restore.finish().await.fails_with("something else has written to it");
}

#[tokio::test]
async fn a_restore_does_not_succeed_with_a_key_that_the_backup_lacks() {
    let directory = scratch();
    let (cluster, restore, _) = paused_restore(directory.path()).await;
    cluster.client.put("stranger", "balance", "5").await.unwrap();
    restore.finish().await.fails_with("something else has written to it");
}

#[tokio::test]
async fn a_cluster_that_is_being_restored_is_not_backed_up() {
    let directory = scratch();
    let (cluster, restore, _) = paused_restore(directory.path()).await;
    let backup = format!("backup --full {}", directory.path().display());
    cluster.shell(&backup).await.fails_with("is being restored");
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
    restore.finish().await.succeeds();
}

/// As a command leaves it that claimed a cluster just after another had restored it, and was killed.
#[tokio::test]
async fn a_bookmark_that_was_made_too_late_does_not_let_a_restore_into_a_live_cluster() {
    let (cluster, directory) = (Cluster::start(3).await, scratch());
    let path = directory.path().display();
    cluster.client.put("shop", "owed", "30").await.unwrap();
    let said = cluster.shell(&format!("backup {path}")).await.succeeds();
    cluster.client.put("other", "owed", "5").await.unwrap();
    cluster.client.execute("shop", [Op::delete("owed")]).await.unwrap();
    let (id, expected) = (said.split(' ').nth(1).unwrap(), export(&cluster).await);
    let name = format!("{id} (by version {})", env!("CARGO_PKG_VERSION"));
    let claim = [Op::put(name, "unchecked"), Op::put("owner", "dead")];
    cluster.client.execute("quillmark/unfinished-restore", claim).await.unwrap();
    cluster.shell(&format!("restore --no-wait {path}")).await.fails_with("is not empty");
    assert_eq!(export(&cluster).await, expected);
}

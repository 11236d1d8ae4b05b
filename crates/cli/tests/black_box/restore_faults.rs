//! A restore that succeeds has left just the backup's keys, and nothing of it writes afterwards.

use crate::backup::export;
use crate::backup_faults::Running;
use crate::harness::{Cluster, Filling, account_in, scratch, until};
use quillmark_client::Op;
use quillmark_proto::account_hash;
use std::{fs, path::Path};

/// Backs up a group in which the account that this returns comes after megabytes of another. Then
/// pauses a restore among those.
async fn paused_restore(path: &Path) -> (Cluster, Running, String) {
    // One slice and one part, so that the order of the writes is known.
    let cluster = Cluster::launch(3, |options| options.groups = 1).await;
    Filling::write(&cluster, 1, 7).await;
    let filling = cluster.shell("accounts").await.succeeds();
    let mut names = (0..).map(|number| account_in(1, &format!("shop{number}")));
    let is_later =
        |it: &String| account_hash(it.as_bytes()) > account_hash(filling.trim().as_ref());
    let shop = names.find(is_later).unwrap();
    let ops = [Op::put("active", "yes"), Op::put("owed", "30")];
    cluster.client.execute(shop.clone(), ops).await.unwrap();
    cluster.shell(&format!("backup {}", path.display())).await.succeeds();
    drop(cluster);

    let cluster = Cluster::start_with(3, &["--hot-bandwidth=1"]).await;
    let restore = Running::start(cluster.command("restore --no-wait").arg(path));
    let first = async || cluster.client.get(filling.trim().to_owned(), "entry/00000000").await;
    until("some of the filling is in", async || first().await.unwrap().is_some()).await;
    restore.pause().await;
    assert_eq!(cluster.client.get(shop.clone(), "owed").await.unwrap(), None, "it was too quick");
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

//! A restore that succeeds has left just the backup's keys, and nothing of it writes afterwards.

use crate::backup::{export, replace};
use crate::backup_faults::Running;
use crate::harness::{Cluster, GROUPS, request, scratch, until};
use quillmark_client::Op;
use quillmark_proto::{Request, change_request::Change, unix_micros};
use std::{
    fs,
    path::Path,
    time::{Duration, Instant},
};

/// Backs up the account that this returns. Then pauses a restore at the worst moment: the write of
/// that account has its deadline, and is about to be sent.
pub(crate) async fn paused_restore(path: &Path) -> (Cluster, Running, &'static str) {
    paused_restore_into(path, async |old| replace(old, 3, GROUPS).await).await
}

async fn with_clocks(old: Cluster) -> Cluster {
    drop(old);
    Cluster::start_with_clocks(3).await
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

/// Returns once every node goes by a time that is `seconds()` ahead of the true one.
async fn set_all_clocks(cluster: &Cluster, seconds: impl Fn() -> i64) {
    for node in 1..=3 {
        let connection = cluster.connect(node).await;
        let follows = async || {
            let seconds = seconds();
            (1..=3).for_each(|node| cluster.set_clock(node, seconds));
            // By the time that it went by before, this deadline is past, or too far ahead.
            let ahead = if seconds < 0 { 10 + seconds } else { 55 };
            let deadline_unix_micros = unix_micros().saturating_add_signed(ahead * 1_000_000);
            let read = Request { deadline_unix_micros, ..request("shop", [Op::get("k")]) };
            connection.ledger().execute(read).await.is_ok()
        };
        until("the node goes by that time", follows).await;
    }
}

#[tokio::test]
async fn a_paused_restore_puts_nothing_back_though_all_clocks_have_gone_back() {
    let directory = scratch();
    let (cluster, first, shop) = paused_restore_into(directory.path(), with_clocks).await;
    let paused_at = Instant::now();
    // Or its deadline may be in the same second as the next one's, which the group will refuse anyway.
    tokio::time::sleep(Duration::from_secs(2)).await;
    cluster.shell(&format!("restore --no-wait {}", directory.path().display())).await.succeeds();
    cluster.client.execute(shop, [Op::delete("active"), Op::delete("owed")]).await.unwrap();
    let expected = export(&cluster).await;
    set_all_clocks(&cluster, || -20 - paused_at.elapsed().as_secs() as i64).await;
    first.finish().await;
    set_all_clocks(&cluster, || 0).await;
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
    let name = format!("{id} (by version 0.3.0)");
    let claim = [Op::put(name, "unchecked"), Op::put("owner", "dead")];
    cluster.client.execute("quillmark/unfinished-restore", claim).await.unwrap();
    cluster.shell(&format!("restore --no-wait {path}")).await.fails_with("is not empty");
    assert_eq!(export(&cluster).await, expected);
}

#[tokio::test]
async fn a_restore_says_so_if_an_epoch_that_was_written_by_hand_keeps_it_out() {
    let (directory, cluster) = (scratch(), Cluster::start(3).await);
    cluster.client.put("shop", "owed", "30").await.unwrap();
    cluster.shell(&format!("backup {}", directory.path().display())).await.succeeds();
    let cluster = replace(cluster, 3, GROUPS).await;
    crate::rewrites::record(&cluster, Change::BeginRestore(0)).await;
    let aborted = [Op::expect("k", "v"), Op::delete("k")];
    let write = Request { restore_epoch: u64::MAX, ..request("shop", aborted) };
    assert_eq!(cluster.client.request(write).await.refusal(), None);
    let restore = cluster.shell(&format!("restore --no-wait {}", directory.path().display())).await;
    restore.fails_with(&format!("restore_epoch {}, which no restore gave it", u64::MAX));
}

#[tokio::test]
async fn a_restore_that_is_interrupted_after_its_check_still_notices_a_changed_value() {
    let (cluster, directory) = (Cluster::start(3).await, scratch());
    let path = directory.path().display();
    cluster.client.put("shop", "owed", "30").await.unwrap();
    let said = cluster.shell(&format!("backup {path}")).await.succeeds();
    let (id, cluster) = (said.split(' ').nth(1).unwrap(), replace(cluster, 3, GROUPS).await);
    let restore = format!("restore --no-wait --take-over {path}");
    Running::until_sync(&mut cluster.command(&restore), &path.to_string()).await.kill().await;
    // As it was one write earlier.
    let name = format!("{id} (by version 0.3.0)");
    cluster.client.put("quillmark/unfinished-restore", name, "begun").await.unwrap();
    cluster.client.put("shop", "owed", "31").await.unwrap();
    cluster.shell(&restore).await.fails_with("something else has written to it");
}

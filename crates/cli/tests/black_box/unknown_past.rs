//! Version 0.2 kept no history, so no reader is told of the time before an upgrade from it.

use crate::backup_recovery::destroy;
use crate::formats::{start_on_sample, unpack};
use crate::harness::{Cluster, GROUPS, account_in, find, scratch, until};
use crate::scrub::total;
use quillmark_client::{Error, Op};
use quillmark_proto::Statement;

/// Before any sample was made.
const EARLY: u64 = 1_600_000_000_000_000_000;

/// Writes to every group, so that no head shows the older data. Returns the time of the first write.
async fn write_everywhere(cluster: &Cluster) -> u64 {
    let write = async |group| {
        cluster
            .client
            .execute(account_in(group, "still"), [Op::add("new", 1, None)])
            .await
            .unwrap()
            .time
    };
    let first = write(0).await;
    for group in 1..GROUPS {
        write(group).await;
    }
    first
}

/// The past is refused, and all is answered from the time `known` on, which is before those writes.
async fn assert_begins_by(cluster: &Cluster, known: u64) {
    let (client, account) = (&cluster.client, account_in(0, "still"));
    for account in [&account, "nobody"] {
        assert_eq!(client.get_at(account.to_owned(), "balance", EARLY).await, Err(Error::TooOld));
    }
    let page = async |after| {
        client
            .statement_page(account.clone(), Statement { after, limit: 9, ..<_>::default() })
            .await
    };
    assert_eq!(page(EARLY).await, Err(Error::TooOld));
    let all = page(0).await.unwrap();
    assert!((EARLY..=known).contains(&all.after) && all.changes.len() == 1, "{all:?}");
    assert_eq!(page(known).await.unwrap().changes, all.changes);

    let now = find("it tells the time", async || client.now().await.ok()).await;
    assert!((EARLY..=known).contains(&now.kept_after), "{now:?}");
    for reader in
        ["trial-balance --at", "export --at", &format!("changes --through {} --after", now.time)]
    {
        cluster.shell(&format!("{reader} {EARLY}")).await.fails_with("too old");
        cluster.shell(&format!("{reader} {known}")).await.succeeds();
    }
}

#[tokio::test]
async fn the_time_before_an_upgrade_is_too_old_also_after_a_restart_and_a_restore() {
    let mut cluster = start_on_sample("disks-8-stopped", &[]).await;
    let upgraded = find("it tells the time", async || cluster.client.now().await.ok()).await.time;
    let first = write_everywhere(&cluster).await;
    assert_begins_by(&cluster, upgraded).await;
    let backup = scratch();
    cluster.shell(&format!("backup {}", backup.path().display())).await.succeeds();
    cluster.restart_all().await;
    assert_begins_by(&cluster, first - 1).await;

    drop(cluster);
    let mut cluster = Cluster::launch(3, |options| options.groups = 2).await;
    cluster.shell(&format!("restore --no-wait {}", backup.path().display())).await.succeeds();
    assert_begins_by(&cluster, upgraded).await;
    cluster.restart_all().await;
    assert_begins_by(&cluster, upgraded).await;
}

/// At cluster version 9 nothing was stored of when history began, so this release must find that out again.
#[tokio::test]
async fn the_time_before_an_upgrade_that_version_0_3_made_is_too_old() {
    const FIRST_WRITE: u64 = 1_799_560_925_102_643_000;
    let cluster = start_on_sample("disks-0.3.1-from-0.2", &[]).await;
    assert_begins_by(&cluster, FIRST_WRITE - 1).await;
}

/// Afterwards every copy has come as a snapshot, and no node remembers what another told it.
/// With only three nodes no replica moves away, which would make its node flush.
async fn replace_every_disk_and_restart(cluster: &mut Cluster) {
    until("all are adopted", async || total(cluster, "unadopted_copies").await == 0).await;
    for node in cluster.nodes.ids() {
        let disk = cluster.inspect(node).await.disk;
        destroy(cluster, &[node]).await;
        let command = format!("cluster destroyed {node} --disk {disk:x} --yes");
        until("its disk is missed", async || cluster.shell(&command).await.is_success()).await;
        cluster.restart(node).await;
        cluster.shell("cluster wait").await.succeeds();
    }
    cluster.restart_all().await;
}

#[tokio::test]
async fn the_time_before_an_upgrade_is_too_old_after_every_disk_was_replaced() {
    let mut cluster = start_on_sample("disks-8", &[]).await;
    replace_every_disk_and_restart(&mut cluster).await;
    let past = cluster.client.get_at(account_in(0, "still"), "balance", EARLY).await;
    assert_eq!(past, Err(Error::TooOld));
    cluster.shell(&format!("export --at {EARLY}")).await.fails_with("too old");
}

#[tokio::test]
async fn new_disks_show_the_older_data_even_if_every_group_has_changes() {
    let mut cluster = start_on_sample("disks-8", &[]).await;
    let first = write_everywhere(&cluster).await;
    replace_every_disk_and_restart(&mut cluster).await;
    assert_begins_by(&cluster, first - 1).await;
}

#[tokio::test]
async fn the_time_before_a_restored_backup_of_the_first_format_is_too_old() {
    let (mut cluster, backup) = (Cluster::start(4).await, unpack("backup-1-of-disks-8").await);
    cluster.shell(&format!("restore --no-wait {}", backup.path().display())).await.succeeds();
    let past = cluster.client.get_at(account_in(0, "still"), "balance", EARLY).await;
    assert_eq!(past, Err(Error::TooOld));
    let first = write_everywhere(&cluster).await;
    assert_begins_by(&cluster, first - 1).await;
    cluster.restart_all().await;
    assert_begins_by(&cluster, first - 1).await;
}

#[tokio::test]
async fn a_ledger_that_began_with_history_answers_for_any_time_after_a_restore_and_a_restart() {
    let (cluster, backup) = (Cluster::start(3).await, scratch());
    cluster.client.put("alice", "balance", "1").await.unwrap();
    cluster.shell(&format!("backup {}", backup.path().display())).await.succeeds();
    drop(cluster);
    let mut cluster = Cluster::start(3).await;
    cluster.shell(&format!("restore --no-wait {}", backup.path().display())).await.succeeds();
    assert_eq!(cluster.shell(&format!("trial-balance --at {EARLY}")).await.succeeds(), "0\n");
    cluster.restart_all().await;
    assert_eq!(cluster.shell(&format!("trial-balance --at {EARLY}")).await.succeeds(), "0\n");
    assert_eq!(cluster.client.get_at("alice", "balance", EARLY).await, Ok(None));
}

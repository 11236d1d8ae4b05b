//! The nodes know of whatever changes the ledger's past, whatever becomes of its command.

use crate::backup::{export, replace};
use crate::backup_faults::Running;
use crate::harness::{Cluster, GROUPS, account_in, find, request, scratch, until};
use crate::restore_faults::paused_restore;
use crate::{retention::lines, revival::destroy, scrub::await_all_alike};
use quillmark_client::{FeedError, Op};
use quillmark_ledger::{Load, pieces_of};
use quillmark_proto::{
    ChangeRequest, FollowRequest, Request, Retention, ReviveRequest, Statement,
    change_request::Change, follow_request::Start, limits::RESTORE_ACCOUNT, op::Kind,
};

pub(crate) async fn record(cluster: &Cluster, change: Change) {
    let request = ChangeRequest { change: Some(change), ..<_>::default() };
    let mut admin = cluster.connect(1).await.admin();
    let reply = find("it is recorded", async || admin.change(request.clone()).await.ok()).await;
    for node in 1..=3 {
        let has_it =
            async || cluster.inspect(node).await.map_version >= reply.get_ref().map_version;
        until("the node has that map", has_it).await;
    }
}

async fn cursor(cluster: &Cluster) -> FollowRequest {
    let mut changes = cluster.connect(3).await.changes();
    let mut batches = changes.follow(FollowRequest::default()).await.unwrap().into_inner();
    let start = Some(Start::Cursor(batches.message().await.unwrap().unwrap().cursor));
    FollowRequest { start, ..<_>::default() }
}

async fn assert_void(cluster: &Cluster, request: FollowRequest) {
    let mut feed = cluster.client.follow(request);
    let error = find("the feed ends", async || feed.next().await.err()).await;
    assert!(matches!(error, FeedError::CursorVoid(_)), "{error}");
}

#[tokio::test]
async fn a_cluster_that_is_not_being_restored_takes_no_write_with_a_restore_epoch() {
    let cluster = Cluster::start(3).await;
    let load = Kind::Load(b"\x01\x07balance\x071000000\x01\x01"[..].into());
    for op in [load.into(), Op::put("balance", "1")] {
        let write = Request { restore_epoch: 1, ..request("shop", [op]) };
        let reply = cluster.client.request(write).await;
        assert!(reply.refusal().is_some_and(|it| it.message.contains("no restore")), "{reply:?}");
    }
    assert_eq!(export(&cluster).await, "");
}

#[tokio::test]
async fn half_a_restored_ledger_gives_no_cut_and_no_feed_and_an_earlier_cursor_is_void() {
    let directory = scratch();
    let (cluster, restore, _) = paused_restore(directory.path()).await;
    restore.kill().await;
    let now = cluster.client.now().await.unwrap().time;
    let are_refused = async || {
        for line in ["export", "trial-balance", "audit", &format!("changes --through {now}")] {
            cluster.shell(line).await.fails_with("is being restored");
        }
    };
    are_refused().await;
    assert!(cluster.shell("status").await.succeeds().contains("A restore is unfinished"));
    let bookmark = bookmark(&cluster).await.into_iter().map(|(key, _)| Op::delete(key));
    cluster.client.execute(RESTORE_ACCOUNT, Vec::from_iter(bookmark)).await.unwrap();
    are_refused().await;

    let cluster = replace(cluster, 3, GROUPS).await;
    let earlier = cursor(&cluster).await;
    cluster.shell(&format!("restore --no-wait {}", directory.path().display())).await.succeeds();
    assert_void(&cluster, earlier).await;
    let changes = cluster.shell(&format!("changes --through {now}")).await.succeeds();
    assert_eq!(changes.lines().count(), 1);
}

async fn bookmark(cluster: &Cluster) -> Vec<(bytes::Bytes, bytes::Bytes)> {
    let mut read = cluster.client.execute(RESTORE_ACCOUNT, [Op::scan("", "", 0)]).await.unwrap();
    read.results.remove(0).entries.into_iter().map(|it| (it.key, it.value)).collect()
}

#[tokio::test]
async fn a_restore_that_is_interrupted_at_its_very_end_is_finished_though_history_has_expired() {
    let (cluster, directory) = (Cluster::start(3).await, scratch());
    let path = directory.path().display();
    // A change that only makes keys would not expire by age.
    cluster.client.execute("shop", [Op::put("owed", "30"), Op::delete("draft")]).await.unwrap();
    cluster.shell(&format!("backup {path}")).await.succeeds();
    let (saved, cluster) = (export(&cluster).await, replace(cluster, 3, GROUPS).await);
    let restore = &mut cluster.command(&format!("restore --no-wait --take-over {path}"));
    Running::until_sync(restore, &path.to_string()).await.kill().await;

    // All that the command had left to do, but for its last write.
    record(&cluster, Change::EndRestore(Retention { restore_edits: 1, ..<_>::default() })).await;
    let slices = bookmark(&cluster).await.into_iter().filter(|(_, value)| value.is_empty());
    let deletes = Vec::from_iter(slices.map(|(key, _)| Op::delete(key)));
    cluster.client.execute(RESTORE_ACCOUNT, deletes).await.unwrap();
    cluster.shell("history keep 1s --yes").await.succeeds();
    until("the change has expired", async || lines(&cluster, "shop").await == 0).await;
    cluster.shell(&format!("restore --no-wait {path}")).await.succeeds();
    assert_eq!(export(&cluster).await, saved);
}

#[tokio::test]
async fn accepting_a_damaged_copy_voids_the_cursors() {
    let cluster = Cluster::start_with(3, &["--scrub-every=0s", "--allow-fault-injection"]).await;
    let group = cluster.group_led_by(1);
    cluster.client.put(account_in(group, "alice"), "balance", "100").await.unwrap();
    await_all_alike(&cluster, &[1, 2, 3], group).await;
    let earlier = cursor(&cluster).await;
    for node in 1..=3 {
        cluster.garble(node, group).await;
    }
    let accept = format!("cluster mend {group} --accept --yes");
    cluster.shell(&format!("cluster mend {group}")).await.fails_with("--accept");
    assert!(cluster.shell(&accept).await.succeeds().contains("has been accepted"));
    assert_void(&cluster, earlier).await;
    let changes = format!("changes --through {}", cluster.client.now().await.unwrap().time);
    cluster.shell(&changes).await.succeeds();
}

#[tokio::test]
async fn an_accepted_copy_that_had_a_damaged_key_can_be_backed_up_and_restored() {
    let cluster = Cluster::start_with(3, &["--scrub-every=0s", "--allow-fault-injection"]).await;
    let groups = [1, 2].map(|node| cluster.group_led_by(node));
    for (group, has_wrong_value) in groups.into_iter().zip([false, true]) {
        cluster.client.put(account_in(group, "alice"), "owed", "100").await.unwrap();
        await_all_alike(&cluster, &[1, 2, 3], group).await;
        for node in 1..=3 {
            if has_wrong_value {
                cluster.garble(node, group).await;
            }
            crate::scrub::alter(&cluster, node, group).await;
        }
        let accept = format!("cluster mend {group} --accept --node 1 --yes");
        assert!(cluster.shell(&accept).await.succeeds().contains("has been accepted"));
        await_all_alike(&cluster, &[1, 2, 3], group).await;
    }
    let directory = scratch();
    let path = directory.path().display();
    for line in ["accounts", "trial-balance", "audit", &format!("backup {path}")] {
        cluster.shell(line).await.succeeds();
    }
    let (saved, cluster) = (export(&cluster).await, replace(cluster, 3, GROUPS).await);
    assert_eq!(saved.lines().count(), 2);
    cluster.shell(&format!("restore --no-wait {path}")).await.succeeds();
    assert_eq!(export(&cluster).await, saved);
}

#[tokio::test]
async fn no_node_revives_a_group_while_the_cursors_are_good() {
    let mut cluster = Cluster::start(5).await;
    cluster.shell("cluster wait").await.succeeds();
    let earlier = cursor(&cluster).await;
    destroy(&mut cluster, [4, 5]).await;
    let mut admin = cluster.connect(3).await.admin();
    let listed = find("it lists lost groups", async || {
        let listed = admin.list_survivors(quillmark_proto::ListSurvivorsRequest::default()).await;
        Some(listed.ok()?.into_inner()).filter(|it| !it.survivors.is_empty())
    })
    .await;
    let order = ReviveRequest { survivors: listed.survivors, boot: listed.boot, ..<_>::default() };
    assert!(admin.revive(order).await.unwrap_err().message().contains("cursors"));
    cluster.shell("cluster recover --yes").await.succeeds();
    assert_void(&cluster, earlier).await;
}

/// No few nodes give so many changes one time, so the first cluster gets them as a restore would bring them.
#[tokio::test]
async fn a_page_of_history_that_exceeds_a_request_is_backed_up_and_restored() {
    let (cluster, directory) = (Cluster::start(3).await, scratch());
    let time = cluster.client.now().await.unwrap().time;
    // Each sets the balance to 7, and has a memo of 127 bytes.
    let change = |id: u128| {
        [&[0, 16][..], &id.to_be_bytes(), &[6, 127], &[b'm'; 127], &[1, 0, 6, b'7']].concat()
    };
    let changes = Vec::from_iter((0..2_000).flat_map(change));
    let page = [&[1, 8][..], &time.to_be_bytes(), &[0], &changes].concat();
    record(&cluster, Change::BeginRestore(0)).await;
    let pieces = pieces_of(&page).unwrap();
    let records = pieces.iter().map(|it| (&b""[..], &it[..])).chain([(&b"balance"[..], &b"7"[..])]);
    for (key, value) in records {
        let load = Load { records: vec![(key, value)], time, is_last: !key.is_empty() };
        let write = Request { restore_epoch: 1, ..request("shop", [load.to_op()]) };
        let is_done = async || cluster.client.request(write.clone()).await.refusal().is_none();
        until("it is loaded", is_done).await;
    }
    record(&cluster, Change::EndRestore(Retention { restore_edits: 1, ..<_>::default() })).await;
    let asked = Statement { limit: 1, ..<_>::default() };
    let original = cluster.client.statement_page("shop", asked.clone()).await.unwrap().changes;
    assert_eq!(original.len(), 2_000);

    cluster.shell(&format!("backup {}", directory.path().display())).await.succeeds();
    let cluster = replace(cluster, 3, GROUPS).await;
    cluster.shell(&format!("restore --no-wait {}", directory.path().display())).await.succeeds();
    assert!(cluster.client.statement_page("shop", asked).await.unwrap().changes == original);
}

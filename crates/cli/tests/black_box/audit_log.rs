//! The audit log has every administrative act, also those that are no call of their own.

use crate::formats::SAMPLES;
use crate::harness::{Cluster, request, until};
use crate::security::await_audit;
use quillmark_client::{NodeConnection, Op};
use quillmark_proto::{
    BeginBackupRequest, NowRequest, ReadRecordsRequest, RelayRequest, Request,
    limits::RESTORE_ACCOUNT,
};
use quillmark_tls::{Identity, Role};
use std::fs;

#[tokio::test]
async fn a_restore_is_in_the_audit_log() {
    let cluster = Cluster::start(3).await;
    cluster.shell(&format!("restore --no-wait {SAMPLES}/backup-2")).await.succeeds();
    let log = |node| fs::read_to_string(cluster.nodes.data_directory(node).join("audit.jsonl"));
    let has_it = |node| log(node).is_ok_and(|it| it.contains("Restore { restore_epoch"));
    until("it is recorded", async || (1..=3).any(has_it)).await;
}

#[tokio::test]
async fn holds_a_restores_writes_later_pages_and_long_locations_are_in_the_audit_log() {
    let cluster = Cluster::start_secure().await;
    let open = async |role| {
        let credentials = Identity::load(&cluster.path("certs"), role).unwrap().credentials();
        NodeConnection::open(&cluster.address(1), Some(&credentials)).await.unwrap()
    };
    for role in [Role::Client, Role::Admin] {
        let node = open(role).await;
        _ = node.changes().now(NowRequest { hold_after: Some(7) }).await;
        _ = node.ledger().execute(request(RESTORE_ACCOUNT, [Op::delete("key")])).await;
        let write = Request { restore_epoch: 5, ..request("alice", [Op::delete("key")]) };
        _ = node.ledger().execute(write).await;
        let (who, verdict) = (format!("({role}"), format!("\"allowed\":{}", role == Role::Admin));
        for act in ["hold_after: Some(7)", RESTORE_ACCOUNT, "restore_epoch: 5"] {
            await_audit(&cluster, &[&who, act, &verdict]).await;
        }
    }
    let node = open(Role::Node(2)).await;
    _ = node.admin().read_records(ReadRecordsRequest { group: 3, start: vec![0].into() }).await;
    await_audit(&cluster, &["ReadRecordsRequest { group: 3"]).await;
    let (ahead, path) = (vec![3], "/quillmark.v1.Admin/Mend".into());
    _ = node.admin().relay(RelayRequest { ahead, path, ..<_>::default() }).await;
    await_audit(&cluster, &["node-2", "Relay { to: 3", "Admin/Mend", "\"allowed\":true"]).await;
    let location = "/folder".repeat(500);
    _ = node.archive().begin_backup(BeginBackupRequest { location: location.clone() }).await;
    await_audit(&cluster, &[&location]).await;
}

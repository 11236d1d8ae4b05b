//! The upgrade from the last release, with that release's own program. `scripts/test long upgrade` builds it.

use crate::{
    backup::export,
    feed::{follow_until, now, read_all, span, trade},
    harness::{Cluster, GROUPS, Load, Move, Payments, QUILLMARK, TIMEOUT, run, until},
    scrub::{await_all_alike, holders, total},
};
use std::{env, fs};
use tokio::process::Command;

fn released() -> String {
    env::var("QUILLMARK_RELEASED").expect("QUILLMARK_RELEASED names that program")
}

async fn start_released(nodes: u32) -> Cluster {
    Cluster::launch(nodes, |it| it.binary = released().into()).await
}

/// Runs a command of the last release, and so uses its Rust client. Returns what it printed.
async fn run_released(cluster: &Cluster, line: &str) -> String {
    let mut command = Command::new(released());
    command.args(line.split_whitespace()).args(["--timeout=30s", "--cluster"]);
    run(command.arg(cluster.nodes.cluster_file_path())).await.succeeds()
}

fn has_logged(cluster: &Cluster, node: u32, words: &str) -> bool {
    fs::read_to_string(cluster.nodes.log_path(node)).unwrap().contains(words)
}

/// The clients go on throughout, and none may get a wrong or an unknown answer.
async fn upgrade_under_load(is_stopped_cleanly: bool) {
    let mut cluster = start_released(4).await;
    let backup = format!("backup {}", cluster.path("series").display());
    let (end, consumer) = follow_until(&cluster);
    Payments::around(&mut cluster, async |cluster, payments| {
        let load = Load::everywhere(cluster);
        trade(cluster, 1).await;
        run_released(cluster, &backup).await;
        for node in (1..=4).filter(|_| is_stopped_cleanly) {
            assert!(cluster.nodes.terminate(node, TIMEOUT).await.unwrap().success());
        }
        cluster.nodes.set_binary(QUILLMARK.into());
        cluster.restart_all().await;
        cluster.shell("cluster wait").await.succeeds();
        payments.advance().await;
        payments.assert_conserved(cluster).await;

        trade(cluster, 2).await;
        let nodes = holders(cluster, 7).await;
        let spare = (1..=4).find(|it| !nodes.contains(it)).unwrap();
        Move::new(&[7], nodes[0], spare).finish(cluster).await;
        cluster.shell(&backup).await.succeeds();
        cluster.restart(1).await;
        load.advance().await;
        load.finish().await;
    })
    .await;
    cluster.shell("cluster wait").await.succeeds();
    let through = now(&cluster).await;
    end.send(through).unwrap();
    let live = tokio::time::timeout(TIMEOUT, consumer).await.unwrap().unwrap();
    assert!(read_all(&cluster, span(0, through)).await == Ok(live));
    for group in 0..GROUPS {
        await_all_alike(&cluster, &holders(&cluster, group).await, group).await;
    }
    assert_eq!(total(&cluster, "scrub_damaged_total").await, 0);
    cluster.shell("audit").await.succeeds();
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it needs a build of the last release"]
async fn nodes_that_are_all_stopped_under_payments_and_a_feed_go_on_with_this_release() {
    upgrade_under_load(true).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it needs a build of the last release"]
async fn so_do_nodes_that_are_all_killed() {
    upgrade_under_load(false).await;
}

#[tokio::test]
#[ignore = "it needs a build of the last release"]
async fn a_node_that_was_left_on_the_last_release_is_refused_and_can_follow_later() {
    let mut cluster = start_released(3).await;
    trade(&cluster, 1).await;
    cluster.nodes.kill_all().await.unwrap();
    cluster.nodes.restart(3).await.unwrap();
    cluster.nodes.set_binary(QUILLMARK.into());
    for node in [1, 2] {
        cluster.nodes.restart(node).await.unwrap();
    }
    until("they name it", async || has_logged(&cluster, 1, "that is Quillmark 0.3 or earlier"))
        .await;
    cluster.restart(3).await;
    cluster.shell("cluster wait").await.succeeds();
    trade(&cluster, 2).await;

    // The last release must refuse a directory that this one has opened, and do it no harm.
    cluster.nodes.set_binary(released().into());
    cluster.nodes.restart(3).await.unwrap();
    assert_eq!(cluster.nodes.await_exit(3, TIMEOUT).await.unwrap().code(), Some(1));
    cluster.nodes.set_binary(QUILLMARK.into());
    cluster.restart(3).await;
    cluster.shell("cluster wait").await.succeeds();
    assert_eq!(cluster.shell("get shop balance").await.succeeds(), format!("{}\n", 2 * GROUPS));
}

#[tokio::test]
#[ignore = "it needs a build of the last release"]
async fn a_client_of_the_last_release_works_with_these_nodes() {
    let cluster = Cluster::start(3).await;
    let old = async |line: &str| run_released(&cluster, line).await;
    old("transfer bank alice 100").await;
    for _ in 0..2 {
        old("transfer alice shop 30 --fee fees 1 --floor 0 --key order-1").await;
    }
    old("put alice name Alice").await;
    assert_eq!(old("execute alice expect name Alice add points 5").await, "5\n");
    assert_eq!(old("get alice balance").await, "69\n");
    assert_eq!(old("statement alice").await.lines().count(), 4);
    assert_eq!(old("trial-balance").await, "0\n");
    assert_eq!(old("export").await, export(&cluster).await);
    let changes = old(&format!("changes --through {}", now(&cluster).await)).await;
    assert_eq!(changes.lines().count(), 7);
}

//! A state store stops flushing or reading, while the log beside it goes on.

use crate::harness::{Cluster, Filling, GROUPS, Load, UNTHROTTLED, account_in, scratch, until};
use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

const SHIM: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/black_box/hold_syncs.c");

/// Builds `hold_syncs.c` in `directory`.
pub(crate) fn build_shim(directory: &Path) -> PathBuf {
    let shim = directory.join("hold_syncs.so");
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", SHIM, "-ldl", "-o"]).arg(&shim);
    assert!(compiler.status().unwrap().success());
    shim
}

/// What `status` says of node 1.
async fn shown_health(cluster: &Cluster) -> serde_json::Value {
    let output = cluster.command("status --json").output().await.unwrap();
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    report["nodes"][0]["health"].clone()
}

#[tokio::test]
async fn a_node_whose_store_has_stalled_hands_its_groups_over_and_health_says_so() {
    let directory = scratch();
    let shim = build_shim(directory.path());
    let cluster = Cluster::launch(3, |options| {
        options.node_arguments = vec![UNTHROTTLED.into(), "--memory=512MiB".into()];
        options.node_environment = vec![("LD_PRELOAD".into(), shim.into())];
    })
    .await;
    let flag = cluster.nodes.data_directory(1).with_extension("stalled");
    fs::write(&flag, "").unwrap();
    // More than the write buffer holds.
    Filling::write(&cluster, cluster.group_led_by(2), 64).await;

    until("it leads nothing", async || cluster.status(1, &[]).await.leaders == 0).await;
    Load::everywhere(&cluster).finish().await;
    let says_so =
        async || cluster.http_get(2, "/readyz").await.1.contains("state store has stalled");
    until("health says so", says_so).await;
    assert_ne!(cluster.http_get(2, "/readyz").await.0, 200);
    until("status calls it stalled", async || shown_health(&cluster).await == "stalled").await;

    fs::remove_file(flag).unwrap();
    until("it leads again", async || cluster.status(1, &[]).await.leaders > 0).await;
    cluster.shell("cluster wait").await.succeeds();
}

#[tokio::test]
async fn a_node_whose_reads_hang_hands_its_groups_over_and_no_other_is_safe_to_stop() {
    let directory = scratch();
    let shim = build_shim(directory.path());
    let cluster = Cluster::launch(3, |options| {
        options.node_environment = vec![("LD_PRELOAD".into(), shim.into())];
    })
    .await;
    let account = account_in(cluster.group_led_by(1), "cold");
    let put = |key: u32| cluster.client.put(account.clone(), key.to_string(), vec![7; 16 << 10]);
    for key in 0..100 {
        put(key).await.unwrap();
    }
    // It returns after a flush, so that reads need the disk.
    cluster.shell("cluster discard-shelved 1 --yes").await.succeeds();
    let flag = cluster.nodes.data_directory(1).with_extension("hung");
    fs::write(&flag, "").unwrap();

    until("it leads nothing", async || {
        let key = rand::random_range(0..100).to_string();
        _ = cluster.client.get(account.clone(), key).await;
        cluster.status(1, &[]).await.leaders == 0
    })
    .await;
    Load::everywhere(&cluster).finish().await;
    assert!(cluster.status(1, &[]).await.waiting.concat().contains("its state store"));
    cluster.shell("cluster safe-to-stop 2").await.fails_with("not safe to stop");

    fs::remove_file(flag).unwrap();
    cluster.shell("cluster wait").await.succeeds();
}

#[tokio::test]
async fn a_node_whose_reads_are_slow_hands_its_groups_over_and_no_other_is_safe_to_stop() {
    let directory = scratch();
    let shim = build_shim(directory.path());
    let cluster = Cluster::launch(3, |options| {
        options.node_arguments = vec![UNTHROTTLED.into()];
        options.node_environment = vec![("LD_PRELOAD".into(), shim.into())];
    })
    .await;
    let account = account_in(cluster.group_led_by(1), "cold");
    let keys = || (0..1000).map(|key: u32| key.to_string());
    for key in keys() {
        cluster.client.put(account.clone(), key, vec![7; 16 << 10]).await.unwrap();
    }
    cluster.shell("cluster discard-shelved 1 --yes").await.succeeds();
    let flag = cluster.nodes.data_directory(1).with_extension("slow");
    fs::write(&flag, "").unwrap();

    let read_all = async {
        for key in keys() {
            _ = cluster.client.get(account.clone(), key).await;
        }
        std::future::pending().await
    };
    let check = async {
        until("it leads nothing", async || cluster.status(1, &[]).await.leaders == 0).await;
        let said = cluster.shell("cluster safe-to-stop 2").await;
        said.fails_with("node 1: its disk is slow to read");
    };
    tokio::select! { () = read_all => {}, () = check => {} }

    fs::remove_file(flag).unwrap();
    cluster.shell("cluster wait").await.succeeds();
}

#[tokio::test]
async fn cuts_and_listings_end_though_the_reads_of_one_node_hang() {
    let directory = scratch();
    let shim = build_shim(directory.path());
    let cluster = Cluster::launch(3, |options| {
        options.node_environment = vec![("LD_PRELOAD".into(), shim.into())];
    })
    .await;
    for group in 0..GROUPS {
        cluster.client.put(account_in(group, "cold"), "balance", "1").await.unwrap();
    }
    // It returns after a flush, so that reads need the disk.
    cluster.shell("cluster discard-shelved 1 --yes").await.succeeds();
    let flag = cluster.nodes.data_directory(1).with_extension("hung");
    fs::write(&flag, "").unwrap();
    let backup = format!("backup {}", directory.path().display());
    let lines = [&backup, "export", "accounts", "trial-balance"];
    let run = async |line| cluster.shell_within(line, "5s").await.succeeds();
    let said = futures::future::join_all(lines.map(run)).await;
    assert!(said[1..3].iter().all(|it| it.lines().count() as u64 == GROUPS), "{said:?}");
    assert_eq!(said[3].trim(), GROUPS.to_string());
    fs::remove_file(flag).unwrap();
}

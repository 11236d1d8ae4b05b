//! This command's backups of nodes that all run version 0.3.0.

use crate::{
    backup::{files, replace},
    harness::{Cluster, GROUPS, run, scratch},
};
use std::{env, fs};
use tokio::process::Command;

fn released() -> String {
    env::var("QUILLMARK_RELEASED").expect("QUILLMARK_RELEASED names that program")
}

async fn start() -> Cluster {
    Cluster::launch(3, |it| it.binary = released().into()).await
}

#[tokio::test]
#[ignore = "it needs a build of version 0.3.0, which `scripts/test long upgrade` makes"]
async fn a_backup_of_the_last_release_holds_its_expiry() {
    let (cluster, directory) = (start().await, scratch());
    let path = directory.path().display();
    cluster.client.put("shop", "owed", "30").await.unwrap();
    let through = cluster.client.now().await.unwrap().time;
    let expiry = quillmark_proto::ExpireRequest { through };
    for node in 1..=3 {
        cluster.connect(node).await.changes().expire(expiry).await.unwrap();
    }
    cluster.client.put("shop", "owed", "31").await.unwrap();
    cluster.shell(&format!("backup {path}")).await.succeeds();
    let cluster = replace(cluster, 3, GROUPS).await;
    cluster.shell(&format!("restore --no-wait {path}")).await.succeeds();
    let mut admin = cluster.connect(1).await.admin();
    let retention = admin.get_retention(quillmark_proto::GetRetentionRequest {}).await.unwrap();
    assert_eq!(retention.get_ref().expired_through, through);
}

#[tokio::test]
#[ignore = "it needs a build of version 0.3.0, which `scripts/test long upgrade` makes"]
async fn a_backup_is_not_resumed_once_the_last_release_has_restored_into_its_cluster() {
    let (first, cluster) = (start().await, start().await);
    let (series, elsewhere) = (scratch(), scratch());
    let run_released = async |cluster: &Cluster, words: &[&str]| {
        let mut command = Command::new(released());
        command.args(words).arg(series.path()).args(["--address", &cluster.address(1)]);
        run(command.arg("--timeout=30s")).await.succeeds();
    };
    first.client.put("shop", "owed", "30").await.unwrap();
    run_released(&first, &["backup"]).await;
    let (path, backup) = (elsewhere.path(), format!("backup {}", elsewhere.path().display()));
    cluster.shell(&backup).await.succeeds();
    // As an interruption leaves it.
    for file in files(path, "/index/").iter().chain(&files(path, "/manifest")) {
        fs::remove_file(file).unwrap();
    }
    run_released(&cluster, &["restore", "--no-wait"]).await;
    cluster.shell(&format!("{backup} --resume")).await.fails_with("a restore may be filling it");
}

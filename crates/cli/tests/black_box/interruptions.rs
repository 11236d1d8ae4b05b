//! A backup or a restore that is killed at any of its writes can be finished.

use crate::backup::{export, replace};
use crate::backup_faults::verify;
use crate::feed::{now, read_all, span};
use crate::harness::{Cluster, FsyncFault, TIMEOUT, scratch};
use futures::{StreamExt, future::ready, stream};
use tokio::time::timeout;

async fn small_cluster() -> Cluster {
    Cluster::launch(3, |options| options.groups = 2).await
}

async fn small_ledger() -> Cluster {
    let cluster = small_cluster().await;
    for command in
        ["transfer bank alice 100 --no-floor", "transfer alice shop 30", "put bob name Bob"]
    {
        cluster.shell(command).await.succeeds();
    }
    cluster
}

/// Whether the command got as far as the fault's `count`th chance. If not, it has succeeded.
async fn is_killed(cluster: &Cluster, line: &str, fault: &FsyncFault, count: u32) -> bool {
    let mut command = cluster.command(line);
    command.envs(fault.environment.clone()).env("FSYNC_COUNT", count.to_string());
    let output = timeout(TIMEOUT, command.output()).await.unwrap().unwrap();
    assert!(matches!(output.status.code(), None | Some(0)), "{output:?}");
    !output.status.success()
}

#[tokio::test]
async fn a_backup_that_is_killed_at_any_sync_is_resumed_or_says_what_to_do() {
    let (cluster, directory) = (small_ledger().await, scratch());
    let (fault, saved) = (FsyncFault::new("kill", "series").await, export(&cluster).await);
    let series = directory.path().join("series");
    let (backup, mut kills) = (format!("backup {}", series.display()), 0);
    while is_killed(&cluster, &format!("{backup} --full"), &fault, kills + 1).await {
        kills += 1;
        let resumed = cluster.command(&backup).arg("--resume").output().await.unwrap();
        let said = String::from_utf8(resumed.stderr).unwrap();
        if said.contains("Begin a new one") {
            cluster.shell(&backup).await.succeeds();
        } else {
            assert!(resumed.status.success() || said.contains("complete already"), "{said}");
        }
        verify(&series).await;
    }
    assert!(kills > 5, "{kills}");
    let cluster = replace(cluster, 3, 2).await;
    cluster.shell(&format!("restore --no-wait {}", series.display())).await.succeeds();
    assert_eq!(export(&cluster).await, saved);
}

#[tokio::test]
async fn a_restore_that_is_killed_before_any_use_of_its_bookmark_is_finished() {
    let (cluster, directory) = (small_ledger().await, scratch());
    let contents = async |cluster: &Cluster| {
        (export(cluster).await, read_all(cluster, span(0, now(cluster).await)).await.unwrap())
    };
    cluster.shell(&format!("backup {}", directory.path().display())).await.succeeds();
    let saved = contents(&cluster).await;
    drop(cluster);
    // Each of its other writes lies between two of these.
    let fault = FsyncFault::new("kill-at-send", "unfinished-restore").await;
    let restore = format!("restore --no-wait {}", directory.path().display());
    let attempt = async |count| {
        let cluster = small_cluster().await;
        let was_killed = is_killed(&cluster, &restore, &fault, count).await;
        if was_killed {
            cluster.shell(&restore).await.succeeds();
        }
        assert!(contents(&cluster).await == saved, "after a kill at use {count}");
        was_killed
    };
    let kills =
        stream::iter(1..).map(attempt).buffered(4).take_while(|&it| ready(it)).count().await;
    assert!(kills > 10, "{kills}");
}

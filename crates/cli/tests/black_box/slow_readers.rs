//! A command whose output is not being read loses nothing by that.

use crate::backup::export;
use crate::harness::{Cluster, Filling, TIMEOUT, UNTHROTTLED, until};
use std::{fs, process::Stdio};
use tokio::{io::AsyncReadExt, time::timeout};

#[tokio::test]
async fn an_export_that_waits_for_its_reader_renews_its_hold_and_outlasts_its_connections() {
    let mut cluster = Cluster::start_with(3, &[UNTHROTTLED]).await;
    Filling::write(&cluster, cluster.group_led_by(1), 110).await;
    let whole = export(&cluster).await;
    let mut command = cluster.command("export").stdout(Stdio::piped()).spawn().unwrap();
    let mut pipe = command.stdout.take().unwrap();
    let mut printed = vec![pipe.read_u8().await.unwrap()];

    // Its main thread renews the hold. So that must go on waking, and not wait in a write.
    let status = format!("/proc/{}/status", command.id().unwrap());
    let wakings = || {
        let text = fs::read_to_string(&status).unwrap();
        let count = text.lines().find_map(|it| it.strip_prefix("voluntary_ctxt_switches:"));
        count.unwrap().trim().parse::<u64>().unwrap()
    };
    let before = wakings();
    cluster.restart_all().await;
    cluster.shell("cluster wait").await.succeeds();
    until("it is still at work", async || wakings() > before + 5).await;

    timeout(TIMEOUT, pipe.read_to_end(&mut printed)).await.unwrap().unwrap();
    assert!(command.wait().await.unwrap().success() && printed == whole.as_bytes());
}

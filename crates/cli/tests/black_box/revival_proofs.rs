//! `cluster recover` proves the copies that it has revived.

use crate::{
    backup_recovery::{declare_destroyed, destroy},
    harness::{Cluster, TIMEOUT},
};
use std::process::Stdio;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    time::timeout,
};

#[tokio::test]
async fn a_call_that_fails_does_not_pass_for_a_proof_that_fails() {
    let mut cluster = Cluster::launch(3, |it| it.groups = 2_000).await;
    cluster.shell("cluster wait").await.succeeds();
    destroy(&mut cluster, &[2, 3]).await;
    declare_destroyed(&cluster, &[2, 3]).await;
    let mut recover = cluster.command("cluster recover --yes");
    let mut recover = recover.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(recover.stderr.take().unwrap()).lines();
    let mut next = async || timeout(TIMEOUT, lines.next_line()).await.unwrap().unwrap();
    while !next().await.expect("it proved nothing").contains("left to prove") {}
    cluster.restart(1).await;
    let rest = async {
        while let Some(line) = next().await {
            assert!(!line.contains("wrong values"), "{line}");
        }
    };
    timeout(TIMEOUT, rest).await.expect("it does not end");
}

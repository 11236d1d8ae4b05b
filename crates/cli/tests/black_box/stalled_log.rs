//! Whatever reads a node's standard error stops doing so.

use crate::harness::{Cluster, GROUPS, TIMEOUT, account_in, until};
use nix::{fcntl::OFlag, sys::stat::Mode, unistd::mkfifo};
use quillmark_proto::InjectFaultRequest;
use std::{
    fs::{self, File},
    io::{Read, Write},
    os::unix::fs::OpenOptionsExt,
};

/// Restarts `node` with a pipe for its log, and then fills that.
async fn stall_log(cluster: &mut Cluster, node: u32) -> File {
    let path = cluster.nodes.log_path(node);
    fs::remove_file(&path).unwrap();
    mkfifo(&path, Mode::S_IRWXU).unwrap();
    let mut options = File::options();
    options.read(true).write(true).custom_flags(OFlag::O_NONBLOCK.bits());
    let mut pipe = options.open(&path).unwrap();
    cluster.nodes.restart(node).await.unwrap();
    // Or a test that fails would wait to read it.
    fs::remove_file(path).unwrap();
    cluster.nodes.wait_ready(TIMEOUT).await.unwrap();
    while pipe.write(b"\n").is_ok() {}
    pipe
}

/// Fails a sync of `node`, which must then exit.
async fn assert_fatal(cluster: &mut Cluster, node: u32) {
    let fault = InjectFaultRequest { fail_next_sync: true, ..<_>::default() };
    // It may be gone before it has answered.
    let _ = cluster.connect(node).await.admin().inject_fault(fault).await;
    cluster.client.put("a", "key", "value").await.unwrap();
    assert_eq!(cluster.nodes.await_exit(node, TIMEOUT).await.unwrap().code(), Some(74));
}

#[tokio::test]
async fn nodes_whose_logs_are_not_read_outlive_a_peer() {
    let mut cluster = Cluster::start(3).await;
    let mut pipes = [stall_log(&mut cluster, 1).await, stall_log(&mut cluster, 2).await];
    cluster.kill(3).await;
    for group in 0..GROUPS {
        cluster.client.put(account_in(group, "a"), "key", "value").await.unwrap();
    }
    let mut log = Vec::new();
    until("the lines that waited have come", async || {
        let _ = pipes[0].read_to_end(&mut log);
        let log = String::from_utf8_lossy(&log);
        log.rsplit("\n\n").next().is_some_and(|since| since.contains("a link failed"))
    })
    .await;
}

#[tokio::test]
async fn a_failed_sync_ends_a_node_whose_log_is_not_read() {
    let mut cluster = Cluster::start_with(3, &["--allow-fault-injection"]).await;
    let _pipe = stall_log(&mut cluster, 1).await;
    assert_fatal(&mut cluster, 1).await;
}

#[tokio::test]
async fn a_node_whose_log_is_read_says_why_it_ends() {
    let mut cluster = Cluster::start_with(3, &["--allow-fault-injection"]).await;
    assert_fatal(&mut cluster, 1).await;
    assert!(cluster.nodes.log_tail(1).contains("fatal: could not sync the log"));
}

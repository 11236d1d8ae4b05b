//! Nodes with a low limit on open files.

use crate::harness::{Cluster, Filling, QUILLMARK, TIMEOUT, UNTHROTTLED, run};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use std::{fs, path::Path};
use tokio::{io::AsyncReadExt, net::TcpStream, process::Command, time::timeout};

const LIMIT: usize = 1024;

/// Makes `path` run `quillmark` under a limit. A program that this process had open for writing could
/// not be run while another test's child shares that descriptor, so a shell writes it.
fn write_wrapper(path: &Path, limit: usize) {
    let text = format!("#!/bin/sh\nulimit -n {limit}\nexec '{QUILLMARK}' \"$@\"\n");
    let mut shell = std::process::Command::new("sh");
    shell.args(["-c", r#"printf %s "$1" >"$0" && chmod +x "$0""#]).arg(path).arg(text);
    assert!(shell.status().unwrap().success());
}

#[tokio::test]
async fn idle_connections_leave_a_node_the_descriptors_that_it_needs() {
    let (_, most) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    setrlimit(Resource::RLIMIT_NOFILE, most, most).unwrap();
    let cluster = Cluster::launch(3, |options| {
        options.binary = options.directory.join("limited");
        options.node_arguments = vec![UNTHROTTLED.into()];
        write_wrapper(&options.binary, LIMIT);
    })
    .await;
    let group = cluster.group_led_by(1);
    Filling::write(&cluster, group, 1).await;

    let mut idle = Vec::new();
    while idle.len() < LIMIT {
        idle.push(TcpStream::connect(cluster.address(3)).await.unwrap());
        // Most are closed at once. Waiting for that keeps the port's queue from overflowing.
        if idle.len() % 64 == 0 && idle.len() >= LIMIT / 4 {
            let closed = timeout(TIMEOUT, idle.last_mut().unwrap().read(&mut [0])).await;
            assert!(closed.is_ok(), "connection {} was let in", idle.len());
        }
    }
    let open = fs::read_dir(format!("/proc/{}/fd", cluster.nodes.pid(3).unwrap())).unwrap().count();
    assert!(open < LIMIT / 2, "{open} descriptors are open");
    Filling::write(&cluster, group, 10).await.verify(&cluster).await;

    let too_low = cluster.path("too-low");
    write_wrapper(&too_low, 256);
    let mut node = Command::new(too_low);
    node.args(["node", "--id", "1", "--cluster"]).arg(cluster.nodes.cluster_file_path());
    run(node.arg("--data").arg(cluster.path("unused"))).await.fails_with("limit on open files");
}

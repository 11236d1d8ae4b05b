//! Host names whose lookups take longer than an attempt to connect may.

use crate::{
    feed_progress::follow_in_python,
    harness::{Cluster, account_in, quillmark, run},
    python::python,
};
use std::{fs, process::Stdio};
use tokio::process::{Child, Command};

const SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/black_box/slow_names.c");

/// A cluster that has only its ports and its directory, and new nodes that go by name in its place.
async fn start() -> (Cluster, Vec<Child>) {
    let mut cluster = Cluster::start(3).await;
    cluster.nodes.kill_all().await.unwrap();
    let (mut compile, library) = (Command::new("cc"), cluster.path("slow.so"));
    run(compile.args(["-shared", "-fPIC", SOURCE, "-ldl", "-o"]).arg(&library)).await.succeeds();
    let file = cluster.nodes.file().to_toml().replace("127.0.0.1", "localhost");
    fs::write(cluster.path("named.toml"), file).unwrap();
    let start = |id| {
        let mut node = slow(&cluster, &format!("node --id {id}"));
        node.arg("--data").arg(cluster.path(&format!("named-{id}")));
        node.stderr(Stdio::null()).spawn().unwrap()
    };
    let nodes = (1..=3).map(start).collect();
    for line in ["init --timeout 50s", "cluster wait --timeout 50s"] {
        run(&mut slow(&cluster, line)).await.succeeds();
    }
    (cluster, nodes)
}

fn slow(cluster: &Cluster, line: &str) -> Command {
    let mut command = quillmark(line);
    command.arg("--cluster").arg(cluster.path("named.toml"));
    command.env("LD_PRELOAD", cluster.path("slow.so"));
    command
}

#[tokio::test]
async fn nodes_commands_and_the_python_client_find_their_way() {
    let (cluster, _nodes) = start().await;
    run(&mut slow(&cluster, "put a key value --timeout 50s")).await.succeeds();

    let accounts = Vec::from_iter((0..3).map(|group| account_in(group, "a")));
    fs::write(cluster.path("orders"), format!("key {}\n", accounts.join(" "))).unwrap();
    let mut client = python("clients/python/tests/obey.py");
    client.args(["30", &cluster.address(1)]).stdin(fs::File::open(cluster.path("orders")).unwrap());
    client.env("LD_PRELOAD", cluster.path("slow.so")).env("GRPC_DNS_RESOLVER", "native");
    assert_eq!(run(&mut client).await.succeeds().matches("done").count(), 3);
}

#[tokio::test]
async fn the_python_client_follows_the_feed() {
    let (cluster, _nodes) = start().await;
    let mut client = python("clients/python/tests/follow.py");
    client.arg(cluster.address(1).replace("127.0.0.1", "localhost")).env("LOOKUP_SECONDS", "4");
    client.env("LD_PRELOAD", cluster.path("slow.so")).env("GRPC_DNS_RESOLVER", "native");
    let (_client, mut said) = follow_in_python(client);
    assert_eq!(said.next_line().await.unwrap().unwrap(), "following");
}

#[tokio::test]
async fn a_backup_that_is_given_an_ip_address_waits_for_the_names_in_the_map() {
    let (cluster, _nodes) = start().await;
    let mut backup = slow(&cluster, "backup --timeout 50s");
    backup.args(["--address", &cluster.address(1)]).arg(cluster.path("backups"));
    // The nodes share their name, so its lookup must outlast the wait for all three.
    run(backup.env("LOOKUP_SECONDS", "8")).await.succeeds();
}

#[tokio::test]
async fn the_python_client_tells_the_time_though_lookups_outlast_its_timeout() {
    let (cluster, _nodes) = start().await;
    let mut client = python("clients/python/tests/slow_now.py");
    client.arg(cluster.address(1).replace("127.0.0.1", "localhost"));
    client.env("LD_PRELOAD", cluster.path("slow.so")).env("GRPC_DNS_RESOLVER", "native");
    run(&mut client).await.succeeds();
}

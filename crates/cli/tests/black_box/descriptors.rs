//! Nodes with a low limit on open files, or without privileges.

use crate::harness::{
    Cluster, Filling, GROUPS, QUILLMARK, TIMEOUT, UNTHROTTLED, account_in, find, run,
};
use crate::python::python;
use futures::{StreamExt, stream, stream::FuturesUnordered};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use quillmark_client::{Client, Options};
use std::path::Path;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    process::Command,
    time::timeout,
};

const LIMIT: usize = 1024;

/// Makes `path` run `quillmark` after these words of a shell. A program that this process had open for writing could
/// not be run while another test's child shares that descriptor, so a shell writes it.
fn write_wrapper(path: &Path, before: &str) {
    let text = format!("#!/bin/sh\n{before} '{QUILLMARK}' \"$@\"\n");
    let mut shell = std::process::Command::new("sh");
    shell.args(["-c", r#"printf %s "$1" >"$0" && chmod +x "$0""#]).arg(path).arg(text);
    assert!(shell.status().unwrap().success());
}

async fn limited(limit: usize, flag: &str) -> Cluster {
    Cluster::launch(3, |options| {
        options.binary = options.directory.join("limited");
        options.node_arguments = vec![flag.into()];
        write_wrapper(&options.binary, &format!("ulimit -n {limit}\nexec"));
    })
    .await
}

#[tokio::test]
async fn idle_connections_leave_a_node_the_descriptors_that_it_needs() {
    let cluster = limited(LIMIT, UNTHROTTLED).await;
    let group = cluster.group_led_by(1);
    Filling::write(&cluster, group, 1).await;

    let mut idle = Vec::new();
    while idle.len() < LIMIT / 4 {
        idle.push(TcpStream::connect(cluster.address(3)).await.unwrap());
    }
    let ends = idle.iter_mut().map(|socket| socket.read_u8()).collect::<FuturesUnordered<_>>();
    let closed = timeout(TIMEOUT, ends.take(LIMIT / 8).count()).await;
    assert!(closed.is_ok(), "over an eighth of the descriptors went to idle connections");
    Filling::write(&cluster, group, 10).await.verify(&cluster).await;
    // A silent connection is closed in the end anyway, but that does not count as a refusal.
    drop(idle);
    let refused = async || {
        let mut socket = TcpStream::connect(cluster.address(3)).await.ok()?;
        socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await.ok()?;
        let mut page = String::new();
        socket.read_to_string(&mut page).await.ok()?;
        let name = "quillmark_client_connections_refused_total ";
        page.lines().find_map(|line| line.strip_prefix(name)?.parse::<u64>().ok())
    };
    assert!(find("the port has room again", refused).await >= LIMIT as u64 / 8);

    let too_low = cluster.path("too-low");
    write_wrapper(&too_low, &format!("ulimit -n {}\nexec", 256));
    let mut node = Command::new(too_low);
    node.args(["node", "--id", "1", "--cluster"]).arg(cluster.nodes.cluster_file_path());
    run(node.arg("--data").arg(cluster.path("unused"))).await.fails_with("limit on open files");
}

#[tokio::test]
async fn clients_go_round_a_leader_that_has_no_place_for_them_and_operators_get_in() {
    let (cluster, mut crowd) = (limited(LIMIT, UNTHROTTLED).await, Vec::new());
    loop {
        match cluster.connect(1).await.ledger().pipeline(futures::stream::pending()).await {
            Ok(pipeline) => crowd.push(pipeline),
            Err(status) => break assert!(status.message().contains("as many clients"), "{status}"),
        }
    }
    let (account, program) = (account_in(cluster.group_led_by(1), "late"), cluster.path("late.py"));
    assert_eq!(cluster.shell(&format!("add {account} sum 1")).await.succeeds(), "1\n");
    let source = "import sys, quillmark\n\
        with quillmark.Client([sys.argv[1]], timeout=50) as it: print(it.add(sys.argv[2], 'sum', 1))";
    std::fs::write(&program, source).unwrap();
    let mut late = python(program.to_str().unwrap());
    assert_eq!(run(late.args([cluster.address(1), account])).await.succeeds(), "2\n");
    assert!(cluster.shell("status").await.succeeds().contains("is healthy"));
}

#[tokio::test]
async fn a_node_of_8_gib_with_20_000_open_files_serves_5_000_clients_at_once() {
    const CLIENTS: u64 = 5_000;
    let (_, most) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    assert!(most >= 20_000, "this test needs a limit of 20,000 open files");
    setrlimit(Resource::RLIMIT_NOFILE, most, most).unwrap();
    let cluster = limited(20_000, "--memory=8GiB").await;
    let groups =
        Vec::from_iter((0..GROUPS).filter(|&it| cluster.client.map().nodes_of(it)[0] == 1));
    let join = async |number: u64| {
        let options = Options { timeout: TIMEOUT, ..Options::default() };
        let client = Client::connect([cluster.address(1)], options).await.unwrap();
        (client, account_in(groups[number as usize % groups.len()], &number.to_string()))
    };
    let clients: Vec<_> = stream::iter(0..CLIENTS).map(join).buffer_unordered(50).collect().await;
    for round in 1..=2 {
        let write = async |(client, account): &(Client, String)| {
            assert_eq!(client.add(account.clone(), "sum", 1, None).await.unwrap(), round);
        };
        stream::iter(&clients).for_each_concurrent(50, write).await;
    }
    let counters = cluster.inspect(1).await.counters;
    assert!(counters["client_connections"] > CLIENTS * 9 / 10);
    assert_eq!(counters["client_connections_refused_total"], 0);
}

#[tokio::test]
async fn the_logs_threads_need_no_privilege_for_their_priority() {
    let cluster = Cluster::launch(3, |options| {
        options.binary = options.directory.join("unprivileged");
        write_wrapper(
            &options.binary,
            "exec setpriv --bounding-set -sys_nice --inh-caps -sys_nice",
        );
    })
    .await;
    cluster.client.put("shop", "state", "open").await.unwrap();
    let process = Path::new("/proc").join(cluster.nodes.pid(1).unwrap().to_string());
    // A thread's name, and its niceness and policy.
    let priority = |thread: &Path| {
        let text = std::fs::read_to_string(thread.join("stat")).ok()?;
        let fields = Vec::from_iter(text.split(' '));
        Some((fields[1].to_owned(), [18, 40].map(|it| fields[it].to_owned())))
    };
    let threads = process.join("task").read_dir().unwrap().flatten();
    let logs =
        Vec::from_iter(threads.filter_map(|it| priority(&it.path())).filter(|it| it.0 == "(log)"));
    let wanted = [priority(&process).unwrap().1[0].clone(), "0".into()];
    assert!(!logs.is_empty() && logs.iter().all(|it| it.1 == wanted), "{logs:?}");
}

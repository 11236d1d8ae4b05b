//! The commands that a person types.

use crate::harness::{Cluster, GROUPS, QUILLMARK, TIMEOUT, quillmark, run, scratch, until};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use quillmark_config::ClusterFile;
use serde_json::Value;
use std::net::{Ipv4Addr, TcpStream};
use std::sync::{
    LazyLock,
    atomic::{AtomicU16, Ordering::Relaxed},
};
use std::{fs, path::Path, process::Stdio};
use tokio::io::{AsyncBufReadExt, BufReader, Lines};
use tokio::net::TcpSocket;
use tokio::process::{Child, ChildStdout};

#[tokio::test]
async fn reads_and_writes() {
    let cluster = Cluster::start(3).await;
    cluster.shell("put alice name Alice").await.succeeds();
    assert_eq!(cluster.shell("get alice name").await.succeeds(), "Alice\n");
    assert_eq!(cluster.shell("add alice balance 10").await.succeeds(), "10\n");
    assert_eq!(cluster.shell("add alice balance -3 --floor 0").await.succeeds(), "7\n");
    assert_eq!(cluster.shell("scan alice").await.succeeds(), "balance\t7\nname\tAlice\n");
    assert_eq!(cluster.shell("scan alice --limit 1").await.succeeds(), "balance\t7\n");
    assert_eq!(cluster.shell("scan alice --start c").await.succeeds(), "name\tAlice\n");

    cluster.shell("get alice age").await.fails_with("has no key `age`");
    cluster.shell("add alice balance -8 --floor 0").await.fails_with("below the floor");
    cluster.shell("add alice name 1").await.fails_with("does not hold a number");
    run(&mut quillmark("get alice name --address 127.0.0.1:1")).await.exits_with(5, "quillmark up");
}

#[tokio::test]
async fn a_flag_beats_an_environment_variable() {
    let cluster = Cluster::start(3).await;
    let (file, elsewhere) = (cluster.nodes.cluster_file_path(), "127.0.0.1:1");
    let add = |flags: &str| quillmark(&format!("add alice balance 1 --timeout 30s {flags}"));

    let mut misdirected = add(&format!("--address {elsewhere}"));
    run(misdirected.env("QUILLMARK_CLUSTER", &file)).await.fails_with("cannot reach 127.0.0.1:1");
    let mut by_file = add(&format!("--cluster {}", file.display()));
    assert_eq!(run(by_file.env("QUILLMARK_ADDRESS", elsewhere)).await.succeeds(), "1\n");
    assert_eq!(run(add("").env("QUILLMARK_CLUSTER", &file)).await.succeeds(), "2\n");
    assert_eq!(run(add("").env("QUILLMARK_ADDRESS", cluster.address(1))).await.succeeds(), "3\n");
}

#[tokio::test]
async fn an_empty_environment_variable_counts_as_unset() {
    let cluster = Cluster::start(3).await;
    let empty = ["QUILLMARK_TLS", "QUILLMARK_CLUSTER", "QUILLMARK_ADDRESS"].map(|name| (name, ""));
    assert_eq!(run(cluster.command("add alice balance 1").envs(empty)).await.succeeds(), "1\n");
    run(cluster.command("init").envs(empty)).await.fails_with("`init` was interrupted");
}

#[tokio::test]
async fn a_timeout_may_be_longer_than_any_deadline() {
    let cluster = Cluster::start(3).await;
    let line = format!("add alice balance 1 --timeout 5m --address {}", cluster.address(1));
    assert_eq!(run(&mut quillmark(&line)).await.succeeds(), "1\n");
}

#[tokio::test]
async fn status_shows_every_node_and_a_moved_group() {
    let mut cluster = Cluster::start(4).await;
    let (group, held) = (cluster.group_led_by(1), cluster.status(4, &[]).await.replicas);
    cluster.shell(&format!("move {group} --from 1 --to 2")).await.fails_with("node 2");
    cluster.shell(&format!("move 0-{GROUPS} --from 1")).await.fails_with("no group 60");
    cluster.shell(&format!("move {group} --from 1 --to 4")).await.succeeds();
    let replicas = cluster.shell(&format!("status --group {group}")).await.succeeds();
    assert!(replicas.contains("removed") && replicas.contains("leader"), "{replicas}");

    cluster.kill(3).await;
    until("the status shows node 3 down", async || {
        // It fails until node 3's groups have other leaders.
        let output = cluster.command("status --json").output().await.unwrap();
        let json = String::from_utf8(output.stdout).unwrap();
        let nodes = &serde_json::from_str::<Value>(&json).unwrap()["nodes"];
        assert_eq!(nodes[3]["replicas"], held + 1, "{json}");
        assert!(nodes[3]["worker_use"].is_number(), "{json}");
        output.status.success() && nodes[0]["health"] == "healthy" && nodes[2]["health"] == "down"
    })
    .await;
    assert!(cluster.shell("status").await.succeeds().contains(&cluster.address(4)));
}

#[tokio::test]
async fn cluster_add_lists_the_node_and_keeps_the_comments() {
    let directory = scratch();
    let path = directory.path().join("cluster.toml");
    let node = |id| format!("[[nodes]]\nid = {id}\nclient = \"a:{id}\"\npeer = \"b:{id}\"\n");
    fs::write(&path, format!("# Ours\ngroups = 9\n{}", [1, 2, 5].map(node).concat())).unwrap();
    let add = async |flags| {
        run(quillmark(&format!("cluster add --no-wait {flags} --cluster")).arg(&path)).await
    };
    add("--client a:9 --peer b:9 --timeout 1s").await.fails_with("pass --id");
    for _ in 0..2 {
        let added = add("--client a:9 --peer b:9 --zone east --id 6 --timeout 1s").await;
        assert!(added.succeeds().contains("--id 6"));
    }
    add("--client a:10 --peer b:9 --id 7 --timeout 1s").await.fails_with("listed twice");
    assert_eq!(ClusterFile::load(&path).unwrap().nodes.len(), 4);
    assert!(fs::read_to_string(&path).unwrap().starts_with("# Ours"));
}

#[tokio::test]
async fn cluster_add_leaves_the_file_whole_if_it_cannot_write_and_keeps_its_link_and_mode() {
    use std::os::unix::fs::{PermissionsExt, symlink};
    let directory = scratch();
    let [path, link] = ["cluster.toml", "link"].map(|name| directory.path().join(name));
    let node = |id| format!("[[nodes]]\nid = {id}\nclient = \"a:{id}\"\npeer = \"b:{id}\"\n");
    let text = format!("groups = 9\n{}", [1, 2, 3].map(node).concat());
    fs::write(&path, &text).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
    symlink(&path, &link).unwrap();
    let add = async |limit| {
        let flags = "--no-wait --client a:9 --peer b:9 --id 4 --timeout 1s";
        let line = format!("trap '' XFSZ; ulimit -f {limit}; exec \"$@\" {flags}");
        let mut shell = tokio::process::Command::new("sh");
        run(shell.args(["-c", &line, "sh", QUILLMARK, "cluster", "add", "--cluster"]).arg(&link))
            .await
    };
    add("0").await.fails_with("cannot write");
    assert_eq!(fs::read_to_string(&path).unwrap(), text);

    add("unlimited").await.succeeds();
    assert_eq!(ClusterFile::load(&path).unwrap().nodes.len(), 4);
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o640);
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 2);
}

#[tokio::test]
async fn up_serves_until_a_signal_and_keeps_its_data() {
    let (directory, port) = (scratch(), free_base_port());
    let client =
        async |line| run(&mut quillmark(&format!("{line} --address 127.0.0.1:{port}"))).await;
    for (signal, sum) in [(Signal::SIGINT, "1\n"), (Signal::SIGTERM, "2\n")] {
        let flags = "--workers 2 --inject-fsync-delay 0.5ms";
        let mut up = quillmark(&format!("up --nodes 3 --groups 9 --port {port} {flags} --data"));
        let mut up = up.arg(directory.path()).stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(up.stdout.take().unwrap()).lines();
        while !lines.next_line().await.unwrap().expect("it ended").starts_with("Ready") {}
        assert_eq!(client("add alice starts 1 --timeout 30s").await.succeeds(), sum);

        kill(Pid::from_raw(up.id().unwrap() as i32), signal).unwrap();
        assert!(tokio::time::timeout(TIMEOUT, up.wait()).await.unwrap().unwrap().success());
        client("get alice starts").await.exits_with(5, "cannot reach");
    }
    run(quillmark("up --groups 10 --data").arg(directory.path())).await.fails_with("--groups 9");
}

/// Starts `up` with four nodes, and waits until it says that it is ready.
async fn up(data: &Path, port: u16) -> (Child, Lines<BufReader<ChildStdout>>) {
    let mut up = quillmark(&format!("up --nodes 4 --groups 9 --port {port} --workers 2 --data"));
    let mut up = up.arg(data).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(up.stdout.take().unwrap()).lines();
    while !lines.next_line().await.unwrap().expect("it ended").starts_with("Ready") {}
    (up, lines)
}

async fn interrupt((mut up, _): (Child, Lines<BufReader<ChildStdout>>)) {
    kill(Pid::from_raw(up.id().unwrap() as i32), Signal::SIGINT).unwrap();
    assert!(tokio::time::timeout(TIMEOUT, up.wait()).await.unwrap().unwrap().success());
}

#[tokio::test]
async fn up_changes_nothing_if_its_ports_or_its_directory_are_in_use() {
    let (first, second, port) = (scratch(), scratch(), free_base_port());
    let running = up(first.path(), port).await;
    let again = |port| quillmark(&format!("up --nodes 4 --groups 9 --port {port} --data"));
    run(again(port).arg(second.path())).await.fails_with(&format!("cannot use port {port}"));
    assert_eq!(fs::read_dir(second.path()).unwrap().count(), 0);

    let file = || fs::read_to_string(first.path().join("cluster.toml")).unwrap();
    let before = file();
    run(again(free_base_port()).arg(first.path())).await.fails_with("in use by another");
    assert_eq!(file(), before);
    interrupt(running).await;
    interrupt(up(second.path(), port).await).await;
}

#[tokio::test]
async fn up_starts_a_directory_again_after_a_node_has_retired() {
    let (directory, port) = (scratch(), free_base_port());
    let client = async |line| {
        run(&mut quillmark(&format!("{line} --timeout 30s --address 127.0.0.1:{}", port + 1))).await
    };
    let running = up(directory.path(), port).await;
    client("put alice name Alice").await.succeeds();
    client("cluster retire 1").await.succeeds();
    until("node 1 has exited", async || TcpStream::connect(("127.0.0.1", port)).is_err()).await;
    interrupt(running).await;

    let running = up(directory.path(), port).await;
    assert_eq!(client("get alice name").await.succeeds(), "Alice\n");
    interrupt(running).await;
}

/// Below the ports that the launcher gives to the other tests, and apart from each other's.
fn free_base_port() -> u16 {
    static NEXT: LazyLock<AtomicU16> =
        LazyLock::new(|| AtomicU16::new(rand::random_range(2000..4000)));
    // It must not listen, or a process that another test is starting could inherit the port.
    let is_free = |port: u16| {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_reuseaddr(true).unwrap();
        socket.bind((Ipv4Addr::LOCALHOST, port).into()).is_ok()
    };
    let mut candidates = std::iter::repeat_with(|| NEXT.fetch_add(200, Relaxed));
    candidates
        .find(|base| [0, 1, 2, 3, 100, 101, 102, 103].iter().all(|it| is_free(base + it)))
        .unwrap()
}

#[tokio::test]
async fn several_operations_take_effect_together_or_not_at_all() {
    let cluster = Cluster::start(3).await;
    let post =
        |amount| format!("execute bob expect-missing e1 put e1 x add sum {amount} floor 0 get e1");
    cluster.shell(&post(-5)).await.fails_with("floor");
    assert_eq!(cluster.shell(&post(5)).await.succeeds(), "5\nx\n");
    assert!(!cluster.shell(&post(5)).await.is_success());
    cluster.shell("delete bob e1").await.succeeds();
    assert_eq!(cluster.shell("execute bob get e1 get sum").await.succeeds(), "\n5\n");
    cluster.shell("execute bob put e1").await.exits_with(2, "lacks an argument");
}

#[tokio::test]
async fn a_closed_pipe_changes_no_exit_code() {
    let mut cluster = Cluster::start(3).await;
    let code = async |cluster: &Cluster, line: &str| {
        let (_, writer) = std::io::pipe().unwrap();
        let mut command = cluster.command(line);
        command.stderr(writer.try_clone().unwrap()).stdout(writer).status().await.unwrap().code()
    };
    for line in ["add a n 1", "get a n", "scan a", "accounts", "export", "status", "cluster wait"] {
        assert_eq!(code(&cluster, line).await, Some(0), "{line}");
    }
    assert_eq!(code(&cluster, "get a missing").await, Some(1));
    cluster.kill(2).await;
    cluster.kill(3).await;
    assert_eq!(code(&cluster, "status").await, Some(1));
}

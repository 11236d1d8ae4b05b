//! A node that cannot start says why, and harms nothing.

use crate::harness::{Cluster, Filling, FsyncFault, Output, quillmark, run, scratch, until};
use quillmark_config::ClusterFile;
use std::{fs, net::TcpListener, os::unix::fs::PermissionsExt, path::Path};

async fn node(file: &Path, id: u32, data: &Path) -> Output {
    run(quillmark(&format!("node --id {id} --cluster")).arg(file).arg("--data").arg(data)).await
}

/// Three nodes whose ports on `host` are privileged, so that nobody else listens there.
fn file_on(host: &str) -> String {
    let node =
        |id| format!("[[nodes]]\nid = {id}\nclient = \"{host}:{id}1\"\npeer = \"{host}:{id}2\"\n");
    format!("groups = 9\n{}", [1, 7, 9].map(node).concat())
}

#[tokio::test]
async fn a_bad_cluster_file_is_explained() {
    let directory = scratch();
    let (path, data) = (directory.path().join("cluster.toml"), directory.path().join("data"));
    node(&path, 1, &data).await.fails_with("cannot read");
    let good = file_on("127.0.0.1");
    let cases = [
        ("groups = ".to_owned(), 1, "cluster.toml"),
        (good.replace("groups = 9", "groups = 0"), 1, "`groups` must be at least 1"),
        (good.replace("id = 9", "id = 7"), 1, "listed twice"),
        (good.replace(":92", ""), 1, "host:port"),
        (good, 4, "node 4"),
        (file_on("0.0.0.0"), 1, "--insecure"),
    ];
    for (text, id, words) in cases {
        fs::write(&path, text).unwrap();
        node(&path, id, &data).await.fails_with(words);
    }
}

#[tokio::test]
async fn a_port_in_use_is_named() {
    let mut cluster = Cluster::start(3).await;
    cluster.kill(1).await;
    let entry = cluster.nodes.file().node(1).unwrap().clone();
    let (file, data) = (cluster.nodes.cluster_file_path(), cluster.nodes.data_directory(1));
    for address in [entry.client, entry.peer] {
        let _squatter = TcpListener::bind(&address).unwrap();
        node(&file, 1, &data).await.fails_with(&address);
    }
    cluster.restart(1).await;
}

#[tokio::test]
async fn a_directory_in_use_or_of_another_node_is_refused() {
    let mut cluster = Cluster::start(3).await;
    let group = cluster.group_led_by(2);
    let filling = Filling::write(&cluster, group, 1).await;
    let (file, others) = (cluster.nodes.cluster_file_path(), cluster.nodes.data_directory(2));
    cluster.kill(1).await;
    node(&file, 1, &others).await.fails_with("in use");
    cluster.kill(2).await;
    node(&file, 1, &others).await.fails_with("node 2");

    cluster.restart_all().await;
    cluster.await_leader(2, group).await;
    filling.verify(&cluster).await;
}

#[tokio::test]
async fn a_directory_of_another_cluster_is_refused() {
    let foreign = scratch();
    let mut other = Cluster::start(3).await;
    other.kill(1).await;
    other.nodes.copy_data(1, foreign.path()).await.unwrap();
    drop(other);

    let mut cluster = Cluster::start(3).await;
    let filling = Filling::write(&cluster, cluster.group_led_by(1), 1).await;
    cluster.kill(1).await;
    node(&cluster.nodes.cluster_file_path(), 1, foreign.path()).await.fails_with("cluster");
    filling.verify(&cluster).await;
    cluster.restart(1).await;
}

#[tokio::test]
async fn a_changed_number_of_groups_is_refused() {
    let mut cluster = Cluster::start(3).await;
    cluster.kill(1).await;
    let path = cluster.path("changed.toml");
    fs::write(&path, ClusterFile { groups: 7, ..cluster.nodes.file().clone() }.to_toml()).unwrap();
    node(&path, 1, &cluster.nodes.data_directory(1)).await.fails_with("groups");
    cluster.restart(1).await;
}

#[tokio::test]
async fn someone_elses_files_are_left_alone() {
    let cases = ["log/app.log", "cluster.toml", "node-2.log"].map(|file| (scratch(), file));
    for (directory, file) in &cases {
        let (data, text) = (directory.path().join("data"), file_on("127.0.0.1"));
        let (cluster_file, path) = (directory.path().join("cluster.toml"), data.join(file));
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        [&cluster_file, &path].iter().for_each(|path| fs::write(path, &text).unwrap());
        let output = match *file {
            "log/app.log" => node(&cluster_file, 1, &data).await,
            _ => run(quillmark("up --groups 9 --port 11 --data").arg(&data)).await,
        };
        output.fails_with("empty directory");
        assert_eq!(fs::read_to_string(path).unwrap(), text);
    }
}

#[tokio::test]
async fn the_data_directory_and_the_audit_log_are_closed_to_other_users() {
    let mut cluster = Cluster::start(3).await;
    let data = cluster.nodes.data_directory(1);
    let mode = |path: &Path| fs::metadata(path).unwrap().permissions().mode() & 0o777;
    until("`init` is audited", async || data.join("audit.jsonl").exists()).await;
    assert_eq!((mode(&data), mode(&data.join("audit.jsonl")) & 0o007), (0o700, 0));
    fs::set_permissions(&data, fs::Permissions::from_mode(0o755)).unwrap();
    cluster.restart(1).await;
    assert_eq!(mode(&data), 0o750);
}

#[tokio::test]
async fn the_longest_durations_and_largest_sizes_crash_nothing() {
    let flags = [
        "--repair-after=19998y",
        "--scrub-every=19998y",
        "--spool-size=18446744073709551615",
        "--hot-bandwidth=4294967295",
    ];
    let mut cluster = Cluster::start_with(3, &flags).await;
    let (file, backups) = (cluster.nodes.cluster_file_path(), cluster.path("backups"));
    let shell = async |line: &str| {
        run(quillmark(line).args(["--timeout", "19998y", "--cluster"]).arg(&file)).await
    };
    shell("init").await.fails_with("already belongs");
    shell("cluster wait").await.succeeds();
    cluster.kill(3).await;
    for line in ["put a k v", "get a k", "export", &format!("backup {}", backups.display())] {
        shell(line).await.succeeds();
    }
    cluster.restart(3).await;
    shell("cluster wait").await.succeeds();
}

/// They come one after another, and on a crowded disk each can take a tenth of a second.
#[tokio::test]
async fn a_new_node_listens_after_few_syncs() {
    let fault = FsyncFault::new("print-all", "/").await;
    let cluster = Cluster::launch(3, |it| it.node_environment = fault.environment.clone()).await;
    let log = || fs::read_to_string(cluster.nodes.log_path(1)).unwrap();
    until("it has logged its start", async || log().contains(" starting")).await;
    let syncs = log().split(" starting").next().unwrap().matches("synced ").count();
    assert!((1..150).contains(&syncs), "{syncs} syncs");
}

#[tokio::test]
async fn the_program_carries_its_allocators_settings() {
    let output = run(quillmark("--version").env("MALLOC_CONF", "stats_print:true")).await;
    for setting in
        ["opt.narenas: 8", "opt.oversize_threshold: 1048576", "opt.background_thread: true"]
    {
        output.clone().exits_with(0, setting);
    }
}

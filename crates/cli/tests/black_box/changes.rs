//! An operator's command does what was meant, to what was meant, and once.

use crate::harness::{Cluster, TIMEOUT, quillmark, run, until};
use quillmark_client::NodeConnection;
use quillmark_proto::{ChangeRequest, DiskName, InspectRequest, change_request::Change};
use std::{fs, process::Stdio, time::Duration};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tonic::Code;

/// How long a node goes on passing a command to the metadata group. Nothing shows when it stops.
const PASSED_ON_FOR: Duration = Duration::from_secs(11);

async fn is_heard(cluster: &Cluster, node: u32) -> bool {
    for witness in cluster.nodes.running() {
        let views = cluster.inspect(witness).await.nodes;
        if views.iter().any(|it| it.id == node && it.disks.iter().any(|disk| disk.running)) {
            return true;
        }
    }
    false
}

#[tokio::test]
async fn a_disk_that_returns_while_the_question_is_open_is_not_destroyed() {
    let mut cluster = Cluster::start(10).await;
    let views = cluster.inspect(1).await.nodes;
    let stranger = views.iter().rfind(|it| it.health == "unknown" && it.replicas > 0).unwrap();
    let (node, id) = (stranger.id, stranger.disks[0].id);
    let change = Some(Change::Destroyed(DiskName { node, id }));
    let blind = ChangeRequest { change, ..Default::default() };
    let refusal = cluster.connect(1).await.admin().change(blind).await.unwrap_err();
    assert_eq!(refusal.code(), Code::FailedPrecondition, "{refusal}");

    cluster.kill(node).await;
    until("its disk is missed", async || !is_heard(&cluster, node).await).await;
    let mut command = cluster.command(&format!("cluster destroyed {node}"));
    let mut asking = command.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(asking.stderr.take().unwrap()).lines();
    assert!(said.next_line().await.unwrap().unwrap().contains("never be let in again"));
    cluster.restart(node).await;
    asking.stdin.take().unwrap().write_all(b"yes\n").await.unwrap();
    let exit = tokio::time::timeout(TIMEOUT, asking.wait()).await.unwrap().unwrap();
    assert_eq!(exit.code(), Some(1));
    assert!(said.next_line().await.unwrap().unwrap().contains("is running"));
    cluster.shell("cluster wait").await.succeeds();
}

#[tokio::test]
async fn declaring_a_disk_destroyed_again_spares_its_replacement() {
    let mut cluster = Cluster::start(3).await;
    cluster.kill(3).await;
    cluster.nodes.wipe(3).await.unwrap();
    until("its disk is missed", async || !is_heard(&cluster, 3).await).await;
    cluster.shell("cluster destroyed 3 --yes").await.succeeds();
    cluster.restart(3).await;
    cluster.shell("cluster wait").await.succeeds();
    cluster.shell("cluster destroyed 3 --yes").await.succeeds();

    cluster.kill(3).await;
    until("its disk is missed", async || !is_heard(&cluster, 3).await).await;
    cluster.shell("cluster destroyed 3 --yes").await.fails_with("--disk");
    cluster.restart(3).await;
    cluster.shell("cluster wait").await.succeeds();
}

#[tokio::test]
async fn a_second_lost_disk_needs_no_name_once_its_node_runs_on_a_third() {
    let mut cluster = Cluster::start(3).await;
    for losses in 1..=2 {
        cluster.kill(3).await;
        cluster.nodes.wipe(3).await.unwrap();
        until("its disk is missed", async || !is_heard(&cluster, 3).await).await;
        cluster.restart(3).await;
        cluster.shell("cluster wait").await.succeeds();
        cluster.shell("cluster destroyed 3 --yes").await.succeeds();
        let disks = cluster.inspect(3).await.nodes.remove(2).disks;
        assert_eq!(disks.iter().filter(|disk| disk.destroyed).count(), losses);
        assert!(disks.iter().all(|disk| disk.destroyed != disk.running), "{disks:?}");
    }
}

#[tokio::test]
async fn a_repeat_during_a_failed_mount_spares_a_replacement_that_holds_replicas() {
    let mut cluster = Cluster::start(3).await;
    cluster.kill(3).await;
    cluster.nodes.wipe(3).await.unwrap();
    cluster.restart(3).await;
    cluster.shell("cluster wait").await.succeeds();
    cluster.shell("cluster destroyed 3 --yes").await.succeeds();

    // With a second node away, the unmounted disk's replicas cannot be rebuilt.
    cluster.nodes.kill_all().await.unwrap();
    let (mounted, unmounted) = (cluster.nodes.data_directory(3), cluster.path("unmounted"));
    fs::rename(&mounted, &unmounted).unwrap();
    fs::create_dir(&mounted).unwrap();
    for node in [1, 3] {
        cluster.nodes.restart(node).await.unwrap();
        let address = cluster.address(node);
        until("it answers", async || {
            let Ok(connection) = NodeConnection::open(&address, None).await else { return false };
            let answer = connection.admin().inspect(InspectRequest {}).await;
            answer.is_ok_and(|it| node == 3 || !it.get_ref().nodes.is_empty())
        })
        .await;
    }
    cluster.shell("cluster destroyed 3 --yes").await.fails_with("--disk");

    cluster.kill(3).await;
    fs::remove_dir_all(&mounted).unwrap();
    fs::rename(&unmounted, &mounted).unwrap();
    cluster.restart_all().await;
    cluster.shell("cluster wait").await.succeeds();
}

#[tokio::test]
async fn a_disk_is_not_destroyed_while_its_node_answers_but_has_yet_to_be_heard() {
    let mut cluster = Cluster::start(3).await;
    cluster.kill(3).await;
    until("its disk is missed", async || !is_heard(&cluster, 3).await).await;
    // It shows no map, and sends no heartbeat, until its first sync has ended.
    cluster.nodes.set_node_arguments(vec!["--workers=2".into(), "--inject-fsync-delay=3s".into()]);
    cluster.nodes.restart(3).await.unwrap();
    let address = cluster.address(3);
    until("it answers", async || {
        let Ok(node) = NodeConnection::open(&address, None).await else { return false };
        node.admin().inspect(InspectRequest {}).await.is_ok()
    })
    .await;
    cluster.shell("cluster destroyed 3 --yes").await.fails_with("running");
}

#[tokio::test]
async fn a_late_copy_of_a_command_does_not_undo_a_later_one() {
    let cluster = Cluster::launch(4, |options| options.proxied = true).await;
    for other in 2..=4 {
        cluster.nodes.network().cut(1, other);
        cluster.nodes.network().cut(other, 1);
    }
    let change = async |paused| {
        let change = Some(Change::PauseRebalancer(paused));
        let request = ChangeRequest { change, ..Default::default() };
        cluster.connect(2).await.admin().change(request).await.is_ok()
    };
    until("the others can edit the map", async || change(false).await).await;

    // Node 1 is asked first, and still holds its copy when the command succeeds through another.
    let pause = format!("cluster pause-rebalancer --timeout 2s --address {}", cluster.address(2));
    until("it succeeds", async || run(&mut quillmark(&pause)).await.is_success()).await;
    until("it is undone", async || change(false).await).await;
    cluster.nodes.network().heal_all();
    tokio::time::sleep(PASSED_ON_FOR).await;
    assert!(!cluster.inspect(2).await.rebalancer_paused);
}

#[tokio::test]
async fn an_old_copy_of_the_file_does_not_hand_out_the_id_of_a_running_node() {
    let mut cluster = Cluster::start(3).await;
    let copies = ["early.toml", "late.toml"].map(|name| cluster.path(name));
    for copy in &copies {
        fs::copy(cluster.nodes.cluster_file_path(), copy).unwrap();
    }
    let add = |copy: usize, flags: &str| {
        let addresses = "--client 127.0.0.1:1 --peer 127.0.0.1:2";
        let mut command = quillmark(&format!("cluster add {addresses} --timeout 30s {flags}"));
        command.arg("--cluster").arg(&copies[copy]);
        command
    };
    // This one is listed while the id is still free, and must not take another's joining for its own.
    let mut early = add(0, "").stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let mut said = BufReader::new(early.stdout.take().unwrap()).lines();
    assert!(said.next_line().await.unwrap().unwrap().starts_with("Node 4 is listed"));
    let node = cluster.nodes.add_node().await.unwrap();
    cluster.nodes.wait_node_ready(node, TIMEOUT).await.unwrap();
    let exit = tokio::time::timeout(TIMEOUT, early.wait()).await.unwrap().unwrap();
    assert_eq!(exit.code(), Some(1));

    run(&mut add(1, "--no-wait --id 4")).await.fails_with("has a node 4 already");
    for _ in 0..2 {
        assert!(run(&mut add(1, "--no-wait")).await.succeeds().contains("--id 5"));
    }
}

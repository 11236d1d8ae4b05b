//! Clients and nodes that stay connected while addresses pass to other nodes, or to another cluster.

use crate::{
    harness::{
        Cluster, Filling, Move, QUILLMARK, TIMEOUT, account_in, quillmark, run, scratch, until,
    },
    python_client::{PythonClient, accounts},
};
use futures::future::join_all;
use quillmark_client::{Client, Options};
use quillmark_config::ClusterFile;
use std::{fs, path::Path, process::Stdio, time::Duration};
use tempfile::TempDir;
use tokio::{
    io::AsyncWriteExt,
    process::{Child, Command},
};

enum AnyClient {
    Rust(Client),
    Python(Box<PythonClient>),
}

impl AnyClient {
    /// Each has been served by every group.
    async fn both(seeds: Vec<String>) -> [AnyClient; 2] {
        let options = Options { timeout: Duration::from_secs(5), ..Options::default() };
        let python = AnyClient::Python(PythonClient::start(&seeds, 5).into());
        let mut both = [AnyClient::Rust(Client::connect(seeds, options).await.unwrap()), python];
        for client in &mut both {
            client.await_outcome("before", "done").await;
        }
        both
    }

    /// Puts `key` in one account of each group, until that has this outcome for all.
    async fn await_outcome(&mut self, key: &str, outcome: &str) {
        let what = format!("every write ends as {outcome}");
        until(&what, async || self.put_all(key).await.iter().all(|it| it == outcome)).await;
    }

    async fn put_all(&mut self, key: &str) -> Vec<String> {
        match self {
            AnyClient::Python(client) => client.put(&accounts(), key).await,
            AnyClient::Rust(client) => {
                let puts = accounts().into_iter().map(|it| client.put(it, key.to_owned(), "x"));
                let name =
                    |put: Result<_, _>| put.map_or_else(|it| format!("{it:?}"), |_| "done".into());
                join_all(puts).await.into_iter().map(name).collect()
            }
        }
    }
}

pub(crate) fn start(file: &ClusterFile, id: u32, directory: &Path) -> Child {
    let path = directory.join(format!("edited-{id}.toml"));
    fs::write(&path, file.to_toml()).unwrap();
    let mut command = Command::new(QUILLMARK);
    command.args(["node", "--id", &id.to_string(), "--cluster"]).arg(path);
    command.arg("--data").arg(directory.join(format!("node-{id}")));
    command.args(["--workers=2", "--memory=1GiB"]);
    command.stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap()
}

/// Founds a cluster like this one, which has the client addresses of the nodes `taken`.
pub(crate) async fn found_another(cluster: &Cluster, taken: &[u32]) -> (Vec<Child>, TempDir) {
    let (directory, mut file) = (scratch(), cluster.nodes.file().clone());
    for node in &mut file.nodes {
        node.peer = node.peer.replace("127.0.0.1", "127.0.0.2");
        if !taken.contains(&node.id) {
            node.client = node.client.replace("127.0.0.1", "127.0.0.2");
        }
    }
    let nodes = file.nodes.iter().map(|node| start(&file, node.id, directory.path())).collect();
    let path = directory.path().join("edited-1.toml");
    for line in ["init", "cluster wait --timeout 30s"] {
        run(quillmark(line).arg("--cluster").arg(&path)).await.succeeds();
    }
    (nodes, directory)
}

#[tokio::test]
async fn no_write_is_acknowledged_by_another_cluster_at_a_dead_nodes_address() {
    let mut ledger = Cluster::start(4).await;
    let clients = AnyClient::both(vec![ledger.address(1)]).await;
    ledger.kill(4).await;
    let _other = found_another(&ledger, &[4]).await;

    for (mut client, key) in clients.into_iter().zip(["rust", "python"]) {
        // A client goes back to a node only when it has heard from it again.
        for round in 0..3 {
            let key = format!("{key}-{round}");
            client.await_outcome(&key, "done").await;
            let line = format!("export --timeout 30s --address {}", ledger.address(1));
            let saved = run(&mut quillmark(&line)).await.succeeds().matches(&key).count();
            assert_eq!(saved, accounts().len(), "{key}");
        }
    }
    let both = [ledger.address(1), ledger.address(4)];
    let is_refused = async || {
        let error = Client::connect(&both, Options::default()).await.err();
        error.is_some_and(|error| error.reason.contains("different clusters"))
    };
    until("seeds that disagree are refused", is_refused).await;
}

#[tokio::test]
async fn calls_say_so_when_only_another_cluster_answers() {
    let mut lost = Cluster::start(3).await;
    let clients = AnyClient::both(lost.nodes.client_addresses()).await;
    lost.nodes.kill_all().await.unwrap();
    let _other = found_another(&lost, &[1, 2, 3]).await;

    for mut client in clients {
        client.await_outcome("after", "OtherCluster").await;
    }
    assert_eq!(lost.shell("export").await.succeeds(), "");
}

#[tokio::test]
async fn a_running_command_does_not_pass_to_another_cluster() {
    let mut lost = Cluster::start(3).await;
    lost.kill(3).await;
    let begin = async |line: &str, words: &str| {
        let path = lost.path(&line.replace(' ', "-"));
        let said = fs::File::create(&path).unwrap();
        let mut command = lost.command(line);
        command.stdin(Stdio::piped()).stdout(said.try_clone().unwrap()).stderr(said);
        let (child, said) = (command.spawn().unwrap(), move || fs::read_to_string(&path).unwrap());
        until(words, async || said().contains(words)).await;
        (child, said)
    };
    let is_missed = async || {
        let nodes = lost.inspect(1).await.nodes.into_iter().chain(lost.inspect(2).await.nodes);
        nodes.filter(|it| it.id == 3).flat_map(|it| it.disks).all(|disk| !disk.running)
    };
    until("node 3 is missed", is_missed).await;
    let (mut waiting, said_waiting) = begin("cluster wait", "groups").await;
    let (mut asking, said_asking) = begin("cluster destroyed 3", "Type yes").await;
    lost.nodes.kill_all().await.unwrap();
    let _other = found_another(&lost, &[1, 2, 3]).await;

    asking.stdin.as_mut().unwrap().write_all(b"yes\n").await.unwrap();
    for command in [&mut waiting, &mut asking] {
        until("it ends", async || command.try_wait().unwrap().is_some()).await;
    }
    assert!(said_waiting().contains("another cluster now answers"), "{}", said_waiting());
    assert!(said_asking().contains("no node answers"), "{}", said_asking());
}

#[tokio::test]
async fn a_client_follows_a_node_whose_old_address_another_has_taken() {
    let mut cluster = Cluster::start(4).await;
    let clients = AnyClient::both(cluster.nodes.client_addresses()).await;

    let old_address = cluster.address(3);
    cluster.nodes.relocate(3).await.unwrap();
    cluster.shell("cluster wait").await.succeeds();
    cluster.nodes.terminate(4, TIMEOUT).await.unwrap();
    let mut file = cluster.nodes.file().clone();
    file.nodes[3].client = old_address;
    let _moved = start(&file, 4, &cluster.path(""));
    cluster.shell("cluster wait").await.succeeds();

    for mut client in clients {
        client.await_outcome("after", "done").await;
    }
}

#[tokio::test]
async fn a_leader_compares_copies_with_a_node_whose_old_address_another_has_taken() {
    let mut cluster = Cluster::start(5).await;
    cluster.shell("cluster pause-rebalancer").await.succeeds();
    let group = cluster.group_led_by(1);
    let filling = Filling::write(&cluster, group, 1).await;
    let [1, moving, first] = cluster.client.map().nodes_of(group)[..] else { panic!("1 leads") };
    let [second, taker] =
        (2..=5).filter(|it| ![moving, first].contains(it)).collect::<Vec<_>>()[..]
    else {
        unreachable!()
    };
    // The leader connects to the follower that stays, to compare their copies.
    Move::new(&[group], first, second).finish(&cluster).await;

    let old_address = cluster.address(moving);
    cluster.nodes.relocate(moving).await.unwrap();
    cluster.shell("cluster wait").await.succeeds();
    cluster.nodes.terminate(taker, TIMEOUT).await.unwrap();
    let mut file = cluster.nodes.file().clone();
    file.nodes[taker as usize - 1].client = old_address;
    let _moved = start(&file, taker, &cluster.path(""));
    cluster.shell("cluster wait").await.succeeds();

    // A second move must be compared with the copy that leaves.
    cluster.shell(&format!("move {group} --from {moving} --to {first}")).await.succeeds();
    filling.verify(&cluster).await;
}

#[tokio::test]
async fn a_command_for_one_node_is_not_answered_by_another_that_has_its_address() {
    let mut cluster = Cluster::start(5).await;
    let map = cluster.client.map();
    let fits = |&group: &u64| [4, 5].iter().all(|node| map.nodes_of(group).contains(node));
    let group = (0..map.groups()).find(fits).unwrap();
    cluster.client.put(account_in(group, "a"), "k", "v").await.unwrap();
    cluster.kill(5).await;
    let is_fenced = async || cluster.inspect(4).await.metadata.iter().all(|&node| node != 5);
    until("the metadata group does without node 5", is_fenced).await;
    cluster.nodes.terminate(4, TIMEOUT).await.unwrap();
    let mut file = cluster.nodes.file().clone();
    (file.nodes[3].client, file.nodes[4].client) = (cluster.address(5), cluster.address(4));
    let _moved = start(&file, 4, &cluster.path(""));

    let address = cluster.address(1);
    let ask = async |line: String| {
        run(&mut quillmark(&format!("{line} --timeout 2s --address {address}"))).await
    };
    let export = |node| format!("export --group {group} --node {node}");
    until("node 4 has moved", async || ask(export(4)).await.is_success()).await;
    let accept = format!("cluster mend {group} --accept --node 5 --yes");
    for line in [export(5), accept] {
        ask(line).await.fails_with("now belongs to node 4");
    }
}

#[tokio::test]
async fn mend_follows_two_nodes_that_swap_addresses_while_it_runs() {
    let mut cluster = Cluster::start(3).await;
    let group = cluster.group_led_by(1);
    cluster.client.put(account_in(group, "a"), "k", "v").await.unwrap();
    let path = cluster.path("said");
    let (output, said) = (fs::File::create(&path).unwrap(), || fs::read_to_string(&path).unwrap());
    let mut command = cluster.command(&format!("cluster mend {group} --accept --node 2"));
    command.stdin(Stdio::piped()).stdout(output.try_clone().unwrap()).stderr(output);
    let mut command = command.spawn().unwrap();
    until("it asks", async || said().contains("Type yes")).await;

    let mut file = cluster.nodes.file().clone();
    (file.nodes[1].client, file.nodes[2].client) = (cluster.address(3), cluster.address(2));
    for node in [2, 3] {
        cluster.kill(node).await;
    }
    let _moved = [2, 3].map(|node| start(&file, node, &cluster.path("")));
    cluster.shell("cluster wait").await.succeeds();

    command.stdin.as_mut().unwrap().write_all(b"yes\n").await.unwrap();
    until("it ends", async || command.try_wait().unwrap().is_some()).await;
    assert!(said().contains("The copy on node 2 is sound"), "{}", said());
}

//! The client in `clients/python`.

use crate::{
    harness::{Cluster, GROUPS, TIMEOUT, account_in, run, until},
    python::python,
};
use std::{collections::BTreeMap, fs, net::SocketAddr, path::Path, process::Stdio};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    process::{Child, ChildStdout, Command},
};

/// A Python client that stays connected, and writes when it is told to.
pub(crate) struct PythonClient {
    child: Child,
    output: BufReader<ChildStdout>,
}

impl PythonClient {
    pub(crate) fn start(seeds: &[String], timeout_seconds: u32) -> PythonClient {
        PythonClient::start_with(seeds, timeout_seconds, None)
    }

    fn start_with(seeds: &[String], timeout_seconds: u32, certs: Option<&Path>) -> PythonClient {
        let mut command = python("clients/python/tests/obey.py");
        command.envs(certs.map(|directory| ("CERTS", directory)));
        PythonClient::spawn(command, seeds, timeout_seconds)
    }

    /// One that finds `nodes` at `address`, whatever the map says.
    pub(crate) fn start_misled(seed: String, nodes: &[u32], address: SocketAddr) -> PythonClient {
        PythonClient::start_with_detours(seed, nodes.iter().map(|node| format!("{node}={address}")))
    }

    /// One that reaches every node, past the proxies that the seed's map names.
    pub(crate) fn start_direct(cluster: &Cluster, seed: u32) -> PythonClient {
        let detour = |node| format!("{node}={}", cluster.address(node));
        let nodes = Vec::from_iter(cluster.nodes.ids());
        PythonClient::start_with_detours(cluster.address(seed), nodes.into_iter().map(detour))
    }

    fn start_with_detours(seed: String, detours: impl Iterator<Item = String>) -> PythonClient {
        let mut command = python("clients/python/tests/obey.py");
        command.env("DETOURS", Vec::from_iter(detours).join(" "));
        PythonClient::spawn(command, &[seed], 5)
    }

    fn spawn(mut command: Command, seeds: &[String], timeout_seconds: u32) -> PythonClient {
        command.arg(timeout_seconds.to_string()).args(seeds).kill_on_drop(true);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let output = BufReader::new(child.stdout.take().unwrap());
        PythonClient { child, output }
    }

    /// Puts `key` in all the accounts at once. Each outcome is `done`, or the name of an error.
    pub(crate) async fn put(&mut self, accounts: &[String], key: &str) -> Vec<String> {
        self.ask(format!("{key} {}\n", accounts.join(" "))).await
    }

    /// The name of every account, unless the listing ends as `NotRun`.
    pub(crate) async fn accounts(&mut self) -> Option<Vec<String>> {
        self.ask("?\n".into()).await
    }

    async fn ask<T: serde::de::DeserializeOwned>(&mut self, mut line: String) -> T {
        self.child.stdin.as_mut().unwrap().write_all(line.as_bytes()).await.unwrap();
        line.clear();
        self.output.read_line(&mut line).await.unwrap();
        serde_json::from_str(&line).unwrap()
    }

    pub(crate) async fn await_service(&mut self, accounts: &[String]) {
        let is_served = async || self.put(accounts, "k").await.iter().all(|it| it == "done");
        until("every group serves it", is_served).await;
    }
}

/// One in each group.
pub(crate) fn accounts() -> Vec<String> {
    (0..GROUPS).map(|group| account_in(group, "a")).collect()
}

/// The account, whether it adds one, the outcome, the count returned, the start and the end.
type Call = (String, bool, String, u64, u64, u64);

#[tokio::test]
async fn it_connects_with_a_certificate() {
    let cluster = Cluster::start_secure().await;
    let program = "import sys, quillmark as q\n\
        with q.Client([sys.argv[1]], q.credentials(sys.argv[2])) as c: print(c.add('a', 'n', 7))";
    fs::write(cluster.path("secure.py"), program).unwrap();
    let mut command = python(cluster.path("secure.py").to_str().unwrap());
    let printed = run(command.arg(cluster.address(2)).arg(cluster.path("certs"))).await;
    assert_eq!(printed.succeeds(), "7\n");
}

#[tokio::test]
async fn its_history_is_linearizable_while_nodes_are_killed_and_paused() {
    let mut cluster = Cluster::start(3).await;
    let record = cluster.path("history.jsonl");
    let mut command = python("clients/python/tests/record.py");
    command.args(cluster.nodes.client_addresses()).kill_on_drop(true);
    command.stdin(Stdio::piped()).stdout(fs::File::create(&record).unwrap());
    let mut recorder = command.spawn().unwrap();
    let done = || fs::read_to_string(&record).unwrap().matches("done").count();
    let progress = async || {
        let goal = done() + 500;
        until("more calls are answered", async || done() >= goal).await;
    };
    for node in 1..=3 {
        progress().await;
        cluster.kill(node).await;
        progress().await;
        cluster.restart(node).await;
        cluster.shell("cluster wait").await.succeeds();
        cluster.pause(node).await;
        progress().await;
        cluster.nodes.resume(node).unwrap();
    }
    assert!(recorder.wait().await.unwrap().success());

    let mut accounts = BTreeMap::<_, Vec<Call>>::new();
    for line in fs::read_to_string(&record).unwrap().lines() {
        let call: Call = serde_json::from_str(line).unwrap();
        accounts.entry(call.0.clone()).or_default().push(call);
    }
    accounts.into_values().for_each(check_counter);
}

#[tokio::test]
async fn a_burst_of_calls_to_a_paused_node_does_not_jam_it() {
    let mut cluster = Cluster::start(3).await;
    let mut client = PythonClient::start(&cluster.nodes.client_addresses(), 5);
    client.await_service(&accounts()).await;
    let account = account_in(cluster.group_led_by(3), "a");
    cluster.pause(3).await;
    client.put(&vec![account; 200], "k").await;
    client.await_service(&accounts()).await;
}

#[tokio::test]
async fn with_a_short_timeout_it_goes_round_a_paused_node() {
    let mut cluster = Cluster::start(3).await;
    let mut client = PythonClient::start(&cluster.nodes.client_addresses(), 1);
    client.await_service(&accounts()).await;
    cluster.pause(3).await;
    assert_it_goes_round_node_3(&cluster, client).await;
}

#[tokio::test]
async fn it_goes_round_a_node_that_is_paused_while_its_certificate_is_fetched() {
    let mut cluster = Cluster::start_secure().await;
    let certs = cluster.path("certs");
    quillmark_tls::generate(&certs, [4]).unwrap();
    quillmark_tls::revoke(&certs, &certs.join("node-4.crt")).unwrap();
    cluster.pause(3).await;
    let client = PythonClient::start_with(&[cluster.address(1)], 1, Some(&certs));
    assert_it_goes_round_node_3(&cluster, client).await;
}

async fn assert_it_goes_round_node_3(cluster: &Cluster, mut client: PythonClient) {
    let map = cluster.client.map();
    let mut orphans = accounts();
    orphans.retain(|account| map.nodes_of(map.group_of(account.as_bytes()))[0] == 3);
    // Each is new to it, so it must have learnt something about the node, and not about a group.
    for account in orphans.chunks(1) {
        cluster.client.put(account[0].clone(), "k", "x").await.unwrap();
        if client.put(account, "k").await == ["done"] {
            return;
        }
    }
    panic!("it reached none of the groups that the node had led");
}

#[tokio::test]
async fn no_call_hangs_after_it_is_closed_or_forked() {
    let cluster = Cluster::start(3).await;
    let mut command = python("clients/python/tests/close.py");
    command.arg(cluster.nodes.client_addresses().join(","));
    command.args((1..=3).map(|node| cluster.nodes.pid(node).unwrap().to_string()));
    run(&mut command).await.succeeds();
}

#[tokio::test]
async fn a_signal_handler_can_call_and_close_at_any_point_of_a_call() {
    let cluster = Cluster::start(3).await;
    run(python("clients/python/tests/signals.py").arg(cluster.address(1))).await.succeeds();
}

#[tokio::test]
async fn a_parent_is_not_given_the_answers_to_its_forked_childs_calls() {
    let cluster = Cluster::start(3).await;
    run(python("clients/python/tests/fork.py").arg(cluster.address(1))).await.succeeds();
}

#[tokio::test]
async fn a_leader_that_has_no_room_for_its_pipeline_is_busy() {
    run(&mut python("clients/python/tests/busy.py")).await.succeeds();
}

#[tokio::test]
async fn a_loop_that_has_lagged_gets_many_answers_in_a_turn() {
    let cluster = Cluster::start(3).await;
    run(python("clients/python/tests/lagging_loop.py").arg(cluster.address(1))).await.succeeds();
}

#[tokio::test]
async fn the_feed_soon_finds_the_one_port_that_is_forwarded() {
    run(&mut python("clients/python/tests/follow_through_a_port.py")).await.succeeds();
}

#[tokio::test]
async fn its_timeout_may_be_endless() {
    let cluster = Cluster::start(3).await;
    run(python("clients/python/tests/endless_timeout.py").arg(cluster.address(1))).await.succeeds();
}

#[tokio::test]
async fn a_node_that_only_relays_is_given_up_on_when_it_falls_silent() {
    run(&mut python("clients/python/tests/silent_relay.py")).await.succeeds();
}

#[tokio::test]
async fn a_link_to_a_name_ends_whenever_it_is_closed() {
    run(&mut python("clients/python/tests/close_a_named_link.py")).await.succeeds();
}

#[tokio::test]
async fn it_is_served_though_a_connection_takes_over_a_second_to_make() {
    run(python("clients/python/tests/slow_link.py").arg("far")).await.succeeds();
}

#[tokio::test]
async fn writes_that_fill_a_slow_link_for_seconds_are_done() {
    run(python("clients/python/tests/slow_link.py").arg("writes")).await.succeeds();
}

#[tokio::test]
async fn a_batch_of_the_feed_that_takes_seconds_arrives() {
    run(python("clients/python/tests/slow_link.py").arg("feed")).await.succeeds();
}

#[tokio::test]
async fn a_reply_that_takes_longer_than_a_probe_may_arrives() {
    run(python("clients/python/tests/slow_link.py").arg("read")).await.succeeds();
}

#[tokio::test]
async fn a_cut_does_not_delay_the_next_failover_once_the_node_has_replied() {
    run(&mut python("clients/python/tests/second_cut.py")).await.succeeds();
}

/// The counts order a counter's history, so checking it takes no search.
fn check_counter(calls: Vec<Call>) {
    assert_eq!(calls.last().unwrap().2, "done", "the last read");
    let unknown: Vec<u64> = calls.iter().filter(|it| it.2 == "unknown").map(|it| it.4).collect();
    let mut done: Vec<_> = calls.iter().filter(|call| call.2 == "done").collect();
    done.sort_by_key(|&&(_, is_add, _, count, start, _)| (count, !is_add, start));
    let (mut adds, mut last_sum, mut latest_start) = (0, 0, 0);
    for call @ &(_, is_add, _, count, start, end) in done {
        latest_start = start.max(latest_start);
        assert!(latest_start <= end, "{call:?} ended before one that precedes it began");
        if is_add {
            assert!(count > last_sum, "{call:?} undid another");
            (adds, last_sum) = (adds + 1, count);
        }
        let may_have_run = unknown.iter().filter(|&&start| start <= end).count() as u64;
        assert!(count <= adds + may_have_run, "{call:?} shows a write that ran twice, or unasked");
    }
}

#[tokio::test]
async fn an_idle_client_outlives_every_address_that_it_first_knew() {
    let mut cluster = Cluster::start(3).await;
    let mut command = python("clients/python/tests/idle.py");
    command.arg(cluster.address(1)).kill_on_drop(true);
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    let mut hear = async |line: &str| {
        let heard = tokio::time::timeout(TIMEOUT, lines.next_line()).await.expect(line);
        assert_eq!(heard.unwrap().unwrap(), line);
    };
    let mut input = child.stdin.take().unwrap();
    hear("connected").await;
    for node in [2, 3] {
        cluster.nodes.relocate(node).await.unwrap();
        cluster.nodes.wait_ready(TIMEOUT).await.unwrap();
        cluster.shell("cluster wait").await.succeeds();
    }
    let addresses = format!("{} {}\n", cluster.address(2), cluster.address(3));
    input.write_all(addresses.as_bytes()).await.unwrap();
    hear("seen").await;
    cluster.kill(1).await;
    input.write_all(b"\n").await.unwrap();
    hear("done").await;
}

#[tokio::test]
async fn a_fresh_id_is_taken_unless_the_write_may_have_run() {
    run(&mut python("clients/python/tests/fresh_id.py")).await.succeeds();
}

#[tokio::test]
async fn calls_beyond_the_bounds_wait_unsent_and_hold_up_no_other_account() {
    run(&mut python("clients/python/tests/many_calls.py")).await.succeeds();
}

#[tokio::test]
async fn calls_that_queue_behind_a_window_are_done_or_busy() {
    run(&mut python("clients/python/tests/queue_behind_a_window.py")).await.succeeds();
}

#[tokio::test]
async fn a_write_is_acknowledged_though_each_commit_takes_over_a_second() {
    let cluster = Cluster::start_with(3, &["--inject-fsync-delay=1100ms"]).await;
    let mut client = PythonClient::start(&cluster.nodes.client_addresses(), 30);
    assert_eq!(client.put(&accounts()[..1], "k").await, ["done"]);
}

#[tokio::test]
async fn a_finished_call_is_freed_at_once() {
    let cluster = Cluster::start(3).await;
    let mut script = python("clients/python/tests/free_what_is_done.py");
    run(script.args(cluster.nodes.client_addresses())).await.succeeds();
}

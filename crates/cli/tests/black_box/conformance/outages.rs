//! A client leaves a silent node, comes back to it, keeps to its timeout, and lets its program exit.

use super::{
    connected,
    driver::{Driver, Language},
    drivers,
    retries::fake::{Act, FakeCluster},
};
use crate::harness::{Cluster, TIMEOUT, until};
use futures::future::join_all;
use serde_json::json;
use std::{future::pending, time::Duration};
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpSocket, TcpStream},
    sync::watch,
    time::timeout,
};

const BRIEF: Duration = Duration::from_secs(1);

/// The way to a node. A connection that has met with silence stays silent, as after a power cut.
#[derive(Default)]
struct Way {
    is_silent: bool,
    /// Whether the connections that were open are closed when the silence begins.
    closes: bool,
    /// How many connections were made during the silence.
    swallowed: usize,
}

async fn forward(mut caller: TcpStream, node: String, way: watch::Sender<Way>) {
    if way.borrow().is_silent {
        way.send_modify(|it| it.swallowed += 1);
    } else {
        let (mut node, mut changes) = (TcpStream::connect(node).await.unwrap(), way.subscribe());
        tokio::select! {
            _ = copy_bidirectional(&mut caller, &mut node) => return,
            _ = changes.wait_for(|it| it.is_silent) => {}
        }
        if way.borrow().closes {
            return;
        }
    }
    pending().await
}

/// Connects to three scripted nodes, and returns the way to each.
async fn connected_by_ways(driver: Driver) -> (Driver, Vec<watch::Sender<Way>>) {
    let cluster = FakeCluster::start(|_, _| Act::Commit);
    cluster.map.lock().nodes.truncate(3);
    let (mut addresses, mut ways) = (Vec::new(), Vec::new());
    for place in 0..3 {
        let ((listener, address), way) = (listen(128), watch::Sender::new(Way::default()));
        addresses.push(address.clone());
        ways.push(way.clone());
        let node = std::mem::replace(&mut cluster.map.lock().nodes[place].client_address, address);
        tokio::spawn(async move {
            while let Ok((caller, _)) = listener.accept().await {
                tokio::spawn(forward(caller, node.clone(), way.clone()));
            }
        });
    }
    (connected(driver, &addresses, BRIEF, None).await, ways)
}

fn listen(backlog: u32) -> (TcpListener, String) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = socket.local_addr().unwrap().to_string();
    (socket.listen(backlog).unwrap(), address)
}

async fn writes(client: &Driver) -> bool {
    client.call(&json!(["put", "alice", "k", "v"])).await.is_ok()
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_with_brief_timeouts_leave_a_silent_machine() {
    join_all(drivers().map(async |it| {
        let (it, ways) = connected_by_ways(it).await;
        ways[0].send_modify(|way| way.is_silent = true);
        let (mut in_a_row, mut relapses) = (0, 0);
        until(&format!("{it} writes steadily"), async || {
            let is_done = writes(&it).await;
            relapses += usize::from(!is_done && in_a_row > 0);
            assert!(relapses < 10, "{it} keeps going back to the silent machine");
            in_a_row = if is_done { in_a_row + 1 } else { 0 };
            in_a_row == 12
        })
        .await;
    }))
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_handshake_that_is_never_answered_is_begun_again() {
    join_all(drivers().map(async |it| {
        let (it, ways) = connected_by_ways(it).await;
        for way in &ways {
            way.send_modify(|way| (way.is_silent, way.closes) = (true, true));
        }
        let is_stuck =
            async || !writes(&it).await && ways.iter().all(|way| way.borrow().swallowed > 0);
        until(&format!("{it} has tried each node again"), is_stuck).await;
        for way in &ways {
            way.send_modify(|way| way.is_silent = false);
        }
        until(&format!("{it} comes back"), async || writes(&it).await).await;
    }))
    .await;
}

#[tokio::test]
async fn a_program_can_exit_while_its_handshakes_go_unanswered() {
    let cluster = Cluster::start_secure().await;
    let ((_paused, paused), (_dead, dead)) = (listen(128), listen(0));
    // With its backlog full, it drops the first packet of every other connection.
    let _filler = TcpStream::connect(&dead).await.unwrap();
    let (addresses, certs) = ([cluster.address(1), paused, dead], cluster.path("certs"));
    join_all(drivers().map(async |it| {
        let it = connected(it, &addresses, TIMEOUT, Some(&certs)).await;
        assert!(writes(&it).await, "{it}");
        assert!(timeout(TIMEOUT, it.exit()).await.is_ok(), "{it} does not exit");
    }))
    .await;
}

#[tokio::test]
async fn the_time_and_the_accounts_are_asked_for_until_the_timeout_and_no_longer() {
    let mut cluster = Cluster::start(3).await;
    let connect = async |addresses: &[String], timeout| {
        let drivers = [Language::Rust, Language::Python].map(Driver::start);
        join_all(drivers.map(|it| connected(it, addresses, timeout, None))).await
    };
    let mut addresses = cluster.nodes.client_addresses();
    let patient = connect(&addresses, TIMEOUT).await;
    // A client that gave each of these its whole timeout would seem to hang.
    let silent = Vec::from_iter((0..TIMEOUT.as_secs()).map(|_| listen(128)));
    addresses.extend(silent.iter().map(|it| it.1.clone()));
    let hasty = connect(&addresses, 2 * BRIEF).await;
    assert!(writes(&patient[0]).await);

    cluster.nodes.kill_all().await.unwrap();
    let ride_out = join_all(patient.iter().map(async |it| {
        tokio::join!(it.ok(json!(["now"])), it.gives(json!(["accounts"]), json!(["alice"])))
    }));
    let give_up = join_all(hasty.iter().map(|it| {
        join_all(["now", "accounts"].map(|name| it.fails(json!([name]), json!(["NotRun"]))))
    }));
    tokio::join!(ride_out, async {
        timeout(TIMEOUT, give_up).await.expect("a call outlasts its timeout");
        cluster.restart_all().await;
    });
}

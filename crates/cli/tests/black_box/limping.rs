//! A node that works, but badly, and how clients learn to pass it over.

use crate::{
    harness::{Cluster, account_in, pipeline, request, run, until},
    python::python,
    python_client::{PythonClient, accounts},
};
use futures::future::try_join_all;
use quillmark_client::Op;
use std::time::Duration;
use tokio::time::sleep;

#[tokio::test]
async fn a_node_that_is_starved_of_cpu_gives_way_and_is_named() {
    // Where all nodes are starved, none is to be named.
    let cluster = Cluster::start_alone(5).await;
    let pid = cluster.nodes.pid(1).unwrap().to_string();
    let starve = async {
        for (signal, millis) in [("-STOP", 300), ("-CONT", 150)].into_iter().cycle() {
            run(tokio::process::Command::new("kill").args([signal, &pid])).await.succeeds();
            sleep(Duration::from_millis(millis)).await;
        }
    };
    let check = async {
        until("a peer knows", async || cluster.inspect(2).await.nodes[0].health == "limping").await;
        until("it leads nothing", async || cluster.status(1, &[]).await.leaders == 0).await;
        until("the map says so", async || cluster.map(2).await.unwilling == [1]).await;
        let metrics = async || cluster.http_get(1, "/metrics").await.1;
        until("it counts", async || metrics().await.contains("quillmark_limping 1")).await;
        let is_named =
            async || cluster.shell("status").await.stdout().contains("node 1: it is limping");
        until("status names it", is_named).await;
    };
    tokio::select! {
        () = starve => unreachable!(),
        () = check => {}
    }
}

#[tokio::test]
async fn one_refusal_tells_either_client_of_a_drain() {
    let cluster = Cluster::start(3).await;
    let (mut python, all) =
        (PythonClient::start(&cluster.nodes.client_addresses(), 30), accounts());
    python.await_service(&all).await;
    cluster.shell("cluster drain 1").await.succeeds();
    let first = [account_in(cluster.group_led_by(1), "a")];
    let reply = pipeline(&cluster.connect(1).await, request(&first[0], [Op::get("k")])).await;
    assert!(reply.unwrap().refusal().unwrap().unwilling);

    let mut write = async |accounts: &[String]| {
        python.await_service(accounts).await;
        try_join_all(accounts.iter().map(|it| cluster.client.put(it.clone(), "k", "v")))
            .await
            .unwrap();
        cluster.count(1, "requests_admitted_total").await
    };
    let before = write(&first).await;
    // It led 20 groups. A client also tries it if another node seems silent, as on a crowded machine.
    let mut after = before;
    for account in all.chunks(1) {
        after = write(account).await;
    }
    assert!(before > 0 && after - before < 10, "{before} requests, and then {after}");
}

#[tokio::test]
async fn the_python_client_tries_an_unwilling_node_last() {
    run(&mut python("clients/python/tests/unwilling.py")).await.succeeds();
}

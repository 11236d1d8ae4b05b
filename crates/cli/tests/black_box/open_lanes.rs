//! Nodes that serve on several lanes, beside one that has only one.

use crate::harness::{Cluster, GROUPS, Load, TIMEOUT, account_in, until};
use futures::future::join_all;
use quillmark_client::{Client, Op, Options};

#[tokio::test]
async fn no_write_is_lost_or_repeated_as_nodes_with_unlike_lanes_come_and_go() {
    let mut cluster = Cluster::start_with(3, &["--workers=8", "--min-lanes=4"]).await;
    let load = Load::everywhere(&cluster);
    // Each connection is dealt the next lane, so these send the same groups to all of them.
    let mut clients = Vec::new();
    for _ in 0..4 {
        let options = Options { timeout: TIMEOUT, ..Options::default() };
        clients.push(Client::connect([cluster.address(1)], options).await.unwrap());
    }
    let mut added = 0;
    let mut add_on_every_lane = async || {
        added += clients.len();
        let add_to = async |group| {
            let account = account_in(group, "shared");
            let add = |client: &Client| {
                let (client, account) = (client.clone(), account.clone());
                async move { client.execute(account, [Op::add("sum", 1, None)]).await.unwrap() }
            };
            join_all(clients.iter().map(add)).await;
            assert_eq!(clients[0].get(account, "sum").await.unwrap().unwrap(), added.to_string());
        };
        join_all((0..GROUPS).map(add_to)).await;
    };
    until("a lane has a link of its own", async || {
        add_on_every_lane().await;
        // The main links account for two.
        cluster.count(1, "lanes_open").await == 4
            && cluster.count(3, "peer_links_shared_total").await > 2
    })
    .await;

    cluster.kill(2).await;
    load.advance().await;
    cluster.nodes.set_node_arguments(vec!["--workers=2".into()]);
    cluster.restart(2).await;
    add_on_every_lane().await;
    load.advance().await;
    assert_eq!(cluster.count(2, "lanes_open").await, 1);
    cluster.await_votes(2, GROUPS).await;
    cluster.kill(3).await;
    add_on_every_lane().await;
    load.finish().await;
}

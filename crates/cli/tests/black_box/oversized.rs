//! Small requests that store or find much take no node past `--memory`.

use crate::{
    greed::assert_node_within,
    harness::{Cluster, UNTHROTTLED, account_among, request, until},
    transactions::transact,
};
use futures::{StreamExt, future::join_all, stream};
use quillmark_proto::{
    Leg, Op, Request, RequestBatch, limits::VALUE_BYTES, replica_status::Role, unix_micros,
};

const GROUPS: u64 = 900;

async fn small_nodes(count: u32) -> Cluster {
    Cluster::launch(count, |options| {
        options.groups = GROUPS;
        options.node_arguments = vec!["--memory=256MiB".into(), UNTHROTTLED.into()];
    })
    .await
}

async fn with_values(groups: u64, values: usize) -> (Cluster, Vec<String>) {
    let cluster = small_nodes(3).await;
    let accounts =
        Vec::from_iter((0..groups).map(|group| account_among(GROUPS, group, "documents")));
    put_values(&cluster, &accounts, values).await;
    (cluster, accounts)
}

async fn put_values(cluster: &Cluster, accounts: &[String], values: usize) {
    let value = Vec::from_iter((0..VALUE_BYTES).map(|_| rand::random::<u8>()));
    let fill = async |account: &String| {
        for keys in Vec::from_iter(0..values).chunks(3) {
            let puts = keys.iter().map(|key| Op::put(key.to_string(), value.clone()));
            cluster.client.execute(account.clone(), puts).await.unwrap();
        }
    };
    stream::iter(accounts).for_each_concurrent(32, fill).await;
}

async fn accounts_led_by(cluster: &Cluster, node: u32) -> Vec<String> {
    let status = cluster.status(node, &Vec::from_iter(0..GROUPS)).await;
    let led = status.described.iter().filter(|it| it.role() == Role::Leader);
    led.map(|it| account_among(GROUPS, it.group, "documents")).collect()
}

fn deletes(count: usize) -> Vec<Op> {
    (0..count).map(|key| Op::delete(key.to_string())).collect()
}

fn assert_within_memory(cluster: &Cluster) {
    (1..=3).for_each(|node| assert_node_within(cluster, node, 256));
}

#[tokio::test]
async fn small_writes_with_large_replies_stay_within_memory() {
    let (cluster, accounts) = with_values(GROUPS, 1).await;
    let status = cluster.status(1, &Vec::from_iter(0..GROUPS)).await;
    let led = status.described.iter().filter(|it| it.role() == Role::Leader);
    let accounts = Vec::from_iter(led.map(|it| accounts[it.group as usize].clone()));
    let ops = [vec![Op::delete("none")], vec![Op::get("0"); 15]].concat();
    let write = |account: &String| Request {
        request_id: rand::random::<[u8; 16]>().to_vec().into(),
        deadline_unix_micros: unix_micros() + 55_000_000,
        ..request(account, ops.clone())
    };
    // All are rightly refused while the values are still being stored.
    until("some of a burst are done", async || {
        let batches = [RequestBatch {
            requests: accounts.iter().flat_map(|it| [it; 4]).map(write).collect(),
        }];
        let replies = cluster.connect(1).await.ledger().pipeline(stream::iter(batches)).await;
        let (mut replies, mut done) = (replies.unwrap().into_inner(), 0);
        while let Some(batch) = replies.message().await.unwrap() {
            done += batch.replies.iter().filter(|it| it.refusal().is_none()).count();
        }
        done > 0
    })
    .await;
    cluster.shell("cluster wait").await.succeeds();
    assert_within_memory(&cluster);
}

#[tokio::test]
async fn deletes_of_large_values_all_get_done_within_memory() {
    let (cluster, accounts) = with_values(16, 255).await;
    let node = cluster.connect(1).await;
    let transact_once = async |account: &String| {
        let index = Leg::new(format!("{account}/index"), deletes(1));
        node.ledger().execute(transact([Leg::new(account.clone(), deletes(255)), index])).await
    };
    join_all(accounts.iter().map(transact_once)).await;
    assert_within_memory(&cluster);

    let delete = async |account: &String| {
        cluster.client.execute(account.clone(), deletes(255)).await.unwrap();
    };
    join_all(accounts.iter().map(delete)).await;
    cluster.shell("cluster wait").await.succeeds();
    assert_within_memory(&cluster);
}

#[tokio::test]
async fn large_reads_that_many_nodes_ask_of_one_stay_within_its_memory() {
    const NODES: u32 = 8;
    let cluster = small_nodes(NODES).await;
    cluster.shell("cluster wait").await.succeeds();
    let led = join_all((1..=NODES).map(|node| accounts_led_by(&cluster, node))).await;
    let large = &led[0][..15];
    put_values(&cluster, large, 15).await;
    let gets = Vec::from_iter((0..15).map(|key| Op::get(key.to_string())));
    let keep_reading = async |node: u32| {
        let accounts = led[node as usize - 1][..1].iter().chain(large);
        let legs = Vec::from_iter(accounts.map(|it| Leg::new(it.clone(), gets.clone())));
        let node = cluster.connect(node).await;
        for _ in 0..10 {
            _ = node.ledger().execute(transact(legs.clone())).await;
        }
    };
    join_all((2..=NODES).flat_map(|node| [node; 3]).map(keep_reading)).await;
    (1..=NODES).for_each(|node| assert_node_within(&cluster, node, 256));

    let legs = Vec::from_iter(large.iter().map(|it| Leg::new(it.clone(), gets.clone())));
    until("such a read is found too large", async || {
        let reply = cluster.connect(1).await.ledger().execute(transact(legs.clone())).await;
        reply.is_err_and(|it| it.message().contains("the results would exceed"))
    })
    .await;
}

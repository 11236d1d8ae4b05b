//! The calls that concern all accounts: the time, the list and the feed.

use super::clients;
use crate::harness::{Cluster, TIMEOUT};
use futures::future::join_all;
use serde_json::{Value, json};
use std::collections::BTreeSet;

/// More than fill one page of a listing.
const ACCOUNTS: usize = 1_100;

fn texts(list: &Value) -> BTreeSet<String> {
    list.as_array().unwrap().iter().map(|it| it.as_str().unwrap().to_owned()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn every_account_is_listed_and_is_in_one_share_of_the_feed_though_a_node_dies() {
    let mut cluster = Cluster::start(3).await;
    let names = BTreeSet::from_iter((0..ACCOUNTS).map(|it| format!("account-{it}")));
    for some in Vec::from_iter(&names).chunks(100) {
        join_all(
            some.iter()
                .map(|&it| async { cluster.client.put(it.clone(), "k", "v").await.unwrap() }),
        )
        .await;
    }
    let clients = clients(&cluster, TIMEOUT).await;
    cluster.kill(1).await;
    let shares = join_all(clients.iter().map(async |it| {
        let listed = it.ok(json!(["accounts"])).await;
        assert_eq!((listed.as_array().unwrap().len(), &texts(&listed)), (ACCOUNTS, &names), "{it}");
        let now = it.ok(json!(["now"])).await;
        let shares =
            join_all([1, 2, 0].map(|share| it.ok(json!(["follow", "0", now, share, 3])))).await;
        Vec::from_iter(shares.iter().map(|it| texts(&it[0])))
    }))
    .await;
    assert!(
        shares.iter().all(|it| *it == shares[0]),
        "the clients divide the accounts differently"
    );
    assert_eq!(shares[0].iter().map(BTreeSet::len).sum::<usize>(), ACCOUNTS);
    assert_eq!(BTreeSet::from_iter(shares[0].iter().flatten().cloned()), names);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_feed_goes_on_from_a_cursor_and_refuses_a_malformed_one() {
    let cluster = Cluster::start(3).await;
    let clients = clients(&cluster, TIMEOUT).await;
    cluster.client.put("earlier", "k", "v").await.unwrap();
    let first = cluster.client.now().await.unwrap().time.to_string();
    cluster.client.put("later", "k", "v").await.unwrap();
    join_all(clients.iter().map(async |it| {
        let read = it.ok(json!(["follow", "0", first, 1, 1])).await;
        assert_eq!(texts(&read[0]), ["earlier".into()].into(), "{it}");
        let now = it.ok(json!(["now"])).await;
        let rest = it.ok(json!(["follow", read[1], now, 1, 1])).await;
        assert_eq!(texts(&rest[0]), ["later".into()].into(), "{it}");
        it.fails(json!(["follow", [1, 2, 3], now, 1, 1]), json!(["Invalid"])).await;
    }))
    .await;
}

/// The test would otherwise take the clients' whole timeout, and end in the same way.
#[tokio::test(flavor = "multi_thread")]
async fn a_time_that_cannot_come_within_the_timeout_is_not_waited_for() {
    let cluster = Cluster::start(3).await;
    let tomorrow = cluster.client.now().await.unwrap().time + 86_400_000_000_000;
    let clients = clients(&cluster, TIMEOUT).await;
    let read = json!(["get_at", "alice", "k", tomorrow.to_string()]);
    let all = join_all(clients.iter().map(|it| it.fails(read.clone(), json!(["NotYet"]))));
    tokio::time::timeout(TIMEOUT / 2, all).await.expect("a client has waited for tomorrow");
}

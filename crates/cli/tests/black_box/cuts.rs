//! `Now`, and cuts at one ledger time.

use crate::harness::{Cluster, GROUPS, account_in, find, request};
use quillmark_client::{Error, Op};

#[tokio::test]
async fn now_covers_every_answered_write_and_needs_a_majority() {
    let (mut cluster, mut latest) = (Cluster::start(3).await, 0);
    for group in 0..GROUPS {
        let write = request(&account_in(group, "shop"), [Op::add("balance", 1, None)]);
        latest = latest.max(cluster.client.request(write).await.time);
    }
    let mut times = vec![latest];
    for node in [1, 2] {
        times.push(find("it answers", async || cluster.client.now().await.ok()).await.time);
        cluster.kill(node).await;
    }
    assert!(latest > 0 && times.is_sorted_by(|earlier, later| earlier < later), "{times:?}");
    assert_eq!(cluster.client.now().await, Err(Error::Unavailable));
}

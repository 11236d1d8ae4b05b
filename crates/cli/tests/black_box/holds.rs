//! Holds on history that a node does not know of.

use crate::harness::{Cluster, account_in, until};
use quillmark_client::{Error, Op};

#[tokio::test]
async fn a_hold_binds_a_leader_that_was_down_when_it_was_taken() {
    let mut cluster = Cluster::start(3).await;
    let group = cluster.group_led_by(2);
    let account = account_in(group, "held");
    let write = async || {
        cluster.client.execute(account.clone(), [Op::add("n", 1, None)]).await.unwrap().time
    };
    let (held, last) = (write().await, write().await);
    cluster.kill(2).await;
    until("it is held", async || cluster.client.hold_history(held).await.is_ok()).await;
    cluster.restart(2).await;
    cluster.await_leader(2, group).await;

    let expire = format!("history expire --through {last} --yes");
    until("it is noted", async || cluster.shell(&expire).await.is_success()).await;
    let at = async |time| cluster.client.get_at(account.clone(), "n", time).await;
    until("the first change expires", async || at(held - 1).await == Err(Error::TooOld)).await;
    assert_eq!(at(held).await, Ok(Some("1".into())));
}

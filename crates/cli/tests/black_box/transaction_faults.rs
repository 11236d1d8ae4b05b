//! Payments while nodes die, pause and are cut off.

use crate::{
    harness::{Cluster, GROUPS, Payments, account_in, until},
    transactions::{balances, post, result, transact},
};

/// Makes payments before, during and after `fault`, of which nothing may be left open.
async fn pay_through(mut cluster: Cluster, fault: impl AsyncFnOnce(&mut Cluster)) {
    Payments::around(&mut cluster, async |cluster, _| fault(cluster).await).await;
    for node in cluster.nodes.running() {
        for gauge in ["transactions_open", "step_bytes", "disk_reserved_bytes"] {
            until(gauge, async || cluster.count(node, gauge).await == 0).await;
        }
    }
}

#[tokio::test]
async fn payments_stay_whole_when_their_coordinator_is_killed() {
    pay_through(Cluster::start(5).await, async |cluster| cluster.kill(1).await).await;
}

#[tokio::test]
async fn payments_stay_whole_when_every_node_restarts() {
    pay_through(Cluster::start(3).await, async |cluster| cluster.restart_all().await).await;
}

#[tokio::test]
async fn payments_under_standing_prepares_stay_whole_when_their_holder_is_killed() {
    let mut cluster = Cluster::start(3).await;
    Payments::sale(&mut cluster, async |cluster, payments| {
        let count = async || cluster.count(1, "standing_payments_total").await;
        until("payments take one entry", async || count().await > 100).await;
        payments.assert_conserved(cluster).await;
        cluster.kill(1).await;
    })
    .await;
    for node in cluster.nodes.running() {
        until("all have ended", async || cluster.count(node, "standing_prepares").await == 0).await;
    }
}

/// One that prefers the first of `nodes`, and has the others as its followers.
fn group_on(cluster: &Cluster, nodes: [u32; 3]) -> u64 {
    let map = cluster.client.map();
    let fits = |held: &[u32]| held[0] == nodes[0] && held.iter().all(|it| nodes.contains(it));
    (0..GROUPS).find(|&group| fits(map.nodes_of(group))).unwrap()
}

#[tokio::test]
async fn two_leaders_that_cannot_reach_each_other_make_payments_through_a_third_node() {
    let cluster = Cluster::launch(5, |it| it.proxied = true).await;
    cluster.shell("cluster wait").await.succeeds();
    cluster.nodes.network().cut(1, 2);
    cluster.nodes.network().cut(2, 1);
    let accounts =
        [[1, 3, 4], [2, 4, 5], [2, 1, 3]].map(|it| account_in(group_on(&cluster, it), "account"));
    for _ in 0..10 {
        let legs = accounts.each_ref().map(|account| post(account, 1, None));
        result(cluster.client.request(transact(legs)).await);
        until("the cut is noticed", async || cluster.count(1, "peers_down").await > 0).await;
    }
    assert_eq!(balances(&cluster, &accounts).await, [10; 3]);
}

/// With an account that each node leads. Only the step links are singled out, which byte 8 of a hello tells.
async fn cluster_with_step_links_singled_out() -> (Cluster, [String; 3]) {
    let cluster = Cluster::launch(3, |it| it.proxied = true).await;
    cluster.nodes.network().single_out(|hello| hello.get(8) == Some(&3));
    cluster.shell("cluster wait").await.succeeds();
    let accounts = [1, 2, 3].map(|node| account_in(cluster.group_led_by(node), "account"));
    (cluster, accounts)
}

async fn pay_each(cluster: &Cluster, accounts: &[String; 3]) {
    let legs = accounts.each_ref().map(|account| post(account, 1, None));
    result(cluster.client.request(transact(legs)).await);
}

#[tokio::test]
async fn main_links_that_stall_at_a_proxy_are_dialed_afresh() {
    let (cluster, accounts) = cluster_with_step_links_singled_out().await;
    let failures = cluster.count(1, "peer_link_failures_total").await;
    cluster.nodes.network().stall_peer_connections();
    until("a link is given up", async || {
        cluster.count(1, "peer_link_failures_total").await > failures
    })
    .await;
    cluster.shell("cluster wait").await.succeeds();
    pay_each(&cluster, &accounts).await;
    assert_eq!(balances(&cluster, &accounts).await, [1; 3]);
}

#[tokio::test]
async fn payments_take_the_main_links_until_step_links_can_be_dialed() {
    let (cluster, accounts) = cluster_with_step_links_singled_out().await;
    cluster.nodes.network().cut_singled_out();
    for _ in 0..10 {
        pay_each(&cluster, &accounts).await;
    }
    assert_eq!(balances(&cluster, &accounts).await, [10; 3]);
    assert_eq!(cluster.count(1, "step_links").await, 0);

    cluster.nodes.network().heal_all();
    let has_step_link = async || {
        pay_each(&cluster, &accounts).await;
        cluster.count(1, "step_links").await > 0
    };
    until("a step link is in use", has_step_link).await;
}

#[tokio::test]
async fn payments_take_the_main_links_when_step_links_stall() {
    let (cluster, accounts) = cluster_with_step_links_singled_out().await;
    pay_each(&cluster, &accounts).await;
    until("a step link is in use", async || cluster.count(1, "step_links").await > 0).await;
    cluster.nodes.network().cut_singled_out();
    for _ in 0..9 {
        pay_each(&cluster, &accounts).await;
    }
    assert_eq!(balances(&cluster, &accounts).await, [10; 3]);
}

#[tokio::test]
async fn an_intent_whose_home_has_no_majority_is_reported_keeps_its_room_and_stops_no_payment() {
    let mut cluster = Cluster::start(5).await;
    let [home, away, third] = [[1, 2, 3], [4, 5, 1], [5, 4, 1]].map(|it| group_on(&cluster, it));
    let accounts = [home, away, third].map(|group| account_in(group, "account"));
    let [payer, shop, other] = &accounts;
    // Unless node 1 gets the payment before it misses its followers, it turns it away.
    let (payment, stuck) = loop {
        cluster.shell("cluster wait").await.succeeds();
        cluster.await_leader(1, home).await;
        let (payment, node) =
            (transact([post(payer, -5, None), post(shop, 5, None)]), cluster.connect(1).await);
        cluster.pause(2).await;
        cluster.pause(3).await;
        let sent = payment.clone();
        let stuck = tokio::spawn(async move { crate::harness::pipeline(&node, sent).await });
        let is_reported = async || cluster.count(4, "stuck_groups").await == 1;
        let has_ended =
            async || stuck.is_finished() && cluster.count(4, "disk_reserved_bytes").await == 0;
        until("it is stuck, or has ended", async || is_reported().await || has_ended().await).await;
        if is_reported().await {
            break (payment, stuck);
        }
        [2, 3].into_iter().for_each(|node| cluster.nodes.resume(node).unwrap());
    };
    let status = cluster.shell_within("status", "2s").await;
    assert!(
        status.stdout().contains(&format!("node 4's groups, such as {away}.")),
        "{}",
        status.stdout()
    );
    until("a follower reserves room", async || cluster.count(5, "disk_reserved_bytes").await > 0)
        .await;
    result(cluster.client.request(transact([post(other, -1, None), post(shop, 1, None)])).await);

    [2, 3].into_iter().for_each(|node| cluster.nodes.resume(node).unwrap());
    stuck.await.unwrap().unwrap();
    result(cluster.client.request(payment).await);
    assert_eq!(balances(&cluster, &accounts).await, [-5, 6, -1]);
    until("nothing is stuck", async || cluster.count(4, "stuck_groups").await == 0).await;
}

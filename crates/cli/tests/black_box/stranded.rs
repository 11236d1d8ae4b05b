//! Transactions that wait for a group which has no copy left.

use crate::{
    harness::{Cluster, account_among, pipeline, run, until},
    revival::destroy,
    transactions::{balances, post, transact},
};
use futures::TryStreamExt;
use quillmark_proto::{EndIntentRequest, Intent};
use std::fs;

/// Enough for every order of every three nodes out of six.
const GROUPS: u64 = 120;

fn account_on(cluster: &Cluster, nodes: [u32; 3], prefix: &str) -> (u64, String) {
    let group = (0..GROUPS).find(|&it| cluster.client.map().nodes_of(it) == nodes).unwrap();
    (group, account_among(GROUPS, group, prefix))
}

async fn intents_on(cluster: &Cluster, node: u32) -> Vec<Intent> {
    let listed = cluster
        .connect(node)
        .await
        .admin()
        .list_intents(quillmark_proto::ListIntentsRequest::default())
        .await;
    listed.map(|it| it.into_inner().intents).unwrap_or_default()
}

#[tokio::test]
async fn the_intents_of_a_lost_home_are_shown_and_end_as_the_operator_says_and_no_export_hides_them()
 {
    let mut cluster = Cluster::launch(6, |it| it.groups = GROUPS).await;
    let [(home, payer), (paid, shop), (_, fees)] =
        [([4, 5, 6], "payer"), ([1, 2, 3], r"CORP\shop"), ([2, 1, 3], "fees")]
            .map(|it| account_on(&cluster, it.0, it.1));
    // Unless node 4 gets the payments before it misses its followers, it turns them away.
    let held = loop {
        cluster.shell("cluster wait").await.succeeds();
        cluster.await_leader(4, home).await;
        for account in [&shop, &fees] {
            cluster.client.put(account.clone(), "balance", "0").await.unwrap();
        }
        let nodes = [cluster.connect(4).await, cluster.connect(4).await];
        cluster.pause(5).await;
        cluster.pause(6).await;
        let sent = Vec::from_iter(nodes.into_iter().zip([30, 500]).map(|(node, amount)| {
            let payment = transact([
                post(&payer, -amount - 1, None),
                post(&shop, amount, None),
                post(&fees, 1, None),
            ]);
            tokio::spawn(async move { pipeline(&node, payment).await })
        }));
        let has_come_to_rest = async |node| {
            cluster.count(node, "stuck_groups").await > 0
                || sent.iter().all(|it| it.is_finished())
                    && intents_on(&cluster, node).await.is_empty()
        };
        until("they are stuck, or have ended", async || {
            has_come_to_rest(1).await && has_come_to_rest(2).await
        })
        .await;
        let held = intents_on(&cluster, 1).await;
        if held.len() == 2 && intents_on(&cluster, 2).await.len() == 2 {
            break held;
        }
        [5, 6].into_iter().for_each(|node| cluster.nodes.resume(node).unwrap());
        futures::future::join_all(sent).await;
    };
    let is_large = |it: &Intent| it.transact.as_ref().unwrap().legs == [post(&shop, 500, None)];
    let Intent { group, request_id, born, coordinator, .. } =
        held.into_iter().find(is_large).unwrap();
    let id = String::from_iter(request_id.iter().map(|it| format!("{it:02x}")));
    let early = EndIntentRequest { group, request_id, born, coordinator, votes: Vec::new() };
    let refusal = cluster.connect(1).await.admin().end_intent(early).await.unwrap_err();
    assert!(refusal.message().contains("can still decide"), "{refusal}");
    let export = format!("export --group {paid} --node 1");
    cluster.shell_within(&export, "3s").await.fails_with("undecided transactions");

    destroy(&mut cluster, [4, 5, 6]).await;
    fs::write(cluster.path("answers"), "yes\nno\n").unwrap();
    let answers = fs::File::open(cluster.path("answers")).unwrap();
    let recovered = run(cluster.command("cluster recover").stdin(answers)).await;
    assert!(
        recovered.stdout().contains(&format!(": on '{shop}' add 'balance' 30\n")),
        "{recovered:?}"
    );
    recovered.fails_with("no copy left");
    cluster.shell("cluster intents --yes --undo 00").await.fails_with("no transaction with the id");
    cluster.shell(&format!("cluster intents --yes --undo {id}")).await.succeeds();

    assert_eq!(balances(&cluster, &[shop.clone(), fees.clone()]).await, [30, 1]);
    assert!(cluster.shell(&export).await.succeeds().contains(r#""value":"30""#));
    let last_time = async |account| {
        let changes: Vec<_> =
            cluster.client.statement(account, <_>::default()).try_collect().await.unwrap();
        changes.last().unwrap().time
    };
    assert_eq!(last_time(shop).await, last_time(fees).await);
}

#[tokio::test]
async fn an_inherited_intent_whose_third_group_is_lost_ends_as_the_payers_leg_did() {
    let mut cluster = Cluster::launch(6, |it| it.groups = GROUPS).await;
    let [(home, payer), (_, shop), (_, fees)] =
        [([1, 2, 6], "payer"), ([3, 4, 5], "shop"), ([4, 5, 6], "fees")]
            .map(|it| account_on(&cluster, it.0, it.1));
    let accounts = [payer.clone(), shop.clone()];
    // Unless node 1 gets the payment before it misses its followers, it turns it away.
    let mut is_held = false;
    while !is_held {
        cluster.shell("cluster wait").await.succeeds();
        cluster.await_leader(1, home).await;
        for account in [&shop, &fees, &payer] {
            cluster.client.put(account.clone(), "balance", "0").await.unwrap();
        }
        let node = cluster.connect(1).await;
        cluster.pause(2).await;
        cluster.pause(6).await;
        let legs = [post(&payer, -10, None), post(&shop, 9, None), post(&fees, 1, None)];
        let sent = tokio::spawn(async move { pipeline(&node, transact(legs)).await });
        until("it is stuck, or has ended", async || {
            is_held = !intents_on(&cluster, 3).await.is_empty();
            is_held || sent.is_finished()
        })
        .await;
        if is_held {
            cluster.kill(3).await;
        }
        [2, 6].into_iter().for_each(|node| cluster.nodes.resume(node).unwrap());
        _ = sent.await.unwrap();
    }
    // A home forgets a decision with the next transaction after all groups have followed it.
    balances(&cluster, &[payer.clone(), shop, fees.clone()]).await;
    for _ in 0..3 {
        cluster.served_by(1, transact([post(&payer, -1, None), post(&fees, 1, None)])).await;
    }
    let before = balances(&cluster, &accounts).await;

    cluster.pause(4).await;
    cluster.pause(5).await;
    cluster.nodes.restart(3).await.unwrap();
    destroy(&mut cluster, [4, 5, 6]).await;
    cluster.shell("cluster recover --yes").await.fails_with("no copy left");
    cluster.shell("cluster intents").await.succeeds();
    assert_eq!(balances(&cluster, &accounts).await, before);
}

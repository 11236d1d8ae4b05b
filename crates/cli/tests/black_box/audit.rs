//! What `cluster recover` does to payments, and how `audit` finds that.

use crate::backup::replace;
use crate::harness::{Cluster, GROUPS, account_in, scratch, until};
use crate::revival::destroy;
use crate::scrub::await_all_alike;
use crate::transactions::{post, transact};
use quillmark_client::{Leg, Op, Transfer};
use quillmark_proto::{
    Change, InjectFaultRequest, KeyChange, ListSurvivorsRequest, MakeLateLegRequest,
};

/// An account in a group that these nodes hold, and that the first of them leads.
fn account_on(cluster: &Cluster, nodes: [u32; 3], prefix: &str) -> (u64, String) {
    let map = cluster.client.map();
    let fits = |it: &[u32]| it[0] == nodes[0] && nodes.iter().all(|node| it.contains(node));
    let group = (0..GROUPS).find(|&it| fits(map.nodes_of(it))).unwrap();
    (group, account_in(group, prefix))
}

const HOUR: u64 = 3_600_000_000_000;

/// A cluster in which a forced recovery has cost the shop a credit of 30, after one of 5 that it has kept.
/// Also returns the payer, the shop, and the ledger time at the recovery, which is an hour ahead of the clocks.
async fn lose_a_credit() -> (Cluster, [String; 2], u64) {
    let mut cluster = Cluster::start_with(5, &["--allow-fault-injection"]).await;
    let [(_, payer), (_, shop)] =
        [([2, 3, 4], "payer"), ([4, 5, 1], "shop")].map(|it| account_on(&cluster, it.0, it.1));
    let client = cluster.client.clone();
    let pay = async |amount: i64, memo| {
        client
            .transact([post(&payer, -amount, None), post(&shop, amount, None)], memo)
            .await
            .unwrap();
        client.get(shop.clone(), "balance").await.unwrap();
    };
    pay(5, "kept").await;
    cluster.shell("cluster wait").await.succeeds();
    cluster.kill(1).await;
    pay(30, "lost").await;
    assert_eq!(cluster.shell("audit").await.succeeds(), "");
    let heard = client.now().await.unwrap().time + HOUR;
    cluster.pause(4).await;
    cluster.pause(5).await;
    cluster.restart(1).await;
    destroy(&mut cluster, [4, 5]).await;
    cluster.push_ledger_time(2, heard).await;
    assert!(cluster.shell("cluster recover --yes").await.succeeds().contains("`quillmark audit`"));
    (cluster, [payer, shop], heard)
}

#[tokio::test]
async fn a_payment_that_a_recovery_has_cost_a_leg_is_listed_and_the_revived_group_has_a_later_time()
{
    let (cluster, [payer, shop], heard) = lose_a_credit().await;
    let client = &cluster.client;
    let read = client.execute(shop.clone(), [Op::get("balance")]).await.unwrap();
    assert!(read.results[0].value == Some("5".into()) && read.time > heard, "{read:?}");

    assert_eq!(cluster.shell("trial-balance").await.succeeds(), "-30\n");
    let audit = cluster.shell("audit").await;
    let change: serde_json::Value = serde_json::from_str(audit.stdout()).unwrap();
    assert!(change["account"] == *payer && change["memo"] == "lost", "{change}");
    audit.fails_with("1 transactions lack a leg");
    assert_eq!(cluster.shell(&format!("audit --after {heard}")).await.succeeds(), "");

    cluster.shell("audit --repair").await.fails_with("nothing was changed");
    let repaired = cluster.shell("audit --repair --yes").await.succeeds();
    assert!(repaired.starts_with("complete ") && repaired.lines().count() == 1, "{repaired}");
    assert_eq!(cluster.shell("audit --repair --yes").await.succeeds(), "");
    assert_eq!(client.get(shop.clone(), "balance").await.unwrap(), Some("35".into()));
    assert_eq!(cluster.shell("trial-balance").await.succeeds(), "0\n");
}

/// Bug 950.
#[tokio::test]
async fn a_leg_of_which_only_the_history_is_lost_is_neither_made_again_nor_taken_for_undone() {
    let cluster = Cluster::start_with(3, &["--scrub-every=0s", "--allow-fault-injection"]).await;
    let [payer, shop, other_payer, other_shop] = [0, 1, 2, 3].map(|it| account_in(it, "party"));
    for (from, to) in [(&payer, &shop), (&other_payer, &other_shop)] {
        cluster.client.transact([post(from, -5, None), post(to, 5, None)], "").await.unwrap();
    }
    assert_eq!(cluster.shell("audit").await.succeeds(), "");
    for group in [1, 2] {
        await_all_alike(&cluster, &[1, 2, 3], group).await;
        for node in 1..=3 {
            let fault = InjectFaultRequest { drop_page_group: Some(group), ..<_>::default() };
            cluster.inject(node, fault).await;
        }
        cluster.shell(&format!("cluster mend {group} --accept --yes")).await.succeeds();
        await_all_alike(&cluster, &[1, 2, 3], group).await;
    }
    let changes_nothing = async |cluster: &Cluster| {
        let repair = cluster.shell("audit --repair --yes").await;
        for account in [&shop, &other_shop] {
            let balance = cluster.client.get(account.clone(), "balance").await.unwrap();
            assert_eq!(balance, Some("5".into()), "{}", repair.stdout());
        }
        repair.fails_with("2 transactions are not whole");
    };
    changes_nothing(&cluster).await;

    let directory = scratch();
    cluster.shell(&format!("backup {}", directory.path().display())).await.succeeds();
    let cluster = replace(cluster, 3, GROUPS).await;
    cluster.shell(&format!("restore --no-wait {}", directory.path().display())).await.succeeds();
    changes_nothing(&cluster).await;
}

/// Bug 901.
#[tokio::test]
async fn a_payment_that_its_revived_payer_has_lost_is_reversed_whatever_the_rules_and_can_be_made_again()
 {
    let mut cluster = Cluster::start_with(5, &[]).await;
    let [(_, shop), (_, payer)] =
        [([2, 3, 4], "shop"), ([4, 5, 1], "payer")].map(|it| account_on(&cluster, it.0, it.1));
    let client = cluster.client.clone();
    for (account, floor) in [(&payer, None), (&shop, Some(0))] {
        let open = Leg::new(account.clone(), [Op::open_account("EUR", floor)]);
        client.transact([open], "").await.unwrap();
    }
    let pay = async |key, amount| {
        let transfer = Transfer::new(payer.clone(), shop.clone(), amount).currency("EUR");
        client.transfer(key, &transfer).await.unwrap();
        client.get(shop.clone(), "balance").await.unwrap().unwrap()
    };
    pay("kept", 5).await;
    cluster.shell("cluster wait").await.succeeds();

    let keys = vec![KeyChange { key: "balance".into(), delta: Some(1), ..<_>::default() }];
    let (account, first_account) = (shop.clone().into(), payer.clone().into());
    let request_id = vec![1; 16].into();
    let gift =
        Change { account, first_account, request_id, keys, time: 1, accounts: 2, ..<_>::default() };
    for (accounts, why) in [(2, "has been revived"), (1 << 20, "no leg")] {
        let order = MakeLateLegRequest { change: Some(Change { accounts, ..gift.clone() }) };
        let refusal = cluster.connect(2).await.admin().make_late_leg(order).await.unwrap_err();
        assert!(refusal.message().contains(why), "{refusal}");
    }

    cluster.kill(1).await;
    assert_eq!(pay("lost", 30).await, "35");
    assert_eq!(cluster.shell("audit").await.succeeds(), "");
    cluster.pause(4).await;
    cluster.pause(5).await;
    cluster.restart(1).await;
    destroy(&mut cluster, [4, 5]).await;
    cluster.shell("cluster recover --yes").await.succeeds();
    cluster.shell("cluster wait").await.succeeds();
    let repaired = cluster.shell("audit --repair --yes").await.succeeds();
    assert!(repaired.starts_with("reverse ") && repaired.lines().count() == 1, "{repaired}");
    assert_eq!(pay("lost", 30).await, "35");
    assert_eq!(client.get(payer.clone(), "balance").await.unwrap(), Some("-35".into()));
}

#[tokio::test]
async fn a_recovery_lists_the_survivors_intents_and_they_end_though_the_group_has_one_voter() {
    lists_intents(false).await;
}

#[tokio::test]
async fn it_lists_them_though_the_survivor_has_crashed() {
    lists_intents(true).await;
}

async fn lists_intents(has_crashed: bool) {
    let mut cluster = Cluster::start_with(3, &["--inject-fsync-delay=100ms"]).await;
    let [(home, payer), (_, shop)] =
        [([1, 2, 3], "payer"), ([2, 1, 3], "shop")].map(|it| account_on(&cluster, it.0, it.1));
    let (client, node) = (cluster.client.clone(), cluster.connect(1).await);
    let question = ListSurvivorsRequest { groups: vec![home], with_intents: true, start: 0 };
    // A payment goes with every entry, so that whichever is the last to be committed leaves an intent.
    let pay = until("for ever", async || {
        client.submit(transact([post(&payer, -30, None), post(&shop, 30, None)]), drop);
        false
    });
    let strand = async {
        until("there are intents", async || {
            let listed = node.admin().list_survivors(question.clone()).await.unwrap().into_inner();
            listed.survivors.iter().any(|it| !it.intents.is_empty())
        })
        .await;
        cluster.pause(2).await;
        cluster.pause(3).await;
    };
    tokio::select! {
        () = pay => {}
        () = strand => {}
    }
    if has_crashed {
        cluster.kill(1).await;
        cluster.restart(1).await;
    }
    destroy(&mut cluster, [2, 3]).await;
    let said = cluster.shell("cluster recover --yes").await.succeeds();
    let legs = format!("on '{payer}' add 'balance' -30 on '{shop}' add 'balance' 30");
    assert!(said.contains(&legs), "no intent is listed: {said}");
    let (sum, audit) =
        (cluster.shell("trial-balance").await.succeeds(), cluster.shell("audit").await);
    let changes =
        audit.stdout().lines().map(|it| serde_json::from_str::<serde_json::Value>(it).unwrap());
    let lone: i64 = changes.map(|it| it["keys"][0]["delta"].as_i64().unwrap()).sum();
    assert_eq!(sum, format!("{lone}\n"));
}

/// Bug 951. The audit begins between the payment and its late leg, and so sees that leg alone.
#[tokio::test]
async fn a_late_leg_is_not_reversed_after_a_restore_though_ledger_time_is_ahead_of_the_clocks() {
    let (cluster, [_, shop], heard) = lose_a_credit().await;
    cluster.shell("cluster wait").await.succeeds();
    assert!(cluster.shell("audit --repair --yes").await.succeeds().starts_with("complete "));
    let changes_nothing = async |cluster: &Cluster| {
        let after = heard - HOUR / 2;
        let repair = cluster.shell(&format!("audit --repair --yes --after {after}")).await;
        let balance = cluster.client.get(shop.clone(), "balance").await.unwrap();
        assert_eq!(balance, Some("35".into()), "{}", repair.stdout());
        repair.fails_with("1 transactions are not whole");
    };
    changes_nothing(&cluster).await;

    let directory = scratch();
    cluster.shell(&format!("backup {}", directory.path().display())).await.succeeds();
    let cluster = replace(cluster, 3, GROUPS).await;
    cluster.shell(&format!("restore --no-wait {}", directory.path().display())).await.succeeds();
    changes_nothing(&cluster).await;
}

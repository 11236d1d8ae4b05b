//! What `Transact` and `Statement` mean, and who may send what.

use crate::harness::{Cluster, account_in, pipeline, request, until};
use quillmark_client::Op;
use quillmark_proto::{
    Leg, OpResult, Reply, Request, Statement, Transact, aborted, op::Kind, refusal::Reason,
    reply::Outcome, unix_micros,
};

pub(crate) fn transact(legs: impl Into<Vec<Leg>>) -> Request {
    let legs = legs.into();
    Request {
        account: legs[0].account.clone(),
        ops: vec![Kind::Transact(Transact { legs, memo: "".into(), ..<_>::default() }).into()],
        request_id: rand::random::<[u8; 16]>().to_vec().into(),
        deadline_unix_micros: unix_micros() + 55_000_000,
        ..Request::default()
    }
}

pub(crate) fn post(account: &str, delta: i64, floor: Option<i64>) -> Leg {
    Leg::new(account.to_owned(), [Op::add("balance", delta, floor)])
}

pub(crate) fn result(reply: Reply) -> OpResult {
    let Some(Outcome::Done(mut done)) = reply.outcome else { panic!("{reply:?}") };
    done.results.remove(0)
}

/// At one instant.
pub(crate) async fn balances(cluster: &Cluster, accounts: &[String]) -> Vec<i64> {
    let legs = Vec::from_iter(accounts.iter().map(|it| Leg::new(it.clone(), [Op::get("balance")])));
    let found = result(cluster.client.request(transact(legs)).await).legs;
    let number = |text: &[u8]| str::from_utf8(text).unwrap().parse().unwrap();
    found.iter().map(|leg| leg.results[0].value.as_deref().map_or(0, number)).collect()
}

#[tokio::test]
async fn a_payment_runs_once_in_all_its_accounts_or_in_none_and_their_statements_show_it() {
    let cluster = Cluster::start_secure().await;
    let accounts = [1, 2, 3].map(|node| account_in(cluster.group_led_by(node), "account"));
    let [payer, shop, fees] = &accounts;
    cluster.client.add(payer.clone(), "balance", 100, None).await.unwrap();
    let payment = transact([post(payer, -61, Some(0)), post(shop, 60, None), post(fees, 1, None)]);
    let time = cluster.client.request(payment.clone()).await.time;
    assert_ne!(time, 0);
    for node in 1..=3 {
        let again = cluster.connect(node).await.ledger().execute(payment.clone()).await;
        assert_eq!(again.unwrap().into_inner().time, time);
    }

    let refund = transact([post(payer, 61, None), post(shop, -61, Some(0))]);
    let Some(Outcome::Aborted(aborted)) = cluster.client.request(refund).await.outcome else {
        panic!("the shop was overdrawn");
    };
    assert_eq!((aborted.leg, aborted.reason()), (1, aborted::Reason::BelowFloor));
    assert_eq!(balances(&cluster, &accounts).await, [39, 60, 1]);

    for (account, balance) in accounts.iter().zip(["39", "60", "1"]) {
        let newest = Statement { limit: 1, reverse: true, ..Statement::default() };
        let reply =
            cluster.client.request(request(account, [Kind::Statement(newest).into()])).await;
        let change = result(reply).statement.unwrap().changes.remove(0);
        assert_eq!((change.time, change.accounts), (time, 3));
        assert_eq!(change.keys[0].value, Some(balance.into()));
    }
}

#[tokio::test]
async fn a_transaction_that_any_node_forwards_runs_at_its_first_try() {
    let cluster = Cluster::start_with(3, &["--inject-fsync-delay", "30ms"]).await;
    for node in 1..=3 {
        let legs = [1, 2, 3].map(|leader| {
            let account = account_in(cluster.group_led_by(leader), "account");
            Leg::new(account, [Op::put(format!("by {node}"), "1")])
        });
        let reply = cluster.connect(node).await.ledger().execute(transact(legs)).await;
        result(reply.unwrap().into_inner());
    }
}

#[tokio::test]
async fn a_client_that_sends_a_step_is_denied_even_without_tls() {
    let cluster = Cluster::start(3).await;
    let (node, step) = (cluster.connect(1).await, request("a", [Kind::Step("any".into()).into()]));
    let reply = pipeline(&node, step.clone()).await.unwrap();
    assert_eq!(reply.refusal().unwrap().reason(), Reason::Denied);
    assert_eq!(
        node.ledger().execute(step).await.unwrap_err().code(),
        tonic::Code::PermissionDenied
    );
}

#[tokio::test]
async fn a_transaction_beyond_a_limit_or_malformed_is_invalid_and_changes_nothing() {
    let cluster = Cluster::start(3).await;
    let accounts = Vec::from_iter((0..17).map(|group| account_in(group, "account")));
    let posts = Vec::from_iter(accounts.iter().map(|account| post(account, 1, None)));
    let second = |ops| transact([posts[0].clone(), Leg::new(accounts[1].clone(), ops)]);
    let valid = transact(&posts[..16]);
    let node = cluster.connect(cluster.client.map().nodes_of(0)[0]).await;
    for (invalid, words) in [
        (transact(posts.clone()), "1 to 16 legs"),
        (transact([&posts[..1], &vec![Leg::default(); 100_000]].concat()), "1 to 16 legs"),
        (transact([&posts[..2], &posts[..1]].concat()), "leg 2: an earlier leg has the same"),
        (second(vec![]), "leg 1 has no operation"),
        (second(vec![Op::delete("")]), "leg 1, operation 0: a key"),
        (second(vec![Op::delete("key"); 256]), "1 to 256 operations"),
        (second(vec![Op::get("key")]), "no Get or Scan"),
        (
            second([&[Op::delete("key")], &valid.ops[..]].concat()),
            "leg 1, operation 1: a leg holds only",
        ),
        (second(vec![Kind::Step("any".into()).into()]), "leg 1, operation 0: a leg holds only"),
        (Request { request_id: "".into(), ..valid.clone() }, "needs a request id"),
        (
            Request { ops: [&valid.ops[..], &[Op::get("key")]].concat(), ..valid.clone() },
            "only operation",
        ),
    ] {
        let reply = pipeline(&node, invalid.clone()).await.unwrap();
        let status = node.ledger().execute(invalid).await.unwrap_err();
        for refusal in [reply.refusal().unwrap().clone(), status.into()] {
            assert!(
                refusal.reason() == Reason::Invalid && refusal.message.contains(words),
                "{refusal:?}"
            );
        }
    }
    result(cluster.client.request(valid).await);
    assert_eq!(balances(&cluster, &accounts[..16]).await, [1; 16]);
}

#[tokio::test]
async fn the_wait_for_other_groups_does_not_count_towards_a_nodes_latency() {
    let cluster = Cluster::start(3).await;
    let timed = async || {
        let stages = cluster.inspect(1).await.stages.into_iter();
        stages.filter(|it| it.stage == "total").flat_map(|it| it.counts).sum::<u64>()
    };
    let [payer, shop] = [1, 2].map(|node| account_in(cluster.group_led_by(node), "account"));
    let before = timed().await;
    result(cluster.served_by(1, transact([post(&payer, -1, None), post(&shop, 1, None)])).await);
    assert_eq!(timed().await, before);
    cluster.served_by(1, request(&payer, [Op::put("plain", "write")])).await;
    until("the plain write is timed", async || timed().await > before).await;
}

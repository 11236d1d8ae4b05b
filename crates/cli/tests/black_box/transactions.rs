//! What `Transact` and `Statement` mean, and who may send what.

use crate::harness::{Cluster, account_in, pipeline, request};
use quillmark_client::Op;
use quillmark_proto::{
    Leg, OpResult, Reply, Request, Statement, Transact, aborted, op::Kind, refusal::Reason,
    reply::Outcome, unix_micros,
};

pub(crate) fn transact(legs: impl Into<Vec<Leg>>) -> Request {
    let legs = legs.into();
    Request {
        account: legs[0].account.clone(),
        ops: vec![Kind::Transact(Transact { legs, memo: "".into() }).into()],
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

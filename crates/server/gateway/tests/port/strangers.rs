//! Calls that name a cluster.

use crate::{
    execute::{cluster, execute, patient, redirect},
    harness::*,
};
use quillmark_proto::{
    cluster_client::ClusterClient, ledger_client::LedgerClient, refusal::Reason::NotLeader, *,
};

#[tokio::test]
async fn a_call_that_names_another_cluster_is_refused_unread() {
    let mut port = Port::open().await;
    let channel = ClusterName::new("ours").on(port.channel());
    let (mut ledger, mut map) = (LedgerClient::new(channel.clone()), ClusterClient::new(channel));
    for own in ["theirs", ""] {
        *port.node.cluster.lock() = own.into();
        let batches = futures::stream::iter([RequestBatch { requests: vec![patient()] }]);
        let refused = ledger.pipeline(batches).await.map(drop).unwrap_err();
        let named = refused.metadata().get(CLUSTER_HEADER);
        assert_eq!(named.map_or("", |name| name.to_str().unwrap()), own);
        assert_eq!(refusal(Err::<(), _>(refused)), Some(NotLeader));
        assert_eq!(refusal(ledger.execute(patient()).await), Some(NotLeader));
        assert_eq!(refusal(map.get_map(GetMapRequest::default()).await), Some(NotLeader));
        assert_eq!(map.get_status(GetStatusRequest::default()).await.is_ok(), own.is_empty());
    }
    assert!(port.submitted.is_empty());

    *port.node.cluster.lock() = "ours".into();
    tokio::spawn(async move { ledger.execute(patient()).await });
    port.take().await;
    execute(port.channel(), patient());
    port.take().await;
}

#[tokio::test]
async fn a_request_is_not_forwarded_to_another_cluster() {
    let [mut first, mut second, _] = cluster().await;
    *first.node.cluster.lock() = "ours".into();
    *second.node.cluster.lock() = "theirs".into();
    let call = execute(first.channel(), patient());
    redirect(&mut first, 2).await;
    tokio::select! {
        (_, ticket) = first.take() => ticket.reply(done()),
        _ = second.take() => panic!("it reached the other cluster"),
    }
    call.await.unwrap().unwrap();
}

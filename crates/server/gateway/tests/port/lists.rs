//! No caller's list holds up the probes.

use crate::harness::*;
use quillmark_proto::{
    Census, GetCensusRequest, GetHealthRequest, admin_client::AdminClient, refusal::Reason,
};

#[tokio::test]
async fn a_census_takes_only_so_many_nodes_to_be_stopping_and_looks_for_each_member_once() {
    let port = Port::open().await;
    port.node.censuses.lock().push_back(Census::default());
    let ask = async |stopping| {
        AdminClient::new(port.channel()).get_census(GetCensusRequest { stopping }).await
    };
    assert_eq!(refusal(ask(vec![9; 1_000_000]).await), Some(Reason::Invalid));
    assert_eq!(ask(vec![9, 1, 1]).await.unwrap().into_inner().stopping, [9, 1, 1]);
    assert_eq!(*port.node.stopping.lock().await, [1]);
}

#[tokio::test]
async fn a_survey_waits_for_no_census_of_nodes_that_are_stopping() {
    let port = Port::open().await;
    port.node.censuses.lock().extend(vec![Census::default(); 2]);
    let _holds_it_up = port.node.stopping.lock().await;
    let [mut slow, mut probe] = [port.channel(), port.channel()].map(AdminClient::new);
    tokio::spawn(async move { slow.get_census(GetCensusRequest { stopping: vec![1] }).await });
    soon(async {
        while port.node.censuses.lock().len() > 1 {
            tokio::task::yield_now().await;
        }
    })
    .await;
    soon(probe.get_health(GetHealthRequest::default())).await.unwrap();
}

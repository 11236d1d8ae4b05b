//! Without TLS anyone can send what nodes send, so no such message is taken on trust.

use crate::{
    harness::{Cluster, account_in},
    transactions::post,
};
use quillmark_ledger::{Adoption, ContentChecksum, Expiry, HistoryRpc, Thresholds};
use quillmark_model::ReplicaId;
use quillmark_proto::{
    FeedMessage, MendRequest, Statement, copy_report::Finding, mend_request::Step,
};
use tonic::Code;

#[tokio::test]
async fn no_caller_can_order_a_group_to_expire_its_history() {
    let cluster = Cluster::start(3).await;
    let group = cluster.group_led_by(1);
    let alice = account_in(group, "alice");
    cluster.client.transact([post(&alice, -1, None), post("shop", 1, None)], "").await.unwrap();
    cluster.await_leader(1, group).await;
    let history_rpc = HistoryRpc::Expire(Expiry::through(Thresholds { all: u64::MAX, plain: 0 }));
    let question = quillmark_feed::Question::HistoryRpc { group, history_rpc, heard: 0 };
    let message = FeedMessage {
        encoded: postcard::to_stdvec(&question).unwrap().into(),
        ..FeedMessage::default()
    };
    let answer = cluster.connect(1).await.admin().ask_feed(message).await;
    let all = Statement { limit: 10, ..Statement::default() };
    assert_eq!(cluster.client.statement_page(alice, all).await.unwrap().changes.len(), 1);
    assert_eq!(answer.unwrap_err().code(), Code::FailedPrecondition);
}

#[tokio::test]
async fn no_caller_can_give_sound_copies_other_sums() {
    let cluster = Cluster::start(3).await;
    let group = cluster.group_led_by(1);
    cluster.client.put(account_in(group, "alice"), "key", "1").await.unwrap();
    cluster.await_leader(1, group).await;
    let mut surplus = ContentChecksum::default();
    surplus.add(&[quillmark_model::section::ENTRIES], b"stranger");
    for trusted in [None, Some(ReplicaId(cluster.copy(2, group).await.replica))] {
        let adoption =
            postcard::to_stdvec(&Adoption { after: 1, surplus, trusted }).unwrap().into();
        let request = MendRequest { group, step: Step::Propose.into(), adoption };
        let refusal = cluster.connect(1).await.admin().mend(request).await.unwrap_err();
        assert_eq!(refusal.code(), Code::FailedPrecondition);
    }
    cluster.client.put(account_in(group, "alice"), "key", "2").await.unwrap();
    assert_eq!(cluster.hashed_copy(1, group).await.finding(), Finding::Sound);
}

#[tokio::test]
async fn a_question_may_name_only_so_many_groups() {
    let cluster = Cluster::start(3).await;
    let question = quillmark_feed::Question::Close { groups: vec![0; 1_000_000], heard: 0 };
    let message = FeedMessage {
        encoded: postcard::to_stdvec(&question).unwrap().into(),
        ..FeedMessage::default()
    };
    let refusal = cluster.connect(1).await.admin().ask_feed(message).await.unwrap_err();
    assert_eq!(refusal.code(), Code::InvalidArgument);
}

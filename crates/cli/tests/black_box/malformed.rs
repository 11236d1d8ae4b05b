//! A record that the ledger cannot decode costs one copy, and neither a node nor a right answer.

use crate::{
    harness::{Cluster, account_in, request},
    scrub::await_all_alike,
};
use quillmark_client::Op;
use quillmark_proto::{InjectFaultRequest, copy_report::Finding};

#[tokio::test]
async fn a_leader_with_a_malformed_record_of_outcomes_runs_no_write_twice_and_is_repaired() {
    let cluster = Cluster::start_with(3, &["--scrub-every=0s", "--allow-fault-injection"]).await;
    let group = cluster.group_led_by(1);
    let account = account_in(group, "resent");
    let writes = [(); 12].map(|()| request(&account, [Op::add("balance", 1, None)]));
    let mut replies = Vec::new();
    for write in &writes {
        replies.push(cluster.served_by(1, write.clone()).await);
    }
    let before = await_all_alike(&cluster, &[1, 2, 3], group).await;
    cluster.inject(1, InjectFaultRequest { malform_group: Some(group), ..<_>::default() }).await;
    let found = cluster.hashed_copy(1, group).await.finding();
    assert_eq!(found, Finding::Malformed, "it could be sent to another replica");

    for (write, reply) in writes.into_iter().zip(replies) {
        assert_eq!(cluster.served_by(1, write).await, reply);
    }
    assert_eq!(cluster.client.get(account, "balance").await.unwrap().unwrap(), "12");
    let after = await_all_alike(&cluster, &[1, 2, 3], group).await;
    assert_ne!(after[0].copy, before[0].copy);
}

//! A request that is relayed runs at most once, not after it was refused or late, and with no
//! more than its caller's rights.

use crate::harness::{Cluster, GROUPS, account_in, request, until};
use futures::future::join_all;
use quillmark_client::{NodeConnection, Op};
use quillmark_proto::{
    RELAY_HEADER, Refusal, Reply, Request, limits::RESTORE_ACCOUNT, refusal::Reason, unix_micros,
};
use quillmark_tls::{Identity, Role};
use std::{cell::Cell, time::Duration};
use tokio::time::sleep;

const DEADLINE_MICROS: u64 = 1_500_000;

async fn execute(node: &NodeConnection, request: Request, as_relay: bool) -> Reply {
    let mut call = tonic::Request::new(request);
    if as_relay {
        call.metadata_mut().insert(RELAY_HEADER, "1".parse().unwrap());
    }
    let answer = node.ledger().execute(call).await;
    answer.map_or_else(|status| Refusal::from(status).into(), tonic::Response::into_inner)
}

/// Adds 1 to a new key, and returns whether that has run. If the answer leaves that open, a write
/// that comes after the deadline settles it.
async fn add_once(cluster: &Cluster, node: &NodeConnection, account: &str, number: u64) -> bool {
    let mut add = request(account, [Op::add(number.to_string(), 1, None)]);
    let deadline = unix_micros() + DEADLINE_MICROS;
    add.deadline_unix_micros = deadline;
    if number.is_multiple_of(2) {
        add.request_id.clear();
    }
    match execute(node, add, number.is_multiple_of(3)).await.refusal().map(Refusal::reason) {
        None => true,
        Some(Reason::OutcomeUnknown) => {
            until("it is late", async || unix_micros() > deadline).await;
            let ops = [Op::get(number.to_string()), Op::put("later", "")];
            let later = cluster.client.execute(account.to_owned(), ops).await.unwrap();
            later.results[0].value.is_some()
        }
        Some(_) => false,
    }
}

#[tokio::test]
async fn relayed_writes_do_what_their_answers_say_while_links_come_and_go() {
    let cluster = Cluster::launch(4, |it| (it.proxied, it.forwarding_proxied) = (true, true)).await;
    let (node, is_over) = (cluster.connect(4).await, Cell::new(false));
    let write = async |group| {
        let (account, mut have_run) = (account_in(group, "a"), Vec::new());
        while !is_over.get() {
            have_run.push(add_once(&cluster, &node, &account, have_run.len() as u64).await);
            sleep(Duration::from_millis(20)).await;
        }
        (account, have_run)
    };
    let faults = async {
        let network = cluster.nodes.network();
        // While node 4 relays, the way to its relay, or on from there, or back, is held up too.
        for (from, to) in [(4, 2), (2, 4), (2, 1), (1, 2), (3, 4), (3, 1)] {
            network.cut(4, 1);
            network.cut(1, 4);
            sleep(Duration::from_millis(1_200)).await;
            network.cut(from, to);
            sleep(Duration::from_millis(1_800)).await;
            network.heal_all();
        }
        is_over.set(true);
    };
    let (written, ()) = tokio::join!(join_all((0..GROUPS).map(write)), faults);
    for (account, have_run) in written {
        let keys = (0..have_run.len()).map(|number| number.to_string());
        let values = join_all(keys.map(|key| cluster.client.get(account.clone(), key))).await;
        let expected: Vec<_> = have_run.iter().map(|it| Ok(it.then(|| "1".into()))).collect();
        assert_eq!(values, expected, "{account}");
    }
}

#[tokio::test]
async fn a_relay_lends_its_caller_no_rights() {
    let cluster = Cluster::start_secure().await;
    let application = Identity::load(&cluster.path("certs"), Role::Client).unwrap().credentials();
    for node in 1..=3 {
        let node = NodeConnection::open(&cluster.address(node), Some(&application)).await.unwrap();
        let reply = execute(&node, request(RESTORE_ACCOUNT, [Op::put("key", "")]), true).await;
        assert_eq!(reply.refusal().map(Refusal::reason), Some(Reason::Denied));
    }
}

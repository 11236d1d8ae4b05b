//! Client ports are cut off, while the links between peers work. A node's map names its own proxies,
//! so a client that takes its map from one node is cut off from the same ports as that one.

use crate::harness::{Cluster, GROUPS, Load, Move, TIMEOUT, account_in, find, request, until};
use crate::{
    feed::{now, span},
    feed_progress::read_at,
    python_client::PythonClient,
};
use futures::future::join_all;
use quillmark_client::{Client, Op, Options};
use quillmark_proto::{
    GetMapRequest, GetStatusRequest, ListAccountsRequest, Request, replica_status::Role,
    unix_micros,
};
use std::time::Duration;

/// Nodes cannot reach these client ports, and the test's client is beside node 3.
async fn without_ports(ports: &[u32]) -> Cluster {
    let mut cluster =
        Cluster::launch(3, |it| (it.proxied, it.forwarding_proxied) = (true, true)).await;
    cluster.shell("cluster wait").await.succeeds();
    ports.iter().for_each(|&node| cluster.nodes.network().cut_client_port(node));
    let options = Options { timeout: TIMEOUT, ..Options::default() };
    cluster.client = Client::connect([cluster.address(3)], options).await.unwrap();
    cluster
}

#[tokio::test]
async fn a_leader_whose_client_port_nobody_reaches_hands_over_until_it_is_reached() {
    let cluster = without_ports(&[1]).await;
    let load = Load::everywhere(&cluster);
    load.advance().await;
    cluster.nodes.network().heal_all();
    cluster.await_leader(1, cluster.group_led_by(1)).await;
    load.finish().await;
}

#[tokio::test]
async fn the_feed_gets_past_a_leader_whose_client_port_only_clients_reach() {
    let cluster = without_ports(&[]).await;
    let group = cluster.group_led_by(1);
    cluster.await_leader(1, group).await;
    cluster.nodes.network().cut_client_port(1);
    let add = || cluster.served_by(1, request(&account_in(group, "a"), [Op::add("n", 1, None)]));
    let keeps_leading = async {
        loop {
            add().await;
        }
    };
    let follows = async {
        let written = add().await.time;
        let changes = read_at(&cluster.connect(3).await, span(0, now(&cluster).await)).await;
        assert!(changes.unwrap().iter().any(|it| it.time == written));
    };
    tokio::select! {
        _ = keeps_leading => {}
        () = follows => {}
    }
}

#[tokio::test]
async fn listings_get_past_a_leader_whose_client_port_only_clients_reach() {
    let cluster = without_ports(&[]).await;
    let group = cluster.group_led_by(1);
    cluster.await_leader(1, group).await;
    cluster.nodes.network().cut_client_port(1);
    let add =
        |name| cluster.served_by(1, request(&account_in(group, name), [Op::add("n", 1, None)]));
    // Only a call that names the cluster tells the node that it is reached.
    let mut leader = cluster.connect(1).await.only_in(&cluster.map(1).await.cluster).ledger();
    let keeps_leading = async {
        loop {
            _ = leader.execute(request(&account_in(group, "a"), [Op::get("n")])).await;
        }
    };
    let lists = async {
        for (earlier, name) in ["a", "b", "c"].into_iter().enumerate() {
            add(name).await;
            let list = async || {
                cluster.connect(3).await.accounts().list(ListAccountsRequest::default()).await.ok()
            };
            assert_eq!(find("node 3 lists", list).await.into_inner().accounts.len(), earlier + 1);
        }
    };
    tokio::select! {
        _ = keeps_leading => {}
        () = lists => {}
    }
}

#[tokio::test]
async fn they_do_so_while_accounts_are_being_opened_there() {
    let cluster = without_ports(&[]).await;
    let group = cluster.group_led_by(1);
    cluster.await_leader(1, group).await;
    cluster.nodes.network().cut_client_port(1);
    let leader = cluster.connect(1).await.only_in(&cluster.map(1).await.cluster);
    let opens = join_all((0..8).map(async |writer| {
        for number in 0u64.. {
            let account = account_in(group, &format!("{writer}-{number}"));
            _ = leader.ledger().execute(request(&account, [Op::add("n", 1, None)])).await;
        }
    }));
    let lister = cluster.connect(3).await;
    let lists = until("node 3 lists ten times in a row", async || {
        for _ in 0..10 {
            if lister.accounts().list(ListAccountsRequest::default()).await.is_err() {
                return false;
            }
        }
        true
    });
    tokio::select! {
        _ = opens => {}
        () = lists => {}
    }
}

#[tokio::test]
async fn python_lists_the_accounts_of_every_group_beside_such_a_leader() {
    let cluster = Cluster::launch(4, |it| (it.proxied, it.forwarding_proxied) = (true, true)).await;
    cluster.shell("cluster wait").await.succeeds();
    let mut names = Vec::from_iter((0..GROUPS).map(|group| account_in(group, "a")));
    names.sort();
    let mut python = PythonClient::start_direct(&cluster, 1);
    python.await_service(&names).await;
    let group = cluster.group_led_by(2);
    cluster.await_leader(2, group).await;
    let mut leader = cluster.connect(2).await.only_in(&cluster.map(2).await.cluster).ledger();
    cluster.nodes.network().cut_client_port(2);
    let keeps_leading = async {
        loop {
            _ = leader.execute(request(&account_in(group, "a"), [Op::get("k")])).await;
        }
    };
    // Given many tries, one gets through even with no way by the peer port.
    let lists = async {
        for _ in 0..2 {
            python.await_service(&names).await;
            if let Some(listed) = python.accounts().await {
                return listed;
            }
        }
        panic!("two listings in a row were not run");
    };
    tokio::select! {
        _ = keeps_leading => {}
        mut listed = lists => {
            listed.sort();
            assert_eq!(listed, names);
        }
    }
}

#[tokio::test]
async fn calls_to_the_only_client_port_that_is_left_are_served() {
    let cluster = without_ports(&[1, 2]).await;
    let node = cluster.connect(3).await;
    join_all((0..GROUPS).map(async |group| {
        let add = request(&account_in(group, "a"), [Op::add("count", 1, None)]);
        let reply = node.ledger().execute(add).await.unwrap().into_inner();
        assert_eq!(reply.version, 1, "{reply:?}");
    }))
    .await;
}

#[tokio::test]
async fn such_a_leader_hands_over_to_a_drained_node_if_no_other_is_left() {
    let mut cluster = without_ports(&[]).await;
    cluster.shell("cluster drain 3").await.succeeds();
    cluster.kill(2).await;
    let group = cluster.group_led_by(1);
    cluster.await_leader(1, group).await;
    cluster.nodes.network().cut_client_port(1);
    let add = request(&account_in(group, "a"), [Op::add("count", 1, None)]);
    let reply = cluster.connect(3).await.ledger().execute(add).await.unwrap().into_inner();
    assert_eq!(reply.version, 1, "{reply:?}");
    cluster.nodes.network().heal_all();
    cluster.await_leader(1, group).await;
}

#[tokio::test]
async fn such_a_leader_hands_over_though_its_own_scrubber_reaches_it() {
    let cluster = Cluster::launch(3, |it| {
        (it.proxied, it.forwarding_proxied) = (true, true);
        it.node_arguments = vec!["--scrub-every=2s".into()];
    })
    .await;
    let group = cluster.group_led_by(1);
    cluster.await_leader(1, group).await;
    cluster.nodes.network().cut_client_port(1);
    let add = request(&account_in(group, "a"), [Op::add("count", 1, None)]);
    let reply = cluster.connect(3).await.ledger().execute(add).await.unwrap().into_inner();
    assert_eq!(reply.version, 1, "{reply:?}");
}

/// The client by which a node lists accounts makes these calls, though more seldom.
#[tokio::test]
async fn such_a_leader_hands_over_though_it_is_asked_for_its_status_and_map() {
    let cluster = without_ports(&[]).await;
    let group = cluster.group_led_by(1);
    cluster.await_leader(1, group).await;
    cluster.nodes.network().cut_client_port(1);
    let mut own = cluster.connect(1).await.only_in(&cluster.map(1).await.cluster).cluster();
    let looks_around = until("the leader has handed over", async || {
        _ = own.get_status(GetStatusRequest::default()).await;
        _ = own.get_map(GetMapRequest::default()).await;
        false
    });
    let add = request(&account_in(group, "a"), [Op::add("count", 1, None)]);
    let mut ledger = cluster.connect(3).await.ledger();
    tokio::select! {
        () = looks_around => {}
        reply = ledger.execute(add) => assert_eq!(reply.unwrap().into_inner().version, 1),
    }
}

#[tokio::test]
async fn such_a_leader_hands_over_to_a_member_that_is_being_moved_if_no_other_is_left() {
    let mut cluster =
        Cluster::launch(5, |it| (it.proxied, it.forwarding_proxied) = (true, true)).await;
    cluster.shell("cluster wait").await.succeeds();
    let group = cluster.group_led_by(1);
    cluster.await_leader(1, group).await;
    // So the move cannot end yet.
    cluster.nodes.network().cut(1, 4);
    cluster.nodes.network().cut(3, 4);
    let moving = tokio::spawn(Move::new(&[group], 3, 4).insist(cluster.connect(3).await));
    for node in [1, 5] {
        until("the move has begun", async || {
            let spans = cluster.map(node).await.spans;
            spans.iter().any(|it| (it.start..it.end).contains(&group) && it.nodes.contains(&4))
        })
        .await;
    }
    cluster.kill(2).await;
    cluster.nodes.network().cut_client_port(1);
    let add = request(&account_in(group, "a"), [Op::add("count", 1, None)]);
    let reply = cluster.connect(5).await.ledger().execute(add).await.unwrap().into_inner();
    assert_eq!(reply.version, 1, "{reply:?}");
    moving.abort();
}

#[tokio::test]
async fn such_a_leader_hands_over_to_a_drained_node_for_hasty_calls_outside_the_group() {
    hands_over_for_hasty_calls(|mut get| {
        get.deadline_unix_micros = unix_micros() + HASTE.as_micros() as u64;
        tonic::Request::new(get)
    })
    .await;
}

#[tokio::test]
async fn such_a_leader_hands_over_for_callers_that_leave_long_before_their_deadlines() {
    hands_over_for_hasty_calls(|get| {
        let mut call = tonic::Request::new(get);
        call.set_timeout(HASTE);
        call
    })
    .await;
}

/// Less than a call waits for one probe.
const HASTE: Duration = Duration::from_millis(200);

async fn hands_over_for_hasty_calls(hasten: impl Fn(Request) -> tonic::Request<Request>) {
    let mut cluster =
        Cluster::launch(5, |it| (it.proxied, it.forwarding_proxied) = (true, true)).await;
    cluster.shell("cluster wait").await.succeeds();
    cluster.shell("cluster drain 3").await.succeeds();
    cluster.kill(2).await;
    let group = cluster.group_led_by(1);
    cluster.await_leader(1, group).await;
    cluster.nodes.network().cut_client_port(1);
    let outsider = cluster.connect(5).await;
    until("the drained node leads", async || {
        let get = request(&account_in(group, "a"), [Op::get("k")]);
        _ = outsider.ledger().execute(hasten(get)).await;
        cluster.role(3, group).await == Role::Leader
    })
    .await;
    until("a hasty call is served", async || {
        let get = request(&account_in(group, "a"), [Op::get("k")]);
        outsider.ledger().execute(hasten(get)).await.is_ok()
    })
    .await;
    let add = request(&account_in(group, "a"), [Op::add("count", 1, None)]);
    assert_eq!(outsider.ledger().execute(add).await.unwrap().into_inner().version, 1);
}

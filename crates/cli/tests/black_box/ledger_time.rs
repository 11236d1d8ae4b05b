//! What may move ledger time, and what happens once it is far ahead.

use crate::harness::{Cluster, GROUPS, account_in, find, pipeline, request, scratch, until};
use quillmark_client::Op;
use quillmark_proto::{
    FeedMessage, FollowRequest, GetHorizonRequest, InjectFaultRequest, InspectRequest, NowRequest,
    ReadMembershipRequest, ReviveRequest, unix_micros,
};
use std::time::Duration;
use tokio::time::sleep;
use tonic::Code;

const YEAR_SECONDS: u64 = 365 * 86_400;

fn in_a_year() -> u64 {
    (unix_micros() + YEAR_SECONDS * 1_000_000) * 1_000
}

async fn now(cluster: &Cluster) -> u64 {
    find("there is a time", async || cluster.client.now().await.ok()).await.time
}

async fn write(cluster: &Cluster, group: u64) -> u64 {
    let put =
        async || cluster.client.execute(account_in(group, "shop"), [Op::put("k", "v")]).await.ok();
    find("a write is done", put).await.time
}

#[tokio::test]
async fn a_node_that_starts_a_year_ahead_and_hears_nobody_dates_no_write_in_the_future() {
    let mut cluster = Cluster::start_with_clocks(3).await;
    cluster.pause(2).await;
    cluster.pause(3).await;
    cluster.set_clock(1, YEAR_SECONDS as i64);
    cluster.restart(1).await;
    let mut changes = cluster.connect(1).await.changes();
    let stream =
        find("it runs a stream", async || changes.follow(FollowRequest::default()).await.ok());
    _ = stream.await.into_inner().message().await;
    [2, 3].into_iter().for_each(|other| cluster.nodes.resume(other).unwrap());
    cluster.set_clock(1, 0);
    cluster.shell("cluster wait").await.succeeds();
    assert!(now(&cluster).await < (unix_micros() + 2_000_000) * 1_000);
}

#[tokio::test]
async fn every_call_that_names_a_time_refuses_one_that_is_yet_to_come() {
    let cluster = Cluster::start(3).await;
    let mut admin = cluster.connect(1).await.admin();
    let boot = admin.inspect(InspectRequest {}).await.unwrap().into_inner().boot;
    for time in [in_a_year(), u64::MAX] {
        let group = cluster.group_led_by(1);
        // A question for the closed timestamp of no groups.
        let mut encoded = vec![2, 0];
        let digits = (0..10).map(|place| time >> (7 * place)).take_while(|&rest| rest > 0);
        encoded.extend(digits.map(|rest| (rest & 127) as u8 | u8::from(rest > 127) << 7));
        let refusals = [
            admin.get_horizon(GetHorizonRequest { heard: time, ..<_>::default() }).await.err(),
            admin.read_membership(ReadMembershipRequest { group, through: time }).await.err(),
            admin.revive(ReviveRequest { boot, time, ..<_>::default() }).await.err(),
            admin
                .ask_feed(FeedMessage { encoded: encoded.into(), ..FeedMessage::default() })
                .await
                .err(),
        ];
        assert_eq!(refusals.map(|it| it.map(|it| it.code())), [Some(Code::OutOfRange); 4]);
    }
    assert!(now(&cluster).await < (unix_micros() + 2_000_000) * 1_000);
}

#[tokio::test]
async fn a_time_from_now_stays_in_the_past_though_all_restart_with_their_clocks_set_back() {
    let mut cluster = Cluster::start_with_clocks(3).await;
    let given = now(&cluster).await;
    (1..=3).for_each(|node| cluster.set_clock(node, -3_600));
    cluster.restart_all().await;
    assert!(now(&cluster).await > given);
}

#[tokio::test]
async fn a_cluster_whose_ledger_time_is_far_ahead_says_so_and_works() {
    let mut cluster = Cluster::start_with(5, &["--allow-fault-injection"]).await;
    cluster.shell("cluster wait").await.succeeds();
    // The other nodes have only the word of this one's stream for that.
    let ahead = in_a_year();
    cluster.push_ledger_time(1, ahead).await;
    let through = FollowRequest { through: ahead, ..<_>::default() };
    let mut stream = cluster.connect(1).await.changes().follow(through).await.unwrap().into_inner();
    until("the feed gets there", async || stream.message().await.unwrap().is_none()).await;

    cluster.restart(2).await;
    for group in 0..GROUPS {
        assert!(write(&cluster, group).await > ahead);
    }
    let directory = scratch();
    cluster.shell(&format!("backup {}", directory.path().display())).await.succeeds();
    let says_so =
        async || cluster.shell("status").await.stdout().contains("ledger time is 365 days ahead");
    until("status says so", says_so).await;
}

#[tokio::test]
async fn writes_are_refused_once_ledger_time_has_run_out() {
    let cluster = Cluster::start_with(3, &["--allow-fault-injection"]).await;
    cluster.shell("cluster wait").await.succeeds();
    let (group, node) = (cluster.group_led_by(1), cluster.connect(1).await);
    let account = account_in(group, "shop");
    write(&cluster, group).await;
    for node in 1..=3 {
        cluster.push_ledger_time(node, u64::MAX).await;
    }
    until("it says why", async || {
        let reply = pipeline(&node, request(&account, [Op::put("k", "later")])).await.unwrap();
        reply.refusal().expect("it is refused").message.contains("ledger time has run out")
    })
    .await;
    assert_eq!(cluster.shell(&format!("get {account} k")).await.succeeds(), "v\n");
}

#[tokio::test]
async fn a_sole_survivor_that_restarts_a_year_ahead_serves_reads_and_misdates_no_later_write() {
    let mut cluster = Cluster::start_with_clocks(3).await;
    let (account, written) = (account_in(0, "shop"), write(&cluster, 0).await);
    cluster.shell("cluster wait").await.succeeds();
    crate::revival::destroy(&mut cluster, [2, 3]).await;
    // The second time, the map is already that of a recovered cluster.
    for error in [YEAR_SECONDS as i64, 0] {
        cluster.set_clock(1, error);
        cluster.restart(1).await;
        cluster.shell("cluster recover --yes").await.succeeds();
        cluster.set_clock(1, 0);
        assert_eq!(cluster.shell(&format!("get {account} k")).await.succeeds(), "v\n");
        cluster.shell(&format!("statement {account}")).await.succeeds();
        assert!(cluster.shell("export").await.succeeds().contains(&account));
        let folder = scratch();
        cluster.shell(&format!("backup {}/backup", folder.path().display())).await.succeeds();
        let time = now(&cluster).await;
        assert!((written..(unix_micros() + 60_000_000) * 1_000).contains(&time));
    }
    cluster.restart(2).await;
    cluster.restart(3).await;
    let before = unix_micros();
    let time = write(&cluster, 0).await / 1_000;
    assert!((before - 3_000_000..unix_micros() + 60_000_000).contains(&time));
}

#[tokio::test]
async fn a_leader_that_was_slow_to_answer_dates_no_later_write_before_a_time_from_now() {
    let mut cluster = Cluster::start_with(3, &["--allow-fault-injection"]).await;
    let (group, asked) = (cluster.group_led_by(2), cluster.connect(1).await);
    let (account, leader) = (account_in(group, "shop"), cluster.connect(2).await);
    // Each is longer than `Now` waits for an answer. The last is long enough for a failover.
    for stall in [400, 450, 700].map(Duration::from_millis) {
        cluster.await_leader(2, group).await;
        now(&cluster).await;
        cluster.pause(2).await;
        // As from a clock that is ahead, but still counts as agreeing.
        cluster.push_ledger_time(1, (unix_micros() + 900_000) * 1_000).await;
        let wake = async {
            sleep(stall).await;
            cluster.nodes.resume(2).unwrap();
        };
        let check = async {
            let ask = async || asked.changes().now(NowRequest::default()).await.ok();
            let given = find("there is a time", ask).await.into_inner().time;
            let reply = pipeline(&leader, request(&account, [Op::put("k", "v")])).await.unwrap();
            assert!(reply.refusal().is_some() || reply.time > given, "it is dated before Now");
        };
        tokio::join!(wake, check);
    }
}

#[tokio::test]
async fn a_bad_head_counts_against_a_cut_only_in_its_own_group() {
    let mut cluster = Cluster::start_with(4, &["--allow-fault-injection"]).await;
    let group = cluster.groups_on_first_three()[0];
    let (written, holders) =
        (write(&cluster, group).await, cluster.client.map().nodes_of(group).to_vec());
    let (sound, damaged) = (holders[0], holders[1]);
    cluster.withhold_snapshots(&[1, 2, 3], true).await;
    crate::scrub::await_all_alike(&cluster, &holders, group).await;
    cluster
        .inject(damaged, InjectFaultRequest { behead_group: Some(group), ..<_>::default() })
        .await;
    cluster.scrub(damaged, group).await;
    // Until then any entry would give it a new head.
    until("it is stopped", async || cluster.is_stopped(damaged, group).await).await;
    let mut admin = cluster.connect(damaged).await.admin();
    until("it names the bad head", async || {
        let horizon = admin.get_horizon(GetHorizonRequest::default()).await;
        horizon.is_ok_and(|it| it.get_ref().bad_heads == [group])
    })
    .await;

    let mut changes = cluster.connect(damaged).await.changes();
    cluster.pause(sound).await;
    assert!(changes.now(NowRequest::default()).await.is_err(), "one head is no majority");
    cluster.nodes.resume(sound).unwrap();
    cluster.kill(4).await;
    assert!(now(&cluster).await >= written);
}

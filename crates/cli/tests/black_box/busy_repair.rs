//! Two copies of a busy group stop for the sake of a third, whose disk is slow.

use crate::{
    custody::condemn,
    harness::{Cluster, account_in, until},
    scrub::await_all_alike,
};
use quillmark_client::Op;
use quillmark_proto::InjectFaultRequest;
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{task::JoinSet, time::sleep};

/// A group that is led by node 1 and written to all the time, and whose keeper has a slow disk.
struct Busy {
    cluster: Cluster,
    group: u64,
    keeper: u32,
    acknowledged: Arc<AtomicU64>,
    writers: JoinSet<()>,
}

impl Busy {
    async fn start(keeper: u32) -> Busy {
        let cluster =
            Cluster::start_with(3, &["--scrub-every=0s", "--allow-fault-injection"]).await;
        let group = cluster.group_led_by(1);
        cluster.client.put(account_in(group, "busy"), "count", "0").await.unwrap();
        await_all_alike(&cluster, &[1, 2, 3], group).await;
        let (acknowledged, mut writers) = (Arc::new(AtomicU64::new(0)), JoinSet::new());
        for _ in 0..4 {
            let (client, acknowledged) = (cluster.client.clone(), acknowledged.clone());
            writers.spawn(async move {
                loop {
                    let ops = [Op::add("count", 1, None)];
                    let written = client.execute(account_in(group, "busy"), ops).await;
                    acknowledged.fetch_add(written.is_ok().into(), Relaxed);
                    sleep(Duration::from_millis(20)).await;
                }
            });
        }
        let busy = Busy { cluster, group, keeper, acknowledged, writers };
        busy.cluster.withhold_snapshots(&[1, 2, 3], true).await;
        busy.delay_syncs(500_000).await;
        let goal = busy.acknowledged.load(Relaxed) + 50;
        until("it is written to", async || busy.acknowledged.load(Relaxed) >= goal).await;
        busy
    }

    async fn delay_syncs(&self, sync_delay_micros: u64) {
        let fault = InjectFaultRequest { sync_delay_micros, ..InjectFaultRequest::default() };
        self.cluster.connect(self.keeper).await.admin().inject_fault(fault).await.unwrap();
    }

    fn others(&self) -> [u32; 2] {
        [1, 2].map(|it| it + u32::from(it >= self.keeper))
    }

    async fn assert_serves_every_write(&mut self) {
        self.writers.shutdown().await;
        let read = async || self.cluster.client.get(account_in(self.group, "busy"), "count").await;
        until("the group serves", async || read().await.is_ok()).await;
        let count: u64 = str::from_utf8(&read().await.unwrap().unwrap()).unwrap().parse().unwrap();
        assert!(count >= self.acknowledged.load(Relaxed));
    }
}

#[tokio::test]
async fn a_crash_just_after_two_copies_of_a_busy_group_have_stopped_loses_no_write() {
    // A follower applies only what it has synced, but a leader is ahead of its disk.
    for keeper in [3, 1] {
        let mut busy = Busy::start(keeper).await;
        let stop = |node| condemn(&busy.cluster, node, busy.group);
        futures::future::join_all(busy.others().map(stop)).await;
        busy.cluster.restart_all().await;
        busy.assert_serves_every_write().await;
    }
}

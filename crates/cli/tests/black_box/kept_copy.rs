//! No verdict is stored on a copy that holds more than the kept one would after a crash.

use crate::{
    harness::{Cluster, account_in, until},
    scrub::await_all_alike,
};
use quillmark_client::Op;
use quillmark_proto::{
    CondemnRequest, CopyName, Digest, ExamineCopyRequest, InjectFaultRequest, condemn_request::Step,
};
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
    copies: Vec<Digest>,
    acknowledged: Arc<AtomicU64>,
    writers: JoinSet<()>,
}

impl Busy {
    async fn start(keeper: u32) -> Busy {
        let cluster =
            Cluster::start_with(3, &["--scrub-every=0s", "--allow-fault-injection"]).await;
        let group = cluster.group_led_by(1);
        cluster.client.put(account_in(group, "busy"), "count", "0").await.unwrap();
        let copies = await_all_alike(&cluster, &[1, 2, 3], group).await;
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
        let busy = Busy { cluster, group, keeper, copies, acknowledged, writers };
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

    async fn examine(&self, node: u32) -> Digest {
        let request = ExamineCopyRequest { group: self.group, index: None };
        self.cluster.connect(node).await.admin().examine_copy(request).await.unwrap().into_inner()
    }

    async fn ask(&self, node: u32, step: Step) -> bool {
        let [own, kept] = [node, self.keeper].map(|it| &self.copies[it as usize - 1]);
        let request = CondemnRequest {
            group: self.group,
            replica: own.replica,
            copy: Some(own.copy),
            kept: Some(CopyName { replica: kept.replica, copy: kept.copy }),
            step: step.into(),
            ..CondemnRequest::default()
        };
        self.cluster.connect(node).await.admin().condemn(request).await.is_ok()
    }

    async fn doubt_others(&self) {
        for node in self.others() {
            until("it is doubted", async || self.ask(node, Step::Doubt).await).await;
        }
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
async fn a_crash_just_after_the_verdicts_on_a_busy_group_leaves_every_write_with_the_kept_copy() {
    // A follower applies only what it has synced, but a leader is ahead of its disk.
    for keeper in [3, 1] {
        let mut busy = Busy::start(keeper).await;
        busy.doubt_others().await;
        let condemn = async |node: u32| {
            until("it is condemned", async || busy.ask(node, Step::Condemn).await).await;
            let (kept, own) = (busy.examine(keeper).await, busy.examine(node).await);
            let is_compared = kept.replica != 0 && own.copy == busy.copies[node as usize - 1].copy;
            assert!(!is_compared || kept.index - kept.unsynced >= own.index, "{kept:?} {own:?}");
        };
        futures::future::join_all(busy.others().map(condemn)).await;
        busy.cluster.restart_all().await;
        busy.assert_serves_every_write().await;
    }
}

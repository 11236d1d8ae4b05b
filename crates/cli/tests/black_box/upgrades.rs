//! Rolling upgrades, with nodes that claim to run the next cluster version.

use crate::harness::{Cluster, Load, Payments, TIMEOUT, until};
use quillmark_model::Versions;
use std::fs;

const OLD: u16 = Versions::BUILD.newest;
const NEW: u16 = OLD + 1;
const NEW_BUILD: &[&str] = &["--allow-fault-injection", "--inject-next-version"];

impl Cluster {
    async fn start_as(&mut self, node: u32, build: &[&str]) {
        self.nodes.set_node_arguments(build.iter().map(ToString::to_string).collect());
        self.nodes.restart(node).await.unwrap();
    }

    /// As the manual says.
    async fn roll(&mut self, node: u32, build: &[&str]) {
        assert!(self.nodes.terminate(node, TIMEOUT).await.unwrap().success());
        self.start_as(node, build).await;
        self.shell("cluster wait").await.succeeds();
    }

    async fn assert_old_build_refuses(&mut self, node: u32) {
        self.start_as(node, &[]).await;
        assert_eq!(self.nodes.await_exit(node, TIMEOUT).await.unwrap().code(), Some(1));
        let reason = format!(
            "the cluster is at version {NEW}, and this build runs only {}",
            Versions::BUILD
        );
        assert!(self.says(node, &reason));
    }

    #[track_caller]
    fn says(&self, node: u32, words: &str) -> bool {
        fs::read_to_string(self.nodes.log_path(node)).unwrap().contains(words)
    }

    async fn status_has(&self, words: &str) {
        let status = self.shell("status").await.succeeds();
        assert!(status.contains(words), "no `{words}` in {status}");
    }
}

#[tokio::test]
async fn an_upgrade_rolls_under_load_and_can_be_undone_until_the_version_is_raised() {
    let mut cluster = Cluster::start(3).await;
    let load = Load::everywhere(&cluster);
    assert!(cluster.shell("cluster upgrade").await.succeeds().contains("the newest that its"));

    cluster.roll(1, NEW_BUILD).await;
    cluster.roll(3, NEW_BUILD).await;
    cluster.status_has(&format!("cluster version {OLD}; a newer build is on nodes 1")).await;
    cluster.shell("cluster upgrade").await.fails_with("first start the new build on node 2");
    cluster.roll(2, NEW_BUILD).await;
    cluster.status_has(&format!("cluster version {OLD}; `quillmark cluster upgrade` can")).await;

    cluster.roll(1, &[]).await;
    load.advance().await;
    cluster.shell("cluster upgrade").await.fails_with("first start the new build on node 1");
    cluster.kill(1).await;
    cluster.shell("cluster upgrade").await.fails_with("node 1 cannot say");
    cluster.start_as(1, NEW_BUILD).await;
    cluster.shell("cluster wait").await.succeeds();

    let raised = cluster.shell("cluster upgrade").await.succeeds();
    assert!(raised.contains(&format!("now at version {NEW}")), "{raised}");
    cluster.shell("cluster upgrade").await.succeeds();
    load.advance().await;
    cluster.restart_all().await;
    cluster.shell("cluster wait").await.succeeds();
    cluster.status_has(&format!("cluster version {NEW}\n")).await;
    load.finish().await;
}

#[tokio::test]
async fn payments_stay_right_while_every_node_rolls_forward_and_back_until_the_old_build_refuses() {
    let mut cluster = Cluster::start(3).await;
    Payments::around(&mut cluster, async |cluster, payments| {
        for build in [NEW_BUILD, &[], NEW_BUILD] {
            for node in 1..=3 {
                cluster.roll(node, build).await;
                payments.advance().await;
                payments.assert_conserved(cluster).await;
            }
        }
        let raised = cluster.shell("cluster upgrade").await.succeeds();
        assert!(raised.contains(&format!("now at version {NEW}")), "{raised}");
        payments.advance().await;

        assert!(cluster.nodes.terminate(1, TIMEOUT).await.unwrap().success());
        cluster.assert_old_build_refuses(1).await;
        payments.advance().await;
        cluster.start_as(1, NEW_BUILD).await;
        cluster.shell("cluster wait").await.succeeds();
        // So every later answer needs the disk that the old build met.
        cluster.kill(2).await;
    })
    .await;
}

#[tokio::test]
async fn a_build_that_cannot_run_the_clusters_version_is_refused_and_harms_nothing() {
    let mut cluster = Cluster::start_with(3, NEW_BUILD).await;
    let load = Load::everywhere(&cluster);
    load.advance().await;
    cluster.assert_old_build_refuses(3).await;

    // An empty disk cannot know better, so it is the others that refuse.
    cluster.nodes.restart_unmounted(3).await.unwrap();
    until("it is told", async || cluster.says(3, "start this node with the same build as that"))
        .await;
    until("they tell", async || cluster.says(1, "start that node with this build")).await;
    assert_eq!(cluster.inspect(3).await.map_version, 0);
    load.advance().await;

    cluster.start_as(3, NEW_BUILD).await;
    cluster.shell("cluster wait").await.succeeds();
    load.finish().await;
}

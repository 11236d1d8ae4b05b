//! Moves whose comparisons wait for a copy that lags hold up no other snapshot for long.

use crate::{
    custody::{await_new_copy, condemn},
    harness::{Cluster, Move, find, until},
    scrub::await_all_alike,
    stalled_store::build_shim,
};
use quillmark_proto::{ExamineCopyRequest, group_of};
use std::fs;

/// Node 1 leads 40 of them together with nodes 2 and 3.
const GROUPS: u64 = 480;
const LANES: usize = 3;
const COMPARED: &str = "a snapshot may go";
const STAGINGS: usize = 4;

/// Node 1 has many moves to node 4 to make. Each holds its lane for five seconds, since the copy on
/// node 2 needs a snapshot, which that node's store never finishes.
struct Jam {
    cluster: Cluster,
    moving: Vec<u64>,
    /// A group on nodes 1, 3 and 4 that node 1 leads.
    bystander: u64,
}

impl Jam {
    async fn stage() -> Jam {
        let mut cluster = Cluster::launch(4, |options| {
            options.groups = GROUPS;
            options.node_arguments = vec!["--scrub-every=0s".into(), "--spool-size=0".into()];
            options.node_environment = vec![
                ("LD_PRELOAD".into(), build_shim(&options.directory).into()),
                ("QUILLMARK_LOG".into(), "warn,quillmark_node::snapshots=debug".into()),
            ];
        })
        .await;
        cluster.shell("cluster pause-rebalancer").await.succeeds();
        let map = cluster.client.map();
        let without = |node| {
            let fits = |nodes: &[u32]| nodes[0] == 1 && !nodes.contains(&node);
            Vec::from_iter((0..GROUPS).filter(|&group| fits(map.nodes_of(group))))
        };
        let (moving, bystander) = (without(4), without(2)[0]);
        for &group in moving.iter().chain([&bystander]) {
            write(&cluster, group).await;
            await_all_alike(&cluster, map.nodes_of(group), group).await;
            cluster.await_leader(1, group).await;
        }

        cluster.pause(2).await;
        until("node 2 is missed", async || is_down(&cluster, 2).await).await;
        for &group in &moving {
            write(&cluster, group).await;
        }
        fs::write(cluster.nodes.data_directory(2).with_extension("stalled"), "").unwrap();
        cluster.nodes.resume(2).unwrap();
        until("node 2 is back", async || !is_down(&cluster, 2).await).await;
        // Just after its pause it withholds its copies, and comparisons would pass it over.
        let mut admin = cluster.connect(2).await.admin();
        for &group in &moving {
            until("node 2 describes its copy", async || {
                let request = ExamineCopyRequest { group, index: None };
                admin.examine_copy(request).await.unwrap().get_ref().replica != 0
            })
            .await;
        }

        tokio::spawn(Move::new(&moving, 3, 4).insist(cluster.connect(1).await));
        let jam = Jam { cluster, moving, bystander };
        until("the first have been compared", async || !jam.compared().is_empty()).await;
        jam
    }

    /// One whose first comparisons have waited, so that the other orders have had time to queue.
    async fn stage_until_held() -> Jam {
        for _ in 0..STAGINGS {
            let jam = Jam::stage().await;
            if jam.has_held() {
                return jam;
            }
        }
        panic!("the moves never jammed");
    }

    fn compared(&self) -> Vec<u64> {
        self.logged(COMPARED)
    }

    /// Whether most comparisons waited for node 2. They pass it over whenever it is out of touch.
    fn has_held(&self) -> bool {
        let millis = |line: &str| line.rsplit_once("millis=")?.1.parse::<u64>().ok();
        let waited = self.matching(|line| line.contains(COMPARED) && millis(line) >= Some(4_000));
        waited.len() * 2 > self.compared().len()
    }

    /// The moves for which node 1 has logged a line with these `words`.
    fn logged(&self, words: &str) -> Vec<u64> {
        self.matching(|line| line.contains(words))
    }

    fn matching(&self, fits: impl Fn(&str) -> bool) -> Vec<u64> {
        let log = fs::read_to_string(self.cluster.nodes.log_path(1)).unwrap();
        let lines = Vec::from_iter(log.lines().filter(|line| fits(line)));
        let is_named = |name: String| lines.iter().any(|line| line.contains(&name));
        self.moving.iter().copied().filter(|it| is_named(format!("group={it} peer=4 "))).collect()
    }
}

async fn write(cluster: &Cluster, group: u64) {
    let mut names = (0..).map(|number| format!("account-{number}"));
    let account = names.find(|it| group_of(it.as_bytes(), GROUPS) == group).unwrap();
    cluster.client.put(account, "key", "value").await.unwrap();
}

async fn is_down(cluster: &Cluster, node: u32) -> bool {
    cluster.inspect(1).await.nodes.iter().any(|it| it.id == node && it.health == "down")
}

#[tokio::test]
async fn a_voter_gets_its_snapshot_before_the_moves_that_were_ordered_earlier() {
    for _ in 0..STAGINGS {
        let jam = Jam::stage().await;
        condemn(&jam.cluster, 4, jam.bystander).await;
        await_new_copy(&jam.cluster, 4, jam.bystander).await;
        if jam.compared().len() < jam.moving.len() - LANES {
            return;
        }
        assert!(!jam.has_held(), "it waited for the moves");
    }
    panic!("the moves never jammed");
}

#[tokio::test]
async fn no_comparison_begins_for_a_receiver_that_is_away() {
    let mut jam = Jam::stage_until_held().await;
    jam.cluster.kill(4).await;
    let dropped = find("more orders have been dropped than were under way", async || {
        Some(jam.logged("the receiver is away")).filter(|it| it.len() > LANES)
    })
    .await;
    let compared = jam.compared();
    assert!(dropped.iter().any(|it| !compared.contains(it)), "each was compared first");
}

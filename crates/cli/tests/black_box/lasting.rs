//! Every operation under every lasting fault that leaves each group a majority.
//!
//! Each is asked of each node that is not itself at fault, so that no client's search hides a failure.

use crate::{
    feed::{now, span},
    feed_progress::read_at,
    harness::{Cluster, Move, TIMEOUT, account_among, find, request, until},
    now::await_move,
    transactions::{post, result, transact},
};
use futures::future::{join_all, select_all};
use quillmark_client::{NodeConnection, Op};
use quillmark_proto::{
    ExpireRequest, HOLDER_HEADER, Leg, ListAccountsRequest, NowRequest, ReadGroupsRequest, Reply,
    Request, Statement, op::Kind, replica_status::Role,
};
use std::collections::BTreeSet;
use tokio::time::timeout;

const GROUPS: u64 = 12;
/// The cuts that leave five nodes in a ring.
const RING: [(u32, u32); 5] = [(1, 3), (2, 4), (3, 5), (4, 1), (5, 2)];

struct Trial {
    cluster: Cluster,
    /// The nodes that are asked.
    sound: Vec<u32>,
    cuts: Vec<(u32, u32)>,
    /// Each account has one change up to this time, from before the fault.
    start: u64,
}

fn account(group: u64) -> String {
    account_among(GROUPS, group % GROUPS, "a")
}

async fn execute(node: &NodeConnection, what: &str, request: Request) -> Reply {
    find(what, async || node.ledger().execute(request.clone()).await.ok()).await.into_inner()
}

async fn changes_in_statement(node: &NodeConnection, group: u64) -> usize {
    let statement = Kind::Statement(Statement { limit: 100, ..<_>::default() });
    let reply = execute(node, "a statement comes", request(&account(group), [statement.into()]));
    result(reply.await).statement.unwrap().changes.len()
}

async fn assert_reads_all(node: &NodeConnection) {
    let legs = (0..GROUPS).map(|it| Leg::new(account(it), [Op::get("balance")]));
    let read = execute(node, "all accounts are read", transact(Vec::from_iter(legs))).await;
    let balances = result(read).legs.into_iter().map(|it| it.results[0].value.clone());
    assert_eq!(Vec::from_iter(balances.flatten()), ["100"; GROUPS as usize]);
}

async fn assert_lists_all(node: &NodeConnection) {
    let list = async || node.accounts().list(ListAccountsRequest::default()).await.ok();
    assert_eq!(find("a listing comes", list).await.get_ref().accounts.len() as u64, GROUPS);
}

impl Trial {
    async fn of(nodes: u32, zones: Option<u32>) -> Trial {
        let cluster = Cluster::launch(nodes, |it| {
            (it.groups, it.zones, it.proxied, it.forwarding_proxied) = (GROUPS, zones, true, true);
            let flags = ["--repair-after=15s", "--allow-fault-injection", "--workers=2"];
            it.node_arguments = flags.map(String::from).into();
        })
        .await;
        cluster.shell("cluster wait").await.succeeds();
        for group in 0..GROUPS {
            cluster.client.add(account(group), "balance", 100, None).await.unwrap();
        }
        Trial { start: now(&cluster).await, cluster, sound: (1..=nodes).collect(), cuts: vec![] }
    }

    fn cut(mut self, links: &[(u32, u32)]) -> Trial {
        self.cuts = links.iter().flat_map(|&(a, b)| [(a, b), (b, a)]).collect();
        self.cuts.iter().for_each(|&(from, to)| self.cluster.nodes.network().cut(from, to));
        self
    }

    fn without(mut self, nodes: &[u32]) -> Trial {
        self.sound.retain(|it| !nodes.contains(it));
        self
    }

    async fn at_each(&self, work: impl AsyncFn(u32, &NodeConnection)) {
        join_all(
            self.sound.iter().map(async |&id| work(id, &self.cluster.connect(id).await).await),
        )
        .await;
    }

    /// The sound nodes that vote in `group`.
    async fn voters(&self, group: u64) -> Vec<u32> {
        let roles = join_all(self.sound.iter().map(|&it| self.cluster.role(it, group))).await;
        let votes = |(&node, role)| matches!(role, Role::Leader | Role::Follower).then_some(node);
        self.sound.iter().zip(roles).filter_map(votes).collect()
    }

    fn are_linked(&self, nodes: &[u32]) -> bool {
        !self.cuts.iter().any(|(a, b)| nodes.contains(a) && nodes.contains(b))
    }

    async fn run(mut self) {
        self.run_all_but_repair().await;
        self.repair().await;
    }

    async fn run_all_but_repair(&self) {
        self.expire().await;
        self.write_and_pay().await;
        self.read().await;
        self.follow().await;
        self.copy_out().await;
        self.move_replica().await;
    }

    async fn expire(&self) {
        self.at_each(async |_, node| {
            let order = ExpireRequest { through: self.start };
            until("an expiry is taken", async || node.changes().expire(order).await.is_ok()).await;
            let has_expired = async |group| changes_in_statement(node, group).await == 0;
            let expiry =
                async |group| until("history expires", async || has_expired(group).await).await;
            join_all((0..GROUPS).map(expiry)).await;
        })
        .await;
    }

    async fn write_and_pay(&self) {
        self.at_each(async |id, node| {
            join_all((0..GROUPS).map(async |group| {
                let (payer, payee) = (account(group), account(group + u64::from(id)));
                execute(node, "a write is done", request(&payer, [Op::add("n", 1, None)])).await;
                let payment = transact([post(&payer, -1, Some(0)), post(&payee, 1, None)]);
                execute(node, "a payment is made", payment).await;
            }))
            .await;
        })
        .await;
    }

    async fn read(&self) {
        self.at_each(async |_, node| {
            assert_reads_all(node).await;

            let counts = join_all((0..GROUPS).map(|it| changes_in_statement(node, it))).await;
            assert_eq!(counts, [3 * self.sound.len(); GROUPS as usize]);

            assert_lists_all(node).await;
        })
        .await;
    }

    async fn follow(&self) {
        self.at_each(async |_, node| {
            let hold = NowRequest { hold_after: Some(self.start) };
            let now = find("there is a time", async || node.changes().now(hold).await.ok()).await;
            let all = async || read_at(node, span(self.start, now.get_ref().time)).await.ok();
            let changes = find("the feed gets there", all).await.into_iter();
            let changes = BTreeSet::from_iter(changes.map(|it| (it.account, it.request_id)));
            assert_eq!(changes.len(), 3 * self.sound.len() * GROUPS as usize);
        })
        .await;
    }

    /// A command takes its map from some node, and so is cut off like that one. It soon gives up on a silent copy.
    async fn copy_out(&self) {
        let run = async |line: &str| {
            let attempt = async || {
                Some(self.cluster.shell_within(line, "4s").await).filter(|it| it.is_success())
            };
            find(&format!("`{line}` succeeds"), attempt).await.succeeds()
        };
        let backup = format!("backup {}", self.cluster.path("backup").display());
        let (_, export) = tokio::join!(run(&backup), run("export"));
        assert_eq!(export.lines().count() as u64, 2 * GROUPS);
    }

    /// Only a node that reaches the metadata group's leader takes a move, so any one's report will do.
    async fn move_replica(&self) {
        let (from, to) = (2, 5);
        let choose = async || {
            for group in 0..GROUPS {
                let voters = self.voters(group).await;
                let joins_both = |&it: &u32| {
                    it != from && self.are_linked(&[it, from]) && self.are_linked(&[it, to])
                };
                if voters.contains(&from) && !voters.contains(&to) && voters.iter().any(joins_both)
                {
                    return Some(group);
                }
            }
            None
        };
        let group = find("a group can move", choose).await;
        let order = Move::new(&[group], from, to);
        let ask = async |node| order.clone().insist(self.cluster.connect(node).await).await;
        let moving = select_all(self.sound.iter().map(|&it| Box::pin(ask(it))));
        timeout(TIMEOUT, moving).await.expect("the move is never reported");
        until("the new replica votes", async || self.voters(group).await.contains(&to)).await;
    }

    /// A node is killed, unless the fault has taken one. Every group that keeps a majority gets a third voter.
    async fn repair(&mut self) {
        if self.sound.len() == self.cluster.nodes.ids().len() {
            self.cluster.kill(self.sound.pop().unwrap()).await;
        }
        let mut serving = Vec::new();
        for group in 0..GROUPS {
            let voters = self.voters(group).await;
            serving.extend((voters.len() >= 2 && self.are_linked(&voters)).then_some(group));
        }
        assert!(!serving.is_empty());
        for group in serving {
            let is_whole = async || self.voters(group).await.len() >= 3;
            until(&format!("group {group} is repaired"), is_whole).await;
        }
    }
}

#[tokio::test]
async fn everything_works_beside_a_dead_node() {
    let mut trial = Trial::of(5, None).await;
    trial.cluster.kill(1).await;
    trial.without(&[1]).run().await;
}

#[tokio::test]
async fn everything_works_beside_a_paused_node() {
    let mut trial = Trial::of(5, None).await;
    trial.cluster.pause(1).await;
    trial.without(&[1]).run().await;
}

#[tokio::test]
async fn everything_works_beside_an_isolated_node() {
    Trial::of(5, None).await.cut(&[(1, 2), (1, 3), (1, 4), (1, 5)]).without(&[1]).run().await;
}

#[tokio::test]
async fn everything_works_beside_a_cut_link() {
    Trial::of(5, None).await.cut(&[(1, 2)]).run().await;
}

#[tokio::test]
async fn all_but_repair_works_beside_two_cut_links() {
    Trial::of(5, None).await.cut(&[(1, 2), (1, 3)]).run_all_but_repair().await;
}

#[tokio::test]
async fn all_but_repair_works_while_each_node_reaches_only_two_others() {
    Trial::of(5, None).await.cut(&RING).run_all_but_repair().await;
}

#[tokio::test]
async fn all_accounts_are_read_again_and_again_in_a_ring() {
    let trial = Trial::of(5, None).await.cut(&RING);
    let read = async |_, node: &NodeConnection| {
        for _ in 0..50 {
            assert_reads_all(node).await;
        }
    };
    trial.at_each(read).await;
}

/// The planner takes a node that most others miss for dead, as a voter and as a target. Two cut links do the same.
#[tokio::test]
#[should_panic(expected = "is repaired")]
async fn a_node_that_dies_in_a_ring_is_repaired() {
    Trial::of(5, None).await.cut(&RING).repair().await;
}

#[tokio::test]
async fn statements_and_listings_get_from_one_end_of_a_chain_to_the_other() {
    let trial = Trial::of(4, None).await.cut(&[(1, 3), (1, 4), (2, 4)]);
    let read = async |_, node: &NodeConnection| {
        let counts = join_all((0..GROUPS).map(|it| changes_in_statement(node, it))).await;
        assert_eq!(counts, [1; GROUPS as usize]);
        assert_lists_all(node).await;
    };
    trial.at_each(read).await;

    let first = trial.cluster.connect(1).await;
    let reaches_last = async || {
        let mut call = tonic::Request::new(ReadGroupsRequest::default());
        call.metadata_mut().insert(HOLDER_HEADER, 4.into());
        first.archive().relay_groups(call).await.is_ok()
    };
    until("a read of copies passes three relays", reaches_last).await;
}

#[tokio::test]
async fn everything_works_after_a_zone_has_died_amid_a_move() {
    let mut trial = Trial::of(6, Some(3)).await;
    let cluster = &mut trial.cluster;
    cluster.withhold_snapshots(&trial.sound, true).await;
    let group = (0..GROUPS).rfind(|&it| cluster.client.map().nodes_of(it).contains(&1)).unwrap();
    let moving = tokio::spawn(Move::new(&[group], 1, 4).ask(cluster.connect(2).await));
    await_move(cluster, 2).await;
    for node in [1, 4] {
        cluster.kill(node).await;
    }
    moving.abort();
    cluster.withhold_snapshots(&[2, 3, 5, 6], false).await;
    trial.without(&[1, 4]).run().await;
}

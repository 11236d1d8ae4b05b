//! `Execute` calls that wait for groups without a leader, and what they leave for other calls.

use crate::{
    execute::{execute, patient},
    harness::*,
};
use quillmark_gateway::{Credits, Options, Ticket};
use quillmark_proto::{Refusal, Reply, Request, refusal::Reason::Busy};
use std::iter;
use tokio::task::JoinHandle;
use tonic::{Status, transport::Channel};

/// So many attempts outlast a call that has no room to wait.
const ELECTION: usize = 8;

type OpenCall = (JoinHandle<Result<Reply, Status>>, Ticket);

struct Nodes {
    first: Port,
    leader: Port,
    /// The accounts of the next calls.
    accounts: Box<dyn Iterator<Item = u64>>,
}

impl Nodes {
    /// The first has room for about 16 calls that look for a leader.
    async fn open() -> Nodes {
        let credits = Credits { node_bytes: 270 << 10, ..Credits::default() };
        let first = Port::with(Options { credits, ..Options::default() }).await;
        let leader = Port::open().await;
        *first.node.peers.lock() = vec![first.address, leader.address];
        Nodes { first, leader, accounts: Box::new(iter::repeat(0)) }
    }

    /// Makes a call whose first `attempts` find no leader. `None` if it is refused as busy.
    async fn reach_leader(&mut self, channel: &Channel, mut attempts: usize) -> Option<OpenCall> {
        let account = self.accounts.next().unwrap().to_string().into();
        let mut call = execute(channel.clone(), Request { account, ..patient() });
        loop {
            tokio::select! {
                (_, ticket) = self.first.take() => {
                    ticket.reply(Refusal::not_leader(if attempts == 0 { 2 } else { 0 }).into());
                    attempts = attempts.saturating_sub(1);
                }
                (_, ticket) = self.leader.take() => return Some((call, ticket)),
                ended = &mut call => {
                    assert_eq!(refusal(ended.unwrap()), Some(Busy));
                    return None;
                }
            }
        }
    }

    /// Leaves such calls open, each on the connection that `channel` gives, until one is refused.
    async fn fill(&mut self, attempts: usize, channel: impl Fn(&Port) -> Channel) -> Vec<OpenCall> {
        let mut open = Vec::new();
        while let Some(call) = self.reach_leader(&channel(&self.first), attempts).await {
            open.push(call);
            assert!(open.len() <= 20, "there is no bound");
        }
        open
    }
}

async fn finish(call: Option<OpenCall>) {
    let (call, ticket) = call.expect("it was refused for the sake of other calls");
    ticket.reply(done());
    soon(call).await.unwrap().unwrap();
}

#[tokio::test]
async fn calls_that_wait_leave_their_own_connection_room_to_reach_a_known_leader() {
    let mut nodes = Nodes::open().await;
    let channel = nodes.first.channel();
    let _waiting = nodes.fill(ELECTION, |_| channel.clone()).await;
    finish(nodes.reach_leader(&channel, 0).await).await;
}

#[tokio::test]
async fn calls_that_wait_on_a_connection_each_leave_room_to_reach_a_known_leader() {
    let mut nodes = Nodes::open().await;
    let _waiting = nodes.fill(ELECTION, Port::channel).await;
    finish(nodes.reach_leader(&nodes.first.channel(), 0).await).await;
}

#[tokio::test]
async fn a_caller_that_takes_all_it_can_leaves_another_room_to_wait_for_an_election() {
    let mut nodes = Nodes::open().await;
    let (heavy, light) = (nodes.first.channel(), nodes.first.channel());
    let open = nodes.fill(0, |_| heavy.clone()).await;
    finish(nodes.reach_leader(&light, ELECTION).await).await;
    for call in open {
        finish(Some(call)).await;
    }
    finish(nodes.reach_leader(&heavy, ELECTION).await).await;
}

#[tokio::test]
async fn calls_for_a_silent_group_leave_their_own_connection_room_for_another_group() {
    let mut nodes = Nodes::open().await;
    let channel = nodes.first.channel();
    let _stuck = nodes.fill(0, |_| channel.clone()).await;
    nodes.accounts = Box::new(1..);
    finish(nodes.reach_leader(&channel, 0).await).await;
}

#[tokio::test]
async fn calls_for_any_number_of_groups_on_silent_nodes_leave_room_for_groups_elsewhere() {
    let mut nodes = Nodes::open().await;
    nodes.accounts = Box::new(1..);
    let channel = nodes.first.channel();
    *nodes.first.node.holders.lock() = vec![2, 4, 5];
    let _stuck = nodes.fill(0, |_| channel.clone()).await;
    *nodes.first.node.holders.lock() = vec![2, 3];
    finish(nodes.reach_leader(&channel, 0).await).await;
}

//! Sends one copy of a request: mostly to the supposed leader, but any node must answer rightly or not at all.

use super::work::ACCOUNTS;
use crate::api::{self, refusal::Reason, reply::Outcome};
use crate::recorder::link::Link;
use anyhow::Result;
use parking_lot::RwLock;
use rand::seq::IteratorRandom;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

pub(super) struct Routes {
    links: RwLock<BTreeMap<u32, Arc<Link>>>,
    leaders: [AtomicU32; ACCOUNTS],
}

impl Routes {
    pub(super) fn new() -> Routes {
        Routes { links: RwLock::default(), leaders: [const { AtomicU32::new(0) }; ACCOUNTS] }
    }

    /// Each is an id and a client address. A node keeps the address that it is known by.
    pub(super) fn set_nodes(&self, nodes: &[(u32, String)]) -> Result<()> {
        anyhow::ensure!(!nodes.is_empty(), "the cluster has no nodes");
        let mut links = self.links.write();
        for (id, address) in nodes {
            if !links.contains_key(id) {
                links.insert(*id, Arc::new(Link::new(*id, address)?));
            }
        }
        links.retain(|id, _| nodes.iter().any(|node| node.0 == *id));
        Ok(())
    }

    /// Returns the node that was asked, and its reply if that came within `micros`.
    pub(super) async fn send(
        &self,
        account: usize,
        request: api::Request,
        micros: u64,
    ) -> (u32, Option<api::Reply>) {
        let (link, is_direct) = self.choose(account);
        let send = async {
            if is_direct { link.pipeline(request).await } else { link.execute(request).await }
        };
        let reply = tokio::time::timeout(Duration::from_micros(micros), Box::pin(send)).await;
        let reply = reply.ok().flatten();
        let leader = match reply.as_ref().and_then(|reply| reply.outcome.as_ref()) {
            Some(Outcome::Refusal(it)) if it.reason() == Reason::NotLeader => it.leader,
            Some(_) => link.id,
            None => 0,
        };
        if is_direct {
            self.leaders[account].store(leader, Relaxed);
        }
        (link.id, reply)
    }

    fn choose(&self, account: usize) -> (Arc<Link>, bool) {
        let leader = self.links.read().get(&self.leaders[account].load(Relaxed)).cloned();
        match leader.filter(|_| rand::random_bool(0.8)) {
            Some(leader) => (leader, true),
            None => (self.any(), rand::random()),
        }
    }

    pub(super) fn any(&self) -> Arc<Link> {
        self.links.read().values().choose(&mut rand::rng()).expect("there are nodes").clone()
    }
}

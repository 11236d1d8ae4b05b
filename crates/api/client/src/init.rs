//! Bootstrap a cluster.

use crate::NodeConnection;
use bytes::Bytes;
use futures::{StreamExt, stream};
use quillmark_proto::{Credentials, InitReply, InitRequest};
use std::{collections::BTreeMap, time::Duration};
use tokio::time::{Instant, sleep, timeout};
use tonic::Code;

/// Well within the usual limit on open files, however many nodes there are.
const MAX_CONNECTIONS: usize = 200;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A cluster to be bootstrapped.
#[derive(Debug, Clone)]
pub struct Init {
    /// How many groups it will have.
    pub groups: u64,
    /// How many replicas of each.
    pub replicas: u32,
    /// Every node's client address, by its id.
    pub nodes: BTreeMap<u32, String>,
    /// The ids of those that hold no accounts, ascending.
    pub witnesses: Vec<u32>,
    /// An admin's credentials, if the nodes use TLS.
    pub tls: Option<Credentials>,
    /// How long to wait for the nodes to be up, then for the bootstrap, and then for them to be ready.
    pub timeout: Duration,
}

/// Why no cluster was bootstrapped.
#[derive(Debug, Clone, thiserror::Error)]
#[allow(missing_docs)]
pub enum InitError {
    #[error("node {0} already belongs to a cluster, so nothing was changed")]
    AlreadyMember(u32),
    #[error("node {node} refused: {reason}")]
    Refused { node: u32, reason: String },
    #[error("gave up waiting for {count} of the nodes, among them node {node}: {reason}")]
    TimedOut { count: usize, node: u32, reason: String },
}

/// What is asked of nodes until they have all done it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Goal {
    Blank,
    Bootstrapped,
    Ready,
}

impl Init {
    /// Waits until every node is up and has said that it belongs to no cluster, and then bootstraps one.
    /// Returns whether every node was also ready in time. One that was not joins by itself.
    ///
    /// It may be interrupted and repeated. The bootstrap is one write on the lowest node, so a
    /// repeat either does all the work or fails with [`InitError::AlreadyMember`].
    pub async fn run(&self) -> Result<bool, InitError> {
        let id = Bytes::from(rand::random::<[u8; 8]>().to_vec());
        let nodes = || self.nodes.keys().copied();
        self.pursue(Goal::Blank, nodes().collect(), &id).await?;
        self.pursue(Goal::Bootstrapped, nodes().take(1).collect(), &id).await?;
        Ok(self.pursue(Goal::Ready, nodes().collect(), &id).await.is_ok())
    }

    async fn pursue(&self, goal: Goal, mut nodes: Vec<u32>, id: &Bytes) -> Result<(), InitError> {
        let began = Instant::now();
        loop {
            let ask = async |node| (node, self.obstacle(goal, node, id).await);
            let mut answers = stream::iter(nodes).map(ask).buffer_unordered(MAX_CONNECTIONS);
            let mut obstacles = BTreeMap::new();
            while let Some((node, obstacle)) = answers.next().await {
                obstacles.extend(obstacle?.map(|reason| (node, reason)));
            }
            nodes = obstacles.keys().copied().collect();
            match obstacles.pop_first() {
                None => return Ok(()),
                Some((node, reason)) if began.elapsed() >= self.timeout => {
                    return Err(InitError::TimedOut { count: nodes.len(), node, reason });
                }
                Some(_) => sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// What keeps `node` from the goal for now, if anything.
    async fn obstacle(
        &self,
        goal: Goal,
        node: u32,
        id: &Bytes,
    ) -> Result<Option<String>, InitError> {
        let address = &self.nodes[&node];
        let request = InitRequest {
            groups: self.groups,
            nodes: self.nodes.keys().copied().collect(),
            replicas: self.replicas,
            witnesses: self.witnesses.clone(),
            cluster: if goal == Goal::Bootstrapped { id.clone() } else { Bytes::new() },
        };
        let mut admin = match NodeConnection::open(address, self.tls.as_ref()).await {
            Ok(connection) => connection.admin(),
            Err(error) => return Ok(Some(error.to_string())),
        };
        let InitReply { cluster, status } = match timeout(ANSWER_TIMEOUT, admin.init(request)).await
        {
            Ok(Ok(reply)) => reply.into_inner(),
            Ok(Err(error))
                if matches!(error.code(), Code::FailedPrecondition | Code::PermissionDenied) =>
            {
                return Err(InitError::Refused { node, reason: error.message().into() });
            }
            Ok(Err(error)) => return Ok(Some(format!("{address}: {}", error.message()))),
            Err(_) => return Ok(Some(format!("{address} does not answer"))),
        };
        let status = status.unwrap_or_default();
        if status.id != node {
            let reason = format!("{address} is the address of node {}", status.id);
            return Err(InitError::Refused { node, reason });
        }
        if !cluster.is_empty() && cluster != id {
            return Err(InitError::AlreadyMember(node));
        }
        let is_met = match goal {
            Goal::Blank => true,
            Goal::Bootstrapped => cluster == id,
            Goal::Ready => status.ready,
        };
        Ok((!is_met).then(|| status.waiting.join("; ")))
    }
}

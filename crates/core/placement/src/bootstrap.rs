//! The first map.

pub(super) mod layout;

use crate::{
    Invalid, Location, MIN_VOTERS, Map, NodeRecord, Span,
    commands::metadata,
    map::{
        bootstrap_record::{BootstrapRecord, Partitioning},
        copyset::Copyset,
        invalid::require,
        spans::Spans,
        validate::{MAX_GROUPS, is_admissible},
        zones::Zones,
    },
};
use quillmark_model::{
    Assignment, Bootstrap, ClusterId, DiskId, GroupId, IncarnationId, METADATA_GROUP, NodeId,
    ReplicaId, Replicas, Versions,
};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

/// How many nodes each initial node shares data groups with, if those have three replicas.
pub const DEFAULT_PEERS: usize = 6;

/// A node that was present and empty at the bootstrap.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct InitialNode {
    pub node: NodeId,
    pub location: Location,
    pub disk: DiskId,
    pub incarnation: IncarnationId,
}

impl Map {
    /// Version 1 of a cluster's map. The order of `initial_nodes` makes no difference.
    pub fn initial(
        cluster: ClusterId,
        groups: u64,
        initial_nodes: &[InitialNode],
    ) -> Result<Map, Invalid> {
        Map::initial_with_replicas(cluster, groups, initial_nodes, MIN_VOTERS)
    }

    /// The same, with three `replicas` of each data group or five.
    pub fn initial_with_replicas(
        cluster: ClusterId,
        groups: u64,
        initial_nodes: &[InitialNode],
        replicas: usize,
    ) -> Result<Map, Invalid> {
        let data_nodes = initial_nodes.iter().filter(|it| !it.location.witness).count();
        // A node can be in just three sets of five only if those come out even. Otherwise it is in five.
        let peers = match replicas {
            MIN_VOTERS => DEFAULT_PEERS,
            5 if data_nodes.is_multiple_of(5) => 12,
            5 => 20,
            _ => return Err(Invalid::Bootstrap),
        };
        Map::laid_out(cluster, groups, initial_nodes, (replicas, peers))
    }

    /// The same with three, and each node sharing data groups with at most `peers` others: 6 or 12.
    pub fn initial_with_peers(
        cluster: ClusterId,
        groups: u64,
        initial_nodes: &[InitialNode],
        peers: usize,
    ) -> Result<Map, Invalid> {
        require([6, 12].contains(&peers), Invalid::Bootstrap)?;
        Map::laid_out(cluster, groups, initial_nodes, (MIN_VOTERS, peers))
    }

    fn laid_out(
        cluster: ClusterId,
        groups: u64,
        initial_nodes: &[InitialNode],
        (replicas, peers): (usize, usize),
    ) -> Result<Map, Invalid> {
        require((1..=MAX_GROUPS).contains(&groups), Invalid::Groups)?;
        let mut nodes = BTreeMap::new();
        for InitialNode { node, location, disk, .. } in initial_nodes {
            let record = NodeRecord::admitted(location.clone(), *disk, 1);
            let sound = is_admissible(*node, location) && nodes.insert(*node, record).is_none();
            require(sound, Invalid::Node(*node))?;
        }
        let zones = Zones::of(&nodes);
        let (witnesses, mut keepers): (Vec<_>, Vec<_>) =
            zones.nodes().partition(|node| nodes[node].location.witness);
        require(keepers.len() >= replicas, Invalid::Bootstrap)?;
        let spans = bootstrap_spans(layout::shares(&zones.only(&keepers), groups, replicas, peers));
        // A data node without a seat can be fenced at once. But one with data should lead.
        keepers.splice(2..2, witnesses);
        let metadata = settled(metadata::choose(&zones, keepers));
        let bootstrap = BootstrapRecord {
            cluster,
            peers,
            initial_nodes: initial_nodes
                .iter()
                .map(|each| (each.node, (each.disk, each.incarnation)))
                .collect(),
            partitioning: Partitioning::Even,
            spans: spans.clone(),
            metadata: metadata.wanted.clone(),
        };
        let map = Map {
            cluster_version: Versions::BUILD.newest,
            version: 1,
            bootstrap: Arc::new(bootstrap),
            nodes: Arc::new(nodes),
            spans,
            metadata,
            rebalancer: Default::default(),
            recent_commands: Arc::default(),
            head_sum: Default::default(),
        };
        Ok(map.with_head_summed())
    }

    /// How a data group, or the [`METADATA_GROUP`], was bootstrapped.
    pub fn bootstrap(&self, group: GroupId) -> Option<Bootstrap> {
        let voters = match group {
            METADATA_GROUP => &self.bootstrap.metadata,
            _ => &self.bootstrap.spans.get(group)?.assignment.wanted,
        };
        let (_, leader_incarnation) = self.initial_node(voters[0].node())?;
        Some(Bootstrap { voters: voters.clone(), leader_incarnation })
    }

    /// The disk and the incarnation with which `node` took part in the bootstrap, if it did.
    pub fn initial_node(&self, node: NodeId) -> Option<(DiskId, IncarnationId)> {
        self.bootstrap.initial_nodes.get(&node).copied()
    }

    /// The data groups as they were bootstrapped, ascending.
    pub fn bootstrap_spans(&self) -> impl Iterator<Item = &Span> {
        self.bootstrap.spans.iter()
    }
}

fn bootstrap_spans(shares: Vec<(Copyset, u64)>) -> Spans {
    let mut end = 0;
    let spans = shares.into_iter().filter(|&(_, count)| count > 0).map(|(copyset, count)| {
        end += count;
        Span { groups: end - count..end, assignment: settled(copyset), pins: Default::default() }
    });
    Spans::new(spans.collect()).expect("each span starts where the last one ends")
}

fn settled(nodes: impl IntoIterator<Item = NodeId>) -> Assignment {
    let wanted = nodes.into_iter().map(|node| ReplicaId::new(node, 1)).collect();
    Assignment { wanted, leaving: Replicas::new(), moving: None }
}

//! What the nodes say of one group.

use crate::support::target::Target;
use anyhow::{Result, ensure};
use futures::future::join_all;
use quillmark_client::Client;
use quillmark_proto::{GetStatusRequest, replica_status::Role};
use serde::Serialize;

#[derive(Serialize)]
pub(super) struct Group {
    pub(super) group: u64,
    /// In order of preference for leadership.
    pub(super) wanted_on: Vec<u32>,
    pub(super) replicas: Vec<Replica>,
}

#[derive(Serialize)]
pub(super) struct Replica {
    pub(super) node: u32,
    pub(super) role: String,
    pub(super) term: Option<u64>,
    pub(super) applied: Option<u64>,
}

/// Asks every node, since a replica on its way out is no longer in the map.
pub(super) async fn survey(target: &Target, client: &Client, group: u64) -> Result<Group> {
    let map = client.map();
    ensure!(group < map.groups(), "there is no group {group}: the last is {}", map.groups() - 1);
    let wanted_on = map.nodes_of(group).to_vec();
    let describe = async |node: u32| {
        let request = GetStatusRequest { groups: vec![group] };
        let status = target.ask(client, node, async |it| it.cluster().get_status(request).await);
        let replica = status.await.ok().and_then(|mut status| status.described.pop());
        let present = replica.filter(|replica| replica.role() != Role::Absent);
        (present.is_some() || wanted_on.contains(&node)).then(|| Replica {
            node,
            role: replica.map_or("unreachable", |it| it.role().as_str_name()).to_lowercase(),
            term: present.map(|replica| replica.term),
            applied: present.map(|replica| replica.applied),
        })
    };
    let replicas = join_all(map.nodes().iter().map(|node| describe(node.id))).await;
    Ok(Group { group, wanted_on, replicas: replicas.into_iter().flatten().collect() })
}

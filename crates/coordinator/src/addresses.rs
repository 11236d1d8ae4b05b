//! Where to reach other nodes.

use crate::{Action, outbox::Outbox};
use quillmark_config::ClusterFile;
use quillmark_model::NodeId;
use quillmark_placement::Map;
use std::collections::BTreeMap;

/// How many nodes may be joining at once. One that is forgotten introduces itself again.
const MOST_GUESTS: usize = 1024;
const LONGEST_ADDRESS: usize = 300;

/// The file's word comes first, then a node's own, then the map's.
#[derive(Debug)]
pub(crate) struct Addresses {
    listed: BTreeMap<NodeId, String>,
    /// Nodes that must be answered before the map knows where they are.
    guests: BTreeMap<NodeId, String>,
    table: BTreeMap<NodeId, String>,
}

impl Addresses {
    pub(crate) fn new(file: &ClusterFile, outbox: &mut Outbox) -> Addresses {
        let listed: BTreeMap<_, _> =
            file.nodes.iter().map(|entry| (entry.id, entry.peer.clone())).collect();
        outbox.push(Action::Addresses(listed.clone()));
        Addresses { table: listed.clone(), listed, guests: BTreeMap::new() }
    }

    pub(crate) fn knows(&self, node: NodeId) -> bool {
        self.table.contains_key(&node)
    }

    /// The `index`th known node, counting round and round.
    pub(crate) fn pick(&self, index: u64) -> NodeId {
        let index = (index % self.table.len() as u64) as usize;
        *self.table.keys().nth(index).expect("the index is within the table")
    }

    /// Notes the address that `node` gives for itself.
    pub(crate) fn welcome(&mut self, node: NodeId, address: String, outbox: &mut Outbox) {
        let needless = self.listed.contains_key(&node) || self.table.get(&node) == Some(&address);
        if needless || address.len() > LONGEST_ADDRESS {
            return;
        }
        if self.guests.len() == MOST_GUESTS
            && let Some((evicted, _)) = self.guests.pop_first()
        {
            self.table.remove(&evicted);
        }
        self.guests.insert(node, address.clone());
        self.table.insert(node, address);
        outbox.push(Action::Addresses(self.table.clone()));
    }

    pub(crate) fn follow_map(&mut self, map: &Map, outbox: &mut Outbox) {
        let mapped = map.nodes().iter().map(|(&node, record)| (node, record.location.peer.clone()));
        let mut table: BTreeMap<_, _> = mapped.collect();
        self.guests.retain(|node, address| table.get(node) != Some(address));
        table.extend(self.guests.clone());
        table.extend(self.listed.clone());
        if table != self.table {
            self.table = table;
            outbox.push(Action::Addresses(self.table.clone()));
        }
    }
}

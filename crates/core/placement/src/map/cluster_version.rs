//! The cluster's version, which only rises.

use crate::{Map, Refused, map::edit::MapEdit};
use quillmark_model::{ClusterVersion, NodeId, Versions};

impl Map {
    /// What every node may send and store. The map of an earlier release names an earlier version, and
    /// means [`Versions::BASE`]: no node of such a release can link to this one.
    pub fn cluster_version(&self) -> ClusterVersion {
        self.cluster_version.max(Versions::BASE)
    }

    /// This first map, for a cluster whose initial nodes can run nothing later than `version`.
    pub fn founded_at(self, version: ClusterVersion) -> Map {
        assert_eq!(self.version, 1, "only an edit changes a map that has been published");
        Map { cluster_version: version, ..self }.with_head_summed()
    }
}

impl MapEdit<'_> {
    /// Only a node that the cluster no longer waits for can be left behind. It is refused if it returns.
    pub(crate) fn upgrade(&mut self, version: ClusterVersion) -> Result<(), Refused> {
        if version <= self.map.cluster_version() {
            return Ok(());
        }
        let can_follow = |node: &NodeId| {
            let versions = self.conditions.versions.get(node);
            versions.is_some_and(|it| it.contains(version)) && !self.is_down(*node)
        };
        let mut nodes = self.map.nodes.keys().filter(|&&node| self.map.is_in_cluster(node));
        if let Some(&node) = nodes.find(|node| !can_follow(node)) {
            return Err(Refused::CannotFollow { node, version });
        }
        self.map.cluster_version = version;
        Ok(())
    }
}

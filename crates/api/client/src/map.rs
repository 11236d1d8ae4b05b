//! The cluster's map, checked and indexed.

use quillmark_proto::{ClusterMap, Node, Span, group_of};

/// Where groups should be, as of one version. It may lag or lead the truth.
#[derive(Debug)]
pub struct Map {
    map: ClusterMap,
}

impl Map {
    /// `None` unless the spans cover every group, which the lookups rely on.
    pub(crate) fn new(mut map: ClusterMap) -> Option<Map> {
        let covered = map.spans.iter().try_fold(0, |end, span| {
            (span.start == end && span.end > end && !span.nodes.is_empty()).then_some(span.end)
        })?;
        map.nodes.sort_unstable_by_key(|node| node.id);
        (covered > 0 && covered == map.groups).then_some(Map { map })
    }

    /// The name that the cluster drew when it was founded.
    pub fn cluster(&self) -> &str {
        &self.map.cluster
    }

    /// Rises with every edit to the map.
    pub fn version(&self) -> u64 {
        self.map.version
    }

    /// How many groups the cluster has.
    pub fn groups(&self) -> u64 {
        self.map.groups
    }

    /// The cluster's nodes, by ascending id.
    pub fn nodes(&self) -> &[Node] {
        &self.map.nodes
    }

    /// Runs of groups that share their nodes, ascending.
    pub fn spans(&self) -> &[Span] {
        &self.map.spans
    }

    /// The group that holds `account`.
    pub fn group_of(&self, account: &[u8]) -> u64 {
        group_of(account, self.map.groups)
    }

    /// The nodes of `group` in order of preference for leadership; none if there is no such group.
    pub fn nodes_of(&self, group: u64) -> &[u32] {
        self.span_of(group).map_or(&[], |span| &span.nodes)
    }

    pub(crate) fn span_of(&self, group: u64) -> Option<&Span> {
        self.map.spans.get(self.map.spans.partition_point(|span| span.end <= group))
    }

    /// The nodes that were unwilling to lead when it was fetched.
    pub(crate) fn unwilling(&self) -> &[u32] {
        &self.map.unwilling
    }

    /// The client address of `node`.
    pub fn address_of(&self, node: u32) -> Option<&str> {
        let index = self.map.nodes.binary_search_by_key(&node, |node| node.id).ok()?;
        Some(&self.map.nodes[index].client_address)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn map(groups: u64, spans: &[(u64, u64, u32)]) -> Option<Map> {
        let span = |&(start, end, node)| Span { start, end, nodes: vec![node], interim_leader: 0 };
        Map::new(ClusterMap { groups, spans: spans.iter().map(span).collect(), ..<_>::default() })
    }

    #[test]
    fn finds_the_span_on_both_sides_of_a_boundary() {
        let map = map(10, &[(0, 4, 1), (4, 10, 2)]).unwrap();
        let found = [0, 3, 4, 9, 10].map(|group| map.nodes_of(group).first().copied());
        assert_eq!(found, [Some(1), Some(1), Some(2), Some(2), None]);
    }

    #[test]
    fn rejects_a_map_that_leaves_a_group_out() {
        assert!(map(0, &[]).is_none());
        assert!(map(10, &[(0, 9, 1)]).is_none());
        assert!(map(10, &[(0, 4, 1), (5, 10, 2)]).is_none());
    }
}

//! The warning that a copy which is to be reinstated is behind another.

use crate::target::Target;
use futures::future::join_all;
use quillmark_client::Client;
use quillmark_model::ReplicaId;
use quillmark_proto::{Digest, ExamineCopyRequest};

/// It does not refuse, since the copy that is further may be the more damaged. Nodes that do not
/// answer are left out.
pub(super) async fn warn_if_behind(target: &Target, client: &Client, group: u64, node: u32) {
    let examine = async |&holder: &u32| {
        let request = ExamineCopyRequest { group, index: None };
        target.ask(client, holder, async |it| it.admin().examine_copy(request).await).await
    };
    let holders = client.map().nodes_of(group).to_vec();
    let copies: Vec<_> =
        join_all(holders.iter().map(examine)).await.into_iter().flatten().collect();
    if let Some(further) = condemned_ahead_of(node, &copies) {
        eprintln!(
            "Warning: the condemned copy on node {further} is further than the one on node {node}, \
             so group {group} may stay stopped. If it does, reinstate that copy too, if you can \
             accept its values."
        );
    }
}

/// The node with the furthest condemned copy, if that is further than the copy on `node`.
fn condemned_ahead_of(node: u32, copies: &[Digest]) -> Option<u32> {
    let holder = |it: &Digest| ReplicaId(it.replica).node();
    let own = copies.iter().find(|it| it.replica != 0 && holder(it) == node)?;
    let ahead = copies.iter().filter(|it| it.is_condemned && it.index > own.index);
    ahead.max_by_key(|it| it.index).map(holder)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_condemned_copy_that_is_further_is_warned_of() {
        let copies =
            [(1, 7, true), (2, 9, true), (3, 12, false)].map(|(node, index, is_condemned)| {
                Digest {
                    replica: ReplicaId::new(node, 1).0,
                    index,
                    is_condemned,
                    ..Digest::default()
                }
            });
        assert_eq!([1, 2, 4].map(|node| condemned_ahead_of(node, &copies)), [Some(2), None, None]);
    }
}

//! What the nodes want an operator to know, in the light of which of them answer.

use crate::broken_links::broken_links;
use quillmark_model::NodeId;
use quillmark_proto::{Census, DiskName};
use std::collections::BTreeMap;

/// How many groups and reasons a report spells out. Its counts are of all.
pub(crate) const MAX_EXAMPLES: usize = 8;

/// A line for each.
pub(crate) fn notices(censuses: &BTreeMap<NodeId, Census>) -> Vec<String> {
    let links = broken_links(censuses).into_iter().take(MAX_EXAMPLES);
    let links = links.map(|[one, other]| format!("Nodes {one} and {other} are out of touch"));
    let runs = |disk: &DiskName| censuses.get(&disk.node).is_some_and(|it| it.disk == disk.id);
    let said = censuses.iter().flat_map(|(node, census)| {
        let advice = census.advice.iter().map(move |it| match it.presumed.iter().all(runs) {
            true => &it.if_running,
            false => &it.otherwise,
        });
        census.notices.iter().chain(advice).map(move |what| format!("node {node}: {what}"))
    });
    links.chain(said).collect()
}

//! Finds the nodes without trusting the map's addresses, which only the metadata group can correct.

use crate::support::target::Target;
use futures::future::join_all;
use quillmark_client::Client;
use quillmark_proto::{InspectRequest, Inspection};
use std::collections::BTreeSet;

/// What answers at each address that the operator has given, or that a node of the same cluster knows
/// of, by its map or by its file. A node may be there twice, and each says for itself who it is.
pub(crate) async fn reach(target: &Target, client: &Client) -> Vec<(String, Inspection)> {
    let mut found = reach_with_starting(target, client).await;
    found.retain(|(_, inspection)| !inspection.nodes.is_empty());
    found
}

/// The same, followed by the nodes that answer and have no map yet.
pub(crate) async fn reach_with_starting(
    target: &Target,
    client: &Client,
) -> Vec<(String, Inspection)> {
    let mut starting = Vec::new();
    let mut next = target.seeds().unwrap_or_default();
    next.extend(client.map().nodes().iter().map(|node| node.client_address.clone()));
    let (mut tried, mut found) = (BTreeSet::new(), Vec::<(String, Inspection)>::new());
    loop {
        next.retain(|address| tried.insert(address.clone()));
        if next.is_empty() {
            found.append(&mut starting);
            return found;
        }
        let inspect = async |address: String| {
            let answer =
                target.ask_at(&address, async |it| it.admin().inspect(InspectRequest {}).await);
            let inspection = answer.await.ok()?;
            Some((address, inspection))
        };
        for (address, inspection) in
            join_all(std::mem::take(&mut next).into_iter().map(inspect)).await.into_iter().flatten()
        {
            // An old address may have gone to a node of another cluster.
            if inspection.nodes.is_empty() {
                starting.push((address, inspection));
            } else if found.first().is_none_or(|(_, first)| first.cluster == inspection.cluster) {
                next.extend(inspection.nodes.iter().map(|node| node.client_address.clone()));
                next.extend(inspection.listed_addresses.iter().cloned());
                found.push((address, inspection));
            }
        }
    }
}

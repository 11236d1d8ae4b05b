//! Asks every node how its replicas are doing.

use crate::support::target::Target;
use futures::future::join_all;
use quillmark_client::Client;
use quillmark_health::Survey;
use quillmark_proto::GetCensusRequest;

/// The command asks each node itself, so that no one node's view of the network decides the outcome.
/// Those that are `given_up` count as not answering.
pub(crate) async fn survey(target: &Target, client: &Client, given_up: &[u32]) -> Survey {
    look(target, client, given_up, &[]).await
}

/// The same, joined with an `earlier` look, since each misses the groups whose leaders are changing.
/// No copy counts on the nodes that are `stopping`.
pub(crate) async fn survey_again(
    target: &Target,
    client: &Client,
    stopping: &[u32],
    earlier: Option<Survey>,
) -> Survey {
    earlier.iter().fold(look(target, client, &[], stopping).await, Survey::or)
}

async fn look(target: &Target, client: &Client, given_up: &[u32], stopping: &[u32]) -> Survey {
    let map = client.map();
    let nodes = || map.nodes().iter().map(|node| node.id);
    let ask = async |node| {
        if given_up.contains(&node) {
            return None;
        }
        let request = GetCensusRequest { stopping: stopping.to_vec() };
        let call = target.ask(client, node, async |it| it.admin().get_census(request).await);
        // A node that has no map yet cannot tell which groups a stop concerns.
        call.await.ok().filter(|census| census.stopping == stopping)
    };
    let censuses = join_all(nodes().map(ask)).await;
    Survey::new(map.groups(), nodes().zip(censuses.iter().map(Option::as_ref)))
}

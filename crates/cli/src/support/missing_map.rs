//! Why a cluster that is running has no map to give.

use anyhow::anyhow;
use futures::future::select_ok;
use quillmark_client::NodeConnection;
use quillmark_proto::Credentials;
use quillmark_proto::GetStatusRequest;
use std::time::Duration;

const EXPLANATION_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_ASKED_TO_EXPLAIN: usize = 16;

/// Why there is no map to be had, in the words of any seed that is running.
pub(crate) async fn explain_missing_map(
    seeds: &[String],
    tls: Option<&Credentials>,
) -> Option<anyhow::Error> {
    let ask = async |address: &String| {
        let mut node = NodeConnection::open(address, tls).await.map_err(drop)?.cluster();
        let status = node.get_status(GetStatusRequest::default()).await.map_err(drop)?.into_inner();
        let (id, reasons) = (status.id, status.waiting.join("; "));
        let explanation = anyhow!("node {id} is running at {address}, but cannot serve: {reasons}");
        if status.map_version == 0 { Ok(explanation) } else { Err(()) }
    };
    let asked = seeds.iter().take(MAX_ASKED_TO_EXPLAIN).map(|seed| Box::pin(ask(seed)));
    let first = tokio::time::timeout(EXPLANATION_TIMEOUT, select_ok(asked)).await;
    Some(first.ok()?.ok()?.0)
}

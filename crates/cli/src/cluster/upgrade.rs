//! `quillmark cluster upgrade`

use super::record;
use crate::support::target::Target;
use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use quillmark_client::Client;
use quillmark_proto::{InspectRequest, Inspection, change_request::Change};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// A node tells the metadata group what it can run once a second, and a new leader has heard nothing.
const PATIENCE: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(500);

pub(super) async fn run(target: &Target, no_wait: bool) -> Result<()> {
    let client = target.connect_by_newest_map().await?;
    let nodes = inspect_all(target, &client).await.context("the version was not raised")?;
    let from = nodes.iter().map(|node| node.cluster_version).max().unwrap_or(0);
    let to = nodes.iter().map(|node| node.newest_version).min().unwrap_or(0);
    ensure!(from > 0, "no node has a cluster version yet; run `quillmark init` first");
    if to <= from {
        let lagging = nodes.iter().filter(|node| node.newest_version <= from);
        let lagging: Vec<_> = lagging.map(|node| format!("node {}", node.id)).collect();
        ensure!(
            lagging.len() == nodes.len(),
            "the cluster stays at version {from}; first start the new build on {}",
            lagging.join(", ")
        );
        println!("The cluster is at version {from}, the newest that its nodes can run.");
        return Ok(());
    }
    let deadline = Instant::now() + PATIENCE;
    while let Err(error) = record(target, Change::Upgrade(to)).await {
        // Only a refusal is sure to have left the version as it was.
        if !error.is::<crate::support::target::Refused>() || Instant::now() >= deadline {
            return Err(error);
        }
        sleep(PAUSE).await;
    }
    if !no_wait {
        await_spread(target, &client, to).await;
    }
    println!("The cluster is now at version {to}.");
    Ok(())
}

/// A node that has not heard by then will when it is back, and the version is raised regardless.
async fn await_spread(target: &Target, client: &Client, version: u32) {
    let deadline = Instant::now() + PATIENCE;
    let is_behind = |nodes: Vec<Inspection>| nodes.iter().any(|it| it.cluster_version < version);
    while inspect_all(target, client).await.is_ok_and(is_behind) && Instant::now() < deadline {
        sleep(PAUSE / 10).await;
    }
}

/// Every node that the cluster still waits for.
async fn inspect_all(target: &Target, client: &Client) -> Result<Vec<Inspection>> {
    let map = client.map();
    let inspect = async |node| {
        (
            node,
            target.ask(client, node, async |it| it.admin().inspect(InspectRequest {}).await).await,
        )
    };
    let answers = join_all(map.nodes().iter().map(|node| inspect(node.id))).await;
    let inspections = answers.iter().filter_map(|(_, answer)| answer.as_ref().ok());
    let newest = inspections.max_by_key(|it| it.map_version).cloned().unwrap_or_default();
    let is_gone = |node: u32| {
        let view = newest.nodes.iter().find(|view| view.id == node);
        view.is_some_and(|view| ["given up", "retired"].contains(&view.standing.as_str()))
    };
    let awaited = answers.into_iter().filter(|&(node, _)| !is_gone(node));
    let answered = |(node, answer): (u32, Result<Inspection>)| match answer {
        Ok(inspection) => Ok(inspection),
        Err(error) => bail!("node {node} cannot say which versions it runs: {error:#}"),
    };
    awaited.map(answered).collect()
}

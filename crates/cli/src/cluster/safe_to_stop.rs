//! `quillmark cluster safe-to-stop`

use super::{
    follow::{POLL_INTERVAL, explain, reconnect},
    reach::reach,
};
use crate::{
    cluster::survey::survey_again,
    support::{progress::Progress, target::Target},
};
use anyhow::{Context, Result, ensure};
use quillmark_config::zone_named;
use quillmark_proto::NodeView;

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// The nodes that are to be stopped together
    #[arg(value_name = "NODE", required_unless_present = "zone", value_delimiter = ',')]
    nodes: Vec<u32>,
    /// Every node of this zone
    #[arg(long)]
    zone: Option<String>,
    // Spares a script its own loop; there is nothing to measure. Off so that a check always ends. Turn
    // it on between the steps of a rolling restart: journal/103-rolling-restarts.md.
    /// Wait until it is safe
    #[arg(long, conflicts_with = "no_wait")]
    wait: bool,
}

pub(super) async fn run(arguments: Arguments, target: &Target) -> Result<()> {
    let mut client = target.connect_by_newest_map().await?;
    let inspections = reach(target, &client).await.into_iter().map(|(_, it)| it);
    let newest = inspections.max_by_key(|it| it.map_version).context("no node answers")?;
    let stopping = arguments.among(&newest.nodes)?;
    let names = stopping.iter().map(u32::to_string).collect::<Vec<_>>().join(", ");
    let subject = format!("{} {names}", if stopping.len() == 1 { "node" } else { "nodes" });
    let mut progress = Progress::new();
    let mut last = None;
    loop {
        let survey = survey_again(target, &client, &stopping, last.take()).await;
        let Some(objection) = survey.objection_to_stopping() else { break };
        let health = survey.health();
        let reason =
            format!("it is not safe to stop {subject}: {objection}. Now {}", explain(&health));
        ensure!(arguments.wait || survey.has_looks_left(), reason);
        last = Some(survey);
        progress.report(health.unavailable + health.under_replicated, reason);
        tokio::time::sleep(POLL_INTERVAL).await;
        client = reconnect(target, client).await?;
    }
    drop(progress);
    println!("It is safe to stop {subject}.");
    Ok(())
}

impl Arguments {
    /// The nodes that are meant. A misspelt name must not pass for nodes that hold nothing.
    fn among(&self, known: &[NodeView]) -> Result<Vec<u32>> {
        for node in &self.nodes {
            ensure!(known.iter().any(|it| it.id == *node), "the cluster has no node {node}");
        }
        let zone = zone_named(self.zone.as_deref());
        let is_in_zone = |it: &NodeView| zone.is_some() && zone_named(Some(&it.zone)) == zone;
        if let Some(zone) = &self.zone {
            ensure!(known.iter().any(is_in_zone), "no node is in zone {zone:?}");
        }
        let meant = known.iter().filter(|it| self.nodes.contains(&it.id) || is_in_zone(it));
        Ok(meant.map(|it| it.id).collect())
    }
}

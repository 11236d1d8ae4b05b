//! `quillmark status`

mod group;
mod health;
mod overview;
mod text;

use crate::support::target::Target;
use anyhow::{Result, ensure};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    // Gains output that programs can parse; there is nothing to measure. Off because people read
    // tables more easily. Turn it on in scripts. journal/34-health.md says what it reports.
    /// Print JSON instead of tables
    #[arg(long)]
    json: bool,
    /// Show this group's replicas
    #[arg(long, value_name = "N")]
    group: Option<u64>,
    #[command(flatten)]
    target: Target,
}

pub(crate) async fn run(Arguments { json, group, target }: Arguments) -> Result<()> {
    target.refuse_tenant()?;
    let client = target.connect_to_nodes().await?;
    if let Some(group) = group {
        let report = render(&group::survey(&target, &client, group).await?, json)?;
        println!("{}", report.trim_end());
        return Ok(());
    }
    let overview = overview::survey(&target, &client).await;
    println!("{}", render(&overview, json)?.trim_end());
    ensure!(overview.health.serves, "{}", overview.health.summary);
    Ok(())
}

fn render(report: &(impl serde::Serialize + ToString), json: bool) -> Result<String> {
    Ok(if json { serde_json::to_string_pretty(report)? } else { report.to_string() })
}

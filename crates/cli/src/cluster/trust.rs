//! `quillmark cluster trust-disks`

use super::{follow::explain, reach::reach};
use crate::{
    cluster::survey::survey,
    support::{confirm::confirm, progress::Progress, target::Target},
};
use anyhow::{Result, ensure};
use futures::future::join_all;
use quillmark_client::{Client, NodeConnection};
use quillmark_proto::{ChangeRequest, Inspection, change_request::Change};
use std::time::{Duration, Instant};

/// Each survey has every node look at all its replicas.
const SURVEY_INTERVAL: Duration = Duration::from_millis(500);
/// Longer than an idle group leaves between its attempts to elect a leader.
const STANDSTILL: Duration = Duration::from_secs(15);

pub(crate) async fn run(yes: bool, no_wait: bool, target: &Target) -> Result<()> {
    let client = target.connect_by_newest_map().await?;
    // The word is about these boots. A node that restarts while the question is open refuses it.
    let mut running = reach(target, &client).await;
    running.sort_by_key(|(_, node)| (node.id, node.boot));
    running.dedup_by_key(|(_, node)| (node.id, node.boot));
    confirm(&stakes(&running)?, yes)?;
    let tell = async |(address, node): &(String, Inspection)| {
        let request =
            ChangeRequest { change: Some(Change::TrustBoot(node.boot)), ..Default::default() };
        let change =
            async |it: NodeConnection| it.only_to(node.id).admin().change(request.clone()).await;
        (node.id, target.ask_at(address, change).await)
    };
    let answers = join_all(running.iter().map(tell)).await;
    for (node, answer) in &answers {
        match answer {
            Ok(_) => println!("Node {node} trusts its disk until it restarts."),
            Err(error) => eprintln!("Node {node}: {error}"),
        }
    }
    ensure!(
        answers.iter().all(|(_, answer)| answer.is_ok()),
        "not every node has taken the word; check their disks, and give the command again"
    );
    if no_wait { Ok(()) } else { await_service(target, &client).await }
}

/// What the operator vouches for. `running` is in the order of the ids.
fn stakes(running: &[(String, Inspection)]) -> Result<String> {
    ensure!(!running.is_empty(), "no node answers");
    for ((one, first), (other, second)) in running.iter().zip(&running[1..]) {
        ensure!(
            first.id != second.id,
            "node {} runs at both {one} and {other}; nothing was changed",
            first.id
        );
    }
    let nodes: Vec<_> = running.iter().map(|(_, node)| node.id.to_string()).collect();
    Ok(format!(
        "Nodes {} will serve without hearing from the absent disks. If one of them runs on a \
         restored or cloned disk, or on one that has lost what it had synced, acknowledged writes \
         may be lost.",
        nodes.join(", ")
    ))
}

/// Returns once every group can serve, and fails once that comes no closer.
async fn await_service(target: &Target, client: &Client) -> Result<()> {
    let (mut progress, mut fewest, mut since) = (Progress::new(), u64::MAX, Instant::now());
    loop {
        let health = survey(target, client, &[]).await.health();
        let remaining = health.unavailable + u64::from(!health.metadata_serves);
        if remaining == 0 {
            drop(progress);
            println!("Every group can serve.");
            return Ok(());
        }
        if remaining < fewest {
            (fewest, since) = (remaining, Instant::now());
        }
        ensure!(since.elapsed() < STANDSTILL, "the disks are trusted, but {}", explain(&health));
        progress.report(remaining, explain(&health));
        tokio::time::sleep(SURVEY_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_word_is_given_while_a_node_answers_in_two_boots() {
        let at = |id, boot| (format!("host:{boot}"), Inspection { id, boot, ..Default::default() });
        assert!(stakes(&[at(1, 5), at(2, 6)]).unwrap().starts_with("Nodes 1, 2 will"));
        let refusal = stakes(&[at(1, 5), at(2, 6), at(2, 7)]).unwrap_err().to_string();
        assert!(refusal.contains("node 2 runs at both host:6 and host:7"));
    }
}

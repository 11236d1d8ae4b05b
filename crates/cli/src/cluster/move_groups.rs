//! `quillmark move`

use crate::support::{
    exit,
    progress::Progress,
    target::{Refused, Target, explain},
};
use anyhow::{Context, Error, Result, ensure};
use quillmark_client::Client;
use quillmark_proto::MoveRequest;
use std::{collections::BTreeSet, ops::RangeInclusive, time::Duration};
use tokio::time::{sleep, timeout};
use uuid::Uuid;

/// After this long without news another node is asked, in case this one is paused or cut off.
const TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
#[command(after_help = "The cluster finishes a move even if this command is interrupted.\n\n\
    A replica is first voted out by its group. It counts as moved only once its node confirms that it \
    has stopped, or that node's disk is declared gone with `quillmark cluster destroyed`.")]
pub(crate) struct Arguments {
    /// Groups and inclusive ranges, such as 7,100-199
    #[arg(required = true, value_delimiter = ',', value_parser = parse_range)]
    groups: Vec<RangeInclusive<u64>>,
    /// The node that gives up its replicas
    #[arg(long, value_name = "NODE")]
    from: u32,
    /// The node that takes them [default: the cluster chooses, group by group]
    #[arg(long, value_name = "NODE")]
    to: Option<u32>,
    /// Follow an earlier move, by the id that it printed
    #[arg(long, value_name = "ID")]
    move_id: Option<Uuid>,
    #[command(flatten)]
    target: Target,
}

pub(crate) async fn run(Arguments { groups, from, to, move_id, target }: Arguments) -> Result<()> {
    let client = target.connect_to_nodes().await?;
    let map = client.map();
    let last = groups.iter().map(|range| *range.end()).max().unwrap_or_default();
    ensure!(last < map.groups(), "there is no group {last}: the last is {}", map.groups() - 1);

    let id = move_id.unwrap_or_else(Uuid::new_v4);
    let remaining: BTreeSet<u64> = groups.into_iter().flatten().collect();
    let (total, progress) = (remaining.len(), Progress::new());
    eprintln!("Move {id}");
    let mut moving = Move {
        id,
        from,
        to: to.unwrap_or(0),
        total,
        remaining,
        voted_out: BTreeSet::new(),
        progress,
        is_recorded: false,
        unanswered: 0,
    };
    for node in map.nodes().iter().cycle() {
        match moving.follow(&client, node.id).await {
            Ok(()) => break,
            Err(error) if error.is::<Refused>() => return Err(moving.failure(error)),
            Err(error) => moving.report(&format!("; asking again ({error})")),
        }
        client.suspect_stale_map();
        sleep(RETRY_PAUSE).await;
    }
    let seconds = moving.progress.seconds();
    drop(moving);
    println!("Moved {total} replicas off node {from} in {seconds:.1} s.");
    Ok(())
}

struct Move {
    id: Uuid,
    from: u32,
    to: u32,
    total: usize,
    remaining: BTreeSet<u64>,
    /// Those of them that wait only for the word of `from`.
    voted_out: BTreeSet<u64>,
    progress: Progress,
    /// Whether a node has taken the move. Further copies of it then start nothing.
    is_recorded: bool,
    /// The copies that were sent, and neither taken nor refused for good.
    unanswered: usize,
}

impl Move {
    /// Asks `node` for what remains, under the same id, so that nothing is started twice.
    async fn follow(&mut self, client: &Client, node: u32) -> Result<()> {
        self.report("");
        let request = MoveRequest {
            groups: self.remaining.iter().copied().collect(),
            from: self.from,
            to: self.to,
            move_id: self.id.as_bytes().to_vec().into(),
            report_voted_out: true,
        };
        let quiet = || format!("no news from node {node}");
        let mut cluster = client.node(node).await?.cluster();
        let opened = timeout(TIMEOUT, cluster.r#move(request)).await.ok().with_context(quiet);
        let opened = opened.and_then(|answer| answer.map_err(explain));
        self.unanswered += usize::from(opened.as_ref().is_err_and(|it| !it.is::<Refused>()));
        let mut reports = opened?.into_inner();
        self.is_recorded = true;
        while !self.remaining.is_empty() {
            let report = timeout(TIMEOUT, reports.message()).await.ok().with_context(quiet)?;
            let report = report.map_err(explain)?.with_context(quiet)?;
            self.voted_out.extend(report.voted_out);
            for group in report.groups {
                self.remaining.remove(&group);
                self.voted_out.remove(&group);
            }
            self.report("");
        }
        Ok(())
    }

    /// One node's refusal does not stop a copy that another still holds.
    fn failure(&self, refusal: Error) -> Error {
        if self.is_recorded || self.unanswered == 0 {
            return refusal;
        }
        exit::unknown(refusal.context("an earlier copy of this move may yet take effect"))
    }

    fn report(&mut self, remark: &str) {
        let (total, remaining) = (self.total, self.remaining.len());
        let awaited = match self.voted_out.len() {
            0 => String::new(),
            count => format!(", and {count} voted out that wait for node {} to confirm", self.from),
        };
        let message = format!("{} of {total} replicas moved{awaited}{remark}", total - remaining);
        self.progress.report(remaining as u64, message);
    }
}

fn parse_range(text: &str) -> Result<RangeInclusive<u64>, &'static str> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    match (first.trim().parse(), last.trim().parse()) {
        (Ok(first), Ok(last)) if first <= last => Ok(first..=last),
        _ => Err("expected a group, or a rising range such as 100-199"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_include_both_ends() {
        assert_eq!((parse_range("7"), parse_range("3-5")), (Ok(7..=7), Ok(3..=5)));
        assert!(["", "5-3", "-1", "1-", "a"].iter().all(|text| parse_range(text).is_err()));
    }
}

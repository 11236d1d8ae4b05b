//! `quillmark cluster intents`, with which `quillmark cluster recover` ends too.
//!
//! This only carries questions and orders. The crate `revival` decides.

use super::{intents, reach::reach};
use crate::{
    data::change::hex,
    support::{confirm::confirm, target::Target},
};
use anyhow::{Context, Result, anyhow, bail};
use futures::{StreamExt, future::join_all, stream};
use quillmark_forced_recovery::Undecided;
use quillmark_proto::{EndIntentRequest, Intent, Intents, ListIntentsRequest};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use tokio::time::{Instant, sleep};

const POLL: Duration = Duration::from_millis(200);
/// By then a coordinator has given up on a group that is lost, so what is left is no client's present attempt.
const GRACE: Duration = Duration::from_secs(2);
/// How long nothing may come of waiting, and how long a node may read one group's history.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);
const SEARCH_TIMEOUT: Duration = Duration::from_secs(3_600);
/// Keeps a question well under 1 MiB.
const INTENTS_AT_ONCE: usize = 10_000;
const ORDERS_AT_ONCE: usize = 8;
const STAKES: &str = "Those that were acknowledged must be completed. But any of them may have been refused, or never \
                      answered. To undo some, answer no, and name them with `quillmark cluster intents --undo ID`.";

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Undo the transaction with this request id, instead of completing it. It may be repeated
    #[arg(long, value_name = "ID")]
    undo: Vec<String>,
    // Gains use from a script; there is nothing to measure. Off because a transaction that is completed
    // may have been refused. Turn it on once a person has seen the list: journal/137-intents-after-a-loss.md.
    /// Do not ask first
    #[arg(long)]
    yes: bool,
}

/// Waits for the intents that revived groups held to end, and offers to end those that no group can.
/// If any group `was_revived`, all must answer, since repair leaves one without a leader for a moment.
pub(super) async fn settle(yes: bool, was_revived: bool, target: &Target) -> Result<()> {
    let ended = end(Arguments { undo: Vec::new(), yes }, was_revived, target).await;
    ended.context("transactions may still be undecided, so run `quillmark cluster intents`")
}

pub(super) async fn run(arguments: Arguments, target: &Target) -> Result<()> {
    end(arguments, true, target).await?;
    eprintln!("No transaction waits for an operator.");
    Ok(())
}

async fn end(Arguments { undo, yes }: Arguments, needs_all: bool, target: &Target) -> Result<()> {
    let client = target.connect().await?;
    let addresses = reach(target, &client).await.into_iter().map(|it| it.0).collect();
    let (nodes, groups) = (Nodes { target, addresses }, client.map().groups());
    let mut unmatched = BTreeSet::from_iter(undo.iter().cloned());
    let (mut fewest, mut progress_at) = (usize::MAX, Instant::now());
    loop {
        let mut round = nodes.ask(target, &<_>::default()).await?;
        let mut all = Undecided::new(groups, &round.pages);
        let earlier = BTreeSet::from_iter(all.stranded().map(|it| (it.group, it.vote)));
        if !earlier.is_empty() {
            sleep(GRACE).await;
            round = nodes.ask(target, &<_>::default()).await?;
            all = Undecided::new(groups, &round.pages);
        }
        let lasting = all.stranded().filter(|it| earlier.contains(&(it.group, it.vote)));
        let stranded = Vec::from_iter(lasting.take(INTENTS_AT_ONCE));
        let is_needed = needs_all || !all.lost.is_empty() || !stranded.is_empty();
        let obstacle = if let Some(group) = all.unheard.filter(|_| is_needed) {
            round.lacks(group)
        } else if !stranded.is_empty() {
            stranded.iter().for_each(|it| _ = unmatched.remove(&hex(&it.request_id)));
            if !unmatched.is_empty() {
                break;
            }
            let orders = nodes.plan(&all, &stranded, &undo, groups).await?;
            confirm(STAKES, yes)?;
            // It tells every node the time. One that is still behind refuses its order.
            _ = client.now().await;
            round.give(target, orders).await?;
            progress_at = Instant::now();
            continue;
        } else if all.inherited() > 0 {
            anyhow!(
                "{} transactions of revived groups have not ended; see `quillmark status`",
                all.inherited()
            )
        } else {
            break;
        };
        if all.inherited() < fewest {
            (fewest, progress_at) = (all.inherited(), Instant::now());
        } else if progress_at.elapsed() > STALL_TIMEOUT {
            return Err(obstacle);
        }
        sleep(POLL).await;
    }
    if let Some(id) = unmatched.first() {
        bail!("no transaction with the id {id} waits for an operator");
    }
    Ok(())
}

struct Nodes<'a> {
    target: &'a Target,
    addresses: Vec<String>,
}

/// What the nodes have said to one question.
#[derive(Default)]
struct Round<'a> {
    pages: Vec<Intents>,
    /// The address of each group's leader.
    leaders: BTreeMap<u64, &'a str>,
    /// Why some node has not answered.
    failure: Option<anyhow::Error>,
}

impl Nodes<'_> {
    async fn ask(&self, target: &Target, question: &ListIntentsRequest) -> Result<Round<'_>> {
        let list = async |address: &String| {
            let (mut pages, mut start) = (Vec::<Intents>::new(), Some(<_>::default()));
            while start.is_some() {
                let request = ListIntentsRequest { start, ..question.clone() };
                let page = target
                    .ask_at(address, async |it| it.admin().list_intents(request).await)
                    .await?;
                start = page.next;
                pages.push(page);
            }
            anyhow::Ok(pages)
        };
        let mut round = Round::default();
        for (address, answer) in
            self.addresses.iter().zip(join_all(self.addresses.iter().map(list)).await)
        {
            match answer {
                Ok(pages) => {
                    round
                        .leaders
                        .extend(pages.iter().flat_map(|it| &it.led).map(|&it| (it, &address[..])));
                    round.pages.extend(pages);
                }
                Err(error) => round.failure = Some(error),
            }
        }
        if round.pages.is_empty() {
            return Err(round.failure.unwrap_or_else(|| anyhow!("no node answers")));
        }
        Ok(round)
    }

    /// Prints how each of `stranded` would end, and returns the orders for that.
    async fn plan(
        &self,
        all: &Undecided,
        stranded: &[&Intent],
        undo: &[String],
        groups: u64,
    ) -> Result<Vec<EndIntentRequest>> {
        let round = self
            .ask(&self.target.with_timeout(SEARCH_TIMEOUT), &Undecided::question(stranded))
            .await?;
        if let Some(group) = Undecided::new(groups, &round.pages).unheard {
            return Err(round.lacks(group));
        }
        println!("No group that is left can tell how these undecided transactions ended:");
        let order = |intent: &&Intent| {
            let mut order = all.ending(intent, &round.pages);
            if undo.contains(&hex(&intent.request_id)) {
                order.votes.clear();
            }
            let verb = if order.votes.is_empty() { "undo" } else { "complete" };
            println!("  {verb} in {}", intents::line(intent.group, intent));
            order
        };
        Ok(stranded.iter().map(order).collect())
    }
}

impl Round<'_> {
    fn lacks(self, group: u64) -> anyhow::Error {
        let why =
            self.failure.map_or_else(|| "see `quillmark status`".into(), |it| format!("{it:#}"));
        anyhow!("no leader of group {group} answers: {why}")
    }

    async fn give(&self, target: &Target, orders: Vec<EndIntentRequest>) -> Result<()> {
        let give = |order: EndIntentRequest| {
            target.ask_at(self.leaders[&order.group], async |it| it.admin().end_intent(order).await)
        };
        let outcomes: Vec<_> =
            stream::iter(orders).map(give).buffer_unordered(ORDERS_AT_ONCE).collect().await;
        let failure = outcomes.into_iter().try_for_each(|it| it.map(drop));
        failure.context("some may not have ended, so give this command again")
    }
}

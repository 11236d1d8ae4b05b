//! `quillmark audit --repair`
//!
//! This only carries questions and orders. [`Repair`] decides.

use super::read;
use crate::{
    data::change,
    support::{
        confirm::confirm,
        target::{Refused, Target},
    },
};
use anyhow::{Context, Result, anyhow, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use quillmark_backup::Audited;
use quillmark_client::Client;
use quillmark_forced_recovery::Repair;
use quillmark_proto::{Change, MakeLateLegRequest};
use std::time::Duration;
use tokio::time::{Instant, sleep};

const ORDERS_AT_ONCE: usize = 8;
/// How long one account's group may refuse, as it does while a transaction locks the key or it elects a leader.
const PATIENCE: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(200);
const STAKES: &str = "Each of these is added now, under its transaction's request id, whatever the account's floor \
                      or state. A transaction that is reversed may have been acknowledged. Do not go on if you \
                      have made up for any of them with writes of your own.";

pub(super) async fn run(asked: u64, yes: bool, target: &Target) -> Result<()> {
    let (mut through, mut audited) = read(asked, target).await?;
    let mut orders = Vec::new();
    for (_, repair) in repairs(&audited) {
        let verb = if repair.is_reversal { "reverse" } else { "complete" };
        repair.changes.iter().for_each(|it| println!("{verb} {}", change::line(it)));
        orders.extend(repair.changes);
    }
    if !orders.is_empty() {
        confirm(STAKES, yes)?;
        let client = target.connect().await?;
        let made = stream::iter(orders).map(|it| make(it, &client, target));
        let made = made.buffer_unordered(ORDERS_AT_ONCE).try_collect::<()>().await;
        made.context("some legs may not have been made, so give this command again")?;
        (through, audited) = read(asked, target).await?;
    }
    let mut left = 0;
    for (remains, Repair { changes, gap, .. }) in repairs(&audited) {
        let why = match gap {
            _ if !changes.is_empty() => {
                "a key holds no number that its amount fits, or its other legs are before the history that was read".into()
            }
            Some(gap) => gap.to_string(),
            None => continue,
        };
        eprintln!("The transaction {} is left to you: {why}.", change::hex(&remains[0].request_id));
        remains.iter().for_each(|it| println!("left {}", change::line(it)));
        left += 1;
    }
    ensure!(
        left == 0,
        "{left} transactions are not whole. Find each in your own records, and make up for it with a new write. \
         They stay in history, so give later audits --after {through}"
    );
    eprintln!("Every transaction is whole or reversed. Give later audits --after {through}");
    Ok(())
}

fn repairs(audited: &Audited) -> impl Iterator<Item = (&[Change], Repair)> {
    audited.incomplete.iter().map(|it| (&it[..], Repair::of(it, audited.after)))
}

/// Only the leader of the account's group takes the order, and a repeat does nothing.
async fn make(change: Change, client: &Client, target: &Target) -> Result<()> {
    let (map, deadline) = (client.map(), Instant::now() + PATIENCE);
    let likely = map.nodes_of(map.group_of(&change.account));
    let others = map.nodes().iter().map(|it| it.id).filter(|it| !likely.contains(it));
    let nodes = Vec::from_iter(likely.iter().copied().chain(others));
    let (order, mut failure) =
        (MakeLateLegRequest { change: Some(change) }, anyhow!("no node answers"));
    while Instant::now() < deadline {
        for &node in &nodes {
            let order = order.clone();
            match target.ask(client, node, async |it| it.admin().make_late_leg(order).await).await {
                Ok(_) => return Ok(()),
                Err(error) if error.is::<Refused>() => return Err(error),
                Err(error) => failure = error,
            }
        }
        sleep(POLL).await;
    }
    Err(failure)
}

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
use quillmark_proto::{Change, InspectCopyRequest, MakeLateLegRequest, copy_report::Standing};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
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
    let (client, mut orders) = (target.connect().await?, Vec::new());
    for (_, repair) in repairs(&audited, &client, target).await? {
        let verb = if repair.is_reversal { "reverse" } else { "complete" };
        repair.changes.iter().for_each(|it| println!("{verb} {}", change::line(it)));
        orders.extend(repair.changes);
    }
    if !orders.is_empty() {
        confirm(STAKES, yes)?;
        let made = stream::iter(orders).map(|it| make(it, &client, target));
        let made = made.buffer_unordered(ORDERS_AT_ONCE).try_collect::<()>().await;
        made.context("some legs may not have been made, so give this command again")?;
        (through, audited) = read(asked, target).await?;
    }
    let mut left = 0;
    for (remains, Repair { changes, gap, .. }) in repairs(&audited, &client, target).await? {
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

async fn repairs<'a>(
    audited: &'a Audited,
    client: &Client,
    target: &Target,
) -> Result<Vec<(&'a [Change], Repair)>> {
    let map = client.map();
    let groups_of = |remains| Repair::grounds(remains).map(|it| map.group_of(it));
    let all = audited.incomplete.iter().map(|it| (&it[..], Repair::of(it, audited.after)));
    let due = all.clone().filter(|it| !it.1.changes.is_empty());
    let groups = BTreeSet::from_iter(due.flat_map(|it| groups_of(it.0)));
    let ask = async |group| anyhow::Ok((group, has_accepted_damage(group, client, target).await?));
    let damaged: BTreeMap<_, _> =
        stream::iter(groups).map(ask).buffer_unordered(ORDERS_AT_ONCE).try_collect().await?;
    // A backup says neither whether its history is complete, nor which of its changes were made late.
    let restored_through = match damaged.is_empty() {
        true => 0,
        false => target.reader().await?.retention().await?.restored_through,
    };
    let judge = |(remains, repair): (&'a [Change], Repair)| {
        let is_damaged = groups_of(remains).any(|it| damaged.get(&it) == Some(&true));
        let through = if is_damaged { u64::MAX } else { restored_through };
        (remains, repair.unless_doubtful(remains, through))
    };
    Ok(all.map(judge).collect())
}

/// Whether any part of a group's history may lack changes, by its leader's copy or by two others.
async fn has_accepted_damage(group: u64, client: &Client, target: &Target) -> Result<bool> {
    let (request, deadline) =
        (InspectCopyRequest { group, ..<_>::default() }, Instant::now() + PATIENCE);
    loop {
        let mut earlier = None;
        for node in nodes_for(group, client) {
            let asked = target.ask(client, node, async |it| it.admin().inspect_copy(request).await);
            let Ok(copy) = asked.await else { continue };
            if copy.index > 0 && copy.standing() == Standing::Serving {
                if copy.leads || earlier.is_some() {
                    return Ok(copy.has_accepted_damage || earlier == Some(true));
                }
                earlier = Some(copy.has_accepted_damage);
            }
        }
        ensure!(Instant::now() < deadline, "the copies of group {group} do not answer");
        sleep(POLL).await;
    }
}

/// All of them, beginning with those that the map gives the group.
fn nodes_for(group: u64, client: &Client) -> Vec<u32> {
    let map = client.map();
    let likely = map.nodes_of(group);
    let others = map.nodes().iter().map(|it| it.id).filter(|it| !likely.contains(it));
    likely.iter().copied().chain(others).collect()
}

/// Only the leader of the account's group takes the order, and a repeat does nothing.
async fn make(change: Change, client: &Client, target: &Target) -> Result<()> {
    let nodes = nodes_for(client.map().group_of(&change.account), client);
    let deadline = Instant::now() + PATIENCE;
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

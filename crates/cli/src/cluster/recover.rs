//! `quillmark cluster recover`
//!
//! This only carries questions and orders. The crate `revival` decides.

use super::{
    intents, mend,
    proofs::{Unproved, prove},
    reach::reach,
};
use crate::{
    cluster::history,
    support::{
        confirm::confirm,
        target::{Refused, Target},
    },
};
use anyhow::{Result, bail, ensure};
use futures::future::{join_all, select_ok};
use quillmark_client::Client;
use quillmark_forced_recovery::{Obstacle, Recovery, Step};
use quillmark_proto::{
    ChangeRequest, InspectRequest, Inspection, ListSurvivorsRequest, Survivors,
    change_request::Change,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use tokio::time::{Instant, sleep};

const METADATA_GROUP: u64 = u64::MAX;
const POLL: Duration = Duration::from_millis(200);
/// How long a disk may be away, how long nodes may disagree, and how long groups may make no progress.
/// The last outlasts the time for which an idle candidate lets another go first.
const AWAY_TIMEOUT: Duration = Duration::from_secs(3);
const AGREEMENT_TIMEOUT: Duration = Duration::from_secs(20);
const STALL_TIMEOUT: Duration = Duration::from_secs(90);
const STAKES: &str = "Each will go on from its surviving copy. Its latest writes may be missing, even \
                      acknowledged ones, so reconcile its accounts afterwards.";
const ONLY_METADATA: &str = "The metadata group has no copy left. The other groups will go on without it \
                             for good, so that they can be read.";
const WITHOUT_METADATA: &str = "The metadata group has no copy left, so nothing is repaired, and revived \
                                groups serve only reads. The ledger must go to a new cluster. Keep these \
                                nodes until it has: they hold writes that earlier backups lack.";

pub(crate) async fn run(yes: bool, without_metadata: bool, target: &Target) -> Result<()> {
    let client = target.connect().await?;
    let (mut recovery, mut has_acted) = (Recovery::new(without_metadata), false);
    let mut addresses = find(target, &client).await;
    let (mut obstacles, mut progress_at) = (Vec::new(), Instant::now());
    // The revived groups, and where each has been seen to survive.
    let mut revived = BTreeMap::<u64, BTreeSet<String>>::new();
    let (beyond_help, condemned, is_map_gone) = loop {
        let (senders, answers) = survey(target, &addresses, recovery.question()).await?;
        for (&address, answer) in senders.iter().zip(&answers) {
            for survivor in answer.survivors.iter().filter(|it| it.last_index > 0) {
                revived.entry(survivor.group).and_modify(|it| _ = it.insert(address.clone()));
            }
        }
        let (orders, obstacle) = match recovery.step(&answers) {
            Step::Done { beyond_help, is_map_gone, condemned } => {
                break (beyond_help, condemned, is_map_gone);
            }
            Step::Ask(groups) if groups.is_empty() => {
                confirm(ONLY_METADATA, yes)?;
                (has_acted, progress_at) = (true, Instant::now());
                continue;
            }
            Step::Ask(groups) => {
                println!(
                    "These {} groups have lost their majority: {}",
                    groups.len(),
                    list(&groups)
                );
                let question = ListSurvivorsRequest { with_intents: true, ..recovery.question() };
                intents::print(&survey(target, &addresses, question).await?.1, &groups);
                confirm(STAKES, yes)?;
                groups.into_iter().for_each(|group| _ = revived.entry(group).or_default());
                (has_acted, progress_at) = (true, Instant::now());
                continue;
            }
            Step::Wait(obstacle) => (Vec::new(), obstacle),
            Step::Order(orders, obstacle) => (orders, obstacle),
        };
        for (disk, order) in orders {
            let sender = answers.iter().position(|answer| answer.disk == Some(disk));
            let address = senders[sender.expect("an order is for a disk that answered")];
            unless_refused(
                target.ask_at(address, async |it| it.admin().revive(order).await).await,
            )?;
        }
        if obstacle == Obstacle::Cursors
            && let Some(version) = unless_refused(end_cursors(target, &senders).await)?
        {
            recovery.note_cursors_ended(version);
            continue;
        }
        if !obstacles.contains(&obstacle) {
            obstacles.push(obstacle.clone());
            progress_at = Instant::now();
        } else if progress_at.elapsed() > patience(&obstacle, has_acted) {
            bail!(obstacle);
        }
        sleep(POLL).await;
        if matches!(obstacle, Obstacle::Away(_) | Obstacle::Silence) {
            addresses = find(target, &client).await;
        }
    };
    println!(
        "{}",
        match has_acted {
            true if is_map_gone => "They go on without the metadata group.",
            true =>
                "They are revived, and take writes once they have other copies. `quillmark cluster wait` follows that.",
            false =>
                "No group can be revived. Only disks that were declared destroyed count as lost.",
        }
    );
    let newest = newest_inspection(target, &addresses).await;
    if !is_map_gone && let Some(retention) = newest.and_then(|it| it.retention) {
        history::report_doubt(retention);
    }
    for (&group, &node) in &condemned {
        eprintln!("{}", advice_on_condemned(group, node));
    }
    // The nodes write their map over a damaged copy of the metadata group.
    revived.retain(|group, _| *group != METADATA_GROUP && !condemned.contains_key(group));
    if !revived.is_empty() {
        println!("{}", intents::AUDIT);
    }
    let Unproved { unsound, unchecked } = prove(target, revived).await;
    if !unchecked.is_empty() {
        eprintln!(
            "The surviving copies of these groups were not checked, as their nodes were away, or have \
             restarted or given them up: {}. `quillmark backup` proves every group.",
            list(&unchecked)
        );
    }
    if !unsound.is_empty() {
        eprintln!(
            "The surviving copies of these groups could not be proved, and may hold wrong values: {}. No \
             other node takes a damaged copy, so such a group takes no writes. Run `quillmark cluster mend` \
             on each.",
            list(&unsound)
        );
    }
    let lost = beyond_help.saturating_sub(is_map_gone.into());
    if is_map_gone {
        eprintln!("{WITHOUT_METADATA}");
    }
    let is_settled = super::stranded::settle(yes, has_acted && condemned.is_empty(), target)
        .await
        .inspect_err(|it| eprintln!("{it:#}"))
        .is_ok();
    ensure!(lost == 0, "{lost} groups have no copy left, and need a backup");
    ensure!(condemned.is_empty(), "{} groups have only a condemned copy left", condemned.len());
    ensure!(
        unsound.is_empty(),
        "{} groups have no copy left that is known to be sound",
        unsound.len()
    );
    ensure!(unchecked.is_empty(), "{} revived groups were not checked", unchecked.len());
    ensure!(is_settled, "some transactions may still be undecided");
    ensure!(
        !is_map_gone,
        "every account has a copy: back this cluster up now, and restore that backup"
    );
    Ok(())
}

/// Tells the feed's consumers that changes which they were sent may be lost.
/// Returns the version of the map that does so.
async fn end_cursors(target: &Target, addresses: &[&String]) -> Result<u64> {
    let (change, id) =
        (Some(Change::NoteRecovery(true)), rand::random::<[u8; 16]>().to_vec().into());
    let request = &ChangeRequest { change, id, ..Default::default() };
    let calls = addresses.iter().map(|address| {
        Box::pin(target.ask_at(address, async |it| it.admin().change(request.clone()).await))
    });
    Ok(select_ok(calls).await?.0.map_version)
}

/// From the node with the newest map. The metadata group may not be able to confirm that yet.
async fn newest_inspection(target: &Target, addresses: &[String]) -> Option<Inspection> {
    let calls = addresses.iter().map(|address| {
        target.ask_at(address, async |it| it.admin().inspect(InspectRequest {}).await)
    });
    join_all(calls).await.into_iter().flatten().max_by_key(|it| it.map_version)
}

fn advice_on_condemned(group: u64, node: u32) -> String {
    let accept =
        format!("`quillmark cluster mend {} --accept --node {node}`", mend::name_of(group));
    match group {
        METADATA_GROUP => format!(
            "The newest copy of the metadata group is out of service, and no revived group can be read \
             without it. It holds no account, and an earlier backup lacks the latest writes. Keep these \
             nodes. Run {accept}, and give this command again. If that copy cannot be used, add \
             --without-metadata: the ledger can then be read and backed up, but must go to a new cluster."
        ),
        _ => format!(
            "The newest copy of group {group} is out of service. If it does not resume by itself, restore \
             a backup, or as a last resort run {accept}."
        ),
    }
}

fn patience(obstacle: &Obstacle, has_acted: bool) -> Duration {
    match obstacle {
        Obstacle::Groups(_) | Obstacle::Unrecorded(_) => STALL_TIMEOUT,
        Obstacle::Cursors => AGREEMENT_TIMEOUT,
        _ if has_acted => STALL_TIMEOUT,
        Obstacle::Away(_) | Obstacle::Twins(_) => AWAY_TIMEOUT,
        _ => AGREEMENT_TIMEOUT,
    }
}

async fn find(target: &Target, client: &Client) -> Vec<String> {
    reach(target, client).await.into_iter().map(|(address, _)| address).collect()
}

/// The answers, and the address that each came from.
async fn survey<'a>(
    target: &Target,
    addresses: &'a [String],
    question: ListSurvivorsRequest,
) -> Result<(Vec<&'a String>, Vec<Survivors>)> {
    let answers = join_all(addresses.iter().map(|it| list_survivors(target, it, &question))).await;
    let mut heard = Vec::new();
    for (address, answer) in addresses.iter().zip(answers) {
        heard.extend(unless_refused(answer)?.map(|answer| (address, answer)));
    }
    Ok(heard.into_iter().unzip())
}

/// The head of the answer is that of its first page, so it claims no more than is true of them all.
async fn list_survivors(
    target: &Target,
    address: &str,
    question: &ListSurvivorsRequest,
) -> Result<Survivors> {
    let page = |start| {
        let request = ListSurvivorsRequest { start, ..question.clone() };
        target.ask_at(address, async |it| it.admin().list_survivors(request).await)
    };
    let mut all = page(0).await?;
    while let Some(start) = all.next {
        let next = page(start).await?;
        ensure!(next.boot == all.boot, "{address} has restarted");
        all.survivors.extend(next.survivors);
        all.next = next.next;
    }
    Ok(all)
}

/// Any other failure is as good as a lost message, which the next round makes up for.
fn unless_refused<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if error.is::<Refused>() => Err(error),
        outcome => Ok(outcome.ok()),
    }
}

/// "0-9, 40, the metadata group"
fn list(groups: &BTreeSet<u64>) -> String {
    let groups: Vec<_> = groups.iter().copied().collect();
    let name = |run: &[u64]| match run {
        [METADATA_GROUP] => "the metadata group".into(),
        [only] => only.to_string(),
        _ => format!("{}-{}", run[0], run[run.len() - 1]),
    };
    groups.chunk_by(|one, next| one + 1 == *next).map(name).collect::<Vec<_>>().join(", ")
}

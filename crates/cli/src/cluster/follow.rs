//! Following the cluster until it has carried out a change.

use crate::{
    cluster::survey::{survey, survey_again},
    support::{
        exit,
        output::warn,
        progress::Progress,
        target::{Supplanted, Target},
    },
};
use anyhow::{Context, Result, ensure};
use futures::future::{select_ok, try_join_all};
use quillmark_client::{Client, NodeConnection};
use quillmark_health::Verdict;
use quillmark_proto::{
    ClusterHealth, GetCensusRequest, GetStatusRequest, InspectRequest, Inspection, NodeStatus,
    NodeView,
};
use rand::seq::IndexedRandom;
use std::time::{Duration, Instant};

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The rebalancer works in rounds, so a moment with nothing moving may only be a gap between two.
const CALM: Duration = Duration::from_secs(3);
/// While no move ends, the groups are surveyed this often. Each survey has every node look at all its replicas.
const STANDSTILL: Duration = Duration::from_secs(3);
/// Nodes that have just been started do not listen until they have opened their stores.
const START_TIMEOUT: Duration = Duration::from_secs(45);

pub(super) enum Goal {
    /// With its client address.
    Joined(u32, String),
    Drained(u32),
    Resumed(u32),
    Retired(u32),
    /// Every node that can lead has the groups that prefer it.
    Led,
    Settled,
}

/// Two nodes were listed under one id, in two copies of the file, before either had joined.
#[derive(Debug, thiserror::Error)]
#[error("another node has joined as node {0}, at {1}; do not start this one under that id")]
struct Taken(u32, String);

/// Only an operator can end this wait.
#[derive(Debug, thiserror::Error)]
#[error(
    "node {0} is retiring, but keeps its replicas while the rebalancer is paused; run \
     `quillmark cluster resume-rebalancer`, or call it off with `quillmark cluster resume {0}`"
)]
struct Paused(u32);

#[derive(Debug, thiserror::Error)]
#[error("the retirement of node {0} was called off")]
struct CalledOff(u32);

/// How far off a goal is.
struct Distance {
    remaining: u64,
    description: String,
}

/// Why a goal comes no closer, as far as the groups' health shows.
struct Standstill {
    remaining: u64,
    since: Instant,
    /// To be appended to a description.
    causes: String,
}

impl Standstill {
    fn new() -> Standstill {
        Standstill { remaining: 0, since: Instant::now(), causes: String::new() }
    }

    /// Whether it is time for a survey, now that so much remains.
    fn is_due(&mut self, remaining: u64) -> bool {
        if remaining != self.remaining {
            *self = Standstill { remaining, ..Standstill::new() };
        }
        self.since.elapsed() >= STANDSTILL
    }

    fn note(&mut self, health: &ClusterHealth) {
        let is_healthy = Verdict::of(health) == Verdict::Healthy && health.unreachable.is_empty();
        self.causes = match is_healthy {
            true => {
                health.warnings.iter().chain(&health.notices).map(|it| format!(". {it}")).collect()
            }
            false => format!(". {}", explain(health)),
        };
        self.since = Instant::now();
    }
}

pub(super) fn explain(health: &ClusterHealth) -> String {
    let lines = [Verdict::summary(health)].into_iter().chain(Verdict::details(health));
    lines.collect::<Vec<_>>().join(". ")
}

/// A client with a fresh map, if one can be had.
pub(super) async fn reconnect(target: &Target, earlier: Client) -> Result<Client> {
    match target.connect_by_newest_map().await {
        Err(error) if error.is::<Supplanted>() => Err(error),
        connected => Ok(connected.unwrap_or(earlier)),
    }
}

/// Fails if a retirement of `node` would only wait for an operator.
pub(super) async fn check_not_paused(target: &Target, node: u32) -> Result<()> {
    let client = target.connect_by_newest_map().await?;
    // If these few nodes cannot say, the command finds it out as it follows the change.
    let Ok(cluster) = inspect(target, &client, client.map().version()).await else { return Ok(()) };
    ensure!(
        !is_held_by_pause(target, &client, &cluster, node).await,
        "node {node} would keep its replicas while the rebalancer is paused, so nothing was \
         changed; first run `quillmark cluster resume-rebalancer`, or add --no-wait"
    );
    Ok(())
}

/// A node that is down is emptied all the same, by a repair.
async fn is_held_by_pause(
    target: &Target,
    client: &Client,
    cluster: &Inspection,
    node: u32,
) -> bool {
    cluster.rebalancer_paused
        && view_of(cluster, node).is_ok_and(|it| it.replicas > 0)
        && status(target, client, node).await.is_ok()
}

/// Whether `error` means that the change will have no further effect.
fn is_undone(error: &anyhow::Error) -> bool {
    error.is::<Taken>() || error.is::<CalledOff>()
}

/// Returns once `goal` is reached, by the word of a node whose map is at least `version`.
/// A change that is recorded goes on even if it cannot be followed.
pub(super) async fn follow(target: &Target, goal: Goal, version: u64) -> Result<()> {
    let is_change = !matches!(goal, Goal::Settled);
    await_goal(target, goal, version).await.map_err(|error| match is_change && !is_undone(&error) {
        true => exit::unknown(error.context("the change is recorded, and may yet take effect")),
        false => error,
    })
}

async fn await_goal(target: &Target, goal: Goal, version: u64) -> Result<()> {
    let (mut progress, started) = (Progress::new(), Instant::now());
    let mut client = loop {
        match target.connect_by_newest_map().await {
            Err(_) if started.elapsed() < START_TIMEOUT => {
                progress.report(1, "waiting for a node to answer".into());
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            connected => break connected?,
        }
    };
    let mut last_unreached = Instant::now();
    let mut standstill = Standstill::new();
    let calm = if matches!(goal, Goal::Joined(..) | Goal::Settled) { CALM } else { Duration::ZERO };
    let (mut warnings, mut looks, mut was_settled) = (Vec::new(), None, false);
    let description = loop {
        let Distance { mut remaining, mut description } =
            match goal.measure(target, &client, version).await {
                Ok(distance) => distance,
                Err(error) if is_undone(&error) || error.is::<Paused>() => return Err(error),
                Err(error) => {
                    // The map that this client holds may predate the node in question.
                    client = reconnect(target, client).await?;
                    Distance { remaining: 1, description: format!("waiting: {error}") }
                }
            };
        let is_calm = last_unreached.elapsed() >= calm;
        if remaining > 0 {
            (last_unreached, looks, was_settled) = (Instant::now(), None, false);
            if !matches!(goal, Goal::Drained(_) | Goal::Resumed(_)) {
                if standstill.is_due(remaining) {
                    client = reconnect(target, client).await?;
                    standstill.note(&survey(target, &client, &[]).await.health());
                }
                description += &standstill.causes;
            }
        } else if matches!(goal, Goal::Settled) && (is_calm || !was_settled) {
            // A node may have joined since the client last read the map.
            client = reconnect(target, client).await?;
            let survey = survey_again(target, &client, &[], looks.take()).await;
            let health = looks.insert(survey).health();
            was_settled = Verdict::of(&health) == Verdict::Healthy && health.moving == 0;
            if !was_settled {
                remaining = health.unavailable + health.under_replicated;
                description = explain(&health);
            } else if last_unreached.elapsed() >= calm {
                warnings = health.warnings;
                break "every group can serve, has all its copies caught up, and is not moving"
                    .into();
            }
        } else if is_calm {
            break description;
        }
        progress.report(remaining, description);
        tokio::time::sleep(POLL_INTERVAL).await;
    };
    let seconds = progress.seconds();
    drop(progress);
    warn(warnings);
    println!("Done in {seconds:.1} s: {description}.");
    Ok(())
}

impl Goal {
    async fn measure(&self, target: &Target, client: &Client, version: u64) -> Result<Distance> {
        let cluster = inspect(target, client, version.max(client.map().version())).await?;
        let moving = cluster.groups_moving;
        let paused = if cluster.rebalancer_paused { "; rebalancer paused" } else { "" };
        let (remaining, description) = match *self {
            Goal::Settled => match cluster.nodes.iter().find(|it| it.standing == "retiring") {
                Some(NodeView { id, replicas, .. }) if moving == 0 => {
                    (*replicas, format!("node {id} is retiring, and holds {replicas} replicas"))
                }
                _ => (moving, format!("{moving} groups are moving")),
            },
            Goal::Joined(node, ref address) => {
                let NodeView { replicas, .. } = view_of(&cluster, node)?;
                // Only its own word counts, since others may know it by a proxy.
                let own = async |it: NodeConnection| it.admin().inspect(InspectRequest {}).await;
                let own = target.ask(client, node, own).await?;
                let found = &view_of(&own, node)?.client_address;
                ensure!(found == address, Taken(node, found.clone()));
                let held = status(target, client, node).await?.replicas;
                let text = format!("node {node} holds {held} replicas, {moving} moving{paused}");
                (moving.max(replicas.saturating_sub(held)), text)
            }
            Goal::Drained(node) => {
                // A node that is down has no leaderships left to hand over.
                let leaders = match view_of(&cluster, node)?.health.as_str() {
                    "down" if !is_heard(target, client, node).await => 0,
                    _ => leaders_to_hand_over(target, client, node).await?,
                };
                (leaders, format!("node {node} leads {leaders} groups"))
            }
            Goal::Resumed(node) => {
                let wanted = view_of(&cluster, node)?.leaders;
                let leaders = status(target, client, node).await?.leaders;
                (wanted.saturating_sub(leaders), format!("node {node} leads {leaders} groups"))
            }
            Goal::Led => {
                let remaining =
                    cluster.groups_unranked + leaders_awaited(target, client, &cluster).await?;
                (remaining, format!("{remaining} groups have yet to change their leader"))
            }
            Goal::Retired(node) => {
                let NodeView { standing, replicas, replicas_leaving, .. } =
                    view_of(&cluster, node)?;
                ensure!(["retiring", "retired"].contains(&standing.as_str()), CalledOff(node));
                ensure!(!is_held_by_pause(target, client, &cluster, node).await, Paused(node));
                let held = replicas + replicas_leaving;
                let remaining = if standing == "retired" { 0 } else { held.max(1) };
                (remaining, format!("node {node} is {standing}, and holds {held} replicas{paused}"))
            }
        };
        Ok(Distance { remaining, description })
    }
}

/// How many leaderships the nodes that can lead still lack, by the map.
async fn leaders_awaited(target: &Target, client: &Client, cluster: &Inspection) -> Result<u64> {
    let can_lead = |it: &&NodeView| {
        it.standing == "active" && ["healthy", "unknown"].contains(&it.health.as_str())
    };
    let shortfall = async |node: &NodeView| {
        anyhow::Ok(node.leaders.saturating_sub(status(target, client, node.id).await?.leaders))
    };
    let nodes = cluster.nodes.iter().filter(can_lead).filter(|it| it.leaders > 0);
    Ok(try_join_all(nodes.map(shortfall)).await?.into_iter().sum())
}

/// A leader that is cut off from its majority has nothing to hand over, and cannot learn that it was deposed.
async fn leaders_to_hand_over(target: &Target, client: &Client, node: u32) -> Result<u64> {
    let leaders = status(target, client, node).await?.leaders;
    let inspect = async |it: NodeConnection| it.admin().inspect(InspectRequest {}).await;
    let peers = target.ask(client, node, inspect).await?.nodes;
    if peers.iter().filter(|it| it.health == "down").count() < 2 {
        return Ok(leaders);
    }
    let ask = async |it: NodeConnection| it.admin().get_census(GetCensusRequest::default()).await;
    let conditions = target.ask(client, node, ask).await?.conditions;
    let in_office = ["leading", "leading_short", "stalled"].map(|it| conditions.get(it));
    Ok(leaders.min(in_office.into_iter().flatten().sum()))
}

/// Whether any other node hears `node`. One cut link is enough for one of them to take it for down.
async fn is_heard(target: &Target, client: &Client, node: u32) -> bool {
    let hears = async |other: u32| {
        let ask = async |it: NodeConnection| it.admin().inspect(InspectRequest {}).await;
        let cluster = target.ask(client, other, ask).await?;
        ensure!(!["down", "unknown"].contains(&view_of(&cluster, node)?.health.as_str()));
        Ok(())
    };
    let map = client.map();
    let others = map.nodes().iter().filter(|it| it.id != node);
    select_ok(others.map(|it| Box::pin(hears(it.id)))).await.is_ok()
}

/// The view of the quickest of a few nodes that are up to date.
async fn inspect(target: &Target, client: &Client, version: u64) -> Result<Inspection> {
    let ask = async |node: u32| {
        let status = status(target, client, node).await?;
        ensure!(status.ready && status.map_version >= version, "node {node} is behind");
        target.ask(client, node, async |it| it.admin().inspect(InspectRequest {}).await).await
    };
    let map = client.map();
    let asked = map.nodes().choose_multiple(&mut rand::rng(), 3);
    Ok(select_ok(asked.map(|node| Box::pin(ask(node.id)))).await?.0)
}

async fn status(target: &Target, client: &Client, node: u32) -> Result<NodeStatus> {
    let request = GetStatusRequest::default();
    target.ask(client, node, async |it| it.cluster().get_status(request).await).await
}

fn view_of(cluster: &Inspection, node: u32) -> Result<&NodeView> {
    let view = cluster.nodes.iter().find(|view| view.id == node);
    view.with_context(|| format!("node {node} has not joined"))
}

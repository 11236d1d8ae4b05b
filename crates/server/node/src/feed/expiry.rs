//! Finds the groups whose history is due to expire, by their heads, and has them expire it. It wakes no other.

use super::{answers::answer, decode, encode};
use crate::{Node, copies::peers};
use futures::{StreamExt, stream};
use quillmark_feed::{Answer, Question};
use quillmark_ledger::{Errand, Expiry, Extent, Head, Thresholds};
use quillmark_model::{Data, GroupId, World};
use quillmark_replica::Role;
use quillmark_wiring::expiry::due_to_expire;
use std::{
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep},
};

const TICK: Duration = Duration::from_secs(1);
/// By then a running backup has renewed its hold with a node that has just started.
const GRACE: Duration = Duration::from_secs(12);
/// Groups that are led elsewhere, or that fail, are looked at again, less and less often. So are new arrivals.
const FIRST_RETRY: Duration = Duration::from_secs(5);
const LAST_RETRY: Duration = Duration::from_secs(3600);
/// Plain changes may outstay their time by one part in so many, so that one entry takes many.
const SLACK_PART: u32 = 4;
/// A disk that is short of room has so long to give back what one round has freed.
const RELIEF: Duration = Duration::from_secs(30);
const FULL_RELIEF: Duration = Duration::from_secs(2);
/// That makes 400 entries a second at most.
const GROUPS_AT_ONCE: usize = 4;
const STEP_PAUSE: Duration = Duration::from_millis(10);
const HEADS_AT_ONCE: usize = 512;

/// What a round has gone for.
#[derive(Default)]
struct Round {
    through: Thresholds,
    /// About the time of the oldest plain change that it has left.
    oldest_plain: Option<u64>,
    /// Whether it has left any group that was due.
    is_partial: bool,
}

pub(super) async fn run(node: Arc<Node>) {
    let (mut last, mut ended_at, mut retry) = (Round::default(), Instant::now(), FIRST_RETRY);
    let is_rejoining = !node.unloaded.is_empty();
    sleep(if is_rejoining { GRACE } else { Duration::ZERO }).await;
    loop {
        let a_tick_ago = node.budget.clock.horizon().time;
        sleep(TICK).await;
        node.budget.bulletin.rest(node.clock.now());
        let pressed = pressed_through(&node, &last, ended_at.elapsed(), a_tick_ago);
        let view = node.view.load_full().filter(|_| node.loaded.load(SeqCst));
        let Some((view, through)) = view.zip(due_to_expire(&*node, pressed.unwrap_or(0))) else {
            continue;
        };
        let slack = (view.map().retention().keep_for() / SLACK_PART).as_nanos();
        let is_new = through.all > last.through.all
            || u128::from(through.plain) > u128::from(last.through.plain) + slack
            || pressed.is_some();
        if !is_new && ended_at.elapsed() < if last.is_partial { retry } else { LAST_RETRY } {
            continue;
        }
        let spans = view.map().spans_of(node.settings.id);
        let groups = Vec::from_iter(spans.flat_map(|span| span.groups.clone()));
        drop(view);
        last = go_round(&node, groups, through, pressed.is_some()).await;
        (ended_at, retry) =
            (Instant::now(), if is_new { FIRST_RETRY } else { LAST_RETRY.min(2 * retry) });
    }
}

/// How far plain changes must go for the disk's sake. Once history takes more than is spare, the older half goes.
fn pressed_through(node: &Node, last: &Round, rested: Duration, newest: u64) -> Option<u64> {
    let room = node.state.room();
    let is_refusing = node.view.load().as_ref().is_some_and(|it| !it.refused_accounts().is_empty());
    if room.is_full {
        return (rested >= FULL_RELIEF).then_some(newest);
    }
    let most = room.spare_bytes() / if is_refusing { 4 } else { 1 };
    let is_due = node.state.tables().usage().history_bytes > most && rested >= RELIEF;
    is_due.then(|| last.oldest_plain.map_or(0, |oldest| oldest.midpoint(newest)))
}

/// A node that `is_pressed` cannot leave any group to its leader, whose own disk may have room.
async fn go_round(
    node: &Arc<Node>,
    groups: Vec<GroupId>,
    through: Thresholds,
    is_pressed: bool,
) -> Round {
    let mut round = Round { through, ..Round::default() };
    for groups in groups.chunks(HEADS_AT_ONCE).map(Vec::from) {
        let shared = node.clone();
        let read = move || {
            Vec::from_iter(groups.into_iter().filter_map(|it| Some((it, extent_of(&shared, it)?))))
        };
        let mut extents = spawn_blocking(read).await.unwrap_or_default();
        let oldest = extents.iter().filter_map(|it| Some(it.1.oldest_plain()?.max(through.plain)));
        round.oldest_plain = oldest.chain(round.oldest_plain).min();
        extents.retain(|(_, extent)| extent.is_due(through));
        let expiries =
            stream::iter(extents).map(|(group, _)| expire(node, group, through, is_pressed));
        let outcomes: Vec<_> = expiries.buffer_unordered(GROUPS_AT_ONCE).collect().await;
        round.is_partial |= outcomes.contains(&None);
        if outcomes.contains(&Some(())) {
            // Nothing is freed until the cutoffs are flushed.
            node.state.engine().after_flush(RELIEF / 3, || ());
        }
        sleep(STEP_PAUSE).await;
    }
    round
}

fn extent_of(node: &Node, group: GroupId) -> Option<Extent> {
    Head::of(&node.state.applied(group)?).filter(|head| !head.is_loading).map(|head| head.extent)
}

/// `None` unless it gets to the end.
async fn expire(
    node: &Arc<Node>,
    group: GroupId,
    through: Thresholds,
    asks_others: bool,
) -> Option<()> {
    let leads = node.replicas.inspect(group, |it| it.status().role == Role::Leader)?;
    let (mut next, mut leader) =
        ((leads || asks_others).then(|| Some(Expiry::through(through)))?, None);
    while let Some(step) = next.clone() {
        // A backup may have begun meanwhile.
        if node
            .budget
            .holds
            .earliest(node.clock.now())
            .is_some_and(|it| it < through.all.max(through.plain))
        {
            return None;
        }
        let question = Question::Errand { group, errand: Errand::Expire(step), heard: 0 };
        let answer = match leader {
            None => answer(node, question).await,
            Some(leader) => {
                let asked = peers::ask(node, leader, |it| async move {
                    it.admin().ask_feed(encode(&question)).await
                });
                decode(&asked.await?)?
            }
        };
        match answer {
            Answer::Again(hint) if asks_others && leader.is_none() => {
                let view = node.view.load_full()?;
                leader = Some(view.assignment(group)?.replicas().find(|it| it.node() == hint)?);
            }
            answer => next = answer.result()?,
        }
        sleep(STEP_PAUSE).await;
    }
    Some(())
}

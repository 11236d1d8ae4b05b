//! Moves replicas throughout a run.

use crate::clients::{nodes::briefly, routing::holders};
use crate::{Violation, removals::newest_id, run::Run};
use quillmark_proto::MoveRequest;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use std::time::{Duration, Instant};
use std::{collections::BTreeSet, iter, sync::Arc};
use tonic::{Code, Status};

/// Several, so that moves go on while one of them waits for a node that is down.
pub(crate) const MOVERS: u64 = 2;
const PAUSE: Duration = Duration::from_millis(300);
/// After this much silence, a move is asked for again, perhaps of another node.
const SILENCE_LIMIT: Duration = Duration::from_secs(3);
/// How many groups are drawn for a move. Those that it does not suit are left out.
const DRAWS: usize = 60;

/// Makes one move after another, each of groups that no other mover touches, until the run stops.
pub(crate) async fn keep_moving(run: Arc<Run>, mover: u64) {
    let mut random = SmallRng::seed_from_u64(run.seed.wrapping_add(1 + mover));
    while !run.stopping() {
        if let Some(request) = choose(&run, mover, &mut random) {
            let _moving = run.moves.read().await;
            carry_out(&run, request, &mut random).await;
        }
        tokio::time::sleep(PAUSE).await;
    }
}

fn choose(run: &Run, mover: u64, random: &mut SmallRng) -> Option<MoveRequest> {
    let map = run.routing.map();
    let first = if random.random() { run.heat.hot(random) } else { run.heat.quiet(random) };
    let from = *holders(&map, first).choose(random)?;
    let mut targets: Vec<u32> = map.nodes.iter().map(|node| node.id).collect();
    targets.retain(|node| !holders(&map, first).contains(node));
    let target = *targets.choose(random)?;
    let to = if random.random_ratio(1, 4) { 0 } else { target };

    let mut groups: BTreeSet<u64> = (0..DRAWS).map(|_| run.heat.quiet(random)).collect();
    groups.insert(first);
    groups.retain(|&group| {
        let holders = holders(&map, group);
        group % MOVERS == mover && holders.contains(&from) && !holders.contains(&to)
    });
    let move_id = [run.names.run.to_be_bytes(), run.next_number().to_be_bytes()].concat().into();
    (!groups.is_empty()).then(|| MoveRequest {
        groups: Vec::from_iter(groups),
        from,
        to,
        move_id,
        report_voted_out: true,
    })
}

/// Asks until every removal is acknowledged, or the move is refused.
async fn carry_out(run: &Run, request: MoveRequest, random: &mut SmallRng) {
    let MoveRequest { groups, from, to, .. } = &request;
    run.note(format_args!("moving {groups:?} from node {from} to node {to}"));
    for &group in groups {
        let undone = run.removals.lock().follow_group(&run.routing.map(), group);
        run.count("removals undone by repair or rebalancing", undone);
        run.removals.lock().lift(group, *to, run.now());
    }
    let mut waiting: BTreeSet<u64> = request.groups.iter().copied().collect();
    // Whatever id the cluster reports, nothing that was on `from` before this is a successor.
    let least_id = newest_id(&run.routing.map(), *from);
    let (began, mut asked_before, mut acknowledged) = (Instant::now(), false, BTreeSet::new());
    while !waiting.is_empty() {
        let node = run.routing.any_node(random);
        let unreported = waiting.clone();
        let note = |group, replica: u64| {
            if acknowledged.insert(group) {
                run.removals.lock().acknowledge(group, *from, replica.max(least_id), run.now());
                run.count("removals acknowledged", 1);
            }
        };
        let error = ask(run, node, &request, &mut waiting, note).await.err();
        // Its map shows what it has reported. An older one would pass for a repair.
        if waiting != unreported && !run.learn_map(node).await {
            waiting = unreported;
        }
        if error.as_ref().is_some_and(|it| it.code() == Code::Aborted) && is_cramped(run) {
            run.removals.lock().expect_unasked_moves();
            return run.count("moves called off, with no other node to go to", 1);
        }
        if let Some(status) = error.filter(is_refusal) {
            run.note(format_args!("the move of {groups:?} was refused: {}", status.message()));
            if asked_before {
                // An earlier copy may yet arrive, and be allowed by then.
                run.removals.lock().expect_unasked_moves();
            }
            return run.count("moves refused", 1);
        }
        asked_before = true;
        tokio::time::sleep(PAUSE / 3).await;
    }
    run.count("moves finished", 1);
    if acknowledged.len() < groups.len() {
        run.unconfirmed.lock().push((request, began));
    }
}

/// Asks for a move again, and says if each of its removals is then acknowledged in time.
pub(crate) async fn is_confirmed(run: &Run, request: &MoveRequest) -> bool {
    let (end, mut random) = (Instant::now() + run.patience(), SmallRng::seed_from_u64(run.seed));
    let all = || BTreeSet::from_iter(request.groups.iter().copied());
    let mut unconfirmed = all();
    while !unconfirmed.is_empty() && Instant::now() < end {
        let node = run.routing.any_node(&mut random);
        _ = ask(run, node, request, &mut all(), |group, _| _ = unconfirmed.remove(&group)).await;
        tokio::time::sleep(PAUSE / 3).await;
    }
    unconfirmed.is_empty()
}

/// Whether the two nodes that a group of five may lose can be all those that it could move to.
fn is_cramped(run: &Run) -> bool {
    let map = run.routing.map();
    let replicas = holders(&map, 0).len();
    replicas > 3 && map.nodes.len() <= replicas + replicas / 2
}

fn is_refusal(status: &Status) -> bool {
    matches!(status.code(), Code::InvalidArgument | Code::FailedPrecondition | Code::NotFound)
}

async fn ask(
    run: &Run,
    node: u32,
    request: &MoveRequest,
    waiting: &mut BTreeSet<u64>,
    mut acknowledge: impl FnMut(u64, u64),
) -> Result<(), Status> {
    let node = run.nodes.get(node).ok_or_else(|| Status::unavailable("no address"))?;
    let mut reports = briefly(node.cluster().r#move(request.clone())).await?;
    let mut voted_out = BTreeSet::new();
    while let Ok(report) = tokio::time::timeout(SILENCE_LIMIT, reports.message()).await {
        let Some(removed) = report? else { break };
        voted_out.extend(removed.voted_out.iter().copied());
        run.note(format_args!("from node {}, {removed:?}", request.from));
        if removed.replicas.len() != removed.groups.len() || removed.replicas.contains(&0) {
            run.report(Violation::MalformedReply, format_args!("{removed:?} lacks an id"));
        }
        let removals = iter::zip(removed.groups, removed.replicas);
        for (group, replica) in removals.filter(|(group, _)| waiting.remove(group)) {
            acknowledge(group, replica);
        }
    }
    if run.lost_disks.lock().contains(&request.from) {
        let unconfirmed = waiting.extract_if(.., |group| voted_out.contains(group)).count();
        run.count("removals from a lost disk, only voted out", unconfirmed);
    }
    Ok(())
}

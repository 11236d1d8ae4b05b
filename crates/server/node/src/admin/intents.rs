//! A node's part in `quillmark cluster intents`, and in `quillmark audit --repair`.

use crate::{Node, path::Waiter};
use prost::Message;
use quillmark_control::View;
use quillmark_ledger::{
    Attempt, Counted, Head, OwedLeg, Scanner, Step, Verdict, visit_commits, visit_intents_from,
};
use quillmark_model::{Assignment, Data, GroupId, NodeId, ReplicaId, World};
use quillmark_proto::{
    EndIntentRequest, Intent, IntentPlace, Intents, ListIntentsRequest, MakeLateLegRequest, Reply,
    group_of,
    intents::{Commit, Remnant},
};
use quillmark_replica::Role;
use std::{
    cell::Cell,
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};
use tokio::{sync::oneshot, task::spawn_blocking};
use tonic::Status;

/// A page ends once it has passed either.
const PAGE_BYTES: usize = 1 << 20;
const PAGE_TIME: Duration = Duration::from_millis(500);

pub(crate) async fn list(node: Arc<Node>, request: ListIntentsRequest) -> Result<Intents, Status> {
    spawn_blocking(move || page(&node, request)).await.map_err(|_| not_ready())?
}

fn page(
    node: &Node,
    ListIntentsRequest { start, request_ids, after }: ListIntentsRequest,
) -> Result<Intents, Status> {
    let view = node.view.load_full().filter(|_| node.loaded.load(Relaxed)).ok_or_else(not_ready)?;
    let (start, ids) = (start.unwrap_or_default(), BTreeSet::from_iter(request_ids));
    let (mut page, mut bytes) = (Intents { node: view.node(), ..<_>::default() }, 0);
    let (began, spans) = (Instant::now(), view.map().spans_of(view.node()));
    for group in spans.flat_map(|it| it.groups.start.max(start.group)..it.groups.end) {
        if group > start.group && (bytes > PAGE_BYTES || began.elapsed() > PAGE_TIME) {
            return Ok(Intents { next: Some(IntentPlace { group, born: 0 }), ..page });
        }
        bytes += size_of::<GroupId>();
        let role =
            node.replicas.inspect(group, |it| it.summary().map(|_| it.status().role)).flatten();
        page.empty.extend(role.is_none().then_some(group));
        if role != Some(Role::Leader) {
            continue;
        }
        page.led.push(group);
        let Some(head) = node.state.applied(group).and_then(|it| Head::of(&it)) else { continue };
        let unsure_through = head.abort_watermark.max(head.bounds.kept_after);
        if !ids.is_empty() && unsure_through > after {
            page.unsure_through.insert(group, unsure_through);
            page.expired_through.insert(group, head.bounds.kept_after);
            bytes += 2 * size_of::<(GroupId, u64)>();
        }
        if ids.is_empty() && head.final_through < head.time {
            let born = if group == start.group { start.born } else { 0 };
            let add = |intent: Intent| {
                if bytes > PAGE_BYTES && intent.born > born {
                    page.next = Some(IntentPlace { group, born: intent.born });
                    return false;
                }
                bytes += intent.encoded_len();
                page.intents.push(Intent {
                    group,
                    is_in_doubt: is_in_doubt(node, group, &intent),
                    ..intent
                });
                true
            };
            read(node, group, |copy| visit_intents_from(copy, born, add))?;
            if page.next.is_some() {
                return Ok(page);
            }
        } else if !ids.is_empty() && head.has_changed_after(after) {
            let add = |id: &[u8], time| {
                let commit = ids.get(id).map(|id| Commit { group, request_id: id.clone(), time });
                bytes += commit.as_ref().map_or(0, Message::encoded_len);
                page.commits.extend(commit);
            };
            read(node, group, |copy| visit_commits(copy, after, add))?;
        }
    }
    page.remnants.extend(view.map().spans().filter_map(|it| {
        Some(Remnant {
            start: it.groups.start,
            end: it.groups.end,
            nodes: remnant(&view, &it.assignment)?,
        })
    }));
    Ok(page)
}

pub(crate) async fn end(node: Arc<Node>, order: EndIntentRequest) -> Result<(), Status> {
    submit(node, |node| Ok((order.group, step_for(node, order)?))).await
}

pub(crate) async fn make_late_leg(
    node: Arc<Node>,
    order: MakeLateLegRequest,
) -> Result<(), Status> {
    submit(node, |node| {
        let view = node.view.load_full().ok_or_else(not_ready)?;
        let owed = order.change.and_then(OwedLeg::of_change);
        let owed =
            owed.ok_or_else(|| Status::invalid_argument("that is no leg of a transaction"))?;
        if view.map().retention().recoveries == 0 {
            return Err(Status::failed_precondition("no group of this cluster has been revived"));
        }
        if owed.time > node.budget.clock.latest_observed().time {
            return Err(Status::out_of_range("that time is yet to come"));
        }
        Ok((group_of(&owed.leg.account, view.map().groups()), owed.into_step()))
    })
    .await
}

/// Has this node's replica of a group run the step that `prepare` gives, which may block.
async fn submit(
    node: Arc<Node>,
    prepare: impl FnOnce(&Node) -> Result<(GroupId, Step), Status> + Send + 'static,
) -> Result<(), Status> {
    let (sender, reply) = oneshot::channel::<Reply>();
    let submit = move || {
        let (group, step) = prepare(&node)?;
        let waiter = Waiter::Local(Box::new(|reply| _ = sender.send(reply)));
        quillmark_runtime::submit(&*node, [(group, step.to_request("-".into()), waiter)]);
        Ok::<_, Status>(())
    };
    spawn_blocking(submit).await.map_err(|_| not_ready())??;
    match reply.await.map_err(|_| not_ready())?.refusal() {
        Some(refusal) => {
            Err(Status::unavailable(format!("{:?} {}", refusal.reason(), refusal.message)))
        }
        None => Ok(()),
    }
}

/// The step that carries out `order`, if this node's own map and copy bear that out.
fn step_for(node: &Node, order: EndIntentRequest) -> Result<Step, Status> {
    let EndIntentRequest { group, request_id, born, coordinator, votes } = order;
    let (view, mut found) = (node.view.load_full().ok_or_else(not_ready)?, None);
    if group >= view.map().groups() {
        return Err(Status::invalid_argument(format!("there is no group {group}")));
    }
    let find = |it: Intent| {
        let is_tied = it.born == born;
        found = Some(it)
            .filter(|it| is_tied && it.request_id == request_id && it.coordinator == coordinator);
        is_tied && found.is_none()
    };
    read(node, group, |copy| visit_intents_from(copy, born, find))?;
    let intent =
        found.ok_or_else(|| Status::failed_precondition("the group holds no such intent"))?;
    let traced = intent.witnesses.iter().filter(|_| intent.is_inherited);
    let awaited = intent.others.iter().chain(traced);
    let mut others = awaited.filter_map(|it| view.assignment(group_of(it, view.map().groups())));
    if !is_in_doubt(node, group, &intent) && others.all(|it| remnant(&view, it).is_none()) {
        return Err(Status::failed_precondition("its groups can still decide that transaction"));
    }
    let time = votes.iter().max().map(|&it| it.max(intent.vote));
    if time.is_some() && votes.len() != intent.others.len() {
        return Err(Status::invalid_argument("it takes one vote for each other group"));
    }
    if time > Some(node.budget.clock.latest_observed().time) {
        return Err(Status::out_of_range("that time is yet to come"));
    }
    let (attempt, vote) = (attempt_of(&intent), intent.vote);
    Ok(match time {
        _ if !intent.home.is_empty() => {
            Step::Resolve(attempt, time.map(|time| Counted { time, vote }))
        }
        Some(_) => Step::Decide(attempt, Verdict::Commit([vec![vote], votes].concat())),
        None => Step::Decide(attempt, Verdict::GiveUp),
    })
}

/// Has `visit` read a frozen copy. It returns `None` if that is malformed.
fn read(
    node: &Node,
    group: GroupId,
    visit: impl FnOnce(Scanner<'_>) -> Option<()>,
) -> Result<(), Status> {
    let copy = node.state.snapshot(group).filter(|it| node.may_show(group, it.applied()).is_ok());
    let has_failed = Cell::new(false);
    let visited = copy.and_then(|copy| {
        visit(&|start, end, show| {
            has_failed.set(copy.scan(start, end, show).is_err() || has_failed.get())
        })
    });
    let failure = || Status::unavailable(format!("its copy of group {group} cannot be read"));
    visited.filter(|()| !has_failed.get()).ok_or_else(failure)
}

/// The nodes with the replicas that are left, if most are destroyed.
fn remnant(view: &View, assignment: &Assignment) -> Option<Vec<NodeId>> {
    let is_destroyed = |&id: &_| view.map().disk_of(id).is_some_and(|it| view.is_destroyed(it));
    let (lost, left): (Vec<_>, Vec<_>) = assignment.replicas().partition(is_destroyed);
    (lost.len() > assignment.tolerated_failures())
        .then(|| left.into_iter().map(ReplicaId::node).collect())
}

fn is_in_doubt(node: &Node, group: GroupId, intent: &Intent) -> bool {
    node.coordinator.doubts.lock().contains(&(group, attempt_of(intent)))
}

fn attempt_of(intent: &Intent) -> Attempt {
    let id = intent.request_id[..].try_into().expect("it comes from an attempt");
    Attempt { born: intent.born, id, coordinator: intent.coordinator }
}

fn not_ready() -> Status {
    Status::unavailable("this node is not ready")
}

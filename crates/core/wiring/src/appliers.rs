//! Where committed entries and confirmed reads are run, and where their outcomes go.

use crate::{Handling, Io, Mail, Waiter, clients::reply, peers::send, snapshots};
use quillmark_coordinator::Event;
use quillmark_model::{Data, GroupId, Urgency};
use quillmark_proto::Reply;
use quillmark_replica::{Applier, Audience, Input, Outcome, Task};

/// A task that costs more is never run by a worker, where it would hold up the rest of the batch.
const MAX_SMALL_TASK_COST: usize = 2 << 10;

/// Runs a group's tasks, and waits whenever `data` does. Returns the bytes that its replies cost.
pub fn apply<I: Io>(
    io: &I,
    data: &impl Data,
    group: GroupId,
    applier: &mut Applier,
    tasks: impl Iterator<Item = Task<Waiter<I::Ticket>>>,
) -> usize {
    let mut reply_bytes = 0;
    let unix_micros = || {
        let own = io.unix_micros();
        io.view().map_or(own, |view| view.time_of_day().unix_micros(io.now(), own))
    };
    applier.turn(group, tasks, data, io.budget(), &unix_micros, &mut |outcome| {
        if let Outcome::Charge(bytes) = outcome {
            reply_bytes += bytes;
        }
        pass_on(io, group, outcome, |replies| reply(io, replies));
    });
    reply_bytes
}

/// Runs the small tasks that clients wait for, if that needs no waiting, and adds to `replies`.
/// Returns the others, for the appliers. The tasks of one group must be next to each other.
pub(crate) fn run_small_tasks<I: Io>(
    io: &I,
    tasks: impl Iterator<Item = (GroupId, Task<Waiter<I::Ticket>>)>,
    replies: &mut Vec<(Waiter<I::Ticket>, Reply)>,
) -> Vec<Mail<Task<Waiter<I::Ticket>>>> {
    let mut for_pool: Vec<Mail<_>> = Vec::new();
    let (mut applied, mut reports) = (Vec::new(), Vec::new());
    for (group, task) in tasks {
        let (is_awaited, handling) = match &task {
            Task::Apply { audience: Audience::Nobody, .. } => (false, Handling::Lazy),
            Task::Apply { .. } | Task::Read(_) | Task::Report(_) => (true, Handling::Prompt),
            _ => (false, Handling::Prompt),
        };
        let is_first = for_pool.last().is_none_or(|mail| mail.group != group);
        let (cost, mut task) = (task.cost(), Some(task));
        if is_awaited && is_first && cost <= MAX_SMALL_TASK_COST {
            let mut outcomes = Vec::new();
            io.with_idle_applier(group, |applier, data| {
                let emit = &mut |outcome| outcomes.push(outcome);
                task = task
                    .take()
                    .and_then(|task| applier.run_if_cached(group, task, data, io.budget(), emit));
            });
            for outcome in outcomes {
                match outcome {
                    Outcome::Applied(it) => applied.push(Mail::signal(group, Input::Applied(it))),
                    Outcome::Report(envelope) => reports.push((envelope, Urgency::Quiet)),
                    other => pass_on(io, group, other, |more| replies.extend(more)),
                }
            }
        }
        // Entries are bounded by the node's budget, and reads by the gateway's credits.
        for_pool.extend(task.map(|message| Mail {
            cost: cost as u32,
            handling,
            ..Mail::signal(group, message)
        }));
    }
    if !applied.is_empty() {
        io.post(applied);
    }
    if !reports.is_empty() {
        send(io, reports);
    }
    for_pool
}

fn pass_on<I: Io>(
    io: &I,
    group: GroupId,
    outcome: Outcome<Waiter<I::Ticket>>,
    answer: impl FnOnce(Vec<(Waiter<I::Ticket>, Reply)>),
) {
    match outcome {
        Outcome::Replies(replies) => answer(replies),
        Outcome::Applied(outcomes) => _ = io.post([Mail::signal(group, Input::Applied(outcomes))]),
        Outcome::Report(envelope) => send(io, [(envelope, Urgency::Quiet)]),
        Outcome::Charge(bytes) => _ = io.post([Mail::signal(group, Input::Charge(bytes))]),
        Outcome::Oversized(request, oversized, waiter) => {
            io.post([Mail::signal(group, Input::Oversized(request, oversized, waiter))]);
        }
        Outcome::SweepAfter(time) => {
            let mail = Mail::signal(group, Input::SweepAfter(time));
            io.post([Mail { handling: Handling::Lazy, ..mail }]);
        }
        Outcome::Backdate(time) => _ = io.post([Mail::signal(group, Input::Backdate(time))]),
        Outcome::Unreadable(id) => snapshots::condemn(io, group, id),
        Outcome::SendSnapshot(order) => io.send_snapshot(group, order),
        Outcome::Enforced(version) => io.tell(Event::Enforced { group, version }),
    }
}

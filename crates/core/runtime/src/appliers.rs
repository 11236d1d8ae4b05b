//! Where the tasks that a replica could not run in its own turn are run, and where their outcomes go.

use crate::{Handling, Io, Mail, peers::send, snapshots};
use quillmark_control::Event;
use quillmark_model::{Body, Data, Envelope, GroupId, ReportedHash, Urgency};
use quillmark_replica::{Applier, Beside, Context, Input, Outcome, Task};

/// Runs a group's tasks, and waits whenever `data` does. Returns the size of the replies that they made.
pub fn apply(
    io: &impl Io,
    data: &impl Data,
    group: GroupId,
    applier: &mut Applier,
    tasks: impl Iterator<Item = Task>,
) -> usize {
    let mut reply_bytes = 0;
    let unix_micros = &|| crate::time::for_deadlines(io).0;
    let context = Context { group, data, budget: io.budget(), unix_micros };
    applier.turn(context, tasks, &mut |outcome| {
        reply_bytes += outcome.reply_bytes();
        match outcome {
            Outcome::Drafted(drafted) => {
                let handling = match drafted.beside {
                    Beside::Sync => Handling::Idle,
                    Beside::Replication => Handling::Answer,
                    Beside::Nothing => Handling::Prompt,
                };
                io.post([Mail { handling, ..Mail::signal(group, Input::Drafted(drafted)) }]);
            }
            Outcome::Tell(envelope, urgency) => send(io, [(envelope, urgency)]),
            Outcome::ReadResult(it) => {
                _ = io.post([Mail::signal(group, Input::ReadResult(it.into()))])
            }
            Outcome::Unreadable(id) => snapshots::quarantine(io, group, id),
            Outcome::SendSnapshot(order) => io.send_snapshot(group, order),
            Outcome::Enforced(version) => io.tell(Event::Enforced { group, version }),
        }
    });
    reply_bytes
}

/// Gives an acknowledgement the state hash of the draft that was made during its sync. If that is
/// not ready, returns the task that sends it afterwards: an acknowledgement never waits for a cold
/// read.
pub(crate) fn add_state_hash(
    io: &impl Io,
    envelope: &mut Envelope,
    urgency: Urgency,
) -> Option<Mail<Task>> {
    let Envelope { group, from, to, term, body: Body::AppendAccepted { index }, .. } = *envelope
    else {
        return None;
    };
    let covers = |it: &ReportedHash| it.state_hash.position.index >= index;
    if !envelope.reported_hash.as_ref().is_some_and(covers) {
        io.with_idle_applier(group, |applier, _| {
            envelope.reported_hash = applier.reported_hash(from).or(envelope.reported_hash);
        });
    }
    let late = || Task::Tell(Envelope::new(group, from, to, term, Body::StateHash).into(), urgency);
    (!envelope.reported_hash.as_ref().is_some_and(covers)).then(|| mail((group, late())))
}

/// Entries are bounded by the node's budget, and so are reads.
pub(crate) fn mail((group, task): (GroupId, Task)) -> Mail<Task> {
    // No client waits for the store: replies rest on the log.
    let handling =
        if matches!(task, Task::Store { .. }) { Handling::Lazy } else { Handling::Prompt };
    Mail { cost: task.cost() as u32, handling, ..Mail::signal(group, task) }
}

//! Where the tasks that a replica could not run in its own turn are run, and where their outcomes go.

use crate::{Handling, Io, Mail, snapshots};
use quillmark_coordinator::Event;
use quillmark_model::{Data, GroupId};
use quillmark_replica::{Applier, Context, Input, Outcome, Task};

/// Runs a group's tasks, and waits whenever `data` does. Returns the size of the replies that they made.
pub fn apply(
    io: &impl Io,
    data: &impl Data,
    group: GroupId,
    applier: &mut Applier,
    tasks: impl Iterator<Item = Task>,
) -> usize {
    let mut reply_bytes = 0;
    let unix_micros = &|| {
        let own = io.unix_micros();
        io.view().map_or(own, |view| view.time_of_day().unix_micros(io.now(), own))
    };
    let context = Context { group, data, budget: io.budget(), unix_micros };
    applier.turn(context, tasks, &mut |outcome| {
        reply_bytes += outcome.reply_bytes();
        match outcome {
            Outcome::Drafted(it) => _ = io.post([Mail::signal(group, Input::Drafted(it.into()))]),
            Outcome::Readout(it) => _ = io.post([Mail::signal(group, Input::Readout(it.into()))]),
            Outcome::Unreadable(id) => snapshots::condemn(io, group, id),
            Outcome::SendSnapshot(order) => io.send_snapshot(group, order),
            Outcome::Enforced(version) => io.tell(Event::Enforced { group, version }),
        }
    });
    reply_bytes
}

/// Entries are bounded by the node's budget, and so are reads.
pub(crate) fn mail((group, task): (GroupId, Task)) -> Mail<Task> {
    // No client waits for the store: replies rest on the log.
    let handling =
        if matches!(task, Task::Store { .. }) { Handling::Lazy } else { Handling::Prompt };
    Mail { cost: task.cost() as u32, handling, ..Mail::signal(group, task) }
}

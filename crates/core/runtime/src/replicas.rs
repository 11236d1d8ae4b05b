//! A replica's turn, and where its effects go. Nothing here waits.

use crate::{
    AfterSync, Io, Job, Mail, Waiter, Write, appliers,
    clients::{is_withdrawn, reply},
    payments,
    peers::send_all,
};
use quillmark_control::Event;
use quillmark_model::{GroupId, Moment};
use quillmark_replica::{
    Effects, Input, LogWrite, Placement, Replica, Role, Status, Turn, observe_record,
};
use quillmark_time::WallTime;
use quillmark_transactions::Event as Managed;

/// Has `replica` act on `inputs`, and returns when it wants its next turn, if no mail comes first.
///
/// The inputs must have left the mailbox already, or a review among them could be newer than the
/// view. The effects must be [`flush`]ed before anyone else gives this group a turn.
pub fn take_turn<I: Io>(
    io: &I,
    group: GroupId,
    replica: &mut Replica<Waiter<I::Ticket>>,
    inputs: &mut Vec<Input<Waiter<I::Ticket>>>,
    effects: &mut Effects<Waiter<I::Ticket>>,
) -> Option<Moment> {
    let view = io.view().expect("no replica has a turn before there is a map");
    let (now, budget) = (io.now(), io.budget());
    let (time_of_day, wall) = (view.time_of_day(), WallTime(io.unix_micros()));
    let mut turn = Turn {
        group,
        now,
        unix_micros: time_of_day.for_deadlines(now, wall).0,
        write_time: time_of_day.write_time(now, wall),
        world: &*view,
        placement: Placement::of(group, &*view),
        budget,
        path: io.path(),
        is_withdrawn: is_withdrawn::<I>,
        with_idle_applier: &|run| io.with_idle_applier(group, run),
        effects,
    };
    let before = replica.status();
    if before.role == Role::Leader {
        budget.poll_state.touch(group);
    }
    let timer = replica.turn(inputs.drain(..), &mut turn);
    if before.role != Role::Leader
        && before != (Status { applied: before.applied, ..replica.status() })
    {
        budget.poll_state.touch(group);
    }
    timer
}

/// Passes on the effects of any number of turns. Only their counters are left, for the caller.
pub fn flush<I: Io>(io: &I, effects: &mut Effects<Waiter<I::Ticket>>) {
    // First, because one of the tasks may report that a removed replica has sent its last reply.
    if !effects.replies.is_empty() {
        reply(io, effects.replies.drain(..));
    }
    if !effects.held.is_empty() || !effects.unfinished.is_empty() {
        flush_for_coordinator(io, effects);
    }
    // Before the log, whose sync must find the drafts made or queued.
    if !effects.tasks.is_empty() {
        io.post_tasks(effects.tasks.drain(..).map(appliers::mail));
    }
    if !effects.writes.is_empty() {
        effects.writes.iter().for_each(|write| observe_record(&io.budget().clock, &write.record));
        io.write(effects.writes.drain(..).map(job));
    }
    if !effects.messages.is_empty() {
        send_all(io, &mut effects.messages);
    }
    if effects.has_chores() {
        flush_chores(io, effects);
    }
    if io.budget().owes_permits() {
        grant_permits(io);
    }
}

/// Permits come back only in turns, so no waiter needs a timer.
#[cold]
fn grant_permits(io: &impl Io) {
    let granted = io.budget().grant_permits().into_iter();
    io.post(granted.map(|(group, permit)| Mail::signal(group, Input::Permit(permit))));
}

#[inline(never)]
fn flush_for_coordinator<I: Io>(io: &I, effects: &mut Effects<Waiter<I::Ticket>>) {
    for (group, request, ticket, reply) in effects.held.drain(..) {
        io.coordinate(match ticket {
            Waiter::TransactionCoordinator(token, _) => Managed::Reply { token, reply },
            Waiter::Payment(paying) => {
                payments::end(io, vec![(paying, reply)]);
                continue;
            }
            ticket => Managed::Held { group, request, ticket },
        });
    }
    for (group, unfinished, time) in effects.unfinished.drain(..) {
        io.coordinate(Managed::Progress { group, unfinished, time });
    }
}

#[cold]
fn flush_chores<I: Io>(io: &I, effects: &mut Effects<Waiter<I::Ticket>>) {
    if !effects.spool_tasks.is_empty() {
        io.spool(effects.spool_tasks.drain(..));
    }
    for (group, epoch) in effects.sealed.drain(..) {
        io.tell(Event::Sealed { group, epoch });
    }
    for (group, round) in effects.unvouched.drain(..) {
        io.tell(Event::Unvouched { group, round });
    }
    for group in effects.obstructed.drain(..) {
        io.tell(Event::Obstructed(group));
    }
    for group in effects.contradicted.drain(..) {
        io.verify_soon(group);
    }
    for (group, copy) in effects.discarded.drain(..) {
        io.discard(group, copy);
    }
}

fn job(LogWrite { group, record, urgency, then_send }: LogWrite) -> Job {
    let then = AfterSync::Replica { group, then_send, urgency };
    Job { write: Write::Record(group, record), urgency, then }
}

//! What goes to the log, and what follows once it is durable.

use crate::{AfterSync, Handling, Io, Mail, appliers::add_state_hash, peers::send};
use quillmark_control::Event;
use quillmark_model::{Body, Envelope, GroupId, Urgency};
use quillmark_replica::Input;

/// These jobs are durable. Those of one group, and all values, must come in the order written.
/// `done` is left empty.
pub fn synced(io: &impl Io, done: &mut Vec<AfterSync>) {
    let mut late = Vec::new();
    for waiting in &mut *done {
        if let AfterSync::Replica { then_send, urgency, .. } = waiting {
            for envelope in then_send {
                if let Some(task) = add_state_hash(io, envelope, *urgency) {
                    late.push(task);
                }
            }
        }
    }
    if !late.is_empty() {
        io.post_tasks(late);
    }
    // Before any message goes, so that no answer to one can overtake this.
    io.post(done.iter().filter_map(|waiting| match waiting {
        AfterSync::Replica { group, then_send, urgency } => {
            Some(persisted(*group, then_send, *urgency))
        }
        AfterSync::ControlPlane(_) | AfterSync::TimestampBound(_) => None,
    }));
    for waiting in &*done {
        match *waiting {
            AfterSync::Replica { .. } => {}
            AfterSync::ControlPlane(token) => io.tell(Event::Stored(token)),
            AfterSync::TimestampBound(time) => io.budget().poll_state.note_stored(time),
        }
    }
    let messages = done.drain(..).filter_map(|waiting| match waiting {
        AfterSync::Replica { then_send, urgency, .. } => {
            Some(then_send.into_iter().map(move |envelope| (envelope, urgency)))
        }
        AfterSync::ControlPlane(_) | AfterSync::TimestampBound(_) => None,
    });
    send(io, messages.flatten());
}

/// A follower's acknowledgement leaves without it, so no client waits for it to hear of its own sync.
/// One that is catching up hears at once, since the acknowledgement has it counted as caught up.
fn persisted<T>(group: GroupId, then_send: &[Envelope], urgency: Urgency) -> Mail<Input<T>> {
    let handling = match then_send.last().map(|envelope| &envelope.body) {
        _ if urgency == Urgency::Hot => Handling::Prompt,
        Some(Body::AppendAccepted { .. }) => Handling::Idle,
        Some(_) => Handling::Prompt,
        None => Handling::Answer,
    };
    Mail { handling, ..Mail::signal(group, Input::Persisted) }
}

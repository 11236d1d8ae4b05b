//! Lies about what single processes did: their copies, their clones and their clocks.

use super::{Lie, posting, removal, silence};
use crate::check::{Promise, Promise::*};
use crate::record::{Audit, Cloned, Event, GroupCopy, Probe, Removal, Roles, SECOND};

/// An id that no process in a true record has.
const ALIAS: u32 = u32::MAX;

pub(super) const LIES: &[(&str, Promise, Lie)] = &[
    ("a copy lacks a posting", CopiesAgree, |events| copied(events)?.runs.pop().map(drop)),
    ("a copy has a damaged entry", CopiesAgree, |events| {
        copied(events)?.entries.first_mut().map(|entry| entry.1 ^= 1)
    }),
    ("a copy has another version", CopiesAgree, |events| copied(events).map(|it| it.version += 1)),
    ("a copy could not be read", CopiesAgree, |events| {
        copy(events).map(|copy| copy.audits = Err("unavailable".into()))
    }),
    ("a group has two copies", CopiesAgree, |events| {
        let index = events.iter().position(|event| matches!(event, Event::Copy(_)))?;
        events.remove(index);
        Some(())
    }),
    ("a removed replica served its copy", RemovalsAreFinal, |events| {
        let removal = removal(events)?.clone();
        serve_copy(events, removal.node, &removal)
    }),
    ("a clone served the copy that its original had given up", RemovalsAreFinal, |events| {
        let removal = clone_during_removal(events)?;
        serve_copy(events, ALIAS, &removal)
    }),
    ("a removed replica kept its role on a clone that was alone", RemovalsAreFinal, |events| {
        let Removal { group, bound, acknowledged, .. } = clone_during_removal(events)?;
        let (sent, replicas) = (acknowledged + 2 * SECOND, vec![(group, bound)]);
        events.push(Event::Roles(Roles { node: ALIAS, sent, received: sent, replicas }));
        Some(())
    }),
    ("a posting ran after its gRPC timeout", Deadlines, |events| {
        let (call, _) = posting(events)?;
        call.is_relative = true;
        let (node, from, to) =
            (call.attempts[0].node, call.attempts[0].sent, call.deadline + SECOND);
        events.push(Event::Paused { node, from, to });
        Some(())
    }),
    ("a posting ran late, long after a clock was set back", Deadlines, |events| {
        let (call, _) = posting(events)?;
        let (node, sent) = (call.attempts[0].node, call.attempts[0].sent);
        call.deadline = sent - SECOND;
        events.push(Event::ClockSet { node, at: sent - 11 * SECOND, seconds_ahead: -20 });
        Some(())
    }),
    ("a group never served, and only another was excused", Service, |events| {
        for event in events.iter_mut() {
            if let Event::Demand { excused, .. } = event {
                *excused = vec![1];
            }
        }
        silence(events, 0)
    }),
];

fn copy(events: &mut [Event]) -> Option<&mut GroupCopy> {
    events.iter_mut().find_map(|event| match event {
        Event::Copy(copy) if copy.group == 0 => Some(copy),
        _ => None,
    })
}

fn copied(events: &mut [Event]) -> Option<&mut Audit> {
    copy(events)?.audits.as_mut().ok()?.first_mut()
}

/// The original exits a second after the removal, and the clone lives on.
fn clone_during_removal(events: &mut Vec<Event>) -> Option<Removal> {
    let removal = removal(events)?.clone();
    let (node, from, ousted) = (removal.node, removal.asked, removal.acknowledged + SECOND);
    events.push(Event::Cloned(Cloned { node, alias: ALIAS, from, ousted, to: u64::MAX }));
    Some(removal)
}

/// The process serves the copy, and a look that follows finds no new replica there.
fn serve_copy(events: &mut Vec<Event>, node: u32, removal: &Removal) -> Option<()> {
    let (group, sent) = (removal.group, removal.acknowledged + 1);
    events.push(Event::Probe(Probe { node, group, sent, received: sent, was_served: true }));
    events.push(Event::Roles(Roles { node, sent: sent + 1, received: sent + 1, replicas: vec![] }));
    Some(())
}
